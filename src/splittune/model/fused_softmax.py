"""`softmax(hidden W^T) W` of a narrow head in one kernel (journal/narrow-passes.md).

With few columns, a library's two products take less time than moving their logits through memory. Here the
logits of 64 rows and 64 tokens stay in the first-level cache. Each row has its own lane, so no value of one
row changes the result of another. The 16 accumulators need the 32 registers of AVX-512.
"""

import math
from typing import Any

import numpy as np

from splittune.kernels.compilation import compile_kernel
from splittune.kernels.simd import (
    LANE_COUNT,
    allocate_aligned,
    broadcast_value,
    load_vector,
    select_maxima,
    split_exponents,
    store_vector,
)

BLOCK_SIZE = 4 * LANE_COUNT
"""Of the rows and of the tokens."""
GROUP_SIZE = 4
"""The outputs that one pass over an operand accumulates."""
_LOG2_E = np.float32(math.log2(math.e))
_MAX_UNSHIFTED_EXPONENT = 100
_EXP2_COEFFICIENTS = (0.0018775767, 0.0089893397, 0.055826318, 0.24015361, 0.69315308, 0.99999994)
"""The polynomial, highest degree first, is within 2e-7 of `2 ** x` for `x` from 0 to 1."""

_Block = tuple[Any, Any, Any, Any]
"""One value for each of BLOCK_SIZE rows, in four vectors."""


@compile_kernel(inline="always")
def _load_block(values: np.ndarray, index: int) -> _Block:
    start = index * BLOCK_SIZE
    return (
        load_vector(values, start),
        load_vector(values, start + LANE_COUNT),
        load_vector(values, start + 2 * LANE_COUNT),
        load_vector(values, start + 3 * LANE_COUNT),
    )


@compile_kernel(inline="always")
def _store_block(values: np.ndarray, index: int, block: _Block) -> None:
    start = index * BLOCK_SIZE
    store_vector(values, start, block[0])
    store_vector(values, start + LANE_COUNT, block[1])
    store_vector(values, start + 2 * LANE_COUNT, block[2])
    store_vector(values, start + 3 * LANE_COUNT, block[3])


@compile_kernel()
def _add_multiple(sums: _Block, factor: np.float32, block: _Block) -> _Block:
    factors = broadcast_value(factor)
    return (
        sums[0] + factors * block[0],
        sums[1] + factors * block[1],
        sums[2] + factors * block[2],
        sums[3] + factors * block[3],
    )


@compile_kernel()
def _multiply_blocks(weight: np.ndarray, blocks: np.ndarray, products: np.ndarray, is_added: bool) -> None:
    """`weight` is [output group, input, GROUP_SIZE]. The others have a block for each input or output."""
    zeros = broadcast_value(0)
    for group in range(len(weight)):
        output = GROUP_SIZE * group
        first = second = third = fourth = (zeros, zeros, zeros, zeros)
        if is_added:
            first, second = _load_block(products, output), _load_block(products, output + 1)
            third, fourth = _load_block(products, output + 2), _load_block(products, output + 3)
        for index in range(weight.shape[1]):
            block = _load_block(blocks, index)
            first = _add_multiple(first, weight[group, index, 0], block)
            second = _add_multiple(second, weight[group, index, 1], block)
            third = _add_multiple(third, weight[group, index, 2], block)
            fourth = _add_multiple(fourth, weight[group, index, 3], block)
        _store_block(products, output, first)
        _store_block(products, output + 1, second)
        _store_block(products, output + 2, third)
        _store_block(products, output + 3, fourth)


@compile_kernel()
def _exponentiate_blocks(
    logits: np.ndarray, token_count: int, shifts: np.ndarray, maxima: np.ndarray, totals: np.ndarray
) -> None:
    """Replace the first `token_count` blocks by `2 ** (logits - shifts)`. Update `maxima` and `totals`."""
    for lane in range(0, BLOCK_SIZE, LANE_COUNT):
        shift, maximum, total = load_vector(shifts, lane), load_vector(maxima, lane), broadcast_value(0)
        for token in range(token_count):
            exponents = load_vector(logits, token * BLOCK_SIZE + lane)
            maximum = select_maxima(maximum, exponents)
            biased_exponents = select_maxima(broadcast_value(1), exponents - shift + broadcast_value(127))
            powers, fractions = split_exponents(biased_exponents)
            mantissas = broadcast_value(_EXP2_COEFFICIENTS[0])
            for coefficient in _EXP2_COEFFICIENTS[1:]:
                mantissas = mantissas * fractions + broadcast_value(coefficient)
            total = total + mantissas * powers
            store_vector(logits, token * BLOCK_SIZE + lane, mantissas * powers)
        store_vector(maxima, lane, maximum)
        store_vector(totals, lane, load_vector(totals, lane) + total)


