"""Injects faults that the system must survive, and checks the record."""

import contextlib
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from benchmarks.promises.store_faults import episodes, sequences
from benchmarks.promises.store_faults.check import check_refusals
from benchmarks.promises.store_faults.deployment import StallError
from benchmarks.promises.store_faults.faults import FaultInjector

MAX_REPAIR_WAIT_SECONDS = 5.0


def run_campaign(injector: FaultInjector, fault_count: int) -> dict[str, Any]:
    deployment, random_source = injector.deployment, injector.random
    is_replicated = deployment.store_kind == "replicas"
    gap_seconds, recovery_seconds = defaultdict(list), []
    choices = [episodes.run_random_episode] * 4 + [episodes.run_takeover_episode] * 2
    choices += [episodes.run_disk_episode] * bool(deployment.disks)
    try:
        while injector.counts.total() < fault_count:
            if random_source.random() < 0.12:
                name = random_source.choice(episodes.LEADER_FAULT_NAMES[: 2 + bool(deployment.stores)])
                injector.log_message("episode measure_failover")
                gap_seconds[name].append(round(episodes.measure_failover(injector, name), 2))
            else:
                episode = random_source.choice(choices)
                injector.log_message(f"episode {episode.__name__}")
                episode(injector)
            recovery_seconds.append(deployment.wait_for_commits())
            injector.log_message(f"receipts after {recovery_seconds[-1]:.1f} s")
            if is_replicated and random_source.random() < 0.3:
                # Otherwise further faults hit replicas that are still damaged.
                with contextlib.suppress(StallError):
                    injector.wait_for_repair(MAX_REPAIR_WAIT_SECONDS)
                if random_source.random() < 0.5:
                    injector.take_snapshots()
        deployment.wait_for_rounds()
        if is_replicated:
            injector.wait_for_repair()
    except StallError as error:
        deployment.violations["stall"].append(str(error))
    check_refusals(deployment.read_new_events(), deployment.violations)
    deployment.check_run()
    return {
        "failover_gap_seconds": gap_seconds,
        "max_recovery_seconds": round(max(recovery_seconds, default=0), 1),
    }


def run_sequences(injector: FaultInjector, names: Sequence[str]) -> dict[str, Any]:
    deployment, recovery_seconds = injector.deployment, {}
    for name in names:
        injector.log_message(f"sequence {name}")
        try:
            sequences.run_sequence(injector, name)
            recovery_seconds[name] = round(deployment.wait_for_commits(), 1)
        except StallError as error:
            deployment.violations["stall"].append(f"{name}: {error}")
            deployment.start_all()
    injector.wait_for_repair()
    check_refusals(deployment.read_new_events(), deployment.violations)
    deployment.check_run()
    return {"recovery_seconds": recovery_seconds}
