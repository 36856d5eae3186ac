"""The operations that the commit log needs from an object store."""

import hashlib
from collections.abc import Sequence
from typing import Protocol

import msgspec

CHECKSUM_SIZE_BYTES = 32


class Listing(msgspec.Struct, frozen=True):
    """The reply to LIST. Its fields describe one instant.

    A store that is trusted never to lose an acknowledged PUT (a bucket, a PostgreSQL service, the disk
    of a single machine) leaves `boot_id` and `is_confirmed` at their defaults.
    """

    names: list[str]
    """Complete names in ascending byte order, those of damaged objects included."""
    boot_id: str = ""
    """A random value that changes at each start of a replica, and whenever it loses a name.

    Under one `boot_id`, a name that was acknowledged or listed stays listed until it is deleted.
    """
    is_confirmed: bool = True
    """Whether `confirm_boot` was called with the listed prefix and this `boot_id`."""


class ObjectStore(Protocol):
    """One store with read-after-write consistency. No PUT is conditional.

    A name consists of segments of `[a-z0-9._-]`, joined by `/`. It never gets two different intact
    contents, and is never needed again after its deletion, unless `clear_tombstones` is called first.

    Each operation has a timeout, and raises `StoreUnavailableError` if it fails. A
    failed or cancelled operation may still take effect at any later time.

    A store may also have `put_and_list_objects(name, sealed, prefix, start_after)`, which does `put_object`
    and, after that has succeeded, `list_objects` in one request.
    """

    async def put_object(self, name: str, sealed: bytes) -> None:
        """Store the result of `seal_object` durably and atomically. It replaces a damaged copy."""

    async def get_object(self, name: str) -> bytes | None:
        """Return the stored bytes, which may be damaged, or None if the store has no readable copy."""

    async def list_objects(self, prefix: str, start_after: str = "") -> Listing:
        """Return all names that start with `prefix`, which ends with `/`, and sort after `start_after`.

        The cost must not depend on the number of other names. The store reads the names atomically, or
        in ascending order.
        """

    async def delete_objects(self, names: Sequence[str], required_name: str = "") -> None:
        """Delete the objects and their contents. A missing object is no error.

        If `required_name` is given, a store that lacks that object deletes nothing. A bucket checks that in
        a request of its own.
        """

    async def confirm_boot(self, prefix: str, boot_id: str) -> None:
        """Set `is_confirmed` for `prefix`, in memory only, if `boot_id` is still the current one."""

    async def close(self) -> None:
        """Release the connections."""


def bills_requests(store: object) -> bool:
    """Whether each request costs money, so that an idle deployment should send few."""
    return getattr(store, "is_billed", False)


def seal_object(name: str, content: bytes) -> bytes:
    """Return `content` preceded by a SHA-256 checksum of the name and the content."""
    return _compute_checksum(name, content) + content


def is_intact(name: str, sealed: bytes) -> bool:
    return sealed[:CHECKSUM_SIZE_BYTES] == _compute_checksum(name, get_content(sealed))


def get_content(sealed: bytes) -> memoryview:
    """Return the content of an object that passed `is_intact`."""
    return memoryview(sealed)[CHECKSUM_SIZE_BYTES:]


def _compute_checksum(name: str, content: bytes | memoryview) -> bytes:
    checksum = hashlib.sha256(name.encode() + b"\0")
    checksum.update(content)
    return checksum.digest()
