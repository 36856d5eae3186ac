"""Sends a shard's uploads and deletions of references to the cache stores, in batches of many phones."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from splittune.monitoring import create_counters
from splittune.objects.cache import CACHE_PAGE_NAME_COUNT, CacheChanges
from splittune.objects.cache_directory import DirectoryCache
from splittune.shard.reference_client import CacheClient, order_clients

BATCH_INTERVAL_SECONDS = 0.5
"""All changes become due once in this time, and at a flush. A kill loses the unsent uploads."""
MAX_BATCH_COUNT = 2
"""In progress. A store's other calls remain for reads, for which steps wait."""
MAX_BATCH_BYTES = 16 * 2**20
MAX_BATCH_UPLOAD_COUNT = 128
MAX_BATCH_PHONE_COUNT = 64
MAX_UPLOAD_DELAY_SECONDS = 60.0
"""A later upload could replace a newer version from another shard."""

COUNTER_NAMES = (
    "reference_writes_total",
    "reference_written_bytes_total",
    "reference_refused_writes_total",
    "reference_failed_writes_total",
)


@dataclass(eq=False)
class Upload:
    """Its identity is that of the content, which may be replaced during a batch."""

    deadline: float = field(default_factory=lambda: time.monotonic() + MAX_UPLOAD_DELAY_SECONDS)
    full_clients: list[CacheClient] = field(default_factory=list)
    """Those whose stores had no space for it."""


@dataclass(eq=False)
class PhoneChanges:
    """Unsent deletions, and unconfirmed uploads. No upload precedes a deletion of its name."""

    deleted_prefixes: set[str] = field(default_factory=set)
    deleted_names: set[str] = field(default_factory=set)
    deletion_results: list[asyncio.Future[bool]] = field(default_factory=list)
    """Each receives whether all stores have applied the deletions above."""
    uploads: dict[str, Upload] = field(default_factory=dict)
    is_due: bool = False
    is_in_batch: bool = False
    completed: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def is_empty(self) -> bool:
        return not (self.deleted_prefixes or self.deleted_names or self.deletion_results or self.uploads)


class _BatchUpload(NamedTuple):
    changes: PhoneChanges
    upload: Upload
    content: bytes


@dataclass
class _Batch:
    uploads: dict[CacheClient, dict[str, _BatchUpload]]
    phone_ids: list[bytes] = field(default_factory=list)
    deleted_prefixes: list[str] = field(default_factory=list)
    deleted_names: list[str] = field(default_factory=list)
    deletion_results: list[asyncio.Future[bool]] = field(default_factory=list)
    byte_count: int = 0

    def has_space(self, byte_count: int) -> bool:
        upload_count = sum(map(len, self.uploads.values()))
        is_full = upload_count >= MAX_BATCH_UPLOAD_COUNT or self.byte_count + byte_count > MAX_BATCH_BYTES
        return not (upload_count and is_full)


