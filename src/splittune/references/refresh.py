"""When a reference is replaced by a keyframe because of its age."""

import zlib

from splittune.codec.interface import Reference


def is_refresh_due(reference: Reference, batch_id: bytes, max_age: int) -> bool:
    """Return whether the next visit must start a new chain.

    A chain never exceeds `max_age` links. Each batch has its own limit, uniform over the upper half of that
    range, so that batches that started together refresh in different epochs.
    """
    jitter = zlib.crc32(batch_id) % (max_age // 2 + 1)
    return reference.version >= max_age - jitter
