"""Lets a reader keep the blobs and snapshots of a position from collection, without a clock or a lock.

A pin is an empty blob that no entry adds, so the leader deletes it in the second pass that lists it. A reader
therefore writes new ones continuously. It must still handle a deletion, since it may have been paused.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Iterable

from splittune.commitlog.format import PIN_MARKER, create_pin_name, parse_blob_index
from splittune.commitlog.store_set import StoreSet
from splittune.errors import SplittuneError

RENEWAL_INTERVAL_SECONDS = 2.0
MAX_INDEX = 10**12 - 1

logger = logging.getLogger(__name__)


class Pin:
    def __init__(self, stores: StoreSet) -> None:
        self.index = MAX_INDEX
        """The leader retains the blobs and snapshots whose names have at most this index."""
        self._stores = stores
        self._tasks: set[asyncio.Task[None]] = set()

    @contextlib.asynccontextmanager
    async def keep_renewed(self) -> AsyncIterator["Pin"]:
        renewals = asyncio.create_task(self._renew_periodically())
        try:
            yield self
        finally:
            for task in (renewals, *self._tasks):
                task.cancel()

    async def _renew_periodically(self) -> None:
        """A removed blob stays for longer than the first interval, so a short read writes nothing."""
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL_SECONDS)
            # On a saturated link, a reply can take longer than a pin lasts.
            self._tasks.add(task := asyncio.create_task(self._write_pin()))
            task.add_done_callback(self._tasks.discard)

    async def _write_pin(self) -> None:
        try:
            await self._stores.write_object(create_pin_name(self.index), b"")
        except SplittuneError as error:
            logger.debug("a pin was not stored, as in a read-only store: %s", error)


def select_pins(blob_names: Iterable[str]) -> set[str]:
    return {name for name in blob_names if PIN_MARKER in name}


def find_pinned_index(pin_names: Iterable[str]) -> int:
    return max(map(parse_blob_index, pin_names), default=-1)
