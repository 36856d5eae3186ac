"""MessagePack with NumPy arrays, which travel as float32."""

import functools
from typing import Any, TypeVar

import msgspec
import numpy as np

from splittune.ledger.vectors import decode_vector, encode_vector

Value = TypeVar("Value")


def _encode_numpy_value(value: Any) -> object:
    return value.item() if isinstance(value, np.generic) else encode_vector(value)


encode_value = msgspec.msgpack.Encoder(enc_hook=_encode_numpy_value).encode


@functools.cache
def create_decoder(value_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(value_type, dec_hook=lambda _, encoded: decode_vector(encoded))


def decode_value(encoded: bytes | msgspec.Raw, value_type: type[Value]) -> Value:
    return create_decoder(value_type).decode(encoded)  # type: ignore[arg-type]
