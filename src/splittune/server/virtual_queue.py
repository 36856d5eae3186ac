"""Retry hints that spread refused phones over future capacity, in constant memory."""

import math

MIN_HINT_SECONDS = 0.05
MAX_HINT_SECONDS = 300.0


class VirtualQueue:
    """The amount of refused work that has yet to return. It drains at the rate of the latest refusal.

    The state is an amount and not a time, so a corrected rate applies at once to all later hints.
    A hint that was given cannot be corrected, so the longest one grows from `initial_max_hint_seconds` with
    the time for which the queue has held work.
    """

    def __init__(self, initial_max_hint_seconds: float = MAX_HINT_SECONDS) -> None:
        self._initial_max_hint_seconds = initial_max_hint_seconds
        self._occupied_since = self._occupied_until = -math.inf
        self._backlog = 0.0
        self._updated_at = 0.0

    def schedule_retry(self, amount: float, amount_per_second: float, now: float) -> float:
        """Append `amount` and return the seconds until it and everything before it have drained."""
        drained = max(now - self._updated_at, 0.0) * amount_per_second
        hint_seconds = (max(self._backlog - drained, 0.0) + amount) / amount_per_second
        if now > self._occupied_until:
            self._occupied_since = now
        trusted_seconds = max(
            now - self._occupied_since, self._initial_max_hint_seconds, amount / amount_per_second
        )
        max_hint_seconds = min(trusted_seconds, MAX_HINT_SECONDS)
        if hint_seconds > max_hint_seconds:
            # Wrap into the upper half of the range. Clamping would send a burst back together.
            hint_seconds = max_hint_seconds / 2 + hint_seconds % (max_hint_seconds / 2)
        self._occupied_until = max(self._occupied_until, now + hint_seconds)
        self._backlog = hint_seconds * amount_per_second
        self._updated_at = now
        return max(hint_seconds, MIN_HINT_SECONDS)
