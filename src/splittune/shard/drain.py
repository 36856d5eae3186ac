"""Whether a shard is draining, and when it may exit. All times are on the monotonic clock."""

import math

EXIT_MARGIN_SECONDS = 0.7
"""This long after its stop timeout, the process ends, even if a pass or a store call has not returned."""
DRAIN_GRACE_SECONDS = 10.0
"""How long a drained shard still answers `join`, since its phones may know no other shard."""
MAX_AWAITED_HINT_SECONDS = 120.0
"""A phone with a longer hint ends its session, and later starts from the bundle's list of shards."""


class DrainState:
    def __init__(self) -> None:
        self.is_draining = False
        self._stop_deadline: float | None = None
        self._last_phone_time = -math.inf
        """When a phone was last served, or when the last one with a hint is due to return."""

    def start_drain(self) -> None:
        self.is_draining = True

    def request_stop(self, deadline: float) -> None:
        """Drain with no grace period, and at most until `deadline`."""
        self.is_draining = True
        self._stop_deadline = deadline

    def record_hint(self, hint_seconds: float, now: float) -> None:
        if hint_seconds <= MAX_AWAITED_HINT_SECONDS:
            self._last_phone_time = max(self._last_phone_time, now + hint_seconds)

    def poll_exit(self, has_attempts: bool, now: float) -> bool:
        """Return whether the shard exits now. The caller polls this for the shard's whole life."""
        if self._stop_deadline is not None:
            return not has_attempts or now > self._stop_deadline
        if has_attempts or not self.is_draining:
            self._last_phone_time = max(self._last_phone_time, now)
        return now > self._last_phone_time + DRAIN_GRACE_SECONDS
