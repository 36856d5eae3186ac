"""Faults around packs. Without `--small-limits`, each pack takes minutes."""

import time
from pathlib import Path
from typing import Any

from benchmarks.promises.store_faults.check import check_refusals
from benchmarks.promises.store_faults.commands import GARBAGE_LIFETIME_SECONDS
from benchmarks.promises.store_faults.deployment import Deployment
from benchmarks.promises.store_faults.faults import FaultInjector
from benchmarks.promises.store_faults.losses import (
    find_error,
    list_replicas,
    list_store,
    read_store,
    replace_store,
)

PACK_TIMEOUT_SECONDS = 1800.0


def _wait_for_packs(deployment: Deployment, count: int) -> list[str]:
    """Return the names of at least `count` new packs, once their entries are deleted."""

    def list_packs() -> set[str]:
        return {
            name for name in list_store(deployment) if "/packs/" in name and not name.endswith(".partial")
        }

    old_names = list_packs()
    deployment.wait_until(lambda: len(list_packs() - old_names) >= count, "packs", 2.0, PACK_TIMEOUT_SECONDS)
    names = sorted(list_packs() - old_names)
    time.sleep(GARBAGE_LIFETIME_SECONDS)
    return names


def _zero_object(injector: FaultInjector, name: str) -> None:
    deployment = injector.deployment
    with injector.pause_servers(*deployment.aggregators):
        time.sleep(1.0)
        with injector.pause_servers(*list_replicas(deployment)):
            replace_store(deployment, read_store(deployment) | {name: bytes(100)})
    deployment.wait_until(lambda: find_error(deployment), "error in an aggregator's log", poll_seconds=0.2)


def run_paused_aggregators(injector: FaultInjector) -> dict[str, Any]:
    """The leader and a follower miss several packs. They resume while their successor is down."""
    deployment = injector.deployment
    leader = deployment.find_leader()
    follower, successor = (item for item in deployment.aggregators if item is not leader)
    with injector.pause_servers(leader, follower):
        _wait_for_packs(deployment, 3)
        successor.kill()
    deployment.wait_for_commits()
    with injector.kill_servers(deployment.find_leader()):
        deployment.wait_for_commits()
    deployment.wait_for_rounds()
    check_refusals(deployment.read_new_events(), deployment.violations)
    deployment.check_run()
    return {}


def run_lost_pack(injector: FaultInjector, action: str) -> dict[str, Any]:
    """Lose a pack that a paused follower needs, and run the admin command `action`.

    That follower must then be able to lead.
    """
    deployment, backup_path = injector.deployment, injector.deployment.directory / "backup"
    leader = deployment.find_leader()
    follower, other = (item for item in deployment.aggregators if item is not leader)
    with injector.pause_servers(follower):
        name = _wait_for_packs(deployment, 3)[1]
        deployment.require_command("admin", deployment.run.path, "backup", backup_path)
        _zero_object(injector, name)
        arguments: list[Path] = [backup_path] if action == "restore" else []
        deployment.require_command("admin", deployment.run.path, action, *arguments)
        deployment.wait_for_rounds()
    with injector.kill_servers(leader, other):
        deployment.wait_for_rounds()
    deployment.require_command("admin", deployment.run.path, "backup", backup_path.with_suffix(".2"))
    if action == "recover":
        # `verify` and the check read the whole log.
        deployment.require_command("verify", deployment.run.path, expected_status=2)
        copy = (backup_path / name).read_bytes()
        with injector.kill_servers(*deployment.aggregators):
            replace_store(deployment, read_store(deployment) | {name: copy})
    deployment.check_run()
    return {}