class ReferenceWriter:
    """Call it on the event loop. A phone is in one batch at a time, so its changes stay in order."""

    def __init__(
        self,
        clients: Sequence[CacheClient],
        get_content: Callable[[str], bytes | None],
        discard_content: Callable[[str], None],
        may_upload: Callable[[], bool],
    ) -> None:
        """`discard_content` receives each name for which no store has space."""
        self.counters = create_counters(COUNTER_NAMES)
        self.changes: dict[bytes, PhoneChanges] = {}
        """By phone ID, in the order of their next batch."""
        self._clients = clients
        self._delays_changes = not all(isinstance(client.store, DirectoryCache) for client in clients)
        """A directory has no cost for each request that a larger batch would share."""
        self._get_content = get_content
        self._discard_content = discard_content
        self._may_upload = may_upload
        self._dispatcher: asyncio.Task[None] | None = None
        self._batch_tasks: set[asyncio.Task[None]] = set()
        self._due_time = -math.inf
        self._state_changed = asyncio.Event()

    def open_changes(self, phone_id: bytes) -> PhoneChanges:
        """Return the phone's changes, to which the caller adds before its next `await`."""
        if phone_id not in self.changes:
            self.changes[phone_id] = PhoneChanges()
            self._dispatcher = self._dispatcher or asyncio.create_task(self._dispatch_batches())
            if self._batch_tasks:
                self._state_changed.set()
        if not self._delays_changes:
            self.start_flush(phone_id)
        return self.changes[phone_id]

    def start_flush(self, phone_id: bytes) -> None:
        """Send the phone's changes without waiting for `BATCH_INTERVAL_SECONDS`."""
        if changes := self.changes.get(phone_id):
            changes.is_due = True
            self._state_changed.set()

    async def close(self, timeout_seconds: float) -> None:
        """Send the remaining changes for at most `timeout_seconds`."""
        for phone_id in self.changes:
            self.start_flush(phone_id)
        if dispatcher := self._dispatcher:
            await asyncio.wait([dispatcher], timeout=timeout_seconds)
            for task in (dispatcher, *self._batch_tasks):
                task.cancel()

    async def _dispatch_batches(self) -> None:
        try:
            while self.changes:
                self._state_changed.clear()
                waiting = {key: changes for key, changes in self.changes.items() if not changes.is_in_batch}
                if waiting and time.monotonic() >= self._due_time:
                    self._due_time = time.monotonic() + BATCH_INTERVAL_SECONDS
                    for changes in waiting.values():
                        changes.is_due = True
                can_start = bool(waiting) and len(self._batch_tasks) < MAX_BATCH_COUNT
                if can_start and any(changes.is_due for changes in waiting.values()):
                    self._batch_tasks.add(asyncio.create_task(self._send_batch(self._collect_batch(waiting))))
                    continue
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(self._due_time - time.monotonic() if can_start else None):
                        await self._state_changed.wait()
        finally:
            self._dispatcher = None

    def _collect_batch(self, waiting: dict[bytes, PhoneChanges]) -> _Batch:
        batch = _Batch({client: {} for client in self._clients})
        # A request waits for each deletion result, with the timeout of one call.
        ranked = sorted(waiting.items(), key=lambda item: (not item[1].deletion_results, not item[1].is_due))
        for phone_id, changes in ranked[:MAX_BATCH_PHONE_COUNT]:
            if len(batch.deleted_names) >= CACHE_PAGE_NAME_COUNT:
                break
            self.changes[phone_id] = self.changes.pop(phone_id)
            batch.phone_ids.append(phone_id)
            batch.deleted_prefixes += changes.deleted_prefixes
            batch.deleted_names += changes.deleted_names
            batch.deletion_results += changes.deletion_results
            changes.deleted_prefixes, changes.deleted_names, changes.deletion_results = set(), set(), []
            changes.is_in_batch = True
            changes.is_due = self._collect_uploads(batch, phone_id)
        return batch

    def _collect_uploads(self, batch: _Batch, phone_id: bytes) -> bool:
        """Return whether the batch lacks the space for some of the phone's uploads."""
        changes, clients = self.changes[phone_id], order_clients(self._clients, phone_id)
        for name, upload in list(changes.uploads.items()):
            content = self._get_content(name)
            if content is None or time.monotonic() > upload.deadline:
                del changes.uploads[name]
                self.counters["reference_failed_writes_total"] += 1
                continue
            client = next(client for client in clients if client not in upload.full_clients)
            # A failing store may be overloaded, so it gets one upload as a probe.
            if not self._may_upload() or (client.is_failing and batch.uploads[client]):
                continue
            if not batch.has_space(len(content)):
                return not client.is_failing
            batch.uploads[client][name] = _BatchUpload(changes, upload, content)
            batch.byte_count += len(content)
        return False

    async def _send_batch(self, batch: _Batch) -> None:
        """One attempt on every store. The sweep deletes what remains, and a later batch repeats uploads."""
        try:
            outcomes = await asyncio.gather(*(self._send_part(batch, client) for client in self._clients))
            for result in batch.deletion_results:
                result.set_result(all(outcomes))
        finally:
            for phone_id in batch.phone_ids:
                changes = self.changes[phone_id]
                changes.is_in_batch = False
                if changes.is_empty:
                    self.changes.pop(phone_id).completed.set()
            self._batch_tasks.discard(asyncio.current_task())
            self._state_changed.set()

    async def _send_part(self, batch: _Batch, client: CacheClient) -> bool:
        """Return whether the store has applied its part of `batch`."""
        uploads = batch.uploads[client]
        if not (batch.deleted_prefixes or batch.deleted_names or uploads):
            return True
        objects = {name: item.content for name, item in uploads.items()}
        part = CacheChanges(batch.deleted_prefixes, batch.deleted_names, objects)
        outcomes = await client.call_store(lambda store: store.apply_changes(part), part.byte_count)
        if outcomes is None:
            # The call may still be running, and its queued writes could follow a later batch's deletions.
            part.objects.clear()
            self.counters["reference_failed_writes_total"] += self._are_all_failing() * len(uploads)
            return False
        for (name, item), is_stored in zip(uploads.items(), outcomes, strict=True):
            self._record_upload(client, name, item, is_stored)
        return True

    def _record_upload(self, client: CacheClient, name: str, item: _BatchUpload, is_stored: bool) -> None:
        changes, upload, content = item
        self.counters["reference_writes_total"] += is_stored
        self.counters["reference_written_bytes_total"] += is_stored * len(content)
        if changes.uploads.get(name) is not upload:
            return
        if not is_stored:
            upload.full_clients.append(client)
            # The other stores get it unless they all fail, in which case the refusal stands.
            if not all(other.is_failing or other in upload.full_clients for other in self._clients):
                changes.is_due = True
                return
            self.counters["reference_refused_writes_total"] += 1
            self._discard_content(name)
        del changes.uploads[name]

    def _are_all_failing(self) -> bool:
        return all(client.is_failing for client in self._clients)
