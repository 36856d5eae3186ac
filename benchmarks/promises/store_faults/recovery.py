"""`admin recover` after a loss. The new runs must survive the old leader's return, and random faults."""

import contextlib
import time
from typing import Any

from benchmarks.promises.store_faults.campaign import run_campaign
from benchmarks.promises.store_faults.commands import GARBAGE_LIFETIME_SECONDS
from benchmarks.promises.store_faults.faults import FaultInjector
from benchmarks.promises.store_faults.losses import (
    WATERMARK_DELAY_SECONDS,
    apply_loss,
    find_error,
    list_replicas,
    read_store,
    replace_disk,
    replace_store,
)

RECOVERED_LOSS_KINDS = ("rolled_back", "erased", "newest_zeroed")
LEADER_FAULTS = ("pause", "isolate")
LOST_EPOCH_COUNT = 4
FAULT_COUNT = 10


def run_recovery(injector: FaultInjector, kind: str, leader_fault: str) -> dict[str, Any]:
    """The old leader misses the recovery, in a higher epoch than any of an old copy."""
    deployment = injector.deployment
    deployment.wait_for_rounds()
    with injector.pause_servers(*deployment.aggregators):
        old = read_store(deployment)
    for _ in range(LOST_EPOCH_COUNT):
        injector.restart_servers(deployment.find_leader())
        deployment.wait_for_commits()
    deployment.wait_for_rounds()
    leader = deployment.find_leader()
    others = [item for item in deployment.aggregators if item is not leader]
    with getattr(injector, f"{leader_fault}_servers")(leader):
        with contextlib.ExitStack() as stack:
            stack.enter_context(injector.kill_servers(*others))
            time.sleep(WATERMARK_DELAY_SECONDS)
            stack.enter_context(injector.kill_servers(*list_replicas(deployment)))
            replace_store(deployment, apply_loss(kind, read_store(deployment), old))
        deployment.wait_until(lambda: find_error(deployment), "error in an aggregator's log", 0.2)
        deployment.require_command("admin", deployment.run.path, "recover", "--discard-entries")
        deployment.replace_runs()
        deployment.wait_for_rounds()
    time.sleep(GARBAGE_LIFETIME_SECONDS)
    deployment.wait_for_rounds()
    return run_campaign(injector, injector.counts.total() + FAULT_COUNT)


RETURN_INTERVAL_SECONDS = 10.0
"""Between two replicas' disks, in which repair merges the histories."""


def run_returning_store(injector: FaultInjector, is_merged: bool = False) -> dict[str, Any]:
    """The intact store returns under the leader of an old copy, who has the higher epoch."""
    deployment = injector.deployment
    deployment.wait_for_rounds()
    with injector.pause_servers(*deployment.aggregators):
        old = read_store(deployment)
    deployment.wait_for_rounds()
    with injector.kill_servers(*deployment.aggregators):
        time.sleep(WATERMARK_DELAY_SECONDS)
        with injector.kill_servers(*list_replicas(deployment)):
            intact = read_store(deployment)
            replace_store(deployment, old)
    deployment.wait_until(lambda: find_error(deployment), "error in an aggregator's log", 0.2)
    if is_merged and deployment.store_kind == "replicas":
        for replica, directory in zip(deployment.stores, deployment.state_directories, strict=True):
            with injector.kill_servers(replica):
                replace_disk(directory, intact)
            time.sleep(RETURN_INTERVAL_SECONDS)
    else:
        with injector.pause_servers(*deployment.aggregators):
            time.sleep(WATERMARK_DELAY_SECONDS)
            with injector.kill_servers(*list_replicas(deployment)):
                replace_store(deployment, (read_store(deployment) if is_merged else {}) | intact)
    time.sleep(GARBAGE_LIFETIME_SECONDS)
    deployment.wait_for_rounds()
    deployment.check_run()
    return {}
