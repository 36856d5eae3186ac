"""Decides when a follower claims the log (journal/leader-election.md). No I/O."""

import random

from splittune.commitlog import LogTip

SILENCE_TIMEOUT_SECONDS = 2.0
GONE_TIMEOUT_SECONDS = 0.5
"""Applies instead if the last claimant is known not to lead."""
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
        """Others' claims since the log last grew. On a slow store, they could fence each other forever."""

    def record_answer(self) -> None:
        self._silent_seconds = 0.0
        self._failed_claim_count = 0

    def should_claim(self, tip: LogTip, own_address: str, now: float) -> bool:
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
            elif tip.address != own_address:
                self._failed_claim_count += 1
        doubling_count = min(max(self._failed_claim_count - 1, 0), MAX_TIMEOUT_DOUBLINGS)
        timeout_seconds = SILENCE_TIMEOUT_SECONDS * 2.0**doubling_count
        # `init` and operators' commands publish no address. The own one is that of a claim that has failed.
        if tip.address in ("", own_address, self.gone_address):
            timeout_seconds = GONE_TIMEOUT_SECONDS
        return self._silent_seconds > timeout_seconds * self._jitter_factor
