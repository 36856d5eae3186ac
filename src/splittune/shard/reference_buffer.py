"""A shard's access to references: recent ones in memory, and all in the cache stores that shards share."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NoReturn

from splittune.codec.interface import Reference
from splittune.monitoring import create_counters
from splittune.objects.cache import CACHE_PAGE_NAME_COUNT, CacheStore, delete_prefix
from splittune.references.file_format import decrypt_reference, encrypt_reference
from splittune.references.names import ReferenceOwner, build_phone_prefix, build_reference_name
from splittune.shard import reference_client
from splittune.shard.reference_client import CacheClient, order_clients

RETRY_INTERVAL_SECONDS = 1.0
MAX_UPLOAD_DELAY_SECONDS = 60.0
"""A later upload could replace a newer version from another shard."""
MAX_IDLE_SECONDS = 600.0

COUNTER_NAMES = (
    "reference_memory_hits_total",
    "reference_reads_total",
    "reference_read_bytes_total",
    "reference_writes_total",
    "reference_written_bytes_total",
    "reference_refused_writes_total",
    "reference_failed_writes_total",
)


@dataclass
class _Entry:
    phone_id: bytes
    content: bytes
    """Encrypted, with a key that the shard does not keep."""
    use_time: float = field(default_factory=time.monotonic)


@dataclass
class _Changes:
    """Of one phone, not yet sent. No upload precedes a deletion of its name."""

    deleted_prefixes: set[str] = field(default_factory=set)
    deleted_names: set[str] = field(default_factory=set)
    deletion_results: list[asyncio.Future[bool]] = field(default_factory=list)
    """Each receives whether all stores have applied the deletions above."""
    upload_deadlines: dict[str, float] = field(default_factory=dict)
    """A deadline also identifies the content, which may be replaced during its upload."""


class ReferenceBuffer:
    """Call it on the event loop. One task for each phone sends its changes in order, in the background."""

    def __init__(
        self,
        stores: Sequence[CacheStore],
        log_id: bytes,
        memory_bytes: int,
        may_upload: Callable[[], bool] = lambda: True,
    ) -> None:
        self._may_upload = may_upload
        self._clients = list(map(CacheClient, stores))
        self._log_id = log_id
        self._max_memory_bytes = memory_bytes
        self._memory_bytes = 0
        self._entries: OrderedDict[str, _Entry] = OrderedDict()
        """The least recently used first."""
        self._names_by_phone: dict[bytes, set[str]] = {}
        self._changes: dict[bytes, _Changes] = {}
        self._senders: dict[bytes, asyncio.Task[None]] = {}
        self._counters = create_counters(COUNTER_NAMES)

    def collect_metrics(self) -> dict[str, float]:
        return {
            **self._counters,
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
            if reference := await asyncio.to_thread(open_content, entry.content):
                self._counters["reference_memory_hits_total"] += 1
                return reference
        for client in order_clients(self._clients, owner.phone_id):
            content = await client.call_store(lambda store: store.get_object(name))
            self._counters["reference_reads_total"] += 1
            self._counters["reference_read_bytes_total"] += len(content or b"")
            if content and (reference := await asyncio.to_thread(open_content, content)):
                # A refused offer is repeated, and every keyframe reads the pages.
                if self._entries.get(name) is entry:
                    self._add_entry(name, _Entry(owner.phone_id, content))
                return reference
        return None

    async def encrypt_reference(self, owner: ReferenceOwner, reference: Reference, key: bytes) -> bytes:
        batch_id = owner.run_id + owner.batch_id
        return await asyncio.to_thread(
            lambda: bytes(encrypt_reference(reference, owner.phone_id, batch_id, key))
        )

    def store_content(self, owner: ReferenceOwner, content: bytes) -> None:
        """`content` is a result of `encrypt_reference`."""
        name = build_reference_name(self._log_id, owner)
        changes = self._get_changes(owner.phone_id)
        changes.deleted_names.discard(name)
        self._add_entry(name, _Entry(owner.phone_id, content))
        changes.upload_deadlines[name] = time.monotonic() + MAX_UPLOAD_DELAY_SECONDS

    def delete_batches(self, phone_id: bytes, run_id: bytes, batch_ids: Iterable[bytes]) -> None:
        for batch_id in batch_ids:
            name = build_reference_name(self._log_id, ReferenceOwner(phone_id, run_id, batch_id))
            changes = self._get_changes(phone_id)
            changes.upload_deadlines.pop(name, None)
            changes.deleted_names.add(name)
            self._remove_entry(name)
            if len(changes.deleted_names) >= CACHE_PAGE_NAME_COUNT:
                # This bounds the backlog of a slow store.
                self.delete_phone(phone_id, run_id)

    def delete_phone(self, phone_id: bytes, run_id: bytes = b"") -> None:
        """Without `run_id`, in all runs."""
        prefix = build_phone_prefix(self._log_id, phone_id, run_id)
        changes = self._get_changes(phone_id)
        changes.deleted_prefixes.add(prefix)
        changes.deleted_names = {name for name in changes.deleted_names if not name.startswith(prefix)}
        for name in [name for name in self._names_by_phone.get(phone_id, ()) if name.startswith(prefix)]:
            changes.upload_deadlines.pop(name, None)
            self._remove_entry(name)

    def apply_revocations(self, phone_ids: Iterable[bytes]) -> None:
        """Undo this shard's recent uploads. The sweep deletes those of all other phones."""
        for phone_id in phone_ids:
            if phone_id in self._names_by_phone or phone_id in self._senders:
                self.delete_phone(phone_id)

    def cancel_uploads(self) -> None:
        """Their phones may have deleted the batches through another shard. One may have arrived late."""
        for changes in self._changes.values():
            changes.deleted_names.update(changes.upload_deadlines)
            changes.upload_deadlines.clear()

    async def flush_phone(self, phone_id: bytes) -> None:
        """Wait for the phone's changes, at most as long as for one call."""
        if sender := self._senders.get(phone_id):
            await asyncio.wait([sender], timeout=self._get_call_timeout())

    async def erase_batches(self, phone_id: bytes, run_id: bytes, batch_ids: Iterable[bytes]) -> bool:
        """Return whether every store has confirmed the deletion within the time of one call."""
        self.delete_batches(phone_id, run_id, batch_ids)
        result: asyncio.Future[bool] = asyncio.Future()
        self._get_changes(phone_id).deletion_results.append(result)
        await asyncio.wait([result], timeout=self._get_call_timeout())
        return result.done() and result.result()

    async def release_phone(self, phone_id: bytes) -> None:
        """Free the memory of a phone whose session has ended, unless uploads remain."""
        await self.flush_phone(phone_id)
        if phone_id not in self._senders:
            for name in list(self._names_by_phone.get(phone_id, ())):
                self._remove_entry(name)

    async def expire_entries(self) -> NoReturn:
        """A phone may never end its session."""
        while True:
            await asyncio.sleep(MAX_IDLE_SECONDS / 10)
            self._evict_entries()

    async def close(self, timeout_seconds: float) -> None:
        """Send the remaining changes for at most `timeout_seconds`."""
        if self._senders:
            await asyncio.wait(self._senders.values(), timeout=timeout_seconds)
        for sender in self._senders.values():
            sender.cancel()
        for client in self._clients:
            await client.close()

    def _get_call_timeout(self) -> float:
        if any(client.is_failing for client in self._clients):
            return reference_client.FAILING_TIMEOUT_SECONDS
        return reference_client.CALL_TIMEOUT_SECONDS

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

    def _get_changes(self, phone_id: bytes) -> _Changes:
        if phone_id not in self._changes:
            self._changes[phone_id] = _Changes()
            self._senders[phone_id] = asyncio.create_task(self._send_changes(phone_id))
        return self._changes[phone_id]

    async def _send_changes(self, phone_id: bytes) -> None:
        changes = self._changes[phone_id]
        try:
            while changes != _Changes():
                if changes.deleted_prefixes or changes.deleted_names or changes.deletion_results:
                    await self._send_deletions(changes)
                elif await self._upload_next_entry(phone_id, changes):
                    await asyncio.sleep(RETRY_INTERVAL_SECONDS)
        finally:
            del self._changes[phone_id], self._senders[phone_id]

    async def _send_deletions(self, changes: _Changes) -> None:
        """One attempt on every store. The sweep deletes what remains."""
        prefixes, names = changes.deleted_prefixes, sorted(changes.deleted_names)
        results = changes.deletion_results
        changes.deleted_prefixes, changes.deleted_names, changes.deletion_results = set(), set(), []

        async def delete_objects(store: CacheStore) -> bool:
            for prefix in prefixes:
                await delete_prefix(store, prefix)
            if names:
                await store.delete_objects(names)
            return True

        outcomes = await asyncio.gather(*(client.call_store(delete_objects) for client in self._clients))
        for result in results:
            result.set_result(all(outcomes))

    async def _upload_next_entry(self, phone_id: bytes, changes: _Changes) -> bool:
        """Return whether the entry awaits a retry. It may be deleted or replaced during each wait."""
        name, deadline = next(iter(changes.upload_deadlines.items()))
        is_refused = False
        for client in order_clients(self._clients, phone_id):
            async with client.free_uploads:
                if changes.upload_deadlines.get(name) != deadline:
                    return False
                if name not in self._entries or time.monotonic() > deadline or not self._may_upload():
                    break
                is_stored = await self._upload_entry(client, name)
            if changes.upload_deadlines.get(name) != deadline:
                return False
            if is_stored:
                del changes.upload_deadlines[name]
                return False
            is_refused |= is_stored is False
        self._counters[f"reference_{'refused' if is_refused else 'failed'}_writes_total"] += 1
        if is_refused:
            self._remove_entry(name)
        if name in self._entries and time.monotonic() <= deadline:
            return True
        del changes.upload_deadlines[name]
        return False

    async def _upload_entry(self, client: CacheClient, name: str) -> bool | None:
        content = self._entries[name].content
        if is_stored := await client.call_store(lambda store: store.put_object(name, content), len(content)):
            self._counters["reference_writes_total"] += 1
            self._counters["reference_written_bytes_total"] += len(content)
        return is_stored
