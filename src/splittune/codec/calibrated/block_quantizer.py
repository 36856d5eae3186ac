"""Quantizes blocks of values near the Gaussian rate-distortion limit, whatever their distribution.

Seeded random signs and Hadamard transforms make a block Gaussian. It becomes a gain times the codeword of a
trellis path: signs at a low rate, and otherwise a lattice point with entropy-coded magnitudes. In unbiased
mode the gain makes the error orthogonal to the block. By the symmetry of the random rotation the error then
has mean zero (the argument of DRIVE and EDEN, Vargaftik et al.).
"""

from dataclasses import dataclass

import numpy as np

from splittune.codec.calibrated.allocation import BLOCK_SIZES
from splittune.codec.calibrated.block_kernels import expand_blocks, search_blocks
from splittune.codec.calibrated.magnitudes import (
    TABLE_COUNT,
    decode_magnitudes,
    encode_magnitudes,
    select_tables,
)
from splittune.codec.calibrated.row_kernels import compute_row_energies
from splittune.codec.calibrated.trellis import LATTICE_NOISE_VARIANCE, SIGN_CODE_EFFICIENCY
from splittune.codec.dither import SEED_BYTES, generate_dither
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.levels import LEVELS_PER_OCTAVE, expand_levels, round_to_levels
from splittune.errors import FrameError

_MIN_BLOCK_BITS = 8
_SIZE_CODES_PER_OCTAVE = 8
_MIN_LATTICE_RATE = 0.42
"""In ideal bits a value. Below it the sign code is the more efficient one (journal/trellis-quantizer.md)."""
_MAX_FITTED_GAIN_RATE = 2.0
"""Above it the lattice has no measurable bias, and the rounding of a fitted gain would add noise."""
_MAX_RATE = 16.0
_MAX_STREAM_BYTES_PER_VALUE = 3
_MAX_GAIN_LEVEL = 100 * LEVELS_PER_OCTAVE
_MIN_GAIN = 2.0**-100


@dataclass(frozen=True)
class QuantizedBlocks:
    block_size: int
    seed: bytes
    size_codes: np.ndarray
    """int32 [block_count]; see `_split_size_codes`."""
    gain_levels: np.ndarray
    """int32 [blocks whose size code is not 0]."""
    paths: np.ndarray
    """uint8: the bits of the sign codes' paths, block by block."""
    magnitude_stream: bytes


