"""Returns to the history that the servers' watermarks name, once the store has it again."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable
from typing import NoReturn

from splittune.commitlog import StoreSet
from splittune.errors import SplittuneError
from splittune.ledger.creation import resume_deployment
from splittune.rpc.watermark import LedgerPosition, Watermark

MIN_INTERVAL_SECONDS = 1.0
IDLE_RATIO = 4
"""To the duration of an attempt, which reads one entry of each epoch."""

logger = logging.getLogger(__name__)


class Resumption:
    def __init__(self, stores: StoreSet, watermark: Watermark) -> None:
        self._stores = stores
        self._watermark = watermark
        self._positions: dict[str, LedgerPosition] = {}
        """The highest known watermark of each epoch."""

    def record_watermark(self, position: LedgerPosition | None) -> None:
        position = position and position.select_acknowledged()
        if position is not None and position.index >= self._positions.get(position.epoch, position).index:
            self._positions[position.epoch] = position

    async def run(self, lacks_position: Callable[[LedgerPosition], bool]) -> NoReturn:
        while True:
            start_time = time.monotonic()
            self.record_watermark(self._watermark.position)
            generation = max((item.generation for item in self._positions.values()), default=0)
            positions = [item for item in self._positions.values() if item.generation == generation]
            with contextlib.suppress(SplittuneError):
                if any(map(lacks_position, positions)) and await resume_deployment(self._stores, positions):
                    logger.warning("the store has the lost entries again, and the log continues after them")
            await asyncio.sleep(MIN_INTERVAL_SECONDS + IDLE_RATIO * (time.monotonic() - start_time))
