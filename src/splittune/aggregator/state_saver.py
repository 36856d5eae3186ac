"""Saves the momentum and covariances of large streams, which are 9 times their weights, beside the rounds."""

import logging
import math
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from splittune.errors import SplittuneError
from splittune.ledger.client import Ledger
from splittune.ledger.records import Stream, StreamHead
from splittune.ledger.vectors import LARGE_STREAM_VALUE_COUNT

MIN_INTERVAL_ROUND_COUNT = 16
MIN_INTERVAL_SECONDS = 30.0

logger = logging.getLogger(__name__)


class StateSaver:
    """After a takeover, rounds continue from the latest weights with a state up to one interval old."""

    def __init__(self, ledger: Ledger, clock: Callable[[], float]) -> None:
        self._ledger = ledger
        self._clock = clock
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="optimizer-state")
        self._write: Future[None] | None = None
        self._due_numbers: dict[Stream, int] = dict.fromkeys(Stream, 0)
        self._due_times: dict[Stream, float] = dict.fromkeys(Stream, -math.inf)

    def save_when_due(self, head: StreamHead) -> None:
        """`head` is committed. The round transaction of a small stream has saved its state."""
        version = head.version
        stream = version.stream
        # Read first, since a write that succeeds postpones the next one.
        is_idle = self._write is None or self._write.done()
        is_due = version.number >= self._due_numbers[stream] and self._clock() >= self._due_times[stream]
        if is_due and is_idle and version.weights.size >= LARGE_STREAM_VALUE_COUNT:
            self.finish_writes()
            self._write = self._executor.submit(self._write_state, head, self._clock())

    def finish_writes(self) -> None:
        if self._write is not None:
            self._write.result()

    def _write_state(self, head: StreamHead, start_time: float) -> None:
        """Unless the state is saved, that of the next round is due."""
        version = head.version
        try:
            if self._ledger.save_optimizer_state(head, MIN_INTERVAL_ROUND_COUNT):
                self._due_numbers[version.stream] = version.number + MIN_INTERVAL_ROUND_COUNT
                self._due_times[version.stream] = start_time + MIN_INTERVAL_SECONDS
        except SplittuneError as error:
            logger.warning("the optimizer's state of round %d is not saved: %s", version.number, error)
