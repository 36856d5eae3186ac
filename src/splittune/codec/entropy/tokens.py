"""The entropy coder's passes over flat arrays of symbols. `tables` defines the tokens.

An empty `contexts` or `dither` stands for none. `positions` is each symbol's index in coding order.
"""

import numpy as np

from splittune.codec.entropy.tables import (
    CENTRED,
    CLASS_STARTS,
    DIRECT_MAGNITUDE_COUNT,
    OFFSET_COUNT,
    TOKEN_CLASSES,
    TOKEN_SIGNS,
    TOKEN_WIDTHS,
)
from splittune.kernels.compilation import export_kernel
from splittune.kernels.signatures import (
    Float32Cube,
    Float32Matrix,
    Int8Vector,
    Int32Vector,
    Int64Matrix,
    Uint8Vector,
    Uint32Vector,
)

_CONTEXT_COUNT = 256
_DIRECT_TOKEN_COUNT = 2 * DIRECT_MAGNITUDE_COUNT - 1
_TOKEN_MAGNITUDES = CLASS_STARTS[TOKEN_CLASSES]


@export_kernel()
def partition_symbols(
    symbol_count: int, contexts: Uint8Vector, dither: Int8Vector
) -> tuple[Uint32Vector, Int64Matrix]:
    """Sort the symbols into runs that share a context and an offset index, and so a model.

    Return `positions`, and for each run: its context's rank among those that occur, offset index, start, end.
    """
    positions, starts = np.empty(symbol_count, np.uint32), np.zeros(_CONTEXT_COUNT * OFFSET_COUNT, np.int64)
    for index in range(symbol_count):
        key = OFFSET_COUNT * np.int64(contexts[index]) if len(contexts) else 0
        if len(dither):
            # The one's complement mirrors a negative dither exactly: -128..-1 onto 127..0.
            key += (dither[index] ^ (dither[index] >> 7)) >> 4
        positions[index] = key
        starts[key] += 1
    runs = np.empty((len(starts), 4), np.int64)
    run_count, end, rank, last_context = 0, 0, -1, -1
    for key in range(len(starts)):
        count = starts[key]
        if count:
            rank, last_context = rank + (key // OFFSET_COUNT != last_context), key // OFFSET_COUNT
            starts[key], end = end, end + count
            runs[run_count, 0], runs[run_count, 1] = rank, key % OFFSET_COUNT if len(dither) else CENTRED
            runs[run_count, 2], runs[run_count, 3] = starts[key], end
            run_count += 1
    for index, symbol_key in enumerate(positions):
        positions[index] = starts[symbol_key]
        starts[symbol_key] += 1
    return positions, runs[:run_count]


@export_kernel()
def tokenize_symbols(
    symbols: Int32Vector, dither: Int8Vector, positions: Uint32Vector
) -> tuple[Int32Vector, Int32Vector, Int32Vector]:
    """Return the tokens in coding order, and the low bits and their ranges for the symbols that have any."""
    tokens, low_bits, widths = np.empty_like(symbols), np.empty_like(symbols), np.empty_like(symbols)
    large_count = 0
    for index, symbol in enumerate(symbols):
        magnitude_class = magnitude = abs(symbol)
        if magnitude >= DIRECT_MAGNITUDE_COUNT:
            bit_count = 2
            while magnitude >> bit_count >= 8:
                bit_count += 1
            magnitude_class = 4 + 4 * bit_count + (magnitude >> bit_count)
            widths[large_count], low_bits[large_count] = 1 << bit_count, magnitude & ((1 << bit_count) - 1)
            large_count += 1
        sign = (dither[index] >> 7) | 1 if len(dither) else 1
        tokens[positions[index]] = 2 * magnitude_class - (sign * symbol > 0)
    return tokens, low_bits[:large_count], widths[:large_count]


@export_kernel()
def sum_table_costs(tokens: Int32Vector, runs: Int64Matrix, token_costs: Float32Cube) -> Float32Matrix:
    """Return the bits of each context's tokens under each table, [context rank, table]."""
    costs = np.zeros((runs[-1, 0] + 1, token_costs.shape[2]), np.float32)
    for run in range(len(runs)):
        counts = np.zeros(token_costs.shape[1], np.int64)
        for token in tokens[runs[run, 2] : runs[run, 3]]:
            counts[token] += 1
        for token, count in enumerate(counts):
            if count:
                sums, addends = costs[runs[run, 0]], token_costs[runs[run, 1], token]
                for table in range(len(sums)):
                    sums[table] += np.float32(count) * addends[table]
    return costs


@export_kernel()
def list_low_bit_ranges(tokens: Int32Vector, positions: Uint32Vector) -> Int32Vector:
    """Return the ranges that `tokenize_symbols` returned with `tokens`."""
    widths, large_count = np.empty_like(tokens), 0
    for position in positions:
        if tokens[position] >= _DIRECT_TOKEN_COUNT:
            widths[large_count] = TOKEN_WIDTHS[tokens[position]]
            large_count += 1
    return widths[:large_count]


@export_kernel()
def restore_symbols(
    tokens: Int32Vector, low_bits: Int32Vector, dither: Int8Vector, positions: Uint32Vector
) -> Int32Vector:
    """Invert `tokenize_symbols`."""
    symbols, large_count = np.empty_like(tokens), 0
    for index, position in enumerate(positions):
        token = np.uint32(tokens[position])
        magnitude = _TOKEN_MAGNITUDES[token]
        if token >= _DIRECT_TOKEN_COUNT:
            magnitude += low_bits[large_count]
            large_count += 1
        symbols[index] = magnitude * TOKEN_SIGNS[token] * ((dither[index] >> 7) | 1 if len(dither) else 1)
    return symbols
