"""Settings of user-level differential privacy."""

from dataclasses import dataclass

from splittune.config.validation import require_range


@dataclass(frozen=True, kw_only=True)
class DifferentialPrivacySettings:
    epsilon: float | None = None
    """Turns on differential privacy, with this limit on what all versions together reveal about one phone.

    It is off by default because the noise does not shrink with the fleet: at epsilon 10, 300 phones keep a
    quarter of the loss reduction. Turn it on with 10,000 phones or more (journal/differential-privacy.md).
    """
    delta: float = 1e-6
    """The second parameter of the guarantee. Keep it well below 1 divided by the number of phones."""
    max_phone_token_count: int = 24_576
    """Tokens that one phone may train on over all epochs. The noise grows with its square root."""
    round_count: int = 100
    """Planned rounds of the whole run, unless `round_token_count` is set. It does not affect `epsilon`."""
    clip_norm: float = 0.1
    """An update is clipped to this norm times the square root of its tokens. The default clips nearly all."""

    def __post_init__(self) -> None:
        require_range(self, "epsilon", minimum=0.01, maximum=1000)
        require_range(self, "delta", minimum=1e-12, maximum=0.01)
        require_range(self, "max_phone_token_count", minimum=2, maximum=2**31 - 1)
        require_range(self, "round_count", minimum=1)
        require_range(self, "clip_norm", minimum=1e-6, maximum=1e6)

    @property
    def is_enabled(self) -> bool:
        return self.epsilon is not None
