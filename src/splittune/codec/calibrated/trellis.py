"""Two codes for Gaussian values on one trellis, whose state is the last 7 bits of a path and starts at 0.

In the sign code a path of `b` bits selects `n >= 2b` signs. Bit `t` covers the positions from `t * n // b` to
`(t + 1) * n // b`. The sign at position `p` is `LABELS[p % 64, state % 64]`, negated if the bit differs from
the state's top bit. A path is a range of bits in a uint8 array, most significant bit first.

In the lattice code each value is an integer plus 1/2, and takes one step of the path. The state gives the
integer's parity, and so the value's sign follows from its magnitude (journal/trellis-quantizer.md).
"""

from typing import Any

import numpy as np

from splittune.codec.dither import generate_dither
from splittune.kernels.compilation import compile_kernel
from splittune.kernels.simd import (
    LANE_COUNT,
    allocate_aligned,
    broadcast_value,
    compare_greater,
    interleave_vectors,
    load_bit_mask,
    load_vector,
    negate_lanes,
    select_maxima,
    store_vector,
)

SIGN_CODE_EFFICIENCY = 0.9
"""The bits of the rate-distortion function over those of the sign code, at equal noise."""
LATTICE_NOISE_VARIANCE = 0.248
"""Of the nearest lattice point, at a step of 1."""
STATE_COUNT = 128
_BUTTERFLY_COUNT = STATE_COUNT // 2
_LABEL_PERIOD = 64
_IS_NEGATIVE = generate_dither(b"splittune trellis", (_LABEL_PERIOD, _BUTTERFLY_COUNT)) < 0
_LABEL_MASKS = np.packbits(_IS_NEGATIVE, bitorder="little").view("<i8")
"""Bit `s` of entry `p` is set if `LABELS[p, s]` is -1."""
LABELS = np.where(_IS_NEGATIVE, np.float32(-1), np.float32(1))
_PARITY_CHECKS = (0o235, 0o126)
"""Ungerboeck's code for one-dimensional signals. They mask the path for bits 1 and 0 of the integer."""
_RESIDUES = np.array(
    [
        2 * ((bits & _PARITY_CHECKS[0]).bit_count() % 2) + (bits & _PARITY_CHECKS[1]).bit_count() % 2
        for bits in range(2 * STATE_COUNT)
    ],
    np.uint8,
)
"""The integer modulo 4, by the last 8 bits of the path."""
_RESIDUE_MASKS = tuple(
    int(np.packbits(_RESIDUES[: 2 * LANE_COUNT : 2] & bit, bitorder="little").view("<u2")[0])
    for bit in (1, 2)
)
"""Bits 0 and 1 of the residue after a path bit of 0, in states 0 to 15. State bit 4 changes neither,
and state bit 5 inverts bit 0."""


def _advance_syndrome(syndrome: int, differences: int) -> int:
    """Return the next 16 integers' parities, and above them the parity checks that are then pending.

    Bit `i` of `differences` is set if bits 0 and 1 of magnitude `i` differ. Bit 1 of its integer is that plus
    the parity, so the result is linear modulo 2 in both arguments.
    """
    parities = 0
    for index in range(LANE_COUNT):
        parity = syndrome & 1
        high_bit = differences >> index & 1 ^ parity
        syndrome = (syndrome ^ parity * _PARITY_CHECKS[0] ^ high_bit * _PARITY_CHECKS[1]) >> 1
        parities |= parity << index
    return syndrome << LANE_COUNT | parities


_SYNDROME_TERMS = np.array(
    [
        [_advance_syndrome(byte, 0) for byte in range(256)],
        [_advance_syndrome(0, byte) for byte in range(256)],
        [_advance_syndrome(0, byte << 8) for byte in range(256)],
    ],
    np.uint32,
)


@compile_kernel()
def align_labels() -> np.ndarray:
    """Return `LABELS` in the form that `search_signs` takes."""
    labels = allocate_aligned(LABELS.size)
    for index, label in enumerate(LABELS.flat):
        labels[index] = label
    return labels


