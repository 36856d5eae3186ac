import contextlib
import select
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
import sqlalchemy as sa

from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.replication.processes import signal_processes
from splittune.store import postgresql
from splittune.store.creation import open_database
from splittune.store.database import Access
from splittune.store.ledger import Ledger
from splittune.store.postgresql import is_single_local_server, move_host, parse_url
from splittune.store.records import RunState, ShardLease, Stream
from tests.ledger_fixtures import (
    PHONE_IDS,
    RUN_ID,
    assert_applied_exactly_once,
    build_receipt,
    build_update,
    open_new_run,
    propose_round,
)
from tests.replicated_store_fixture import find_processes, replicated_store, running_store  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("postgresql:///name", True),
        ("postgresql://user@localhost/name", True),
        ("postgresql://user@[::1]:5432/name", True),
        ("postgresql:///name?host=/run/postgresql", True),
        ("postgresql://user@store.example/name", False),
        ("postgresql://user@localhost/name?hostaddr=192.0.2.1", False),
        ("postgresql://user@127.0.0.1:5432,127.0.0.1:5433/name", False),
    ],
)
def test_only_one_local_server_may_lack_a_standby(url, expected, monkeypatch):
    monkeypatch.delenv("PGHOST", raising=False)
    monkeypatch.delenv("PGHOSTADDR", raising=False)
    assert is_single_local_server(parse_url(url)) is expected


@pytest.mark.parametrize(
    ("ports", "expected_ports"), [("1,5432,3", "5432,1,3"), ("5432", "5432,5432,5432"), (",,", ",,")]
)
def test_last_primary_is_tried_first(ports, expected_ports):
    parameters = move_host({"host": "a,b,c", "port": ports, "user": "u"}, "b", 5432, to_front=True)
    assert parameters == {"host": "b,a,c", "port": expected_ports, "user": "u"}
    assert move_host(parameters, "b", 5432, to_front=False)["host"] == "a,c,b"


def test_parse_error_does_not_quote_the_password():
    with pytest.raises(ConfigurationError) as error:
        parse_url("postgresql://user:secret%zz@localhost/name")
    assert "secret" not in str(error.value)


