"""An asymmetric numeral system with a 64-bit state, 32-bit words and 24-bit frequencies.

The format is in docs/reference/frames.md.
The coder is a stack: values are popped in the reverse order of the pushes. A push of an array takes its last
value first, so the pop returns the array in order. The kernels take the two arrays of an `AnsStack`.

A token model is uint32 `starts`: the cumulative frequencies of up to 256 tokens, from 0 to `TOTAL_FREQUENCY`.
"""

import numpy as np

from splittune.errors import FrameError
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Int32Vector, Uint32Vector, Uint64Vector

TOTAL_FREQUENCY = 2**24
_TOTAL_FREQUENCY = np.uint64(TOTAL_FREQUENCY)
_FREQUENCY_BITS = np.uint64(24)
_WORD_BITS = np.uint64(32)
_FLUSH_SHIFT = np.uint64(64 - 24)
_MIN_BUCKET_SHIFT = 14
_ONE = np.uint64(1)


class AnsStack:
    """The words of a stream, and two registers: its last 64 bits as the state, and the count of words."""

    def __init__(self, stream: bytes = b"", value_capacity: int = 0) -> None:
        """A pushed value emits at most one word. No kernel checks that they stay within `value_capacity`."""
        if stream.endswith(b"\0"):
            raise FrameError("entropy-coded stream ends with a zero byte")
        word_count = max((len(stream) + 3) // 4 - 2, 0)
        self.words = np.empty(word_count + value_capacity + 1, np.uint32)
        self.words[:word_count] = np.frombuffer(stream, "<u4", word_count)
        state = int.from_bytes(stream[4 * word_count :], "little")
        self.registers = np.array([state, word_count], np.uint64)

    def serialize(self) -> bytes:
        state, word_count = self.registers.tolist()
        return (self.words[:word_count].astype("<u4").tobytes() + state.to_bytes(8, "little")).rstrip(b"\0")


@compile_kernel(forceinline=True)
def _push_interval(
    state: np.uint64, word_count: int, words: np.ndarray, start: np.uint64, frequency: np.uint64
) -> tuple[np.uint64, int]:
    # An access to `words` inside a branch would make numba count references for every value.
    words[np.uint64(word_count)] = np.uint32(state)
    emits_word = state >> _FLUSH_SHIFT >= frequency
    state = state >> _WORD_BITS if emits_word else state
    return state + start + state // frequency * (_TOTAL_FREQUENCY - frequency), word_count + int(emits_word)


# With its runtime (`_nrt`), numba would count the references to `words` for every value.
@compile_kernel(forceinline=True, _nrt=False)
def _pop_interval(
    state: np.uint64, word_count: int, words: np.ndarray, start: np.uint64, frequency: np.uint64
) -> tuple[np.uint64, int]:
    state = (state >> _FREQUENCY_BITS) * frequency + (state % _TOTAL_FREQUENCY - start)
    # A branch keeps the rare refill out of the chain of dependent instructions.
    if state >> _WORD_BITS == 0 and word_count > 0:
        return state << _WORD_BITS | words[np.uint64(word_count - 1)], word_count - 1
    return state, word_count


@compile_kernel()
def push_bits(registers: np.ndarray, words: np.ndarray, values: np.ndarray, bit_counts: np.ndarray) -> None:
    """Push uniform values below `2**bit_counts`: uint8, with one entry for all values or one for each."""
    state, word_count = registers[0], int(np.int64(registers[1]))
    for index in range(len(values) - 1, -1, -1):
        shift = _FREQUENCY_BITS - np.uint64(bit_counts[min(index, len(bit_counts) - 1)])
        start = np.uint64(values[index]) << shift
        state, word_count = _push_interval(state, word_count, words, start, _ONE << shift)
    registers[0], registers[1] = state, word_count


@compile_kernel()
def pop_bits(registers: np.ndarray, words: np.ndarray, values: np.ndarray, bit_counts: np.ndarray) -> None:
    """Fill `values`."""
    state, word_count = registers[0], int(np.int64(registers[1]))
    for index in range(len(values)):
        shift = _FREQUENCY_BITS - np.uint64(bit_counts[min(index, len(bit_counts) - 1)])
        value = state % _TOTAL_FREQUENCY >> shift
        state, word_count = _pop_interval(state, word_count, words, value << shift, _ONE << shift)
        values[index] = value
    registers[0], registers[1] = state, word_count


@compile_kernel()
def _count_range_bits(value_range: int) -> np.ndarray:
    """Return the `bit_counts` of a power of 2."""
    bit_counts = np.zeros(1, np.uint8)
    while value_range >> bit_counts[0] > 1:
        bit_counts[0] += 1
    return bit_counts


@export_kernel()
def push_uniform(registers: Uint64Vector, words: Uint32Vector, values: Int32Vector, value_range: int) -> None:
    """Push values from 0 to `value_range - 1`. The last of them takes the remainder of the frequencies."""
    invalid_count = 0
    for index in range(len(values)):
        invalid_count += int(np.uint32(values[index]) >= value_range)
    assert not invalid_count, "a value is outside its range"
    if len(values) > 1 and value_range & (value_range - 1) == 0:
        push_bits(registers, words, values, _count_range_bits(value_range))
        return
    state, word_count = registers[0], int(np.int64(registers[1]))
    width = _TOTAL_FREQUENCY // np.uint64(value_range)
    for index in range(len(values) - 1, -1, -1):
        start = np.uint64(values[index]) * width
        frequency = _TOTAL_FREQUENCY - start if values[index] == value_range - 1 else width
        state, word_count = _push_interval(state, word_count, words, start, frequency)
    registers[0], registers[1] = state, word_count


@export_kernel()
def pop_uniform(registers: Uint64Vector, words: Uint32Vector, count: int, value_range: int) -> Int32Vector:
    values = np.empty(count, np.int32)
    if count > 1 and value_range & (value_range - 1) == 0:
        pop_bits(registers, words, values, _count_range_bits(value_range))
        return values
    state, word_count = registers[0], int(np.int64(registers[1]))
    last_value, width = np.uint64(value_range - 1), _TOTAL_FREQUENCY // np.uint64(value_range)
    for index in range(count):
        value = min(state % _TOTAL_FREQUENCY // width, last_value)
        frequency = _TOTAL_FREQUENCY - value * width if value == last_value else width
        state, word_count = _pop_interval(state, word_count, words, value * width, frequency)
        values[index] = value
    registers[0], registers[1] = state, word_count
    return values


@compile_kernel()
def push_tokens(registers: np.ndarray, words: np.ndarray, tokens: np.ndarray, starts: np.ndarray) -> None:
    """`tokens` is uint8."""
    state, word_count = registers[0], int(np.int64(registers[1]))
    for index in range(len(tokens) - 1, -1, -1):
        token = np.uint64(tokens[np.uint64(index)])
        start = np.uint64(starts[token])
        frequency = np.uint64(starts[token + _ONE]) - start
        state, word_count = _push_interval(state, word_count, words, start, frequency)
    registers[0], registers[1] = state, word_count


@compile_kernel()
def pop_tokens(registers: np.ndarray, words: np.ndarray, tokens: np.ndarray, starts: np.ndarray) -> None:
    """Fill uint8 `tokens`."""
    # A bucket of quantiles holds the interval of its middle, so that most tokens wait for only one load.
    shift = 20
    while shift > _MIN_BUCKET_SHIFT and TOTAL_FREQUENCY >> shift < len(tokens) // 2:
        shift -= 1
    buckets = np.empty((3, TOTAL_FREQUENCY >> shift), np.uint32)
    bucket_tokens, bucket_starts, bucket_frequencies = buckets[0], buckets[1], buckets[2]
    first_bucket = np.int64(0)
    for index in range(len(starts) - 1):
        end_bucket = (np.int64(starts[index + 1]) + (1 << shift - 1) - 1) >> shift
        for bucket in range(np.uint64(first_bucket), np.uint64(end_bucket)):
            bucket_tokens[bucket], bucket_starts[bucket] = index, starts[index]
            bucket_frequencies[bucket] = starts[index + 1] - starts[index]
        first_bucket = end_bucket
        if end_bucket == len(bucket_tokens):
            break
    state, word_count = registers[0], int(np.int64(registers[1]))
    for index in range(len(tokens)):
        quantile = state % _TOTAL_FREQUENCY
        bucket = quantile >> np.uint64(shift)
        token = np.int64(bucket_tokens[bucket])
        start, frequency = np.uint64(bucket_starts[bucket]), np.uint64(bucket_frequencies[bucket])
        while quantile - start >= frequency:
            token += 1 if quantile > start else -1
            start = np.uint64(starts[np.uint64(token)])
            frequency = np.uint64(starts[np.uint64(token + 1)]) - start
        state, word_count = _pop_interval(state, word_count, words, start, frequency)
        tokens[index] = token
    registers[0], registers[1] = state, word_count


@compile_kernel()
def build_model(weights: np.ndarray) -> np.ndarray:
    """Return the token model of float64 probabilities. Token 0 takes what their rounding leaves."""
    starts = np.empty(len(weights) + 1, np.uint32)
    starts[0], starts[-1] = 0, TOTAL_FREQUENCY
    for token in range(len(weights) - 1, 0, -1):
        starts[token] = starts[token + 1] - 1 - int(weights[token] * (TOTAL_FREQUENCY - len(weights)))
    return starts
