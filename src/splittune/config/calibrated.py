"""Settings of the `calibrated` codec."""

from dataclasses import dataclass

from splittune.config.validation import require_range


@dataclass(frozen=True, kw_only=True)
class CalibratedSettings:
    """Noise targets, which protect accuracy. Lower values cost traffic. The error bound holds regardless."""

    activation_noise_nats: float = 0.008
    """Estimated rise of the loss, per token, that the error of the cut activation may cause."""
    first_epoch_noise_nats: float = 0.02
    """Replaces it in the first of several epochs, where precision is soon lost to the adapters' change."""
    final_hidden_noise: float = 0.5
    """Relative weighted error of the final hidden state. The shard cancels it in the head gradient."""
    head_gradient_noise: float = 0.2
    """Relative weighted noise of the head gradient. One draw serves all visits of a batch."""
    cut_gradient_noise: float = 1.5
    """Relative weighted noise of the cut gradient. It is drawn afresh in every step."""
    calibration_file: str | None = None
    """Public UTF-8 text, one message a line. By default the base model generates the calibration text."""

    def __post_init__(self) -> None:
        require_range(self, "activation_noise_nats", "first_epoch_noise_nats", minimum=1e-6, maximum=1)
        require_range(self, "final_hidden_noise", minimum=0.001, maximum=0.7)
        require_range(self, "head_gradient_noise", "cut_gradient_noise", minimum=0.01, maximum=10)
