"""An operator's commands: backups beside the garbage collector, and commands without a leader."""

import json
import shutil
import time
from pathlib import Path
from typing import Any

from benchmarks.promises.store_faults.check import check_refusals, check_updates
from benchmarks.promises.store_faults.client import select_run_events
from benchmarks.promises.store_faults.episodes import wait_for_claim
from benchmarks.promises.store_faults.faults import FaultInjector
from splittune.commitlog.leader import COLLECTION_INTERVAL_SECONDS
from splittune.ledger.client import Ledger
from splittune.run.directory import RunDirectory

GARBAGE_LIFETIME_SECONDS = 3.5 * COLLECTION_INTERVAL_SECONDS
OFFLINE_TRIAL_COUNT = 6


def run_backups(injector: FaultInjector) -> dict[str, Any]:
    """One backup is paused until all that it planned to copy is deleted. The others overlap faults."""
    deployment = injector.deployment
    start_times: dict[Path, float] = {}

    def start_backup(*, waits_for_file: bool) -> Any:
        path = deployment.directory / f"backup{len(start_times)}"
        start_times[path] = time.time()
        command = deployment.start_command("admin", deployment.run.path, "backup", path)
        if waits_for_file:
            deployment.wait_until(lambda: any(path.glob("*/blobs/*")), "backup file", poll_seconds=0.001)
        return command

    deployment.wait_for_rounds()
    commands = [start_backup(waits_for_file=True)]
    with injector.pause_servers(commands[0]):
        end_time = time.monotonic() + GARBAGE_LIFETIME_SECONDS
        while time.monotonic() < end_time:
            commands.append(start_backup(waits_for_file=True))
            injector.random.choice([commands[-1].kill, deployment.wait_for_commits])()
            time.sleep(COLLECTION_INTERVAL_SECONDS / 2)
    commands.append(start_backup(waits_for_file=True))
    injector.restart_servers(deployment.find_leader())
    repeated_count = 0
    for path, command in zip(start_times, commands, strict=True):
        if not command.is_started or command.wait_for_exit(GARBAGE_LIFETIME_SECONDS) != 0:
            repeated_count += 1
            deployment.require_command("admin", deployment.run.path, "backup", path)
    deployment.wait_for_commits()
    deployment.check_run()
    for path, start_time in start_times.items():
        check_backup(injector, path, start_time)
    return {"backup_count": len(start_times), "repeated_backup_count": repeated_count}


def check_backup(injector: FaultInjector, path: Path, start_time: float) -> None:
    """Restore it for a copy of the run's directory, and look for each receipt that preceded it."""
    deployment = injector.deployment
    run = RunDirectory(shutil.copytree(deployment.run.path, path.with_suffix(".run")))
    configuration = json.loads(run.server_configuration_path.read_text())
    configuration["store"]["url"] = "file:restored"
    run.server_configuration_path.write_text(json.dumps(configuration))
    deployment.require_command("admin", run.path, "restore", path)
    deployment.require_command("verify", run.path)
    events = [
        event for event in deployment.events if event["kind"] == "attempt" or event["time"] < start_time
    ]
    with run.open_ledger() as ledger:
        for index, original in enumerate(deployment.runs):
            run_ledger = Ledger(ledger.connection, original.bundle.run_id)
            check_updates(select_run_events(events, index), run_ledger, deployment.violations)


def run_offline_commands(injector: FaultInjector) -> dict[str, Any]:
    """Kill all aggregators during a commit or right after a claim. The commands must still work."""
    deployment, run_path = injector.deployment, injector.deployment.run.path
    for trial_index in range(OFFLINE_TRIAL_COUNT):
        deployment.wait_for_commits()
        if trial_index % 2:
            injector.restart_servers(deployment.find_leader())
            wait_for_claim(injector)
        with injector.kill_servers(*deployment.aggregators):
            injector.log_message(f"trial {trial_index}")
            for arguments in (
                ["status"],
                ["verify"],
                ["admin", "backup", deployment.directory / f"backup{trial_index}"],
            ):
                deployment.require_command(arguments[0], run_path, *arguments[1:])
            # This one claims the log.
            deployment.require_command("admin", run_path, "rotate", "enrolment-secret")
    deployment.wait_for_commits()
    check_refusals(deployment.read_new_events(), deployment.violations)
    deployment.check_run()
    return {}
