"""Databases and transactions of other clients must not make intact data count as damaged."""

import contextlib
import tempfile
import threading
from pathlib import Path

import psycopg
import pytest

from splittune.replication import comparison
from splittune.replication.credentials import CLIENT_DATABASE, build_superuser_options
from splittune.replication.integrity import IntegrityCheck
from splittune.replication.local_store import ReplicatedStore
from splittune.replication.records import Role
from tests.commit_load import CommitLoad
from tests.polling import wait_until
from tests.replicated_store_fixture import find_roles, pause_processes, run_query
from tests.replication.member_faults import get_data_path, read_own_state, wait_for_sole_standby
from tests.replication.test_failover import find_supervisor
from tests.replication.test_undetected_damage import (
    ROW_COUNT,
    count_rows_on_members,
    insert_rows,
    write_checkpoints,
)

pytestmark = pytest.mark.replicated_store


@pytest.fixture
def list_damage(store, monkeypatch):
    """Return a function that checks the primary on the calling thread, with autovacuum off."""
    monkeypatch.setattr(IntegrityCheck, "_run_attempts", lambda self: None)
    primary = store.find_primary()
    options = build_superuser_options(store.members[primary]) | {"autocommit": True}
    check = IntegrityCheck(get_data_path(store, primary), lambda **extra: psycopg.connect(**options | extra))
    run_query(store, primary, "ALTER SYSTEM SET autovacuum = off")
    run_query(store, primary, "SELECT pg_reload_conf()")
    query = """
        SELECT current_setting('autovacuum') = 'off' AND count(*) = 0
        FROM pg_stat_activity WHERE backend_type = 'autovacuum worker'
    """

    def check_primary():
        wait_until(lambda: run_query(store, primary, query))
        return list(check._find_damage())

    yield check_primary
    run_query(store, primary, "ALTER SYSTEM RESET autovacuum")
    run_query(store, primary, "SELECT pg_reload_conf()")


def test_database_whose_drop_was_interrupted_needs_no_commit_log(store, list_damage):
    primary = store.find_primary()
    run_query(store, primary, "CREATE DATABASE dropped")
    changes = "datconnlimit = -2, datfrozenxid = '4294000000'"
    run_query(store, primary, f"UPDATE pg_database SET {changes} WHERE datname = 'dropped'")
    descriptions = list_damage()
    run_query(store, primary, "DROP DATABASE dropped")
    assert not [description for description in descriptions if "pg_xact" in description]


def test_database_whose_name_is_not_utf_8_is_checked(store, list_damage):
    primary = store.find_primary()
    run_query(store, primary, "CREATE DATABASE latin ENCODING LATIN1 LOCALE 'C' TEMPLATE template0")
    options = build_superuser_options(store.members[primary]) | {"dbname": "latin"}
    with psycopg.connect(**options, autocommit=True) as connection:
        connection.execute('CREATE DATABASE "café"')
        try:
            assert not list_damage()
        finally:
            connection.execute('DROP DATABASE "café"')


def test_file_of_a_dropped_table_is_ignored_in_a_database_whose_name_is_not_utf_8(store):
    primary, standby, _ = find_roles(store)
    run_query(store, primary, "CREATE DATABASE western ENCODING LATIN1 LOCALE 'C' TEMPLATE template0")
    options = build_superuser_options(store.members[primary]) | {"dbname": "western"}
    with psycopg.connect(**options, autocommit=True) as connection:
        connection.execute('CREATE DATABASE "thé & co" OID 999998')
        write_checkpoints(store)
        incarnation = read_own_state(store, primary).incarnation
        store.kill_member(standby)
        path = get_data_path(store, standby) / "base/999998/999999"
        path.write_bytes(path.with_name("1259").read_bytes())
        store.restore_members()
        assert read_own_state(store, primary).incarnation == incarnation
        connection.execute('DROP DATABASE "thé & co"')


@pytest.mark.parametrize("terminated_connection", ["server", "database"])
def test_terminated_connection_does_not_make_a_dropped_file_count_as_damage(
    store, monkeypatch, terminated_connection
):
    _, standby, _ = find_roles(store)
    monkeypatch.setattr(comparison.CopyComparison, "_run_attempts", lambda self: None)
    check = comparison.CopyComparison(store.members[standby], None, lambda: None)
    oid = run_query(store, standby, "SELECT oid FROM pg_database WHERE datname = current_database()")
    connect_to_database = comparison.connect_to_database

    def terminate_backend(connection):
        run_query(store, standby, f"SELECT pg_terminate_backend({connection.info.backend_pid}, 60000)")
        return connection

    def connect_and_terminate_once(*arguments):
        monkeypatch.setattr(comparison, "connect_to_database", connect_to_database)
        return terminate_backend(connect_to_database(*arguments))

    with check._connect(is_primary=False) as connection:
        if terminated_connection == "server":
            with pytest.raises(psycopg.OperationalError):
                check._is_dropped(terminate_backend(connection), f"base/{oid}/999999")
        else:
            monkeypatch.setattr(comparison, "connect_to_database", connect_and_terminate_once)
            assert check._is_dropped(connection, f"base/{oid}/999999")


