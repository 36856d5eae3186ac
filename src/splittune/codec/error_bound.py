"""The error norm of the bounded-error promise. The BOS row stays out of it."""

import math

import torch

from splittune.errors import FrameError
from splittune.model.batch import BatchLayout

BOUND_MARGIN = 0.995
"""Encoders stay within this fraction of the bound, because a decoder's processor may round differently."""
_CHUNK_VALUE_COUNT = 1 << 15
"""The float64 copy of a chunk stays in the cache."""


def require_finite(tensor: torch.Tensor, name: str) -> None:
    if tensor.numel() and not all(math.isfinite(extreme) for extreme in torch.aminmax(tensor)):
        raise FrameError(f"{name} contains NaN or infinity")


def compute_row_samples(layout: BatchLayout) -> torch.Tensor:
    """Return int64 [row_count - 1]: the sample index of each row after the BOS row."""
    return torch.repeat_interleave(torch.tensor(layout.sample_row_counts))


def compute_sample_norms(tensor: torch.Tensor, layout: BatchLayout) -> torch.Tensor:
    """Return float64 [sample_count]: each sample's Frobenius norm in a [row_count, width] tensor."""
    chunks = tensor[1:].split(max(_CHUNK_VALUE_COUNT // tensor.shape[1], 1))
    row_energies = torch.cat([chunk.double().square().sum(dim=1) for chunk in chunks])
    energies = torch.zeros(layout.sample_count, dtype=torch.float64)
    return energies.index_add_(0, compute_row_samples(layout), row_energies).sqrt()


def compute_sample_errors(decoded: torch.Tensor, original: torch.Tensor, layout: BatchLayout) -> torch.Tensor:
    """Return float64 [sample_count]: `|decoded - original| / |original|` of each sample.

    The error of an all-zero sample is 0 if it is decoded exactly, and infinite otherwise. No result is NaN.
    """
    error_norms = compute_sample_norms(decoded - original, layout)
    errors = torch.where(error_norms == 0, 0.0, error_norms / compute_sample_norms(original, layout))
    return errors.nan_to_num(nan=torch.inf, posinf=torch.inf)
