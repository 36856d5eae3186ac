"""Servers that their supervisors still reach, but that confirm no commits or fall behind."""

import contextlib
import time

import psutil
import psycopg
import pytest

from tests.polling import wait_until
from tests.replicated_store_fixture import find_processes, find_roles, pause_processes, run_query
from tests.replication.member_faults import (
    describe_status,
    get_data_path,
    pause_postmaster,
    read_own_state,
    recycle_wal,
)

pytestmark = pytest.mark.replicated_store

FAILOVER_TIMEOUT_SECONDS = 30


def has_promoted(store, indices):
    with contextlib.suppress(psycopg.OperationalError):
        return not all(run_query(store, index, "SELECT pg_is_in_recovery()") for index in indices)


def block_port(store, index):
    return store.relays[index].apply_conditions(bytes_per_second=0)


def block_new_connections(store, index):
    return store.relays[index].apply_conditions(accepts_connections=False)


def throttle_port(store, index):
    return store.relays[index].apply_conditions(bytes_per_second=1000)


@pytest.mark.parametrize("inject_fault", [block_port, block_new_connections, throttle_port, pause_postmaster])
def test_primary_that_serves_no_new_client_is_replaced(store, load, inject_fault):
    primary, *standbys = find_roles(store)
    with inject_fault(store, primary):
        wait_until(lambda: has_promoted(store, standbys), FAILOVER_TIMEOUT_SECONDS)
        load.wait_for_commits()


def test_new_primary_whose_port_is_blocked_is_replaced(store, load):
    primary, blocked, lagging = find_roles(store)
    with block_new_connections(store, blocked):
        with pause_processes(find_processes(store, lagging, "walreceiver")):
            senders = f"pg_stat_replication WHERE application_name ^@ 'member{lagging}'"
            run_query(store, primary, f"SELECT pg_terminate_backend(pid, 5000) FROM {senders}")
            load.wait_for_commits()
            store.kill_member(primary)
        wait_until(lambda: has_promoted(store, [blocked]))
        store.restart_member(primary)
        assert store.find_primary() != blocked
        load.wait_for_commits()


def test_primary_that_cannot_create_a_file_is_replaced(store, load):
    primary, *standbys = find_roles(store)
    database_oid = run_query(store, primary, "SELECT oid FROM pg_database WHERE datname = 'splittune'")
    path = get_data_path(store, primary) / f"base/{database_oid}"
    # As on a full disk, the WAL can still be written.
    path.chmod(0o500)
    try:
        wait_until(lambda: has_promoted(store, standbys), FAILOVER_TIMEOUT_SECONDS)
    finally:
        with contextlib.suppress(FileNotFoundError):
            path.chmod(0o700)


def test_read_only_or_dropped_database_starts_no_election(store):
    primary = store.find_primary()
    term = wait_until(lambda: (state := read_own_state(store, primary)).branch and state.term)
    try:
        for statement in ("SET default_transaction_read_only = on", "RENAME TO renamed"):
            run_query(store, primary, f"ALTER DATABASE splittune {statement}")
            time.sleep(10)
            assert read_own_state(store, primary).term == term
    finally:
        primary = store.find_primary()
        with contextlib.suppress(psycopg.errors.InvalidCatalogName):
            run_query(store, primary, "ALTER DATABASE renamed RENAME TO splittune")
        run_query(store, primary, "ALTER DATABASE splittune RESET ALL")


def test_primary_with_repeated_stalls_is_replaced(store, load):
    primary, *standbys = find_roles(store)
    deadline = time.monotonic() + FAILOVER_TIMEOUT_SECONDS
    while not has_promoted(store, standbys):
        assert time.monotonic() < deadline
        # Each stall is shorter than the watchdog's timeout, and than a single outage that ends a term.
        with pause_processes(find_processes(store, primary, "walsender")):
            time.sleep(6.5)
        time.sleep(2)
    load.wait_for_commits()


def test_status_reports_failing_commits_while_no_election_is_possible(store, load):
    primary, standby, absent = find_roles(store)
    store.kill_member(absent)
    with block_new_connections(store, primary):
        wait_until(lambda: "confirms no commits" in describe_status(store, primary), 60)
        # Each member writes its status once a second, at its own times.
        wait_until(lambda: "cannot commit on the primary" in describe_status(store, standby), 60)
        # The standby keeps serving the clients that have a connection.
        wait_until(lambda: read_own_state(store, standby).suspected_membership)
        load.wait_for_commits()


def test_standby_whose_wal_sender_hangs_is_not_counted(store, load):
    primary, stalled, _ = find_roles(store)
    senders = f"pg_stat_replication WHERE application_name ^@ 'member{stalled}'"
    with pause_processes([psutil.Process(run_query(store, primary, f"SELECT pid FROM {senders}"))]):

        def is_counted():
            return f"member{stalled}" in run_query(store, primary, "SHOW synchronous_standby_names")

        wait_until(lambda: not is_counted(), 60)
        # The standby attaches again after each failed clone.
        for _ in range(50):
            time.sleep(0.2)
            assert not is_counted()


def test_running_standby_is_cloned_once_its_wal_is_recycled(store, load):
    primary, lagging, other = find_roles(store)
    with pause_processes(find_processes(store, lagging, "walreceiver")):
        senders = f"pg_stat_replication WHERE application_name ^@ 'member{lagging}'"
        run_query(store, primary, f"SELECT pg_terminate_backend(pid) FROM {senders}")
        recycle_wal(store, load, primary, other)
    store.kill_member(other)
    confirmed_count = len(load.confirmation_times)
    wait_until(lambda: len(load.confirmation_times) > confirmed_count + 20, 90)
