"""Several shards' submissions in one group commit."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from splittune.audit.findings import Check
from splittune.audit.verification import verify_run
from splittune.config.differential_privacy import DifferentialPrivacySettings
from splittune.config.run import RunSettings
from splittune.config.store import StoreSettings
from splittune.errors import LedgerRollbackError, RefusalCode
from splittune.store import schema
from splittune.store.groups import GroupCommit
from splittune.store.ledger import Ledger
from splittune.store.pipeline import PipelinedConnection
from splittune.store.postgresql import PostgresqlDatabase
from splittune.store.records import RunState, ShardLease, Stream
from tests.ledger_fixtures import (
    LONG_TIMEOUTS,
    PHONE_IDS,
    PLANNED_TOKEN_COUNT,
    VALUE_COUNT,
    build_phone_receipt,
    build_phone_update,
    build_receipt,
    build_submission,
    build_update,
    execute_statement,
    ledger,  # noqa: F401
    open_new_run,
    propose_round,
    read_unclaimed_sum,
    store_settings,  # noqa: F401
)
from tests.polling import wait_until
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

# ruff: noqa: F811


def commit_together(ledger, *update_lists):
    submissions = [build_submission(ledger.run_constants, "s", updates) for updates in update_lists]
    return ledger.commit_submissions(submissions).outcomes


def test_sum_with_a_duplicate_is_returned_and_the_others_form_one_group(ledger):
    retry = build_update(0, attempt_id=b"b")
    outcomes = commit_together(
        ledger,
        [build_update(0), build_update(1)],
        [retry, build_update(2)],
        [retry],
        [build_update(3), build_update(3, attempt_id=b"b")],
        [build_update(4)],
    )
    receipt = build_receipt()
    assert outcomes == [[receipt, receipt], [receipt, None], [receipt], [None, None], [receipt]]
    assert [group.update_count for group in ledger.peek_backlog().groups[Stream.SHARD]] == [3]
    expected_sum = sum(build_update(index).gradient for index in (0, 1, 4))
    np.testing.assert_allclose(read_unclaimed_sum(ledger), expected_sum, atol=1e-6)


def test_verify_accepts_a_sum_rounded_twice_and_finds_a_missing_submission(ledger, monkeypatch):
    monkeypatch.setattr(schema, "LARGE_STREAM_VALUE_COUNT", VALUE_COUNT)
    updates = [build_update(0, index) for index in range(100)]
    commit_together(ledger, *([update] for update in updates))
    assert not verify_run(ledger, RunSettings(), [], allows_subset=True).violation_counts
    partial_sum = build_submission(ledger.run_constants, "s", updates[1:]).shard_sum.gradient_sum
    execute_statement(ledger.settings, schema.unclaimed_groups.update().values(gradient_sum=partial_sum))
    assert verify_run(ledger, RunSettings(), [], allows_subset=True).violation_counts == {
        Check.SKETCHES_MATCH: 1
    }


def test_version_that_does_not_match_its_digest_is_not_served(ledger):
    held = ledger.read_version(Stream.SHARD)
    commit_together(ledger, [build_update()])
    assert ledger.commit_round(propose_round(ledger))
    execute_statement(ledger.settings, schema.versions.update().values(weights=held.weights))
    with pytest.raises(LedgerRollbackError, match="digest"):
        ledger.read_latest_descendant(held)


CONCURRENT_WRITES = [
    (
        build_update(0, 1),
        lambda ledger: commit_together(ledger, [build_update(0, 1, b"b")]),
        build_receipt(1, b"b"),
    ),
    (
        build_phone_update(),
        lambda ledger: commit_together(ledger, [build_phone_update(attempt_id=b"b")]),
        build_phone_receipt(attempt_id=b"b"),
    ),
    (build_update(0, 1), lambda ledger: ledger.revoke_phone(PHONE_IDS[0]), RefusalCode.UNAUTHORIZED),
    (build_update(0, 1), lambda ledger: ledger.set_run_state(RunState.PAUSED), RefusalCode.RUN_PAUSED),
    # With differential privacy, a round holds one update of a phone.
    (
        build_update(0, 1),
        lambda ledger: commit_together(ledger, [build_update(0, 2)]),
        RefusalCode.AHEAD_OF_RUN,
    ),
]


@pytest.mark.replicated_store
@pytest.mark.parametrize("is_write_in_progress", [False, True])
@pytest.mark.parametrize(("update", "write", "expected_outcome"), CONCURRENT_WRITES)
def test_commit_blocks_no_write_that_follows_its_reads_and_obeys_it(
    replicated_store, monkeypatch, update, write, expected_outcome, is_write_in_progress
):
    """A write in progress keeps its locks until the commit's validation waits for one of them."""
    settings = StoreSettings(url=replicated_store.url, **LONG_TIMEOUTS)
    read_excerpt = GroupCommit._read_excerpt
    has_locks = threading.Event()

    def commit_once_awaited(connection, *arguments):
        connection.exec_driver_sql("SELECT 1")
        has_locks.set()
        wait_until(lambda: connection.exec_driver_sql("SELECT FROM pg_locks WHERE NOT granted").rowcount)
        PostgresqlDatabase._commit_replicated(other._database, connection, *arguments)

    def read_then_write(*arguments):
        monkeypatch.undo()
        excerpt = read_excerpt(*arguments)
        if is_write_in_progress:
            other._database._commit_replicated = commit_once_awaited
            executor.submit(write, other)
            assert has_locks.wait(60)
        else:
            write(other)
        return excerpt

    with (
        open_new_run(settings, DifferentialPrivacySettings(epsilon=8)) as ledger,
        Ledger(settings, ledger.run_id) as other,
        ThreadPoolExecutor(1) as executor,
    ):
        commit_together(ledger, [build_update()])
        assert ledger.commit_round(propose_round(ledger))
        monkeypatch.setattr(GroupCommit, "_read_excerpt", read_then_write)
        assert commit_together(ledger, [update]) == [[expected_outcome]]
        assert ledger.read_status().update_count == len(list(ledger.iterate_updates()))


@pytest.mark.replicated_store
def test_commits_take_two_round_trips_and_renewals_and_joins_one(replicated_store, monkeypatch):
    round_trips = []
    send_queue = PipelinedConnection.send_queue
    with open_new_run(StoreSettings(url=replicated_store.url, **LONG_TIMEOUTS)) as ledger:
        commit_together(ledger, [build_update(index) for index in range(3)])
        proposal = propose_round(ledger)
        phone_updates = [build_phone_update(index) for index in range(3)]
        monkeypatch.setattr(
            PipelinedConnection, "send_queue", lambda self: round_trips.append(self) or send_queue(self)
        )
        for operation, expected_count in (
            (lambda: commit_together(ledger, [build_update(3), *phone_updates], [build_update(4)]), 2),
            (lambda: ledger.commit_round(proposal), 2),
            # The receipts of any number of duplicate phone updates take one more.
            (lambda: commit_together(ledger, phone_updates), 3),
            (lambda: ledger.renew_lease(ShardLease(shard_id="s", url="", load=0)), 1),
            (lambda: ledger.resume_phone(PHONE_IDS[0], PLANNED_TOKEN_COUNT, {}, 0, 9), 1),
        ):
            round_trips.clear()
            assert operation()
            assert len(round_trips) == expected_count
