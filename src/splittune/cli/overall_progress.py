"""Combines the progress of a command's successive tasks into one fraction."""

from collections.abc import Mapping

TRAINING_TASK = "Training"
CALIBRATION_TASK_WEIGHTS = {
    "Sampling languages": 2.0,
    "Measuring weights": 2.0,
    "Quantizing weights": 10.0,
    "Sampling text": 2.0,
    "Calibrating": 3.0,
    "Fitting bases": 1.0,
}
SIMULATION_TASK_WEIGHTS = {
    "Reading": 0.5,
    "Hashing": 0.5,
    **CALIBRATION_TASK_WEIGHTS,
    "Copying": 0.5,
    "Checking": 0.5,
    "Starting": 2.0,
    TRAINING_TASK: 60.0,
    "Evaluating": 6.0,
}


class OverallProgress:
    """The fraction never falls. A skipped task, such as a cached calibration, gets no part of it."""

    def __init__(self, task_weights: Mapping[str, float]) -> None:
        """`task_weights` has the start of each task's name, in their order, and its typical duration."""
        self._pending_weights = dict(task_weights)
        self._task_name: str | None = None
        self._start = self._end = self._fraction = 0.0

    def advance_task(self, task: str, task_fraction: float) -> float:
        """Return the overall fraction. An earlier or unknown task leaves it unchanged."""
        names, weights = list(self._pending_weights), list(self._pending_weights.values())
        for index, name in enumerate(names):
            if task.startswith(name):
                self._task_name, self._start = name, self._end
                self._end += (1 - self._start) * weights[index] / sum(weights[index:])
                self._pending_weights = dict(zip(names[index + 1 :], weights[index + 1 :], strict=True))
                break
        if self._task_name and task.startswith(self._task_name):
            fraction = self._start + min(task_fraction, 1.0) * (self._end - self._start)
            self._fraction = max(self._fraction, fraction)
        return self._fraction
