import threading

import pytest
import sqlalchemy as sa

from splittune.config.store import StoreSettings
from splittune.store import rounds, schema
from splittune.store.records import RunState, Stream
from tests.ledger_fixtures import (
    VALUE_COUNT,
    assert_applied_exactly_once,
    build_update,
    create_aggregator,
    execute_statement,
    open_new_run,
    propose_round,
)
from tests.polling import wait_until
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

# ruff: noqa: F811

# Stands in for the deadline, which the deletion of several GB exceeds.
DELETION_LIMIT_STATEMENTS = (
    "CREATE OR REPLACE FUNCTION limit_deletion() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "
    "IF (SELECT count(*) FROM deleted) > 3 THEN RAISE 'more than 3 sums deleted'; END IF; "
    "RETURN NULL; END $$",
    "CREATE TRIGGER limit_deletion AFTER DELETE ON unclaimed_groups REFERENCING OLD TABLE AS deleted "
    "EXECUTE FUNCTION limit_deletion()",
)


def count_stored_sums(ledger):
    with ledger._open_transaction() as transaction:
        return transaction.connection.scalar(sa.select(sa.func.count()).select_from(schema.unclaimed_groups))


@pytest.mark.replicated_store
@pytest.mark.parametrize("state", [RunState.OPEN, RunState.DRAINING])
def test_large_round_commits_whole_and_another_aggregator_deletes_its_sums_in_batches(
    replicated_store, monkeypatch, state
):
    monkeypatch.setattr(rounds, "MAX_DELETED_BYTES", 3 * 4 * VALUE_COUNT, raising=False)
    with open_new_run(StoreSettings(url=replicated_store.url, timeout_seconds=60)) as ledger:
        for statement in DELETION_LIMIT_STATEMENTS:
            execute_statement(ledger.settings, sa.text(statement))
        for step_index in range(10):
            ledger.commit_group("s", [build_update(0, step_index)])
        proposal = propose_round(ledger)
        assert ledger.commit_round(proposal)
        assert not ledger.commit_round(proposal)
        assert not ledger.peek_backlog().groups[Stream.SHARD]
        assert ledger.read_status().update_count == 10
        assert_applied_exactly_once(ledger)

        ledger.set_run_state(state)
        stop = threading.Event()
        thread = threading.Thread(target=create_aggregator(ledger).run, args=[stop])
        thread.start()
        try:
            wait_until(lambda: count_stored_sums(ledger) == 0)
        finally:
            stop.set()
            thread.join()
        assert [record.update_count for record in ledger.list_rounds(Stream.SHARD)] == [10]
