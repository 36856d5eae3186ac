"""Whether, and after what delay, a phone retries after a failure."""

import math
import random

from splittune.config.phone import PhoneSettings
from splittune.errors import (
    ByteLimitError,
    CertificateError,
    RefusalCode,
    RefusalError,
    ShardUnreachableError,
)
from splittune.protocol.refusals import REFUSAL_RULES, RefusalKind, draw_backoff_seconds, get_refusal_kind

REQUEST_ERRORS = (RefusalError, ShardUnreachableError, ByteLimitError)
MAX_INVALID_ATTEMPTS = 4
MAX_BACKOFF_SECONDS = 3.0
MAX_IGNORED_HINT_COUNT = 2
"""Refusals after which another shard is asked at once. More suggest that the store is down for all."""
MAX_REFUSED_SECONDS = 600.0
"""Time without an acknowledgement after which a refusal ends the session, however short its hint."""


def is_shard_failure(error: BaseException) -> bool:
    """Whether the shard can serve none of the phone's requests."""
    is_cut_off = isinstance(error, RefusalError) and error.code is RefusalCode.STORE_UNAVAILABLE
    return is_cut_off or isinstance(error, ShardUnreachableError)


def is_fatal_for_join(error: BaseException) -> bool:
    """Any other request is also unauthorized after a rotation of the signing key, which `join` repairs."""
    if isinstance(error, RefusalError):
        return error.code is RefusalCode.UNAUTHORIZED or get_refusal_kind(error) is RefusalKind.FATAL
    return isinstance(error, CertificateError)


def requires_join(error: BaseException) -> bool:
    """Whether the phone must ask again for its shard, its saved steps or the run's state."""
    if isinstance(error, RefusalError):
        return REFUSAL_RULES[error.code].requires_join
    return is_shard_failure(error)


class RetryPolicy:
    """Counts the failures since the last acknowledgement. Recording one raises if the phone must stop."""

    def __init__(self, settings: PhoneSettings, random_source: random.Random) -> None:
        self._settings = settings
        self._random = random_source
        self.success_time: float | None = None
        """Of the session's latest saved step or evaluation."""
        self.reset_failures()

    def record_success(self, now: float) -> None:
        self.success_time = now
        self.reset_failures()

    def reset_failures(self) -> None:
        self._unreachable_count = 0
        self._invalid_attempt_count = 0
        self._immediate_retry_count = 0
        self._first_refusal_time = math.inf
        self._offline_start_time = math.inf
        """Time of the first request without a reply since the last acknowledgement or refusal."""

    def record_unreachable_shard(self, error: ShardUnreachableError, now: float) -> float:
        """Return the seconds to wait before the retry."""
        timeout_seconds = self._settings.offline_timeout_seconds
        self._offline_start_time = min(self._offline_start_time, now)
        if now - self._offline_start_time >= timeout_seconds:
            raise ShardUnreachableError(
                f"requests have failed for offline_timeout_seconds={timeout_seconds:g}: {error}"
            ) from error
        backoff_seconds = min(MAX_BACKOFF_SECONDS, 0.2 * 2.0 ** min(self._unreachable_count, 8))
        self._unreachable_count += 1
        offline_seconds = now - self._offline_start_time
        return max(self._random.random() * backoff_seconds, draw_backoff_seconds(offline_seconds, 0.0))

    def record_refusal(self, refusal: RefusalError, now: float) -> bool:
        """Return whether the session sleeps for the hint. Otherwise it ends, and its caller gets the hint."""
        if get_refusal_kind(refusal) is RefusalKind.FATAL:
            raise refusal
        if get_refusal_kind(refusal) is RefusalKind.INVALID:
            self.record_invalid_attempt(refusal)
        self._offline_start_time = math.inf
        self._first_refusal_time = min(self._first_refusal_time, now)
        max_wait_seconds = self._settings.max_wait_seconds
        wait_seconds = math.inf if refusal.code is RefusalCode.RUN_PAUSED else refusal.retry_after_seconds
        max_refused_seconds = max(max_wait_seconds, MAX_REFUSED_SECONDS)
        return wait_seconds <= max_wait_seconds and now - self._first_refusal_time <= max_refused_seconds

    def take_immediate_retry(self) -> bool:
        """Return whether the phone may ignore a hint, because it will ask another shard."""
        self._immediate_retry_count += 1
        return self._immediate_retry_count <= MAX_IGNORED_HINT_COUNT

    def record_invalid_attempt(self, error: Exception) -> None:
        self._invalid_attempt_count += 1
        if self._invalid_attempt_count >= MAX_INVALID_ATTEMPTS:
            raise error
