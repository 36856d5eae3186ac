"""A repetitive or faulty phone is weighted down in both streams, whatever its shard has seen before."""

import statistics

import pytest

from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import encode_row_mask
from tests.cluster_harness import create_messages, start_harness
from tests.end_to_end.manual_phone import ROW_COUNTS, ManualPhone, retry_refused


def list_weights_by_phone(harness):
    """Return each stream's weights for each phone, in the order in which the phones trained."""
    streams = []
    for updates in (harness.ledger.iterate_updates(), harness.ledger.iterate_phone_updates()):
        streams.append({})
        for update in updates:
            streams[-1].setdefault(update.phone_id, []).append(update.weight)
    return streams


@pytest.mark.parametrize("phrase", ["ok thanks", " ".join(create_messages(12))], ids=["short", "long"])
def test_repetitive_first_phone_has_little_effect_in_both_streams(tmp_path, phrase):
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
