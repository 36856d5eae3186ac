"""How a simulation reports its progress."""

from splittune.server.run_directory import RunDirectory
from splittune.store.records import RunStatus


class ProgressObserver:
    """Ignores all progress. Subclasses display it."""

    def report_task(self, task: str, fraction: float) -> None:
        """Called during calibration and evaluation."""

    def report_training(self, run: RunDirectory, status: RunStatus, phone_count: int) -> None:
        """Called several times a second during training."""
