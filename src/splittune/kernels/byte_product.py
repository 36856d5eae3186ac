"""Products of float32 rows, rounded to 8 bits, with a matrix whose entries are small integers on a grid.

The matrix is `weights[i, j] * inner_steps[i] * outer_steps[j] + inner_terms[i] * outer_terms[j]`, and `i` is
summed over. The weights are exact. Rounding the rows gives a relative error of about 0.7%. The wide form has
16-bit words with 13 bits for the rows and 14 for the weights, to which it rounds any matrix.
"""

import importlib
from typing import Any

import numpy as np

from splittune.kernels.byte_layout import (
    BLOCK_COLUMN_COUNT,
    BLOCK_ROW_COUNT,
    GROUP_SIZE,
    GROUP_WORD_COUNT,
    MAX_WIDE_LEVEL,
    MAX_WIDE_WEIGHT,
)
from splittune.kernels.compilation import USES_LIBRARY, compile_kernel, export_kernel
from splittune.kernels.signatures import (
    Float32Cube,
    Float32Matrix,
    Float32Vector,
    Int8Vector,
    Int16Vector,
    Int32Cube,
    Int64Vector,
    Uint8Matrix,
    Uint16Matrix,
)

_multiply_block: Any = (
    None if USES_LIBRARY else importlib.import_module("splittune.kernels.byte_block").multiply_block
)
_MIN_MAGNITUDE = np.float32(1e-30)
_DITHER_ROW_STRIDE = 1237
_CHUNK_COLUMN_COUNT = 128
"""Columns whose sums are stored together, so that each cache line of the output is written once."""


@compile_kernel()
def _is_range(columns: np.ndarray | None) -> bool:
    if columns is None:
        return True
    return bool((columns[1:] - columns[:-1] == 1).all())


