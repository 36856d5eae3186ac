"""The duration of rounds, from which hints follow."""


class RoundPace:
    def __init__(self, now: float) -> None:
        self._last_round_time = now
        self._last_round_seconds = 0.0

    def record_round(self, now: float) -> None:
        self._last_round_seconds = now - self._last_round_time
        self._last_round_time = now

    def get_round_seconds(self, now: float) -> float:
        """Return the duration of the last round, or the age of the open one if that is longer."""
        return max(self._last_round_seconds, now - self._last_round_time)
