"""The tokens and the fixed probability tables of the entropy coder.

An integer becomes a token and, if its magnitude is 16 or more, raw low bits. Magnitudes below 16 have their
own class, and each higher octave has four classes. Class `c` has the token `2c - 1` when positive and `2c`
when negative.

Table `4 * scale_index + shape_index` integrates the density `(1 + x^2 / (2 n v))^-n` over each token's
interval. `n` is 2, 4, 8 or 64 (nearly Gaussian), and `v = (4 + scale_index % 4) * 2^(scale_index // 4 - 14)`.
Frequencies use only IEEE 754 additions, multiplications and divisions in a fixed order, so they are identical
on every processor.
"""

import numpy as np

from splittune.codec.entropy.ans import TOTAL_FREQUENCY, build_model
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Float64Matrix

DIRECT_MAGNITUDE_COUNT = 16
MAX_MAGNITUDE = 2**24 - 1
CLASS_LOW_BIT_COUNTS = np.concatenate([np.zeros(DIRECT_MAGNITUDE_COUNT, int), np.repeat(np.arange(2, 22), 4)])
CLASS_STARTS = np.cumsum(1 << CLASS_LOW_BIT_COUNTS) - (1 << CLASS_LOW_BIT_COUNTS)
TOKEN_COUNT = 2 * len(CLASS_STARTS) - 1
TOKEN_CLASSES = (np.arange(TOKEN_COUNT) + 1) // 2
TOKEN_SIGNS = np.where(np.arange(TOKEN_COUNT) % 2 == 1, 1, -1)
TOKEN_WIDTHS = (1 << CLASS_LOW_BIT_COUNTS[TOKEN_CLASSES]).astype(np.int32)

SCALE_COUNT = 176
SHAPE_COUNT = 4
OFFSET_COUNT = 8
"""Offset index `i` centres the density on `(i + 1/2) / 16`, for symbols that were rounded after dithering."""
CENTRED = OFFSET_COUNT
"""The offset index of a density that is centred on zero."""

_SHAPE_SQUARING_COUNTS = (1, 2, 3, 6)
_POINTS_PER_TOKEN = 16
_POINT_FRACTIONS = (np.arange(_POINTS_PER_TOKEN)[:, None] + 0.5) / _POINTS_PER_TOKEN
_POINTS = TOKEN_SIGNS * (CLASS_STARTS[TOKEN_CLASSES] - 0.5 + TOKEN_WIDTHS * _POINT_FRACTIONS)


# No `fastmath` flag may be set here: each would let the compiler change the rounding.
@compile_kernel()
def _compute_probabilities(table_index: int, offset_index: int, token_count: int) -> np.ndarray:
    """Return float64 [token_count], by the midpoint rule."""
    scale_index, shape_index = divmod(table_index, SHAPE_COUNT)
    squaring_count = _SHAPE_SQUARING_COUNTS[shape_index]
    divisor = ((4 + scale_index % 4) << (scale_index // 4 + squaring_count)) / 2**13
    centre = 0.0 if offset_index == CENTRED else (offset_index + 0.5) / (2 * OFFSET_COUNT)
    weights, densities = np.zeros(token_count), np.zeros(token_count)
    for point in range(_POINTS_PER_TOKEN):
        for token in range(token_count):
            distance = _POINTS[point, token] - centre
            densities[token] = 1.0 / (1.0 + distance * distance / divisor)
        for _ in range(squaring_count):
            for token in range(token_count):
                densities[token] *= densities[token]
        for token in range(token_count):
            weights[token] += densities[token]
    total = 0.0
    for token in range(token_count):
        weights[token] *= TOKEN_WIDTHS[token]
        total += weights[token]
    for token in range(token_count):
        weights[token] /= total
    return weights


@compile_kernel()
def build_token_model(table_index: int, offset_index: int, token_count: int) -> np.ndarray:
    """Return the model of a table, cut to its first `token_count` tokens (at least 2)."""
    return build_model(_compute_probabilities(table_index, offset_index, token_count))


@export_kernel()
def _list_probabilities(offset_index: int) -> Float64Matrix:
    probabilities = np.empty((TOKEN_COUNT, SCALE_COUNT * SHAPE_COUNT))
    for table in range(probabilities.shape[1]):
        for token, value in enumerate(_compute_probabilities(table, offset_index, np.int64(TOKEN_COUNT))):
            probabilities[token, table] = value
    return probabilities


TOKEN_COSTS = np.array(
    [
        -np.log2(_list_probabilities(index) + 1 / TOTAL_FREQUENCY).astype(np.float32)
        for index in range(CENTRED + 1)
    ]
)
"""The bits of [offset index, token, table], for the encoder. Computed on import, so that forks share them."""
