"""Faults of real members under load. The fixture `load` checks that no acknowledged commit is lost."""

import contextlib
import itertools

import pytest

from splittune.objects.interface import seal_object
from splittune.replica.disk import MemberDisk
from splittune.simulation.replicated_store import ReplicatedStore
from tests.polling import wait_until
from tests.replica.commit_load import CommitLoad
from tests.replica.disk_faults import (
    DISK_FAULTS,
    damage_disk,
    fill_disk,
    get_objects,
    mount_small_disk,
    read_intact_names,
    wait_for_repair,
)

QUIET_SECONDS = 3
"""How long a store that must wait is watched."""


@pytest.mark.parametrize("fault", ["kill_member", "pause_member", "wipe_member"])
def test_commits_and_takeovers_continue_after_any_single_fault(store, load, fault):
    for index in range(3):
        getattr(store, fault)(index)
        load.wait_for_commits()
        load.replace_leader()
        load.wait_for_commits()
        store.restore_members()


def test_commits_survive_killing_everything(store, load):
    store.kill_member(0, 1, 2)
    load.replace_leader()
    store.restart_member(0)
    store.restart_member(1)
    assert load.count_new_commits(QUIET_SECONDS) == 0


@pytest.mark.parametrize("has_disk", [True, False])
def test_one_member_commits_nothing_and_two_that_failed_together_must_both_answer(store, load, has_disk):
    store.kill_member(0, 1)
    store.restart_member(0)
    assert load.count_new_commits(QUIET_SECONDS) == 0
    if not has_disk:
        store.wipe_member(1)
    store.restart_member(1)
    load.wait_for_commits()


@pytest.mark.parametrize("is_restarted", [True, False])
@pytest.mark.parametrize("fault", DISK_FAULTS)
def test_faulty_disk_beside_a_lagging_member_waits_for_the_only_copy(store, load, fault, is_restarted):
    """The sequence in which Patroni, and etcd or MongoDB with three members, lose commits."""
    intact, faulty, lagging = range(3)
    store.snapshot_member(faulty)
    # It stays confirmed, and its socket buffers hold no later entry.
    leader = load.replace_leader(has_proxies=True)
    load.wait_for_commits()
    store.wait_until_healthy()
    leader.start_partition(lagging)
    store.pause_member(lagging)
    load.wait_for_commits(50)
    load.kill_leaders()
    store.kill_member(intact, *[faulty] * is_restarted)
    damage_disk(store, faulty, fault)
    if is_restarted:
        store.restart_member(faulty)
    store.resume_member(lagging)
    load.start_leader()
    assert load.count_new_commits(QUIET_SECONDS) == 0


@pytest.mark.parametrize("is_restarted", [True, False])
def test_deposed_leader_that_resumes_beside_an_old_disk_acknowledges_nothing(store, load, is_restarted):
    intact, old, lagging = range(3)
    deposed = load.replace_leader(has_proxies=True)
    load.wait_for_commits()
    store.wait_until_healthy()
    deposed.start_partition()
    store.snapshot_member(old)
    store.pause_member(lagging)
    successor = load.start_leader(has_proxies=True)
    successor.start_partition(lagging)
    load.wait_for_commits(50)
    successor.kill()
    store.kill_member(intact, *[old] * is_restarted)
    damage_disk(store, old, "old")
    if is_restarted:
        store.restart_member(old)
    store.resume_member(lagging)
    deposed.heal_partition()
    assert load.count_new_commits(QUIET_SECONDS) == 0


def test_member_with_a_longer_uncommitted_log_prevents_no_takeover(store, load):
    leader = load.replace_leader(has_proxies=True)
    load.wait_for_commits()
    store.wait_until_healthy()
    leader.start_partition(1, 2)
    assert load.count_new_commits(1) == 0
    store.kill_member(0)
    load.replace_leader()
    load.wait_for_commits()
    store.restore_members()
    leader.heal_partition()
    store.kill_member(1)
    load.replace_leader()
    load.wait_for_commits()


@pytest.mark.parametrize("fault", DISK_FAULTS)
def test_each_running_member_in_turn_repairs_a_faulty_disk(store, load, fault):
    for index in range(3):
        store.snapshot_member(index)
        load.wait_for_commits()
        damage_disk(store, index, fault)
        load.wait_for_commits()
        wait_for_repair(store)
    store.kill_member(0, 1, 2)


@pytest.mark.parametrize("is_restarted", [True, False])
@pytest.mark.parametrize(
    "faults", [("zeroed", "zeroed"), ("zeroed", "empty"), ("old", "old"), ("old", "truncated")]
)
def test_one_intact_copy_repairs_two_faulty_disks(store, load, faults, is_restarted):
    for index in range(2):
        store.snapshot_member(index)
    load.wait_for_commits()
    load.kill_leaders()
    wait_for_repair(store)
    if is_restarted:
        store.kill_member(0, 1, 2)
    for index, fault in enumerate(faults):
        damage_disk(store, index, fault)
    store.restore_members()
    load.start_leader()
    load.wait_for_commits()
    # A second fault interrupts the repair.
    store.restart_member(0)
    wait_for_repair(store)
    store.wipe_member(2)


def test_store_without_any_intact_copy_commits_nothing(store):
    with CommitLoad(store.url) as load:
        load.kill_leaders()
        wait_for_repair(store)
        store.kill_member(0, 1, 2)
        for index in range(3):
            damage_disk(store, index, "zeroed")
        store.restore_members()
        load.start_leader()
        assert load.count_new_commits(QUIET_SECONDS) == 0


def test_deletions_reach_a_member_that_missed_them(store, load):
    store.kill_member(0)
    old_blobs = {name for name in read_intact_names(store, 0) if "/blobs/" in name}
    assert old_blobs
    wait_until(lambda: not old_blobs & (read_intact_names(store, 1) | read_intact_names(store, 2)))
    load.kill_leaders()
    store.restart_member(0)
    wait_until(lambda: not any(old_blobs & read_intact_names(store, index) for index in range(3)))


def exhaust_reserve_of_entries(directory):
    disk = MemberDisk(directory, "")
    for size in (2**20, 1):
        with contextlib.suppress(OSError):
            for index in itertools.count():
                name = f"other/log/{size}-{index:012}.entry"
                disk.write_object(name, seal_object(name, bytes(size)))


@pytest.mark.parametrize("full_count", [1, 2, 3])
def test_full_disks_prevent_no_restart_no_takeover_and_no_deletion(tmp_path, full_count):
    directories = [tmp_path / f"member{index}" for index in range(full_count)]
    with contextlib.ExitStack() as stack:
        for directory in directories:
            stack.enter_context(mount_small_disk(directory, 96))
        store = stack.enter_context(ReplicatedStore(tmp_path))
        load = stack.enter_context(CommitLoad(store.url))
        store.kill_member(0, 1, 2)
        load.kill_leaders()
        garbage = get_objects(store, 0).get_path(f"run/blobs/{0:012}-{0:024}")
        garbage.write_bytes(b"garbage")
        fillers = list(map(fill_disk, directories))
        if full_count == 1:
            # Commits continue beside one full disk, so its reserve runs out. A claim still needs it.
            exhaust_reserve_of_entries(directories[0])
        for index in range(3):
            store.restart_member(index)
        load.start_leader()
        load.wait_for_commits()
        wait_until(lambda: not garbage.exists())

        for path in fillers:
            path.unlink()
        store.wait_until_healthy()
        wait_for_repair(store)
        assert load.find_violations() == set()