@contextlib.contextmanager
def stall_replication(store):
    """Pause only the WAL receivers, so that the primary keeps its role."""
    receivers = [process for index in range(3) for process in find_processes(store, index, "walreceiver")]
    assert len(receivers) == 2
    signal_processes(receivers, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_processes(receivers, signal.SIGCONT)


def cancel_replication_wait(store, operation):
    """Run `operation`, cancel its wait for the standbys, and return its error. Fails if it never waits."""
    query = (
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity "
        "WHERE wait_event = 'SyncRep' AND application_name = 'splittune'"
    )
    with (
        ThreadPoolExecutor(1) as executor,
        psycopg.connect(**parse_url(store.url), autocommit=True) as connection,
    ):
        future = executor.submit(operation)
        while not connection.execute(query).rowcount:
            assert not future.done(), f"returned {future.result()} without waiting for a standby"
            time.sleep(0.01)
        return future.exception()


def retry_until_available(operation, timeout_seconds=180):
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return operation()
        except StoreUnavailableError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


@pytest.mark.replicated_store
def test_unreplicated_rows_are_never_acknowledged_or_published(replicated_store):
    with open_new_run(StoreSettings(url=replicated_store.url, timeout_seconds=60)) as ledger:
        with stall_replication(replicated_store):
            error = cancel_replication_wait(
                replicated_store, lambda: ledger.commit_group("s", [build_update()])
            )
            assert isinstance(error, StoreUnavailableError)
            # The row is now visible on the primary alone.
            proposal = propose_round(ledger)
            assert proposal.groups[0].update_count == 1
            for operation in (
                lambda: ledger.commit_group("s", [build_update(attempt_id=b"b")]),
                lambda: ledger.find_saved_step(PHONE_IDS[0], 0),
                lambda: ledger.read_phone(PHONE_IDS[0]),
                lambda: ledger.enrol_phone(PHONE_IDS[0]),
                lambda: ledger.commit_round(proposal),
                lambda: ledger.read_version(Stream.SHARD, 1),
                lambda: ledger.read_version_digest(Stream.SHARD, 1),
                lambda: ledger.read_latest_descendant(proposal.head.version),
                lambda: ledger.list_saved_steps(PHONE_IDS[0]),
                ledger.read_adapters,
                lambda: ledger.renew_lease(ShardLease(shard_id="s", url="", load=0)),
                ledger.read_status,
                ledger.seal_run,
            ):
                error = cancel_replication_wait(replicated_store, operation)
                assert isinstance(error, StoreUnavailableError)
                assert "did not confirm replication" in str(error)
        assert ledger.commit_group("s", [build_update(attempt_id=b"b")]) == [build_receipt()]
        assert ledger.read_version(Stream.SHARD).number == 1
        assert_applied_exactly_once(ledger)


@pytest.mark.replicated_store
@pytest.mark.parametrize(
    "write",
    [
        lambda ledger, index: ledger.commit_group("s", [build_update(index)]) == [build_receipt()],
        lambda ledger, index: ledger.enrol_phone(b"new-%d" % index, False, 7).planned_token_count == 7,
    ],
    ids=["commit", "enrolment"],
)
def test_shards_wait_for_replication_concurrently(replicated_store, write):
    """A row that all commits lock would let only one of them reach the replication wait."""
    query = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'splittune'"
    with (
        open_new_run(StoreSettings(url=replicated_store.url, timeout_seconds=60)) as ledger,
        psycopg.connect(**parse_url(replicated_store.url), autocommit=True) as connection,
        ThreadPoolExecutor(4) as executor,
    ):
        with stall_replication(replicated_store):
            futures = [executor.submit(write, ledger, index) for index in range(4)]
            while connection.execute(query).rowcount < 4:
                assert not any(future.done() for future in futures)
                time.sleep(0.01)
        assert all(future.result() for future in futures)


@pytest.mark.replicated_store
def test_paused_client_loses_its_lock(replicated_store):
    settings = StoreSettings(url=replicated_store.url, timeout_seconds=4)
    with open_new_run(settings) as ledger, contextlib.closing(open_database(settings)) as database:
        with pytest.raises(StoreUnavailableError), database.open_transaction(Access.WRITE) as connection:
            database.acquire_lock(connection, RUN_ID, shared=False)
            outcomes = retry_until_available(lambda: ledger.commit_group("s", [build_update()]))
        assert outcomes == [build_receipt()]


@pytest.mark.replicated_store
def test_server_ends_the_transaction_of_a_paused_client_for_which_nobody_waits(replicated_store):
    settings = StoreSettings(url=replicated_store.url, timeout_seconds=10)
    with (
        contextlib.closing(open_database(settings)) as database,
        pytest.raises(StoreUnavailableError) as error,
        database.open_transaction(Access.WRITE) as connection,
    ):
        connection.exec_driver_sql("SELECT pg_sleep(0.1)")
        select.select([connection.connection.driver_connection], [], [])
        connection.exec_driver_sql("SELECT 1")
    assert "timeout_seconds" not in str(error.value), "the client's own deadline ended the transaction"


@pytest.mark.replicated_store
def test_client_paused_inside_a_statement_loses_its_lock(replicated_store):
    settings = StoreSettings(url=replicated_store.url, timeout_seconds=4)
    with (
        open_new_run(settings) as ledger,
        contextlib.closing(open_database(settings)) as database,
        contextlib.closing(database._connect()) as paused,
    ):
        paused.execute("LOCK TABLE shard_updates")
        # The server gets a statement's first message and waits for the others. None of its timeouts applies.
        paused.pgconn.enter_pipeline_mode()
        paused.pgconn.send_prepare(b"", b"SELECT 1")
        paused.pgconn.send_flush_request()
        paused.pgconn.flush()
        outcomes = retry_until_available(lambda: ledger.commit_group("s", [build_update()]))
        assert outcomes == [build_receipt()]


@pytest.mark.replicated_store
def test_store_without_a_standby_is_refused_unless_declared_durable(replicated_store, monkeypatch):
    url = replicated_store.url
    with open_new_run(StoreSettings(url=url)) as running:
        # The supervisor owns the real setting.
        monkeypatch.setattr(postgresql, "_SELECT_DURABILITY", sa.text("SELECT '' AS names, 'on' AS fsync"))
        with pytest.raises(StoreUnavailableError, match="synchronous_standby_names"):
            running.commit_group("s", [build_update()])
    with (
        Ledger(StoreSettings(url=url), RUN_ID) as new,
        pytest.raises(ConfigurationError, match="declared_durable"),
    ):
        new.commit_group("s", [build_update()])
    with Ledger(StoreSettings(url=url, declared_durable=True), RUN_ID) as declared:
        assert declared.read_status().update_count == 0


@pytest.mark.replicated_store
def test_ledger_times_out_on_a_paused_primary_and_follows_the_failover(replicated_store):
    with open_new_run(StoreSettings(url=replicated_store.url)) as ledger:
        ledger.commit_group("s", [build_update()])
        ledger.commit_round(propose_round(ledger))
        digest = ledger.read_version(Stream.SHARD).digest
        replicated_store.pause_member(replicated_store.find_primary())
        with pytest.raises(StoreUnavailableError, match="timeout_seconds=5"):
            ledger.commit_group("s", [build_update(step_index=1)])
        updates = [build_update(attempt_id=b"b"), build_update(step_index=1)]
        outcomes = retry_until_available(lambda: ledger.commit_group("s", updates))
        assert outcomes == [build_receipt(0), build_receipt(1)]
        assert ledger.read_version(Stream.SHARD).digest == digest
        assert ledger.read_status().state is RunState.OPEN
