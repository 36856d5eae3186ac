"""The types of an exported kernel's parameters and result, as its annotations declare them.

A type is `int`, `float`, `bool`, None, one of the array aliases below, or, for a result, a tuple of those.
A parameter `X | None` gives the kernel one variant for each alternative.
"""

import functools
import itertools
import typing
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Annotated, Any

import numpy as np


@dataclass(frozen=True)
class ArrayType:
    """C-contiguous and aligned."""

    dtype: type
    dimension_count: int


Int16Vector = Annotated[np.ndarray, ArrayType(np.int16, 1)]
Int8Vector = Annotated[np.ndarray, ArrayType(np.int8, 1)]
Int8Matrix = Annotated[np.ndarray, ArrayType(np.int8, 2)]
Int32Vector = Annotated[np.ndarray, ArrayType(np.int32, 1)]
Int32Matrix = Annotated[np.ndarray, ArrayType(np.int32, 2)]
Int32Cube = Annotated[np.ndarray, ArrayType(np.int32, 3)]
Int64Vector = Annotated[np.ndarray, ArrayType(np.int64, 1)]
Int64Matrix = Annotated[np.ndarray, ArrayType(np.int64, 2)]
Uint8Vector = Annotated[np.ndarray, ArrayType(np.uint8, 1)]
Uint8Matrix = Annotated[np.ndarray, ArrayType(np.uint8, 2)]
Uint16Matrix = Annotated[np.ndarray, ArrayType(np.uint16, 2)]
Uint32Vector = Annotated[np.ndarray, ArrayType(np.uint32, 1)]
Uint32Matrix = Annotated[np.ndarray, ArrayType(np.uint32, 2)]
Uint64Vector = Annotated[np.ndarray, ArrayType(np.uint64, 1)]
Float32Vector = Annotated[np.ndarray, ArrayType(np.float32, 1)]
Float32Matrix = Annotated[np.ndarray, ArrayType(np.float32, 2)]
Float32Cube = Annotated[np.ndarray, ArrayType(np.float32, 3)]
Float64Vector = Annotated[np.ndarray, ArrayType(np.float64, 1)]
Float64Matrix = Annotated[np.ndarray, ArrayType(np.float64, 2)]

_SCALAR_CLASSES = {int: (int, np.integer), float: float, bool: (bool, np.bool_), None: type(None)}


@dataclass(frozen=True)
class Signature:
    name: str
    variants: list[tuple[Any, ...]]
    """The parameter types of each."""
    result_type: Any

    def get_symbol(self, variant_index: int) -> str:
        return f"{self.name.replace('.', '_')}_{variant_index}"

    def select_variant(self, arguments: Sequence[Any]) -> int:
        """Return the index of the variant that takes `arguments`. Raises TypeError."""
        for index, types in enumerate(self.variants):
            if len(types) == len(arguments) and all(map(_has_type, arguments, types)):
                return index
        actual = ", ".join(map(_describe_argument, arguments))
        raise TypeError(f"the kernel {self.name} got ({actual}); its annotations declare {self.variants}")


@functools.cache
def read_signature(function: Callable) -> Signature:
    annotations = dict(function.__annotations__)
    result_type = _parse_type(annotations.pop("return"))
    alternatives = [
        typing.get_args(annotation) if typing.get_origin(annotation) is typing.Union else [annotation]
        for annotation in annotations.values()
    ]
    variants = [tuple(map(_parse_type, types)) for types in itertools.product(*alternatives)]
    return Signature(f"{function.__module__}.{function.__name__}", variants, result_type)


def _parse_type(annotation: Any) -> Any:
    if typing.get_origin(annotation) is Annotated:
        return annotation.__metadata__[0]
    if typing.get_origin(annotation) is tuple:
        return tuple(map(_parse_type, typing.get_args(annotation)))
    if annotation is type(None):
        return None
    assert annotation in _SCALAR_CLASSES, f"an exported kernel cannot have the annotation {annotation}"
    return annotation


def _has_type(value: Any, expected_type: Any) -> bool:
    if not isinstance(expected_type, ArrayType):
        return isinstance(value, _SCALAR_CLASSES[expected_type])  # type: ignore[arg-type]
    return (
        isinstance(value, np.ndarray)
        and value.dtype == expected_type.dtype
        and value.ndim == expected_type.dimension_count
        and value.flags.c_contiguous
        and value.flags.aligned
    )


def _describe_argument(value: Any) -> str:
    if isinstance(value, np.ndarray):
        return f"{value.dtype}{list(value.shape)} with strides {value.strides}"
    return type(value).__name__
