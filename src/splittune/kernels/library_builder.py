"""Compiles the exported kernels ahead of time. The phone distribution's build runs it.

    python -m splittune.kernels.library_builder TARGET=OUTPUT_DIRECTORY...

numba translates each kernel into LLVM IR. llvmlite optimizes that for each processor of each target in
`library_targets`, whose linker turns the object file into a shared library.
"""

import importlib
import os
import re
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from llvmlite import binding, ir

from splittune.kernels.library import RELEASE_SYMBOL
from splittune.kernels.library_targets import TARGETS
from splittune.kernels.signatures import ArrayType, Signature, read_signature

_PACKAGE_DIRECTORY = Path(__file__).parents[1]
_PORTABLE_ENVIRONMENT = {
    "NUMBA_CPU_NAME": "generic",
    "NUMBA_LOOP_VECTORIZE": "0",
    "NUMBA_SLP_VECTORIZE": "0",
    "NUMBA_OPT": "1",
}
"""Keeps numba from optimizing for the build machine. It reads these when it is imported."""


def import_exported_kernels() -> list[Any]:
    """Return numba's dispatchers."""
    kernels = []
    for path in sorted(_PACKAGE_DIRECTORY.rglob("*.py")):
        if names := re.findall(r"^@export_kernel\(.*\)\ndef (\w+)", path.read_text("utf-8"), re.MULTILINE):
            module_path = path.relative_to(_PACKAGE_DIRECTORY.parent).with_suffix("")
            module = importlib.import_module(".".join(module_path.parts))
            kernels += [getattr(module, name) for name in names]
    return kernels


def link_kernels(kernels: Sequence[Any]) -> tuple[str, set[str]]:
    """Return the IR of one module, and the symbols that the library exports."""
    from splittune.kernels.library_runtime import build_runtime

    module, symbols = binding.parse_assembly(build_runtime()), {RELEASE_SYMBOL}
    for kernel in kernels:
        signature = read_signature(kernel.py_func)
        for index, parameter_types in enumerate(signature.variants):
            compiled = _compile_variant(kernel, signature, parameter_types)
            part = binding.parse_assembly(compiled.library.get_llvm_str())
            # Each part repeats its callees, and numba's reference counting, which the runtime overrides.
            for value in _list_definitions(part):
                if value.linkage == binding.Linkage.external:
                    value.linkage = "weak_odr"
            module.link_in(part)
            entry_point = binding.parse_assembly(_build_entry_point(signature.get_symbol(index), compiled))
            entry_point.triple, entry_point.data_layout = module.triple, module.data_layout
            module.link_in(entry_point)
            symbols.add(signature.get_symbol(index))
    return str(module), symbols


def compile_object(source: str, symbols: set[str], triple: str, processor: str) -> bytes:
    from splittune.kernels.byte_block import build_block_module

    target = binding.Target.from_triple(triple)
    machine = target.create_target_machine(processor, opt=3, reloc="pic", codemodel="small")
    module, block = binding.parse_assembly(source), build_block_module(triple)
    for part in (module, block):
        part.triple, part.data_layout = triple, str(machine.target_data)
    module.link_in(block)
    for value in _list_definitions(module):
        if value.name not in symbols:
            value.linkage = "internal"
    options = binding.create_pipeline_tuning_options(speed_level=3)
    options.loop_vectorization = options.slp_vectorization = True
    pass_builder = binding.create_pass_builder(machine, options)
    pass_builder.getModulePassManager().run(module, pass_builder)
    return machine.emit_object(module)


def _list_definitions(module: Any) -> list[Any]:
    values = (*module.functions, *module.global_variables)
    return [value for value in values if not value.is_declaration and not value.name.startswith("llvm.")]


def _convert_type(declared_type: Any) -> Any:
    import numba
    from numba import types

    if isinstance(declared_type, ArrayType):
        return types.Array(numba.from_dtype(declared_type.dtype), declared_type.dimension_count, "C")
    if isinstance(declared_type, tuple):
        return types.BaseTuple.from_types(list(map(_convert_type, declared_type)))
    return {int: types.int64, float: types.float64, bool: types.boolean, None: types.none}[declared_type]


def _compile_variant(kernel: Any, signature: Signature, parameter_types: tuple[Any, ...]) -> Any:
    numba_types = tuple(map(_convert_type, parameter_types))
    kernel.compile(numba_types)
    compiled = kernel.overloads[numba_types]
    if (result_type := compiled.signature.return_type) != _convert_type(signature.result_type):
        raise TypeError(f"{signature.name} returns {result_type}, but declares {signature.result_type}")
    return compiled


def _build_entry_point(symbol: str, compiled: Any) -> str:
    """Return the IR of a function that calls the kernel with the convention of `library`."""
    module, slots_type = ir.Module(), ir.IntType(64).as_pointer()
    convention, signature = compiled.target_context.call_conv, compiled.signature
    kernel_type = convention.get_function_type(signature.return_type, signature.args)
    kernel = ir.Function(module, kernel_type, compiled.fndesc.llvm_func_name)
    entry_point = ir.Function(module, ir.FunctionType(ir.IntType(32), [slots_type, slots_type]), symbol)
    argument_slots, result_slots = entry_point.args
    builder = ir.IRBuilder(entry_point.append_basic_block())

    def get_slot(slots: Any, index: int, value_type: Any) -> Any:
        return builder.bitcast(builder.gep(slots, [ir.IntType(32)(index)]), value_type.as_pointer())

    def flatten_value(value: Any) -> list[Any]:
        if not isinstance(value.type, ir.Aggregate):
            return [value]
        items = (builder.extract_value(value, index) for index in range(len(value.type)))
        return [leaf for item in items for leaf in flatten_value(item)]

    result, exception = (builder.alloca(pointer.pointee) for pointer in kernel_type.args[:2])
    arguments = [
        builder.load(get_slot(argument_slots, index, value_type), align=1)
        for index, value_type in enumerate(kernel_type.args[2:])
    ]
    status = builder.call(kernel, [result, exception, *arguments])
    for index, leaf in enumerate(flatten_value(builder.load(result))):
        builder.store(leaf, get_slot(result_slots, index, leaf.type), align=1)
    builder.ret(status)
    return str(module)


def main(arguments: Sequence[str]) -> None:
    assert "numba" not in sys.modules, "numba must be imported after its environment is set"
    jobs = [argument.partition("=")[::2] for argument in arguments]
    for name, _ in jobs:
        if name not in TARGETS:
            sys.exit(f"the platform is {name!r}; it must be one of {', '.join(TARGETS)}")
    with tempfile.TemporaryDirectory() as directory:
        # A kernel that numba loads from its cache has no IR.
        os.environ.update(_PORTABLE_ENVIRONMENT, NUMBA_CACHE_DIR=directory)
        source, symbols = link_kernels(import_exported_kernels())
        binding.initialize_all_targets()
        binding.initialize_all_asmprinters()
        for name, output_directory in jobs:
            target, object_path = TARGETS[name], Path(directory, "kernels.o")
            Path(output_directory).mkdir(parents=True, exist_ok=True)
            for processor in target.processors:
                object_path.write_bytes(compile_object(source, symbols, target.triple, processor))
                target.link_library(object_path, Path(output_directory, f"{processor}.so"))


if __name__ == "__main__":
    main(sys.argv[1:])
