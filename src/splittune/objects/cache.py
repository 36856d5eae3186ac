"""Stores of replaceable objects: the shards' references. Unlike the log's stores, they may lose anything."""

from collections.abc import Sequence
from typing import Protocol

CACHE_DIRECTORY_NAME = "references"
MAX_CACHED_OBJECT_BYTES = 128 * 2**20
CACHE_PAGE_NAME_COUNT = 1000


class CacheStore(Protocol):
    """Names follow the rules of `ObjectStore`, but a PUT replaces the content of its name.

    An operation raises `StoreUnavailableError` if it fails, and may still take effect later.
    """

    max_call_count: int
    """The calls that a client may have in progress."""

    async def put_object(self, name: str, content: bytes) -> bool:
        """Return False, after deleting the previous content, if the store has no space."""

    async def get_object(self, name: str) -> bytes | None:
        """The content may be damaged."""

    async def list_page(self, prefix: str, start_after: str = "") -> list[str]:
        """Return the lowest `CACHE_PAGE_NAME_COUNT` names with `prefix` that sort after `start_after`."""

    async def delete_objects(self, names: Sequence[str]) -> None: ...

    async def close(self) -> None: ...


async def delete_prefix(store: CacheStore, prefix: str) -> None:
    """Delete the objects whose names start with `prefix`, which need not end with `/`."""
    start_after = ""
    while names := await store.list_page(prefix[: prefix.rindex("/") + 1], start_after):
        if selected_names := [name for name in names if name.startswith(prefix)]:
            await store.delete_objects(selected_names)
        if len(names) < CACHE_PAGE_NAME_COUNT:
            return
        start_after = names[-1]
