"""Hints that grow with the duration of an outage."""

import time
from collections.abc import Callable

from splittune.errors import RefusalCode
from splittune.protocol.refusals import MIN_BACKOFF_SECONDS, draw_backoff_seconds

MIN_PAUSE_HINT_SECONDS = 5.0
"""A pause ends a phone's session, so each retry costs a TLS handshake and a `join`."""


class OutageTimer:
    def __init__(self, find_outage: Callable[[], RefusalCode | None]) -> None:
        self._find_outage = find_outage
        self._code: RefusalCode | None = None
        self._start_time = 0.0

    def update_outage(self) -> RefusalCode | None:
        """Call it periodically, so that two outages do not count as one."""
        code = self._find_outage()
        if code is not self._code:
            self._code, self._start_time = code, time.monotonic()
        return code

    def draw_hint(self, code: RefusalCode) -> float | None:
        """Return the hint in seconds for a refusal with `code`, or None if no such outage is in progress."""
        if code is not self.update_outage():
            return None
        min_seconds = MIN_PAUSE_HINT_SECONDS if code is RefusalCode.RUN_PAUSED else MIN_BACKOFF_SECONDS
        return draw_backoff_seconds(time.monotonic() - self._start_time, min_seconds)
