"""16-bit payloads: one int8 exponent for each row, then the float16 values divided by 2**exponent.

Plain float16 overflows on the largest activations and flushes gradients; bfloat16 is 8 times less precise.
"""

import numpy as np

from splittune.codec.error_bound import require_finite
from splittune.errors import FrameError

_MIN_EXPONENT = -126
_MAX_MAGNITUDE = 32752.0
"""The largest float16 below 2**15. Rounding up to 2**15 could overflow float32 in the decoder."""


def count_half_precision_bytes(row_count: int, column_count: int) -> int:
    return row_count * (1 + 2 * column_count)


@np.errstate(all="ignore")
def encode_half_precision(matrix: np.ndarray) -> bytes:
    """Encode a float32 matrix. The relative error of each row is at most 2**-11."""
    row_maxima = np.abs(matrix).max(axis=1)
    require_finite(row_maxima, "the tensor to encode")
    exponents = np.maximum(np.frexp(row_maxima)[1] - 15, _MIN_EXPONENT)
    values = (matrix * _compute_scales(-exponents)).clip(-_MAX_MAGNITUDE, _MAX_MAGNITUDE).astype("<f2")
    return exponents.astype(np.int8).tobytes() + values.tobytes()


@np.errstate(all="ignore")
def decode_half_precision(payload: bytes, row_count: int, column_count: int) -> np.ndarray:
    expected_bytes = count_half_precision_bytes(row_count, column_count)
    if len(payload) != expected_bytes:
        raise FrameError(
            f"16-bit payload has {len(payload)} bytes; shape [{row_count}, {column_count}] "
            f"needs {expected_bytes}"
        )
    exponents = np.frombuffer(payload, np.int8, row_count)
    values = np.frombuffer(payload, "<f2", offset=row_count)
    matrix = values.reshape(row_count, column_count) * _compute_scales(exponents)
    require_finite(matrix, "the 16-bit payload")
    return matrix


def _compute_scales(exponents: np.ndarray) -> np.ndarray:
    return np.ldexp(np.float32(1), exponents)[:, None]