@export_kernel(fastmath={"contract", "reassoc"})
def quantize_rows(
    rows: Float32Matrix,
    columns: Int64Vector | None,
    inner_steps: Float32Vector,
    inner_terms: Float32Vector,
    dither: Float32Vector,
    weight_bias: int,
    level_prototype: Int8Vector | Int16Vector,
) -> tuple[Int32Cube, Float32Cube, Int32Cube, Float32Vector]:
    """Round `rows[:, columns] * inner_steps` down, after adding an entry of `dither`, from 0 to 1.

    Returns the levels [block, word, row], their scales [block, group, row], the offsets that cancel
    `weight_bias` [block, group, row], and each row's product with `inner_terms`. The levels have the type
    of `level_prototype`.
    """
    value_count, value_bytes = len(inner_steps), level_prototype.itemsize
    max_level = np.float32((127 if value_bytes == 1 else MAX_WIDE_LEVEL) - 0.01)
    min_level = -np.ceil(max_level)
    block_count, group_count = -(-len(rows) // BLOCK_ROW_COUNT), -(-value_count // GROUP_SIZE)
    levels = np.empty((block_count, group_count * GROUP_WORD_COUNT * value_bytes, BLOCK_ROW_COUNT), np.int32)
    scales = np.zeros((block_count, group_count, BLOCK_ROW_COUNT), np.float32)
    offsets = np.zeros((block_count, group_count, BLOCK_ROW_COUNT), np.int32)
    terms = np.empty(len(rows), np.float32)
    values, row_levels = (
        np.zeros(group_count * GROUP_SIZE, np.float32),
        np.empty(group_count * GROUP_SIZE, level_prototype.dtype),
    )
    gathered, is_range = np.empty(value_count, np.float32), _is_range(columns)
    value_bits, words = values.view(np.int32), row_levels.view(np.int32)
    for row_index in range(len(rows)):
        row, term = rows[row_index], np.float32(0)
        if columns is not None and not is_range:
            for index in range(value_count):
                gathered[index] = row[np.uint64(columns[index])]
            row = gathered
        elif columns is not None:
            row = row[columns[0] :]
        for index in range(value_count):
            values[index] = row[index] * inner_steps[index]
            term += row[index] * inner_terms[index]
        terms[row_index] = term
        block, lane = divmod(row_index, BLOCK_ROW_COUNT)
        row_dither = dither[row_index * _DITHER_ROW_STRIDE % (len(dither) - GROUP_SIZE - group_count) :]
        for group in range(group_count):
            start = np.uint64(group * GROUP_SIZE)
            # The bits of magnitudes are ordered like their values, with NaN last.
            max_bits = np.int32(0)
            for index in range(np.uint64(GROUP_SIZE)):
                max_bits = max(max_bits, np.int32(value_bits[start + index] & 0x7FFFFFFF))
            scale = (np.int32(max_bits).view(np.float32) + _MIN_MAGNITUDE) / max_level
            inverse_scale, level_sum = np.float32(1) / scale, np.int32(0)
            for index in range(np.uint64(GROUP_SIZE)):
                rounded = np.floor(
                    values[start + index] * inverse_scale + row_dither[np.uint64(group) + index]
                )
                level = np.int32(rounded if rounded > min_level else min_level)
                row_levels[start + index] = level
                level_sum = np.int32(level_sum + level)
            scales[block, group, lane], offsets[block, group, lane] = scale, -weight_bias * level_sum
        for index in range(len(words)):
            levels[block, index, lane] = words[index]
    return levels, scales, offsets, terms


@export_kernel()
def round_weights(rows: Float32Matrix) -> tuple[Uint16Matrix, Float32Vector]:
    """Return wide weights, with both sides padded to a multiple of GROUP_SIZE, and each row's step."""
    row_count, column_count = rows.shape
    shape = (-(-row_count // GROUP_SIZE) * GROUP_SIZE, -(-column_count // GROUP_SIZE) * GROUP_SIZE)
    weights, steps = np.zeros(shape, np.uint16), np.empty(row_count, np.float32)
    for row_index in range(row_count):
        row, row_bits, max_bits = rows[row_index], rows[row_index].view(np.int32), np.int32(0)
        for index in range(column_count):
            max_bits = max(max_bits, np.int32(row_bits[index] & 0x7FFFFFFF))
        steps[row_index] = (np.int32(max_bits).view(np.float32) + _MIN_MAGNITUDE) / MAX_WIDE_WEIGHT
        inverse_step = np.float32(1) / steps[row_index]
        for index in range(column_count):
            weights[row_index, index] = np.int32(np.rint(row[index] * inverse_step))
    return weights, steps


@export_kernel()
def pack_weights(weights: Uint8Matrix | Uint16Matrix, sums_rows: bool) -> Int32Cube:
    """Return [block, word, column]. Both sides of `weights` are multiples of GROUP_SIZE."""
    (row_count, column_count), word_size = weights.shape, 4 // weights.itemsize
    if sums_rows:
        word_count = row_count // word_size
        packed = np.empty((column_count // BLOCK_COLUMN_COUNT, word_count, BLOCK_COLUMN_COUNT), np.int32)
        words = np.empty((2, column_count), np.int32)
        for first_word in range(0, word_count, 2):
            words[:] = 0
            for offset in range(2 * word_size):
                row, word_line = weights[word_size * first_word + offset], words[offset // word_size]
                shift = np.int32(8 * weights.itemsize * (offset % word_size))
                for index in range(column_count):
                    word_line[index] |= np.int32(np.int32(row[index]) << shift)
            for block in range(len(packed)):
                for line in range(2):
                    for column in range(BLOCK_COLUMN_COUNT):
                        packed[block, first_word + line, column] = words[
                            line, block * BLOCK_COLUMN_COUNT + column
                        ]
        return packed
    packed = np.empty(
        (row_count // BLOCK_COLUMN_COUNT, column_count // word_size, BLOCK_COLUMN_COUNT), np.int32
    )
    for block in range(len(packed)):
        block_words = weights[block * BLOCK_COLUMN_COUNT : (block + 1) * BLOCK_COLUMN_COUNT].view(np.int32)
        for word in range(column_count // word_size):
            for column in range(BLOCK_COLUMN_COUNT):
                packed[block, word, column] = block_words[column, word]
    return packed


@export_kernel(fastmath={"contract"})
def multiply_levels(
    levels: Int32Cube,
    scales: Float32Cube,
    offsets: Int32Cube,
    terms: Float32Vector,
    weights: Int32Cube,
    outer_steps: Float32Vector,
    outer_terms: Float32Vector,
    outputs: Float32Matrix,
    columns: Int64Vector,
    accumulates: bool,
) -> None:
    """Store the product in `outputs[:, columns]`, or add it. The first four arrays are `quantize_rows`'s."""
    group_count = scales.shape[1]
    value_bytes = levels.shape[1] // (group_count * GROUP_WORD_COUNT)
    sums = np.empty((_CHUNK_COLUMN_COUNT, BLOCK_ROW_COUNT), np.float32)
    values = np.empty(_CHUNK_COLUMN_COUNT, np.float32)
    is_range = _is_range(columns)
    for block in range(len(levels)):
        first_row = block * BLOCK_ROW_COUNT
        for start in range(0, len(columns), _CHUNK_COLUMN_COUNT):
            chunk_columns = columns[start : start + _CHUNK_COLUMN_COUNT]
            sums[:] = 0
            for offset in range(0, len(chunk_columns), BLOCK_COLUMN_COUNT):
                block_weights = weights[(start + offset) // BLOCK_COLUMN_COUNT]
                _multiply_block(
                    levels[block],
                    scales[block],
                    offsets[block],
                    block_weights,
                    sums[offset:],
                    group_count,
                    value_bytes,
                )
            steps, column_terms, flat_sums = outer_steps[start:], outer_terms[start:], sums.ravel()
            for row in range(min(BLOCK_ROW_COUNT, len(terms) - first_row)):
                output, term, row_sums = outputs[first_row + row], terms[first_row + row], flat_sums[row:]
                for index in range(len(chunk_columns)):
                    values[index] = (
                        row_sums[index * BLOCK_ROW_COUNT] * steps[index] + term * column_terms[index]
                    )
                if is_range:
                    # Only this loop is vectorized.
                    part = output[chunk_columns[0] :]
                    for index in range(len(chunk_columns)):
                        part[index] = part[index] + values[index] if accumulates else values[index]
                else:
                    for index in range(len(chunk_columns)):
                        column = np.uint64(chunk_columns[index])
                        output[column] = output[column] + values[index] if accumulates else values[index]
