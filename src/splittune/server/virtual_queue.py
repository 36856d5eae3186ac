"""Retry hints that spread refused phones over future capacity, in constant memory."""

MIN_HINT_SECONDS = 0.05
MAX_HINT_SECONDS = 300.0


class VirtualQueue:
    """The amount of refused work that has yet to return. It drains at the rate of the latest refusal.

    The state is an amount and not a time, so a corrected rate applies at once to all later hints.
    """

    def __init__(self) -> None:
        self._backlog = 0.0
        self._updated_at = 0.0

    def schedule_retry(self, amount: float, amount_per_second: float, now: float) -> float:
        """Append `amount` and return the seconds until it and everything before it have drained."""
        drained = max(now - self._updated_at, 0.0) * amount_per_second
        hint_seconds = (max(self._backlog - drained, 0.0) + amount) / amount_per_second
        if hint_seconds > MAX_HINT_SECONDS:
            # Wrap into the upper half of the range. Clamping would send a burst back together.
            hint_seconds = MAX_HINT_SECONDS / 2 + hint_seconds % (MAX_HINT_SECONDS / 2)
        self._backlog = hint_seconds * amount_per_second
        self._updated_at = now
        return max(hint_seconds, MIN_HINT_SECONDS)
