"""A cache of files with a byte budget. Any number of processes may share it, and none takes a lock."""

# ruff: noqa: PTH102, PTH105, PTH106, PTH108, PTH116, PTH123
import asyncio
import contextlib
import ctypes
import errno
import itertools
import math
import os
import secrets
import shutil
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from splittune.errors import StoreUnavailableError
from splittune.objects.cache import CACHE_PAGE_NAME_COUNT, CacheChanges
from splittune.objects.files import ObjectDirectory

MAX_RESERVE_BYTES = 2 * 2**30
"""Free space that writes leave to the log, or a quarter of a smaller disk. Below half, files are evicted."""
MAX_IDLE_SECONDS = 7 * 86400
"""A full cache deletes older files. Evicting newer ones would gain nothing, as each epoch reads them all."""
SCANS_PER_BUDGET = 64
"""A process measures the directory again after writing this fraction of the budget."""
BLOCK_BYTES = 4096
THREAD_COUNT = 16
_MAX_WRITE_ATTEMPT_COUNT = 4
_SYNC_FILE_RANGE_WRITE_AND_WAIT = 7
_LIBC = ctypes.CDLL(None)

Result = TypeVar("Result")


class DirectoryCache:
    """A `CacheStore`. Nothing is synced, and its calls have no timeout. The parent of `path` must exist."""

    max_call_count = THREAD_COUNT

    def __init__(self, path: Path, budget_bytes: float = math.inf, *, awaits_disk: bool = False) -> None:
        """With `awaits_disk`, writes leave no dirty pages, whose later bursts would stall a log's fsync."""
        self._awaits_disk = awaits_disk
        self.used_bytes = 0
        """At the last scan, plus this process's changes since. The others' changes appear at the next."""
        self.path = path
        self._objects = ObjectDirectory(path, create=False)
        self._budget_bytes = budget_bytes
        self._unscanned_bytes = math.inf if budget_bytes < math.inf else 0
        self._started_bytes = self._ended_bytes = 0
        """Cumulative sizes of this process's writes and deletions."""
        self._is_scanning = self._is_full = False
        self._lock = threading.Lock()
        self._executor = ThreadPoolExecutor(THREAD_COUNT, "cache")

    async def put_object(self, name: str, content: bytes) -> bool:
        return await self._run_in_thread(self._write_file, name, content)

    async def get_object(self, name: str) -> bytes | None:
        return await self._run_in_thread(self._objects.read_object, name)

    async def list_page(self, prefix: str, start_after: str = "") -> list[str]:
        return await self._run_in_thread(self._list_names, prefix, start_after)

    async def delete_objects(self, names: Sequence[str]) -> None:
        await self._run_in_thread(self._delete_files, names)

    async def apply_changes(self, changes: CacheChanges) -> list[bool]:
        return await self._run_in_thread(self._apply_changes, changes)

    async def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)

    async def _run_in_thread(self, function: Callable[..., Result], *arguments: Any) -> Result:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)
        except OSError as error:
            raise StoreUnavailableError(f"cannot use the directory {self.path}: {error.strerror}") from None

    def _apply_changes(self, changes: CacheChanges) -> list[bool]:
        for prefix in changes.deleted_prefixes:
            names = self._objects.iterate_names(prefix[: prefix.rfind("/") + 1], "")
            self._delete_files([name for name in names if name.startswith(prefix)])
        self._delete_files(changes.deleted_names)
        objects = changes.objects.copy()
        return [name in changes.objects and self._write_file(name, objects[name]) for name in objects]

    def _write_file(self, name: str, content: bytes) -> bool:
        path = str(self._objects.get_path(name))
        directories = _list_directories(path, name)
        missing_directories = list(
            itertools.takewhile(lambda item: not os.access(item, os.F_OK), directories)
        )
        if missing_directories == directories:
            self.path.mkdir(mode=0o700, exist_ok=True)
        # The previous content is obsolete, so its space counts as free.
        growth_bytes = _round_to_blocks(len(content)) - _measure_file(path)
        growth_bytes += BLOCK_BYTES * len(missing_directories)
        with self._track_change(abs(growth_bytes) + _round_to_blocks(len(content))):
            if self._reserve_space(growth_bytes):
                try:
                    _replace_file(path, content, directories, self._awaits_disk)
                except OSError:
                    self._add_used_bytes(-growth_bytes)
                    raise
                return True
        self._delete_files([name])
        return False

    @contextlib.contextmanager
    def _track_change(self, byte_count: int) -> Iterator[None]:
        with self._lock:
            self._started_bytes += byte_count
        try:
            yield
        finally:
            with self._lock:
                self._ended_bytes += byte_count

    def _reserve_space(self, growth_bytes: int) -> bool:
        free_bytes, reserve_bytes = self._measure_disk()
        with self._lock:
            is_accepted = growth_bytes <= min(
                free_bytes - reserve_bytes, self._budget_bytes - self.used_bytes
            )
            self.used_bytes += is_accepted * growth_bytes
            self._is_full |= not is_accepted
            self._unscanned_bytes += max(growth_bytes, BLOCK_BYTES)
            needs_scan = self._is_full or self._budget_bytes < math.inf
            if (
                needs_scan
                and not self._is_scanning
                and (
                    SCANS_PER_BUDGET * self._unscanned_bytes
                    > min(self._budget_bytes, self.used_bytes + free_bytes)
                )
            ):
                self._is_scanning, self._unscanned_bytes = True, 0
                threading.Thread(target=self._scan_files, name="cache-scan", daemon=True).start()
        return is_accepted

    def _scan_files(self) -> None:
        """Measure the directory. If a write was refused, also delete the idle files."""
        with self._lock:
            min_time = time.time() - MAX_IDLE_SECONDS if self._is_full else -math.inf
            self._is_full, ended_bytes = False, self._ended_bytes
        byte_count = 0
        for directory, _, file_names in os.walk(self.path):
            byte_count += BLOCK_BYTES
            for path in (Path(directory, file_name) for file_name in file_names):
                with contextlib.suppress(OSError):
                    if (status := path.stat()).st_mtime < min_time:
                        path.unlink()
                        path.parent.rmdir()
                    else:
                        byte_count += _round_to_blocks(status.st_size)
        with self._lock:
            # The scan may or may not have seen each concurrent change.
            error_bytes = self._started_bytes - ended_bytes
            self.used_bytes = min(max(self.used_bytes, byte_count - error_bytes), byte_count + error_bytes)
            self._is_scanning = False

    def _list_names(self, prefix: str, start_after: str) -> list[str]:
        """The sweep lists every second, so this is also where the cache returns space to the log."""
        names = list(
            itertools.islice(self._objects.iterate_names(prefix, start_after), CACHE_PAGE_NAME_COUNT)
        )
        if names:
            free_bytes, reserve_bytes = self._measure_disk()
            if free_bytes < reserve_bytes / 2:
                self._delete_files(names)
        return names

    def _delete_files(self, names: Sequence[str]) -> None:
        for name in names:
            path = str(self._objects.get_path(name))
            freed_bytes = _measure_file(path)
            with contextlib.suppress(FileNotFoundError), self._track_change(freed_bytes):
                os.unlink(path)
                with contextlib.suppress(OSError):
                    for directory in _list_directories(path, name):
                        os.rmdir(directory)
                        freed_bytes += BLOCK_BYTES
                self._add_used_bytes(-freed_bytes)

    def _add_used_bytes(self, byte_count: int) -> None:
        with self._lock:
            self.used_bytes = max(self.used_bytes + byte_count, 0)

    def _measure_disk(self) -> tuple[int, int]:
        """Return the free bytes, and the reserve."""
        usage = shutil.disk_usage(self.path)
        return usage.free, min(usage.total // 4, MAX_RESERVE_BYTES)


def _list_directories(path: str, name: str) -> list[str]:
    """Return those in `name`, the innermost first. They are strings, since `pathlib` is slow."""
    return [path.rsplit("/", count + 1)[0] for count in range(name.count("/"))]


def _replace_file(path: str, content: bytes, directories: Sequence[str], awaits_disk: bool) -> None:
    # It is beside its target, so that the deletion of a prefix includes the file of a killed writer.
    partial_path = f"{path}.{secrets.token_hex(4)}.partial"
    for attempt_index in itertools.count():
        try:
            for directory in reversed(directories if attempt_index else ()):
                with contextlib.suppress(FileExistsError):
                    os.mkdir(directory, 0o700)
            with open(partial_path, "wb") as file:
                file.write(content)
                if awaits_disk:
                    file.flush()
                    _write_pages(file.fileno())
            os.replace(partial_path, path)
            return
        except OSError as error:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(partial_path)
            # A concurrent deletion removes the empty directories.
            if error.errno != errno.ENOENT or attempt_index == _MAX_WRITE_ATTEMPT_COUNT:
                raise


def _write_pages(descriptor: int) -> None:
    """Unlike fsync, this commits no journal, for which the log's own would wait."""
    if sys.platform == "linux":
        _LIBC.sync_file_range(
            descriptor, ctypes.c_int64(0), ctypes.c_int64(0), _SYNC_FILE_RANGE_WRITE_AND_WAIT
        )


def _round_to_blocks(byte_count: int) -> int:
    return -(-byte_count // BLOCK_BYTES) * BLOCK_BYTES


def _measure_file(path: str) -> int:
    try:
        return _round_to_blocks(os.stat(path).st_size)
    except FileNotFoundError:
        return 0
