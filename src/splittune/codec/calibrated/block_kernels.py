"""The block quantizer's inner loops: a random rotation and a trellis path for each block."""

import math

import numpy as np

from splittune.codec.calibrated.magnitudes import select_table
from splittune.codec.calibrated.trellis import (
    LATTICE_NOISE_VARIANCE,
    SIGN_CODE_EFFICIENCY,
    align_labels,
    expand_lattice_point,
    expand_signs,
    search_lattice_point,
    search_signs,
)
from splittune.codec.levels import LEVELS_PER_OCTAVE, expand_level, round_to_level
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.hadamard import transform_hadamard
from splittune.kernels.signatures import (
    Float32Matrix,
    Float64Matrix,
    Float64Vector,
    Int32Matrix,
    Int64Vector,
    Uint8Vector,
    Uint16Matrix,
)
from splittune.kernels.simd import (
    LANE_COUNT,
    allocate_aligned,
    broadcast_value,
    load_vector,
    multiply_unfused,
    negate_lanes,
    store_vector,
)

_MIN_BLOCK_BITS = 8
_SIZE_CODES_PER_OCTAVE = 8
_MIN_LATTICE_RATE = 0.42
"""In ideal bits a value. Below it the sign code is the more efficient one (journal/trellis-quantizer.md)."""
_MAX_FITTED_GAIN_RATE = 2.0
"""Above it the lattice has no measurable bias, and the rounding of a fitted gain would add noise."""
_MAX_RATE = 16.0
_MIN_GAIN = 2.0**-100


