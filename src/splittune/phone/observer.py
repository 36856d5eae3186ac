"""How simulations and phones report progress. Phones import this module, so it needs no server library."""

from dataclasses import dataclass
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from splittune.evaluation.results import FederatedResults


@dataclass(frozen=True, kw_only=True)
class TrainingProgress:
    """Counts cover the whole run, also what was done before a resumption."""

    phone_count: int
    enrolled_phone_count: int
    active_phone_count: int
    round_count: int
    token_count: int
    planned_token_count: int
    loss: float | None
    """In nats per token, of the latest rounds, as the shards estimate it."""
    is_loss_current: bool
    body_bytes: int
    """Of all requests and replies, without headers."""
    uncompressed_bytes: int
    download_bytes: int
    """The one-time downloads of all enrolled phones, which `body_bytes` does not include."""
    refusal_counts: dict[str, int]
    paced_step_count: int
    """Times that a phone was told to wait because it was ahead of the others."""
    tokens_per_second: float | None
    """Over the last minute. None until it can be measured, as is `remaining_seconds`."""
    remaining_seconds: float | None
    federated: "FederatedResults"


class ProgressObserver:
    """Ignores all progress. Subclasses display it."""

    def report_task(self, task: str, fraction: float) -> None:
        """Called before training and after it, during calibration and evaluation for example."""

    def report_training(self, progress: TrainingProgress) -> None:
        """Called several times a second during training."""
