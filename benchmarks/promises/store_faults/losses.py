"""Losses that leave no intact copy. With a watermark, the run must stop and accept nothing twice."""

import asyncio
import contextlib
import shutil
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from benchmarks.promises.store_faults import damage
from benchmarks.promises.store_faults.check import check_record
from benchmarks.promises.store_faults.damage import Objects
from benchmarks.promises.store_faults.deployment import Deployment, Server
from benchmarks.promises.store_faults.faults import FaultInjector
from splittune.objects.interface import ObjectStore
from splittune.objects.opening import open_object_stores

LOSS_KINDS = ("rolled_back", "erased", "newest_deleted", "newest_zeroed", "old_entry_zeroed", "blobs_zeroed")
BLOB_LOSS_KINDS = ("rolled_back", "erased", "blobs_zeroed")
SURVIVORS = ("processes", "aggregator_watermarks", "shard_watermarks")
"""What remembers the lost commits. Except with "processes", all servers restart."""
NEWEST_ENTRY_COUNT = 8
OBSERVATION_SECONDS = 5.0
WATERMARK_DELAY_SECONDS = 1.0


def read_store(deployment: Deployment) -> Objects:
    if deployment.store_kind == "replicas":
        copies = map(damage.read_intact_objects, deployment.state_directories)
        return {name: sealed for objects in copies for name, sealed in objects.items()}

    async def read_objects() -> Objects:
        async with _open_store(deployment) as store:
            names = (await store.list_objects("")).names
            return {name: sealed for name in names if (sealed := await store.get_object(name))}

    return asyncio.run(read_objects())


def list_store(deployment: Deployment) -> set[str]:
    if deployment.store_kind == "replicas":
        stores = map(damage.open_objects, deployment.state_directories)
        return {name for objects in stores for name in objects.iterate_names("")}

    async def list_names() -> set[str]:
        async with _open_store(deployment) as store:
            return set((await store.list_objects("")).names)

    return asyncio.run(list_names())


def replace_disk(state_directory: Path, contents: Objects) -> None:
    objects = damage.open_objects(state_directory)
    objects.delete_objects(set(objects.iterate_names("")) - contents.keys())
    for name, sealed in contents.items():
        if objects.read_object(name) != sealed:
            objects.write_object(name, sealed)


def replace_store(deployment: Deployment, contents: Objects) -> None:
    """Make every copy of the store hold exactly `contents`."""
    if deployment.store_kind == "replicas":
        for directory in deployment.state_directories:
            replace_disk(directory, contents)
        return

    async def write_objects(current: Objects) -> None:
        async with _open_store(deployment) as store:
            # PostgreSQL ignores a second PUT of a name.
            await store.delete_objects([name for name in current if current[name] != contents.get(name)])
            for name, sealed in contents.items():
                if current.get(name) != sealed:
                    await store.put_object(name, sealed)

    asyncio.run(write_objects(read_store(deployment)))


@contextlib.asynccontextmanager
async def _open_store(deployment: Deployment) -> AsyncIterator[ObjectStore]:
    [store] = open_object_stores(deployment.run.ledger_access.store)
    try:
        yield store
    finally:
        await store.close()


def _remove_partial_packs(objects: Objects) -> Objects:
    """They hold further copies of the entries."""
    return {name: sealed for name, sealed in objects.items() if not name.endswith(".partial")}


