"""The duration of rounds, from which hints follow, and how often the leader looks for new groups."""

MIN_POLL_SECONDS = 0.005
MAX_POLL_SECONDS = 0.1
POLLS_PER_ROUND = 25


class RoundPace:
    """Follows the duration of rounds, so that polling adds a fixed small fraction of one to the staleness."""

    def __init__(self, now: float) -> None:
        self._last_round_time = now
        self._last_round_seconds = 0.0

    def record_round(self, now: float) -> None:
        self._last_round_seconds = now - self._last_round_time
        self._last_round_time = now

    def get_round_seconds(self, now: float) -> float:
        """Return the duration of the last round, or the age of the open one if that is longer."""
        return max(self._last_round_seconds, now - self._last_round_time)

    def get_poll_seconds(self, now: float) -> float:
        return min(max(self.get_round_seconds(now) / POLLS_PER_ROUND, MIN_POLL_SECONDS), MAX_POLL_SECONDS)
