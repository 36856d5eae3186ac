"""The error norm of the bounded-error promise. The BOS row stays out of it."""

import math

import numpy as np

from splittune.errors import FrameError
from splittune.model.batch_layout import BatchLayout

BOUND_MARGIN = 0.995
"""Encoders stay within this fraction of the bound, because a decoder's processor may round differently."""
_CHUNK_VALUE_COUNT = 1 << 15
"""The float64 copy of a chunk stays in the cache."""


def require_finite(tensor: np.ndarray, name: str) -> None:
    if tensor.size and not (math.isfinite(tensor.min()) and math.isfinite(tensor.max())):
        raise FrameError(f"{name} contains NaN or infinity")


def compute_row_samples(layout: BatchLayout) -> np.ndarray:
    """Return int64 [row_count - 1]: the sample index of each row after the BOS row."""
    return np.repeat(np.arange(layout.sample_count), layout.sample_row_counts)


def compute_sample_norms(tensor: np.ndarray, layout: BatchLayout) -> np.ndarray:
    """Return float64 [sample_count]: each sample's Frobenius norm in a [row_count, width] tensor."""
    chunk_row_count = max(_CHUNK_VALUE_COUNT // tensor.shape[1], 1)
    starts = range(1, len(tensor), chunk_row_count)
    chunks = (tensor[start : start + chunk_row_count].astype(np.float64) for start in starts)
    row_energies = np.concatenate([np.vecdot(chunk, chunk) for chunk in chunks])
    return np.sqrt(np.bincount(compute_row_samples(layout), row_energies))


@np.errstate(all="ignore")
def compute_sample_errors(decoded: np.ndarray, original: np.ndarray, layout: BatchLayout) -> np.ndarray:
    """Return float64 [sample_count]: `|decoded - original| / |original|` of each sample.

    The error of an all-zero sample is 0 if it is decoded exactly, and infinite otherwise. No result is NaN.
    """
    error_norms = compute_sample_norms(decoded - original, layout)
    errors = np.where(error_norms == 0, 0.0, error_norms / compute_sample_norms(original, layout))
    return np.nan_to_num(errors, nan=np.inf, posinf=np.inf)