def apply_loss(kind: str, current: Objects, old: Objects) -> Objects:
    current = _remove_partial_packs(current)
    entry_names = sorted(name for name in current if name.endswith(".entry"))
    lost_names = {
        "newest_deleted": entry_names[-NEWEST_ENTRY_COUNT:],
        "newest_zeroed": entry_names[-NEWEST_ENTRY_COUNT:],
        "old_entry_zeroed": [entry_names[len(entry_names) // 2]],
        "blobs_zeroed": [name for name in current if "/blobs/" in name],
    }
    if kind == "newest_deleted":
        return {name: sealed for name, sealed in current.items() if name not in lost_names[kind]}
    if kind in lost_names:
        return current | {name: bytes(len(current[name])) for name in lost_names[kind]}
    return old if kind == "rolled_back" else {}


def lose_commits(injector: FaultInjector, kind: str, survivor: str | None) -> float:
    """Return the time of the loss."""
    deployment = injector.deployment
    deployment.wait_for_rounds()
    replicas = list_replicas(deployment)
    with injector.pause_servers(*deployment.aggregators):
        old = read_store(deployment)
    deployment.wait_for_rounds()
    deployment.wait_for_rounds()
    with contextlib.ExitStack() as stack:
        stack.enter_context(injector.pause_servers(*deployment.aggregators))
        # Writes that are in flight end, and the shards save their watermarks.
        time.sleep(WATERMARK_DELAY_SECONDS)
        stack.enter_context(injector.pause_servers(*replicas))
        if survivor != "processes":
            stack.enter_context(
                injector.kill_servers(*deployment.clients, *deployment.aggregators, *replicas)
            )
            for group, name in ((deployment.clients, "shard"), (deployment.aggregators, "aggregator")):
                for server in group if survivor != f"{name}_watermarks" else ():
                    shutil.rmtree(deployment.directory / server.name, ignore_errors=True)
        replace_store(deployment, apply_loss(kind, read_store(deployment), old))
        return time.time()


def run_loss(injector: FaultInjector, kind: str, survivor: str) -> dict[str, Any]:
    """The run must stop, unless running aggregators replace all that a restart needs from their memory."""
    deployment, violations = injector.deployment, injector.deployment.violations
    stop_time = lose_commits(injector, kind, survivor)
    result = {}
    if survivor == "processes":
        time.sleep(2 * OBSERVATION_SECONDS)
        result["receipts_before_restart"] = _count_new_receipts(deployment, stop_time)
        late_count = result["late_receipts_before_restart"] = _count_new_receipts(
            deployment, stop_time + OBSERVATION_SECONDS
        )
        if late_count:
            # The check restarts all servers. Older versions and optimizer states are not in memory.
            deployment.wait_for_rounds()
            deployment.check_run(has_lost_versions=kind in BLOB_LOSS_KINDS)
            return result
        with injector.kill_servers(*deployment.aggregators):
            stop_time = time.time()
    deployment.wait_until(lambda: find_error(deployment), "error in an aggregator's log", poll_seconds=0.2)
    if kind == "blobs_zeroed" and survivor != "processes":
        # A leader notices a lost blob only when it reads it, and then has to commit the loss.
        time.sleep(OBSERVATION_SECONDS)
        stop_time = time.time()
    time.sleep(OBSERVATION_SECONDS)
    receipt_count = _count_new_receipts(deployment, stop_time)
    check_record(deployment.events, violations)
    if receipt_count:
        violations["not_stopped"].append(f"{receipt_count} new receipts")
    status, output = deployment.run_command("verify", deployment.run.path)
    if status == 0 or "Traceback" in output:
        violations["not_reported"].append(f"verify: {status}: {output}")
    return result | {
        "error": find_error(deployment),
        "receipts_after_stop": receipt_count,
        "verify_status": status,
    }


def run_restoration(injector: FaultInjector) -> dict[str, Any]:
    """Damage an entry that a backup has. Restoring that backup must repair it, and keep the later commits."""
    deployment, backup_path = injector.deployment, injector.deployment.directory / "backup"
    deployment.wait_for_rounds()
    entry_names = sorted(name for name in read_store(deployment) if name.endswith(".entry"))
    name = entry_names[len(entry_names) // 2]
    deployment.require_command("admin", deployment.run.path, "backup", backup_path)
    deployment.wait_for_rounds()
    with injector.kill_servers(*deployment.aggregators), injector.pause_servers(*list_replicas(deployment)):
        replace_store(deployment, _remove_partial_packs(read_store(deployment)) | {name: bytes(100)})
    deployment.wait_until(lambda: find_error(deployment), "error in an aggregator's log", poll_seconds=0.2)
    deployment.require_command("admin", deployment.run.path, "restore", backup_path)
    if not deployment.violations:
        deployment.wait_for_rounds()
        deployment.check_run()
    return {}


def list_replicas(deployment: Deployment) -> list[Server]:
    return deployment.stores if deployment.store_kind == "replicas" else []


def find_error(deployment: Deployment) -> str | None:
    lines = (line for item in deployment.aggregators for line in item.log_path.read_text().splitlines())
    return next((line for line in lines if " ERROR " in line), None)


def run_control(injector: FaultInjector) -> dict[str, Any]:
    """Roll back every copy, and delete every watermark. The check must fail."""
    deployment = injector.deployment
    lose_commits(injector, "rolled_back", None)
    deployment.wait_for_commits()
    time.sleep(OBSERVATION_SECONDS)
    deployment.check_run()
    found_counts = {kind: len(details) for kind, details in deployment.violations.items()}
    deployment.violations.clear()
    for kind in {"lost_receipt", "accepted_twice", "lost_version"} - found_counts.keys():
        deployment.violations["undetected_in_control"].append(kind)
    return {"expected_violation_counts": found_counts}


def _count_new_receipts(deployment: Deployment, start_time: float) -> int:
    events = [event for event in deployment.read_new_events() if event["time"] > start_time]
    attempt_ids = {event["attempt_id"] for event in events if event["kind"] == "attempt"}
    return sum(event["kind"] == "receipt" and event["attempt_id"] in attempt_ids for event in events)
