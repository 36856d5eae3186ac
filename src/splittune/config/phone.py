"""Settings of a phone."""

from dataclasses import dataclass

from splittune.config.evaluation import PhoneRole
from splittune.config.validation import require_range
from splittune.errors import ConfigurationError

MAX_PIPELINE_DEPTH = 8


@dataclass(frozen=True, kw_only=True)
class PhoneSettings:
    pipeline_depth: int = MAX_PIPELINE_DEPTH
    """Limit on steps in flight. A phone adds a step only when its processor or uplink would be idle."""
    pass_budget_bytes: int = 256 * 2**20
    """Memory for forward passes that await their gradient. Two passes are allowed even if they exceed it."""
    reference_budget_bytes: int = 2 * 2**30
    """Storage for references."""
    offline_timeout_seconds: float = 600.0
    """Time for which a phone retries requests that get no valid reply. It resumes when started again."""
    max_wait_seconds: float = 60.0
    """Longest hint that a session sleeps for. A longer one ends it, as does a pause unless this is `inf`."""
    epoch_interval_seconds: float = 43_200.0
    """Time between a message's epochs in `run_phone_session`, so one a night. 0 trains them all at once."""
    role: PhoneRole = "auto"
    """Whether the phone trains or evaluates. With `auto`, the server decides. Read at enrolment only."""

    def __post_init__(self) -> None:
        require_range(self, "pipeline_depth", minimum=1, maximum=MAX_PIPELINE_DEPTH)
        require_range(
            self,
            "pass_budget_bytes",
            "reference_budget_bytes",
            "offline_timeout_seconds",
            "epoch_interval_seconds",
            minimum=0,
        )
        if not self.max_wait_seconds >= 0:
            raise ConfigurationError(f"max_wait_seconds is {self.max_wait_seconds}; it must be at least 0")
