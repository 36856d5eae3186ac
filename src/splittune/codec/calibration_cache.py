"""Keeps the results of calibrations on disk.

They depend on the processor's rounding, so another machine needs this cache to produce the same files.
"""

import contextlib
import hashlib
from collections.abc import Callable

from splittune.files import get_cache_directory, replace_file

_CHECKSUM_BYTES = 32


def load_or_calibrate(directory_name: str, key: tuple[object, ...], calibrate: Callable[[], bytes]) -> bytes:
    """Return the cached result for `key` if it is intact. A cache that cannot be written only costs time."""
    path = get_cache_directory() / directory_name / hashlib.sha256(repr(key).encode()).hexdigest()
    with contextlib.suppress(OSError), path.open("rb") as file:
        checksum, content = file.read(_CHECKSUM_BYTES), file.read()
        if hashlib.sha256(content).digest() == checksum:
            return content
    content = calibrate()
    with contextlib.suppress(OSError):
        path.parent.mkdir(parents=True, exist_ok=True)
        replace_file(path, [hashlib.sha256(content).digest(), content], is_durable=False)
    return content
