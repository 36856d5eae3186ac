"""Measure the write outage of the local replicated store, and count lost commits.

Run from the repository root: python -m benchmarks.promises.store_failover
The fault `freeze` mounts a loop device for each member, and needs root.
"""

import argparse
import contextlib
import functools
import random
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from splittune.replication.local_store import ReplicatedStore
from splittune.replication.processes import find_member_processes, signal_processes
from tests.commit_load import CommitLoad
from tests.deploy.patroni_store import PatroniStore
from tests.replicated_store_fixture import find_roles, run_query
from tests.replication.member_faults import freeze_file_system, mount_loop_device

DEFAULT_FAULTS = ("kill", "pause", "wipe", "kill-standby", "pause-standby", "kill-all")
FAULTS = (*DEFAULT_FAULTS, "freeze", "kill-after-recycling", "random")
RECYCLING_BYTES = 1_350_000_000
"""More than `wal_keep_size`."""


def inject_random_faults(store: ReplicatedStore, generator: random.Random) -> None:
    """Overlap kills, pauses and restarts of any members with old and empty disks of one, then restore all."""

    def signal_server(signal_number: signal.Signals, index: int) -> None:
        signal_processes(find_member_processes(store.members[index].directory), signal_number)

    damaged = generator.randrange(3)
    store.snapshot_member(damaged)
    faults: list[tuple[Callable[[int], None], int]] = [
        (store.roll_back_member, damaged),
        (store.restart_member, damaged),
    ]
    faults += [(store.wipe_member, damaged)] * generator.randrange(2)
    kinds: list[Callable[[int], None]] = [
        store.kill_member,
        store.pause_member,
        store.resume_member,
        store.restart_member,
    ]
    kinds += [functools.partial(signal_server, number) for number in (signal.SIGSTOP, signal.SIGKILL)]
    faults += [(kind, generator.randrange(3)) for kind in generator.choices(kinds, [1, 1, 1, 3, 1, 1], k=8)]
    generator.shuffle(faults)
    for fault, index in faults:
        fault(index)
        time.sleep(generator.choice([0, 0.1, 0.3, 1, 2, 7]))
    store.restore_members()


def inject_fault(
    store: ReplicatedStore, fault: str, generator: random.Random, stack: contextlib.ExitStack
) -> None:
    primary, standby, _ = find_roles(store)
    if fault == "kill-all":
        store.kill_member(0, 1, 2)
        store.restore_members()
    elif fault == "freeze":
        stack.enter_context(freeze_file_system(store.members[primary].directory))
    elif fault == "kill-after-recycling":
        store.kill_member(standby)
        target_lsn = run_query(store, primary, f"SELECT pg_current_wal_lsn() + {RECYCLING_BYTES}")
        while run_query(store, primary, f"SELECT pg_current_wal_lsn() < '{target_lsn}'"):
            time.sleep(1)
        for index in (primary, *{0, 1, 2} - {primary, standby}):
            run_query(store, index, "CHECKPOINT")
            time.sleep(1)
        store.kill_member(primary)
        store.restart_member(standby)
    elif fault == "random":
        inject_random_faults(store, generator)
    else:
        action, _, role = fault.partition("-")
        getattr(store, f"{action}_member")(standby if role else primary)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=DEFAULT_FAULTS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--row-bytes", type=int, default=65536)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--patroni", action="store_true", help="run the members under stock Patroni")
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        if "freeze" in arguments.faults:
            for index in range(3):
                stack.enter_context(mount_loop_device(Path(directory, f"member{index}")))
        store_type = PatroniStore if arguments.patroni else ReplicatedStore
        store = stack.enter_context(store_type(Path(directory)))
        for fault in arguments.faults * arguments.repeats:
            with CommitLoad(store.url, row_bytes=arguments.row_bytes) as load:
                load.wait_for_commits(500)
                fault_time = time.monotonic()
                with contextlib.ExitStack() as fault_stack:
                    inject_fault(store, fault, generator, fault_stack)
                    load.wait_for_commits(500)
                restore_time = time.monotonic()
                store.restore_members()
                rejoin_seconds = time.monotonic() - restore_time
                load.wait_for_commits()
                lost_count = len(load.find_lost_commits())
                print(
                    f"{fault}: outage {load.get_longest_outage(fault_time):.1f} s, "
                    f"rejoin {rejoin_seconds:.1f} s, "
                    f"{lost_count} of {len(load.confirmation_times)} commits lost",
                    flush=True,
                )
                if lost_count:
                    sys.exit(1)


if __name__ == "__main__":
    main()
