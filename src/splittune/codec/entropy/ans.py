"""An asymmetric numeral system with a 64-bit state, 32-bit words and 24-bit frequencies.

The format is in docs/reference/frames.md.
The coder is a stack: values are popped in the reverse order of the pushes. A push of an array takes its last
value first, so the pop returns the array in order.
"""

from typing import NamedTuple

import numpy as np

from splittune.errors import FrameError
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import (
    Int32Matrix,
    Int32Vector,
    Int64Vector,
    Uint8Matrix,
    Uint8Vector,
    Uint32Matrix,
    Uint32Vector,
    Uint64Vector,
)

TOTAL_FREQUENCY = 2**24
_TOTAL_FREQUENCY = np.uint64(TOTAL_FREQUENCY)
_FREQUENCY_BITS = np.uint64(24)
_WORD_BITS = np.uint64(32)
_FLUSH_SHIFT = np.uint64(64 - 24)
_BUCKET_SHIFT = np.uint64(14)
_LAST_UINT16 = np.uint64(2**16 - 1)
_UINT16_WIDTH = np.uint64(TOTAL_FREQUENCY // 2**16)
"""Most of a frame is 16-bit words. Their branch divides by this constant, which compiles to a shift."""


class TokenModel(NamedTuple):
    starts: np.ndarray
    """uint32 [token_count + 1]: the cumulative frequencies, from 0 to `TOTAL_FREQUENCY`."""
    bucket_tokens: np.ndarray
    """uint8: the token of every `2^_BUCKET_SHIFT`th quantile, at which the decoder's search starts."""


class BlockModels(NamedTuple):
    """Several `TokenModel`s, stacked. A value is a token followed by uniform low bits."""

    starts: np.ndarray
    bucket_tokens: np.ndarray
    low_bit_counts: np.ndarray


def build_model(frequencies: np.ndarray) -> TokenModel:
    """`frequencies` are at most 256 positive integers that sum to `TOTAL_FREQUENCY`."""
    starts = np.concatenate([[0], np.cumsum(frequencies)]).astype(np.uint32)
    quantiles = np.arange(0, TOTAL_FREQUENCY, 1 << int(_BUCKET_SHIFT), dtype=np.uint32)
    return TokenModel(starts, np.searchsorted(starts[1:], quantiles, "right").astype(np.uint8))


class AnsStack:
    """The words of a stream, and its last 64 bits as the state. Values are flat int32 arrays."""

    def __init__(self, stream: bytes = b"") -> None:
        if stream.endswith(b"\0"):
            raise FrameError("entropy-coded stream ends with a zero byte")
        padded_stream = stream + bytes(-len(stream) % 4) if stream else bytes(4)
        self._words = np.frombuffer(padded_stream, "<u4").astype(np.uint32)
        word_count = max(len(self._words) - 2, 0)
        state = int.from_bytes(stream[4 * word_count :], "little")
        self._registers = np.array([state, word_count], np.uint64)

    @property
    def is_empty(self) -> bool:
        return not self._registers.any()

    def serialize(self) -> bytes:
        state, word_count = self._registers.tolist()
        return (self._words[:word_count].astype("<u4").tobytes() + state.to_bytes(8, "little")).rstrip(b"\0")

    def push_uniform(self, values: np.ndarray, ranges: np.ndarray) -> None:
        """Push values from 0 to `ranges - 1`. `ranges` holds one entry for all values, or one for each."""
        self._reserve_words(len(values))
        _push_uniform(self._registers, self._words, values, ranges)

    def push_tokens(self, tokens: np.ndarray, model: TokenModel) -> None:
        self._reserve_words(len(tokens))
        _push_tokens(self._registers, self._words, tokens, model.starts)

    def pop_uniform(self, count: int, ranges: np.ndarray) -> np.ndarray:
        return _pop_uniform(self._registers, self._words, count, ranges)

    def pop_tokens(self, count: int, model: TokenModel) -> np.ndarray:
        return _pop_tokens(self._registers, self._words, count, *model)

    def push_blocks(self, blocks: np.ndarray, model_indexes: np.ndarray, models: BlockModels) -> None:
        """Push each row with its own model. With one call for each, threads would mostly exchange the GIL."""
        self._reserve_words(2 * blocks.size)
        _push_blocks(
            self._registers,
            self._words,
            blocks,
            model_indexes.astype(np.int64),
            models.starts,
            models.low_bit_counts,
        )

    def pop_blocks(self, block_size: int, model_indexes: np.ndarray, models: BlockModels) -> np.ndarray:
        return _pop_blocks(self._registers, self._words, block_size, model_indexes.astype(np.int64), *models)

    def _reserve_words(self, value_count: int) -> None:
        """A value emits at most one word."""
        word_count = int(self._registers[1])
        if word_count + value_count > len(self._words):
            words = np.empty(2 * word_count + value_count + 1024, np.uint32)
            words[:word_count] = self._words[:word_count]
            self._words = words


@compile_kernel(forceinline=True)
def _push_interval(
    state: np.uint64, word_count: int, words: np.ndarray, start: np.uint64, frequency: np.uint64
) -> tuple[np.uint64, int]:
    if state >> _FLUSH_SHIFT >= frequency:
        words[word_count] = np.uint32(state)
        word_count += 1
        state >>= _WORD_BITS
    return (state // frequency << _FREQUENCY_BITS) + state % frequency + start, word_count


@compile_kernel(forceinline=True)
def _pop_interval(
    state: np.uint64, word_count: int, words: np.ndarray, start: np.uint64, frequency: np.uint64
) -> tuple[np.uint64, int]:
    state = (state >> _FREQUENCY_BITS) * frequency + state % _TOTAL_FREQUENCY - start
    # A read of `words` inside a branch would make numba count references for every value.
    refilled_state = state << _WORD_BITS | words[max(word_count - 1, 0)]
    needs_word = (state >> _WORD_BITS == 0) & (word_count > 0)
    return refilled_state if needs_word else state, word_count - int(needs_word)


@export_kernel()
def _push_uniform(
    registers: Uint64Vector, words: Uint32Vector, values: Int32Vector, ranges: Int32Vector
) -> None:
    state = registers[0]
    word_count = int(np.int64(registers[1]))
    last_value = width = np.uint64(1)
    for index in range(len(values)):
        if index < len(ranges):
            last_value = np.uint64(ranges[-1 - index] - 1)
            width = _TOTAL_FREQUENCY // np.uint64(ranges[-1 - index])
        value = np.uint64(values[-1 - index])
        assert value <= last_value, "a value is outside its range"
        start = value * width
        if last_value == _LAST_UINT16:
            state, word_count = _push_interval(state, word_count, words, start, _UINT16_WIDTH)
        else:
            frequency = _TOTAL_FREQUENCY - start if value == last_value else width
            state, word_count = _push_interval(state, word_count, words, start, frequency)
    registers[0] = state
    registers[1] = word_count


@export_kernel()
def _pop_uniform(
    registers: Uint64Vector, words: Uint32Vector, count: int, ranges: Int32Vector
) -> Int32Vector:
    state = registers[0]
    word_count = int(np.int64(registers[1]))
    values = np.empty(count, np.int32)
    last_value = width = np.uint64(1)
    for index in range(count):
        if index < len(ranges):
            last_value = np.uint64(ranges[index] - 1)
            width = _TOTAL_FREQUENCY // np.uint64(ranges[index])
        if last_value == _LAST_UINT16:
            value = state % _TOTAL_FREQUENCY // _UINT16_WIDTH
            state, word_count = _pop_interval(state, word_count, words, value * _UINT16_WIDTH, _UINT16_WIDTH)
        else:
            value = min(state % _TOTAL_FREQUENCY // width, last_value)
            frequency = _TOTAL_FREQUENCY - value * width if value == last_value else width
            state, word_count = _pop_interval(state, word_count, words, value * width, frequency)
        values[index] = value
    registers[0] = state
    registers[1] = word_count
    return values


@export_kernel()
def _push_tokens(
    registers: Uint64Vector, words: Uint32Vector, tokens: Int32Vector, starts: Uint32Vector
) -> None:
    state = registers[0]
    word_count = int(np.int64(registers[1]))
    for token in tokens[::-1]:
        start = np.uint64(starts[token])
        frequency = np.uint64(starts[token + 1]) - start
        state, word_count = _push_interval(state, word_count, words, start, frequency)
    registers[0] = state
    registers[1] = word_count


@export_kernel()
def _pop_tokens(
    registers: Uint64Vector, words: Uint32Vector, count: int, starts: Uint32Vector, bucket_tokens: Uint8Vector
) -> Int32Vector:
    state = registers[0]
    word_count = int(np.int64(registers[1]))
    tokens = np.empty(count, np.int32)
    for index in range(count):
        quantile = state % _TOTAL_FREQUENCY
        token = np.int64(bucket_tokens[quantile >> _BUCKET_SHIFT])
        while starts[token + 1] <= quantile:
            token += 1
        start = np.uint64(starts[token])
        frequency = np.uint64(starts[token + 1]) - start
        state, word_count = _pop_interval(state, word_count, words, start, frequency)
        tokens[index] = token
    registers[0] = state
    registers[1] = word_count
    return tokens


@export_kernel(boundscheck=True)
def _push_blocks(
    registers: Uint64Vector,
    words: Uint32Vector,
    blocks: Int32Matrix,
    model_indexes: Int64Vector,
    starts: Uint32Matrix,
    low_bit_counts: Int64Vector,
) -> None:
    tokens = np.empty(blocks.shape[1], np.uint8)
    low_bits = np.empty(blocks.shape[1], np.int32)
    for block_index in range(len(blocks) - 1, -1, -1):
        shift = low_bit_counts[model_indexes[block_index]]
        for index, value in enumerate(blocks[block_index]):
            tokens[index] = value >> shift
            low_bits[index] = value & ((1 << shift) - 1)
        if shift:
            _push_uniform(registers, words, low_bits, np.full(1, 1 << shift, np.int32))
        _push_tokens(registers, words, tokens, starts[model_indexes[block_index]])


@export_kernel(boundscheck=True)
def _pop_blocks(
    registers: Uint64Vector,
    words: Uint32Vector,
    block_size: int,
    model_indexes: Int64Vector,
    starts: Uint32Matrix,
    bucket_tokens: Uint8Matrix,
    low_bit_counts: Int64Vector,
) -> Int32Matrix:
    blocks = np.empty((len(model_indexes), block_size), np.int32)
    for block_index, model_index in enumerate(model_indexes):
        shift = low_bit_counts[model_index]
        tokens = _pop_tokens(registers, words, block_size, starts[model_index], bucket_tokens[model_index])
        for index, token in enumerate(tokens):
            blocks[block_index, index] = token << shift
        if shift:
            ranges = np.full(1, 1 << shift, np.int32)
            for index, low_bits in enumerate(_pop_uniform(registers, words, block_size, ranges)):
                blocks[block_index, index] += low_bits
    return blocks
