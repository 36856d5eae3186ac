"""Entropy coding of the magnitudes of lattice codewords. Magnitude `j` stands for the values ±(j + 1/2).

They have a stream of their own, so that parsing a payload does not decode them.
"""

import functools

import numpy as np

from splittune.codec.entropy.ans import TOTAL_FREQUENCY, AnsStack, BlockModels, TokenModel, build_model
from splittune.codec.levels import expand_levels, round_to_levels
from splittune.errors import FrameError

TABLE_COUNT = 160
_TABLES_PER_OCTAVE = 4
_MIN_LEVEL = -16
_TOKEN_COUNT = 256
_MIN_SHIFTED_TABLE_INDEX = 44
"""Low bits are split off down to this table. The 256 tokens then cover 12 standard deviations or more."""
_END_MARKER = b"\xff\xff\xff"
"""The initial state. From a state of 0, a truncated stream would decode as zeros."""


def select_tables(mean_squares: np.ndarray) -> np.ndarray:
    """Return the index of the table for codewords of each mean square."""
    levels = round_to_levels(1 / np.expm1(1 / mean_squares), levels_per_octave=_TABLES_PER_OCTAVE)
    return np.maximum(levels - _MIN_LEVEL, 0)


def encode_magnitudes(magnitudes: np.ndarray, table_indexes: np.ndarray) -> bytes:
    """`magnitudes` is int32 [block_count, block_size]."""
    stack = AnsStack(_END_MARKER)
    stack.push_blocks(magnitudes, table_indexes, _build_tables())
    return stack.serialize()


def decode_magnitudes(stream: bytes, table_indexes: np.ndarray, block_size: int) -> np.ndarray:
    stack = AnsStack(stream)
    magnitudes = stack.pop_blocks(block_size, table_indexes, _build_tables())
    if stack.serialize() != _END_MARKER:
        raise FrameError(f"the magnitude stream of {len(stream)} bytes does not end with its last block")
    return magnitudes


@functools.cache
def _build_tables() -> BlockModels:
    tables = [(*model, shift) for model, shift in map(_build_table, range(TABLE_COUNT))]
    return BlockModels(*map(np.array, zip(*tables, strict=True)))


def _build_table(table_index: int) -> tuple[TokenModel, int]:
    """Return a half-Gaussian model and the count of uniform low bits. IEEE 754 fixes every rounding."""
    shift = max(table_index - _MIN_SHIFTED_TABLE_INDEX, 0) // (2 * _TABLES_PER_OCTAVE)
    scale = expand_levels(table_index + _MIN_LEVEL, _TABLES_PER_OCTAVE) / 4**shift
    weights = np.cumprod(np.cumprod([1, *[scale / (scale + 1)] * (_TOKEN_COUNT - 1)]))
    frequencies = 1 + (weights / np.cumsum(weights)[-1] * (TOTAL_FREQUENCY - _TOKEN_COUNT)).astype(np.int64)
    frequencies[0] += TOTAL_FREQUENCY - frequencies.sum()
    return build_model(frequencies), shift
