"""Archives or deletes all runs but the first, during their commits, a failover and a backup."""

import time
from typing import Any

from benchmarks.promises.store_faults.check import check_refusals, check_updates
from benchmarks.promises.store_faults.client import select_run_events
from benchmarks.promises.store_faults.commands import GARBAGE_LIFETIME_SECONDS, check_backup
from benchmarks.promises.store_faults.episodes import LEADER_FAULT_NAMES
from benchmarks.promises.store_faults.faults import FaultInjector


def run_removals(injector: FaultInjector) -> dict[str, Any]:
    deployment, random_source = injector.deployment, injector.random
    archived_runs, backups = {}, []
    while len(deployment.runs) > 1:
        deployment.wait_for_rounds()
        run = deployment.runs.pop()
        action = ("archive", "delete")[len(deployment.runs) % 2]
        path = deployment.directory / f"backup{len(backups)}"
        backups.append((path, time.time()))
        backup = deployment.start_command("admin", deployment.run.path, "backup", path)
        deployment.wait_until(lambda: any(backups[-1][0].glob("*/blobs/*")), "backup file", 0.001)
        with injector.pause_servers(backup):
            with run.open_ledger() as ledger:
                ledger.halt_run("the campaign removes it")
            removal = deployment.start_command("admin", run.path, action)
            time.sleep(random_source.uniform(0, 0.5))
            with getattr(injector, random_source.choice(LEADER_FAULT_NAMES[:2]))(deployment.find_leader()):
                deployment.wait_for_commits()
            time.sleep(random_source.choice([0, GARBAGE_LIFETIME_SECONDS]))
        for command in (removal, backup):
            if command.wait_for_exit(GARBAGE_LIFETIME_SECONDS) != 0:
                deployment.violations["failed_command"].append(command.log_path.read_text())
        if action == "archive":
            archived_runs[len(deployment.runs)] = run
    deployment.wait_for_rounds()
    check_refusals(select_run_events(deployment.read_new_events(), 0), deployment.violations)
    deployment.check_run()
    for index, run in archived_runs.items():
        with run.open_ledger() as ledger:
            check_updates(select_run_events(deployment.events, index), ledger, deployment.violations)
    for path, start_time in backups:
        check_backup(injector, path, start_time)
    return {"archived_run_count": len(archived_runs), "backup_count": len(backups)}
