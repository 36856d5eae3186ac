"""Several shards' submissions in one group commit."""

import numpy as np
import pytest

from splittune.audit.findings import Check
from splittune.audit.verification import verify_run
from splittune.config.run import RunSettings
from splittune.config.store import StoreSettings
from splittune.errors import LedgerRollbackError
from splittune.store import schema
from splittune.store.pipeline import PipelinedConnection
from splittune.store.records import ShardLease, Stream
from splittune.store.submissions import build_submission
from tests.ledger_fixtures import (
    LONG_TIMEOUTS,
    PHONE_IDS,
    PLANNED_TOKEN_COUNT,
    VALUE_COUNT,
    build_phone_update,
    build_receipt,
    build_update,
    execute_statement,
    ledger,  # noqa: F401
    open_new_run,
    propose_round,
    read_unclaimed_sum,
    store_settings,  # noqa: F401
)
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
