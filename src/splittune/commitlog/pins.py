"""Lets a reader keep the blobs and snapshots of a position from collection, without a clock or a lock.

A pin is an empty blob that no entry adds, so the leader deletes it in the second pass that lists it. A reader
therefore writes new ones continuously. It must still handle a deletion, since it may have been paused.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator

from splittune.commitlog.follower import read_tip
from splittune.commitlog.format import create_pin_name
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
        self._has_leader = False
        self._tasks: set[asyncio.Task[None]] = set()

    @contextlib.asynccontextmanager
    async def keep_renewed(self) -> AsyncIterator["Pin"]:
        # Later, a reply may wait behind the reader's transfers.
        await self._check_for_leader()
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

    async def _check_for_leader(self) -> bool:
        """No server has claimed a backup, so nothing deletes from it, and it stays unchanged."""
        with contextlib.suppress(SplittuneError):
            self._has_leader |= bool((await read_tip(self._stores)).address)
        return self._has_leader

    async def _write_pin(self) -> None:
        try:
            if self._has_leader or await self._check_for_leader():
                await self._stores.write_object(create_pin_name(self.index), b"")
        except SplittuneError as error:
            logger.debug("a pin was not stored, as in a read-only store: %s", error)