def test_store_restarts_after_a_crash_with_100_open_savepoints():
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        insert_rows(store)
        with contextlib.closing(psycopg.connect(store.url)) as connection:
            for _ in range(100):
                connection.execute("SAVEPOINT point; INSERT INTO numbers VALUES (1)")
            write_checkpoints(store)
            store.kill_member(0, 1, 2)
        for index in range(3):
            store.restart_member(index)
        assert store.find_primary(timeout_seconds=20) in range(3)


def test_failover_with_a_clone_and_100000_open_savepoints(store):
    insert_rows(store)
    primary, standby, empty = find_roles(store)
    store.wipe_member(empty)
    with CommitLoad(store.url) as load:
        wait_for_sole_standby(store, load, primary)
    # A block of `pg_xact` stays zero only if no probe of a supervisor or of the fence commits within it.
    supervisors = [find_supervisor(store, index) for index in (primary, standby)]
    with contextlib.closing(psycopg.connect(store.url)) as connection, pause_processes(supervisors):
        fence = "pg_stat_activity WHERE query LIKE '%$fence$%' AND pid <> pg_backend_pid()"
        assert run_query(store, primary, f"SELECT pg_terminate_backend(pid, 5000) FROM {fence}")
        connection.execute("""
            DO $$ BEGIN FOR value IN 1..100000 LOOP
                BEGIN INSERT INTO numbers VALUES (value); EXCEPTION WHEN OTHERS THEN RAISE; END;
            END LOOP; END $$
        """)
        run_query(store, primary, "SELECT pg_logical_emit_message(true, 'test', '')")
        store.kill_member(primary)
    store.restart_member(empty)
    assert store.find_primary() == standby
    commit_logs = [path.read_bytes() for path in sorted(get_data_path(store, standby).glob("pg_xact/*"))]
    assert bytes(4096) in b"".join(commit_logs).rstrip(b"\0")


@contextlib.contextmanager
def open_savepoints(store):
    with contextlib.closing(psycopg.connect(store.url)) as connection:
        connection.execute("SAVEPOINT point; INSERT INTO numbers VALUES (1);" * 100)
        write_checkpoints(store)
        yield


def test_newest_wal_is_elected_after_a_crash_with_open_savepoints(store):
    insert_rows(store)
    primary, outdated, newest = find_roles(store)
    with open_savepoints(store):
        store.kill_member(outdated)
        run_query(store, primary, "CHECKPOINT")
        insert_rows(store)
        store.kill_member(primary, newest)
    store.wipe_member(primary)
    inode = get_data_path(store, outdated).stat().st_ino
    store.restore_members()
    assert count_rows_on_members(store) == [2 * ROW_COUNT] * 3
    assert get_data_path(store, outdated).stat().st_ino == inode


def test_clone_that_starts_with_open_savepoints_catches_up(store):
    insert_rows(store)
    _, cloned, _ = find_roles(store)
    with open_savepoints(store):
        store.wipe_member(cloned)
        store.restart_member(cloned)
        wait_until(lambda: read_own_state(store, cloned).role is Role.STANDBY, 60)
    store.wait_until_healthy()
    assert count_rows_on_members(store) == [ROW_COUNT] * 3


@pytest.mark.parametrize("return_count", [1, 2])
def test_commit_with_open_savepoints_does_not_block_the_standbys_that_it_awaits(store, return_count):
    insert_rows(store)
    _, *standbys = find_roles(store)
    with contextlib.closing(psycopg.connect(store.url)) as connection:
        connection.execute("SAVEPOINT point; INSERT INTO numbers VALUES (1);" * 100)
        write_checkpoints(store)
        for index in standbys[:return_count]:
            incarnation = read_own_state(store, index).incarnation
            store.restart_member(index)
            wait_for_restarted_standby(store, index, incarnation)
        store.kill_member(*standbys[return_count:])
        connection.pgconn.send_query(b"COMMIT")
        store.find_primary(timeout_seconds=60)
    store.restore_members()
    assert count_rows_on_members(store) in ([ROW_COUNT] * 3, [ROW_COUNT + 100] * 3)


def wait_for_restarted_standby(store, index, old_incarnation):
    wait_until(lambda: read_own_state(store, index).incarnation != old_incarnation, 60)
    wait_until(lambda: read_own_state(store, index).role is Role.STANDBY, 60)


def test_log_settings_do_not_prevent_a_restart_with_open_savepoints():
    local_configuration = (
        "logging_collector = on\nlog_destination = csvlog\n"
        "log_min_messages = fatal\nlog_error_verbosity = verbose\n"
    )
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        insert_rows(store)
        with open_savepoints(store):
            store.kill_member(0, 1, 2)
        for index, member in enumerate(store.members):
            (member.directory / "local.conf").write_text(local_configuration)
            store.restart_member(index)
        assert store.find_primary(timeout_seconds=60) in range(3)