def quantize_blocks(
    blocks: np.ndarray, ideal_rates: np.ndarray, is_unbiased: bool, random_generator: np.random.Generator
) -> QuantizedBlocks:
    """Quantize float32 [block_count, block_size] with the noise of an ideal quantizer at `ideal_rates`."""
    block_count, block_size = blocks.shape
    variances = compute_row_energies(blocks, None) / block_size
    is_lattice = (ideal_rates >= _MIN_LATTICE_RATE) & (variances > _MIN_GAIN)
    sizes = _list_path_sizes(block_size)
    bit_counts = np.maximum(ideal_rates * block_size / SIGN_CODE_EFFICIENCY, is_unbiased * _MIN_BLOCK_BITS)
    size_codes = np.searchsorted((sizes[1:] + sizes[:-1]) / 2, bit_counts * (~is_lattice & (variances > 0)))

    noise_ratios = 1 / (4 ** ideal_rates.clip(_MIN_LATTICE_RATE, _MAX_RATE) - 1)
    shrinkages = 1 if is_unbiased else 1 / (1 + noise_ratios)
    gains = shrinkages * np.sqrt(noise_ratios * variances / LATTICE_NOISE_VARIANCE)
    # Most blocks have nearly equal steps, so the nearest level would shift the noise of them all.
    planned_levels = round_to_levels(np.maximum(gains, _MIN_GAIN), random_generator.random(block_count))
    steps = is_lattice * expand_levels(planned_levels) / shrinkages

    seed = random_generator.bytes(SEED_BYTES)
    paths = np.zeros(-(-sizes[size_codes].sum() // 8), np.uint8)
    magnitudes = np.empty((is_lattice.sum(), block_size), np.int32)
    products, mean_squares = search_blocks(
        blocks, sizes[size_codes], steps, _generate_signs(seed, block_size), paths, magnitudes
    )
    table_indexes = select_tables(mean_squares[is_lattice])
    size_codes[is_lattice] = len(sizes) + table_indexes

    is_coded = size_codes > 0
    numerators, denominators = (variances, products) if is_unbiased else (products, mean_squares)
    gains = np.divide(numerators, denominators, out=np.zeros(block_count), where=denominators > 0)
    offsets = random_generator.random(block_count) if is_unbiased else 0.5
    fitted_levels = round_to_levels(np.maximum(gains, _MIN_GAIN), offsets)
    gain_levels = np.where(is_lattice & (ideal_rates > _MAX_FITTED_GAIN_RATE), planned_levels, fitted_levels)
    stream = encode_magnitudes(magnitudes, table_indexes)
    return QuantizedBlocks(block_size, seed, size_codes, gain_levels[is_coded], paths, stream)


def dequantize_blocks(quantized: QuantizedBlocks, spare_count: int = 0) -> np.ndarray:
    """Return float32 [block_count + spare_count, block_size]. The spare blocks are zero."""
    block_size = quantized.block_size
    bit_counts, table_indexes = _split_size_codes(quantized.size_codes, block_size)
    magnitudes = decode_magnitudes(quantized.magnitude_stream, table_indexes, block_size)
    blocks = np.empty((len(bit_counts) + spare_count, block_size), np.float32)
    gains = np.zeros(len(blocks))
    gains[np.flatnonzero(quantized.size_codes)] = expand_levels(quantized.gain_levels)
    signs = _generate_signs(quantized.seed, block_size)
    expand_blocks(bit_counts, gains, signs, quantized.paths, magnitudes, blocks)
    return blocks


def write_blocks(writer: SymbolWriter, quantized: QuantizedBlocks) -> None:
    writer.write_uniform(BLOCK_SIZES.index(quantized.block_size), len(BLOCK_SIZES))
    writer.write_uniform(np.frombuffer(quantized.seed, np.uint8), 256)
    writer.write(np.diff(quantized.size_codes, prepend=0))
    writer.write(np.diff(quantized.gain_levels, prepend=0))
    _write_bytes(writer, quantized.paths.tobytes())
    _write_bytes(writer, len(quantized.magnitude_stream).to_bytes(4, "little"))
    _write_bytes(writer, quantized.magnitude_stream)


def read_blocks(reader: SymbolReader, value_count: int) -> QuantizedBlocks:
    block_size = BLOCK_SIZES[reader.read_uniform(1, len(BLOCK_SIZES))[0]]
    block_count = -(-value_count // block_size)
    seed = reader.read_uniform(SEED_BYTES, 256).astype(np.uint8).tobytes()
    size_codes = np.cumsum(reader.read((block_count,)))
    max_size_code = len(_list_path_sizes(block_size)) + TABLE_COUNT - 1
    if size_codes.min() < 0 or size_codes.max() > max_size_code:
        raise FrameError(f"a block's size code is outside 0 to {max_size_code}")
    gain_levels = np.cumsum(reader.read((int(np.count_nonzero(size_codes)),)))
    if np.abs(gain_levels).max(initial=0) > _MAX_GAIN_LEVEL:
        raise FrameError(f"a gain level is outside {-_MAX_GAIN_LEVEL} to {_MAX_GAIN_LEVEL}")
    bit_counts = _split_size_codes(size_codes, block_size)[0]
    paths = np.frombuffer(_read_bytes(reader, -(-int(bit_counts.sum()) // 8)), np.uint8).copy()
    stream_bytes = int.from_bytes(_read_bytes(reader, 4), "little")
    max_stream_bytes = _MAX_STREAM_BYTES_PER_VALUE * block_size * block_count
    if stream_bytes > max_stream_bytes:
        raise FrameError(f"the magnitude stream has {stream_bytes} bytes; the limit is {max_stream_bytes}")
    return QuantizedBlocks(
        block_size, seed, size_codes, gain_levels, paths, _read_bytes(reader, stream_bytes)
    )


def _list_path_sizes(block_size: int) -> np.ndarray:
    """Return the path bits of each size code: 0, then `(8 + c % 8) << (c // 8)` up to 1/2 a value."""
    octaves, remainders = np.divmod(
        np.arange(_SIZE_CODES_PER_OCTAVE * block_size.bit_length()), _SIZE_CODES_PER_OCTAVE
    )
    sizes = (_MIN_BLOCK_BITS + remainders) << octaves
    return np.append(0, sizes[2 * sizes <= block_size])


def _split_size_codes(size_codes: np.ndarray, block_size: int) -> tuple[np.ndarray, np.ndarray]:
    """Return each block's path bits, and the table indexes of the blocks that have higher codes instead."""
    sizes = _list_path_sizes(block_size)
    is_lattice = size_codes >= len(sizes)
    return sizes[size_codes * ~is_lattice], size_codes[is_lattice] - len(sizes)


def _write_bytes(writer: SymbolWriter, data: bytes) -> None:
    """The entropy coder's time is per symbol, so it takes the bytes as 16-bit words."""
    writer.write_uniform(np.frombuffer(data + bytes(len(data) % 2), ">u2"), 2**16)


def _read_bytes(reader: SymbolReader, byte_count: int) -> bytes:
    return reader.read_uniform(-(-byte_count // 2), 2**16).astype(">u2").tobytes()[:byte_count]


def _generate_signs(seed: bytes, block_size: int) -> np.ndarray:
    """Return uint16 masks of the negative signs of two rotations. One leaves a sparse block non-Gaussian."""
    is_negative = generate_dither(seed, (2, block_size)) < 0
    return np.packbits(is_negative, axis=1, bitorder="little").view("<u2")
