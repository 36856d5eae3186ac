"""Deletes the references of phones that have finished or left, by comparing the disk with the ledger."""

import asyncio
import contextlib
from collections.abc import Sequence
from typing import NoReturn

from splittune.errors import RefusalError
from splittune.ledger.client import Ledger
from splittune.shard.reference_storage import ReferenceStorage
from splittune.shard.run_tracker import RunTracker

MAX_PHONES_PER_POLL = 256
MIN_POLL_SECONDS = 1.0
MAX_FLEET_POLLS_PER_SECOND = 10


class ReferenceCollector:
    """It keeps no state on disk, so an old disk or a power loss cannot undo a deletion permanently."""

    def __init__(self, tracker: RunTracker, storage: ReferenceStorage, shard_id: str) -> None:
        self._shard_id = shard_id
        self._tracker = tracker
        self._storage = storage
        self._checked_hashes: dict[bytes, int] = {}
        """By phone ID: the hash of its completion and stored batch IDs when all of those were active."""

    async def collect_periodically(self) -> NoReturn:
        phone_ids: list[bytes] = []
        while True:
            await asyncio.sleep(max(MIN_POLL_SECONDS, self._tracker.shard_count / MAX_FLEET_POLLS_PER_SECOND))
            if not phone_ids:
                phone_ids = await self._storage.list_phone_ids()
                hashes = self._checked_hashes
                self._checked_hashes = {key: hashes[key] for key in phone_ids if key in hashes}
            if phone_ids and self._tracker.has_recent_view:
                with contextlib.suppress(RefusalError):
                    await self.collect_references(phone_ids[-MAX_PHONES_PER_POLL:])
                del phone_ids[-MAX_PHONES_PER_POLL:]

    async def collect_references(self, phone_ids: Sequence[bytes]) -> None:
        """Delete the references that these phones no longer need. Raises RefusalError."""
        store = self._tracker.store
        unchecked: dict[bytes, tuple[frozenset[bytes], int]] = {}
        for completion in await store.call_ledger(Ledger.peek_completions, phone_ids):
            if self._shard_id in completion.former_shard_ids:
                await self._storage.delete_phone(completion.phone_id)
                continue
            if not completion.has_finished:
                continue
            batch_ids = await self._storage.list_batch_ids(completion.phone_id)
            state_hash = hash((completion, batch_ids))
            if self._checked_hashes.get(completion.phone_id) != state_hash:
                unchecked[completion.phone_id] = (batch_ids, state_hash)
        if not unchecked:
            return
        # A reference is written after its step's commit, so this read has the steps of all listed files.
        active_batches = await store.call_ledger(Ledger.peek_active_batches, list(unchecked))
        for phone_id, (batch_ids, state_hash) in unchecked.items():
            obsolete_ids = [batch_id for batch_id in batch_ids if (phone_id, batch_id) not in active_batches]
            for batch_id in obsolete_ids:
                await self._storage.delete_batch(phone_id, batch_id)
            if not obsolete_ids:
                self._checked_hashes[phone_id] = state_hash
