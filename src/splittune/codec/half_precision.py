"""16-bit payloads: one int8 exponent for each row, then the float16 values divided by 2**exponent.

Plain float16 overflows on the largest activations and flushes gradients; bfloat16 is 8 times less precise.
"""

import numpy as np

from splittune.codec.error_bound import require_finite
from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT
from splittune.errors import FrameError

_MIN_EXPONENT = -126
_MAX_MAGNITUDE = 32752.0
"""The largest float16 below 2**15. Rounding up to 2**15 could overflow float32 in the decoder."""
_MIN_KERNEL_VALUE_COUNT = 1 << 16
"""NumPy converts about four times more slowly than the kernels. Below this size that costs under 0.5 ms, and
spares a small model the import of numba. The kernels are therefore imported on use."""


def count_half_precision_bytes(row_count: int, column_count: int) -> int:
    return row_count * (1 + 2 * column_count)


@np.errstate(all="ignore")
def encode_half_precision(matrix: np.ndarray) -> bytes:
    """Encode a float32 matrix. The relative error of each row is at most 2**-11."""
    row_maxima = np.maximum(matrix.max(axis=1), -matrix.min(axis=1))
    require_finite(row_maxima, "the tensor to encode")
    exponents = np.maximum(np.frexp(row_maxima)[1] - 15, _MIN_EXPONENT)
    scales = _compute_scales(-exponents)
    if matrix.size < _MIN_KERNEL_VALUE_COUNT:
        values = (matrix * scales[:, None]).clip(-_MAX_MAGNITUDE, _MAX_MAGNITUDE).astype(np.float16, "C")
    else:
        from splittune.codec.half_precision_kernels import narrow_rows

        values = narrow_rows(np.ascontiguousarray(matrix), scales, _MAX_MAGNITUDE)
    return b"".join((exponents.astype(np.int8).data, values.view(np.uint8).data))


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
    values = values.reshape(row_count, column_count)
    if values.size < _MIN_KERNEL_VALUE_COUNT:
        matrix = values * _compute_scales(exponents)[:, None]
    else:
        from splittune.codec.half_precision_kernels import widen_rows

        matrix = widen_rows(values.view(np.uint16).copy(), _compute_scales(exponents))
    require_finite(matrix, "the 16-bit payload")
    return matrix


def load_half_precision_kernels(column_count: int) -> None:
    """Load now the kernels that a full step needs, so that no step waits and forked phones share them."""
    if NOMINAL_STEP_TOKEN_COUNT * column_count >= _MIN_KERNEL_VALUE_COUNT:
        matrix = np.zeros((1, _MIN_KERNEL_VALUE_COUNT), np.float32)
        decode_half_precision(encode_half_precision(matrix), *matrix.shape)


def _compute_scales(exponents: np.ndarray) -> np.ndarray:
    return np.ldexp(np.float32(1), exponents)
