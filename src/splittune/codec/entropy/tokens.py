"""The entropy coder's passes over one flat array of symbols. `tables` defines the tokens.

An empty `contexts` or `dither` stands for none. `positions` is each symbol's index in coding order.
A `header` holds the token count less 1, and then the table index of each context that occurs.
"""

import numpy as np

from splittune.codec.entropy.ans import (
    pop_bits,
    pop_tokens,
    pop_uniform,
    push_bits,
    push_tokens,
    push_uniform,
)
from splittune.codec.entropy.tables import (
    CENTRED,
    CLASS_LOW_BIT_COUNTS,
    CLASS_STARTS,
    DIRECT_MAGNITUDE_COUNT,
    OFFSET_COUNT,
    SCALE_COUNT,
    SHAPE_COUNT,
    TOKEN_CLASSES,
    TOKEN_COUNT,
    TOKEN_SIGNS,
    build_token_model,
)
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import (
    Float32Cube,
    Int8Vector,
    Int32Vector,
    Int64Matrix,
    Uint8Vector,
    Uint32Vector,
    Uint64Vector,
)

_DIRECT_TOKEN_COUNT = 2 * DIRECT_MAGNITUDE_COUNT - 1
_TOKEN_VALUES = (TOKEN_SIGNS * CLASS_STARTS[TOKEN_CLASSES]).astype(np.int32)
_TOKEN_LOW_BIT_COUNTS = CLASS_LOW_BIT_COUNTS[TOKEN_CLASSES].astype(np.uint8)
_SCALE_DIFFERENCE_TABLE = SHAPE_COUNT * 56
"""The heavy-tailed table (v = 4) for the differences between the scale indexes of successive contexts."""


