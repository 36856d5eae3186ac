"""The sequences that lost commits or stopped them in release 0.4.0, whose store was PostgreSQL.

Its primary corresponds to the leader together with replica 0, and its standbys to replicas 1 and 2. Each
function starts with healthy replicas, and waits for commits wherever they are promised.
"""

import contextlib
import os
import time
from collections.abc import Callable

from benchmarks.promises.store_faults.episodes import wait_for_claim
from benchmarks.promises.store_faults.faults import FaultInjector
from splittune.commitlog.leader import COLLECTION_INTERVAL_SECONDS
from splittune.replica.disk import CLAIM_RESERVE_BYTES, RESERVE_BYTES, RESERVE_FILE_NAME

Sequence = Callable[[FaultInjector], None]
SEQUENCES: dict[str, Sequence] = {}
WAIT_SECONDS = 4.0
"""Longer than a takeover. Where commits must wait, they get this long to continue wrongly."""


def register_sequence(function: Sequence) -> Sequence:
    SEQUENCES[function.__name__] = function
    return function


def run_sequence(injector: FaultInjector, name: str) -> None:
    injector.wait_for_repair()
    injector.deployment.wait_for_health()
    injector.take_snapshots()
    injector.deployment.wait_for_commits()
    SEQUENCES[name](injector)


def _fail_primary_beside_old_disk(injector: FaultInjector, inject_fault: Callable) -> None:
    """Only replicas 0 and 1 have the newest commits. 1 loses them, so 1 and 2 are a majority without them."""
    deployment, stores = injector.deployment, injector.deployment.stores
    with contextlib.ExitStack() as primary_fault:
        with injector.isolate_servers(stores[2]):
            deployment.wait_for_commits()
            deployment.wait_for_commits()
            primary_fault.enter_context(inject_fault(deployment.find_leader(), stores[0]))
            with injector.kill_servers(stores[1]):
                injector.damage_disks({1: "old"})
            injector.restart_servers(stores[2])
        injector.restart_servers(
            *(item for item in deployment.aggregators if item is not deployment.find_leader())
        )
        time.sleep(WAIT_SECONDS)


@register_sequence
def promote_old_disk(injector: FaultInjector) -> None:
    _fail_primary_beside_old_disk(injector, injector.kill_servers)


@register_sequence
def resume_primary_beside_old_disk(injector: FaultInjector) -> None:
    _fail_primary_beside_old_disk(injector, injector.pause_servers)


@register_sequence
def forget_claim_beside_paused_primary(injector: FaultInjector) -> None:
    """The old leader resumes with replica 0, which never saw the new claim, and 1, which has lost it."""
    deployment, stores = injector.deployment, injector.deployment.stores
    old_leader = deployment.find_leader()
    others = [item for item in deployment.aggregators if item is not old_leader]
    with contextlib.ExitStack() as stack:
        stack.enter_context(injector.cut_links(stores[0], [*others, stores[1], stores[2]]))
        with injector.pause_servers(old_leader):
            deployment.wait_for_commits()
            deployment.wait_for_commits()
            stack.enter_context(injector.pause_servers(*others, stores[2]))
            with injector.kill_servers(stores[1]):
                injector.damage_disks({1: "old"})
        time.sleep(WAIT_SECONDS)


@register_sequence
def damage_serving_primary(injector: FaultInjector) -> None:
    for kind in ("zeroed", "truncated"):
        injector.damage_disks({0: kind})
        injector.deployment.wait_for_commits()
        with injector.kill_servers(injector.deployment.find_leader()):
            injector.deployment.wait_for_commits()
        injector.wait_for_repair()


@register_sequence
def elect_member_with_outdated_files(injector: FaultInjector) -> None:
    """Replica 1 silently loses commits that replica 2 never got, and then the primary fails."""
    deployment, stores = injector.deployment, injector.deployment.stores
    with contextlib.ExitStack() as primary_fault:
        with injector.cut_links(stores[2], [*deployment.aggregators, stores[0], stores[1]]):
            deployment.wait_for_commits()
            primary_fault.enter_context(injector.kill_servers(*deployment.aggregators, stores[0]))
            injector.damage_disks({1: "old"})
        for aggregator in deployment.aggregators:
            aggregator.start()
        time.sleep(WAIT_SECONDS)


@register_sequence
def elect_members_with_shared_damage(injector: FaultInjector) -> None:
    deployment = injector.deployment
    with injector.kill_servers(deployment.find_leader(), deployment.stores[0]):
        injector.damage_disks({1: "zeroed", 2: "zeroed"})
        time.sleep(WAIT_SECONDS)


@register_sequence
def restart_with_several_old_disks(injector: FaultInjector) -> None:
    with injector.kill_servers(*injector.deployment.aggregators), injector.cut_power(0, 1, 2):
        injector.damage_disks({0: "old", 1: "old", 2: "newest_zeroed"})


