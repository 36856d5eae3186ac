"""Quantizes blocks of values with a given number of bits each, whatever their distribution.

A block is coded in stages of at most 1/2 bit a value. A stage rotates what remains by seeded random signs and
a Hadamard transform, which makes it Gaussian, and subtracts a gain times the signs of a trellis path. In
unbiased mode the gains are then scaled so that the error is orthogonal to the block. By the symmetry of the
random rotation the error has mean zero (the argument of DRIVE and EDEN, Vargaftik et al.).
"""

from dataclasses import dataclass

import numba
import numpy as np

from splittune.codec.calibrated.levels import LEVELS_PER_OCTAVE, expand_levels, round_to_levels
from splittune.codec.calibrated.trellis import LABELS, expand_path, search_path
from splittune.codec.dither import SEED_BYTES, generate_dither
from splittune.codec.entropy import SymbolReader, SymbolWriter
from splittune.errors import FrameError

MIN_BLOCK_BITS = 8
MAX_BITS_PER_VALUE = 16
_SIZE_CODES_PER_OCTAVE = 8
_MAX_SIZE_CODE = 128
_MAX_GAIN_LEVEL = 100 * LEVELS_PER_OCTAVE
_MIN_GAIN = 2.0**-100


@dataclass(frozen=True)
class QuantizedBlocks:
    seed: bytes
    size_codes: np.ndarray
    """int32 [block_count]; see `count_block_bits`."""
    gain_levels: np.ndarray
    """int32 [stage_count, block_count]. The entries past a block's last stage are unused."""
    paths: np.ndarray
    """uint8, one bit in each: the paths of all stages, block by block."""


def count_block_bits(size_codes: np.ndarray) -> np.ndarray:
    """Code 0 is no bits, and code `c + 1` is `(8 + c % 8) << (c // 8)` bits."""
    octaves, remainders = np.divmod(np.maximum(size_codes.astype(np.int64) - 1, 0), _SIZE_CODES_PER_OCTAVE)
    return np.where(size_codes > 0, (MIN_BLOCK_BITS + remainders) << octaves, 0)


def quantize_blocks(
    blocks: np.ndarray, bit_counts: np.ndarray, is_unbiased: bool, random_generator: np.random.Generator
) -> QuantizedBlocks:
    """Quantize float32 [block_count, block_size]. `bit_counts` is rounded to the nearest size code."""
    block_size = blocks.shape[1]
    sizes = count_block_bits(np.arange(_MAX_SIZE_CODE))
    size_codes = np.searchsorted(
        (sizes[1:] + sizes[:-1]) / 2, np.minimum(bit_counts, MAX_BITS_PER_VALUE * block_size)
    ).astype(np.int32)
    bit_counts = sizes[size_codes]
    stage_counts = _count_stages(bit_counts, block_size)
    seed = random_generator.bytes(SEED_BYTES)
    signs = _generate_signs(seed, int(stage_counts.max()), block_size)
    gains = np.zeros((stage_counts.max(), len(blocks)))
    paths = np.empty(bit_counts.sum(), np.uint8)
    _search_stages(blocks, bit_counts, stage_counts, signs, LABELS, is_unbiased, gains, paths)
    offsets = random_generator.random(gains.shape) if is_unbiased else 0.5
    return QuantizedBlocks(seed, size_codes, round_to_levels(np.maximum(gains, _MIN_GAIN), offsets), paths)


def dequantize_blocks(quantized: QuantizedBlocks, block_size: int) -> np.ndarray:
    """Return float32 [block_count, block_size]."""
    bit_counts = count_block_bits(quantized.size_codes)
    signs = _generate_signs(quantized.seed, len(quantized.gain_levels), block_size)
    blocks = np.zeros((len(bit_counts), block_size), np.float32)
    gains = expand_levels(quantized.gain_levels)
    _sum_stages(
        bit_counts, _count_stages(bit_counts, block_size), signs, LABELS, gains, quantized.paths, blocks
    )
    return blocks


def write_blocks(writer: SymbolWriter, quantized: QuantizedBlocks, block_size: int) -> None:
    writer.write_uniform(np.frombuffer(quantized.seed, np.uint8), 256)
    writer.write(np.diff(quantized.size_codes, prepend=0))
    is_used = _mark_used_stages(count_block_bits(quantized.size_codes), block_size)
    writer.write(np.diff(quantized.gain_levels[is_used], prepend=0))
    writer.write_uniform(np.packbits(quantized.paths), 256)


def read_blocks(reader: SymbolReader, block_count: int, block_size: int) -> QuantizedBlocks:
    seed = reader.read_uniform(SEED_BYTES, 256).astype(np.uint8).tobytes()
    size_codes = np.cumsum(reader.read((block_count,)))
    bit_counts = count_block_bits(np.minimum(size_codes, _MAX_SIZE_CODE))
    if size_codes.min() < 0 or bit_counts.max() > MAX_BITS_PER_VALUE * block_size:
        raise FrameError(f"a block's size is outside 0 to {MAX_BITS_PER_VALUE} bits a value")
    is_used = _mark_used_stages(bit_counts, block_size)
    gain_levels = np.zeros(is_used.shape, np.int64)
    gain_levels[is_used] = np.cumsum(reader.read((int(is_used.sum()),)))
    if np.abs(gain_levels).max(initial=0) > _MAX_GAIN_LEVEL:
        raise FrameError(f"a gain level is outside {-_MAX_GAIN_LEVEL} to {_MAX_GAIN_LEVEL}")
    bit_count = int(bit_counts.sum())
    paths = np.unpackbits(reader.read_uniform(-(-bit_count // 8), 256).astype(np.uint8), count=bit_count)
    return QuantizedBlocks(seed, size_codes, gain_levels, paths)


def _count_stages(bit_counts: np.ndarray, block_size: int) -> np.ndarray:
    return -(-2 * bit_counts // block_size)


def _mark_used_stages(bit_counts: np.ndarray, block_size: int) -> np.ndarray:
    stage_counts = _count_stages(bit_counts, block_size)
    return np.arange(stage_counts.max())[:, None] < stage_counts


def _generate_signs(seed: bytes, stage_count: int, block_size: int) -> np.ndarray:
    """Row 0 is an extra rotation before the first stage. One rotation leaves a sparse block non-Gaussian."""
    is_negative = generate_dither(seed, (stage_count + 1, block_size)) < 0
    return np.where(is_negative, np.float32(-1), np.float32(1))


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
def _search_stages(
    blocks: np.ndarray,
    bit_counts: np.ndarray,
    stage_counts: np.ndarray,
    signs: np.ndarray,
    labels: np.ndarray,
    is_unbiased: bool,
    gains: np.ndarray,
    paths: np.ndarray,
) -> None:
    block_size = blocks.shape[1]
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
            if not is_unbiased:
                # Rounded as its level will be, so that later stages absorb the rounding error.
                step = 2.0 ** np.floor(np.log2(max(gain, _MIN_GAIN))) / LEVELS_PER_OCTAVE
                gain = np.rint(gain / step) * step
            gains[stage, block] = gain
            _add_scaled(remainder, -gain, codeword)
        if is_unbiased:
            energy = _compute_inner_product(original, original)
            projection = energy - _compute_inner_product(original, remainder)
            if projection > 0:
                for stage in range(stage_count):
                    gains[stage, block] *= energy / projection
        start += bit_counts[block]


@numba.njit(cache=True, nogil=True)
def _sum_stages(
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
