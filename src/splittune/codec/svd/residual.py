"""The residual of the `svd` codec: low-rank factors, and a dense remainder where the error bound needs one.

Rows are divided by their sample's quantization step, so that every sample is equally far from its bound.
"""

from dataclasses import dataclass

import numpy as np

from splittune.codec.dither import SEED_BYTES, generate_dither, scale_dither
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.error_bound import BOUND_MARGIN, compute_row_samples, compute_sample_norms
from splittune.codec.levels import expand_levels, round_to_levels
from splittune.codec.svd.low_rank import (
    LowRankFactors,
    TruncatedSvd,
    compute_truncated_svd,
    quantize_factors,
    read_factors,
    write_factors,
)
from splittune.errors import FrameError
from splittune.model.batch_layout import BatchLayout

_STEP_LEVELS_PER_OCTAVE = 8
_STEP_LEVEL_COUNT = 2000
_MIN_STEP_LEVEL = -126 * _STEP_LEVELS_PER_OCTAVE
_MAX_REFINEMENT_COUNT = 16
_MAX_SCALED_RESIDUAL = 2.0**16


@dataclass(frozen=True)
class Residual:
    """The rows after BOS are `steps * (factors + remainder * remainder_steps)`."""

    step_levels: np.ndarray
    """int32 [sample_count]."""
    factors: LowRankFactors
    remainder_levels: np.ndarray
    """int32 [sample_count]: 0 for no remainder, else the step is `1 - (level - 1) / 16`."""
    remainder: np.ndarray
    """Integers, [rows of the samples that have a remainder, hidden_size]."""
    dither_seed: bytes
    """Empty if the remainder is not dithered."""
    dither: np.ndarray | None
    """In the shape of `remainder`: the same rows of the dither for all rows after BOS."""


def _compute_offsets(dither: np.ndarray | None, shape: tuple[int, ...]) -> np.ndarray:
    return np.broadcast_to(np.float32(0), shape) if dither is None else scale_dither(dither)


def _compute_row_steps(step_levels: np.ndarray, row_samples: np.ndarray) -> np.ndarray:
    steps = expand_levels(step_levels + _MIN_STEP_LEVEL, _STEP_LEVELS_PER_OCTAVE)
    return steps[row_samples, None].astype(np.float32)


def _select_step_levels(noise_norms: np.ndarray, value_counts: np.ndarray) -> np.ndarray:
    """Return the largest steps whose rounding noise, `step^2 / 12` a value, stays within `noise_norms`."""
    steps = np.maximum(noise_norms * np.sqrt(12 / value_counts), 1e-300)
    levels = round_to_levels(steps, 0.0, _STEP_LEVELS_PER_OCTAVE) - _MIN_STEP_LEVEL
    return np.clip(levels, 0, _STEP_LEVEL_COUNT - 1)


