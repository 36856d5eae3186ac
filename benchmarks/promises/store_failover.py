"""Measure the outages of the local replicated store under a writer, and count lost commits.

Run from the repository root: python -m benchmarks.promises.store_failover
A new leader starts at once where a fault kills one, so the times omit the aggregators' failure detection.
"""

import argparse
import functools
import random
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from splittune.simulation.replicated_store import ReplicatedStore
from tests.replica.commit_load import CommitLoad
from tests.replica.disk_faults import DISK_FAULTS, damage_disk, wait_for_repair

DEFAULT_FAULTS = ("kill", "pause", "wipe", "zero", "kill-with-leader", "kill-all")
RANDOM_FAULT_COUNT = 10


def inject_random_faults(store: ReplicatedStore, load: CommitLoad, generator: random.Random) -> None:
    """Overlap faults of any members and leaders with two faults of one member's disk."""

    def depose_leader(_: int) -> None:
        """The last leader's requests are delayed until the next but one has started."""
        for leader in load.leaders:
            leader.heal_partition()
        load.leaders[-1].start_partition()
        load.start_leader(has_proxies=True)

    damaged = generator.randrange(3)
    store.snapshot_member(damaged)
    kinds: list[Callable[[int], object]] = [
        store.kill_member,
        store.pause_member,
        store.resume_member,
        store.restart_member,
        depose_leader,
        lambda _: load.replace_leader(has_proxies=True),
    ]
    chosen_kinds = generator.choices(kinds, [1, 1, 2, 3, 1, 1], k=RANDOM_FAULT_COUNT - 2)
    faults = [functools.partial(kind, generator.randrange(3)) for kind in chosen_kinds]
    faults += [
        functools.partial(damage_disk, store, damaged, kind) for kind in generator.sample(DISK_FAULTS, 2)
    ]
    generator.shuffle(faults)
    for fault in faults:
        fault()
        time.sleep(generator.choice([0, 0.1, 0.3, 1, 2]))
    for leader in load.leaders:
        leader.heal_partition()
    store.restore_members()
    load.replace_leader()


def inject_fault(store: ReplicatedStore, load: CommitLoad, fault: str, generator: random.Random) -> None:
    index = generator.randrange(3)
    if fault == "kill-all":
        store.kill_member(0, 1, 2)
        load.replace_leader()
        store.restore_members()
    elif fault == "kill-with-leader":
        store.kill_member(index)
        load.replace_leader()
    elif fault == "zero":
        damage_disk(store, index, "zeroed")
    elif fault == "random":
        inject_random_faults(store, load, generator)
    else:
        getattr(store, f"{fault}_member")(index)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=(*DEFAULT_FAULTS, "random"), default=DEFAULT_FAULTS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--blob-bytes", type=int, default=65536)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    for fault in arguments.faults * arguments.repeats:
        with (
            tempfile.TemporaryDirectory() as directory,
            ReplicatedStore(Path(directory)) as store,
            CommitLoad(store.url, arguments.blob_bytes) as load,
        ):
            load.replace_leader(has_proxies=fault == "random")
            load.wait_for_commits(200)
            fault_time = time.monotonic()
            inject_fault(store, load, fault, generator)
            load.wait_for_commits(200)
            restore_time = time.monotonic()
            store.restore_members()
            wait_for_repair(store)
            repair_seconds = time.monotonic() - restore_time
            outage_seconds = load.get_longest_outage(fault_time)
            lost_count = len(load.find_violations())
            print(
                f"{fault}: outage {outage_seconds:.2f} s, repair {repair_seconds:.1f} s, "
                f"{lost_count} of {len(load.acknowledgement_times)} commits lost",
                flush=True,
            )
        if lost_count:
            sys.exit(1)


if __name__ == "__main__":
    main()
