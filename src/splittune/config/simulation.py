"""Settings of simulated phones and of the local cluster."""

from dataclasses import dataclass
from typing import Literal

from splittune.config.validation import require_range

LinkName = Literal["none", "wifi", "4g", "3g", "mixed"]
DEFAULT_SHARD_COUNT = 2


@dataclass(frozen=True, kw_only=True)
class FleetSettings:
    phones: int | None = None
    """Number of phones. Default: one per user. Otherwise all messages are divided among the phones."""
    active_phones: int = 256
    """Training phones that are in a session at once, each in one process."""
    arrivals: Literal["steered", "unsteered", "nightly"] = "steered"
    """`steered` phones leave when deferred, and return when told. `unsteered` ones stay until they finish.

    `nightly` ones train one epoch a night, and the nights of the locales are spread over a simulated day.
    """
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
    killed_session_fraction: float = 0.0
    """Share of all sessions that are killed in the middle of a step. The phone queues to start again."""
    steps_per_session: int | None = None
    """Saved steps after which the phone stops its session, and queues behind all others."""
    nights: int = 1
    """Sessions over which a phone's messages appear."""
    replaced_text_fraction: float = 0.2
    """Share of a phone's messages that are deleted between two of its `nights`, and replaced by new ones."""
    harmful_fraction: float = 0.0
    """Share of phones that send valid but harmful updates, for benchmarks."""
    harm: Literal["garbage", "flipped", "scaled"] = "garbage"
    """Those phones train on random tokens, multiply their gradients by -1, or multiply them by 100."""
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
            "steps_per_session",
            "nights",
            "compute_slots",
            minimum=1,
        )
        require_range(self, "dropout_fraction", "abandon_fraction", minimum=0, maximum=1)
        require_range(self, "replaced_text_fraction", "harmful_fraction", minimum=0, maximum=1)
        require_range(self, "killed_session_fraction", minimum=0, maximum=0.9)


@dataclass(frozen=True, kw_only=True)
class ClusterSettings:
    shards: int | None = None
    """Shard processes that `simulate` starts. Default: 2, or up to one per 4 cores if steps are tiny."""
    aggregators: int = 2
    """Aggregator processes that `simulate` starts."""
    evaluating_phones: int | None = None
    """Held-out users that `simulate` runs as evaluating phones.

    Default: as many as evaluate 0.35% of the trained tokens, or none if those are too few to form a group.
    """
    estimate_planned_tokens: bool = True
    """If `training.planned_token_count` is not set, `simulate` sets it from the data."""
    stall_timeout_seconds: float = 600.0
    """`simulate` fails if no step is acknowledged for this long, unless the run is paused."""

    def __post_init__(self) -> None:
        require_range(self, "shards", "aggregators", minimum=1, maximum=256)
        require_range(self, "stall_timeout_seconds", minimum=1)