@compile_kernel(inline="always")
def _advance_butterflies(low: Any, high: Any, products: Any, decisions: np.ndarray, index: int) -> Any:
    """Return the scores of the 32 states that follow 16 states and the 16 with the other top bit."""
    decisions[np.uint64(index)] = compare_greater(high - products, low + products)
    decisions[np.uint64(index + 4)] = compare_greater(high + products, low - products)
    return interleave_vectors(
        select_maxima(high - products, low + products), select_maxima(high + products, low - products)
    )


@compile_kernel(inline="always")
def _create_scores() -> Any:
    """Return the scores of 16 states each. A tuple stays in registers, and an array would not."""
    scores = np.full(2 * LANE_COUNT, -1e30, np.float32)
    scores[0] = 0
    rest = load_vector(scores, LANE_COUNT)
    return load_vector(scores, 0), rest, rest, rest, rest, rest, rest, rest


@compile_kernel(inline="always")
def _find_best_state(vectors: Any) -> int:
    scores = np.empty(STATE_COUNT, np.float32)
    for index, vector in enumerate(vectors):
        store_vector(scores, LANE_COUNT * index, vector)
    return int(np.argmax(scores))


@compile_kernel()
def _trace_path(decisions: np.ndarray, state: int) -> np.ndarray:
    """Return the last 8 bits of the best path after each step.

    Bit `s // 2` of `decisions[2 * step + s % 2]` is the top bit of the best predecessor of state `s`.
    """
    windows = np.empty(len(decisions) // 2, np.uint8)
    for step in range(len(windows) - 1, -1, -1):
        even, odd = decisions[np.uint64(2 * step)], decisions[np.uint64(2 * step + 1)]
        top_bit = ((odd if state & 1 else even) >> (state >> 1)) & 1
        windows[np.uint64(step)] = state | top_bit << 7
        state = state >> 1 | top_bit << 6
    return windows


@compile_kernel()
def search_signs(values: np.ndarray, labels: np.ndarray, paths: np.ndarray, start: int, end: int) -> None:
    """Set the zeroed bits `start` to `end` to the path that has the largest inner product with `values`."""
    bit_count = end - start
    decisions = np.empty(bit_count * STATE_COUNT // LANE_COUNT, np.uint16)
    scores = _create_scores()
    min_length, length_remainder = divmod(len(values), bit_count)
    position = remainder = 0
    for step in range(bit_count):
        remainder += length_remainder
        is_long = remainder >= bit_count
        remainder -= bit_count * is_long
        products0 = products1 = products2 = products3 = broadcast_value(np.float32(0))
        step_end = position + min_length + is_long
        while position < step_end:
            value, offset = broadcast_value(values[np.uint64(position)]), position % _LABEL_PERIOD * 64
            products0 = products0 + value * load_vector(labels, offset)
            products1 = products1 + value * load_vector(labels, offset + 16)
            products2 = products2 + value * load_vector(labels, offset + 32)
            products3 = products3 + value * load_vector(labels, offset + 48)
            position += 1
        scores = (
            _advance_butterflies(scores[0], scores[4], products0, decisions, 8 * step)
            + _advance_butterflies(scores[1], scores[5], products1, decisions, 8 * step + 1)
            + _advance_butterflies(scores[2], scores[6], products2, decisions, 8 * step + 2)
            + _advance_butterflies(scores[3], scores[7], products3, decisions, 8 * step + 3)
        )
    for index, window in enumerate(_trace_path(decisions.view(np.int64), _find_best_state(scores)), start):
        paths[np.uint64(index >> 3)] |= (window & 1) << (~index & 7)


@compile_kernel(inline="always")
def _round_to_residue(value: np.float32, residue: int) -> np.float32:
    """Return the nearest number that equals `residue + 1/2` modulo 4."""
    offset = np.float32(residue) + np.float32(0.5)
    return np.float32(4) * np.rint((value - offset) * np.float32(0.25)) + offset


@compile_kernel()
def search_lattice_point(values: np.ndarray, step_size: float, magnitudes: np.ndarray) -> None:
    """Fill int32 `magnitudes` with those of the lattice point that is nearest to `values / step_size`."""
    # The squared errors of the residues `r` and `r + 2` are `(1 - closeness)^2` and `(1 + closeness)^2`.
    factor, closenesses = np.float32(1 / step_size), np.empty((2, len(values)), np.float32)
    for residue in range(2):
        for step in range(len(values)):
            value = factor * values[step]
            closenesses[residue, step] = np.float32(1) - abs(value - _round_to_residue(value, residue))
    decisions = np.empty(len(values) * STATE_COUNT // LANE_COUNT, np.uint16)
    scores = _create_scores()
    parities = negate_lanes(broadcast_value(np.float32(1)), np.uint16(_RESIDUE_MASKS[0]))
    signs = negate_lanes(broadcast_value(np.float32(1)), np.uint16(_RESIDUE_MASKS[1]))
    for step in range(len(values)):
        even, odd = closenesses[0, step], closenesses[1, step]
        common, difference = (
            broadcast_value(even + odd) * signs,
            broadcast_value(even - odd) * (signs * parities),
        )
        first, second = common + difference, common - difference
        costs = broadcast_value(np.float32(0.5) * (even + odd) * (even - odd)) * parities
        scores = (
            _advance_butterflies(scores[0] - costs, scores[4] - costs, first, decisions, 8 * step)
            + _advance_butterflies(scores[1] - costs, scores[5] - costs, first, decisions, 8 * step + 1)
            + _advance_butterflies(scores[2] + costs, scores[6] + costs, second, decisions, 8 * step + 2)
            + _advance_butterflies(scores[3] + costs, scores[7] + costs, second, decisions, 8 * step + 3)
        )
    residues = _RESIDUES[_trace_path(decisions.view(np.int64), _find_best_state(scores))]
    for step in range(len(values)):
        magnitudes[step] = np.int32(abs(_round_to_residue(factor * values[step], residues[step])))


@compile_kernel()
def expand_lattice_point(values: np.ndarray, gain: float, magnitudes: np.ndarray) -> None:
    """Fill `values` with `gain` times the lattice point. A magnitude with the wrong parity is negative."""
    for index in range(len(values)):
        values[index] = np.float32(gain) * (np.float32(magnitudes[index]) + np.float32(0.5))
    terms = np.uint32(0)
    for start in range(0, len(values), LANE_COUNT):
        low_bits = load_bit_mask(magnitudes, start, np.int32(1))
        differences = np.uint16(low_bits ^ load_bit_mask(magnitudes, start, np.int32(2)))
        terms = np.uint32(
            _SYNDROME_TERMS[0, np.uint8(terms >> LANE_COUNT)]
            ^ _SYNDROME_TERMS[1, np.uint8(differences)]
            ^ _SYNDROME_TERMS[2, np.uint8(differences >> 8)]
        )
        store_vector(values, start, negate_lanes(load_vector(values, start), np.uint16(low_bits ^ terms)))


@compile_kernel()
def expand_signs(values: np.ndarray, gain: float, paths: np.ndarray, start: int, end: int) -> None:
    """Fill `values`, whose length is a power of 2, with `gain` times the signs of bits `start` to `end`."""
    bit_count, shift, magnitude = end - start, int(np.log2(len(values))), np.float32(gain)
    # The lowest bit of `window` is bit `window_end - 1` of the path.
    window, window_end = paths[start >> 3] & (0xFF >> (start & 7)), 8 - (start & 7)
    for first in range(0, len(values), _LABEL_PERIOD):
        while window_end << shift < (first + _LABEL_PERIOD) * bit_count:
            window = window << 8 | paths[np.uint64((start + window_end) >> 3)]
            window_end += 8
        distance = (window_end << shift) - (first + 1) * bit_count
        for offset in range(_LABEL_PERIOD):
            # Bit 0 is the path's bit for this position, and bits 1 to 7 are the state before it.
            bits = window >> (distance >> shift)
            is_negative = (_LABEL_MASKS[offset] >> (bits >> 1 & 63) ^ bits ^ bits >> 7) & 1
            values[np.uint64(first + offset)] = -magnitude if is_negative else magnitude
            distance -= bit_count
