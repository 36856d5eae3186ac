"""The innermost block of an 8-bit matrix product, in LLVM IR for each architecture's dot-product instruction.

NumPy has no such product, and LLVM does not derive these instructions from a loop (journal/phone-speed.md).
The block is `void f(levels, scales, offsets, weights, sums, group_count, value_bytes)`, with the arrays of
`byte_product`. Only x86 supports a `value_bytes` of 2.
"""

from typing import Any

from llvmlite import binding, ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from splittune.kernels.byte_layout import BLOCK_COLUMN_COUNT, BLOCK_ROW_COUNT, GROUP_WORD_COUNT

_SYMBOL = "splittune_multiply_block"
_WORD, _INDEX = ir.IntType(32), ir.IntType(64)
_FUNCTION_TYPE = ir.FunctionType(ir.VoidType(), [*[_WORD.as_pointer()] * 5, _INDEX, _INDEX])
_VECTOR_COUNT = 3
"""Of rows. With BLOCK_COLUMN_COUNT, the sums fill 24 of the 32 vector registers."""


def build_block_module(triple: str, linkage: str = "") -> Any:
    """On another architecture than x86-64 and arm64, the block does nothing, and is never called."""
    module = ir.Module()
    function = ir.Function(module, _FUNCTION_TYPE, _SYMBOL)
    function.linkage = linkage
    function.attributes.add("noinline")
    builder, attributes = ir.IRBuilder(function.append_basic_block()), ""
    if triple.startswith("x86_64"):
        attributes = '"target-features"="+avx512f,+avx512vnni,+evex512" "min-legal-vector-width"="512"'
        vector_type, is_byte = (
            ir.VectorType(_WORD, 16),
            builder.icmp_signed("==", function.args[-1], _INDEX(1)),
        )
        with builder.if_else(is_byte) as branches:
            for value_bytes, branch, name in zip((1, 2), branches, ("vpdpbusd", "vpdpwssd"), strict=True):
                with branch:
                    _emit_block(builder, f"llvm.x86.avx512.{name}.512", vector_type, vector_type, value_bytes)
    elif triple.startswith(("aarch64", "arm64")):
        attributes = '"target-features"="+neon,+dotprod"'
        name = "llvm.aarch64.neon.sdot.v4i32.v16i8"
        _emit_block(builder, name, ir.VectorType(_WORD, 4), ir.VectorType(ir.IntType(8), 16), 1)
    builder.ret_void()
    # llvmlite's builder has no string attributes.
    return binding.parse_assembly(str(module).replace("noinline", f"noinline {attributes}"))


def _emit_block(builder: Any, instruction: str, sum_type: Any, operand_type: Any, value_bytes: int) -> None:
    levels, scales, offsets, weights, sums, group_count, _ = builder.function.args
    lane_count, word_count = sum_type.count, _INDEX(value_bytes * GROUP_WORD_COUNT)
    float_type = ir.VectorType(ir.FloatType(), lane_count)
    add_dots = ir.Function(
        builder.module, ir.FunctionType(sum_type, [sum_type, operand_type, operand_type]), instruction
    )

    def locate_item(array: Any, line: Any, line_size: int, offset: int, item_type: Any) -> Any:
        index = builder.add(builder.mul(line, _INDEX(line_size)), _INDEX(offset))
        return builder.bitcast(builder.gep(array, [index]), item_type.as_pointer())

    def load_rows(array: Any, line: Any, rows: range, item_type: Any) -> list[Any]:
        return [
            builder.load(locate_item(array, line, BLOCK_ROW_COUNT, row, item_type), align=4) for row in rows
        ]

    columns = range(BLOCK_COLUMN_COUNT)
    registers = [[cgutils.alloca_once(builder, sum_type) for _ in range(_VECTOR_COUNT)] for _ in columns]
    for first_row in range(0, BLOCK_ROW_COUNT, _VECTOR_COUNT * lane_count):
        rows = range(first_row, first_row + _VECTOR_COUNT * lane_count, lane_count)
        with cgutils.for_range(builder, group_count) as group:
            for index, offset in enumerate(load_rows(offsets, group.index, rows, sum_type)):
                for column in columns:
                    builder.store(offset, registers[column][index])
            with cgutils.for_range(builder, word_count) as step:
                word = builder.add(builder.mul(group.index, word_count), step.index)
                operands = load_rows(levels, word, rows, operand_type)
                for column in columns:
                    weight = builder.load(locate_item(weights, word, BLOCK_COLUMN_COUNT, column, _WORD))
                    weight = builder.insert_element(sum_type(None), weight, _WORD(0))
                    weight = builder.bitcast(
                        builder.shuffle_vector(weight, weight, sum_type(None)), operand_type
                    )
                    for register, operand in zip(registers[column], operands, strict=True):
                        builder.store(
                            builder.call(add_dots, [builder.load(register), weight, operand]), register
                        )
            for index, scale in enumerate(load_rows(scales, group.index, rows, float_type)):
                for column in columns:
                    target = locate_item(sums, _INDEX(column), BLOCK_ROW_COUNT, rows[index], float_type)
                    term = builder.sitofp(builder.load(registers[column][index]), float_type)
                    term = builder.fmul(term, scale, flags=["contract"])
                    total = builder.load(target, align=4)
                    builder.store(builder.fadd(total, term, flags=["contract"]), target, align=4)


@intrinsic
def multiply_block(
    _: Any, levels: Any, scales: Any, offsets: Any, weights: Any, sums: Any, count: Any, value_bytes: Any
) -> Any:
    def emit_call(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        # `library_builder` overrides this definition with its target's.
        context.active_code_library.add_llvm_module(build_block_module(binding.get_process_triple(), "weak"))
        pointers = [
            builder.bitcast(context.make_array(array_type)(context, builder, array).data, _WORD.as_pointer())
            for array_type, array in zip(signature.args[:-2], arguments, strict=False)
        ]
        function = cgutils.get_or_insert_function(builder.module, _FUNCTION_TYPE, _SYMBOL)
        builder.call(function, [*pointers, *arguments[-2:]])

    return types.void(levels, scales, offsets, weights, sums, types.int64, types.int64), emit_call
