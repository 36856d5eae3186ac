import contextlib
import threading
from unittest import mock

import numpy as np
import pytest

from splittune.aggregator import open_round
from splittune.aggregator import service as aggregator_module
from splittune.aggregator.retry_hints import RetryHints
from splittune.aggregator.service import Aggregator
from splittune.aggregator.state_saver import MIN_INTERVAL_ROUND_COUNT, StateSaver
from splittune.config.training import TrainingSettings
from splittune.errors import StoreUnavailableError
from splittune.ledger.client import Ledger
from splittune.ledger.records import RunState, ShardLease, Stream
from splittune.protocol.refusals import compute_max_backoff_seconds, draw_backoff_seconds
from splittune.training.round_plan import plan_rounds
from splittune.training.schedule import MAX_UNDAMPED_STALENESS
from tests.ledger.fixtures import (
    OPTIMIZERS,
    PHONE_IDS,
    RUN_ID,
    TOKEN_COUNT,
    TRAINING,
    VALUE_COUNT,
    assert_applied_exactly_once,
    build_phone_update,
    build_settings,
    build_update,
    create_aggregator,
    ledger,  # noqa: F401
    open_new_run,
    propose_round,
    quantize,
    resident_ledger,  # noqa: F401
    store_settings,  # noqa: F401
    treat_streams_as_large,
)
from tests.polling import wait_until

# ruff: noqa: F811


class ManualClock:
    seconds = 0.0

    def __call__(self):
        return self.seconds


def commit_steps(ledger, step_indices):
    """Commit both updates of each step, on the latest versions."""
    numbers = ledger.peek_backlog().version_numbers
    for index in step_indices:
        updates = [
            build_update(index % len(PHONE_IDS), index, version_number=numbers[Stream.SHARD]),
            build_phone_update(index % len(PHONE_IDS), (index,), version_number=numbers[Stream.PHONE]),
        ]
        ledger.commit_group("s", updates)


def list_update_counts(ledger, stream):
    return [record.update_count for record in ledger.list_rounds(stream)]


def test_each_stream_closes_its_rounds_on_tokens_or_on_the_deadline(resident_ledger):
    clock = ManualClock()
    aggregator = create_aggregator(resident_ledger, clock)
    assert not aggregator.poll_ledger()
    clock.seconds += 10 * TRAINING.round_timeout_seconds
    results = []
    for step_indices in (range(2), [2], range(3, 7), [7]):
        commit_steps(resident_ledger, step_indices)
        results.append(aggregator.poll_ledger())
    assert results == [False, True, True, False]
    resident_ledger.commit_group("s", [build_update(0, 8, version_number=0)])
    clock.seconds += TRAINING.round_timeout_seconds
    assert aggregator.poll_ledger()
    assert list_update_counts(resident_ledger, Stream.SHARD) == [3, 4, 2]
    assert list_update_counts(resident_ledger, Stream.PHONE) == [7, 1]
    assert [record.mean_staleness for record in resident_ledger.list_rounds(Stream.SHARD)] == [0, 0, 1]
    assert_applied_exactly_once(resident_ledger)


