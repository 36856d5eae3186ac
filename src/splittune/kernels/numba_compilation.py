"""Compiles numba kernels, and caches their machine code on disk."""

import contextlib
import fcntl
import os
import re
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numba
from numba.core.caching import FunctionCache

from splittune.kernels.signatures import read_signature

_KERNEL_MARKER = re.compile(rb"@(?:compile_kernel|export_kernel|_define_intrinsic)\(")
_SOURCES = (path.read_bytes() for path in sorted(Path(__file__).parents[1].rglob("*.py")))
_SOURCE_CHECKSUM = zlib.crc32(b"".join(source for source in _SOURCES if _KERNEL_MARKER.search(source)))


class _OptionalCache(FunctionCache):
    """numba writes its files without fsync, and raises on a truncated file and on a full disk."""

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        with self._clear_index_on_error():
            return super().load_overload(sig, target_context)

    def save_overload(self, sig: Any, data: Any) -> None:
        with self._clear_index_on_error():
            self._impl.locator.ensure_cache_path()
            descriptor = os.open(self.cache_path, os.O_RDONLY)
            try:
                # Two processes would choose one file name for different signatures. Waiting for the
                # lock would let a paused process stop the others, so the later one does not save.
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    super().save_overload(sig, data)
            finally:
                os.close(descriptor)

    @contextlib.contextmanager
    def _clear_index_on_error(self) -> Iterator[None]:
        try:
            yield
        except Exception:  # Unpickling a corrupt file can raise any exception.
            with contextlib.suppress(OSError):
                self.flush()


def compile_kernel(**options: Any) -> Callable[[Callable], Callable]:
    """Return a decorator that applies `numba.njit(**options)`."""
    # Unless it is set, a kernel takes `fastmath` from the caller for which it is first compiled.
    options.setdefault("fastmath", False)

    def decorate(function: Callable) -> Callable:
        # numba checks only a kernel's own file, and would keep the old code of a callee in another.
        # The cache's file names include this name, so a change in any kernel's file now invalidates them all.
        function.__qualname__ += f"_{_SOURCE_CHECKSUM:08x}"
        kernel = numba.njit(nogil=True, error_model="numpy", no_cfunc_wrapper=True, **options)(function)
        # numba raises RuntimeError if no cache directory is writable. Each process then compiles the kernel.
        with contextlib.suppress(RuntimeError):
            kernel._cache = _OptionalCache(function)
        return kernel

    return decorate


def export_kernel(**options: Any) -> Callable[[Callable], Callable]:
    """Like `compile_kernel`, but a call from Python that the phone's library would refuse is refused too."""

    def decorate(function: Callable) -> Callable:
        kernel: Any = compile_kernel(**options)(function)
        signature, compile_for_arguments = read_signature(function), kernel._compile_for_args

        # numba calls this only for new types, so the check adds nothing to a call.
        def check_and_compile(*arguments: Any) -> Any:
            signature.select_variant(arguments)
            return compile_for_arguments(*arguments)

        kernel._compile_for_args = check_and_compile
        return kernel

    return decorate
