"""What a shard may have in flight, and the throughput that follows (journal/admission.md). No I/O."""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass

LOCAL_STEPS_PER_WORKER = 2
"""One that the worker computes, and one that waits for it."""
SPARE_LOCAL_STEP_COUNT = 2
"""Absorbs the variance of arrivals, which matters most on a shard with few workers."""
MAX_PHONE_FRACTION = 1 / 3
MAX_LARGE_PHONE_FRACTION = 2 / 3
MAX_SHARE_RATIO = 3
"""Of one shard's share to the median, so that a phone's wrong report cannot stop the other shards."""
IDLE_SHARE_FRACTION = 0.1
"""This part of the fleet's limits is divided equally, so that an idle shard can admit its first step."""
AVERAGED_STEP_COUNT = 64
OUTAGE_DURATION_RATIO = 4.0
"""A gap between completions of this many mean step durations is an outage, and is excluded from the mean."""


@dataclass(frozen=True)
class ShardLimits:
    worker_count: int
    max_admitted_token_count: int
    """Bounds the shard's memory."""
    batch_token_count: int


@dataclass(frozen=True)
class FleetLimits:
    """Limits on the sum over all shards."""

    shard_count: int
    admitted_token_count: int
    """Bounds the staleness of the phone stream."""
    gradient_token_count: int
    """In gradient passes or being committed. Bounds the staleness of the shard stream."""
    active_phone_count: int
    """The part of `active_phone_limit` that this shard may use."""
    keyframe_bytes_per_second: float
    token_fraction: float
    """This shard's share of the two limits on tokens."""
    reserved_token_count: float = math.inf
    """The admitted tokens that the store has reserved for this shard (`TokenReservation`)."""
    reserved_keyframe_bytes: float = math.inf
    may_exceed_share: bool = True
    """Whether a step that is larger than this shard's share may start."""


@dataclass(frozen=True, kw_only=True)
class Capacity:
    """One shard's limits. A step that exceeds a token limit by itself runs alone."""

    admitted_token_count: float
    share_token_count: float = 0.0
    """This shard's share of the fleet's admitted tokens, of which other shards may still hold a part."""
    phone_token_count: float
    """Admitted tokens of one phone."""
    large_phone_token_count: float
    """The same for a phone that has much of the shard's remaining work."""
    gradient_token_count: float
    active_phone_count: int
    keyframe_bytes_per_second: float
    reserved_token_count: float = math.inf
    reserved_keyframe_bytes: float = math.inf
    may_exceed_share: bool = True

    def can_admit(self, admitted_token_count: int, step_token_count: int) -> bool:
        if admitted_token_count:
            return admitted_token_count + step_token_count <= self.admitted_token_count
        if step_token_count > self.share_token_count:
            return self.may_exceed_share and self.reserved_token_count > 0
        return step_token_count <= self.reserved_token_count


class TokenReservation:
    """Keeps the sum of all shards' admitted tokens within the limit while their shares change.

    A shard writes a claim to its lease, and uses it once a later renewal shows that the others leave room.
    Of any two shards, one therefore sees the claim of the other. Phones and keyframe bytes are claimed alike.
    """

    def __init__(self, min_count: int = 1) -> None:
        self._min_count = min_count
        self.token_count = 0
        self._claimed_token_count = 0
        self._stored_token_count = 0

    def claim_tokens(self, share_token_count: int, admitted_token_count: int) -> int:
        """Return the claim for the next renewal. A smaller claim applies at once."""
        claimed_token_count = max(share_token_count, admitted_token_count)
        # A share below one token is claimed as 0, and must still let a step run alone.
        self._claimed_token_count = max(claimed_token_count, self._min_count)
        self._stored_token_count = min(self._stored_token_count, self._claimed_token_count)
        self.token_count = min(self.token_count, self._claimed_token_count)
        return claimed_token_count

    def confirm_claim(self, unclaimed_token_count: int) -> None:
        """Call after a renewal, with the fleet's limit less the claims of all other shards."""
        self.token_count = max(min(self._stored_token_count, unclaimed_token_count), 0)
        self._stored_token_count = self._claimed_token_count


class StepRate:
    """The size and duration of a shard's recent steps."""

    def __init__(self) -> None:
        self.mean_token_count = 0.0
        self.mean_seconds = 1.0
        self.keyframe_fraction = 0.0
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

    def estimate_tokens_per_second(self, admitted_token_count: float) -> float:
        """Little's law. Unlike a count of recent completions, this does not fall to zero in an outage.

        When steps become faster, the capacity shrinks long before `mean_seconds` does. So the tokens are at
        least those that were in flight while the durations were measured.
        """
        token_count = max(admitted_token_count, self._mean_concurrent_token_count, self.mean_token_count, 1.0)
        return token_count / self.mean_seconds


def compute_token_fraction(
    own_load: float, other_loads: Sequence[float], step_fraction: float = 0.0
) -> float:
    """Return a share in proportion to the load, with which all shards finish together.

    A step above a whole share exceeds the limit, so each share is at least `step_fraction` if all can be.
    """
    positive_loads = [load for load in (own_load, *other_loads) if load > 0]
    equal_fraction = 1 / (1 + len(other_loads))
    if not positive_loads:
        return equal_fraction
    max_load = MAX_SHARE_RATIO * statistics.median_low(positive_loads)
    fraction = min(own_load, max_load) / sum(min(load, max_load) for load in positive_loads)
    required_fraction = step_fraction / equal_fraction if step_fraction <= equal_fraction else 0.0
    return fraction + max(IDLE_SHARE_FRACTION, required_fraction) * (equal_fraction - fraction)


def compute_capacity(shard: ShardLimits, fleet: FleetLimits, mean_remote_token_count: float) -> Capacity:
    """Cover the tokens that are on phones and links, plus those that keep the workers busy.

    While workers are idle, admitted steps raise `mean_remote_token_count`, and so the capacity. Once steps
    queue for the workers, it stays at throughput times link latency (Little's law).
    """
    max_token_count = min(shard.max_admitted_token_count, fleet.token_fraction * fleet.admitted_token_count)
    local_step_count = LOCAL_STEPS_PER_WORKER * shard.worker_count + SPARE_LOCAL_STEP_COUNT
    required_token_count = mean_remote_token_count + local_step_count * shard.batch_token_count
    return Capacity(
        admitted_token_count=min(required_token_count, max_token_count, fleet.reserved_token_count),
        share_token_count=max_token_count,
        reserved_token_count=fleet.reserved_token_count,
        reserved_keyframe_bytes=fleet.reserved_keyframe_bytes,
        may_exceed_share=fleet.may_exceed_share,
        phone_token_count=MAX_PHONE_FRACTION * max_token_count,
        large_phone_token_count=MAX_LARGE_PHONE_FRACTION * max_token_count,
        gradient_token_count=fleet.token_fraction * fleet.gradient_token_count,
        active_phone_count=fleet.active_phone_count,
        keyframe_bytes_per_second=fleet.keyframe_bytes_per_second / fleet.shard_count,
    )
