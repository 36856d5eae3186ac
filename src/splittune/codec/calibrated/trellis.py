"""Fixed-rate trellis quantizer for Gaussian values: a path of `b` bits selects `n >= 2b` signs.

The state is the last 7 bits of the path and starts at 0. Bit `t` covers the positions from `t * n // b` to
`(t + 1) * n // b`. The sign at position `p` is `LABELS[p % 64, state % 64]`, negated if the bit differs from
the state's top bit. The Viterbi search reaches about 90% of the Gaussian rate-distortion limit at every rate
up to 1/2 bit a value. An entropy-coded scalar quantizer reaches 70% there (journal/trellis-quantizer.md).
"""

import numba
import numpy as np

from splittune.codec.dither import generate_dither

STATE_COUNT = 128
_BUTTERFLY_COUNT = STATE_COUNT // 2
_LABEL_PERIOD = 64
LABELS = np.where(generate_dither(b"splittune trellis", (_LABEL_PERIOD, _BUTTERFLY_COUNT)) < 0, -1, 1).astype(
    np.float32
)


@numba.njit(cache=True, nogil=True, fastmath=True)
def search_path(values: np.ndarray, labels: np.ndarray, path: np.ndarray) -> None:
    """Fill uint8 `path` with the bits whose signs have the largest inner product with float32 `values`."""
    value_count, bit_count = len(values), len(path)
    decisions = np.empty((bit_count, STATE_COUNT), np.uint8)
    scores = np.full(STATE_COUNT, -1e30, np.float32)
    scores[0] = 0
    even_scores = np.empty(_BUTTERFLY_COUNT, np.float32)
    odd_scores = np.empty(_BUTTERFLY_COUNT, np.float32)
    products = np.empty(_BUTTERFLY_COUNT, np.float32)
    start = 0
    for step in range(bit_count):
        end = (step + 1) * value_count // bit_count
        products[:] = 0
        for position in range(start, end):
            value, label_index = values[position], position & (_LABEL_PERIOD - 1)
            for butterfly in range(_BUTTERFLY_COUNT):
                products[butterfly] += value * labels[label_index, butterfly]
        start = end
        for butterfly in range(_BUTTERFLY_COUNT):
            low, high, product = scores[butterfly], scores[butterfly + _BUTTERFLY_COUNT], products[butterfly]
            decisions[step, butterfly] = high - product > low + product
            decisions[step, butterfly + _BUTTERFLY_COUNT] = high + product > low - product
            even_scores[butterfly] = max(low + product, high - product)
            odd_scores[butterfly] = max(low - product, high + product)
        for butterfly in range(_BUTTERFLY_COUNT):
            scores[2 * butterfly] = even_scores[butterfly]
            scores[2 * butterfly + 1] = odd_scores[butterfly]
    state = int(np.argmax(scores))
    for step in range(bit_count - 1, -1, -1):
        bit, butterfly = state & 1, state >> 1
        path[step] = bit
        state = butterfly + _BUTTERFLY_COUNT * int(decisions[step, butterfly + _BUTTERFLY_COUNT * bit] > 0)


@numba.njit(cache=True, nogil=True)
def expand_path(path: np.ndarray, labels: np.ndarray, signs: np.ndarray) -> None:
    """Fill float32 `signs` with the +1 and -1 that `path` selects."""
    value_count, bit_count = len(signs), len(path)
    state, start = 0, 0
    for step in range(bit_count):
        end = (step + 1) * value_count // bit_count
        bit = int(path[step] > 0)
        polarity = np.float32(1 - 2 * (bit ^ (state // _BUTTERFLY_COUNT)))
        butterfly = state & (_BUTTERFLY_COUNT - 1)
        for position in range(start, end):
            signs[position] = polarity * labels[position & (_LABEL_PERIOD - 1), butterfly]
        state, start = 2 * butterfly + bit, end
