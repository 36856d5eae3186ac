"""The functions that numba's code expects from numba's runtime, for a library that is loaded without it."""

from llvmlite import ir
from numba.core import cgutils

from splittune.kernels.library import RELEASE_SYMBOL

_POINTER = ir.IntType(8).as_pointer()
_INT32, _INT64 = ir.IntType(32), ir.IntType(64)
_ALIGNMENT_BYTES = 64
_DATA_FIELD_INDEX = 3
"""An owner starts with its reference count. numba's code reads the data's address from this field."""


def build_runtime() -> str:
    """Return LLVM IR."""
    module = ir.Module()
    _define_allocation(module)
    _define_reference_change(module, "NRT_incref", 1)
    _define_reference_change(module, "NRT_decref", -1)
    _define_reference_change(module, RELEASE_SYMBOL, -1)
    _define_reshape(module)
    return str(module)


def _define_function(module: ir.Module, name: str, result: ir.Type, *parameters: ir.Type) -> ir.IRBuilder:
    return ir.IRBuilder(ir.Function(module, ir.FunctionType(result, parameters), name).append_basic_block())


def _declare_function(module: ir.Module, name: str, result: ir.Type, *parameters: ir.Type) -> ir.Function:
    return module.globals.get(name) or ir.Function(module, ir.FunctionType(result, parameters), name)


def _define_allocation(module: ir.Module) -> None:
    builder = _define_function(module, "NRT_MemInfo_alloc_aligned", _POINTER, _INT64, _INT32)
    total_bytes = builder.add(builder.function.args[0], _INT64(2 * _ALIGNMENT_BYTES))
    owner = builder.call(_declare_function(module, "malloc", _POINTER, _INT64), [total_bytes])
    with builder.if_then(builder.icmp_unsigned("!=", owner, _POINTER(None))):
        fields = builder.bitcast(owner, _INT64.as_pointer())
        builder.store(_INT64(1), fields)
        misalignment = builder.urem(builder.ptrtoint(owner, _INT64), _INT64(_ALIGNMENT_BYTES))
        data = builder.gep(owner, [builder.sub(_INT64(2 * _ALIGNMENT_BYTES), misalignment)])
        data_field = builder.gep(fields, [_INT64(_DATA_FIELD_INDEX)])
        builder.store(data, builder.bitcast(data_field, _POINTER.as_pointer()))
    builder.ret(owner)


def _define_reference_change(module: ir.Module, name: str, change: int) -> None:
    """It is not atomic. Arguments have no owner, so only one thread ever counts an owner's references."""
    builder = _define_function(module, name, ir.VoidType(), _POINTER)
    (owner,) = builder.function.args
    with builder.if_then(builder.icmp_unsigned("!=", owner, _POINTER(None))):
        count_field = builder.bitcast(owner, _INT64.as_pointer())
        count = builder.add(builder.load(count_field), _INT64(change))
        builder.store(count, count_field)
        if change < 0:
            with builder.if_then(builder.icmp_unsigned("==", count, _INT64(0))):
                builder.call(_declare_function(module, "free", ir.VoidType(), _POINTER), [owner])
    builder.ret_void()


def _define_reshape(module: ir.Module) -> None:
    """numba reshapes only contiguous arrays, so the new strides follow from the new shape. C order only."""
    array_types = (_INT64, _INT64.as_pointer(), _INT64.as_pointer())
    builder = _define_function(
        module, "numba_attempt_nocopy_reshape", _INT32, *array_types * 2, _INT64, _INT32
    )
    *_, rank, shape, strides, item_bytes, is_fortran = builder.function.args
    stride_slot = builder.alloca(_INT64)
    builder.store(item_bytes, stride_slot)
    with cgutils.for_range(builder, rank) as loop:
        axis = builder.sub(builder.sub(rank, loop.index), _INT64(1))
        stride = builder.load(stride_slot)
        builder.store(stride, builder.gep(strides, [axis]))
        builder.store(builder.mul(stride, builder.load(builder.gep(shape, [axis]))), stride_slot)
    builder.ret(builder.xor(is_fortran, _INT32(1)))
