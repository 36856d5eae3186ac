"""For how long phones may stay away because of an outage or a pause. No I/O."""

import math

import msgspec

from splittune.protocol.refusals import MAX_BACKOFF_SECONDS, compute_max_backoff_seconds

MIN_OUTAGE_SECONDS = 2.5
SAVE_INTERVAL_SECONDS = 10.0
IDLE_SAVE_RATIO = 4
"""Of the time without phones to the interval. The next leader counts that interval as an outage."""


class SavedHints(msgspec.Struct, frozen=True):
    """What one leader leaves to the next, in Unix time. A wrong clock only moves the end of the run."""

    contact_time: float
    expiry_time: float


class RetryHints:
    """A hint grows with the duration of the outage. A run must not drain before its phones have returned."""

    def __init__(self, saved: SavedHints | None, now: float) -> None:
        self._saved = saved or SavedHints(now, now)
        self._contact_time = min(self._saved.contact_time + SAVE_INTERVAL_SECONDS, now)
        self._expiry_time = min(self._saved.expiry_time, now + MAX_BACKOFF_SECONDS)
        self._pause_start_time = math.inf

    def record_contact(self, is_paused: bool, now: float, idle_seconds: float = 0.0) -> SavedHints | None:
        """Call whenever the store has confirmed the leader. Return a value that is due to be saved."""
        if (step_seconds := now - self._contact_time) < 0:
            # The clock was set back.
            self._expiry_time += step_seconds
            self._pause_start_time += step_seconds
        self._pause_start_time = min(self._pause_start_time, now) if is_paused else math.inf
        outage_seconds = max(now - self._contact_time, now - self._pause_start_time)
        if is_paused or outage_seconds > MIN_OUTAGE_SECONDS:
            self._expiry_time = max(self._expiry_time, now + compute_max_backoff_seconds(outage_seconds))
        self._contact_time = now
        interval_seconds = max(SAVE_INTERVAL_SECONDS, idle_seconds / IDLE_SAVE_RATIO)
        is_recent = abs(now - self._saved.contact_time) < interval_seconds
        if is_recent and self._expiry_time < self._saved.expiry_time + SAVE_INTERVAL_SECONDS / 4:
            return None
        self._saved = SavedHints(now, max(self._expiry_time, now))
        return self._saved

    def are_phones_waiting(self, now: float) -> bool:
        """Thread-safe."""
        return now < self._expiry_time or now - self._contact_time > MIN_OUTAGE_SECONDS
