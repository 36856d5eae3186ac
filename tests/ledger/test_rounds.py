"""A run's creation, states, rounds and versions."""

import dataclasses
import itertools

import numpy as np
import pytest

from splittune.errors import (
    ConfigurationError,
    LedgerRollbackError,
    RefusalCode,
    StoreUnavailableError,
)
from splittune.ledger.opening import open_ledger
from splittune.ledger.operations.rounds import MAX_SPACED_VERSION_COUNT, RECENT_VERSION_COUNT
from splittune.ledger.records import EvaluationReport, RunState, Stream
from splittune.ledger.vectors import compute_content_digest, compute_version_digest
from tests.ledger.fixtures import (
    PHONE_IDS,
    PHONE_VALUE_COUNT,
    RUN_ID,
    TOKEN_COUNT,
    VALUE_COUNT,
    assert_applied_exactly_once,
    build_phone_update,
    build_receipt,
    build_update,
    create_small_run,
    ledger,  # noqa: F401
    open_new_run,
    propose_round,
    store_settings,  # noqa: F401
)

# ruff: noqa: F811


def test_empty_store_and_missing_run_are_rollbacks(store_settings):
    with open_ledger(store_settings, b"another run") as missing:
        with pytest.raises(LedgerRollbackError):
            missing.read_manifest()
        open_new_run(store_settings).close()
        with pytest.raises(LedgerRollbackError, match="no run"):
            missing.find_saved_step(PHONE_IDS[0], 0)
        with pytest.raises(LedgerRollbackError, match="no run"):
            missing.commit_group("s", [build_update()])


def test_create_run_is_idempotent_and_runs_are_isolated(ledger, store_settings):
    ledger.commit_group("s", [build_update()])
    create_small_run(store_settings, RUN_ID, b"manifest")
    with pytest.raises(ConfigurationError, match="already exists"):
        create_small_run(store_settings, RUN_ID, b"other manifest")
    create_small_run(store_settings, b"second run", b"second manifest")
    assert (ledger.read_manifest(), ledger.read_status().update_count) == (b"manifest", 1)
    with open_ledger(store_settings, b"second run") as second:
        assert (second.read_status().update_count, second.read_phone(PHONE_IDS[0])) == (0, None)


def test_only_one_round_extends_a_version(ledger):
    for phone_index in range(2):
        ledger.commit_group("s", [build_update(phone_index)])
    first, second = (propose_round(ledger, [group]) for group in ledger.peek_backlog().groups[Stream.SHARD])
    assert ledger.commit_round(second)
    assert not ledger.commit_round(first)
    assert not ledger.commit_round(second)
    assert ledger.peek_backlog().groups[Stream.SHARD] == first.groups
    np.testing.assert_array_equal(ledger.read_version(Stream.SHARD).weights, second.head.version.weights)
    stored = ledger.peek_head(Stream.SHARD).optimizer
    np.testing.assert_equal(vars(stored), vars(second.head.optimizer))


def test_old_versions_are_pruned_and_their_digests_stay_chained(ledger):
    round_count = 70
    for step_index in range(round_count):
        ledger.commit_group("s", [build_update(index, step_index) for index in range(2)])
        assert ledger.commit_round(propose_round(ledger))

    retained = ledger.list_retained_versions(Stream.SHARD)
    assert retained == [*range(0, 63, 8), *range(63, 71)]
    assert len(retained) <= RECENT_VERSION_COUNT + MAX_SPACED_VERSION_COUNT
    digest = RUN_ID
    for number, record in enumerate(ledger.iterate_rounds(Stream.SHARD)):
        digest = compute_version_digest(digest, record.content_digest)
        assert (record.number, record.digest, ledger.read_version_digest(Stream.SHARD, number)) == (
            number,
            digest,
            digest,
        )
        if version := ledger.find_version(Stream.SHARD, number):
            assert compute_content_digest(version.weights, version.canonical) == record.content_digest
    assert ledger.read_version(Stream.SHARD).digest == digest
    for start_number in (0, 9, 14, 69, 71):
        numbers = [record.number for record in ledger.iterate_rounds(Stream.SHARD, start_number)]
        assert numbers == list(range(start_number, round_count + 1))
    assert ledger.read_version_digest(Stream.SHARD, round_count + 1) is None
    with pytest.raises(ConfigurationError, match="version is 3"):
        ledger.read_version(Stream.SHARD, 3)
    keys = [(update.phone_id, update.step_index) for update in ledger.iterate_updates()]
    assert keys == list(itertools.product(PHONE_IDS[:2], range(round_count)))
    assert ledger.peek_backlog().groups[Stream.SHARD] == ()
    assert_applied_exactly_once(ledger)


def test_status_counts_claimed_and_unclaimed_updates(ledger):
    ledger.commit_group("s", [build_update(0), build_update(1, loss_sum=None)])
    ledger.commit_round(propose_round(ledger))
    ledger.commit_group("s", [build_update(0, 1)])
    ledger.enrol_phone(PHONE_IDS[0])
    status = ledger.read_status()
    assert (status.version_number, status.phone_count, status.recent_loss) == (1, len(PHONE_IDS), 3.0)
    assert (status.update_count, status.sample_count, status.token_count) == (3, 30, 3 * TOKEN_COUNT)
    assert status.unclaimed_token_count == TOKEN_COUNT
    assert [ledger.read_phone(phone_id).step_count for phone_id in PHONE_IDS[:3]] == [2, 1, 0]


