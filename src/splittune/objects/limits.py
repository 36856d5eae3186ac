"""The limits that all object stores share."""

import re

MAX_OBJECT_BYTES = 1000 * 2**20
"""Just below the limit of a PostgreSQL value."""
MIN_TRANSFER_BYTES_PER_SECOND = 2 * 2**20
MAX_NAME_LENGTH = 200

_SEGMENT = r"[a-z0-9_-][a-z0-9._-]*"
_NAME_PATTERN = re.compile(rf"({_SEGMENT}/)*{_SEGMENT}")


def compute_transfer_timeout(timeout_seconds: float, byte_count: int) -> float:
    """Return the timeout of a request that transfers `byte_count` bytes."""
    return timeout_seconds + byte_count / MIN_TRANSFER_BYTES_PER_SECOND


def is_valid_name(name: str) -> bool:
    """A valid name cannot leave a store's directory."""
    return len(name) <= MAX_NAME_LENGTH and _NAME_PATTERN.fullmatch(name) is not None


def is_valid_prefix(prefix: str) -> bool:
    return prefix == "" or (prefix.endswith("/") and is_valid_name(prefix[:-1]))
