"""Entropy coding of integer arrays, on constriction's ANS coder.

The caller gives each symbol an integer context from 0 to 255, which the decoder can compute too. For each
context that occurs, the writer selects the best of the fixed zero-centred tables and sends its index (about
6 bits if neighbouring contexts have similar scales). So contexts need only group symbols of similar scale,
and the rate follows the data. A `SymbolReader` must mirror the calls of the `SymbolWriter`, in order.
"""

import math
import zlib
from dataclasses import dataclass

import constriction
import numpy as np

from splittune.codec.entropy_tables import (
    CENTRED,
    CLASS_STARTS,
    DIRECT_MAGNITUDE_COUNT,
    MAX_MAGNITUDE,
    OFFSET_COUNT,
    SCALE_COUNT,
    SHAPE_COUNT,
    TOKEN_CLASSES,
    TOKEN_COSTS,
    TOKEN_COUNT,
    TOKEN_SIGNS,
    TOKEN_WIDTHS,
    build_token_model,
)
from splittune.errors import FrameError

_Uniform = constriction.stream.model.Uniform
_DIRECT_TOKEN_COUNT = 2 * DIRECT_MAGNITUDE_COUNT - 1
_TOKEN_VALUES = (TOKEN_SIGNS * CLASS_STARTS[TOKEN_CLASSES]).astype(np.int32)
_CHECKSUM_RANGE = 2**16
_SCALE_DIFFERENCE_TABLE = SHAPE_COUNT * 56
"""The heavy-tailed table (v = 4) for the differences between the scale indexes of successive contexts."""
_MIN_VALUES_PER_CLASS = 24
"""Below this length, a row's or column's magnitude class costs more bits than it saves."""
_MAX_CLASS = 63


@dataclass(frozen=True)
class _Partition:
    """Symbols sorted into runs that share a context and an offset index, and so a model."""

    order: np.ndarray | slice
    runs: list[tuple[int, int, slice]]
    """The context's rank among those that occur, the offset index, and the range in `order`."""
    context_count: int


def _partition_symbols(
    shape: tuple[int, ...], contexts: np.ndarray | None, dither: np.ndarray | None
) -> _Partition:
    symbol_count = math.prod(shape)
    if contexts is None and dither is None:
        return _Partition(slice(None), [(0, CENTRED, slice(0, symbol_count))], 1)
    if contexts is None:
        contexts = np.zeros(1, np.uint8)
    assert contexts.min() >= 0 and contexts.max() <= 255, "contexts must be from 0 to 255"
    keys = np.broadcast_to(contexts.astype(np.uint8, copy=False), shape)
    if dither is not None:
        # The one's complement mirrors a negative dither exactly: -128..-1 onto 127..0.
        keys = keys.astype(np.uint16) * OFFSET_COUNT + ((dither ^ (dither >> 7)) >> 4).view(np.uint8)
    keys = keys.ravel()
    counts = np.bincount(keys)
    present_keys = np.flatnonzero(counts)
    ends = np.cumsum(counts[present_keys])
    if dither is None:
        run_contexts, offset_indexes = present_keys, np.full_like(present_keys, CENTRED)
    else:
        run_contexts, offset_indexes = np.divmod(present_keys, OFFSET_COUNT)
    ranks = np.unique(run_contexts, return_inverse=True)[1]
    ranges = map(slice, (ends - counts[present_keys]).tolist(), ends.tolist())
    runs = list(zip(ranks.tolist(), offset_indexes.tolist(), ranges, strict=True))
    return _Partition(np.argsort(keys, kind="stable"), runs, int(ranks[-1]) + 1)


def _extend_checksum(checksum: int, values: np.ndarray) -> int:
    """Add the CRC-32 of the int32 `values`."""
    return (checksum + zlib.crc32(np.ascontiguousarray(values, "<i4").data)) % _CHECKSUM_RANGE


def _compute_signs(dither: np.ndarray) -> np.ndarray:
    return (dither >> 7) | 1


