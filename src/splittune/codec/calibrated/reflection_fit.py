"""Fits quantized Householder reflections to a covariance (journal/codec-profile.md)."""

import math

import numpy as np
import torch

from splittune.codec.calibrated.reflections import GROUP_SIZE, Reflections

_SQUARED_ERROR_RANGE = (1e-6, 0.5)
"""Of a unit axis. An axis that tolerates more than the upper limit is not stored."""


def fit_reflections(covariance: torch.Tensor, coded_row_count: float) -> Reflections:
    """Return reflections that move the leading eigenvectors of `covariance` onto the first coordinates.

    Each normal's precision minimizes the sum of its own bits and those that its error adds to the transform
    coding of `coded_row_count` rows. `covariance` must be positive definite.
    """
    eigenvalues, eigenvectors = torch.linalg.eigh(covariance)
    squared_errors = _allocate_errors(eigenvalues.flip(0).numpy(), coded_row_count)
    axes = eigenvectors.flip(1).T[: len(squared_errors)].contiguous()
    normals = np.zeros(axes.shape, np.int32)
    for index, squared_error in enumerate(squared_errors):
        remaining_axes = axes[index:, index:]
        normal = remaining_axes[0] / math.copysign(remaining_axes[0].norm(), remaining_axes[0, 0])
        normal[0] += 1
        step = math.sqrt(12 * squared_error / len(normal))
        normal = (normal * math.ceil(normal[0] / step) / normal[0]).round()
        remaining_axes.addr_(remaining_axes @ normal, normal, alpha=-2 / float(normal @ normal))
        normals[index, index:] = normal.numpy()
    starts = range(0, len(normals), GROUP_SIZE)
    return Reflections([normals[start : start + GROUP_SIZE, start:] for start in starts])


def _allocate_errors(variances: np.ndarray, coded_row_count: float) -> list[float]:
    """Return the squared error of each leading axis. `variances` is in descending order."""
    min_error, max_error = _SQUARED_ERROR_RANGE
    squared_errors = []
    for index, variance in enumerate(variances[:-1]):
        ratios = variance / variances[index + 1 :]
        error_cost = coded_row_count * float((ratios + 1 / ratios - 2).mean())
        if len(ratios) > max_error * error_cost:
            break
        squared_errors.append(max(len(ratios) / error_cost, min_error))
    return squared_errors
