"""The block quantizer's inner loops: a random rotation and a trellis path for each stage of each block."""

import numba
import numpy as np

from splittune.codec.calibrated.levels import LEVELS_PER_OCTAVE
from splittune.codec.calibrated.trellis import expand_path, search_path

MIN_GAIN = 2.0**-100


@numba.njit(cache=True, nogil=True, fastmath=True)
def _transform_hadamard(values: np.ndarray, scratch: np.ndarray) -> None:
    """Orthonormal Sylvester-Hadamard transform in place. The length is a power of 4."""
    half = len(values) // 2
    remaining_length = len(values)
    while remaining_length > 1:
        for index in range(half):
            scratch[index] = values[2 * index] + values[2 * index + 1]
            scratch[half + index] = values[2 * index] - values[2 * index + 1]
        for index in range(half):
            values[index] = np.float32(0.5) * (scratch[2 * index] + scratch[2 * index + 1])
            values[half + index] = np.float32(0.5) * (scratch[2 * index] - scratch[2 * index + 1])
        remaining_length //= 4


@numba.njit(cache=True, nogil=True, fastmath=True)
def _compute_inner_product(left: np.ndarray, right: np.ndarray) -> float:
    total = 0.0
    for index in range(len(left)):
        total += np.float64(left[index]) * right[index]
    return total


@numba.njit(cache=True, nogil=True, fastmath=True)
def _rotate(values: np.ndarray, signs: np.ndarray, scratch: np.ndarray) -> None:
    for index in range(len(values)):
        values[index] *= signs[index]
    _transform_hadamard(values, scratch)


@numba.njit(cache=True, nogil=True, fastmath=True)
def _unrotate(values: np.ndarray, signs: np.ndarray, scratch: np.ndarray) -> None:
    _transform_hadamard(values, scratch)
    for index in range(len(values)):
        values[index] *= signs[index]


@numba.njit(cache=True, nogil=True, fastmath=True)
def _add_scaled(values: np.ndarray, gain: float, addend: np.ndarray) -> None:
    for index in range(len(values)):
        values[index] += np.float32(gain) * addend[index]


@numba.njit(cache=True, nogil=True)
def _slice_stage_path(paths: np.ndarray, start: int, bit_count: int, stage: int, count: int) -> np.ndarray:
    return paths[start + stage * bit_count // count : start + (stage + 1) * bit_count // count]


@numba.njit(cache=True, nogil=True)
def search_stages(
    blocks: np.ndarray,
    bit_counts: np.ndarray,
    stage_counts: np.ndarray,
    signs: np.ndarray,
    labels: np.ndarray,
    is_unbiased: bool,
    gains: np.ndarray,
    paths: np.ndarray,
) -> np.ndarray:
    """Fill `gains` and `paths`. Return by how much each block must grow for its error to be orthogonal."""
    block_size, boosts = blocks.shape[1], np.zeros(len(blocks))
    codeword, scratch = np.empty(block_size, np.float32), np.empty(block_size, np.float32)
    start = 0
    for block in range(len(blocks)):
        stage_count = stage_counts[block]
        if stage_count == 0:
            continue
        remainder = blocks[block].copy()
        _rotate(remainder, signs[0], scratch)
        original = remainder.copy()
        for stage in range(stage_count):
            _rotate(remainder, signs[stage + 1], scratch)
            if is_unbiased:
                _rotate(original, signs[stage + 1], scratch)
            path = _slice_stage_path(paths, start, bit_counts[block], stage, stage_count)
            search_path(remainder, labels, path)
            expand_path(path, labels, codeword)
            gain = _compute_inner_product(remainder, codeword) / block_size
            # Rounded as its level will be, so that later stages absorb the rounding error.
            step = 2.0 ** np.floor(np.log2(max(gain, MIN_GAIN))) / LEVELS_PER_OCTAVE
            gain = np.rint(gain / step) * step
            gains[stage, block] = gain
            _add_scaled(remainder, -gain, codeword)
        if is_unbiased:
            shortfall = _compute_inner_product(original, remainder)
            projection = _compute_inner_product(original, original) - shortfall
            boosts[block] = shortfall / projection if projection > 0 else 0
        start += bit_counts[block]
    return boosts


@numba.njit(cache=True, nogil=True)
def sum_stages(
    bit_counts: np.ndarray,
    stage_counts: np.ndarray,
    signs: np.ndarray,
    labels: np.ndarray,
    gains: np.ndarray,
    paths: np.ndarray,
    blocks: np.ndarray,
) -> None:
    codeword, scratch = np.empty(blocks.shape[1], np.float32), np.empty(blocks.shape[1], np.float32)
    start = 0
    for block in range(len(blocks)):
        stage_count = stage_counts[block]
        for stage in range(stage_count - 1, -1, -1):
            expand_path(
                _slice_stage_path(paths, start, bit_counts[block], stage, stage_count), labels, codeword
            )
            _add_scaled(blocks[block], gains[stage, block], codeword)
            _unrotate(blocks[block], signs[stage + 1], scratch)
        if stage_count:
            _unrotate(blocks[block], signs[0], scratch)
        start += bit_counts[block]
