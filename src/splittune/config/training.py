"""Settings of the optimizer and of the aggregation rounds."""

from dataclasses import dataclass, field

from splittune.config.differential_privacy import DifferentialPrivacySettings
from splittune.config.validation import require_range

NOMINAL_STEP_TOKEN_COUNT = 1024


@dataclass(frozen=True, kw_only=True)
class ClipNorms:
    """An update of each stream is clipped to this norm times the square root of its tokens."""

    phone: float
    shard: float


@dataclass(frozen=True, kw_only=True)
class TrainingSettings:
    epochs: int = 3
    """Passes of each phone over its samples."""
    planned_token_count: int | None = None
    """A hint of all phones' tokens over all epochs, which raises the limits while few phones have joined."""
    active_phone_limit: int = 5000
    """Limit on the phones with an admitted step, summed over all shards."""
    pace_phones: bool | None = None
    """Unless false, serve phones in proportion to their remaining tokens, so that they finish together."""
    learning_rate: float | None = None
    """Peak RMS change of the adapters in a large round, at the default `lora_rank` and `lora_alpha`.

    By default it follows the model and the text (docs/reference/accuracy.md).
    """
    weight_decay: float | None = None
    """An epoch at the peak learning rate multiplies the adapters by `exp(-weight_decay)`.

    By default at least 0.3, and more for many epochs of little text. It is in proportion less for a
    `learning_rate` below its default, and 0 with an initial adapter that fits the text.
    """
    round_token_count: int | None = None
    """Tokens that close a round of the shard stream."""
    phone_round_token_count: int | None = None
    """Tokens that close a round of the phone stream."""
    round_timeout_seconds: float = 60.0
    """A round that is not full closes this long after its first update.

    In a private run, it closes at most this long after the latest step.
    """
    computing_token_count: int | None = None
    """Fleet-wide limit on tokens in gradient passes or commits. Default: twice a set `round_token_count`."""
    in_flight_token_count: int | None = None
    """Fleet-wide limit on tokens of admitted steps. Default: twice a set `phone_round_token_count`."""
    max_gradient_norm: float = 0.5
    """A round's mean gradient is clipped to this norm."""
    differential_privacy: DifferentialPrivacySettings = field(default_factory=DifferentialPrivacySettings)

    def __post_init__(self) -> None:
        require_range(self, "epochs", minimum=1, maximum=1000)
        require_range(self, "planned_token_count", "active_phone_limit", minimum=1)
        require_range(self, "round_token_count", "in_flight_token_count", minimum=1)
        require_range(self, "phone_round_token_count", "computing_token_count", minimum=1)
        require_range(self, "learning_rate", minimum=1e-9, maximum=1)
        require_range(self, "weight_decay", minimum=0, maximum=100)
        require_range(self, "round_timeout_seconds", "max_gradient_norm", minimum=1e-3)
