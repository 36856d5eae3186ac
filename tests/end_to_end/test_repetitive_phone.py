"""A phone that repeats one message neither takes full steps nor lowers the weights of other phones."""

import statistics
from unittest.mock import patch

import pytest

from splittune.config.training import TrainingSettings
from splittune.phone.session.training import TrainingSession
from splittune.protocol.messages import encode_row_mask
from splittune.training.round_plan import plan_rounds
from tests.cluster_harness import create_messages, start_harness
from tests.end_to_end.manual_phone import ROW_COUNTS, ManualPhone, retry_refused


def test_repetitive_first_phone_has_little_effect_in_both_streams(tmp_path):
    with start_harness(tmp_path) as harness:
        harness.train_phone(0, [" ".join(create_messages(12))] * 100)
        (first_phone_id,) = {update.phone_id for update in harness.ledger.iterate_updates()}
        for index in range(1, 7):
            harness.train_phone(index, create_messages(30, index))
        for updates in (harness.ledger.iterate_updates(), harness.ledger.iterate_phone_updates()):
            weights = {True: [], False: []}
            for update in updates:
                weights[update.phone_id == first_phone_id].append(update.weight)
            assert statistics.median(weights[True]) < 0.25
            assert statistics.median(weights[False]) == 1


def test_repetitive_phone_does_not_inflate_the_rounds_of_a_small_run(tmp_path):
    with start_harness(tmp_path) as harness:
        round_token_counts = []
        for index, messages in enumerate([create_messages(100), [" ".join(create_messages(12))] * 100]):
            harness.train_phone(index, messages, max_epochs=1)
            plan = plan_rounds(TrainingSettings(), harness.ledger.read_status().progress)
            round_token_counts.append(plan.shard_round_token_count)
    assert round_token_counts[1] <= 2 * round_token_counts[0]


@pytest.mark.parametrize("is_repetitive", [True, False])
def test_repetitive_plan_is_discounted_before_its_first_step(tmp_path, is_repetitive):
    with start_harness(tmp_path) as harness:
        messages = [" ".join(create_messages(12))] * 100 if is_repetitive else create_messages(30)
        with patch.object(TrainingSession, "_run_steps"):
            harness.train_phone(0, messages)
        progress = harness.ledger.read_status().progress
    assert progress.acknowledged_token_count == 0
    effective_fraction = progress.effective_token_count / progress.reported_token_count
    assert effective_fraction < 0.25 if is_repetitive else effective_fraction == 1


@pytest.mark.parametrize("is_repetitive", [True, False])
def test_repetitive_text_of_a_returning_phone_is_discounted(tmp_path, is_repetitive):
    with start_harness(tmp_path) as harness:
        messages = create_messages(5, 1)
        harness.train_phone(0, messages)
        messages += [" ".join(create_messages(12))] * 100 if is_repetitive else create_messages(30)
        with patch.object(TrainingSession, "_run_steps"):
            harness.train_phone(0, messages)
        progress = harness.ledger.read_status().progress
    assert 0 < progress.acknowledged_token_count < progress.reported_token_count
    effective_fraction = progress.effective_token_count / progress.reported_token_count
    assert effective_fraction < 0.25 if is_repetitive else effective_fraction == 1


LOST_WEIGHT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the weight is only in memory")


@pytest.mark.parametrize("restarts_shard", [False, pytest.param(True, marks=LOST_WEIGHT)])
def test_phone_update_has_the_repetition_weight_of_its_step(tmp_path, restarts_shard):
    row_count = sum(ROW_COUNTS)
    with start_harness(tmp_path, {"codec.name": "none"}) as harness:
        with ManualPhone(harness) as phone:
            marks = {"row_mask": encode_row_mask(range(1, row_count + 1)), "copy_counts": b"\x09" * row_count}
            phone.run_step(0, omitted_label_count=len(ROW_COUNTS), **marks)
            if restarts_shard:
                harness.stop_shard(0)
                harness.start_shard(0)
                harness.wait_for_shards(1)
            retry_refused(phone.join)
            phone.send_update(phone.build_update(0))
        (step,), (update,) = harness.ledger.iterate_updates(), harness.ledger.iterate_phone_updates()
        assert update.weight == pytest.approx(step.weight) and step.weight < 1
