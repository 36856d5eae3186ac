"""Facts about the current process, and its ties to its parent."""

import contextlib
import ctypes
import gc
import math
import os
import resource
import signal
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

SINGLE_THREAD_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "TOKENIZERS_PARALLELISM": "false",
}
"""For shards, aggregators and fleets. The libraries' own thread pools would spin on the cores of other
processes, and do not survive a fork. The libraries read these variables when they are imported."""
MIN_COLUMNS_PER_THREAD = 64
"""Further threads of one operation mostly wait for each other (journal/system-speed.md)."""

_PR_SET_PDEATHSIG = 1
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8
_MAX_MMAP_THRESHOLD_BYTES = 32 << 20
_LIBC = ctypes.CDLL(None)


def count_usable_cores() -> int:
    """Return the cores that this process may run on, limited by its container's CPU quota."""
    if sys.platform != "linux":
        return os.cpu_count() or 1
    quotas = read_cpu_quotas(Path("/sys/fs/cgroup"), Path("/proc/self/cgroup"))
    return min([len(os.sched_getaffinity(0)), *map(math.ceil, quotas)])


def select_thread_count(hidden_size: int, core_count: float | None = None) -> int:
    """Return the threads of one pass through a model, given its cores (default: all usable ones)."""
    return max(1, min(hidden_size // MIN_COLUMNS_PER_THREAD, math.ceil(core_count or count_usable_cores())))


def configure_library_threads(command_name: str) -> None:
    """Call this before importing torch or NumPy."""
    # Processes share the cores, so an OpenMP thread that waits must soon sleep (journal/system-speed.md).
    os.environ.setdefault("GOMP_SPINCOUNT", "2000")
    if command_name in ("shard", "aggregator", "fleet"):
        os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    elif count_usable_cores() < (os.cpu_count() or 1):
        # By default the libraries start one thread for each core of the machine, whatever the CPU quota.
        os.environ.setdefault("OMP_NUM_THREADS", str(count_usable_cores()))


def measure_resident_bytes() -> int:
    """Return 0 on a system without Linux's `/proc`."""
    try:
        with open("/proc/self/statm", "rb", buffering=0) as file:  # noqa: PTH123  # A third of the time.
            return int(file.read(256).split()[1]) * resource.getpagesize()
    except OSError:
        return 0


def measure_available_bytes() -> int:
    """Return the memory that this process may still take, limited by its container's."""
    # Imported here because phones lack it.
    import psutil

    limits = read_memory_limits(Path("/sys/fs/cgroup"), Path("/proc/self/cgroup"))
    own_bytes = measure_resident_bytes()
    return min([psutil.virtual_memory().available, *(limit - own_bytes for limit in limits)])


def read_memory_limits(mount_directory: Path, membership_path: Path) -> list[int]:
    """Return the limits, in bytes, of this process's cgroup and its ancestors, in cgroup v1 or v2."""
    limits = []
    for group in _list_control_groups(membership_path, "memory"):
        for path in (Path("memory", group, "memory.limit_in_bytes"), group / "memory.max"):
            # "max" stands for no limit.
            with contextlib.suppress(OSError, ValueError):
                limits.append(int((mount_directory / path).read_text()))
    return limits


def _list_control_groups(membership_path: Path, controller: str) -> set[Path]:
    groups = {Path()}
    with contextlib.suppress(OSError):
        for line in membership_path.read_text().splitlines():
            _, controllers, name = line.split(":", 2)
            if not controllers or controller in controllers.split(","):
                group = Path(name.lstrip("/"))
                groups.update([group, *group.parents])
    return groups


def read_cpu_quotas(mount_directory: Path, membership_path: Path) -> list[float]:
    """Return the quotas, in cores, of this process's cgroup and its ancestors, in cgroup v1 or v2."""
    quotas = []
    for group in _list_control_groups(membership_path, "cpu"):
        version_1_paths = [
            mount_directory / "cpu" / group / f"cpu.cfs_{name}_us" for name in ("quota", "period")
        ]
        for paths in (version_1_paths, [mount_directory / group / "cpu.max"]):
            with contextlib.suppress(OSError):
                quota, period = " ".join(path.read_text() for path in paths).split()
                # "max" and "-1" stand for no quota.
                if quota.isdecimal():
                    quotas.append(int(quota) / int(period))
    return quotas


def exit_with_parent() -> None:
    """On Linux, have the kernel kill this process when its parent dies, so that no orphan keeps training."""
    if sys.platform == "linux":
        _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def schedule_exit(delay_seconds: float) -> None:
    """End the process with status 0 after `delay_seconds`, even if its threads still compute or wait."""
    timer = threading.Timer(delay_seconds, os._exit, [0])
    timer.daemon = True
    timer.start()


def raise_open_file_limit() -> int:
    """Raise the soft limit, commonly 1,024, to the hard one, and return it. macOS refuses infinity."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def share_one_heap() -> None:
    """Make glibc create no further arena.

    By default each thread has an arena, whose free memory no other thread reuses and whose top `malloc_trim`
    skips (journal/process-memory.md).
    """
    if hasattr(_LIBC, "malloc_trim"):
        _LIBC.mallopt(_M_ARENA_MAX, 1)


def configure_allocator() -> None:
    """Make glibc use one heap, which only `release_free_memory` trims. Call it before any thread starts."""
    share_one_heap()
    if hasattr(_LIBC, "malloc_trim"):
        _LIBC.mallopt(_M_TRIM_THRESHOLD, -1)
        # Setting M_TRIM_THRESHOLD stops glibc from raising this threshold by itself.
        _LIBC.mallopt(_M_MMAP_THRESHOLD, _MAX_MMAP_THRESHOLD_BYTES)


@contextlib.contextmanager
def freeze_new_objects() -> Iterator[None]:
    """For imports, a sixth of whose time would go to garbage collections that free nothing."""
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()


def release_free_memory() -> None:
    """Return freed heap memory to the system. With glibc, an idle process otherwise keeps its peak."""
    if hasattr(_LIBC, "malloc_trim"):
        _LIBC.malloc_trim(0)
