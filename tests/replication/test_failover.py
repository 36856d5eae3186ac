"""Members that are killed, paused or hung, with their disks intact."""

import contextlib
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import psycopg
import pytest

from splittune.replication.credentials import build_superuser_options
from splittune.replication.local_store import ReplicatedStore
from splittune.replication.processes import find_member_processes, signal_processes
from tests.commit_load import CommitLoad
from tests.polling import wait_until
from tests.replicated_store_fixture import (
    filter_processes,
    find_processes,
    find_roles,
    pause_processes,
    run_query,
)
from tests.replication.member_faults import freeze_file_system, mount_loop_device

pytestmark = pytest.mark.replicated_store


def find_supervisor(store, index):
    return psutil.Process(store._supervisors[index].pid)


def test_replication_is_synchronous_on_every_member(store):
    for index in range(3):
        assert run_query(store, index, "SHOW synchronous_standby_names").startswith("ANY 1 (")


@pytest.mark.parametrize("fault", ["kill_member", "pause_member", "wipe_member"])
def test_commits_survive_the_loss_of_the_primary(store, load, fault):
    primary = store.find_primary()
    getattr(store, fault)(primary)
    assert store.find_primary() != primary
    load.wait_for_commits()


def test_standbys_elect_a_primary_although_their_last_record_is_incomplete(store, load):
    primary, *standbys = find_roles(store)
    query = "SELECT pg_last_wal_receive_lsn() - pg_last_wal_replay_lsn() > 1000000"
    with store.relays[primary].apply_conditions(bytes_per_second=2e6):
        record = "pg_logical_emit_message(true, 'test', repeat('x', 40000000))"
        run_query(store, primary, f"SET synchronous_commit = local; SELECT {record}")
        wait_until(lambda: all(run_query(store, index, query) for index in standbys))
        store.kill_member(primary)
    assert store.find_primary() != primary
    load.wait_for_commits()


def test_commits_survive_killing_all_members(store, load):
    store.kill_member(0, 1, 2)


def test_commits_survive_a_crash_of_the_primary_server(store, load):
    (writer,) = find_processes(store, store.find_primary(), "walwriter")
    postmaster = writer.parent()
    writer.kill()
    wait_until(lambda: not postmaster.is_running())
    load.wait_for_commits()


