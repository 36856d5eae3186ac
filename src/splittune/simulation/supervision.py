"""Follows a simulation's processes from their start until its runs are sealed."""

import math
import shutil
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from splittune.config.evaluation import EvaluationSettings
from splittune.errors import LedgerRollbackError, SplittuneError, StoreUnavailableError
from splittune.evaluation.results import FederatedResults, read_federated_results
from splittune.ledger.client import Ledger
from splittune.ledger.records import RunState
from splittune.phone.observer import ProgressObserver, TrainingProgress
from splittune.shard.run_tracker import START_DELAY_SECONDS
from splittune.simulation.fleet_status import read_fleet_status
from splittune.simulation.local_cluster import LocalCluster
from splittune.simulation.progress import ProgressTracker, add_progress

POLL_SECONDS = 0.2
MIN_FREE_DISK_BYTES = 1 << 20


@dataclass(kw_only=True)
class RunSupervisor:
    ledger: Ledger
    fleet_name: str
    fleet_directory: Path
    shard_urls: Sequence[str]
    release_phones: Callable[[], None]
    tracker: ProgressTracker
    evaluation: EvaluationSettings
    progress: TrainingProgress | None = None
    """None until its phones have started."""
    start_fraction: float = 0.0
    progress_time: float = field(default_factory=time.monotonic)
    _release_time: float = math.inf
    _token_count: int = 0
    _report_count: int = 0
    _federated: FederatedResults = field(default_factory=FederatedResults)

    def follow_run(self) -> bool:
        """Return whether the run is sealed."""
        status = self.ledger.read_status()
        if status.state is RunState.HALTED:
            raise LedgerRollbackError(f"ledger_rollback: {status.halt_reason}")
        now = time.monotonic()
        if status.token_count != self._token_count or status.state is RunState.PAUSED:
            self._token_count = status.token_count
            self.progress_time = now
        ready_shard_count = len({shard.url for shard in status.shards}.intersection(self.shard_urls))
        if ready_shard_count == len(self.shard_urls):
            self._release_time = min(self._release_time, now + START_DELAY_SECONDS)
        if now > self._release_time:
            # Phones that start earlier are refused, which would distort the run's figures.
            self.release_phones()
        fleet = read_fleet_status(self.fleet_directory)
        if now > self._release_time and (status.phone_count or fleet.is_training_finished):
            self.progress = self.tracker.measure_progress(
                status, fleet.active_phone_count, self._read_federated_results()
            )
        self.start_fraction = (ready_shard_count + bool(fleet.active_phone_count)) / (
            len(self.shard_urls) + 1
        )
        if fleet.is_training_finished and status.state not in (RunState.DRAINING, RunState.SEALED):
            self.ledger.set_run_state(RunState.DRAINING)
        return status.state is RunState.SEALED

    def _read_federated_results(self) -> FederatedResults:
        if (report_count := self.ledger.count_evaluation_reports()) != self._report_count:
            self._federated = read_federated_results(self.ledger, self.evaluation)
            self._report_count = report_count
        return self._federated


def wait_for_runs(
    cluster: LocalCluster,
    runs: Sequence[RunSupervisor],
    observer: ProgressObserver,
    stall_timeout_seconds: float,
) -> None:
    """Return once every fleet has finished and its run is sealed."""
    while True:
        store_error = ""
        try:
            are_sealed = [run.follow_run() for run in runs]
            if started := [run.progress for run in runs if run.progress]:
                observer.report_training(add_progress(started))
            else:
                observer.report_task("Starting shards and phones", max(run.start_fraction for run in runs))
            if all(are_sealed) and all(cluster.processes[run.fleet_name].poll() == 0 for run in runs):
                return
        except StoreUnavailableError as error:
            # A store that fails over is unavailable for a while; the other processes wait for it too.
            store_error = f" ({error})"
        # Servers and phones outlast a full disk and other faults by retrying, so nothing else would fail.
        directory = runs[0].fleet_directory.parent
        if (free_bytes := shutil.disk_usage(directory).free) < MIN_FREE_DISK_BYTES:
            raise SplittuneError(
                f"the disk is full: {directory} has {free_bytes:,} bytes free; "
                "free some space, and repeat the command to resume"
            )
        if time.monotonic() - max(run.progress_time for run in runs) > stall_timeout_seconds:
            raise SplittuneError(
                f"no step was acknowledged for stall_timeout_seconds={stall_timeout_seconds:g}"
                f"{store_error}, with {free_bytes:,} bytes free on the disk.\n"
                + "\n".join(map(cluster.describe_log, cluster.processes))
            )
        cluster.supervise_processes()
        time.sleep(POLL_SECONDS)
