"""How vectors, group IDs and a run's progress are stored in a column."""

import json
from typing import Any

import numpy as np
import sqlalchemy as sa

from splittune.training.progress import RunProgress

GROUP_ID_BYTES = 16


class Vector(sa.TypeDecorator[np.ndarray]):
    """A flat array, stored as little-endian float32."""

    impl = sa.LargeBinary
    cache_ok = True

    def process_bind_param(self, value: Any, dialect: sa.Dialect) -> bytes:
        return np.asarray(value, "<f4").tobytes()

    def process_result_value(self, value: Any, dialect: sa.Dialect) -> np.ndarray:
        return np.frombuffer(value, "<f4").copy()


class CompactVector(Vector):
    """A vector in the form of `encode_compact_vector`. It takes that form, or an array to store exactly."""

    cache_ok = True

    def process_bind_param(self, value: Any, dialect: sa.Dialect) -> bytes:
        return value if isinstance(value, bytes) else encode_compact_vector(value, is_rounded=False)

    def process_result_value(self, value: Any, dialect: sa.Dialect) -> np.ndarray:
        return decode_compact_vector(value)


def encode_compact_vector(vector: np.ndarray, *, is_rounded: bool) -> bytes:
    """Return float32 values or the nearest bfloat16 values, and then one byte with the size of each."""
    bits = np.ascontiguousarray(vector, "<f4").view("<u4")
    if is_rounded:
        rounded = bits + np.uint32(0x8000)
        rounded >>= 16
        bits = rounded.astype("<u2")
    return b"".join([bits.data, bytes([bits.itemsize])])


def decode_compact_vector(encoded: bytes) -> np.ndarray:
    item_bytes = encoded[-1]
    bits = np.frombuffer(memoryview(encoded)[:-1], f"<u{item_bytes}")
    return np.left_shift(bits, 32 - 8 * item_bytes, dtype=np.uint32).view(np.float32)


class GroupIdList(sa.TypeDecorator[tuple[bytes, ...]]):
    """Group IDs, stored concatenated."""

    impl = sa.LargeBinary
    cache_ok = True

    def process_bind_param(self, value: Any, dialect: sa.Dialect) -> bytes:
        return b"".join(value)

    def process_result_value(self, value: Any, dialect: sa.Dialect) -> tuple[bytes, ...]:
        return tuple(value[start : start + GROUP_ID_BYTES] for start in range(0, len(value), GROUP_ID_BYTES))


class ProgressJson(sa.TypeDecorator[RunProgress]):
    """A `RunProgress`, stored as a JSON object."""

    impl = sa.Text
    cache_ok = True

    def process_bind_param(self, value: RunProgress | None, dialect: sa.Dialect) -> str | None:
        return None if value is None else json.dumps(vars(value))

    def process_result_value(self, value: Any, dialect: sa.Dialect) -> RunProgress | None:
        return None if value is None else RunProgress(**json.loads(value))
