"""A tensor's calibrated coordinates: its coefficients are uncorrelated, and errors in them matter equally."""

from dataclasses import dataclass

import numpy as np

from splittune.codec.calibrated.products import FixedProduct


@dataclass(frozen=True, kw_only=True)
class TensorBasis:
    """`tensor = coefficients @ axes + mean`, with the BOS row's coefficients first divided by `bos_scale`."""

    means: np.ndarray
    """float32 [2, hidden_size]: that of the BOS row, and that of the others. Zero for a gradient."""
    bos_scale: float
    """How much more an error in the BOS row matters than one in another row, as a ratio of amplitudes."""
    sensitivity: float
    """For an activation: the rise of the loss, in nats a token, per unit of coefficient noise variance."""
    synthesis: FixedProduct
    """The product with `axes`."""
    analysis: FixedProduct
    """The product with the inverse of `axes`. Only the encoder uses it."""
    axis_energy: float
    """The squared error of a row, in the model's coordinates, per unit of noise variance in a coefficient."""

    def analyze(self, tensor: np.ndarray) -> np.ndarray:
        """Return the coefficients of float32 [row_count, hidden_size]."""
        centered = tensor - self.means[1]
        centered[0] = (tensor[0] - self.means[0]) * self.bos_scale
        return self.analysis.multiply_rows(centered)

    def synthesize(self, coefficients: np.ndarray) -> np.ndarray:
        tensor = self.synthesis.multiply_rows(coefficients)
        tensor[0] = tensor[0] / self.bos_scale + self.means[0]
        tensor[1:] += self.means[1]
        return tensor
