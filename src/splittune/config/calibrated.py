"""Settings of the `calibrated` codec."""

import math
from dataclasses import dataclass

from splittune.config.validation import require_range

ADAPTER_GRADIENT_NOISE_RATIO = 0.3
"""Energy of the coding noise of the phone's adapter gradient, over that of the gradient."""
_MAX_UNSCALED_HIDDEN_SIZE = 1024
_MIN_UNSCALED_EPOCH_COUNT = 5


def compute_width_factor(hidden_size: int) -> float:
    """Return the factor on noise energies. The bytes that it takes to halve them grow with `hidden_size`."""
    return max(hidden_size / _MAX_UNSCALED_HIDDEN_SIZE, 1)


@dataclass(frozen=True, kw_only=True)
class CalibratedSettings:
    """Noise targets, which protect accuracy. Lower values cost traffic. The error bound holds regardless.

    Above a hidden size of 1,024, the noise energy of the cut activation and of all gradients grows in
    proportion to the hidden size. Below 5 epochs, that of the cut gradient falls in proportion to the epochs.
    """

    activation_noise_nats: float = 0.01
    """Estimated rise of the loss, per token, that the cut activation's error may cause in the last epoch."""
    first_epoch_noise_nats: float = 0.04
    """Replaces it in the first of 5 or more epochs. The target falls by the same factor in each epoch."""
    final_hidden_noise: float = 0.4
    """Relative weighted error of the final hidden state. The shard cancels it in the head gradient."""
    head_gradient_noise: float = 0.1
    """Relative weighted noise of the head gradient. One draw serves all visits of a batch."""
    cut_gradient_noise: float = 1.2
    """Relative weighted noise of the cut gradient. It is drawn afresh in every step."""
    calibration_file: str | None = None
    """Public UTF-8 text, one message a line. By default the base model generates the calibration text."""

    def __post_init__(self) -> None:
        require_range(self, "activation_noise_nats", "first_epoch_noise_nats", minimum=1e-6, maximum=1)
        require_range(self, "final_hidden_noise", minimum=0.001, maximum=0.7)
        require_range(self, "head_gradient_noise", "cut_gradient_noise", minimum=0.01, maximum=10)

    def compute_activation_noise_nats(self, epoch_index: int, epoch_count: int) -> float:
        """Early epochs are coarser, because their precision is lost to the adapters' change."""
        remaining_fraction = max(epoch_count - 1 - epoch_index, 0) / (
            max(epoch_count, _MIN_UNSCALED_EPOCH_COUNT) - 1
        )
        epoch_factor = (self.first_epoch_noise_nats / self.activation_noise_nats) ** remaining_fraction
        return self.activation_noise_nats * epoch_factor

    def compute_cut_gradient_noise(self, epoch_count: int) -> float:
        """The noise averages out over the visits of a batch, so a run of few epochs needs less of it."""
        return self.cut_gradient_noise * math.sqrt(min(epoch_count / _MIN_UNSCALED_EPOCH_COUNT, 1))
