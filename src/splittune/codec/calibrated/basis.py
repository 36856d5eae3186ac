"""A tensor's calibrated coordinates: its coefficients are uncorrelated, and errors in them matter equally."""

import functools
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from splittune.codec.products import Products, RowProduct


class StoredAxes(Protocol):
    """The compact form of an invertible [hidden_size, hidden_size] matrix whose rows are the axes."""

    def build_axes(self) -> np.ndarray: ...

    def build_inverse(self) -> np.ndarray: ...


@dataclass(frozen=True, kw_only=True)
class TensorBasis:
    """`tensor = coefficients @ axes + mean`, with the BOS row's coefficients first divided by `bos_scale`.

    Each matrix is built on first use, because a side needs only one direction of most tensors.
    """

    name: str
    means: np.ndarray
    """float32 [2, hidden_size]: that of the BOS row, and that of the others. Zero for a gradient."""
    bos_scale: float
    """How much more an error in the BOS row matters than one in another row, as a ratio of amplitudes."""
    sensitivity: float
    """For an activation: the rise of the loss, in nats a token, per unit of coefficient noise variance."""
    stored_axes: StoredAxes
    analysis_products: Products
    synthesis_products: Products

    @functools.cached_property
    def synthesis(self) -> RowProduct:
        """The product with `axes`."""
        return self.synthesis_products.bind_matrix(self.stored_axes.build_axes, f"{self.name}-axes")

    @functools.cached_property
    def analysis(self) -> RowProduct:
        """The product with the inverse of `axes`. Only the encoder uses it."""
        return self.analysis_products.bind_matrix(self.stored_axes.build_inverse, f"{self.name}-inverse")

    @property
    def axis_energy(self) -> float:
        """The squared error of a row, in the model's coordinates, per unit of coefficient noise variance."""
        return self.synthesis.energy

    def analyze(self, tensor: np.ndarray, is_centered: np.ndarray | bool = True) -> np.ndarray:
        """Return the coefficients of float32 [row_count, hidden_size].

        `is_centered`, [row_count, 1] if an array, selects the rows after the BOS row that have the mean.
        """
        if self.means.any():
            bos_row = tensor[0] - self.means[0]
            tensor = tensor - is_centered * self.means[1]
            tensor[0] = bos_row
        coefficients = self.analysis.multiply_rows(tensor)
        coefficients[0] *= self.bos_scale
        return coefficients

    def synthesize(self, coefficients: np.ndarray, is_centered: np.ndarray | bool = True) -> np.ndarray:
        tensor = self.synthesis.multiply_rows(coefficients)
        bos_row = tensor[0] / self.bos_scale + self.means[0]
        if self.means.any():
            tensor += is_centered * self.means[1]
        tensor[0] = bos_row
        return tensor