@compile_kernel()
def _partition_symbols(
    symbol_count: int, contexts: np.ndarray, dither: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Sort the symbols into runs that share a context and an offset index, and so a model.

    Return `positions`, and for each run: its context's rank among those that occur, offset index, start, end.
    """
    positions, max_key = np.empty(symbol_count, np.uint32), 0
    for index in range(symbol_count):
        key = OFFSET_COUNT * int(np.int64(contexts[index])) if len(contexts) else 0
        if len(dither):
            # The one's complement mirrors a negative dither exactly: -128..-1 onto 127..0.
            key += (dither[index] ^ (dither[index] >> 7)) >> 4
        positions[index], max_key = key, max(max_key, key)
    starts = np.zeros(max_key + 1, np.uint32)
    for index in range(symbol_count if max_key else 0):
        starts[positions[index]] += 1
    if not max_key:
        starts[0] = symbol_count
    runs = np.empty((len(starts), 4), np.int64)
    run_count, end, rank, last_context = 0, np.int64(0), -1, -1
    for key in range(len(starts)):
        count = np.int64(starts[key])
        if count:
            rank, last_context = rank + (key // OFFSET_COUNT != last_context), key // OFFSET_COUNT
            starts[key], end = end, end + count
            runs[run_count, 0], runs[run_count, 1] = rank, key % OFFSET_COUNT if len(dither) else CENTRED
            runs[run_count, 2], runs[run_count, 3] = starts[key], end
            run_count += 1
    for index in range(symbol_count):
        if max_key:
            symbol_key = positions[index]
            positions[index] = starts[symbol_key]
            starts[symbol_key] += 1
        else:
            positions[index] = index
    return positions, runs[:run_count]


@compile_kernel()
def _tokenize_symbols(
    symbols: np.ndarray, dither: np.ndarray, positions: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the tokens in coding order, and the low bits and their counts for the symbols that have any."""
    tokens, bit_counts = np.empty(len(symbols), np.uint8), np.empty(len(symbols), np.uint8)
    low_bits, large_count = np.empty_like(symbols), np.uint64(0)
    for index, symbol in enumerate(symbols):
        magnitude_class = magnitude = abs(symbol)
        if magnitude >= DIRECT_MAGNITUDE_COUNT:
            bit_count = (np.float32(magnitude).view(np.int32) >> 23) - 129  # The exponent, less 2.
            magnitude_class = 4 + 4 * bit_count + (magnitude >> bit_count)
            bit_counts[large_count], low_bits[large_count] = bit_count, magnitude & ((1 << bit_count) - 1)
            large_count += np.uint64(1)
        sign = (dither[index] >> 7) | 1 if len(dither) else 1
        tokens[positions[index]] = 2 * magnitude_class - (sign * symbol > 0)
    return tokens, low_bits[:large_count].copy(), bit_counts[:large_count].copy()


@compile_kernel()
def _restore_symbols(
    registers: np.ndarray, words: np.ndarray, tokens: np.ndarray, dither: np.ndarray, positions: np.ndarray
) -> np.ndarray:
    """Pop the low bits, and invert `_tokenize_symbols`."""
    symbols, large_count = np.empty(len(tokens), np.int32), np.uint64(0)
    large_indexes, bit_counts = np.empty(len(tokens), np.uint32), np.empty(len(tokens), np.uint8)
    for index, position in enumerate(positions):
        token = tokens[position]
        symbols[index] = _TOKEN_VALUES[token] * ((dither[index] >> 7) | 1 if len(dither) else 1)
        large_indexes[large_count], bit_counts[large_count] = index, _TOKEN_LOW_BIT_COUNTS[token]
        large_count += np.uint64(token >= _DIRECT_TOKEN_COUNT)
    low_bits = np.empty(large_count, np.int32)
    pop_bits(registers, words, low_bits, bit_counts)
    for rank, bits in enumerate(low_bits):
        symbols[large_indexes[rank]] += bits if symbols[large_indexes[rank]] > 0 else -bits
    return symbols


@compile_kernel()
def _select_tables(tokens: np.ndarray, runs: np.ndarray, token_costs: np.ndarray) -> np.ndarray:
    """Return a `header` with the table that takes the fewest bits for each context."""
    header = np.zeros(runs[-1, 0] + 2, np.int32)
    costs, counts = np.zeros(token_costs.shape[2], np.float32), np.zeros(TOKEN_COUNT, np.int32)
    for run in range(len(runs)):
        max_token = np.int64(0)
        for index in range(np.uint64(runs[run, 2]), np.uint64(runs[run, 3])):
            counts[tokens[index]] += 1
            max_token = max(max_token, np.int64(tokens[index]))
        header[0] = max(header[0], max_token)
        for token in range(max_token + 1):
            if counts[token]:
                count, addends = np.float32(counts[token]), token_costs[runs[run, 1], token]
                counts[token] = 0
                for table in range(len(costs)):
                    costs[table] += count * addends[table]
        if run + 1 == len(runs) or runs[run + 1, 0] != runs[run, 0]:
            best_table = 0
            for table in range(len(costs)):
                if costs[table] < costs[best_table]:
                    best_table = table
            header[1 + runs[run, 0]], costs[:] = best_table, 0
    return header if header[0] else header[:1]


@compile_kernel()
def _split_header(header: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the shape indexes, and the first scale index followed by the differences of the others."""
    shape_indexes, scale_symbols = np.empty(len(header) - 1, np.int32), np.empty(len(header) - 1, np.int32)
    previous_scale_index = 0
    for rank in range(len(header) - 1):
        scale_index, shape_indexes[rank] = divmod(header[1 + rank], SHAPE_COUNT)
        scale_symbols[rank], previous_scale_index = scale_index - previous_scale_index, scale_index
    return shape_indexes, scale_symbols


@compile_kernel()
def _sum_header_checksums(header: np.ndarray) -> int:
    """Return the sum of the CRC-32s of the header's uniform fields, as `zlib.crc32` computes them."""
    shape_indexes, scale_symbols = _split_header(header)
    total = 0
    for values in (header[:1], shape_indexes, scale_symbols[:1]):
        checksum = 0xFFFFFFFF
        for value in values:
            checksum ^= value
            for _ in range(32):
                checksum = checksum >> 1 ^ 0xEDB88320 & -(checksum & 1)
        total += checksum ^ 0xFFFFFFFF
    return total


@export_kernel()
def plan_symbols(
    symbols: Int32Vector, contexts: Uint8Vector, dither: Int8Vector, token_costs: Float32Cube
) -> tuple[int, tuple[Int32Vector, Int64Matrix, Uint8Vector, Int32Vector, Uint8Vector]]:
    """Return the header's checksum, and the arguments of `push_symbols`."""
    positions, runs = _partition_symbols(len(symbols), contexts, dither)
    tokens, low_bits, bit_counts = _tokenize_symbols(symbols, dither, positions)
    header = _select_tables(tokens, runs, token_costs)
    return _sum_header_checksums(header), (header, runs.copy(), tokens, low_bits, bit_counts)


@export_kernel()
def push_symbols(
    registers: Uint64Vector,
    words: Uint32Vector,
    header: Int32Vector,
    runs: Int64Matrix,
    tokens: Uint8Vector,
    low_bits: Int32Vector,
    bit_counts: Uint8Vector,
) -> None:
    """It pushes at most `len(tokens) + len(low_bits) + 3 * len(header)` values."""
    if header[0]:
        push_bits(registers, words, low_bits, bit_counts)
        for run in range(len(runs) - 1, -1, -1):
            model = build_token_model(np.int64(header[1 + runs[run, 0]]), runs[run, 1], header[0] + 1)
            push_tokens(registers, words, tokens[runs[run, 2] : runs[run, 3]], model)
        shape_indexes, scale_symbols = _split_header(header)
        if len(scale_symbols) > 1:
            positions, no_dither = np.arange(len(scale_symbols) - 1).astype(np.uint32), np.empty(0, np.int8)
            tokens, low_bits, bit_counts = _tokenize_symbols(scale_symbols[1:], no_dither, positions)
            push_bits(registers, words, low_bits, bit_counts)
            push_tokens(registers, words, tokens, _build_scale_difference_model())
        push_uniform(registers, words, scale_symbols[:1], np.int64(SCALE_COUNT))
        push_uniform(registers, words, shape_indexes, np.int64(SHAPE_COUNT))
    push_uniform(registers, words, header[:1], np.int64(TOKEN_COUNT))


@export_kernel()
def pop_symbols(
    registers: Uint64Vector, words: Uint32Vector, count: int, contexts: Uint8Vector, dither: Int8Vector
) -> tuple[int, Int32Vector]:
    """Return the header's checksum, or -1 if it names a scale index that does not exist, and the symbols."""
    one = np.int64(1)
    header = pop_uniform(registers, words, one, np.int64(TOKEN_COUNT))
    max_token = header[0]
    if not max_token:
        return _sum_header_checksums(header), np.zeros(count, np.int32)
    positions, runs = _partition_symbols(count, contexts, dither)
    shape_indexes = pop_uniform(registers, words, runs[-1, 0] + 1, np.int64(SHAPE_COUNT))
    scale_index = np.int64(pop_uniform(registers, words, one, np.int64(SCALE_COUNT))[0])
    header = np.empty(len(shape_indexes) + 1, np.int32)
    header[0], header[1] = max_token, SHAPE_COUNT * scale_index + shape_indexes[0]
    if len(shape_indexes) > 1:
        tokens = np.empty(len(shape_indexes) - 1, np.uint8)
        pop_tokens(registers, words, tokens, _build_scale_difference_model())
        differences = _restore_symbols(
            registers, words, tokens, dither[:0], np.arange(len(tokens)).astype(np.uint32)
        )
        for rank, difference in enumerate(differences, 1):
            scale_index += difference
            if not 0 <= scale_index < SCALE_COUNT:
                return -1, differences
            header[1 + rank] = SHAPE_COUNT * scale_index + shape_indexes[rank]
    tokens = np.empty(count, np.uint8)
    for run in range(len(runs)):
        model = build_token_model(np.int64(header[1 + runs[run, 0]]), runs[run, 1], max_token + 1)
        pop_tokens(registers, words, tokens[runs[run, 2] : runs[run, 3]], model)
    return _sum_header_checksums(header), _restore_symbols(registers, words, tokens, dither, positions)


@compile_kernel()
def _build_scale_difference_model() -> np.ndarray:
    return build_token_model(np.int64(_SCALE_DIFFERENCE_TABLE), np.int64(CENTRED), np.int64(TOKEN_COUNT))
