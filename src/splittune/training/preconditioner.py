"""Whitening and orthogonalization of one adapter matrix's gradient. Matrices are float32 [rank, width].

A few axes of a block's input and output have hundreds of times the curvature of the rest. Steps along them
oscillate when gradients are stale, which would limit the learning rate of all axes (journal/optimizer.md).
"""

import math
from dataclasses import dataclass

import numpy as np

MAX_AXIS_COUNT = 64
MIN_REMAINDER_FRACTION = 0.01
"""Lower limit on the variance outside the tracked axes, as a fraction of the trace."""
GRAM_DAMPING = 1e-4
"""Added to the eigenvalues of a Gram matrix, as a fraction of their mean."""


def compute_orthogonalizer(rows: np.ndarray) -> np.ndarray:
    """Return the float64 [rank, rank] matrix whose product with `rows` has orthogonal rows and an RMS of 1.

    Directions in which `rows` is almost singular stay small. The result for a zero matrix is zero.
    """
    exact = rows.astype(np.float64)
    eigenvalues, eigenvectors = np.linalg.eigh(exact @ exact.T)
    if eigenvalues[-1] <= 0:
        return np.zeros_like(eigenvectors)
    inverses = 1 / (eigenvalues + GRAM_DAMPING * eigenvalues.mean())
    return (eigenvectors * np.sqrt(inverses * rows.size / (eigenvalues @ inverses))) @ eigenvectors.T


@dataclass(frozen=True)
class RowCovariance:
    """The leading eigenvectors and the trace of a moving average of `rows.T @ rows`."""

    factor: np.ndarray
    """[axis_count, width]: each eigenvector times the square root of its eigenvalue."""
    trace: float

    @staticmethod
    def count_values(width: int) -> int:
        """Return the length of the flat form. All zeros is the covariance of no rows."""
        return 1 + min(MAX_AXIS_COUNT, width // 2) * width

    @classmethod
    def from_values(cls, values: np.ndarray, width: int) -> "RowCovariance":
        return cls(values[1:].reshape(-1, width), float(values[0]))

    def to_values(self) -> np.ndarray:
        return np.concatenate([[self.trace], self.factor.ravel()], dtype=np.float32)

    def add_rows(self, rows: np.ndarray, weight: float) -> "RowCovariance":
        """Return the average in which `rows` has `weight`, truncated to the same number of axes."""
        weighted = (math.sqrt(weight) * rows).astype(np.float32)
        stacked = np.concatenate([math.sqrt(1 - weight) * self.factor, weighted])
        eigenvectors = np.linalg.eigh(stacked @ stacked.T).eigenvectors[:, len(rows) :]
        trace = (1 - weight) * self.trace + float(np.vdot(weighted, weighted))
        return RowCovariance(eigenvectors.T @ stacked, trace)

    def whiten_rows(self, rows: np.ndarray, exponent: float = 1.0) -> np.ndarray:
        """Scale the tracked axes down to the mean variance of the others, fully if `exponent` is 1."""
        if self.trace == 0:
            return rows
        axis_count, width = self.factor.shape
        variances = np.einsum("ij,ij->i", self.factor, self.factor)
        target = max(self.trace - variances.sum(), MIN_REMAINDER_FRACTION * self.trace) / (width - axis_count)
        variances = np.maximum(variances, target)
        scales = (target / variances) ** (exponent / 2)
        return rows - (rows @ self.factor.T * (1 - scales) / variances) @ self.factor