@compile_kernel()
def _reduce_vocabulary(
    hidden: np.ndarray, logit_weight: np.ndarray, row_weight: np.ndarray, vocabulary_size: int
) -> tuple[np.ndarray, np.ndarray]:
    row_count, hidden_size = hidden.shape
    expected_rows, log_normalizers = np.empty_like(hidden), np.empty(row_count, np.float32)
    columns, sums = allocate_aligned(hidden_size * BLOCK_SIZE), allocate_aligned(hidden_size * BLOCK_SIZE)
    logits, totals = allocate_aligned(BLOCK_SIZE * BLOCK_SIZE), allocate_aligned(BLOCK_SIZE)
    shifts, maxima = allocate_aligned(BLOCK_SIZE), allocate_aligned(BLOCK_SIZE)
    for start in range(0, row_count, BLOCK_SIZE):
        lane_count = min(BLOCK_SIZE, row_count - start)
        columns[:] = shifts[:] = maxima[:] = 0
        for lane in range(lane_count):
            for column in range(hidden_size):
                columns[column * BLOCK_SIZE + lane] = hidden[start + lane, column] * _LOG2_E
        for _ in range(2):
            totals[:] = 0
            for tile in range(len(logit_weight)):
                _multiply_blocks(logit_weight[tile], columns, logits, False)
                token_count = min(BLOCK_SIZE, vocabulary_size - tile * BLOCK_SIZE)
                _exponentiate_blocks(logits, token_count, shifts, maxima, totals)
                _multiply_blocks(row_weight[tile], logits, sums, tile > 0)
            for lane in range(lane_count):
                shifts[lane] = maxima[lane] if maxima[lane] > _MAX_UNSHIFTED_EXPONENT else 0
            if not shifts.any():
                break
        for lane in range(lane_count):
            log_normalizers[start + lane] = np.log(totals[lane]) + shifts[lane] / _LOG2_E
            factor = np.float32(1) / totals[lane]
            for column in range(hidden_size):
                expected_rows[start + lane, column] = sums[column * BLOCK_SIZE + lane] * factor
    return expected_rows, log_normalizers


class FusedSoftmax:
    def __init__(self, logit_weight: np.ndarray, row_weight: np.ndarray) -> None:
        """Both are float32 [vocabulary_size, hidden_size], with a multiple of GROUP_SIZE columns.

        The mean row of `logit_weight` must be near 0, so that no row's sum of exponentials underflows.
        """
        self._vocabulary_size, hidden_size = logit_weight.shape
        padding = ((0, -self._vocabulary_size % BLOCK_SIZE), (0, 0))
        logit_tiles, row_tiles = (
            np.pad(weight, padding).reshape(-1, BLOCK_SIZE, hidden_size)
            for weight in (logit_weight, row_weight)
        )
        self._weights = _group_outputs(logit_tiles), _group_outputs(row_tiles.mT)
        self._logit_columns = np.ascontiguousarray(logit_weight.T)

    def compute_logits(self, hidden: np.ndarray) -> np.ndarray:
        """For a few rows, whose product takes less time than setting up a call of oneDNN."""
        return hidden @ self._logit_columns

    def reduce_vocabulary(self, hidden: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return each row's mean of `row_weight` under the softmax of its logits, and their logsumexp."""
        return _reduce_vocabulary(np.ascontiguousarray(hidden), *self._weights, self._vocabulary_size)


def _group_outputs(tiles: np.ndarray) -> np.ndarray:
    """Map [tile, output, input] to [tile, output group, input, GROUP_SIZE]."""
    return np.ascontiguousarray(tiles.reshape(len(tiles), -1, GROUP_SIZE, tiles.shape[2]).mT)