def count_path_size_codes(block_size: int) -> int:
    """Return the first size code of the lattice. Those below it are paths of up to 1/2 bit a value."""
    return _SIZE_CODES_PER_OCTAVE * (block_size // (2 * _MIN_BLOCK_BITS)).bit_length() - 6


@compile_kernel()
def _count_path_bits(size_code: int) -> int:
    octave, remainder = divmod(size_code - 1, _SIZE_CODES_PER_OCTAVE)
    return (_MIN_BLOCK_BITS + remainder) << octave if size_code else 0


@export_kernel()
def sum_path_bits(size_codes: Int64Vector, path_code_count: int) -> int:
    total = 0
    for size_code in size_codes:
        total += _count_path_bits(size_code) if size_code < path_code_count else 0
    return total


@compile_kernel()
def _apply_signs(source: np.ndarray, signs: np.ndarray, destination: np.ndarray) -> None:
    """Copy with `signs` and with the factor that makes one Hadamard transform orthonormal."""
    factor = broadcast_value(np.float32(1 / np.sqrt(len(source))))
    for index in range(len(signs)):
        vector = multiply_unfused(factor, load_vector(source, LANE_COUNT * index))
        store_vector(destination, LANE_COUNT * index, negate_lanes(vector, signs[index]))


@compile_kernel(fastmath=True)
def _compute_inner_product(left: np.ndarray, right: np.ndarray) -> float:
    total = 0.0
    for index in range(len(left)):
        total += np.float64(left[index]) * right[index]
    return total


@compile_kernel()
def _round_gain(gain: float, offset: float) -> int:
    return round_to_level(max(gain, _MIN_GAIN), offset, LEVELS_PER_OCTAVE)


@export_kernel()
def search_blocks(
    blocks: Float32Matrix,
    ideal_rates: Float64Vector,
    is_unbiased: bool,
    offsets: Float64Matrix,
    signs: Uint16Matrix,
    path_code_count: int,
) -> tuple[Int64Vector, Int64Vector, Uint8Vector, Int32Matrix]:
    """Return the size codes, gain levels and paths of `QuantizedBlocks`, and the lattice's magnitudes.

    `offsets`, [2, block_count], round each block's planned gain and its fitted gain.
    """
    (block_count, block_size), labels = blocks.shape, align_labels()
    values, codeword = allocate_aligned(block_size), allocate_aligned(block_size)
    size_codes, gain_levels = np.zeros(block_count, np.int64), np.empty(block_count, np.int64)
    paths = np.zeros(blocks.size // 16, np.uint8)
    lattice_count = start = coded_count = 0
    for rate in ideal_rates:
        lattice_count += rate >= _MIN_LATTICE_RATE
    magnitudes, lattice_count = np.empty((lattice_count, block_size), np.int32), 0
    for block, rate in enumerate(ideal_rates):
        if not (rate or is_unbiased):
            continue
        variance = _compute_inner_product(blocks[block], blocks[block]) / block_size
        is_lattice = rate >= _MIN_LATTICE_RATE and variance > _MIN_GAIN
        size_code = planned_level = 0
        if variance > 0 and not is_lattice:
            bit_count = max(rate * block_size / SIGN_CODE_EFFICIENCY, is_unbiased * _MIN_BLOCK_BITS)
            while size_code + 1 < path_code_count and (
                _count_path_bits(size_code) + _count_path_bits(size_code + 1) < 2 * bit_count
            ):
                size_code += 1
        if not (size_code or is_lattice):
            continue
        _apply_signs(blocks[block], signs[0], values)
        transform_hadamard(values)
        _apply_signs(values, signs[1], values)
        transform_hadamard(values)
        if is_lattice:
            noise_ratio = 1 / (4 ** min(rate, _MAX_RATE) - 1)
            shrinkage = 1.0 if is_unbiased else 1 / (1 + noise_ratio)
            gain = shrinkage * math.sqrt(noise_ratio * variance / LATTICE_NOISE_VARIANCE)
            # Most blocks have nearly equal steps, so the nearest level would shift the noise of them all.
            planned_level = _round_gain(gain, offsets[0, block])
            step = expand_level(planned_level, LEVELS_PER_OCTAVE) / shrinkage
            search_lattice_point(values, step, magnitudes[lattice_count])
            expand_lattice_point(codeword, 1.0, magnitudes[lattice_count])
            lattice_count += 1
        else:
            end = start + _count_path_bits(size_code)
            search_signs(values, labels, paths, start, end)
            expand_signs(codeword, 1.0, paths, start, end)
            start = end
        mean_square = _compute_inner_product(codeword, codeword) / block_size
        size_codes[block] = path_code_count + select_table(mean_square) if is_lattice else size_code
        if is_lattice and rate > _MAX_FITTED_GAIN_RATE:
            gain_levels[coded_count] = planned_level
        else:
            product = _compute_inner_product(values, codeword) / block_size
            numerator, denominator = (variance, product) if is_unbiased else (product, mean_square)
            gain = numerator / denominator if denominator > 0 else 0.0
            gain_levels[coded_count] = _round_gain(gain, offsets[1, block])
        coded_count += 1
    return size_codes, gain_levels[:coded_count], paths[: (start + 7) // 8].copy(), magnitudes[:lattice_count]


@export_kernel()
def expand_blocks(
    size_codes: Int64Vector,
    gain_levels: Int64Vector,
    signs: Uint16Matrix,
    path_code_count: int,
    paths: Uint8Vector,
    magnitudes: Int32Matrix,
    blocks: Float32Matrix,
) -> None:
    """Fill `blocks`, which may have more rows than there are size codes. Those become zero."""
    values = allocate_aligned(blocks.shape[1])
    start = lattice_count = coded_count = 0
    for block in range(len(blocks)):
        if block >= len(size_codes) or not size_codes[block]:
            blocks[block] = 0
            continue
        gain = expand_level(gain_levels[coded_count], LEVELS_PER_OCTAVE)
        coded_count += 1
        if size_codes[block] < path_code_count:
            end = start + _count_path_bits(size_codes[block])
            expand_signs(values, gain, paths, start, end)
            start = end
        else:
            expand_lattice_point(values, gain, magnitudes[lattice_count])
            lattice_count += 1
        transform_hadamard(values)
        _apply_signs(values, signs[1], values)
        transform_hadamard(values)
        _apply_signs(values, signs[0], blocks[block])