def _tokenize(symbols: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the uint8 tokens, and the low bits and their ranges for the tokens that have any."""
    magnitudes = np.abs(symbols)
    tokens = magnitudes.astype(np.uint8)
    large_indexes = np.flatnonzero(magnitudes >= DIRECT_MAGNITUDE_COUNT)
    large_magnitudes = magnitudes[large_indexes]
    low_bit_counts = np.frexp(large_magnitudes)[1] - 3
    tokens[large_indexes] = 4 + 4 * low_bit_counts + (large_magnitudes >> low_bit_counts)
    widths = (1 << low_bit_counts).astype(np.int32)
    return 2 * tokens - (symbols > 0), large_magnitudes & (widths - 1), widths


def _classify_magnitudes(mean_magnitudes: np.ndarray) -> np.ndarray:
    """Return half-octave classes relative to the mean, which bounds them from -16 to `_MAX_CLASS`."""
    ratios = np.maximum(mean_magnitudes / max(mean_magnitudes.mean(), 1e-30), 2.0**-8)
    return np.rint(2 * np.log2(ratios)).astype(np.int32)


def _combine_classes(row_classes: np.ndarray, column_classes: np.ndarray) -> np.ndarray:
    rows, columns = (
        (np.clip(c, -16, _MAX_CLASS) + 16).astype(np.uint8) for c in (row_classes, column_classes)
    )
    return rows[:, None] + columns


class SymbolWriter:
    """Collects integer arrays into one stream, which ends with a checksum of the symbols."""

    def __init__(self) -> None:
        self._operations: list[tuple] = []
        self._checksum = 0

    def write_uniform(self, values: np.ndarray | int, value_range: int) -> None:
        """Write integers from 0 to `value_range - 1`, which is below 2**24, as equally likely."""
        if value_range > 1:
            values = np.array(values, np.int32).ravel()
            self._checksum = _extend_checksum(self._checksum, values)
            self._operations.append((values, _Uniform(value_range)))

    def write(
        self, symbols: np.ndarray, contexts: np.ndarray | None = None, dither: np.ndarray | None = None
    ) -> None:
        """Write integers of magnitude up to `MAX_MAGNITUDE`, in an array of any shape and numeric type.

        `contexts` broadcasts to the shape of `symbols`. `dither`, int8 of that shape, says that the symbols
        are `round(x + (dither + 0.5) / 256)` with `x` centred on zero, which saves up to half of the bits.
        """
        if symbols.size == 0:
            return
        if not (symbols.min() >= -MAX_MAGNITUDE and symbols.max() <= MAX_MAGNITUDE):
            raise FrameError(f"a symbol is not finite or its magnitude exceeds {MAX_MAGNITUDE}")
        partition = _partition_symbols(symbols.shape, contexts, dither)
        symbols = symbols.astype(np.int32, copy=False)
        self._checksum = _extend_checksum(self._checksum, symbols)
        if dither is not None:
            symbols = symbols * _compute_signs(dither)
        tokens, low_bits, widths = _tokenize(symbols.ravel())
        token_count = int(tokens.max()) + 1
        self.write_uniform(token_count - 1, TOKEN_COUNT)
        if token_count == 1:
            return
        tokens = tokens[partition.order].astype(np.int32)
        costs = np.zeros((partition.context_count, SCALE_COUNT * SHAPE_COUNT), np.float32)
        for rank, offset_index, run in partition.runs:
            counts = np.bincount(tokens[run], minlength=token_count).astype(np.float32)
            costs[rank] += counts @ TOKEN_COSTS[offset_index][:token_count]
        table_indexes = costs.argmin(axis=1)
        self._write_table_indexes(table_indexes)
        for rank, offset_index, run in partition.runs:
            model = build_token_model(int(table_indexes[rank]), offset_index, token_count)
            self._operations.append((tokens[run], model))
        if len(low_bits):
            self._operations.append((low_bits, _Uniform(), widths))

    def write_matrix(self, symbols: np.ndarray, dither: np.ndarray | None = None) -> None:
        """Write a matrix whose rows and columns differ in scale. Their magnitudes give the contexts."""
        if symbols.size == 0:
            return
        magnitudes = np.abs(symbols)
        classes = [np.zeros(1, np.int32), np.zeros(1, np.int32)]
        for axis in (0, 1):
            if symbols.shape[1 - axis] >= _MIN_VALUES_PER_CLASS:
                classes[axis] = _classify_magnitudes(magnitudes.mean(axis=1 - axis))
                self.write(classes[axis])
        self.write(symbols, _combine_classes(*classes), dither)

    def finish(self) -> bytes:
        coder = constriction.stream.stack.AnsCoder()
        coder.encode_reverse(self._checksum, _Uniform(_CHECKSUM_RANGE))
        for operation in reversed(self._operations):
            coder.encode_reverse(*operation)
        return coder.get_compressed().astype("<u4").tobytes().rstrip(b"\0")

    def _write_table_indexes(self, table_indexes: np.ndarray) -> None:
        scale_indexes, shape_indexes = np.divmod(table_indexes.astype(np.int32), SHAPE_COUNT)
        self.write_uniform(shape_indexes, SHAPE_COUNT)
        self.write_uniform(scale_indexes[0], SCALE_COUNT)
        tokens, low_bits, widths = _tokenize(np.diff(scale_indexes))
        model = build_token_model(_SCALE_DIFFERENCE_TABLE, CENTRED, TOKEN_COUNT)
        self._operations += [(tokens.astype(np.int32), model), (low_bits, _Uniform(), widths)]


class SymbolReader:
    """Reads a `SymbolWriter`'s stream. Results are valid only once `finish` has returned."""

    def __init__(self, stream: bytes) -> None:
        if stream.endswith(b"\0"):
            raise FrameError("entropy-coded stream ends with a zero byte")
        words = np.frombuffer(stream + bytes(-len(stream) % 4), "<u4")
        self._coder = constriction.stream.stack.AnsCoder(words.astype(np.uint32))
        self._checksum = 0

    def read_uniform(self, count: int, value_range: int) -> np.ndarray:
        if value_range == 1:
            return np.zeros(count, np.int32)
        values = self._coder.decode(_Uniform(value_range), count)
        self._checksum = _extend_checksum(self._checksum, values)
        return values

    def read(
        self, shape: tuple[int, ...], contexts: np.ndarray | None = None, dither: np.ndarray | None = None
    ) -> np.ndarray:
        """Return an int32 array of `shape`."""
        symbol_count = math.prod(shape)
        if symbol_count == 0:
            return np.zeros(shape, np.int32)
        token_count = int(self.read_uniform(1, TOKEN_COUNT)[0]) + 1
        tokens = np.zeros(symbol_count, np.uint8)
        if token_count > 1:
            partition = _partition_symbols(shape, contexts, dither)
            table_indexes = self._read_table_indexes(partition.context_count)
            sorted_tokens = np.empty_like(tokens)
            for rank, offset_index, run in partition.runs:
                model = build_token_model(table_indexes[rank], offset_index, token_count)
                sorted_tokens[run] = self._coder.decode(model, run.stop - run.start)
            tokens[partition.order] = sorted_tokens
        symbols = self._read_low_bits(tokens).reshape(shape)
        if dither is not None:
            symbols *= _compute_signs(dither)
        self._checksum = _extend_checksum(self._checksum, symbols)
        return symbols

    def read_matrix(self, shape: tuple[int, int], dither: np.ndarray | None = None) -> np.ndarray:
        if math.prod(shape) == 0:
            return np.zeros(shape, np.int32)
        classes = [
            self.read((shape[axis],)) if shape[1 - axis] >= _MIN_VALUES_PER_CLASS else np.zeros(1, np.int32)
            for axis in (0, 1)
        ]
        return self.read(shape, _combine_classes(*classes), dither)

    def finish(self) -> None:
        checksum = self._coder.decode(_Uniform(_CHECKSUM_RANGE))
        if checksum != self._checksum or not self._coder.is_empty():
            raise FrameError("the decoded symbols do not match the stream's checksum or length")

    def _read_low_bits(self, tokens: np.ndarray) -> np.ndarray:
        symbols = _TOKEN_VALUES.take(tokens)
        large_indexes = np.flatnonzero(tokens >= _DIRECT_TOKEN_COUNT)
        if len(large_indexes):
            large_tokens = tokens[large_indexes]
            low_bits = self._coder.decode(_Uniform(), TOKEN_WIDTHS[large_tokens])
            symbols[large_indexes] += TOKEN_SIGNS[large_tokens] * low_bits
        return symbols

    def _read_table_indexes(self, context_count: int) -> list[int]:
        shape_indexes = self.read_uniform(context_count, SHAPE_COUNT)
        first_scale_index = self.read_uniform(1, SCALE_COUNT)
        model = build_token_model(_SCALE_DIFFERENCE_TABLE, CENTRED, TOKEN_COUNT)
        differences = self._read_low_bits(self._coder.decode(model, context_count - 1))
        scale_indexes = np.cumsum(np.concatenate([first_scale_index, differences]))
        if scale_indexes.min() < 0 or scale_indexes.max() >= SCALE_COUNT:
            raise FrameError(f"entropy-coded stream names a scale index outside 0 to {SCALE_COUNT - 1}")
        return (SHAPE_COUNT * scale_indexes + shape_indexes).tolist()
