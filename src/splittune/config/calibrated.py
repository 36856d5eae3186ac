"""Settings of the `calibrated` codec."""

import math
from dataclasses import dataclass

from splittune.config.validation import require_range

_MAX_UNSCALED_HIDDEN_SIZE = 1024
_MIN_UNSCALED_EPOCH_COUNT = 5


def compute_width_factor(hidden_size: int) -> float:
    """Return 1 up to a `hidden_size` of 1,024, and a proportional factor above it."""
    return max(hidden_size / _MAX_UNSCALED_HIDDEN_SIZE, 1)


@dataclass(frozen=True, kw_only=True)
class CalibratedSettings:
    """Noise targets, which protect accuracy. Lower values cost traffic. The error bound holds regardless.

    Above a hidden size of 1,024, a small run has as little as half of the tensors' noise energy, and a
    data-rich run a quarter. Below 5 epochs, that of the cut gradient falls in proportion to the epochs.
    """

    activation_noise_nats: float = 0.0025
    """Estimated rise of the loss, per token, from the cut activation's error at the end of the run."""
    first_epoch_noise_nats: float = 0.01
    """The same estimate at the start of the run. It falls geometrically to `activation_noise_nats`."""
    final_hidden_noise: float = 0.55
    """Relative weighted error of the final hidden state. The shard cancels it in the head gradient."""
    head_gradient_noise: float = 0.08
    """Relative weighted noise of the head gradient. One draw serves all visits of a batch."""
    cut_gradient_noise: float = 0.6
    """Relative weighted noise of the cut gradient. It is drawn afresh in every step."""
    adapter_gradient_noise: float = 0.06
    """Relative noise of a phone's adapter gradient over 1,024 tokens. Smaller updates get more."""
    adapter_weight_error: float = 0.04
    """Relative error of each adapter matrix that phones receive."""
    data_rich_noise_factor: float = 6.0
    """Factor on the gradients' noise energy from 180 tokens an epoch for each adapter weight on."""
    data_rich_phone_fraction: float = 1.0
    """The lowest fraction of the steps that train the phone's adapters. Only a very large run reaches it.

    0.25 saves three quarters of the cut gradients, the phone updates and the phones' backward passes. It is
    off because it cost 0.5% of perplexity (journal/phone-step-sampling.md). Use it where bytes or battery
    matter more.
    """
    assumed_tokens_per_weight: float | None = None
    """Replaces the run's own size in these two rules, to measure a large run's traffic in a small one.

    A value above the true size costs accuracy.
    """
    predicts_rows: bool = True
    """Predict a first visit's uplink tensors from the phone's earlier batches (journal/row-prediction.md).

    It halves those tensors for a phone with 500 full samples, which then holds up to 30 MB more in memory.
    Frame sizes then depend more on the text.
    """
    calibration_file: str | None = None
    """Public UTF-8 text, one message a line. By default the base model generates the calibration text."""

    def __post_init__(self) -> None:
        require_range(self, "activation_noise_nats", "first_epoch_noise_nats", minimum=1e-6, maximum=1)
        require_range(self, "final_hidden_noise", minimum=0.001, maximum=0.7)
        require_range(self, "head_gradient_noise", "cut_gradient_noise", minimum=0.01, maximum=10)
        require_range(self, "adapter_gradient_noise", "adapter_weight_error", minimum=0.002, maximum=1)
        require_range(self, "data_rich_noise_factor", minimum=1, maximum=100)
        require_range(self, "data_rich_phone_fraction", minimum=0.01, maximum=1)
        require_range(self, "assumed_tokens_per_weight", minimum=0)

    def compute_activation_noise_nats(self, run_progress: float) -> float:
        """Early steps are coarser, because later training corrects their effect on the adapters."""
        final_factor = self.activation_noise_nats / self.first_epoch_noise_nats
        return self.first_epoch_noise_nats * final_factor**run_progress

    def compute_cut_gradient_noise(self, epoch_count: int) -> float:
        """The noise averages out over the visits of a batch, so a run of few epochs needs less of it."""
        return self.cut_gradient_noise * math.sqrt(min(epoch_count / _MIN_UNSCALED_EPOCH_COUNT, 1))