@register_sequence
def restart_one_of_two_failed_members(injector: FaultInjector) -> None:
    """Commits wait for the third member, by design. An empty disk under its address suffices."""
    deployment = injector.deployment
    with injector.kill_servers(deployment.find_leader(), deployment.stores[0]):
        injector.restart_servers(deployment.stores[1])
        time.sleep(WAIT_SECONDS)
        injector.damage_disks({0: "empty"})


@register_sequence
def restart_all_with_full_disk(injector: FaultInjector) -> None:
    deployment = injector.deployment
    with injector.fill_disk(0):
        deployment.wait_for_commits()
        injector.restart_servers(*deployment.aggregators, *deployment.stores)
        deployment.wait_for_commits()


@register_sequence
def restart_all_with_exhausted_reserve(injector: FaultInjector) -> None:
    """The second filler stands in for a few minutes of entries, which use their part of the reserve."""
    deployment = injector.deployment
    with injector.fill_disk(0):
        reserve_path = deployment.state_directories[0] / RESERVE_FILE_NAME
        deployment.wait_until(lambda: reserve_path.stat().st_size < RESERVE_BYTES, "release of the reserve")
        os.truncate(reserve_path, CLAIM_RESERVE_BYTES)
        with injector.fill_disk(0):
            deployment.wait_for_commits()
            injector.restart_servers(*deployment.aggregators, *deployment.stores)
            deployment.wait_for_commits()


@register_sequence
def restart_members_in_takeover_with_full_disk(injector: FaultInjector) -> None:
    deployment = injector.deployment
    with injector.fill_disk(0), injector.kill_servers(deployment.find_leader()):
        wait_for_claim(injector)
        with injector.cut_power(1, 2):
            pass
        deployment.wait_for_commits()


@register_sequence
def fail_over_with_readers(injector: FaultInjector) -> None:
    deployment = injector.deployment
    readers = [deployment.start_command(name, deployment.run.path) for name in ("verify", "status")]
    with injector.kill_servers(deployment.find_leader(), deployment.stores[0]):
        deployment.wait_for_commits()
    for reader in readers:
        # Status 2 means that the store did not answer, and 1 that `verify` found a violation.
        if reader.wait_for_exit(60) not in (0, 2):
            deployment.violations["failed_command"].append(reader.log_path.read_text())


@register_sequence
def restart_all_with_corrupt_and_empty_standby(injector: FaultInjector) -> None:
    deployment = injector.deployment
    with injector.kill_servers(*deployment.aggregators, *deployment.stores):
        injector.damage_disks({1: "mixed", 2: "empty"})


@register_sequence
def fail_new_primary_before_repair(injector: FaultInjector) -> None:
    deployment, stores = injector.deployment, injector.deployment.stores
    with injector.kill_servers(deployment.find_leader(), stores[0]):
        injector.damage_disks({2: "newest_zeroed"})
        wait_for_claim(injector)
        injector.restart_servers(*deployment.aggregators, stores[1], stores[2])


@register_sequence
def restart_primary_with_zeroed_standbys(injector: FaultInjector) -> None:
    with injector.kill_servers(injector.deployment.find_leader(), injector.deployment.stores[0]):
        injector.damage_disks({1: "zeroed", 2: "zeroed"})


@register_sequence
def fail_over_after_unfinished_writes(injector: FaultInjector) -> None:
    """Writes that were open at a crash must not look like damage."""
    deployment = injector.deployment
    with injector.kill_servers(*deployment.aggregators), injector.cut_power(0, 1, 2):
        pass
    deployment.wait_for_commits()
    deployment.wait_for_health()
    with injector.kill_servers(deployment.find_leader(), deployment.stores[0]):
        deployment.wait_for_commits()


@register_sequence
def hang_sole_standby_while_other_returns(injector: FaultInjector) -> None:
    """Commits wait until replica 1 resumes, since replica 2 is unconfirmed."""
    deployment, stores = injector.deployment, injector.deployment.stores
    with contextlib.ExitStack() as stack:
        with injector.kill_servers(stores[2]):
            deployment.wait_for_commits()
            stack.enter_context(injector.pause_servers(stores[1]))
        time.sleep(WAIT_SECONDS)


@register_sequence
def promote_lagging_standby(injector: FaultInjector) -> None:
    deployment, stores = injector.deployment, injector.deployment.stores
    with contextlib.ExitStack() as stack:
        with injector.pause_servers(stores[2]):
            deployment.wait_for_commits()
            stack.enter_context(injector.kill_servers(deployment.find_leader(), stores[0]))
        deployment.wait_for_commits()


@register_sequence
def pause_writer_and_follower(injector: FaultInjector) -> None:
    deployment = injector.deployment
    leader = deployment.find_leader()
    with injector.pause_servers(leader, next(item for item in deployment.aggregators if item is not leader)):
        deployment.wait_for_commits()


@register_sequence
def pause_writers_beyond_collection(injector: FaultInjector) -> None:
    """Their blobs and deletions arrive after the next leader has collected the garbage three times."""
    deployment = injector.deployment
    with injector.pause_servers(deployment.find_leader(), deployment.stores[0]):
        time.sleep(3.5 * COLLECTION_INTERVAL_SECONDS)
        deployment.wait_for_rounds()
