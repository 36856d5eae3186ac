"""The counters of all shards over time."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from splittune.report.records import MetricsLog

MAX_INTERVAL_COUNT = 60
MIN_INTERVAL_SECONDS = 2.0
"""Above the interval at which shards log their metrics."""


@dataclass(frozen=True, kw_only=True)
class Timeline:
    edges_seconds: np.ndarray
    """Bounds of equal intervals, from the first sample."""
    increases: dict[str, np.ndarray]
    """For each counter that ever rose, its increase in each interval."""

    def get_increases(self, name: str) -> np.ndarray:
        return self.increases.get(name, np.zeros(len(self.edges_seconds) - 1))

    def sum_counters(self) -> Counter[str]:
        return Counter({name: round(values.sum()) for name, values in self.increases.items()})


def build_timeline(metrics_paths: Sequence[Path], run_id: bytes | None = None) -> Timeline | None:
    """Return None if the logs hold no sample. They are read twice, so that memory stays constant."""
    start = np.inf
    end = -np.inf
    for path in metrics_paths:
        for sample in MetricsLog(path, run_id).read_new_samples():
            start = min(start, sample.time)
            end = max(end, sample.time)
    if start > end:
        return None
    interval_seconds = max(MIN_INTERVAL_SECONDS, np.ceil((end - start) / MAX_INTERVAL_COUNT))
    interval_count = int((end - start) // interval_seconds) + 1
    increases = defaultdict[str, np.ndarray](lambda: np.zeros(interval_count))
    for path in metrics_paths:
        for sample in MetricsLog(path, run_id).read_new_samples():
            # A running shard may have logged more since the first pass.
            index = min(int((sample.time - start) // interval_seconds), interval_count - 1)
            for name, increase in sample.increases.items():
                increases[name][index] += increase
    return Timeline(
        edges_seconds=np.arange(interval_count + 1) * interval_seconds,
        increases=dict(increases),
    )
