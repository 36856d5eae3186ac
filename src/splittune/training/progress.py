"""How far a run has come, from the plans that its phones have reported."""

from dataclasses import dataclass

from splittune.config.training import TrainingSettings

COOL_DOWN_FRACTION = 0.05
"""Tokens of the cool-down, as a fraction of those that were acknowledged before it."""


@dataclass(frozen=True, kw_only=True)
class RunProgress:
    reported_token_count: int = 0
    """Sum over phones of the larger of their planned and their acknowledged tokens."""
    acknowledged_token_count: int = 0
    phone_count: int = 0
    cool_down_start_token_count: int | None = None
    """`acknowledged_token_count` when the operator asked the run to finish."""
    is_cool_down_complete: bool = False
    """Whether the ledger has refused a step that would have exceeded the cool-down's tokens."""

    @property
    def remaining_token_count(self) -> int:
        return max(self.reported_token_count - self.acknowledged_token_count, 0)

    @property
    def cool_down_fraction(self) -> float:
        """The part of the cool-down that is done, from 0 to 1."""
        start_token_count = self.cool_down_start_token_count
        if start_token_count is None:
            return 0.0
        if start_token_count == 0 or self.is_cool_down_complete:
            return 1.0
        done_token_count = max(self.acknowledged_token_count - start_token_count, 0)
        return min(done_token_count / (COOL_DOWN_FRACTION * start_token_count), 1.0)

    def exceeds_cool_down(self, token_count: int) -> bool:
        """Return whether a step of `token_count` tokens exceeds the cool-down. Its first step never does."""
        start_token_count = self.cool_down_start_token_count
        if start_token_count is None:
            return False
        done_token_count = self.acknowledged_token_count - start_token_count
        is_too_large = done_token_count + token_count > COOL_DOWN_FRACTION * start_token_count
        return self.is_cool_down_complete or (done_token_count > 0 and is_too_large)

    @property
    def completed_fraction(self) -> float:
        """Of the reported tokens, so `planned_token_count` has no effect on it. It is 1 in a cool-down."""
        if self.cool_down_start_token_count is not None:
            return 1.0
        return min(self.acknowledged_token_count / max(self.reported_token_count, 1), 1.0)

    @property
    def is_cooled_down(self) -> bool:
        """Whether a cool-down was requested, and is done or has no planned tokens left."""
        if self.cool_down_start_token_count is None:
            return False
        return self.cool_down_fraction == 1 or self.remaining_token_count == 0


def estimate_run_length(settings: TrainingSettings, progress: RunProgress) -> int:
    """Return the expected tokens of the whole run, at least 1."""
    reported_token_count = max(progress.reported_token_count, progress.acknowledged_token_count)
    hinted_token_count = settings.planned_token_count or 0
    if reported_token_count == 0:
        return max(hinted_token_count, 1)
    # A hint that is too high loses its effect as the reported plans run out.
    max_token_count = reported_token_count + progress.remaining_token_count
    return max(reported_token_count, min(hinted_token_count, max_token_count))
