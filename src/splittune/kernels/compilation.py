"""The decorators of kernels, which take the options of `numba.njit`. Every kernel releases the GIL.

`export_kernel` is for a kernel that a phone calls from Python, whose annotations must give exact types (see
`signatures`). `compile_kernel` is for all others.

The phone distribution holds the exported kernels in a library that was compiled ahead of time, and imports
no numba. Elsewhere numba compiles each kernel on first use, for the processor at hand.
"""

from splittune.kernels.library import LIBRARY_DIRECTORY

USES_LIBRARY = LIBRARY_DIRECTORY.is_dir()

if USES_LIBRARY:
    from splittune.kernels.library import compile_kernel, export_kernel
else:
    from splittune.kernels.numba_compilation import compile_kernel, export_kernel

__all__ = ["USES_LIBRARY", "compile_kernel", "export_kernel"]
