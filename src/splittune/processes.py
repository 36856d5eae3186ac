"""Facts about the current process, and its ties to its parent."""

import contextlib
import ctypes
import os
import resource
import signal
import sys

_PR_SET_PDEATHSIG = 1
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_MAX_MMAP_THRESHOLD_BYTES = 32 << 20
_LIBC = ctypes.CDLL(None)


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def exit_with_parent() -> None:
    """On Linux, have the kernel kill this process when its parent dies, so that no orphan keeps training."""
    if sys.platform == "linux":
        _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def raise_open_file_limit() -> None:
    """Raise the soft limit, commonly 1,024, to the hard one. macOS refuses an infinite limit."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def configure_allocator() -> None:
    """Make glibc use one heap, which only `release_free_memory` trims. Call it before any thread starts.

    By default each thread has an arena, whose free memory no other thread reuses and whose top `malloc_trim`
    skips (journal/process-memory.md).
    """
    if hasattr(_LIBC, "malloc_trim"):
        _LIBC.mallopt(_M_ARENA_MAX, 1)
        _LIBC.mallopt(_M_TRIM_THRESHOLD, -1)
        # Setting M_TRIM_THRESHOLD stops glibc from raising this threshold by itself.
        _LIBC.mallopt(_M_MMAP_THRESHOLD, _MAX_MMAP_THRESHOLD_BYTES)


def release_free_memory() -> None:
    """Return freed heap memory to the system. With glibc, an idle process otherwise keeps its peak."""
    if hasattr(_LIBC, "malloc_trim"):
        _LIBC.malloc_trim(0)
