"""What each refusal code means, for both sides of the protocol (docs/reference/protocol.md)."""

import enum
import random
from typing import NamedTuple

from splittune.errors import RefusalCode, RefusalError

MIN_BACKOFF_SECONDS = 1.0
MAX_BACKOFF_SECONDS = 300.0
BACKOFF_FRACTION = 0.25
"""The fraction of an outage's duration by which a retry may miss the outage's end."""


class RefusalKind(enum.Enum):
    QUEUED = enum.auto()
    """The step keeps its position in the shard's queue. The phone's other steps continue."""
    OUTAGE = enum.auto()
    """The shard starts no step for an unknown time, so the hint grows with the outage's duration."""
    OUTDATED = enum.auto()
    """The attempt has expired, or the phone's credential, shard or view of the run."""
    INVALID = enum.auto()
    """The attempt was faulty. The phone deletes its reference, and stops after several such attempts."""
    FATAL = enum.auto()


class RefusalRule(NamedTuple):
    http_status: int
    kind: RefusalKind
    requires_join: bool = False
    """Whether the phone must ask again for its shard, its credential, its saved steps or the run's state."""

    @property
    def is_temporary(self) -> bool:
        """Whether the refusal has a hint, after which the same request can succeed."""
        return self.kind in (RefusalKind.QUEUED, RefusalKind.OUTAGE)


REFUSAL_RULES = {
    RefusalCode.OVERLOADED: RefusalRule(429, RefusalKind.QUEUED),
    RefusalCode.TOO_MANY_PHONES: RefusalRule(429, RefusalKind.QUEUED),
    RefusalCode.KEYFRAME_BUDGET: RefusalRule(429, RefusalKind.QUEUED),
    RefusalCode.AHEAD_OF_RUN: RefusalRule(429, RefusalKind.QUEUED),
    RefusalCode.AGGREGATION_BACKLOG: RefusalRule(429, RefusalKind.OUTAGE),
    RefusalCode.RUN_PAUSED: RefusalRule(503, RefusalKind.OUTAGE),
    RefusalCode.STORE_UNAVAILABLE: RefusalRule(503, RefusalKind.OUTAGE, requires_join=True),
    RefusalCode.SHARD_DRAINING: RefusalRule(503, RefusalKind.OUTAGE, requires_join=True),
    RefusalCode.REBALANCED: RefusalRule(409, RefusalKind.OUTDATED, requires_join=True),
    RefusalCode.ATTEMPT_EXPIRED: RefusalRule(409, RefusalKind.OUTDATED),
    RefusalCode.UNAUTHORIZED: RefusalRule(401, RefusalKind.OUTDATED, requires_join=True),
    RefusalCode.RUN_CLOSED: RefusalRule(410, RefusalKind.OUTDATED, requires_join=True),
    RefusalCode.STEP_CONFLICT: RefusalRule(409, RefusalKind.INVALID, requires_join=True),
    RefusalCode.REFERENCE_MISMATCH: RefusalRule(409, RefusalKind.INVALID),
    RefusalCode.AUDIT_FAILED: RefusalRule(409, RefusalKind.INVALID),
    RefusalCode.MALFORMED: RefusalRule(400, RefusalKind.INVALID),
    RefusalCode.TOO_LARGE: RefusalRule(413, RefusalKind.FATAL),
    RefusalCode.LEDGER_ROLLBACK: RefusalRule(409, RefusalKind.FATAL),
}


def get_refusal_kind(error: BaseException) -> RefusalKind | None:
    """Return None if `error` is not a refusal."""
    return REFUSAL_RULES[error.code].kind if isinstance(error, RefusalError) else None


def draw_backoff_seconds(outage_seconds: float, min_seconds: float = MIN_BACKOFF_SECONDS) -> float:
    """Return a random delay, with which the number of retries is logarithmic in an outage's duration."""
    return random.uniform(0.5, 1.0) * compute_max_backoff_seconds(outage_seconds, min_seconds)


def compute_max_backoff_seconds(outage_seconds: float, min_seconds: float = MIN_BACKOFF_SECONDS) -> float:
    return min(max(BACKOFF_FRACTION * outage_seconds, min_seconds), MAX_BACKOFF_SECONDS)
