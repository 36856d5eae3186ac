"""Members that return with an old, empty or unusable disk."""

import shutil
import time

import pytest

from tests.commit_load import CommitLoad
from tests.polling import wait_until
from tests.replicated_store_fixture import find_processes, find_roles, run_query
from tests.replication.member_faults import (
    describe_status,
    get_data_path,
    hold_clone,
    list_set_aside_paths,
    read_own_state,
    recycle_wal,
    wait_for_sole_standby,
)

pytestmark = pytest.mark.replicated_store


def test_two_outdated_members_wait_for_the_third(store, load):
    primary, restored, outdated = find_roles(store)
    store.snapshot_member(restored)
    store.kill_member(outdated)
    load.wait_for_commits(200)
    store.kill_member(primary, restored)
    store.roll_back_member(restored)
    store.restart_member(restored)
    store.restart_member(outdated)
    assert load.count_new_commits(15) == 0


def test_standby_that_missed_commits_is_not_promoted_with_an_old_disk(store, load):
    primary, restored, paused = find_roles(store)
    store.snapshot_member(restored)
    store.pause_member(paused)
    # The WAL in the paused standby's socket buffer must not reach the last commit.
    senders = f"pg_stat_replication WHERE application_name ^@ 'member{paused}'"
    run_query(store, primary, f"SELECT pg_terminate_backend(pid) FROM {senders}")
    load.wait_for_commits(100)
    store.kill_member(primary, restored)
    store.roll_back_member(restored)
    store.restart_member(restored)
    store.resume_member(paused)
    assert load.count_new_commits(15) == 0


def test_deposed_primary_does_not_continue_with_an_old_disk(store, load):
    primary, restored, other = find_roles(store)
    store.snapshot_member(restored)
    store.pause_member(primary)
    assert store.find_primary() != primary
    load.wait_for_commits()
    store.kill_member(restored, other)
    store.roll_back_member(restored)
    store.restart_member(restored)
    store.resume_member(primary)
    assert load.count_new_commits(15) == 0


def test_unfinished_clone_is_not_a_copy(store, load):
    primary, cloning, other = find_roles(store)
    with hold_clone(store, primary, cloning):
        store.kill_member(other)
        assert load.count_new_commits(10) == 0
        store.kill_member(cloning)


def test_standby_with_every_commit_is_promoted_although_the_other_needs_a_clone(store, load):
    primary, current, outdated = find_roles(store)
    store.kill_member(outdated)
    wait_for_sole_standby(store, load, primary)
    recycle_wal(store, load, primary, current)
    store.kill_member(primary)
    store.restart_member(outdated)
    assert store.find_primary() == current
    load.wait_for_commits()


def test_primary_that_falls_silent_during_a_clone_is_replaced(store, load):
    primary, current, cloning = find_roles(store)
    with hold_clone(store, primary, cloning):
        wait_for_sole_standby(store, load, primary)
        store.pause_member(primary)
    assert store.find_primary() == current
    load.wait_for_commits()


def test_first_member_with_an_empty_disk_waits_for_its_absent_peers(store, load):
    store.kill_member(0, 1, 2)
    store.wipe_member(0)
    store.restart_member(0)
    wait_until((store.members[0].directory / "postgres").exists)
    time.sleep(5)
    assert not (store.members[0].directory / "postgres/data").exists()
    assert find_processes(store, 0, "postgres") == []


def test_member_rejoins_from_an_old_disk(store, load):
    _, index, _ = find_roles(store)
    directory = store.members[index].directory
    store.kill_member(index)
    old_directory = directory.rename(directory.with_name("old"))
    store.restore_members()
    store.wipe_member(index)
    old_directory.rename(directory)


def test_standby_is_cloned_again_after_its_wal_was_recycled(store, load):
    primary, standby, _ = find_roles(store)
    store.kill_member(standby)
    required_segment = run_query(store, primary, "SELECT pg_walfile_name(pg_switch_wal())")
    for _ in range(2):
        load.wait_for_commits()
        run_query(store, primary, "CHECKPOINT")
        run_query(store, primary, "SELECT pg_switch_wal()")
    (store.members[primary].directory / "postgres/data/pg_wal" / required_segment).unlink()


@pytest.mark.parametrize("name", ["global", "pg_wal"])
def test_member_with_incomplete_data_is_cloned(store, load, name):
    _, index, _ = find_roles(store)
    store.kill_member(index)
    shutil.rmtree(store.members[index].directory / "postgres/data" / name)


def test_restarted_store_waits_if_an_old_disk_has_commits_after_the_branch(store):
    with CommitLoad(store.url) as load:
        for index in range(3):
            store.snapshot_member(index)
        load.wait_for_commits()
        lsn = run_query(store, store.find_primary(), "SELECT pg_current_wal_lsn() - '0/0'")
        wait_until(lambda: read_own_state(store, 2).origin.confirmed_position[1] >= lsn)
    store.kill_member(0, 1, 2)
    directory = store.members[2].directory
    later_directory = directory.rename(directory.with_name("later"))
    for index in range(3):
        store.roll_back_member(index)
    store.restore_members()
    store.kill_member(0, 1, 2)
    store.wipe_member(2)
    later_directory.rename(directory)
    for index in range(3):
        store.restart_member(index)
    wait_until(lambda: "have diverged" in describe_status(store, 0), 60)
    store.wipe_member(2)


def test_disk_of_an_abandoned_history_does_not_replace_the_voters(store):
    for index in range(3):
        store.snapshot_member(index)
    for _ in range(3):
        store.kill_member(store.find_primary())
        store.restore_members()
    store.kill_member(0, 1, 2)
    directory = store.members[2].directory
    abandoned_directory = directory.rename(directory.with_name("abandoned"))
    for index in range(3):
        store.roll_back_member(index)
    store.restore_members()
    with CommitLoad(store.url) as load:
        load.wait_for_commits(100)
        store.wipe_member(2)
        abandoned_directory.rename(directory)
        inode = get_data_path(store, 2).stat().st_ino
        store.restore_members()
        load.wait_for_commits()
        assert load.find_lost_commits() == set()
    kept_path = list_set_aside_paths(store, 2)[-1]
    assert (kept_path.stat().st_ino, kept_path.name[7:]) == (inode, "unknown")
