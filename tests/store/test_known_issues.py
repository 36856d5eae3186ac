"""Open bugs of the ledger and the aggregator."""

import contextlib
import dataclasses
import threading
from unittest import mock

import pytest

from splittune.aggregator.state_saver import StateSaver
from splittune.errors import StoreUnavailableError
from splittune.store import schema
from splittune.store.database import Access
from splittune.store.ledger import Ledger
from splittune.store.records import RunState, Stream
from tests.ledger_fixtures import (
    RUN_ID,
    TRAINING,
    VALUE_COUNT,
    build_receipt,
    build_update,
    create_aggregator,
    propose_round,
    sqlite_ledger,  # noqa: F401
)
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

# ruff: noqa: F811


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a failed write waits for the next interval")
def test_failed_write_of_the_optimizer_state_is_retried(sqlite_ledger, monkeypatch):
    monkeypatch.setattr(schema, "LARGE_STREAM_VALUE_COUNT", VALUE_COUNT)
    saver = StateSaver(sqlite_ledger, lambda: 0.0)
    outage = mock.patch.object(Ledger, "save_optimizer_state", side_effect=StoreUnavailableError("no reply"))
    for index, context in enumerate([outage, contextlib.nullcontext()]):
        sqlite_ledger.commit_group("s", [build_update(0, index)])
        proposal = propose_round(sqlite_ledger)
        sqlite_ledger.commit_round(proposal)
        with context:
            saver.save_when_due(proposal.head)
            saver.finish_writes()
    assert sqlite_ledger.peek_head(Stream.SHARD).optimizer.momentum.size


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a store outage counts as idle time")
def test_store_outage_does_not_end_the_cool_down(sqlite_ledger):
    clock = mock.Mock(return_value=0.0)
    stop = threading.Event()

    def fail_after_outage():
        clock.return_value += 2 * TRAINING.round_timeout_seconds
        stop.set()
        raise StoreUnavailableError("no reply")

    aggregator = create_aggregator(sqlite_ledger, clock)
    sqlite_ledger.commit_group("s", [build_update()])
    sqlite_ledger.finish_run()
    aggregator.poll_ledger()
    states = [sqlite_ledger.read_status().state]
    with mock.patch.object(sqlite_ledger, "peek_backlog", fail_after_outage):
        aggregator.run(stop)
    aggregator.poll_ledger()
    assert [*states, sqlite_ledger.read_status().state] == [RunState.OPEN] * 2


@pytest.mark.xfail(strict=True, raises=StoreUnavailableError, reason="a paused writer keeps SQLite's lock")
def test_paused_sqlite_writer_does_not_stop_commits(sqlite_ledger):
    settings = dataclasses.replace(sqlite_ledger.settings, timeout_seconds=0.1)
    with Ledger(settings, RUN_ID) as other, sqlite_ledger._open_transaction(Access.WRITE):
        with contextlib.suppress(StoreUnavailableError):
            other.commit_group("s", [build_update()])
        assert other.commit_group("s", [build_update()]) == [build_receipt()]
