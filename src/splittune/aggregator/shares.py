"""Divides fleet-wide limits among shards (journal/fleet-shares.md). No I/O."""

import collections
import statistics
from collections.abc import Mapping
from typing import Generic, TypeVar

from splittune.protocol.aggregation import Demand

MAX_SHARE_RATIO = 3
"""Of one shard's load to the median, so that a phone's wrong report cannot stop the other shards."""
IDLE_SHARE_FRACTION = 0.1
"""This part of a limit is divided equally, so that an idle shard can admit its first step."""
TURN_SECONDS = 0.5
"""A shard keeps its turn until it is this far ahead, since each change leaves a step's share unused."""
KEYFRAME_WINDOW_SECONDS = 10.0


Key = TypeVar("Key")
"""Names a shard, or a shard's part in one run."""


def compute_fractions(loads: Mapping[Key, float]) -> dict[Key, float]:
    """Return shares in proportion to the loads, with which all shards finish together."""
    positive_loads = [load for load in loads.values() if load > 0]
    if not positive_loads:
        return {shard_id: 1 / len(loads) for shard_id in loads}
    max_load = MAX_SHARE_RATIO * statistics.median_low(positive_loads)
    total_load = sum(min(load, max_load) for load in positive_loads)
    return {
        shard_id: (1 - IDLE_SHARE_FRACTION) * min(load, max_load) / total_load
        + IDLE_SHARE_FRACTION / len(loads)
        for shard_id, load in loads.items()
    }


class SharedLimit(Generic[Key]):
    """One limit on the sum over all shards.

    Invariant: a grant rises only into what no other shard may be using. A shard may use its previous grant
    until its next renewal reports the new one, and its admitted steps until they end.
    """

    def __init__(self) -> None:
        self._limit = 0
        self._targets: dict[Key, int] = {}
        self._held_counts: dict[Key, int] = {}
        self._held_total = 0
        self._virtual_times: dict[Key, float] = {}
        """The integral over time of what each shard has held, divided by its fraction."""

    def plan_targets(
        self,
        limit: int,
        demands: Mapping[Key, Demand],
        fractions: Mapping[Key, float],
        elapsed_seconds: float,
        *,
        allows_oversized_step: bool = True,
    ) -> None:
        """Give each shard one whole step, and divide the rest by `fractions`.

        If the steps exceed `limit`, shards take turns in the order of start-time fair queuing. With
        `allows_oversized_step`, the first in that order gets its step even if that exceeds `limit`.
        """
        order = self._rank_shards(demands, fractions, elapsed_seconds)
        steps: dict[Key, int] = {}
        remaining_count = limit
        for shard_id in order:
            step_size = demands[shard_id].step_size
            if step_size > remaining_count and (any(steps.values()) or not allows_oversized_step):
                break
            steps[shard_id] = step_size
            remaining_count -= step_size
        self._limit = max(limit, sum(steps.values()))
        spare_count = max(remaining_count, 0)
        total_fraction = sum(fractions[shard_id] for shard_id in steps)
        self._targets = {
            shard_id: step_size + int(spare_count * fractions[shard_id] / total_fraction + 1e-6)
            for shard_id, step_size in steps.items()
        }
        # Rounding down leaves less than one unit for each shard.
        for shard_id in list(steps)[: max(self._limit - sum(self._targets.values()), 0)]:
            self._targets[shard_id] += 1

    def grant_share(self, shard_id: Key, demand: Demand) -> int:
        self.record_holding(shard_id, 0)
        granted_count = max(min(self._targets.get(shard_id, 0), self._limit - self._held_total), 0)
        if demand.max_count is not None:
            granted_count = min(granted_count, demand.max_count)
        self.record_holding(shard_id, max(demand.held_count, granted_count))
        return granted_count

    def lower_limit(self, count: int) -> None:
        """Applies until the next plan."""
        self._limit -= count

    def record_holding(self, shard_id: Key, held_count: int) -> None:
        self._held_total += held_count - self._held_counts.get(shard_id, 0)
        self._held_counts[shard_id] = held_count

    def remove_shard(self, shard_id: Key) -> int:
        """Return what the shard held."""
        held_count = self._held_counts.pop(shard_id, 0)
        self._held_total -= held_count
        return held_count

    def _rank_shards(
        self, demands: Mapping[Key, Demand], fractions: Mapping[Key, float], elapsed_seconds: float
    ) -> list[Key]:
        times = {
            shard_id: self._virtual_times.get(shard_id, 0.0)
            + elapsed_seconds * self._held_counts.get(shard_id, 0) / fractions[shard_id]
            for shard_id in demands
        }
        # Time without demand earns no credit, and a share that nobody else needed costs none.
        start_time = min((times[key] for key, demand in demands.items() if demand.is_active), default=0.0)
        self._virtual_times = {
            key: times[key] - start_time if demand.is_active else 0.0 for key, demand in demands.items()
        }

        def rank_shard(shard_id: Key) -> tuple[bool, bool, float]:
            demand = demands[shard_id]
            has_turn = self._targets.get(shard_id, 0) >= demand.step_size
            bonus = has_turn * TURN_SECONDS * demand.step_size * len(demands)
            return not demand.is_active, not demand.step_size, self._virtual_times[shard_id] - bonus

        return sorted(demands, key=rank_shard)


class KeyframeBucket:
    """A token bucket of `KEYFRAME_WINDOW_SECONDS` of the rate, which also bounds each sliding window.

    Bytes are debited when they have arrived, so those beyond their estimates become a debt that delays
    later steps until it is repaid.
    """

    def __init__(self) -> None:
        self._debit_bytes = 0.0
        self._refill_time = 0.0
        self._records: collections.deque[tuple[float, int]] = collections.deque()
        self._window_bytes = 0

    def record_bytes(self, byte_count: int, now: float) -> None:
        """Call `count_used_bytes` first, so that the time before `now` does not repay these bytes."""
        if byte_count:
            self._debit_bytes += byte_count
            self._window_bytes += byte_count
            self._records.append((now, byte_count))

    def count_used_bytes(self, bytes_per_second: float, now: float) -> int:
        """Refill the bucket, and return how much it lacks."""
        self._debit_bytes = max(self._debit_bytes - bytes_per_second * (now - self._refill_time), 0.0)
        self._refill_time = now
        while self._records and self._records[0][0] < now - KEYFRAME_WINDOW_SECONDS:
            self._window_bytes -= self._records.popleft()[1]
        return max(round(self._debit_bytes), self._window_bytes)
