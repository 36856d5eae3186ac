"""Calls the kernels in the shared library that `library_builder` compiled. It needs no numba and no JIT.

An entry point is `int32 f(uint64 *arguments, uint64 *results)`. A scalar or None takes one slot. An array
takes the fields of numba's struct: owner, parent, size, item size, address, shape and strides.
"""

import ctypes
import functools
import platform
import struct
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from splittune.kernels.signatures import ArrayType, read_signature

LIBRARY_DIRECTORY = Path(__file__).with_name("compiled")
"""Only the phone distribution has it. It holds `PROCESSOR.so` for each of LLVM's processor names."""
RELEASE_SYMBOL = "splittune_release_array"
_RESULT_BYTES = 512
_SUCCESS_CODES = (0, -2)
"""numba's statuses for a returned value and for None."""


@functools.cache
def list_processor_features() -> frozenset[str]:
    """Return NumPy's names for them."""
    extensions = np.show_config(mode="dicts")["SIMD Extensions"]
    return frozenset({*extensions.get("baseline", ()), *extensions.get("found", ())})


def select_processor() -> str:
    """Return the name of the fastest library that this processor can run."""
    if platform.machine() != "x86_64":
        return "generic"
    names = list_processor_features()
    # NumPy has named the levels since version 2.4.
    if names & {"X86_V4", "AVX512_SKX"}:
        return "x86-64-v4"
    return "x86-64-v3" if "X86_V3" in names or {"AVX2", "FMA3", "F16C"} <= names else "x86-64-v2"


@functools.cache
def _load_library() -> ctypes.CDLL:
    # An iOS app moves each library into a framework, and leaves a `.fwork` file that ctypes follows.
    suffix = ".fwork" if sys.platform == "ios" else ".so"
    return ctypes.CDLL(str(LIBRARY_DIRECTORY / f"{select_processor()}{suffix}"))


def compile_kernel(**options: Any) -> Callable[[Callable], Callable]:
    def decorate(function: Callable) -> Callable:
        def refuse_call(*arguments: Any) -> None:
            raise NotImplementedError(f"the kernel {function.__name__} is not in the phone distribution")

        return refuse_call

    return decorate


def export_kernel(**options: Any) -> Callable[[Callable], Callable]:
    def decorate(function: Callable) -> Callable:
        signature, library = read_signature(function), _load_library()
        entry_points = [library[signature.get_symbol(index)] for index in range(len(signature.variants))]
        layouts = [struct.Struct("".join(map(_get_slot_format, types))) for types in signature.variants]

        @functools.wraps(function)
        def call_kernel(*arguments: Any) -> Any:
            index = signature.select_variant(arguments)
            slots: list[Any] = []
            for value in arguments:
                if isinstance(value, np.ndarray):
                    slots += (0, 0, value.size, value.itemsize, value.ctypes.data)
                    slots += value.shape + value.strides
                else:
                    slots.append(value or 0)
            results = ctypes.create_string_buffer(_RESULT_BYTES)
            if entry_points[index](layouts[index].pack(*slots), results) not in _SUCCESS_CODES:
                raise RuntimeError(f"an assertion or an allocation failed in the kernel {signature.name}")
            return _unpack_result(signature.result_type, iter(memoryview(results).cast("B").cast("q")))

        return call_kernel

    return decorate


def _get_slot_format(parameter_type: Any) -> str:
    if isinstance(parameter_type, ArrayType):
        return f"4qQ{2 * parameter_type.dimension_count}q"
    return {float: "d", bool: "?7x"}.get(parameter_type, "q")


def _unpack_result(result_type: Any, slots: Iterator[int]) -> Any:
    if isinstance(result_type, ArrayType):
        return np.asarray(_ArrayMemory(result_type, slots))
    if isinstance(result_type, tuple):
        return tuple(_unpack_result(item_type, slots) for item_type in result_type)
    if result_type is None:
        return None
    return struct.unpack(_get_slot_format(result_type), struct.pack("q", next(slots)))[0]


class _ArrayMemory:
    """An array that a kernel allocated. NumPy keeps this object as long as any view of it."""

    def __init__(self, array_type: ArrayType, slots: Iterator[int]) -> None:
        owner, _, _, _, address, *sizes = (next(slots) for _ in range(5 + 2 * array_type.dimension_count))
        self._release = functools.partial(getattr(_load_library(), RELEASE_SYMBOL), ctypes.c_void_p(owner))
        assert owner, "an exported kernel must not return one of its arguments"
        self.__array_interface__ = {
            "data": (ctypes.c_size_t(address).value, False),
            "shape": tuple(sizes[: array_type.dimension_count]),
            "typestr": np.dtype(array_type.dtype).str,
            "version": 3,
        }

    def __del__(self) -> None:
        self._release()
