"""Measures how long a shard's passes take, so that the leader can compare shards. No I/O."""

import math
import statistics
from collections import deque
from collections.abc import Hashable
from dataclasses import dataclass

OVERHEAD_TOKEN_COUNT = 128
"""A worker's fixed cost in a pass. With it, the cost of a token differs about twofold between step sizes."""
WARM_UP_PASS_COUNT = 4
"""The first passes compile kernels."""
SAMPLE_INTERVAL_SECONDS = 1.0
SAMPLE_COUNT = 11
"""The result is their median, so a slowdown counts after 6 s, and a single pause not at all."""
MAX_IDLE_SECONDS = 120.0
"""The measurement of an excluded shard then expires, which gives it another trial."""


@dataclass
class _RunningPass:
    start_time: float
    token_count: float
    """Of each of its workers."""

    def compute_token_seconds(self, now: float) -> float:
        return (now - self.start_time) / self.token_count


class PassSpeed:
    def __init__(self) -> None:
        self._running: dict[Hashable, _RunningPass] = {}
        self._completed_count = 0
        self._completed_costs: list[float] = []
        """Of the gradient passes since the last sample."""
        self._completed_cost = 0.0
        self._samples = deque[float](maxlen=SAMPLE_COUNT)
        self._sample_time = -math.inf

    def start_pass(self, pass_key: Hashable, token_count: int, worker_count: int, now: float) -> None:
        """Idempotent."""
        self._running.setdefault(
            pass_key, _RunningPass(now, token_count / worker_count + OVERHEAD_TOKEN_COUNT)
        )

    def end_pass(self, pass_key: Hashable, now: float, *, has_gradient: bool) -> None:
        """Idempotent. `has_gradient` is false for a first pass, and for one that failed or was cancelled."""
        if (running := self._running.pop(pass_key, None)) and has_gradient:
            self._completed_count += 1
            if self._completed_count > WARM_UP_PASS_COUNT:
                self._completed_costs.append(running.compute_token_seconds(now))

    def poll_token_seconds(self, now: float, *, is_excluded: bool) -> float:
        """Return a worker's seconds for each token, or 0 if unknown. Call it at least once a second."""
        if is_excluded and now - self._sample_time > MAX_IDLE_SECONDS:
            self._samples.clear()
        is_active = self._completed_costs or (self._running and self._completed_cost)
        if is_active and now - self._sample_time >= SAMPLE_INTERVAL_SECONDS:
            self._completed_cost = statistics.median(self._completed_costs or [self._completed_cost])
            # The time so far is a lower bound for a pass that is very slow, or never ends.
            running_costs = [running.compute_token_seconds(now) for running in self._running.values()]
            self._samples.append(max(self._completed_cost, statistics.median_low(running_costs or [0.0])))
            self._completed_costs, self._sample_time = [], now
        return statistics.median_low(self._samples) if len(self._samples) > SAMPLE_COUNT // 2 else 0.0
