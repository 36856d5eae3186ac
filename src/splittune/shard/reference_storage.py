"""A shard's access to its reference cache, on a disk that may hang, and across restarts."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Hashable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from splittune.codec.interface import Reference
from splittune.files import DECODE_ERRORS, replace_file, sync_directory
from splittune.ledger.records import Revocation
from splittune.references.cache import ReferenceCache
from splittune.references.directory import CacheDirectory

STATE_FILE_NAME = "reference_state.json"
DISK_TIMEOUT_SECONDS = 5.0
QUEUE_COUNT = 32
MAX_PENDING_DELETION_COUNT = 1024
"""For each queue. Beyond it, the deletion of a batch becomes that of its phone, which bounds the queue."""

logger = logging.getLogger(__name__)

Result = TypeVar("Result")


class _StoredState(msgspec.Struct, frozen=True):
    run_id: bytes
    next_order_index: int = 0
    """The ledger's revocations before this index have been applied to this disk."""


class _DiskQueue:
    """Runs calls in order on one thread."""

    def __init__(self) -> None:
        self.executor = ThreadPoolExecutor(1, "reference-disk")
        self.deletions: dict[Hashable, Future[Any]] = {}
        """Those that no write follows, so that an equal one would add nothing."""
        self._overdue_call: Future[Any] | None = None

    @property
    def is_stalled(self) -> bool:
        return self._overdue_call is not None and not self._overdue_call.done()

    def submit_deletion(self, delete: Callable[..., Result], *arguments: bytes) -> Future[Result]:
        key = (delete, *arguments)
        if not self.is_stalled:
            self.deletions.clear()
        if key not in self.deletions:
            self.deletions[key] = self.executor.submit(delete, *arguments)
        return self.deletions[key]

    async def wait_for_call(self, call: Future[Result]) -> Result | None:
        """Return None after `DISK_TIMEOUT_SECONDS`, or at once if stalled. The call is never cancelled."""
        if self.is_stalled:
            return None
        await asyncio.wait([asyncio.wrap_future(call)], timeout=DISK_TIMEOUT_SECONDS)
        if call.done():
            return call.result()
        self._overdue_call = call
        return None


class ReferenceStorage:
    """Call it on the event loop. A phone's calls take effect in order, also after their timeout.

    While a call is overdue, the phones of its queue get no reference and store none. Deletions stay queued.
    """

    def __init__(self, state_directory: Path, budget_bytes: int, run_id: bytes) -> None:
        self._directory = state_directory / "references"
        self._state_path = state_directory / STATE_FILE_NAME
        self._run_id = run_id
        self._skipped_order_count = self._open_state().next_order_index
        self._cache = ReferenceCache(self._directory, budget_bytes)
        self._files = CacheDirectory(self._directory)
        self._queues = [_DiskQueue() for _ in range(QUEUE_COUNT)]
        self._state_executor = ThreadPoolExecutor(1, "reference-state")
        self._has_failed_order = False
        self._skipped_write_count = 0

    def collect_metrics(self) -> dict[str, float]:
        metrics = self._cache.collect_metrics()
        metrics["reference_failed_writes_total"] += self._skipped_write_count
        metrics["reference_disk_stalled"] = float(any(queue.is_stalled for queue in self._queues))
        return metrics

    async def load_reference(
        self, phone_id: bytes, batch_id: bytes, root_digest: bytes, key: bytes
    ) -> Reference | None:
        queue = self._get_queue(phone_id)
        if queue.is_stalled:
            return None
        call = queue.executor.submit(self._cache.load_reference, phone_id, batch_id, root_digest, key)
        return await queue.wait_for_call(call)

    async def store_reference(
        self, phone_id: bytes, batch_id: bytes, reference: Reference, key: bytes
    ) -> None:
        queue = self._get_queue(phone_id)
        if queue.is_stalled:
            self._skipped_write_count += 1
            return
        queue.deletions.clear()
        call = queue.executor.submit(self._cache.store_reference, phone_id, batch_id, reference, key)
        await queue.wait_for_call(call)

    async def list_phone_ids(self) -> list[bytes]:
        """Waits however long the disk takes, as does `list_batch_ids`."""
        return await asyncio.to_thread(self._files.list_phone_ids)

    async def list_batch_ids(self, phone_id: bytes) -> frozenset[bytes]:
        return await asyncio.to_thread(self._files.list_batch_ids, phone_id)

    async def delete_batch(self, phone_id: bytes, batch_id: bytes) -> None:
        queue = self._get_queue(phone_id)
        if queue.is_stalled and len(queue.deletions) >= MAX_PENDING_DELETION_COUNT:
            await self.delete_phone(phone_id)
        else:
            await queue.wait_for_call(queue.submit_deletion(self._cache.discard, phone_id, batch_id))

    async def delete_phone(self, phone_id: bytes) -> None:
        queue = self._get_queue(phone_id)
        await queue.wait_for_call(queue.submit_deletion(self._cache.mark_finished, phone_id))

    def apply_orders(self, orders: Mapping[int, Revocation]) -> None:
        """Queue the deletions that this disk has not seen. `orders` has at least one entry index."""
        next_index = max(orders) + 1
        # A store with fewer orders is not the one that the count refers to.
        skipped_count = self._skipped_order_count if self._skipped_order_count <= next_index else 0
        self._skipped_order_count = 0
        deletions = [
            self._get_queue(order.phone_id).submit_deletion(self._cache.delete_phone, order.phone_id)
            for index, order in orders.items()
            if order.is_revoked or index >= skipped_count
        ]
        self._state_executor.submit(self._record_orders, deletions, next_index)

    def close(self) -> None:
        """Wait for the queued calls, however long the disk takes."""
        for executor in (*(queue.executor for queue in self._queues), self._state_executor):
            executor.shutdown()
        self._cache.close()

    def _get_queue(self, phone_id: bytes) -> _DiskQueue:
        return self._queues[hash(phone_id) % QUEUE_COUNT]

    def _open_state(self) -> _StoredState:
        """Discard the references of another run. Without a readable file, they may be this run's."""
        with contextlib.suppress(OSError, *DECODE_ERRORS):
            state = msgspec.json.decode(self._state_path.read_bytes(), type=_StoredState)
            if state.run_id == self._run_id:
                return state
            logger.info("deleting the references of the run %s", state.run_id.hex())
            directory = CacheDirectory(self._directory)
            for phone_id, _ in list(directory.list_phones()):
                directory.move_to_trash(phone_id)
        self._write_state(0)
        return _StoredState(self._run_id)

    def _record_orders(self, deletions: list[Future[bool]], next_index: int) -> None:
        """After a failed deletion the index stays, so that the next start repeats the order."""
        self._has_failed_order |= not all(deletion.result() for deletion in deletions)
        if not self._has_failed_order:
            self._write_state(next_index)

    def _write_state(self, next_order_index: int) -> None:
        with contextlib.suppress(OSError):
            # A power loss must not keep the file and undo the deletions that it records.
            with contextlib.suppress(FileNotFoundError):
                sync_directory(self._directory)
            replace_file(self._state_path, msgspec.json.encode(_StoredState(self._run_id, next_order_index)))
