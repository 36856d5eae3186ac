"""Entropy coding of the magnitudes of lattice codewords. Magnitude `j` stands for the values ±(j + 1/2).

They have a stream of their own, so that parsing a payload does not decode them.
"""

import math

import numpy as np

from splittune.codec.entropy.ans import AnsStack, build_model, pop_bits, pop_tokens, push_bits, push_tokens
from splittune.codec.levels import expand_level, round_to_level
from splittune.errors import FrameError
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Int32Matrix, Int64Vector, Uint32Matrix, Uint32Vector, Uint64Vector

TABLE_COUNT = 160
_TABLES_PER_OCTAVE = 4
_MIN_LEVEL = -16
_TOKEN_COUNT = 256
_MIN_SHIFTED_TABLE_INDEX = 44
"""Low bits are split off down to this table. The 256 tokens then cover 12 standard deviations or more."""
_END_MARKER = b"\xff\xff\xff"
"""The initial state. From a state of 0, a truncated stream would decode as zeros."""


@compile_kernel()
def select_table(mean_square: float) -> int:
    """Return the index of the table for a codeword of this mean square."""
    return max(round_to_level(1 / (math.exp(1 / mean_square) - 1), 0.5, _TABLES_PER_OCTAVE) - _MIN_LEVEL, 0)


def encode_magnitudes(magnitudes: np.ndarray, table_indexes: np.ndarray) -> bytes:
    """`magnitudes` is int32 [block_count, block_size], and `table_indexes` is int64."""
    stack = AnsStack(_END_MARKER, 2 * magnitudes.size)
    _push_blocks(stack.registers, stack.words, magnitudes, table_indexes, _MODELS)
    return stack.serialize()


def decode_magnitudes(stream: bytes, table_indexes: np.ndarray, block_size: int) -> np.ndarray:
    stack = AnsStack(stream)
    magnitudes = _pop_blocks(stack.registers, stack.words, block_size, table_indexes, _MODELS)
    if stack.serialize() != _END_MARKER:
        raise FrameError(f"the magnitude stream of {len(stream)} bytes does not end with its last block")
    return magnitudes


@compile_kernel()
def _count_low_bits(table_index: int) -> int:
    assert 0 <= table_index < TABLE_COUNT, "a magnitude table does not exist"
    return max(table_index - _MIN_SHIFTED_TABLE_INDEX, 0) // (2 * _TABLES_PER_OCTAVE)


@export_kernel()
def _push_blocks(
    registers: Uint64Vector,
    words: Uint32Vector,
    blocks: Int32Matrix,
    table_indexes: Int64Vector,
    models: Uint32Matrix,
) -> None:
    tokens, low_bits = np.empty(blocks.shape[1], np.uint8), np.empty(blocks.shape[1], np.int32)
    for block in range(len(blocks) - 1, -1, -1):
        shift, magnitudes = _count_low_bits(table_indexes[block]), blocks[block]
        for index in range(len(tokens)):
            tokens[index], low_bits[index] = (
                magnitudes[index] >> shift,
                magnitudes[index] & ((1 << shift) - 1),
            )
        if shift:
            push_bits(registers, words, low_bits, np.full(1, shift, np.uint8))
        push_tokens(registers, words, tokens, models[table_indexes[block]])


@export_kernel()
def _pop_blocks(
    registers: Uint64Vector,
    words: Uint32Vector,
    block_size: int,
    table_indexes: Int64Vector,
    models: Uint32Matrix,
) -> Int32Matrix:
    blocks, tokens = np.empty((len(table_indexes), block_size), np.int32), np.empty(block_size, np.uint8)
    for block, table_index in enumerate(table_indexes):
        shift, magnitudes = _count_low_bits(table_index), blocks[block]
        pop_tokens(registers, words, tokens, models[table_index])
        if shift:
            pop_bits(registers, words, magnitudes, np.full(1, shift, np.uint8))
        for index in range(block_size):
            magnitudes[index] = np.int32(tokens[index]) << shift | (magnitudes[index] if shift else 0)
    return blocks


@export_kernel()
def _build_models() -> Uint32Matrix:
    """Return a half-Gaussian model for each table. IEEE 754 fixes every rounding."""
    models, weights = np.empty((TABLE_COUNT, _TOKEN_COUNT + 1), np.uint32), np.empty(_TOKEN_COUNT)
    for table_index in range(TABLE_COUNT):
        scale = expand_level(table_index + _MIN_LEVEL, _TABLES_PER_OCTAVE) / (
            1 << 2 * _count_low_bits(table_index)
        )
        weight, ratio, total = 1.0, 1.0, 0.0
        for token in range(_TOKEN_COUNT):
            weights[token] = weight = weight * ratio
            ratio, total = ratio * (scale / (scale + 1)), total + weight
        for token in range(_TOKEN_COUNT):
            weights[token] /= total
        for token, start in enumerate(build_model(weights)):
            models[table_index, token] = start
    return models


_MODELS = _build_models()
