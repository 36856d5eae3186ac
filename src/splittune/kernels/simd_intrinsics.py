"""The operations of `simd`, in LLVM IR."""

import functools
import operator
from collections.abc import Callable
from typing import Any

import numba
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, overload, register_model

from splittune.kernels.simd import LANE_COUNT

_LLVM_VECTOR = ir.VectorType(ir.FloatType(), LANE_COUNT)
_LLVM_INTEGERS = ir.VectorType(ir.IntType(32), LANE_COUNT)
_ARRAY = types.float32[::1]


class _VectorType(types.Type):
    pass


_VECTOR = _VectorType("float32x16")
register_model(_VectorType)(lambda manager, kind: models.PrimitiveModel(manager, kind, _LLVM_VECTOR))


def _define_intrinsic(signature: Any) -> Callable[[Callable], Callable]:
    """Turn `emit(builder, *llvm_values)` into a function that kernels call without `builder`."""

    def decorate(emit: Callable) -> Callable:
        result = signature, lambda context, builder, _, arguments: emit(builder, *arguments)
        typers = (
            lambda context, first: result,
            lambda context, first, second: result,
            lambda context, first, second, third: result,
        )
        return intrinsic(typers[len(signature.args) - 1])

    return decorate


def _get_vector_pointer(builder: Any, array: Any, index: Any) -> Any:
    data = builder.extract_value(
        array, numba.core.datamodel.default_manager[_ARRAY].get_field_position("data")
    )
    return builder.bitcast(builder.gep(data, [index]), _LLVM_VECTOR.as_pointer())


def _select_lanes(builder: Any, left: Any, right: Any, lanes: list[int]) -> Any:
    return builder.shuffle_vector(left, right, ir.VectorType(ir.IntType(32), LANE_COUNT)(lanes))


def _reduce_lanes(builder: Any, vector: Any, combine: Callable) -> Any:
    for distance in (8, 4, 2, 1):
        lanes = [lane ^ distance for lane in range(LANE_COUNT)]
        vector = combine(vector, _select_lanes(builder, vector, vector, lanes))
    return builder.extract_element(vector, ir.IntType(32)(0))


@_define_intrinsic(_VECTOR(_ARRAY, types.intp))
def load_vector(builder: Any, array: Any, index: Any) -> Any:
    return builder.load(_get_vector_pointer(builder, array, index), align=4)


@_define_intrinsic(types.void(_ARRAY, types.intp, _VECTOR))
def store_vector(builder: Any, array: Any, index: Any, vector: Any) -> None:
    builder.store(vector, _get_vector_pointer(builder, array, index), align=4)


@_define_intrinsic(types.void(_ARRAY, types.intp))
def prefetch_vector(builder: Any, array: Any, index: Any) -> None:
    """Start to load a vector into the cache. Any index is allowed."""
    pointer = builder.bitcast(_get_vector_pointer(builder, array, index), cgutils.voidptr_t)
    arguments = [pointer, *map(cgutils.int32_t, (0, 3, 1))]  # A read, with high locality, of data.
    signature = ir.FunctionType(ir.VoidType(), [argument.type for argument in arguments])
    builder.call(cgutils.get_or_insert_function(builder.module, signature, "llvm.prefetch.p0"), arguments)


@_define_intrinsic(_VECTOR(types.float32))
def broadcast_value(builder: Any, value: Any) -> Any:
    vector = builder.insert_element(_LLVM_VECTOR(None), value, ir.IntType(32)(0))
    return _select_lanes(builder, vector, vector, [0] * LANE_COUNT)


