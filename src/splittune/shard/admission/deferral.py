"""Limits the phones in all shards' queues, and spreads the returns of the others (journal/check-ins.md).

No I/O. A deferred phone leaves no entry, so one that never returns delays no other.
"""

import math
import random

MIN_HINT_SECONDS = 5.0
MAX_SPREAD_SECONDS = 3600.0
REFILL_SECONDS = 120.0
"""The fleet's count falls by at most the limit in this time. A lost shard's phones return meanwhile."""


class Deferrals:
    def __init__(self, fleet_limit: float, random_source: random.Random) -> None:
        self.max_phone_count = fleet_limit
        """Of this shard's queue, until the next renewal."""
        self._fleet_limit = fleet_limit
        self._random = random_source
        self._fleet_count = 0.0
        self._count_time = 0.0
        self._end_time = -math.inf
        """When all deferred phones will have returned."""
        self._phone_seconds = 1.0

    def record_counts(self, own_count: int, fleet_count: int, shard_count: int, now: float) -> None:
        """Take an equal part of the fleet's vacancies."""
        if math.isfinite(self._fleet_limit):
            decrease = self._fleet_limit * (now - self._count_time) / REFILL_SECONDS
            self._fleet_count, self._count_time = max(fleet_count, self._fleet_count - decrease), now
            self.max_phone_count = own_count + (self._fleet_limit - self._fleet_count) / shard_count

    def draw_hint(self, phone_seconds: float, now: float) -> float:
        """Deferred phones return about `phone_seconds` apart, and the last ones as densely as the first."""
        self._phone_seconds = phone_seconds
        self._end_time = min(max(self._end_time, now) + phone_seconds, now + MAX_SPREAD_SECONDS)
        return MIN_HINT_SECONDS + self._random.uniform(0.5, 1) * (self._end_time - now)

    def count_phones(self, now: float) -> int:
        """Estimate the deferred phones that have yet to return."""
        return math.ceil(max(self._end_time - now, 0) / self._phone_seconds)
