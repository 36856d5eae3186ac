"""Follows a simulation's processes from their start until the run is sealed."""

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
from splittune.ledger.records import RunState, RunStatus
from splittune.phone.observer import ProgressObserver
from splittune.shard.run_tracker import START_DELAY_SECONDS
from splittune.simulation.fleet_status import read_fleet_status
from splittune.simulation.local_cluster import LocalCluster
from splittune.simulation.progress import ProgressTracker

FLEET_PROCESS_NAME = "fleet"
POLL_SECONDS = 0.2
MIN_FREE_DISK_BYTES = 1 << 20


@dataclass(kw_only=True)
class Supervisor:
    cluster: LocalCluster
    ledger: Ledger
    fleet_directory: Path
    shard_urls: Sequence[str]
    release_phones: Callable[[], None]
    tracker: ProgressTracker
    observer: ProgressObserver
    evaluation: EvaluationSettings
    stall_timeout_seconds: float
    _release_time: float = math.inf
    _progress_time: float = field(default_factory=time.monotonic)
    _token_count: int = 0
    _store_error: str = ""
    _report_count: int = 0
    _federated: FederatedResults = field(default_factory=FederatedResults)

    def wait_for_end(self) -> None:
        """Return once the fleet has finished and the run is sealed."""
        while True:
            try:
                if self._follow_status(self.ledger.read_status()):
                    return
                self._store_error = ""
            except StoreUnavailableError as error:
                # A store that fails over is unavailable for a while; the other processes wait for it too.
                self._store_error = f" ({error})"
            self._require_progress()
            self.cluster.supervise_processes()
            time.sleep(POLL_SECONDS)

    def _follow_status(self, status: RunStatus) -> bool:
        """Return whether the simulation has ended."""
        if status.state is RunState.HALTED:
            raise LedgerRollbackError(f"ledger_rollback: {status.halt_reason}")
        now = time.monotonic()
        if status.token_count != self._token_count or status.state is RunState.PAUSED:
            self._token_count = status.token_count
            self._progress_time = now
        ready_shard_count = len({shard.url for shard in status.shards}.intersection(self.shard_urls))
        if ready_shard_count == len(self.shard_urls):
            self._release_time = min(self._release_time, now + START_DELAY_SECONDS)
        if now > self._release_time:
            # Phones that start earlier are refused, which would distort the run's figures.
            self.release_phones()
        fleet = read_fleet_status(self.fleet_directory)
        if now > self._release_time and (status.phone_count or fleet.is_training_finished):
            progress = self.tracker.measure_progress(
                status, fleet.active_phone_count, self._read_federated_results()
            )
            self.observer.report_training(progress)
        else:
            ready_count = ready_shard_count + bool(fleet.active_phone_count)
            self.observer.report_task("Starting shards and phones", ready_count / (len(self.shard_urls) + 1))
        if fleet.is_training_finished and status.state not in (RunState.DRAINING, RunState.SEALED):
            self.ledger.set_run_state(RunState.DRAINING)
        return status.state is RunState.SEALED and self.cluster.processes[FLEET_PROCESS_NAME].poll() == 0

    def _read_federated_results(self) -> FederatedResults:
        if (report_count := self.ledger.count_evaluation_reports()) != self._report_count:
            self._federated = read_federated_results(self.ledger, self.evaluation)
            self._report_count = report_count
        return self._federated

    def _require_progress(self) -> None:
        """Servers and phones outlast a full disk and other faults by retrying, so nothing else would fail."""
        free_bytes = shutil.disk_usage(self.fleet_directory).free
        if free_bytes < MIN_FREE_DISK_BYTES:
            raise SplittuneError(
                f"the disk is full: {self.fleet_directory.parent} has {free_bytes:,} bytes free; "
                "free some space, and repeat the command to resume"
            )
        if time.monotonic() - self._progress_time > self.stall_timeout_seconds:
            raise SplittuneError(
                f"no step was acknowledged for stall_timeout_seconds={self.stall_timeout_seconds:g}"
                f"{self._store_error}, with {free_bytes:,} bytes free on the disk.\n"
                + "\n".join(map(self.cluster.describe_log, self.cluster.processes))
            )
