"""The encrypted, byte-budgeted reference cache of a shard or a phone."""

import itertools
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path

from splittune.codec.interface import Reference
from splittune.references.directory import DISK_FULL_ERRORS, CacheDirectory
from splittune.references.file_format import decrypt_reference, encrypt_reference
from splittune.references.index import MIN_OVERDUE_SECONDS, CacheIndex

MAX_FILE_BYTES = 1 << 30
MAX_INLINE_REBUILD_PHONE_COUNT = 4
PHONE_LOCK_COUNT = 64
ABSENCE_SAVE_INTERVAL_SECONDS = 60.0

_COUNTER_NAMES = (
    "reference_hits_total",
    "reference_misses_total",
    "reference_corrupt_files_total",
    "reference_writes_total",
    "reference_refused_writes_total",
    "reference_failed_writes_total",
    "reference_evicted_phones_total",
    "reference_evicted_bytes_total",
)


class ReferenceCache:
    """Blocking and thread-safe. One process uses a directory at a time.

    Index rebuilds and deletions of whole phones run in a thread that exists only while it has work.
    Lock order: a phone's lock, which guards its files, before `_lock`, which is never held during I/O.
    """

    def __init__(
        self, directory: Path | str, budget_bytes: int, clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._directory = CacheDirectory(Path(directory))
        self._index = CacheIndex(max(0, budget_bytes - self._directory.root_bytes), clock)
        self._budget_bytes = budget_bytes
        self._lock = threading.Lock()
        self._phone_locks = [threading.Lock() for _ in range(PHONE_LOCK_COUNT)]
        self._counters = dict.fromkeys(_COUNTER_NAMES, 0)
        self._trash: deque[tuple[Path, int]] = deque()
        self._worker: threading.Thread | None = None
        self._is_closed = False
        self._clock = clock
        self._open_time = clock()
        self._absence_file_lock = threading.Lock()
        self._absence_save_time = -math.inf
        self._saved_overdue_seconds = MIN_OVERDUE_SECONDS
        self._has_absence_file = False
        if absence := self._directory.read_absence():
            self._index.restore_longest_absence(*absence)
            self._record_absence_file()
        if not any(
            any(itertools.islice(list_directories(), MAX_INLINE_REBUILD_PHONE_COUNT, None))
            for list_directories in (self._directory.list_phones, self._directory.list_trash)
        ):
            self._rebuild_index()
        self._start_worker_if_needed()

    def load_reference(
        self, phone_id: bytes, batch_id: bytes, root_digest: bytes, key: bytes
    ) -> Reference | None:
        """Return the stored reference, or None if it is missing, corrupt or from another run."""
        content = self._directory.read_file(phone_id, batch_id, MAX_FILE_BYTES)
        reference = decrypt_reference(content or b"", phone_id, batch_id, root_digest, key)
        outcome = "hits" if reference else "misses" if content is None else "corrupt_files"
        with self._lock:
            self._counters[f"reference_{outcome}_total"] += 1
            self._index.record_visit(phone_id)
            is_resident = self._index.get_phone_bytes(phone_id) > 0
        # A file that was deleted or truncated from outside invalidates the byte count. A hit of a phone that
        # the rebuild has not reached keeps it from being dated back to its last write.
        if is_resident == (reference is None):
            with self._get_phone_lock(phone_id):
                self._scan_phone(phone_id)
        return reference

    def store_reference(self, phone_id: bytes, batch_id: bytes, reference: Reference, key: bytes) -> bool:
        """Return whether the reference was stored. If not, the batch's older reference is deleted too."""
        content = encrypt_reference(reference, phone_id, batch_id, key)
        self._release_deleted_phones()
        with self._get_phone_lock(phone_id):
            with self._lock:
                self._index.record_visit(phone_id)
            self._index_phone(phone_id)
            is_stored = self._write_file(phone_id, batch_id, content)
        self._save_absence_if_due()
        self._start_worker_if_needed()
        return is_stored

    def discard(self, phone_id: bytes, batch_id: bytes) -> None:
        with self._get_phone_lock(phone_id):
            self._index_phone(phone_id)
            self._delete_file(phone_id, batch_id)

    def mark_finished(self, phone_id: bytes) -> None:
        """Evict a phone that has no epoch left. Its files are deleted in the background."""
        if trash := self._remove_phone(phone_id):
            with self._lock:
                self._trash.append(trash)
                self._count_eviction(trash[1])
            self._start_worker_if_needed()

    def delete_phone(self, phone_id: bytes) -> bool:
        """Delete a phone's references before returning. Return False if the disk has refused."""
        if trash := self._remove_phone(phone_id):
            self._delete_trash(*trash)
        return self._directory.is_phone_missing(phone_id)

    def collect_metrics(self) -> dict[str, float]:
        """Return cumulative counters (`_COUNTER_NAMES`) and gauges."""
        with self._lock:
            return {
                **self._counters,
                "reference_used_bytes": self._index.used_bytes + self._directory.root_bytes,
                "reference_budget_bytes": self._budget_bytes,
                "reference_resident_phones": self._index.phone_count,
                "reference_overdue_seconds": self._index.overdue_seconds,
                "reference_index_complete": float(self._index.is_complete),
            }

    def wait_until_idle(self) -> None:
        """Wait for the index rebuild and for pending evictions."""
        with self._lock:
            worker = self._worker
        if worker:
            worker.join()

    def close(self) -> None:
        """Stop background work, after the deletions that are already queued."""
        self._is_closed = True
        self.wait_until_idle()

    def _get_phone_lock(self, phone_id: bytes) -> threading.Lock:
        return self._phone_locks[hash(phone_id) % PHONE_LOCK_COUNT]

    def _release_deleted_phones(self) -> None:
        """Stop charging for directories that were deleted from outside. A visit corrects its own phone."""
        while True:
            with self._lock:
                phone_id = self._index.get_longest_absent_phone()
            if phone_id is None or not self._directory.is_phone_missing(phone_id):
                return
            with self._get_phone_lock(phone_id):
                self._scan_phone(phone_id)

    def _save_absence_if_due(self) -> None:
        """Keep the period of the scan for a restart. A phone's own cache has one owner, and needs none."""
        with self._absence_file_lock:
            with self._lock:
                overdue_seconds = self._index.overdue_seconds
                is_due = overdue_seconds != self._saved_overdue_seconds or (
                    overdue_seconds > MIN_OVERDUE_SECONDS
                    and self._clock() >= self._absence_save_time + ABSENCE_SAVE_INTERVAL_SECONDS
                )
                if not is_due or self._index.phone_count < 2:
                    return
                absence = self._index.get_longest_absence()
                self._record_absence_file()
            self._directory.write_absence(absence)

    def _record_absence_file(self) -> None:
        self._absence_save_time = self._clock()
        self._saved_overdue_seconds = self._index.overdue_seconds
        if not self._has_absence_file:
            self._has_absence_file = True
            self._index.used_bytes += self._directory.compute_cost(1)

    # The caller of the next five methods holds the phone's lock.

    def _scan_phone(self, phone_id: bytes) -> None:
        byte_count = self._directory.scan_phone(phone_id)
        with self._lock:
            self._index.record_scan(phone_id, byte_count)

    def _index_phone(self, phone_id: bytes) -> None:
        if not self._index.get_phone_bytes(phone_id) or self._directory.is_phone_missing(phone_id):
            self._scan_phone(phone_id)

    def _reserve_file(self, phone_id: bytes, size_bytes: int, is_replacement: bool) -> bool:
        byte_count = self._directory.compute_cost(size_bytes)
        with self._lock:
            if not self._index.get_phone_bytes(phone_id):
                byte_count += self._directory.phone_overhead_bytes
            return self._index.reserve_bytes(phone_id, byte_count, is_replacement)

    def _write_file(self, phone_id: bytes, batch_id: bytes, content: bytes) -> bool:
        old_bytes = self._directory.measure_file(phone_id, batch_id)
        is_reserved = self._reserve_file(phone_id, len(content), is_replacement=old_bytes > 0)
        if not is_reserved and old_bytes:
            # An atomic replacement needs space for both versions, and the older one is obsolete.
            self._delete_file(phone_id, batch_id)
            old_bytes = 0
            is_reserved = self._reserve_file(phone_id, len(content), is_replacement=True)
        if not is_reserved:
            with self._lock:
                self._counters["reference_refused_writes_total"] += 1
            return False
        try:
            self._directory.write_file(phone_id, batch_id, content)
        except OSError as error:
            self._directory.delete_file(phone_id, batch_id)
            byte_count = self._directory.scan_phone(phone_id)
            with self._lock:
                self._index.add_bytes(phone_id, byte_count - self._index.get_phone_bytes(phone_id))
                self._counters["reference_failed_writes_total"] += 1
                if error.errno in DISK_FULL_ERRORS:
                    self._index.record_disk_full()
            return False
        with self._lock:
            self._index.add_bytes(phone_id, -old_bytes)
            self._counters["reference_writes_total"] += 1
        return True

    def _delete_file(self, phone_id: bytes, batch_id: bytes) -> None:
        freed_bytes = self._directory.delete_file(phone_id, batch_id)
        with self._lock:
            self._index.add_bytes(phone_id, -freed_bytes)

    def _remove_phone(self, phone_id: bytes, may_return: bool = False) -> tuple[Path, int] | None:
        """Hide a phone's files. Return the arguments of `_delete_trash`, or None if it has no files."""
        with self._get_phone_lock(phone_id):
            path = self._directory.move_to_trash(phone_id)
            with self._lock:
                byte_count = self._index.detach_phone(phone_id)
                if not may_return:
                    self._index.forget_phone(phone_id)
                if path is None:
                    self._index.release_bytes(byte_count)
                    return None
        return path, byte_count

    def _delete_trash(self, path: Path, byte_count: int) -> None:
        self._directory.delete_tree(path)
        with self._lock:
            self._index.release_bytes(byte_count)

    def _count_eviction(self, byte_count: int) -> None:
        self._counters["reference_evicted_phones_total"] += 1
        self._counters["reference_evicted_bytes_total"] += byte_count

    def _start_worker_if_needed(self) -> None:
        with self._lock:
            if self._worker or self._is_closed:
                return
            if self._trash or not self._index.is_complete or self._index.select_victim():
                self._worker = threading.Thread(target=self._run_worker, name="reference-cache", daemon=True)
                self._worker.start()

    def _run_worker(self) -> None:
        if not self._index.is_complete:
            self._rebuild_index()
        while True:
            with self._lock:
                trash = self._trash.popleft() if self._trash else None
                victim = None if trash or self._is_closed else self._index.select_victim()
                if not trash and not victim:
                    self._worker = None
                    return
            if victim and (trash := self._remove_phone(victim, may_return=True)):
                with self._lock:
                    self._count_eviction(trash[1])
            if trash:
                self._delete_trash(*trash)

    def _rebuild_index(self) -> None:
        # The listing is complete before the scan, because directories are renamed while it runs.
        write_times = dict(self._directory.list_phones())
        # Phones cannot return while the process is down, so ages count up to the latest write only.
        clock_offset = self._open_time - max(write_times.values(), default=0)
        for phone_id in sorted(write_times, key=write_times.__getitem__, reverse=True):
            if self._is_closed:
                return
            with self._get_phone_lock(phone_id):
                if self._index.get_phone_bytes(phone_id):
                    continue
                self._scan_phone(phone_id)
                with self._lock:
                    if self._index.get_phone_bytes(phone_id):
                        self._index.restore_visit(phone_id, write_times[phone_id] + clock_offset)
        for path in self._directory.list_trash():
            self._directory.delete_tree(path)
        with self._lock:
            self._index.is_complete = True
