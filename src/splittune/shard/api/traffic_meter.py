"""Counts each phone's bytes of one run at the shard's sockets, and saves them for `status` and `report`."""

import asyncio
import contextlib
import itertools
import secrets
from typing import NoReturn

from aiohttp import web

from splittune.errors import RefusalError
from splittune.ledger.client import Ledger
from splittune.shard.store_client import StoreClient

MIN_SAVE_INTERVAL_SECONDS = 1.0
SAVED_ROWS_PER_SECOND = 50
MAX_SAVED_ROW_COUNT = 500


class TrafficMeter:
    """A crash loses the bytes since the last save."""

    def __init__(self, store: StoreClient) -> None:
        self._store = store
        self._process_id = secrets.token_bytes(8)
        self._unsaved_counts: dict[bytes, tuple[int, int]] = {}
        self._batch: dict[bytes, tuple[int, int]] = {}
        """It is sent again under the same number until the ledger confirms it, so it counts once."""
        self._sequence_number = 0

    def add_bytes(self, phone_id: bytes, uplink_bytes: int, downlink_bytes: int) -> None:
        uplink_total, downlink_total = self._unsaved_counts.get(phone_id, (0, 0))
        self._unsaved_counts[phone_id] = (uplink_total + uplink_bytes, downlink_total + downlink_bytes)

    async def save_periodically(self) -> NoReturn:
        while True:
            row_count = await self._save_oldest_counts()
            await asyncio.sleep(max(MIN_SAVE_INTERVAL_SECONDS, row_count / SAVED_ROWS_PER_SECOND))

    async def save_all_totals(self) -> None:
        """Called when the shard stops, which a store that is down must not delay."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MIN_SAVE_INTERVAL_SECONDS):
                while await self._save_oldest_counts():
                    pass

    async def _save_oldest_counts(self) -> int:
        if not self._batch:
            phone_ids = list(itertools.islice(self._unsaved_counts, MAX_SAVED_ROW_COUNT))
            self._batch = {phone_id: self._unsaved_counts.pop(phone_id) for phone_id in phone_ids}
        try:
            if self._batch:
                await self._store.call_ledger(
                    Ledger.add_traffic, self._process_id, self._sequence_number, self._batch
                )
        except RefusalError:
            return 0
        row_count, self._batch = len(self._batch), {}
        self._sequence_number += 1
        return row_count


TRAFFIC_METER_KEY = web.RequestKey("traffic_meter", TrafficMeter)
