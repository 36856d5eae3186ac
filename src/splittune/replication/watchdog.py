"""Detects a lack of progress. A pause of the whole machine does not count as one."""

import threading
import time
from collections.abc import Callable
from typing import Self

_TICK_SECONDS = 0.2
_MAX_STEP_SECONDS = 1.0


class StallTimer:
    def __init__(self) -> None:
        self._progress: object = None
        self._stall_seconds = 0.0
        self._last_call_seconds = time.monotonic()

    def measure_stall(self, progress: object) -> float:
        """Return for how many seconds the calls have had this value of `progress`."""
        now_seconds = time.monotonic()
        self._stall_seconds += min(now_seconds - self._last_call_seconds, _MAX_STEP_SECONDS)
        self._last_call_seconds = now_seconds
        if progress != self._progress:
            self._progress, self._stall_seconds = progress, 0.0
        return self._stall_seconds


class Watchdog:
    """A context manager that calls `on_progress` periodically, and `on_stall` once when progress ends."""

    def __init__(
        self, timeout_seconds: float, on_progress: Callable[[], None], on_stall: Callable[[], None]
    ) -> None:
        self._max_tick_count = round(timeout_seconds / _TICK_SECONDS)
        self._tick_count = 0
        self._progress_tick = 0
        self._on_progress = on_progress
        self._on_stall = on_stall
        self._stop = threading.Event()

    def __enter__(self) -> Self:
        threading.Thread(target=self._count_ticks, daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop.set()

    @property
    def is_stalled(self) -> bool:
        return self._tick_count - self._progress_tick >= self._max_tick_count

    def record_progress(self) -> None:
        self._progress_tick = self._tick_count

    def _count_ticks(self) -> None:
        while not self._stop.wait(_TICK_SECONDS):
            was_stalled = self.is_stalled
            self._tick_count += 1
            if not self.is_stalled:
                self._on_progress()
            elif not was_stalled:
                self._on_stall()
