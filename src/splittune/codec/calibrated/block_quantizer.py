"""Quantizes blocks of values near the Gaussian rate-distortion limit, whatever their distribution.

Seeded random signs and Hadamard transforms make a block Gaussian. It becomes a gain times the codeword of a
trellis path: signs at a low rate, and otherwise a lattice point with entropy-coded magnitudes. In unbiased
mode the gain makes the error orthogonal to the block. By the symmetry of the random rotation the error then
has mean zero (the argument of DRIVE and EDEN, Vargaftik et al.).
"""

from dataclasses import dataclass

import numpy as np

from splittune.codec.calibrated.allocation import BLOCK_SIZES
from splittune.codec.calibrated.block_kernels import (
    count_path_size_codes,
    expand_blocks,
    search_blocks,
    sum_path_bits,
)
from splittune.codec.calibrated.magnitudes import TABLE_COUNT, decode_magnitudes, encode_magnitudes
from splittune.codec.dither import SEED_BYTES, generate_dither
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.levels import LEVELS_PER_OCTAVE
from splittune.errors import FrameError

_MAX_STREAM_BYTES_PER_VALUE = 3
_MAX_GAIN_LEVEL = 100 * LEVELS_PER_OCTAVE


@dataclass(frozen=True)
class QuantizedBlocks:
    block_size: int
    seed: bytes
    size_codes: np.ndarray
    """int64 [block_count]: 0, the size of a path, or `count_path_size_codes` plus a magnitude table."""
    gain_levels: np.ndarray
    """int64 [blocks whose size code is not 0]."""
    paths: np.ndarray
    """uint8: the bits of the sign codes' paths, block by block."""
    magnitude_stream: bytes


def quantize_blocks(
    blocks: np.ndarray, ideal_rates: np.ndarray, is_unbiased: bool, random_generator: np.random.Generator
) -> QuantizedBlocks:
    """Quantize float32 [block_count, block_size] with the noise of an ideal quantizer at `ideal_rates`."""
    block_count, block_size = blocks.shape
    offsets = np.full((2, block_count), 0.5)
    random_generator.random(out=offsets[0])
    seed = random_generator.bytes(SEED_BYTES)
    if is_unbiased:
        random_generator.random(out=offsets[1])
    signs, path_code_count = _generate_signs(seed, block_size), count_path_size_codes(block_size)
    size_codes, gain_levels, paths, magnitudes = search_blocks(
        blocks, ideal_rates, is_unbiased, offsets, signs, path_code_count
    )
    stream = encode_magnitudes(magnitudes, _list_table_indexes(size_codes, path_code_count))
    return QuantizedBlocks(block_size, seed, size_codes, gain_levels, paths, stream)


def dequantize_blocks(quantized: QuantizedBlocks, spare_count: int = 0) -> np.ndarray:
    """Return float32 [block_count + spare_count, block_size]. The spare blocks are zero."""
    block_size, size_codes = quantized.block_size, quantized.size_codes
    signs, path_code_count = _generate_signs(quantized.seed, block_size), count_path_size_codes(block_size)
    table_indexes = _list_table_indexes(size_codes, path_code_count)
    magnitudes = decode_magnitudes(quantized.magnitude_stream, table_indexes, block_size)
    blocks = np.empty((len(size_codes) + spare_count, block_size), np.float32)
    expand_blocks(
        size_codes, quantized.gain_levels, signs, path_code_count, quantized.paths, magnitudes, blocks
    )
    return blocks


def write_blocks(writer: SymbolWriter, quantized: QuantizedBlocks) -> None:
    writer.write_uniform(BLOCK_SIZES.index(quantized.block_size), len(BLOCK_SIZES))
    writer.write_uniform(np.frombuffer(quantized.seed, np.uint8), 256)
    writer.write_differences(quantized.size_codes)
    writer.write_differences(quantized.gain_levels)
    _write_bytes(writer, quantized.paths.tobytes())
    _write_bytes(writer, len(quantized.magnitude_stream).to_bytes(4, "little"))
    _write_bytes(writer, quantized.magnitude_stream)


def read_blocks(reader: SymbolReader, value_count: int) -> QuantizedBlocks:
    block_size = BLOCK_SIZES[reader.read_uniform(1, len(BLOCK_SIZES))[0]]
    block_count = -(-value_count // block_size)
    seed = reader.read_uniform(SEED_BYTES, 256).astype(np.uint8).tobytes()
    size_codes = reader.read_differences(block_count)
    path_code_count = count_path_size_codes(block_size)
    max_size_code = path_code_count + TABLE_COUNT - 1
    if size_codes.min() < 0 or size_codes.max() > max_size_code:
        raise FrameError(f"a block's size code is outside 0 to {max_size_code}")
    gain_levels = reader.read_differences(int(np.count_nonzero(size_codes)))
    if np.abs(gain_levels).max(initial=0) > _MAX_GAIN_LEVEL:
        raise FrameError(f"a gain level is outside {-_MAX_GAIN_LEVEL} to {_MAX_GAIN_LEVEL}")
    path_bytes = -(-sum_path_bits(size_codes, path_code_count) // 8)
    paths = np.frombuffer(_read_bytes(reader, path_bytes), np.uint8).copy()
    stream_bytes = int.from_bytes(_read_bytes(reader, 4), "little")
    max_stream_bytes = _MAX_STREAM_BYTES_PER_VALUE * block_size * block_count
    if stream_bytes > max_stream_bytes:
        raise FrameError(f"the magnitude stream has {stream_bytes} bytes; the limit is {max_stream_bytes}")
    return QuantizedBlocks(
        block_size, seed, size_codes, gain_levels, paths, _read_bytes(reader, stream_bytes)
    )


def _list_table_indexes(size_codes: np.ndarray, path_code_count: int) -> np.ndarray:
    return size_codes[size_codes >= path_code_count] - path_code_count


def _write_bytes(writer: SymbolWriter, data: bytes) -> None:
    """The entropy coder's time is per symbol, so it takes the bytes as 16-bit words."""
    writer.write_uniform(np.frombuffer(data + bytes(len(data) % 2), ">u2"), 2**16)


def _read_bytes(reader: SymbolReader, byte_count: int) -> bytes:
    return reader.read_uniform(-(-byte_count // 2), 2**16).astype(">u2").tobytes()[:byte_count]


def _generate_signs(seed: bytes, block_size: int) -> np.ndarray:
    """Return uint16 masks of the negative signs of two rotations. One leaves a sparse block non-Gaussian."""
    is_negative = generate_dither(seed, (2, block_size)) < 0
    return np.packbits(is_negative, axis=1, bitorder="little").view("<u2")
