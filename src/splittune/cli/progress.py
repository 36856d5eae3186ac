"""Progress and results in the terminal."""

import contextlib
import logging
import time
from collections.abc import Iterator
from pathlib import Path

from splittune.report.summary import Summary
from splittune.server.run_directory import RunDirectory
from splittune.simulation.progress import ProgressObserver
from splittune.store.records import RunStatus

LOG_INTERVAL_SECONDS = 10.0

logger = logging.getLogger(__name__)


class LogObserver(ProgressObserver):
    def __init__(self) -> None:
        self._next_log_time = 0.0

    def report_task(self, task: str, fraction: float) -> None:
        self._log_line(f"{task}: {fraction:.0%}")

    def report_training(self, run: RunDirectory, status: RunStatus, phone_count: int) -> None:
        planned_token_count = run.bundle.manifest.settings.training.planned_token_count
        self._log_line(
            f"{status.token_count:,} of {planned_token_count:,} tokens, round {status.version_number}, "
            f"{status.phone_count} of {phone_count} phones enrolled"
        )

    def _log_line(self, line: str) -> None:
        if time.monotonic() >= self._next_log_time:
            self._next_log_time = time.monotonic() + LOG_INTERVAL_SECONDS
            logger.info(line)


@contextlib.contextmanager
def open_progress_display() -> Iterator[ProgressObserver]:
    yield LogObserver()


def print_summary(summary: Summary, output_directory: Path) -> None:
    print(f"Held-out perplexity: {summary.base_perplexity:.2f} before, {summary.perplexity:.2f} after")
    ratio = summary.uncompressed_bytes / (summary.uplink_bytes + summary.downlink_bytes)
    print(
        f"Traffic: {summary.bytes_per_phone_mean / 1e6:.2f} MB a phone, {ratio:.1f}x less than 16-bit tensors"
    )
    print(f"Adapter: {output_directory / 'adapter'}")