@_define_intrinsic(types.UniTuple(_VECTOR, 2)(_VECTOR, _VECTOR))
def interleave_vectors(builder: Any, left: Any, right: Any) -> Any:
    """Return `left[0], right[0], left[1], right[1], ...` as two vectors."""
    lanes = [index // 2 + LANE_COUNT * (index % 2) for index in range(2 * LANE_COUNT)]
    halves = [_select_lanes(builder, left, right, half) for half in (lanes[:LANE_COUNT], lanes[LANE_COUNT:])]
    return cgutils.pack_array(builder, halves)


def _emit_maxima(builder: Any, left: Any, right: Any) -> Any:
    return builder.select(builder.fcmp_ordered(">", left, right), left, right)


select_maxima = _define_intrinsic(_VECTOR(_VECTOR, _VECTOR))(_emit_maxima)


@_define_intrinsic(_VECTOR(_VECTOR, _VECTOR))
def select_larger_magnitudes(builder: Any, left: Any, right: Any) -> Any:
    """`select_maxima` of non-negative lanes. As integers, they take one cycle instead of four."""
    is_greater = builder.icmp_signed(
        ">", *(builder.bitcast(vector, _LLVM_INTEGERS) for vector in (left, right))
    )
    return builder.select(is_greater, left, right)


@_define_intrinsic(types.uint16(types.int32[::1], types.intp, types.int32))
def load_bit_mask(builder: Any, array: Any, index: Any, bit: Any) -> Any:
    """Return a mask whose bit `i` is set if `array[index + i] & bit` is not 0."""
    pointer = builder.bitcast(_get_vector_pointer(builder, array, index), _LLVM_INTEGERS.as_pointer())
    bits = builder.insert_element(_LLVM_INTEGERS(None), bit, ir.IntType(32)(0))
    masked = builder.and_(
        builder.load(pointer, align=4), _select_lanes(builder, bits, bits, [0] * LANE_COUNT)
    )
    return builder.bitcast(builder.icmp_unsigned("!=", masked, _LLVM_INTEGERS(None)), ir.IntType(LANE_COUNT))


@_define_intrinsic(_VECTOR(_VECTOR))
def compute_magnitudes(builder: Any, vector: Any) -> Any:
    bits = builder.and_(builder.bitcast(vector, _LLVM_INTEGERS), _LLVM_INTEGERS([0x7FFFFFFF] * LANE_COUNT))
    return builder.bitcast(bits, _LLVM_VECTOR)


@_define_intrinsic(types.uint16(_VECTOR, _VECTOR))
def compare_greater(builder: Any, left: Any, right: Any) -> Any:
    """Return a mask whose bit `i` is set if `left[i] > right[i]`."""
    return builder.bitcast(builder.fcmp_ordered(">", left, right), ir.IntType(LANE_COUNT))


@_define_intrinsic(types.uint16(types.uint16))
def count_set_bits(builder: Any, mask: Any) -> Any:
    return builder.ctpop(mask)


@_define_intrinsic(types.uint16(types.uint16))
def count_trailing_zeros(builder: Any, mask: Any) -> Any:
    return builder.cttz(mask, cgutils.true_bit)


@_define_intrinsic(types.float32(_VECTOR))
def sum_lanes(builder: Any, vector: Any) -> Any:
    return _reduce_lanes(builder, vector, builder.fadd)


@_define_intrinsic(types.float32(_VECTOR))
def find_max_lane(builder: Any, vector: Any) -> Any:
    return _reduce_lanes(builder, vector, functools.partial(_emit_maxima, builder))


@_define_intrinsic(types.UniTuple(_VECTOR, 2)(_VECTOR))
def split_exponents(builder: Any, biased_exponents: Any) -> Any:
    """Return `2 ** (floor(x) - 127)` and `x - floor(x)`, for lanes `x` from 1 to 254."""
    integers = builder.fptosi(biased_exponents, _LLVM_INTEGERS)
    powers = builder.bitcast(builder.shl(integers, _LLVM_INTEGERS([23] * LANE_COUNT)), _LLVM_VECTOR)
    fractions = builder.fsub(biased_exponents, builder.sitofp(integers, _LLVM_VECTOR))
    return cgutils.pack_array(builder, [powers, fractions])


@_define_intrinsic(_VECTOR(_VECTOR, types.uint16))
def negate_lanes(builder: Any, vector: Any, mask: Any) -> Any:
    """Negate lane `i` if bit `i` of `mask` is set."""
    is_negated = builder.bitcast(mask, ir.VectorType(ir.IntType(1), LANE_COUNT))
    return builder.select(is_negated, builder.fneg(vector), vector)


@_define_intrinsic(_VECTOR(_VECTOR, _VECTOR))
def multiply_unfused(builder: Any, left: Any, right: Any) -> Any:
    return builder.fmul(left, right)


@_define_intrinsic(_VECTOR(_VECTOR, _VECTOR))
def add_unfused(builder: Any, left: Any, right: Any) -> Any:
    """On Arm, LLVM fuses the operator `+` even with the result of `multiply_unfused`."""
    return builder.fadd(left, right)


def _define_operator(function: Callable, instruction: str) -> None:
    @_define_intrinsic(_VECTOR(_VECTOR, _VECTOR))
    def apply_operator(builder: Any, left: Any, right: Any) -> Any:
        return getattr(builder, instruction)(left, right, flags=["contract"])

    overload(function)(
        lambda left, right: (lambda left, right: apply_operator(left, right)) if left == _VECTOR else None
    )


_define_operator(operator.add, "fadd")
_define_operator(operator.sub, "fsub")
_define_operator(operator.mul, "fmul")
