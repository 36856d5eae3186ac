"""Entropy coding of integer arrays.

The caller gives each symbol an integer context from 0 to 255, which the decoder can compute too. For each
context that occurs, the writer selects the best of the fixed zero-centred tables and sends its index (about
6 bits if neighbouring contexts have similar scales). So contexts need only group symbols of similar scale,
and the rate follows the data. A `SymbolReader` must mirror the calls of the `SymbolWriter`, in order.
"""

import math
import zlib
from collections.abc import Callable

import numpy as np

from splittune.codec.entropy.ans import AnsStack, pop_uniform, push_uniform
from splittune.codec.entropy.tables import MAX_MAGNITUDE, SCALE_COUNT, TOKEN_COSTS
from splittune.codec.entropy.tokens import plan_symbols, pop_symbols, push_symbols
from splittune.errors import FrameError

_NO_CONTEXTS = np.zeros(0, np.uint8)
_NO_DITHER = np.zeros(0, np.int8)
_CHECKSUM_RANGE = 2**16
_MIN_VALUES_PER_CLASS = 24
"""Below this length, a row's or column's magnitude class costs more bits than it saves."""
_MAX_CLASS = 63


def _flatten_contexts(contexts: np.ndarray | None, shape: tuple[int, ...]) -> np.ndarray:
    if contexts is None:
        return _NO_CONTEXTS
    if contexts.dtype == np.uint8 and contexts.shape == shape:
        return contexts.flatten()
    assert contexts.min() >= 0 and contexts.max() <= 255, "contexts must be from 0 to 255"
    return np.full(shape, contexts, np.uint8).ravel()


def _flatten_dither(dither: np.ndarray | None) -> np.ndarray:
    return _NO_DITHER if dither is None else dither.flatten()


def _classify_magnitudes(mean_magnitudes: np.ndarray) -> np.ndarray:
    """Return half-octave classes relative to the mean, which bounds them from -16 to `_MAX_CLASS`."""
    ratios = np.maximum(mean_magnitudes / max(mean_magnitudes.mean(), 1e-30), 2.0**-8)
    return np.rint(2 * np.log2(ratios)).astype(np.int32)


def _combine_classes(row_classes: np.ndarray, column_classes: np.ndarray) -> np.ndarray:
    rows, columns = ((c.clip(-16, _MAX_CLASS) + 16).astype(np.uint8) for c in (row_classes, column_classes))
    return rows[:, None] + columns


class SymbolWriter:
    """Collects integer arrays into one stream, which ends with a checksum of the symbols."""

    def __init__(self) -> None:
        self._pushes: list[tuple[Callable[..., None], tuple]] = []
        """Kernels and their arguments, in decoding order."""
        self._value_count = 0
        self._checksum = 0
        """The sum of the CRC-32s of the int32 arrays. Every supported processor is little-endian."""

    def write_uniform(self, values: np.ndarray | int, value_range: int) -> None:
        """Write integers from 0 to `value_range - 1`, which is below 2**24, as equally likely."""
        if value_range > 1:
            values = np.array(values, np.int32).ravel()
            self._checksum += zlib.crc32(values.data)
            self._value_count += len(values)
            self._pushes.append((push_uniform, (values, value_range)))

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
        flat_contexts = _flatten_contexts(contexts, symbols.shape)
        symbols = symbols.astype(np.int32, "C").ravel()
        header_checksum, plan = plan_symbols(symbols, flat_contexts, _flatten_dither(dither), TOKEN_COSTS)
        header, _, tokens, low_bits, _ = plan
        self._checksum += header_checksum + zlib.crc32(symbols.data)
        self._value_count += len(tokens) + len(low_bits) + 3 * len(header)
        self._pushes.append((push_symbols, plan))

    def write_differences(self, values: np.ndarray) -> None:
        """Write the first of a vector of integers, and then how each differs from the one before it."""
        differences = values.astype(np.int64)
        differences[1:] -= values[:-1]
        self.write(differences)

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
        stack = AnsStack(value_capacity=self._value_count + 1)
        registers, words = stack.registers, stack.words
        push_uniform(
            registers, words, np.array([self._checksum % _CHECKSUM_RANGE], np.int32), _CHECKSUM_RANGE
        )
        for push_values, arguments in reversed(self._pushes):
            push_values(registers, words, *arguments)
        return stack.serialize()


class SymbolReader:
    """Reads a `SymbolWriter`'s stream. Results are valid only once `finish` has returned."""

    def __init__(self, stream: bytes) -> None:
        stack = AnsStack(stream)
        self._registers, self._words = stack.registers, stack.words
        self._checksum = 0

    def read_uniform(self, count: int, value_range: int) -> np.ndarray:
        if value_range == 1:
            return np.zeros(count, np.int32)
        values = pop_uniform(self._registers, self._words, int(count), value_range)
        self._checksum += zlib.crc32(values.data)
        return values

    def read(
        self, shape: tuple[int, ...], contexts: np.ndarray | None = None, dither: np.ndarray | None = None
    ) -> np.ndarray:
        """Return an int32 array of `shape`."""
        symbol_count = math.prod(shape)
        if symbol_count == 0:
            return np.zeros(shape, np.int32)
        header_checksum, symbols = pop_symbols(
            self._registers,
            self._words,
            symbol_count,
            _flatten_contexts(contexts, shape),
            _flatten_dither(dither),
        )
        if header_checksum < 0:
            raise FrameError(f"entropy-coded stream names a scale index outside 0 to {SCALE_COUNT - 1}")
        self._checksum += header_checksum + zlib.crc32(symbols.data)
        return symbols.reshape(shape)

    def read_differences(self, count: int) -> np.ndarray:
        """Return an int64 vector."""
        return self.read((count,)).astype(np.int64).cumsum()

    def read_matrix(self, shape: tuple[int, int], dither: np.ndarray | None = None) -> np.ndarray:
        if math.prod(shape) == 0:
            return np.zeros(shape, np.int32)
        classes = [
            self.read((shape[axis],)) if shape[1 - axis] >= _MIN_VALUES_PER_CLASS else np.zeros(1, np.int32)
            for axis in (0, 1)
        ]
        return self.read(shape, _combine_classes(*classes), dither)

    def finish(self) -> None:
        checksum = pop_uniform(self._registers, self._words, 1, _CHECKSUM_RANGE)[0]
        if checksum != self._checksum % _CHECKSUM_RANGE or self._registers.tolist() != [0, 0]:
            raise FrameError("the decoded symbols do not match the stream's checksum or length")
