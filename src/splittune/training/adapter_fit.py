"""How much an initial adapter's loss on a run's text can fall (journal/bugs/initial-adapter-undertrains.md).

The estimate uses only a stream's own gradients. All losses are in nats for each token.
"""

from dataclasses import dataclass

SCALE_ROUND_COUNT = 6
"""The first rounds, in which the weights are still close to the initial ones."""
SCALE_FRACTION = 0.2
"""The first-order gain of shrinking every matrix by this fraction counts as attainable."""
MEMORIZED_SCALE_FRACTION = 0.02
"""A negative slope shows that the weights were fitted to this text, so it discounts the steps' gain."""


@dataclass(frozen=True, kw_only=True)
class AdapterFit:
    scale_slope: float = 0.0
    """The loss's derivative by the weights' scale. It is large if they were fitted to other text."""
    step_gain: float = 0.0
    """What the stream's steps have gained on the text of the following rounds."""
    peak_step_gain: float = 0.0
    """Long steps lose to their noise until the rate decays, so the sum itself falls again."""

    @property
    def excess_loss(self) -> float:
        fraction = SCALE_FRACTION if self.scale_slope > 0 else MEMORIZED_SCALE_FRACTION
        return max(fraction * self.scale_slope + self.peak_step_gain, 0.0)

    def add_round(
        self, round_index: float, scale_slope: float, step_gain: float, is_first_epoch: bool
    ) -> "AdapterFit":
        """After the first epoch, a step also gains by memorizing a batch, which is no sign of a bad fit."""
        total_gain = self.step_gain + step_gain * is_first_epoch
        return AdapterFit(
            scale_slope=self.scale_slope
            + scale_slope / SCALE_ROUND_COUNT * (round_index < SCALE_ROUND_COUNT),
            step_gain=total_gain,
            peak_step_gain=max(self.peak_step_gain, total_gain),
        )
