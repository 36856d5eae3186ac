"""A shard's access to references: recent ones in memory, and all in the cache stores that shards share."""

import asyncio
import contextlib
import time
from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NoReturn

from splittune.codec.interface import Reference
from splittune.futures import run_by_size
from splittune.monitoring import create_counters
from splittune.objects.cache import CACHE_PAGE_NAME_COUNT, CacheStore
from splittune.references.file_format import decrypt_reference, encrypt_reference
from splittune.references.names import ReferenceOwner, build_phone_prefix, build_reference_name
from splittune.shard import reference_client
from splittune.shard.reference_client import CacheClient, order_clients
from splittune.shard.reference_writer import ReferenceWriter, Upload

MAX_IDLE_SECONDS = 600.0

COUNTER_NAMES = ("reference_memory_hits_total", "reference_reads_total", "reference_read_bytes_total")


@dataclass
class _Entry:
    phone_id: bytes
    content: bytes
    """Encrypted, with a key that the shard does not keep."""
    use_time: float = field(default_factory=time.monotonic)


class ReferenceBuffer:
    """Call it on the event loop. Its changes reach the stores in the background."""

    def __init__(
        self,
        stores: Sequence[CacheStore],
        log_id: bytes,
        memory_bytes: int,
        may_upload: Callable[[], bool] = lambda: True,
    ) -> None:
        self._clients = list(map(CacheClient, stores))
        self._log_id = log_id
        self._max_memory_bytes = memory_bytes
        self._memory_bytes = 0
        self._entries: OrderedDict[str, _Entry] = OrderedDict()
        """The least recently used first."""
        self._names_by_phone: dict[bytes, set[str]] = {}
        self._writer = ReferenceWriter(self._clients, self._get_content, self._remove_entry, may_upload)
        self._counters = create_counters(COUNTER_NAMES)

    def collect_metrics(self) -> dict[str, float]:
        return {
            **self._counters,
            **self._writer.counters,
            "reference_memory_bytes": self._memory_bytes,
            "reference_failing_stores": sum(client.is_failing for client in self._clients),
        }

    def has_entry(self, owner: ReferenceOwner) -> bool:
        return build_reference_name(self._log_id, owner) in self._entries

    async def load_reference(
        self,
        owner: ReferenceOwner,
        root_digest: bytes,
        key: bytes,
        match_copy: Callable[[Reference], Reference | None],
    ) -> Reference | None:
        """Return the first result of `match_copy`. The copy in memory may be older than another shard's."""

        def open_content(content: bytes) -> Reference | None:
            batch_id = owner.run_id + owner.batch_id
            reference = decrypt_reference(content, owner.phone_id, batch_id, root_digest, key)
            return reference and match_copy(reference)

        name = build_reference_name(self._log_id, owner)
        if entry := self._entries.get(name):
            entry.use_time = time.monotonic()
            self._entries.move_to_end(name)
            if reference := await run_by_size(len(entry.content), open_content, entry.content):
                self._counters["reference_memory_hits_total"] += 1
                return reference
        for client in order_clients(self._clients, owner.phone_id):
            content = await client.call_store(lambda store: store.get_object(name))
            self._counters["reference_reads_total"] += 1
            self._counters["reference_read_bytes_total"] += len(content or b"")
            if content and (reference := await run_by_size(len(content), open_content, content)):
                # A refused offer is repeated, and every keyframe reads the pages.
                if self._entries.get(name) is entry:
                    self._add_entry(name, _Entry(owner.phone_id, content))
                return reference
        return None

    async def encrypt_reference(self, owner: ReferenceOwner, reference: Reference, key: bytes) -> bytes:
        batch_id = owner.run_id + owner.batch_id
        return await run_by_size(
            sum(map(len, reference.links)) + len(reference.derived),
            lambda: bytes(encrypt_reference(reference, owner.phone_id, batch_id, key)),
        )

    def store_content(self, owner: ReferenceOwner, content: bytes) -> None:
        """`content` is a result of `encrypt_reference`."""
        name = build_reference_name(self._log_id, owner)
        changes = self._writer.open_changes(owner.phone_id)
        changes.deleted_names.discard(name)
        self._add_entry(name, _Entry(owner.phone_id, content))
        changes.uploads[name] = Upload()

    def delete_batches(self, phone_id: bytes, run_id: bytes, batch_ids: Iterable[bytes]) -> None:
        for batch_id in batch_ids:
            name = build_reference_name(self._log_id, ReferenceOwner(phone_id, run_id, batch_id))
            changes = self._writer.open_changes(phone_id)
            changes.uploads.pop(name, None)
            changes.deleted_names.add(name)
            self._remove_entry(name)
            if len(changes.deleted_names) >= CACHE_PAGE_NAME_COUNT:
                # This bounds the backlog of a slow store.
                self.delete_phone(phone_id, run_id)

    def delete_phone(self, phone_id: bytes, run_id: bytes = b"") -> None:
        """Without `run_id`, in all runs."""
        prefix = build_phone_prefix(self._log_id, phone_id, run_id)
        changes = self._writer.open_changes(phone_id)
        changes.deleted_prefixes.add(prefix)
        changes.deleted_names = {name for name in changes.deleted_names if not name.startswith(prefix)}
        for name in [name for name in self._names_by_phone.get(phone_id, ()) if name.startswith(prefix)]:
            changes.uploads.pop(name, None)
            self._remove_entry(name)

    def apply_revocations(self, phone_ids: Iterable[bytes]) -> None:
        """Undo this shard's recent uploads. The sweep deletes those of all other phones."""
        for phone_id in phone_ids:
            if phone_id in self._names_by_phone or phone_id in self._writer.changes:
                self.delete_phone(phone_id)

    def cancel_uploads(self) -> None:
        """Their phones may have deleted the batches through another shard. One may have arrived late."""
        for changes in self._writer.changes.values():
            changes.deleted_names.update(changes.uploads)
            changes.uploads.clear()

    def start_flush(self, phone_id: bytes) -> None:
        """Call it when the phone moves to another shard, which needs its newest references."""
        self._writer.start_flush(phone_id)

    async def flush_phone(self, phone_id: bytes) -> None:
        """Wait for the phone's changes, at most as long as for one call."""
        if changes := self._writer.changes.get(phone_id):
            self.start_flush(phone_id)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._get_call_timeout()):
                    await changes.completed.wait()

    async def erase_batches(self, phone_id: bytes, run_id: bytes, batch_ids: Iterable[bytes]) -> bool:
        """Return whether every store has confirmed the deletion within the time of one call."""
        self.delete_batches(phone_id, run_id, batch_ids)
        result: asyncio.Future[bool] = asyncio.Future()
        self._writer.open_changes(phone_id).deletion_results.append(result)
        self.start_flush(phone_id)
        await asyncio.wait([result], timeout=self._get_call_timeout())
        return result.done() and result.result()

    async def release_phone(self, phone_id: bytes) -> None:
        """Free the memory of a phone whose session has ended, unless uploads remain."""
        await self.flush_phone(phone_id)
        if phone_id not in self._writer.changes:
            for name in list(self._names_by_phone.get(phone_id, ())):
                self._remove_entry(name)

    async def expire_entries(self) -> NoReturn:
        """A phone may never end its session."""
        while True:
            await asyncio.sleep(MAX_IDLE_SECONDS / 10)
            self._evict_entries()

    async def close(self, timeout_seconds: float) -> None:
        """Send the remaining changes for at most `timeout_seconds`."""
        await self._writer.close(timeout_seconds)
        for client in self._clients:
            await client.close()

    def _get_call_timeout(self) -> float:
        if any(client.is_failing for client in self._clients):
            return reference_client.FAILING_TIMEOUT_SECONDS
        return reference_client.CALL_TIMEOUT_SECONDS

    def _get_content(self, name: str) -> bytes | None:
        return entry.content if (entry := self._entries.get(name)) else None

    def _add_entry(self, name: str, entry: _Entry) -> None:
        self._remove_entry(name)
        self._entries[name] = entry
        self._names_by_phone.setdefault(entry.phone_id, set()).add(name)
        self._memory_bytes += len(entry.content)
        self._evict_entries()

    def _remove_entry(self, name: str) -> None:
        if entry := self._entries.pop(name, None):
            self._memory_bytes -= len(entry.content)
            self._names_by_phone[entry.phone_id].remove(name)
            if not self._names_by_phone[entry.phone_id]:
                del self._names_by_phone[entry.phone_id]

    def _evict_entries(self) -> None:
        while self._entries:
            name, entry = next(iter(self._entries.items()))
            is_idle = time.monotonic() - entry.use_time > MAX_IDLE_SECONDS
            if not is_idle and self._memory_bytes <= self._max_memory_bytes:
                return
            self._remove_entry(name)
