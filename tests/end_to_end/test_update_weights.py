"""A repetitive, faulty or dominant phone is weighted down on real servers."""

import contextlib
import functools
import itertools
import statistics

import numpy as np
import pytest

from splittune.codec.frames import build_frame
from splittune.codec.half_precision import encode_half_precision
from splittune.codec.interface import TensorKind
from splittune.errors import RefusalCode
from splittune.phone.client.shard_client import convert_refusal
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import LeaveReason, encode_row_mask
from tests.cluster_harness import create_messages, start_harness
from tests.end_to_end.manual_phone import (
    ROW_COUNTS,
    SHAPE,
    TOKEN_COUNT,
    ManualPhone,
    build_offer,
    retry_refused,
)
from tests.polling import wait_until


def list_weights_by_phone(harness):
    """Return each stream's weights for each phone, in the order in which the phones trained."""
    streams = []
    for updates in (harness.ledger.iterate_updates(), harness.ledger.iterate_phone_updates()):
        streams.append({})
        for update in updates:
            streams[-1].setdefault(update.phone_id, []).append(update.weight)
    return streams


@pytest.mark.parametrize("phrase", ["ok thanks", " ".join(create_messages(12))], ids=["short", "long"])
def test_repetitive_first_phone_has_little_effect_in_both_streams(tmp_path, monkeypatch, phrase):
    """The phone sends the repeated text that it should leave out."""
    monkeypatch.setattr("splittune.phone.step.marking.select_useful_parts", lambda *_: [True])
    with start_harness(tmp_path) as harness:
        harness.train_phone(0, [phrase] * (10_000 // len(phrase)), max_epochs=1)
        (first_phone_id,) = {update.phone_id for update in harness.ledger.iterate_updates()}
        for index in range(1, 4):
            harness.train_phone(index, create_messages(30, index))
        for weights in list_weights_by_phone(harness):
            assert statistics.median(weights.pop(first_phone_id)) < 0.05
            assert min(map(statistics.median, weights.values())) == 1


@pytest.mark.parametrize("factor", [-1, 100])
def test_three_faulty_first_phones_have_no_effect_and_the_fourth_phone_has(tmp_path, factor):
    hooks = PhoneHooks(transform_gradient=lambda gradient: factor * gradient)
    with start_harness(tmp_path) as harness:
        for index in range(3):
            harness.train_phone(index, create_messages(30, index), hooks=hooks)
        faulty_phone_ids = {update.phone_id for update in harness.ledger.iterate_updates()}
        harness.train_phone(3, create_messages(30, 3))
        for weights in list_weights_by_phone(harness):
            assert [set(weights.pop(phone_id)) for phone_id in faulty_phone_ids] == [{0}] * 3
            (honest_weights,) = weights.values()
            assert min(honest_weights) > 0 and statistics.median(honest_weights) == 1


@pytest.mark.parametrize("restarts_shard", [False, True])
def test_phone_update_has_the_repetition_weight_of_its_step(tmp_path, restarts_shard):
    marked_row_count = sum(ROW_COUNTS) * 3 // 4
    marks = {
        "row_mask": encode_row_mask(range(1, marked_row_count + 1)),
        "copy_counts": b"\x09" * marked_row_count,
    }
    with start_harness(tmp_path, {"codec.name": "none"}) as harness:
        with ManualPhone(harness) as phone:
            reply = phone.run_step(0, **marks)
            if restarts_shard:
                harness.stop_shard(0)
                harness.start_shard(0)
                harness.wait_for_shards(1)
            retry_refused(phone.join)
            phone.send_update(phone.build_update(0, weighted_token_count=reply.weighted_token_count))
        (step,), (update,) = harness.ledger.iterate_updates(), harness.ledger.iterate_phone_updates()
        assert 0 < step.weight == update.weight < 0.6


def measure_step_weight(phone, step_index):
    """The head gradient is zero, so that the step's estimated loss does not lower its weight."""
    frame = build_frame(TensorKind.HEAD_GRADIENT, encode_half_precision(np.zeros(SHAPE, np.float32)))

    def run_step():
        # `is_displaced` prevents a move to another shard.
        admission = phone.admit(build_offer(step_index), remaining_step_count=1000, is_displaced=True)
        if admission.refusal is not None:
            raise convert_refusal(admission.refusal)
        return phone.backward(phone.forward(), frame=frame)

    codes = (RefusalCode.OVERLOADED, RefusalCode.TOO_MANY_PHONES, RefusalCode.KEYFRAME_BUDGET)
    return retry_refused(run_step, *codes).weighted_token_count / TOKEN_COUNT


def test_large_phone_is_weighted_down_only_while_few_phones_are_queued_on_all_shards(tmp_path):
    """After a peak of six phones, the maximum share is a half. The counts reach a shard with its lease."""
    values = {"codec.name": "none", "training.pace_phones": False}
    with start_harness(tmp_path, values, shard_count=2) as harness, contextlib.ExitStack() as stack:
        large_phone, *small_phones = (stack.enter_context(ManualPhone(harness)) for _ in range(6))
        remote_phone = stack.enter_context(ManualPhone(harness, harness.shard_urls[1]))
        for phone in (*small_phones, remote_phone):
            retry_refused(functools.partial(phone.join, planned_token_count=TOKEN_COUNT))
        step_indexes = itertools.count()
        assert measure_step_weight(large_phone, next(step_indexes)) == 1
        for phone in small_phones:
            measure_step_weight(phone, 0)
        assert measure_step_weight(large_phone, next(step_indexes)) == 1

        for phone in small_phones:
            retry_refused(functools.partial(phone.leave, LeaveReason.SESSION_ENDED))
        wait_until(lambda: measure_step_weight(large_phone, next(step_indexes)) == 0.5)
        assert list_weights_by_phone(harness)[0][large_phone.phone_id][-1] == 0.5

        measure_step_weight(remote_phone, 0)
        wait_until(lambda: measure_step_weight(large_phone, next(step_indexes)) == 1)
