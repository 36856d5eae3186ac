"""Decides when a follower claims the log (journal/leader-election.md). No I/O."""

import random

from splittune.commitlog import LogTip

SILENCE_TIMEOUT_SECONDS = 2.0
GONE_TIMEOUT_SECONDS = 0.5
"""Applies instead if the last claimant is known not to lead."""
COMMAND_CLAIM_TIMEOUT_SECONDS = 3.5
"""A command answers no probe, and needs about seven round trips to the store for its first entry."""
MAX_JITTER_FRACTION = 0.25
MAX_CLOCK_STEP_SECONDS = 0.5
"""A longer gap between two observations counts as this long: this process or the store was slow."""
MAX_TIMEOUT_DOUBLINGS = 3
STABLE_TERM_SECONDS = 10.0


class FailureDetector:
    """A leader has failed once it has neither answered this follower nor extended the log for a while.

    It has also failed if no shard has reached it for as long, although one has reached this follower.
    So a follower or a shard that cannot reach a leader which serves others does not depose it. A wrong
    decision costs only time, since a claim fences the previous leader.
    """

    def __init__(self, random_source: random.Random) -> None:
        self.gone_address = ""
        """The last address at which no process listened."""
        self._random = random_source
        self._tip: LogTip | None = None
        self._observation_time = 0.0
        self._silent_seconds = 0.0
        self._unheard_seconds = 0.0
        """The end of `_silent_seconds`, in which the leader has not even sent a heartbeat."""
        self._isolated_seconds = 0.0
        self._jitter_factor = 1.0
        self._failed_claim_count = 0
        """Others' claims since the log last grew. On a slow store, they could fence each other forever."""
        self._epoch_time = 0.0
        self._claim_seconds = 0.0
        """From the last claim to its first entry. Each later entry takes less."""
        self._deposed_command_count = 0
        """Since a command last committed an entry. One with a slow path to the store claims again."""
        self._short_term_count = 0
        """Consecutive leaders that were deposed early. The load that slowed one also meets the next."""

    def record_heartbeat(self) -> None:
        """The leader's event loop runs, so the leader may only be overloaded."""
        self._unheard_seconds = 0.0

    def record_answer(self, isolated_seconds: float = 0.0) -> None:
        """`isolated_seconds` runs from the leader's last contact with any shard to a shard's probe here."""
        self._silent_seconds = self._unheard_seconds = 0.0
        self._isolated_seconds = isolated_seconds
        self._failed_claim_count = 0

    def should_claim(self, tip: LogTip, own_address: str, now: float) -> bool:
        """Call it after each successful read of the log, from the store or the leader."""
        if not self._silent_seconds and now > self._epoch_time + STABLE_TERM_SECONDS:
            self._short_term_count = 0
        previous, self._tip = self._tip, tip
        step_seconds, self._observation_time = now - self._observation_time, now
        if previous == tip:
            self._silent_seconds += min(step_seconds, MAX_CLOCK_STEP_SECONDS)
            self._unheard_seconds += min(step_seconds, MAX_CLOCK_STEP_SECONDS)
        else:
            self._silent_seconds = self._unheard_seconds = 0.0
            self._jitter_factor = 1 + self._random.uniform(0, MAX_JITTER_FRACTION)
            if previous is None or previous.epoch != tip.epoch:
                was_deposed = previous is not None and previous.address not in ("", self.gone_address)
                self._short_term_count = self._short_term_count + 1 if was_deposed else 0
                self._epoch_time, self._isolated_seconds, self._claim_seconds = now, 0.0, 0.0
            elif not previous.has_entry:
                self._claim_seconds = min(now - self._epoch_time, COMMAND_CLAIM_TIMEOUT_SECONDS)
            if previous is None or previous.index != tip.index:
                self._failed_claim_count = 0
            elif tip.address != own_address:
                self._failed_claim_count += 1
        doubling_count = min(
            max(self._failed_claim_count - 1, self._short_term_count - 2, 0), MAX_TIMEOUT_DOUBLINGS
        )
        timeout_seconds = SILENCE_TIMEOUT_SECONDS * 2.0**doubling_count
        # `init` and operators' commands publish no address. The own one is that of a claim that has failed.
        if tip.address in ("", own_address, self.gone_address):
            timeout_seconds = GONE_TIMEOUT_SECONDS
        if not tip.address:
            self._deposed_command_count *= not tip.has_entry
            claim_timeout_seconds = COMMAND_CLAIM_TIMEOUT_SECONDS * 2**self._deposed_command_count
            command_seconds = self._claim_seconds if tip.has_entry else claim_timeout_seconds
            timeout_seconds = max(timeout_seconds, command_seconds)
        # One answer justifies one claim, which may fail. Probes come only once a second, so need no jitter.
        is_isolated, self._isolated_seconds = self._isolated_seconds > timeout_seconds, 0.0
        is_silent = self._silent_seconds > timeout_seconds * self._jitter_factor
        if tip.address and self._failed_claim_count <= 1:
            is_silent |= self._unheard_seconds > SILENCE_TIMEOUT_SECONDS * self._jitter_factor
        if is_silent and not (tip.address or tip.has_entry):
            self._deposed_command_count = min(self._deposed_command_count + 1, MAX_TIMEOUT_DOUBLINGS)
        return is_isolated or is_silent
