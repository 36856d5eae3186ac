"""Counts each phone's bytes at the shard's sockets, and saves the totals for `status` and `report`."""

import asyncio
import contextlib
import itertools
import secrets
from typing import NoReturn

from aiohttp import web

from splittune.errors import RefusalError
from splittune.shard.store_client import StoreClient

MIN_SAVE_INTERVAL_SECONDS = 1.0
SAVED_ROWS_PER_SECOND = 50
MAX_SAVED_ROW_COUNT = 500


class TrafficMeter:
    """A crash loses the bytes since the last save."""

    def __init__(self, store: StoreClient) -> None:
        self._store = store
        self._process_id = secrets.token_bytes(8)
        self._totals: dict[bytes, tuple[int, int]] = {}
        self._unsaved_totals: dict[bytes, tuple[int, int]] = {}

    def add_bytes(self, phone_id: bytes, uplink_bytes: int, downlink_bytes: int) -> None:
        uplink_total, downlink_total = self._totals.get(phone_id, (0, 0))
        self._totals[phone_id] = (uplink_total + uplink_bytes, downlink_total + downlink_bytes)
        self._unsaved_totals[phone_id] = self._totals[phone_id]

    async def save_periodically(self) -> NoReturn:
        while True:
            row_count = await self._save_oldest_totals()
            await asyncio.sleep(max(MIN_SAVE_INTERVAL_SECONDS, row_count / SAVED_ROWS_PER_SECOND))

    async def save_all_totals(self, application: web.Application) -> None:
        """Called when the shard stops, which a store that is down must not delay."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MIN_SAVE_INTERVAL_SECONDS):
                while await self._save_oldest_totals():
                    pass

    async def _save_oldest_totals(self) -> int:
        totals = dict(itertools.islice(self._unsaved_totals.items(), MAX_SAVED_ROW_COUNT))
        try:
            if totals:
                await self._store.call_ledger(self._store.ledger.write_traffic, self._process_id, totals)
        except RefusalError:
            return 0
        for phone_id, saved in totals.items():
            # A phone with newer bytes moves to the end.
            if self._unsaved_totals.pop(phone_id) != saved:
                self._unsaved_totals[phone_id] = self._totals[phone_id]
        return len(totals)


TRAFFIC_METER_KEY = web.AppKey("traffic_meter", TrafficMeter)
