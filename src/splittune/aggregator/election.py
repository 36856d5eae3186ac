"""Decides when a follower claims the log (journal/leader-election.md). No I/O."""

import random

from splittune.commitlog import LogTip

SILENCE_TIMEOUT_SECONDS = 2.0
GONE_TIMEOUT_SECONDS = 0.5
"""Applies instead while the leader's port refuses connections."""
MAX_JITTER_FRACTION = 0.25
MAX_CLOCK_STEP_SECONDS = 0.5
"""A longer gap between two observations counts as this long: this process or the store was slow."""
MAX_TIMEOUT_DOUBLINGS = 3


class FailureDetector:
    """A leader has failed once it has neither answered this follower nor extended the log for a while.

    So a follower that cannot reach a leader which serves others leaves it alone. A wrong decision costs
    only time, since a claim fences the previous leader.
    """

    def __init__(self, random_source: random.Random) -> None:
        self.gone_address = ""
        """The last address at which no process listened."""
        self._random = random_source
        self._tip: LogTip | None = None
        self._observation_time = 0.0
        self._silent_seconds = 0.0
        self._jitter_factor = 1.0
        self._failed_claim_count = 0
        """Claims since the log last grew. On a slow store, they would otherwise fence each other forever."""

    def record_answer(self) -> None:
        self._silent_seconds = 0.0
        self._failed_claim_count = 0

    def should_claim(self, tip: LogTip, now: float) -> bool:
        """Call it after each successful read of the log."""
        previous, self._tip = self._tip, tip
        step_seconds, self._observation_time = now - self._observation_time, now
        if previous == tip:
            self._silent_seconds += min(step_seconds, MAX_CLOCK_STEP_SECONDS)
        else:
            self._silent_seconds = 0.0
            self._jitter_factor = 1 + self._random.uniform(0, MAX_JITTER_FRACTION)
            if previous is None or previous.index != tip.index:
                self._failed_claim_count = 0
            else:
                self._failed_claim_count += 1
        # `init` and commands of operators publish no address.
        is_gone = tip.address in ("", self.gone_address)
        timeout_seconds = GONE_TIMEOUT_SECONDS if is_gone else SILENCE_TIMEOUT_SECONDS
        doubling_count = min(max(self._failed_claim_count - 1, 0), MAX_TIMEOUT_DOUBLINGS)
        return bool(self._silent_seconds > timeout_seconds * self._jitter_factor * 2**doubling_count)
