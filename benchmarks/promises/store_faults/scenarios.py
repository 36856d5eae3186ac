"""The list of scenarios, and the report of one."""

import fnmatch
import functools
import itertools
import json
import time
import traceback
from collections.abc import Callable, Sequence
from typing import Any

from benchmarks.promises.store_faults import campaign, commands, losses, packing, recovery, removals
from benchmarks.promises.store_faults.deployment import Deployment
from benchmarks.promises.store_faults.faults import FaultInjector
from benchmarks.promises.store_faults.sequences import SEQUENCES

MAX_EXAMPLE_COUNT = 3

Scenario = Callable[[FaultInjector], dict[str, Any]]


def select_scenarios(patterns: Sequence[str], store_kind: str, fault_count: int) -> dict[str, Scenario]:
    scenarios: dict[str, Scenario] = {
        "random": functools.partial(campaign.run_campaign, fault_count=fault_count),
        "control": losses.run_control,
        "restoration": losses.run_restoration,
        "backups": commands.run_backups,
        "offline": commands.run_offline_commands,
        "removals": removals.run_removals,
        "returning-store": recovery.run_returning_store,
        "merging-store": functools.partial(recovery.run_returning_store, is_merged=True),
        "packs-missed": packing.run_paused_aggregators,
    }
    for action in ("restore", "recover"):
        scenarios[f"packs-{action}"] = functools.partial(packing.run_lost_pack, action=action)
    for kind, survivor in itertools.product(losses.LOSS_KINDS, losses.SURVIVORS):
        scenarios[f"loss-{kind}-{survivor}"] = functools.partial(
            losses.run_loss, kind=kind, survivor=survivor
        )
    for kind, fault in itertools.product(recovery.RECOVERED_LOSS_KINDS, recovery.LEADER_FAULTS):
        scenarios[f"recovery-{kind}-{fault}"] = functools.partial(
            recovery.run_recovery, kind=kind, leader_fault=fault
        )
    if store_kind == "replicas":
        scenarios["sequences"] = functools.partial(campaign.run_sequences, names=list(SEQUENCES))
        for name in SEQUENCES:
            scenarios[f"sequence-{name}"] = functools.partial(campaign.run_sequences, names=[name])
    return {name: scenarios[name] for pattern in patterns for name in fnmatch.filter(scenarios, pattern)}


def run_scenario(scenario: Scenario, deployment: Deployment, seed: int) -> bool:
    """Print the result, and return whether it has no violation."""
    start_time = time.monotonic()
    result: dict[str, Any] = {
        "scenario": deployment.directory.name,
        "store": deployment.store_kind,
        "seed": seed,
    }
    with deployment:
        deployment.start_run()
        injector = FaultInjector(deployment, seed)
        try:
            result |= scenario(injector)
        except Exception:
            deployment.violations["incomplete_check"].append(traceback.format_exc())
    events, violations = deployment.read_new_events(), deployment.violations
    result |= {
        "seconds": round(time.monotonic() - start_time),
        "fault_count": injector.counts.total(),
        "fault_counts": injector.counts,
        "max_repair_seconds": round(max(injector.repair_seconds, default=0), 1),
        "receipt_count": sum(event["kind"] == "receipt" for event in events),
        "repeated_receipt_count": sum(event.get("is_new") is False for event in events),
        "version_count": len({event["digest"] for event in events if event["kind"] == "version"}),
        "violation_counts": {kind: len(details) for kind, details in violations.items()},
        "violations": {kind: details[:MAX_EXAMPLE_COUNT] for kind, details in violations.items()},
    }
    print(json.dumps(result), flush=True)
    return not violations