def _select_remainder_rows(levels: np.ndarray, row_samples: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the indexes of the rows that have a remainder, and their steps as a column."""
    row_levels = levels[row_samples]
    rows = np.flatnonzero(row_levels)
    return rows, 1 - (row_levels[rows, None] - 1).astype(np.float32) / _MAX_REFINEMENT_COUNT


def _select_rank(scaled: np.ndarray, svd: TruncatedSvd, is_dithered: bool) -> int:
    """Keep the components that cost fewer bits as factors than as part of a dense remainder.

    The rank is 0 for a few rows, where a right factor is as large as the rows themselves.
    """
    row_count, column_count = scaled.shape
    energies = np.square(svd.singular_values, dtype=np.float64)
    total_energy = float(np.vecdot(scaled, scaled).sum(dtype=np.float64))
    ranks = np.arange(len(energies) + 1)
    # Gaussian rates at a rounding noise of 1/12 a value.
    component_bits = row_count * np.log2(1 + 17 * energies / row_count) + column_count * np.log2(
        1 + 17 * energies / column_count
    )
    remainder_energies = np.maximum(total_energy - np.concatenate([[0], np.cumsum(energies)]), 0)
    remainder_energies += ranks * (row_count + column_count) / 12
    noise_ratios = 12 * remainder_energies / scaled.size
    remainder_bits = np.where(
        is_dithered | (noise_ratios > 0.9), scaled.size * np.log2(1 + 1.42 * noise_ratios), 0
    )
    bits = np.concatenate([[0], np.cumsum(component_bits)]) + remainder_bits
    return int(bits.argmin())


def fit_residual(
    tensor: np.ndarray,
    base: np.ndarray,
    layout: BatchLayout,
    error_bound: float,
    max_rank: int,
    dither_seed: bytes,
) -> Residual | None:
    """Fit `tensor - base`. With a `dither_seed`, every changed sample gets a dithered remainder.

    Returns None if the residual is too large, relative to the tensor, to be worth coding.
    """
    row_samples = compute_row_samples(layout)
    value_counts = np.array(layout.sample_row_counts) * tensor.shape[1]
    allowed_norms = compute_sample_norms(tensor, layout) * error_bound * BOUND_MARGIN**2
    step_levels = _select_step_levels(allowed_norms, value_counts)
    row_steps = _compute_row_steps(step_levels, row_samples)
    scaled = (tensor[1:] - base[1:]) / row_steps
    if not np.abs(scaled).max() < _MAX_SCALED_RESIDUAL:
        return None
    svd = compute_truncated_svd(scaled, max_rank)
    factors = quantize_factors(scaled, svd, _select_rank(scaled, svd, bool(dither_seed)))
    difference = scaled - factors.multiply()

    dither = generate_dither(dither_seed, scaled.shape) if dither_seed else None
    offsets = _compute_offsets(dither, scaled.shape)
    levels = np.zeros(layout.sample_count, np.int32)
    errors = difference.copy()
    symbols = np.zeros_like(difference)
    for refinement_index in range(_MAX_REFINEMENT_COUNT + 1):
        row_errors = np.vecdot(errors, errors) * np.square(row_steps[:, 0], dtype=np.float64)
        limits = 0 if dither_seed and refinement_index == 0 else allowed_norms**2
        is_violated = np.bincount(row_samples, row_errors) > limits
        if not is_violated.any():
            mask = levels[row_samples] != 0
            dither = None if dither is None else dither[mask]
            return Residual(step_levels, factors, levels, symbols[mask], dither_seed, dither)
        levels = np.minimum(levels + is_violated, _MAX_REFINEMENT_COUNT)
        rows, steps = _select_remainder_rows(levels * is_violated, row_samples)
        symbols[rows] = np.rint(difference[rows] / steps + offsets[rows])
        errors[rows] = difference[rows] - (symbols[rows] - offsets[rows]) * steps
    return None


def apply_residual(
    base: np.ndarray, bos_row: np.ndarray, residual: Residual, layout: BatchLayout
) -> np.ndarray:
    row_samples = compute_row_samples(layout)
    rows, steps = _select_remainder_rows(residual.remainder_levels, row_samples)
    offsets = _compute_offsets(residual.dither, residual.remainder.shape)
    remainder = (residual.remainder.astype(np.float32) - offsets) * steps
    scaled = residual.factors.multiply()
    scaled[rows] += remainder
    return np.concatenate(
        [bos_row, base[1:] + scaled * _compute_row_steps(residual.step_levels, row_samples)]
    )


def write_residual(residual: Residual) -> bytes:
    writer = SymbolWriter()
    median_level = int(np.median(residual.step_levels))
    writer.write_uniform(median_level, _STEP_LEVEL_COUNT)
    writer.write(residual.step_levels - median_level)
    write_factors(writer, residual.factors)
    writer.write(residual.remainder_levels)
    writer.write_uniform(len(residual.dither_seed), SEED_BYTES + 1)
    writer.write_uniform(np.frombuffer(residual.dither_seed, np.uint8), 256)
    writer.write_matrix(residual.remainder, residual.dither)
    return writer.finish()


def read_residual(stream: bytes, layout: BatchLayout, hidden_size: int) -> Residual:
    reader = SymbolReader(stream)
    step_levels = reader.read_uniform(1, _STEP_LEVEL_COUNT) + reader.read((layout.sample_count,))
    factors = read_factors(reader, layout.row_count - 1, hidden_size)
    remainder_levels = reader.read((layout.sample_count,))
    mask = np.repeat(remainder_levels != 0, layout.sample_row_counts)
    dither_seed = bytes(reader.read_uniform(int(reader.read_uniform(1, SEED_BYTES + 1)[0]), 256).tolist())
    dither = generate_dither(dither_seed, (len(mask), hidden_size))[mask] if dither_seed else None
    remainder = reader.read_matrix((int(mask.sum()), hidden_size), dither)
    reader.finish()
    if step_levels.min() < 0 or step_levels.max() >= _STEP_LEVEL_COUNT:
        raise FrameError(f"residual frame has a step level outside 0 to {_STEP_LEVEL_COUNT - 1}")
    return Residual(step_levels, factors, remainder_levels, remainder, dither_seed, dither)