def test_round_sizes_follow_the_sum_of_the_measurements_in_the_leases(resident_ledger):
    clock = ManualClock()
    settings = TrainingSettings()
    leases = []
    aggregator = Aggregator(resident_ledger, settings, OPTIMIZERS, quantize, clock, list_shards=leases.copy)
    resident_ledger.report_plan(PHONE_IDS[0], 10**8)
    aggregator.poll_ledger()
    for shard_id in "ab":
        measurements = {"computing_token_count": 2000, "admitted_token_count": 5000}
        leases.append(ShardLease(shard_id=shard_id, url="", load=0, **measurements))
    view = resident_ledger.read_view()
    plan = plan_rounds(settings, view.progress, 4000, 10_000)
    assert plan.shard_round_token_count > plan_rounds(settings, view.progress, 2000).shard_round_token_count
    for step_index in range(plan.phone_round_token_count // TOKEN_COUNT + 1):
        commit_steps(resident_ledger, [step_index])
        aggregator.poll_ledger()
    for stream, expected in zip(
        Stream, (plan.shard_round_token_count, plan.phone_round_token_count), strict=True
    ):
        assert expected <= resident_ledger.list_rounds(stream)[0].token_count < expected + TOKEN_COUNT


def test_restart_after_every_round_gives_the_same_versions_and_average(resident_ledger, tmp_path):
    other_settings = build_settings(tmp_path / "other")
    with open_new_run(other_settings) as other_ledger:
        uninterrupted = create_aggregator(resident_ledger)
        for start in range(0, 18, 3):
            for target in (resident_ledger, other_ledger):
                commit_steps(target, range(start, start + 3))
            assert uninterrupted.poll_ledger()
            assert create_aggregator(other_ledger).poll_ledger()
        for key in ((Stream.SHARD, 6), (Stream.PHONE, 3)):
            assert other_ledger.read_version(*key).digest == resident_ledger.read_version(*key).digest
        average = other_ledger.read_adapters().weights
    np.testing.assert_array_equal(average, resident_ledger.read_adapters().weights)
    assert np.all(average != 0)


def test_large_stream_saves_weights_and_average_in_every_round_and_momentum_in_some(
    resident_ledger, monkeypatch
):
    treat_streams_as_large(monkeypatch)
    heads = []
    aggregator = create_aggregator(resident_ledger)
    for start in range(0, 6, 3):
        commit_steps(resident_ledger, range(start, start + 3))
        assert aggregator.poll_ledger()
        aggregator.state_saver.finish_writes()
        heads.append(resident_ledger.peek_head(Stream.SHARD))
    first, second = heads
    assert first.optimizer.momentum.any()
    np.testing.assert_array_equal(first.optimizer.momentum, second.optimizer.momentum)
    assert np.all(first.version.weights != second.version.weights)
    assert np.all(first.optimizer.average != second.optimizer.average)
    assert_applied_exactly_once(resident_ledger)


def test_average_that_is_stored_in_every_fourth_round_is_always_read_exactly(ledger, monkeypatch):
    monkeypatch.setattr(open_round, "MIN_PENDING_AVERAGE_VALUE_COUNT", VALUE_COUNT)
    heads = []
    commit_round = ledger.commit_round
    ledger.commit_round = lambda proposal: heads.append(proposal.head) or commit_round(proposal)
    for index in range(10):
        if index % 3 == 0:
            aggregator = create_aggregator(ledger)
        ledger.commit_group("s", [build_update(phone_index, index) for phone_index in range(3)])
        assert aggregator.poll_ledger()
        assert len(heads[-1].pending_average_weights) == (index + 1) % 4
        for average in (
            ledger.read_adapters().weights[-VALUE_COUNT:],
            ledger.peek_head(Stream.SHARD).optimizer.average,
        ):
            np.testing.assert_array_equal(average, heads[-1].optimizer.average)


def test_sum_that_arrives_during_a_round_is_fetched_then_and_applied_once(resident_ledger):
    fetched_ids = []
    peek_gradient_sums = resident_ledger.peek_gradient_sums
    resident_ledger.peek_gradient_sums = lambda group_ids: (
        fetched_ids.extend(group_ids) or peek_gradient_sums(group_ids)
    )

    def commit_after_next_fetch(proposal):
        del resident_ledger.commit_round
        resident_ledger.commit_group("s", [build_update(index, 1) for index in range(3)])
        wait_until(lambda: len(fetched_ids) == 2)
        return resident_ledger.commit_round(proposal)

    resident_ledger.commit_round = commit_after_next_fetch
    resident_ledger.commit_group("s", [build_update(index) for index in range(3)])
    aggregator = create_aggregator(resident_ledger)
    assert aggregator.poll_ledger() and aggregator.poll_ledger()
    assert len(fetched_ids) == 2
    assert_applied_exactly_once(resident_ledger)


@pytest.mark.parametrize("is_committed", [False, True])
def test_round_with_an_unknown_outcome_is_applied_once(resident_ledger, monkeypatch, is_committed):
    failures = iter([True, False, True, True])

    class UnreliableLedger(Ledger):
        def commit_round(self, proposal):
            if not next(failures, False):
                return super().commit_round(proposal)
            if is_committed:
                super().commit_round(proposal)
            raise StoreUnavailableError("no reply")

    monkeypatch.setattr(aggregator_module, "RETRY_SECONDS", 0.01)
    monkeypatch.setattr("splittune.aggregator.open_round.MAX_GROUP_COUNT", 3)
    commit_steps(resident_ledger, range(14))
    resident_ledger.set_run_state(RunState.DRAINING)
    aggregator = create_aggregator(UnreliableLedger(resident_ledger.connection, RUN_ID))
    aggregator.run(threading.Event())
    assert aggregator.collect_metrics()["store_errors_total"] == 3
    assert resident_ledger.read_status().state is RunState.SEALED
    for stream in Stream:
        assert list_update_counts(resident_ledger, stream) == [3, 3, 3, 3, 2]
    assert_applied_exactly_once(resident_ledger)


def test_halted_run_gets_no_further_version(resident_ledger):
    commit_steps(resident_ledger, range(6))
    resident_ledger.halt_run("test")
    create_aggregator(resident_ledger).run(threading.Event())
    assert resident_ledger.read_status().state is RunState.HALTED
    assert set(resident_ledger.peek_backlog().version_numbers.values()) == {0}


def test_finished_run_trains_through_a_short_cool_down_at_a_falling_rate(resident_ledger):
    aggregator = create_aggregator(resident_ledger)
    for step_index in range(400):
        if step_index >= 240:
            resident_ledger.finish_run()
        commit_steps(resident_ledger, [step_index])
        aggregator.poll_ledger()
    status = resident_ledger.read_status()
    assert status.state is RunState.SEALED
    assert status.progress.cool_down_start_token_count == 240 * TOKEN_COUNT
    assert 245 < status.update_count < 300
    rates = [record.learning_rate for record in resident_ledger.iterate_rounds(Stream.SHARD, 80)]
    assert rates == sorted(rates, reverse=True)
    assert rates[-1] < rates[0] / 2
    assert_applied_exactly_once(resident_ledger)


def test_cool_down_without_updates_ends_after_the_round_timeout(resident_ledger):
    clock = ManualClock()
    aggregator = create_aggregator(resident_ledger, clock)
    commit_steps(resident_ledger, range(60))
    resident_ledger.finish_run()
    states = []
    for step_indices in ([], [60], [], [], []):
        commit_steps(resident_ledger, step_indices)
        clock.seconds += 0.6 * TRAINING.round_timeout_seconds
        aggregator.poll_ledger()
        states.append(resident_ledger.read_status().state)
    assert states == [RunState.OPEN] * 3 + [RunState.DRAINING, RunState.SEALED]


def test_paused_run_and_run_without_planned_tokens_finish_without_a_cool_down(resident_ledger, tmp_path):
    resident_ledger.set_run_state(RunState.PAUSED)
    resident_ledger.finish_run()
    assert resident_ledger.read_status().state is RunState.DRAINING
    other_settings = build_settings(tmp_path / "other")
    with open_new_run(other_settings) as other_ledger:
        for phone_id in PHONE_IDS:
            other_ledger.report_plan(phone_id, 0)
        other_ledger.finish_run()
        assert other_ledger.read_status().state is RunState.DRAINING


def test_failed_write_of_the_optimizer_state_is_retried(resident_ledger, monkeypatch):
    treat_streams_as_large(monkeypatch)
    saver = StateSaver(resident_ledger, lambda: 0.0)
    outage = mock.patch.object(Ledger, "save_optimizer_state", side_effect=StoreUnavailableError("no reply"))
    for index, context in enumerate([outage, contextlib.nullcontext()]):
        resident_ledger.commit_group("s", [build_update(0, index)])
        proposal = propose_round(resident_ledger)
        resident_ledger.commit_round(proposal)
        with context:
            saver.save_when_due(proposal.head)
            saver.finish_writes()
    assert resident_ledger.peek_head(Stream.SHARD).optimizer.momentum.size


def start_cool_down(resident_ledger, clock):
    aggregator = create_aggregator(resident_ledger, clock)
    resident_ledger.commit_group("s", [build_update()])
    resident_ledger.finish_run()
    aggregator.poll_ledger()
    return aggregator


def test_store_outage_does_not_end_the_cool_down(resident_ledger):
    clock = mock.Mock(return_value=0.0)
    stop = threading.Event()

    def fail_after_outage():
        clock.return_value += 2 * TRAINING.round_timeout_seconds
        stop.set()
        raise StoreUnavailableError("no reply")

    aggregator = start_cool_down(resident_ledger, clock)
    states = [resident_ledger.read_status().state]
    with mock.patch.object(resident_ledger, "peek_backlog", fail_after_outage):
        aggregator.run(stop)
    aggregator.poll_ledger()
    assert [*states, resident_ledger.read_status().state] == [RunState.OPEN] * 2


@pytest.fixture
def poll_cool_down(resident_ledger):
    """Return a function that advances a leader's clock, polls once, and returns the run's state."""
    clock = ManualClock()
    hints = RetryHints(None, clock())
    aggregator = create_aggregator(
        resident_ledger, clock, are_phones_waiting=lambda: hints.are_phones_waiting(clock())
    )

    def poll_after(elapsed_seconds, is_renewed=True):
        clock.seconds += elapsed_seconds
        if is_renewed:
            hints.record_contact(False, clock())
        aggregator.poll_ledger()
        return resident_ledger.read_status().state

    resident_ledger.commit_group("s", [build_update()])
    resident_ledger.finish_run()
    return poll_after


@pytest.mark.parametrize("is_cooled_down", [False, True])
def test_outage_of_commits_with_a_readable_store_does_not_end_the_cool_down(
    resident_ledger, poll_cool_down, is_cooled_down
):
    if is_cooled_down:
        resident_ledger.commit_group("s", [build_update(1)])
    assert poll_cool_down(0) is RunState.OPEN
    for _ in range(2 * int(TRAINING.round_timeout_seconds)):
        assert poll_cool_down(1, is_renewed=False) is RunState.OPEN
    for _ in range(1 + int(compute_max_backoff_seconds(2 * TRAINING.round_timeout_seconds))):
        assert poll_cool_down(1) is RunState.OPEN
    assert RunState.DRAINING in (poll_cool_down(1) for _ in range(int(TRAINING.round_timeout_seconds)))


@pytest.mark.parametrize("is_cooled_down", [False, True])
def test_outage_between_two_polls_does_not_end_the_cool_down(resident_ledger, poll_cool_down, is_cooled_down):
    if is_cooled_down:
        resident_ledger.commit_group("s", [build_update(1)])
    assert poll_cool_down(0) is RunState.OPEN
    assert poll_cool_down(2 * TRAINING.round_timeout_seconds) is RunState.OPEN


def test_recurring_store_stalls_do_not_prevent_the_end_of_the_cool_down(poll_cool_down):
    for _ in range(3):
        for _ in range(17):
            poll_cool_down(1)
        assert poll_cool_down(3, is_renewed=False) is RunState.OPEN
    assert RunState.DRAINING in (poll_cool_down(1) for _ in range(17))


def poll_until_retry_after_outage(poll_cool_down, outage_seconds):
    """Return the run's state when the shortest retry hint from the end of a store outage expires."""
    poll_cool_down(outage_seconds, is_renewed=False)
    with mock.patch("random.uniform", min):
        hint_seconds = draw_backoff_seconds(outage_seconds)
    return [poll_cool_down(1) for _ in range(int(hint_seconds))][-1]


def test_last_phone_update_is_awaited_until_the_retry_hint_of_an_outage_expires(
    resident_ledger, poll_cool_down
):
    resident_ledger.commit_group("s", [build_update(1)])
    poll_cool_down(0)
    assert poll_until_retry_after_outage(poll_cool_down, 150) is RunState.OPEN


@pytest.mark.parametrize(("idle_seconds", "outage_seconds"), [(50, 120), (0, 600)])
def test_cool_down_continues_until_the_retry_hint_of_an_outage_expires(
    poll_cool_down, idle_seconds, outage_seconds
):
    for _ in range(idle_seconds + 1):
        poll_cool_down(1)
    assert poll_until_retry_after_outage(poll_cool_down, outage_seconds) is RunState.OPEN


def test_aggregator_that_starts_during_an_outage_awaits_the_retry_hint(resident_ledger, poll_cool_down):
    resident_ledger.commit_group("s", [build_update(1)])
    assert poll_until_retry_after_outage(poll_cool_down, 150) is RunState.OPEN


def test_store_error_does_not_restart_the_idle_timeout(resident_ledger):
    clock = ManualClock()
    stop = threading.Event()

    def raise_store_error():
        stop.set()
        raise StoreUnavailableError("no reply")

    aggregator = start_cool_down(resident_ledger, clock)
    clock.seconds += TRAINING.round_timeout_seconds / 2
    with mock.patch.object(resident_ledger, "peek_backlog", raise_store_error):
        aggregator.run(stop)
    clock.seconds += TRAINING.round_timeout_seconds / 2
    aggregator.poll_ledger()
    assert resident_ledger.read_status().state is RunState.DRAINING


def test_skipped_write_of_an_outdated_optimizer_state_is_retried(resident_ledger, monkeypatch):
    treat_streams_as_large(monkeypatch)
    heads = []
    for index in range(MIN_INTERVAL_ROUND_COUNT + 1):
        resident_ledger.commit_group("s", [build_update(0, index)])
        proposal = propose_round(resident_ledger)
        resident_ledger.commit_round(proposal)
        heads.append(proposal.head)
    saver = StateSaver(resident_ledger, lambda: 0.0)
    for head in (heads[0], heads[-1]):
        saver.save_when_due(head)
        saver.finish_writes()
    momentum = resident_ledger.peek_head(Stream.SHARD).optimizer.momentum
    np.testing.assert_array_equal(momentum, heads[-1].optimizer.momentum)


def test_pause_does_not_end_the_cool_down(resident_ledger):
    clock = ManualClock()
    aggregator = create_aggregator(resident_ledger, clock)
    commit_steps(resident_ledger, [0])
    resident_ledger.finish_run()
    for state in (RunState.OPEN, RunState.PAUSED, RunState.PAUSED, RunState.OPEN):
        resident_ledger.set_run_state(state)
        clock.seconds += 2 * TRAINING.round_timeout_seconds * (state is RunState.PAUSED)
        aggregator.poll_ledger()
        assert resident_ledger.read_status().state is state


def test_one_update_on_an_old_version_does_not_lower_a_large_rounds_learning_rate(resident_ledger):
    aggregator = create_aggregator(resident_ledger)
    for start in range(0, 300, 3):
        commit_steps(resident_ledger, range(start, start + 3))
        assert aggregator.poll_ledger()
    number = resident_ledger.read_version(Stream.SHARD).number
    current_updates = [build_update(1, index, version_number=number) for index in range(19)]
    resident_ledger.commit_group("s", [build_update(2, version_number=0), *current_updates])
    assert 0 < propose_round(resident_ledger).mean_staleness <= MAX_UNDAMPED_STALENESS


@pytest.mark.parametrize("is_update_sent", [True, False])
def test_run_waits_briefly_for_the_last_phone_updates_after_its_cool_down(resident_ledger, is_update_sent):
    clock = ManualClock()
    aggregator = create_aggregator(resident_ledger, clock)
    commit_steps(resident_ledger, [0])
    resident_ledger.finish_run()
    resident_ledger.commit_group("s", [build_update(1)])
    aggregator.poll_ledger()
    assert resident_ledger.read_status().state is RunState.OPEN
    if is_update_sent:
        resident_ledger.commit_group("s", [build_phone_update(1)])
    else:
        clock.seconds += TRAINING.round_timeout_seconds / 2
    aggregator.poll_ledger()
    status = resident_ledger.read_status()
    assert (status.state, status.phone_stream.update_count) == (RunState.DRAINING, 1 + is_update_sent)
