"""A tensor's calibrated coordinates: its coefficients are uncorrelated, and errors in them matter equally."""

import functools
from dataclasses import dataclass

import numpy as np
import torch

from splittune.codec.calibrated.products import FixedProduct, multiply_transposed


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
        if self.means.any():
            tensor, bos_row = tensor - self.means[1], tensor[0]
            tensor[0] = bos_row - self.means[0]
        coefficients = self.analysis.multiply_rows(tensor)
        coefficients[0] *= self.bos_scale
        return coefficients

    def synthesize(self, coefficients: np.ndarray) -> np.ndarray:
        tensor = self.synthesis.multiply_rows(coefficients)
        tensor[0] = tensor[0] / self.bos_scale + self.means[0]
        if self.means.any():
            tensor[1:] += self.means[1]
        return tensor

    @functools.cached_property
    def error_gains(self) -> tuple[float, float]:
        """`a` and `b` such that `|synthesize(z) - x| <= a * |z - t| + b * |t|` for `t = analyze(x)`.

        It holds for all rows but the BOS row. `a` is the spectral norm of the axes, and `b` covers the
        rounding of the input, the matrix and the output of the analysis.
        """
        identity = np.eye(self.means.shape[1], dtype=np.float32)
        axis_norm = _compute_spectral_norm(self.synthesis.multiply_rows(identity))
        round_trip = self.synthesis.multiply_rows(self.analysis.multiply_rows(identity))
        rounding = (
            _compute_spectral_norm(round_trip - identity)
            + torch.finfo(self.analysis.backend.matrix_dtype).eps
        )
        return axis_norm, axis_norm * rounding / (1 - 2 * rounding) if rounding < 0.5 else np.inf


def _compute_spectral_norm(matrix: np.ndarray) -> float:
    return float(torch.linalg.eigvalsh(torch.from_numpy(multiply_transposed(matrix, matrix)))[-1].sqrt())
