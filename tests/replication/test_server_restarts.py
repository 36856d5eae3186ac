"""Servers that hang, crash or lose their data while their supervisors keep running."""

import os
import signal
import subprocess

import pytest

from splittune.replication.processes import find_member_processes, signal_processes
from tests.polling import wait_until
from tests.replicated_store_fixture import find_processes, find_roles, pause_processes, run_query
from tests.replication.member_faults import (
    find_postmaster,
    flip_byte,
    get_data_path,
    read_own_state,
    wait_for_sole_standby,
)

pytestmark = pytest.mark.replicated_store


def move_old_data_into_place(old_path, data_path):
    data_path.rename(old_path.with_name("displaced"))
    old_path.rename(data_path)


def overwrite_files_with_old_data(old_path, data_path):
    subprocess.run(["cp", "-a", f"{old_path}/.", data_path], check=True)


@pytest.mark.parametrize(
    ("restore_data", "next_signal"),
    [
        (move_old_data_into_place, signal.SIGSTOP),
        (move_old_data_into_place, signal.SIGCONT),
        (overwrite_files_with_old_data, signal.SIGCONT),
    ],
)
def test_standby_whose_data_is_replaced_under_its_supervisor_has_no_vote(
    store, load, restore_data, next_signal
):
    primary, restored, outdated = find_roles(store)
    store.snapshot_member(restored)
    store.kill_member(outdated)
    wait_for_sole_standby(store, load, primary)
    incarnation = read_own_state(store, restored).incarnation
    servers = find_member_processes(store.members[restored].directory)
    signal_processes(servers, signal.SIGSTOP)
    store.kill_member(primary)
    restore_data(store.directory / f"snapshot{restored}/postgres/data", get_data_path(store, restored))
    signal_processes(servers, next_signal)
    store.restart_member(outdated)
    # The watchdog kills a server that hangs for 10 s.
    assert load.count_new_commits(20 if next_signal is signal.SIGSTOP else 10) == 0
    wait_until(lambda: read_own_state(store, restored).incarnation != incarnation, 60)


def test_standby_that_cannot_replay_the_wal_that_it_confirmed_has_no_vote(store, load):
    primary, corrupt, outdated = find_roles(store)
    store.kill_member(outdated)
    wait_for_sole_standby(store, load, primary)
    with pause_processes(find_processes(store, corrupt, "startup")):
        # The startup process has read up to one page ahead.
        load.wait_for_commits(50)
        # A multiple of 8 is never in the padding of a page header, which PostgreSQL does not read.
        position = "pg_walfile_name_offset(pg_logical_emit_message(true, 'test', repeat('x', 100)) - 56)"
        query = f"SELECT ARRAY[file_name, file_offset::text] FROM {position}"
        segment, offset = run_query(store, primary, query)
        load.wait_for_commits(50)
        store.kill_member(primary)
        flip_byte(get_data_path(store, corrupt) / "pg_wal" / segment, int(offset))
    store.restart_member(outdated)
    assert load.count_new_commits(15) == 0


def test_server_whose_start_is_paused_is_restarted(store, load):
    _, index, _ = find_roles(store)
    store.kill_member(index)
    # The startup process reads this file before the server accepts connections, and blocks on a FIFO.
    fifo_path = get_data_path(store, index) / "backup_label"
    os.mkfifo(fifo_path, 0o644)
    store.restart_member(index)
    (startup,) = wait_until(lambda: find_processes(store, index, "startup"))
    with pause_processes([startup]):
        fifo_path.unlink()
        wait_until(lambda: not startup.is_running(), 60)


def test_standby_whose_postmaster_hangs_is_restarted(store, load):
    _, index, _ = find_roles(store)
    postmaster = find_postmaster(store, index)
    with pause_processes([postmaster]):
        wait_until(lambda: not postmaster.is_running(), 60)
