"""Transfers that are larger than a round's, and transactions of paused clients, on PostgreSQL."""

import contextlib
import dataclasses
import time
from unittest import mock

import numpy as np
import psycopg
import pytest

from splittune.aggregator import service
from splittune.config.store import StoreSettings
from splittune.errors import StoreUnavailableError
from splittune.store.creation import open_database
from splittune.store.database import Access
from splittune.store.ledger import Ledger
from splittune.store.postgresql import parse_url
from splittune.store.records import AggregatorLease, ShardLease, Stream
from tests.faults.proxy import TcpProxy
from tests.ledger_fixtures import (
    LONG_TIMEOUTS,
    RUN_ID,
    VALUE_COUNT,
    build_update,
    create_aggregator,
    open_new_run,
    sqlite_ledger,  # noqa: F401
)
from tests.polling import wait_until
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

# ruff: noqa: F811

TIMEOUT_SECONDS = 4
BYTES_PER_SECOND = 1e6


@contextlib.contextmanager
def open_throttled_ledger(store):
    with psycopg.connect(**parse_url(store.url)) as connection:
        port = connection.info.port
    with contextlib.closing(TcpProxy(port, BYTES_PER_SECOND)) as proxy:
        url = store.url.replace(f":{port}", f":{proxy.port}")
        with Ledger(StoreSettings(url=url, timeout_seconds=TIMEOUT_SECONDS), RUN_ID) as ledger:
            yield ledger, proxy


@pytest.mark.replicated_store
def test_optimizer_state_that_takes_longer_than_the_timeout_is_read(replicated_store):
    covariances = np.arange(1.5 * TIMEOUT_SECONDS * BYTES_PER_SECOND / 4, dtype=np.float32)
    with open_new_run(StoreSettings(url=replicated_store.url, **LONG_TIMEOUTS)) as ledger:
        head = ledger.peek_head(Stream.SHARD)
        state = dataclasses.replace(head.optimizer, covariances=covariances)
        ledger.save_optimizer_state(dataclasses.replace(head, optimizer=state), 1)
    with open_throttled_ledger(replicated_store) as (ledger, proxy):
        np.testing.assert_array_equal(ledger.peek_head(Stream.SHARD).optimizer.covariances, covariances)
        proxy.start_partition()
        with pytest.raises(StoreUnavailableError, match="no byte for timeout_seconds=4"):
            ledger.peek_head(Stream.SHARD)


def test_sums_of_a_large_stream_are_fetched_one_at_a_time(sqlite_ledger, monkeypatch):
    """Also those of the next round, which are fetched while a round commits."""
    monkeypatch.setattr(service, "MAX_FETCH_BYTES", VALUE_COUNT)
    peek_sums = sqlite_ledger.peek_gradient_sums = mock.Mock(wraps=sqlite_ledger.peek_gradient_sums)
    commit_round = sqlite_ledger.commit_round

    def count_fetched_sums():
        return sum(len(call.args[0]) for call in peek_sums.call_args_list)

    def commit_after_prefetch(proposal):
        for index in range(3):
            sqlite_ledger.commit_group("s", [build_update(index, 1)])
        wait_until(lambda: count_fetched_sums() == 6)
        return commit_round(proposal)

    sqlite_ledger.commit_round = commit_after_prefetch
    for index in range(3):
        sqlite_ledger.commit_group("s", [build_update(index)])
    assert create_aggregator(sqlite_ledger).poll_ledger()
    assert peek_sums.call_count == 6


@pytest.mark.replicated_store
@pytest.mark.parametrize(
    "renew_lease",
    [
        lambda ledger: ledger.renew_lease(ShardLease(shard_id="s", url="", load=0)),
        lambda ledger: ledger.renew_aggregator_lease(
            AggregatorLease(url="", certificate_digest=b"", access_token="")
        ),
    ],
    ids=["shard", "aggregator"],
)
def test_servers_end_a_paused_transaction_after_its_own_timeout(replicated_store, renew_lease):
    settings = StoreSettings(url=replicated_store.url, timeout_seconds=TIMEOUT_SECONDS)
    long_settings = dataclasses.replace(settings, timeout_seconds=600)
    with (
        open_new_run(long_settings),
        Ledger(settings, RUN_ID) as ledger,
        contextlib.closing(open_database(long_settings)) as database,
        database.open_transaction(Access.WRITE) as long_connection,
        contextlib.closing(database._connect()) as paused,
        psycopg.connect(**parse_url(replicated_store.url), autocommit=True) as observer,
    ):
        long_connection.exec_driver_sql("SELECT 1")
        paused.execute("SELECT pg_current_xact_id()")
        # The server gets a statement's first message and waits for the others. None of its timeouts applies.
        paused.pgconn.enter_pipeline_mode()
        paused.pgconn.send_prepare(b"", b"SELECT 1")
        paused.pgconn.send_flush_request()
        paused.pgconn.flush()
        query = f"SELECT FROM pg_stat_activity WHERE pid = {paused.info.backend_pid}"
        deadline = time.monotonic() + 15 * TIMEOUT_SECONDS
        while observer.execute(query).rowcount:
            assert time.monotonic() < deadline, "the paused transaction is still open"
            with contextlib.suppress(StoreUnavailableError):
                renew_lease(ledger)
            time.sleep(0.1)
        assert long_connection.exec_driver_sql("SELECT 1").scalar() == 1


@pytest.mark.replicated_store
def test_servers_keep_a_dump_that_shares_their_application_name(replicated_store):
    url = f"{replicated_store.url}&application_name=keyboard"
    settings = StoreSettings(url=url, timeout_seconds=TIMEOUT_SECONDS)
    with (
        contextlib.closing(open_database(settings)) as database,
        psycopg.connect(url) as dump,
        contextlib.closing(psycopg.connect(url)) as old_server,
        psycopg.connect(url, autocommit=True) as observer,
    ):
        dump.execute("SELECT FROM pg_class")
        old_server.execute("SELECT pg_advisory_xact_lock(1)")
        query = f"SELECT FROM pg_stat_activity WHERE pid = {old_server.info.backend_pid}"
        time.sleep(TIMEOUT_SECONDS)

        def is_old_server_terminated():
            database.terminate_expired_transactions()
            with (
                contextlib.suppress(StoreUnavailableError),
                database.open_transaction(Access.WRITE) as connection,
            ):
                connection.exec_driver_sql("SELECT pg_advisory_xact_lock(1)")
            return not observer.execute(query).rowcount

        wait_until(is_old_server_terminated)
        dump.execute("SELECT 1")