CONFLICT_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'RecoveryConflictSnapshot'"


@contextlib.contextmanager
def block_replay(store, primary, standby, is_output_blocked, conflict_query=CONFLICT_QUERY):
    """Hold the snapshot of `pg_dump` on `standby`, which conflicts with the replay of a vacuum."""
    run_query(store, primary, "CREATE TABLE queue AS SELECT generate_series(1, 5000) AS value")
    wait_until(lambda: run_query(store, standby, "SELECT to_regclass('queue')"))
    with contextlib.closing(psycopg.connect(**build_superuser_options(store.members[standby]))) as reader:
        reader.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        reader.execute("SELECT count(*) FROM queue")
        if is_output_blocked:
            # PostgreSQL cannot cancel a backend that waits for its client. One row exceeds the TCP buffers.
            reader.pgconn.send_query(b"COPY (SELECT repeat('x', 20000000) FROM queue) TO STDOUT")
        run_query(store, primary, "DELETE FROM queue WHERE value % 2 = 0")

        def has_conflict():
            run_query(store, primary, "VACUUM queue")
            return run_query(store, standby, conflict_query)

        wait_until(has_conflict)
        yield


def assert_failover_without_restart(store, primary, standby):
    term = read_own_state(store, standby).term
    incarnation = read_own_state(store, standby).incarnation
    store.kill_member(primary)

    def has_election_or_restart():
        state = read_own_state(store, standby)
        return state.incarnation != incarnation or (state.term > term and state.role != Role.DETACHED)

    wait_until(has_election_or_restart, 90)
    # A standby that restarts loses its vote, and the other one is no quorum.
    assert read_own_state(store, standby).incarnation == incarnation
    assert store.find_primary() != primary


@pytest.mark.parametrize("is_output_blocked", [False, True])
def test_reader_on_a_standby_prevents_no_failover(is_output_blocked):
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        primary, standby, _ = find_roles(store)
        with block_replay(store, primary, standby, is_output_blocked):
            assert_failover_without_restart(store, primary, standby)


def test_reader_that_outlasts_max_standby_streaming_delay_prevents_no_failover():
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        primary, standby, _ = find_roles(store)
        run_query(store, standby, "ALTER SYSTEM SET max_standby_streaming_delay = '3s'")
        run_query(store, standby, "SELECT pg_reload_conf()")
        # The second condition ends the wait if the reader was cancelled or terminated in the meantime.
        query = """
            SELECT bool_or(backend_type = 'startup' AND wait_event IS NULL
                    AND pg_last_xact_replay_timestamp() < now() - interval '4s')
                OR NOT bool_or(query ^@ 'COPY' AND backend_xmin IS NOT NULL)
            FROM pg_stat_activity
        """
        with block_replay(store, primary, standby, is_output_blocked=True, conflict_query=query):
            assert_failover_without_restart(store, primary, standby)


@contextlib.contextmanager
def run_reconnecting_readers(store, standbys):
    """Keep a long query running on each of `standbys`, and reconnect whenever its session ends."""
    stop_event = threading.Event()

    def run_reader(index):
        options = build_superuser_options(store.members[index])
        options |= {"dbname": CLIENT_DATABASE, "connect_timeout": 10}
        while not stop_event.wait(0.01):
            with contextlib.suppress(psycopg.Error), psycopg.connect(**options) as reader:
                reader.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
                reader.execute("SELECT pg_sleep(20)")

    for index in standbys:
        threading.Thread(target=run_reader, args=[index], daemon=True).start()
    try:
        query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
        wait_until(lambda: all(run_query(store, index, query) for index in standbys), 20)
        yield
    finally:
        stop_event.set()


@pytest.mark.xfail(
    strict=False, reason="A detached standby accepts readers, which race with its replay and block it again"
)
def test_reader_that_reconnects_to_a_standby_delays_no_failover():
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        primary, *standbys = find_roles(store)
        with run_reconnecting_readers(store, standbys):
            with psycopg.connect(store.url, autocommit=True) as connection:
                for _ in range(3):
                    connection.execute("VACUUM FULL")
            store.kill_member(primary)
            assert store.find_primary(timeout_seconds=15) != primary


def test_reader_on_a_standby_causes_no_restart():
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        primary, standby, _ = find_roles(store)
        start_time = run_query(store, standby, "SELECT pg_postmaster_start_time()")
        with block_replay(store, primary, standby, is_output_blocked=True):
            lsn = run_query(store, primary, "SELECT pg_current_wal_lsn()")

            def has_replayed():
                with contextlib.suppress(psycopg.OperationalError):
                    return run_query(store, standby, f"SELECT pg_last_wal_replay_lsn() >= '{lsn}'")

            wait_until(has_replayed)
        assert run_query(store, standby, "SELECT pg_postmaster_start_time()") == start_time