def test_every_retained_shard_version_is_read_with_the_phone_version_of_its_time(ledger):
    expected = {0: (0, np.zeros(PHONE_VALUE_COUNT + VALUE_COUNT))}
    assert not ledger.read_adapters().is_average
    for number in range(1, 61):
        ledger.commit_group("s", [build_update(0, number), build_phone_update(0, (number,))])
        if number % 2:
            assert ledger.commit_round(propose_round(ledger, stream=Stream.PHONE))
        assert ledger.commit_round(propose_round(ledger))
        phone, shard = (ledger.read_version(stream) for stream in (Stream.PHONE, Stream.SHARD))
        expected[number] = (phone.number, np.concatenate([phone.weights, shard.weights]))

    for number in ledger.list_retained_versions(Stream.SHARD):
        adapters = ledger.read_adapters(number)
        np.testing.assert_equal((adapters.phone_version_number, adapters.weights), expected[number])
    assert ledger.list_retained_versions(Stream.PHONE)[:4] == [0, 2, 4, 6]
    assert ledger.find_adapters(3) is None
    with pytest.raises(ConfigurationError, match="version is 3"):
        ledger.read_adapters(3)

    average = ledger.read_adapters()
    assert (average.shard_version_number, average.phone_version_number, average.is_average) == (60, 30, True)
    parts = [ledger.peek_head(stream).optimizer.average for stream in (Stream.PHONE, Stream.SHARD)]
    np.testing.assert_array_equal(average.weights, np.concatenate(parts))


def test_run_seals_only_when_draining_with_nothing_unclaimed(ledger):
    assert ledger.seal_run() is RunState.OPEN
    ledger.set_run_state(RunState.PAUSED)
    ledger.set_run_state(RunState.OPEN)
    assert ledger.commit_group("s", [build_update()]) == [build_receipt()]
    with pytest.raises(ConfigurationError, match="cannot be set to sealed"):
        ledger.set_run_state(RunState.SEALED)
    ledger.set_run_state(RunState.DRAINING)
    assert ledger.seal_run() is RunState.DRAINING
    with pytest.raises(ConfigurationError, match="draining"):
        ledger.set_run_state(RunState.OPEN)
    ledger.commit_round(propose_round(ledger))
    assert ledger.seal_run() is RunState.SEALED
    ledger.set_run_state(RunState.DRAINING)
    assert ledger.read_status().state is RunState.SEALED


def test_round_with_an_unknown_or_repeated_group_changes_nothing(ledger):
    ledger.commit_group("s", [build_update()])
    proposal = propose_round(ledger)
    (group,) = proposal.groups
    for other in (group, dataclasses.replace(group, group_id=bytes(16))):
        assert not ledger.commit_round(dataclasses.replace(proposal, groups=(group, other)))
    assert ledger.peek_backlog().groups[Stream.SHARD] == (group,)
    assert ledger.peek_head(Stream.SHARD).optimizer.momentum.size == 0
    assert ledger.commit_round(proposal)


def test_optimizer_state_is_saved_unless_it_is_outdated(ledger):
    heads = []
    for step_index in range(3):
        ledger.commit_group("s", [build_update(0, step_index)])
        proposal = propose_round(ledger)
        ledger.commit_round(proposal)
        heads.append(proposal.head)
    assert [ledger.save_optimizer_state(head, 2) for head in heads[:2]] == [False, True]
    stored = ledger.peek_head(Stream.SHARD).optimizer
    np.testing.assert_array_equal(stored.covariances, heads[1].optimizer.covariances)
    np.testing.assert_array_equal(stored.momentum, heads[1].optimizer.momentum)
    np.testing.assert_array_equal(stored.average, heads[2].optimizer.average)


def test_run_drains_one_round_before_its_round_limit(store_settings):
    with open_new_run(store_settings, max_round_count=3) as ledger:
        for step_index in range(2):
            assert not ledger.read_status().has_reached_round_limit
            ledger.commit_group("s", [build_update(0, step_index)])
            proposal = propose_round(ledger)
            ledger.commit_group("s", [build_update(1, step_index)])
            assert ledger.commit_round(proposal)
        assert ledger.commit_group("s", [build_update(2)]) == [RefusalCode.RUN_CLOSED]
        assert ledger.commit_round(propose_round(ledger))
        assert ledger.seal_run() is RunState.SEALED
        status = ledger.read_status()
        assert (status.version_number, status.has_reached_round_limit) == (3, True)


def test_candidates_and_reports_keep_their_first_value(ledger):
    ledger.add_candidate(0)
    for step_index in range(2):
        ledger.commit_group("s", [build_update(0, step_index)])
        ledger.commit_round(propose_round(ledger))
        ledger.add_candidate(1)
    assert [candidate.shard_version_number for candidate in ledger.list_candidates()] == [0, 1]
    np.testing.assert_array_equal(ledger.read_candidate_adapters(1).weights, ledger.read_adapters(1).weights)

    reports = [
        EvaluationReport(phone_id=PHONE_IDS[index], candidate_index=1, batch_id=batch_id, sums=sums)
        for index, batch_id, sums in [(0, b"a", b"1"), (0, b"b", b"2"), (1, b"a", b"3"), (0, b"a", b"4")]
    ]
    for report in reports:
        ledger.save_evaluation_report(report)
    assert (ledger.count_evaluation_reports(), ledger.list_evaluation_reports()) == (3, reports[:3])
    assert ledger.list_evaluation_reports(PHONE_IDS[1]) == [reports[2]]


def test_moved_run_answers_nothing_until_it_is_opened_again(ledger, store_settings):
    ledger.set_moved_to("another store")
    with open_ledger(store_settings, RUN_ID) as other:
        for call in (other.read_status, ledger.read_status, lambda: ledger.enrol_phone(b"new")):
            with pytest.raises(StoreUnavailableError, match="moved to another store"):
                call()
        assert other.read_moved_to() == "another store"
        assert other.connection.read_position() == ledger.connection.read_position()
        ledger.set_moved_to("")
        assert other.read_status().phone_count == len(PHONE_IDS)
