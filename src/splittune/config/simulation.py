"""Settings of simulated phones and of the local cluster."""

from dataclasses import dataclass
from typing import Literal

from splittune.config.validation import require_range

LinkName = Literal["none", "wifi", "4g", "3g", "mixed"]


@dataclass(frozen=True, kw_only=True)
class FleetSettings:
    phones: int | None = None
    """Number of phones. Default: one per user. Otherwise all messages are divided among the phones."""
    active_phones: int = 256
    """Phone processes that run at once. A phone that exits is replaced by the next one."""
    link: LinkName = "none"
    """Link profile of each phone."""
    mean_messages_per_phone: int | None = None
    """For load tests: each phone gets a log-normal number of messages with this mean, repeating the data."""
    epochs_per_launch: int | None = None
    """Epochs after which a phone exits and queues behind all others, so that its epochs are far apart."""
    dropout_fraction: float = 0.0
    """Share of phones that are killed once in the middle of a step, and queue to start again."""
    abandon_fraction: float = 0.0
    """Share of the killed phones that never return."""
    start_time: float | None = None
    """Unix time before which no phone sends a request, so that the first phones arrive in one second."""
    compute_slots: int | None = None
    """Phones that compute at once. Default: the usable cores."""

    def __post_init__(self) -> None:
        require_range(
            self,
            "phones",
            "active_phones",
            "mean_messages_per_phone",
            "epochs_per_launch",
            "compute_slots",
            minimum=1,
        )
        require_range(self, "dropout_fraction", "abandon_fraction", minimum=0, maximum=1)


@dataclass(frozen=True, kw_only=True)
class ClusterSettings:
    shards: int = 2
    """Shard processes that `simulate` starts."""
    aggregators: int = 2
    """Aggregator processes that `simulate` starts."""

    def __post_init__(self) -> None:
        require_range(self, "shards", "aggregators", minimum=1, maximum=256)