def test_no_commit_is_confirmed_without_a_standby(store, load):
    primary, *standbys = find_roles(store)
    # The supervisors keep their quorum, so only synchronous replication holds the commits back.
    receivers = [process for index in standbys for process in find_processes(store, index, "walreceiver")]
    with pause_processes(receivers):
        run_query(store, primary, "SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
        assert load.count_new_commits(5) == 0
        assert run_query(store, primary, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")


def test_primary_continues_when_one_of_two_killed_standbys_returns(store, load):
    _, *standbys = find_roles(store)
    store.kill_member(*standbys)
    assert load.count_new_commits(5) == 0
    store.restart_member(standbys[0])
    load.wait_for_commits()


def test_commits_that_the_old_primary_confirms_during_the_election_survive(store, load):
    primary, detached, attached = find_roles(store)
    # One standby loses the primary's supervisor, while the other keeps confirming the primary's commits.
    with pause_processes([find_supervisor(store, primary)]):
        with pause_processes(find_processes(store, attached, "startup")):
            wait_until(lambda: run_query(store, attached, "SHOW primary_conninfo") == "")
            wait_until(lambda: not find_processes(store, detached, "walreceiver"))
            time.sleep(3)
            load.wait_for_commits()
            assert run_query(store, detached, "SELECT pg_is_in_recovery()")
        wait_until(lambda: store.find_primary() != primary)


def test_deposed_primary_that_resumes_while_the_others_are_paused_confirms_nothing(store, load):
    primary, *standbys = find_roles(store)
    store.pause_member(primary)
    assert store.find_primary() != primary
    load.wait_for_commits()
    for index in standbys:
        store.pause_member(index)
    store.resume_member(primary)
    assert load.count_new_commits(8) == 0


def test_deposed_primary_that_resumes_beside_running_servers_gets_no_standby(store, load):
    primary, *standbys = find_roles(store)
    store.pause_member(primary)
    assert store.find_primary() != primary
    load.wait_for_commits()
    # Without its supervisor, the old server does not learn of the election.
    servers = filter_processes(store, primary, lambda process: process.name() == "postgres")
    with pause_processes([find_supervisor(store, index) for index in standbys]):
        signal_processes(servers, signal.SIGCONT)
        wait_until(lambda: run_query(store, primary, "SELECT count(*) FROM pg_stat_replication") == 0)
        with ThreadPoolExecutor(1) as executor:
            commit = executor.submit(run_query, store, primary, "CREATE TABLE old_branch ()")
            time.sleep(5)
            was_answered = commit.done()
            store.resume_member(primary)
        assert not was_answered
        assert isinstance(commit.exception(), psycopg.OperationalError)


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_deposed_primary_with_a_paused_supervisor_is_not_selected_by_the_url(store, load, is_partitioned):
    primary = store.find_primary()
    # The standbys' connections stay open in a partition.
    senders = find_processes(store, primary, "walsender") if is_partitioned else []
    options = build_superuser_options(store.members[primary]) | {"target_session_attrs": "read-write"}

    def is_skipped():
        try:
            psycopg.connect(**options).close()
        except psycopg.OperationalError as error:
            return "session is read-only" in str(error)

    with pause_processes([find_supervisor(store, primary), *senders]):
        wait_until(is_skipped, 60)
        load.wait_for_commits()


def test_primary_whose_server_hangs_is_replaced(store, load):
    primary = store.find_primary()
    # As on a frozen disk, the WAL senders keep the standbys' connections alive.
    processes = filter_processes(store, primary, lambda process: process.name() == "postgres")
    with pause_processes(set(processes) - set(find_processes(store, primary, "walsender"))):
        assert store.find_primary() != primary
        load.wait_for_commits()


def test_primary_whose_file_system_freezes_is_replaced():
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        try:
            stack.enter_context(mount_loop_device(Path(directory, "member0")))
        except (OSError, subprocess.CalledProcessError):
            pytest.skip("needs the privilege to mount a loop device")
        store = stack.enter_context(ReplicatedStore(Path(directory)))
        load = stack.enter_context(CommitLoad(store.url))
        assert store.find_primary() == 0
        with freeze_file_system(store.members[0].directory):
            wait_until(lambda: not all(run_query(store, i, "SELECT pg_is_in_recovery()") for i in (1, 2)), 75)
            load.wait_for_commits()
        store.wait_until_healthy()
        assert load.find_lost_commits() == set()


def test_standby_with_higher_limits_is_promoted_without_the_third_member(store, load):
    primary, raised, other = find_roles(store)
    path = store.members[raised].directory / "local.conf"
    path.write_text("max_connections = 700\nmax_locks_per_transaction = 80\n")
    store.restart_member(raised)
    store.wait_until_healthy()
    load.wait_for_commits(100)
    senders = f"pg_stat_replication WHERE application_name ^@ 'member{other}'"
    with pause_processes([psutil.Process(run_query(store, primary, f"SELECT pid FROM {senders}"))]):
        load.wait_for_commits()
        store.kill_member(primary)
    assert store.find_primary() == raised
    load.wait_for_commits()
    assert run_query(store, other, "SHOW max_connections") == "700"


def test_server_exits_with_a_killed_supervisor(store, load):
    primary = store.find_primary()
    signal_processes([find_supervisor(store, primary)], signal.SIGKILL)
    wait_until(lambda: not find_member_processes(store.members[primary].directory))
    store.kill_member(primary)
    load.wait_for_commits()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the election does not wait for the fence"
)
def test_deposed_primary_is_read_only_before_its_successor_is_promoted(store, load):
    """Pausing the fence's session makes it lose its race with the election."""
    primary, *standbys = find_roles(store)
    query = "SELECT max(pid) FROM pg_stat_activity WHERE query LIKE '%$fence$%' AND pid <> pg_backend_pid()"
    fence = psutil.Process(wait_until(lambda: run_query(store, primary, query)))
    options = build_superuser_options(store.members[primary]) | {"target_session_attrs": "read-write"}

    def is_promoted(index):
        with contextlib.suppress(psycopg.OperationalError):
            return not run_query(store, index, "SELECT pg_is_in_recovery()")

    with pause_processes([find_supervisor(store, primary), fence]):
        wait_until(lambda: any(map(is_promoted, standbys)))
        with pytest.raises(psycopg.OperationalError, match="session is read-only"):
            psycopg.connect(**options).close()
