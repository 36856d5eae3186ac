"""Several shards' submissions in one group commit."""

import numpy as np
import pytest
import sqlalchemy as sa

from splittune.audit.findings import Check
from splittune.audit.verification import verify_run
from splittune.config.run import RunSettings
from splittune.config.store import StoreSettings
from splittune.errors import LedgerRollbackError
from splittune.store import schema
from splittune.store.records import Stream
from splittune.store.submissions import build_submission
from tests.ledger_fixtures import (
    LONG_TIMEOUTS,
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
def test_group_commit_and_round_each_take_two_round_trips_before_their_commit(replicated_store):
    statements = []

    def record_statement(connection, cursor, statement, parameters, context, is_repeated):
        if not context.execution_options.get("is_deferred"):
            statements.append(statement)

    with open_new_run(StoreSettings(url=replicated_store.url, **LONG_TIMEOUTS)) as ledger:
        commit_together(ledger, [build_update()])
        proposal = propose_round(ledger)
        sa.event.listen(ledger._database.engine, "before_cursor_execute", record_statement)
        commit_together(ledger, [build_update(1), build_phone_update()], [build_update(2)])
        assert len(statements) == 2
        assert ledger.commit_round(proposal)
        assert len(statements) == 4
