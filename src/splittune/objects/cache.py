"""Stores of replaceable objects: the shards' references. Unlike the log's stores, they may lose anything."""

import asyncio
import functools
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Protocol, TypeVar

import msgspec

from splittune.futures import suppress_exception_log

CACHE_DIRECTORY_NAME = "references"
MAX_CACHED_OBJECT_BYTES = 128 * 2**20
CACHE_PAGE_NAME_COUNT = 1000

Result = TypeVar("Result")


class CacheChanges(msgspec.Struct, frozen=True):
    """The deletions precede the writes."""

    deleted_prefixes: list[str]
    """As for `delete_prefix`."""
    deleted_names: list[str]
    objects: dict[str, bytes]
    """The caller clears it after a timeout, which cancels the writes that have not started."""

    @property
    def byte_count(self) -> int:
        return sum(map(len, self.objects.values()))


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

    async def apply_changes(self, changes: CacheChanges) -> list[bool]:
        """Return the result of `put_object` for each of `changes.objects`."""

    async def close(self) -> None: ...


async def delete_prefix(store: CacheStore, prefix: str) -> None:
    """Delete the objects whose names start with `prefix`, which need not end with `/`."""
    start_after = ""
    while names := await store.list_page(prefix[: prefix.rfind("/") + 1], start_after):
        if selected_names := [name for name in names if name.startswith(prefix)]:
            await store.delete_objects(selected_names)
        if len(names) < CACHE_PAGE_NAME_COUNT:
            return
        start_after = names[-1]


async def apply_changes_separately(store: CacheStore, changes: CacheChanges) -> list[bool]:
    """Implement `apply_changes` with a quarter of the calls that `store` may have in progress."""
    free_calls = asyncio.Semaphore(store.max_call_count // 4)

    async def run_call(call: Callable[[], Awaitable[Result]]) -> Result:
        async with free_calls:
            return await call()

    async def run_calls(calls: Iterable[Callable[[], Awaitable[Result]]]) -> list[Result]:
        tasks = [suppress_exception_log(asyncio.create_task(run_call(call))) for call in calls]
        try:
            return [await task for task in tasks]
        finally:
            for task in tasks:
                task.cancel()

    async def put_unless_cancelled(name: str) -> bool:
        return name in changes.objects and await store.put_object(name, changes.objects[name])

    await run_calls(functools.partial(delete_prefix, store, prefix) for prefix in changes.deleted_prefixes)
    if changes.deleted_names:
        await store.delete_objects(changes.deleted_names)
    return await run_calls(functools.partial(put_unless_cancelled, name) for name in changes.objects)
