"""What a shard may have in flight, and the throughput that follows (journal/admission.md). No I/O."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from splittune.protocol.aggregation import Shares

LOCAL_STEPS_PER_WORKER = 2
"""One that the worker computes, and one that waits for it."""
SPARE_LOCAL_STEP_COUNT = 2
"""Absorbs the variance of arrivals, which matters most on a shard with few workers."""
MAX_PHONE_FRACTION = 1 / 3
MAX_LARGE_PHONE_FRACTION = 2 / 3
AVERAGED_STEP_COUNT = 64
OUTAGE_DURATION_RATIO = 4.0
"""A gap between completions of this many mean step durations is an outage, and is excluded from the mean."""


@dataclass(frozen=True)
class ShardLimits:
    worker_count: int
    max_admitted_token_count: int
    """Of all runs. Bounds the shard's memory."""
    batch_token_count: int


class RunUsage(NamedTuple):
    """Recent means of one run on a shard."""

    admitted_token_count: float
    local_token_count: float
    """Of the passes that are queued or running."""


@dataclass(frozen=True)
class FleetLimits:
    """A run's limits on the sum over all shards."""

    admitted_token_count: int
    """Bounds the staleness of the phone stream."""
    gradient_token_count: int
    """In gradient passes or being committed. Bounds the staleness of the shard stream."""
    keyframe_bytes_per_second: float


@dataclass(frozen=True, kw_only=True)
class Capacity:
    """One run's limits on one shard."""

    admitted_token_count: float
    memory_token_count: float = math.inf
    """For admitted and suspended steps together."""
    max_step_token_count: float = math.inf
    """A step up to this size runs alone if it exceeds `admitted_token_count`."""
    phone_token_count: float
    """Admitted tokens of one phone."""
    large_phone_token_count: float
    """The same for a phone that has much of the shard's remaining work."""
    gradient_token_count: float
    active_phone_count: int
    keyframe_bytes_per_second: float
    """The expected rate, from which hints follow."""

    def can_admit(self, admitted_token_count: int, step_token_count: int) -> bool:
        if admitted_token_count:
            return admitted_token_count + step_token_count <= self.admitted_token_count
        return step_token_count <= self.max_step_token_count


class StepRate:
    """The size and duration of a shard's recent steps."""

    def __init__(self) -> None:
        self.mean_token_count = 0.0
        self.mean_seconds = 1.0
        self.keyframe_fraction = 0.0
        self.peak_tokens_per_second = 0.0
        self._mean_concurrent_token_count = 0.0
        self._admitted_count = 0
        self._completed_count = 0
        self._last_completion_at = 0.0
        self._outage_ended_at = -math.inf

    def is_stalled(self, now: float) -> bool:
        """Return whether no step was completed in twice the mean duration of one."""
        return bool(self._completed_count) and now - self._last_completion_at > 2 * self.mean_seconds

    def record_admission(self, token_count: int, sends_keyframes: bool) -> None:
        self._admitted_count = min(self._admitted_count + 1, AVERAGED_STEP_COUNT)
        self.mean_token_count += (token_count - self.mean_token_count) / self._admitted_count
        self.keyframe_fraction += (sends_keyframes - self.keyframe_fraction) / self._admitted_count

    def record_completion(self, admitted_at: float, concurrent_token_count: int, now: float) -> None:
        is_outage = now - self._last_completion_at > OUTAGE_DURATION_RATIO * self.mean_seconds
        if is_outage and self._completed_count == AVERAGED_STEP_COUNT:
            # Delayed steps count as longer than the mean, so that a lasting slowdown is still measured.
            self._outage_ended_at = now - 2 * self.mean_seconds
        self._last_completion_at = now
        self._completed_count = min(self._completed_count + 1, AVERAGED_STEP_COUNT)
        duration_seconds = max(now - max(admitted_at, self._outage_ended_at), 0.001)
        self.mean_seconds += (duration_seconds - self.mean_seconds) / self._completed_count
        self._mean_concurrent_token_count += (
            concurrent_token_count - self._mean_concurrent_token_count
        ) / self._completed_count
        if self._completed_count == AVERAGED_STEP_COUNT:
            self.peak_tokens_per_second = max(self.peak_tokens_per_second, self.estimate_tokens_per_second(0))

    def estimate_tokens_per_second(self, admitted_token_count: float) -> float:
        """Little's law. Unlike a count of recent completions, this does not fall to zero in an outage.

        When steps become faster, the capacity shrinks long before `mean_seconds` does. So the tokens are at
        least those that were in flight while the durations were measured.
        """
        token_count = max(admitted_token_count, self._mean_concurrent_token_count, self.mean_token_count, 1.0)
        return token_count / self.mean_seconds


def compute_capacity(
    shard: ShardLimits,
    fleet: FleetLimits,
    shares: Shares,
    mean_remote_token_count: float,
    other_runs: Sequence[RunUsage] = (),
    suspended_token_count: int = 0,
) -> Capacity:
    """Cover the tokens that are on phones and links, plus those that keep the workers busy.

    While workers are idle, admitted steps raise `mean_remote_token_count`, and so the capacity. Once steps
    queue for the workers, it stays at throughput times link latency (Little's law).
    """
    memory_token_count = _divide_limit(
        shard.max_admitted_token_count, [usage.admitted_token_count for usage in other_runs]
    )
    max_token_count = min(
        max(memory_token_count - suspended_token_count, 0), shares.token_count, fleet.admitted_token_count
    )
    local_step_count = LOCAL_STEPS_PER_WORKER * shard.worker_count + SPARE_LOCAL_STEP_COUNT
    required_token_count = mean_remote_token_count + _divide_limit(
        local_step_count * shard.batch_token_count, [usage.local_token_count for usage in other_runs]
    )
    return Capacity(
        admitted_token_count=min(required_token_count, max_token_count),
        memory_token_count=memory_token_count,
        max_step_token_count=shares.token_count,
        phone_token_count=MAX_PHONE_FRACTION * max_token_count,
        large_phone_token_count=MAX_LARGE_PHONE_FRACTION * max_token_count,
        gradient_token_count=shares.fraction * fleet.gradient_token_count,
        active_phone_count=shares.phone_count,
        keyframe_bytes_per_second=shares.fraction * fleet.keyframe_bytes_per_second,
    )


def _divide_limit(limit: float, other_counts: Sequence[float]) -> float:
    """Return what the other runs leave of `limit`, but at least an equal part. Those above it then shrink."""
    return max(limit - sum(other_counts), limit / (1 + len(other_counts)))
