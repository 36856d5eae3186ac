"""The requests for a member's cache. It shares no name or repair with the log's objects."""

import asyncio
from pathlib import Path

import msgspec

from splittune.errors import StoreUnavailableError
from splittune.files import DECODE_ERRORS
from splittune.objects.cache import CACHE_DIRECTORY_NAME, MAX_CACHED_OBJECT_BYTES, CacheChanges
from splittune.objects.cache_directory import DirectoryCache
from splittune.objects.replica_protocol import Method
from splittune.replica.server import Call, Route, require_name

MAX_WRITE_COUNT = 4
"""Requests that write at the same time. Reads, for which steps wait, and deletions use other threads."""
MAX_WRITE_WAIT_SECONDS = 2.0
"""Below a shard's timeout, which would cost it the connection."""


class CacheApi:
    def __init__(self, member_directory: Path) -> None:
        self._cache = DirectoryCache(member_directory / CACHE_DIRECTORY_NAME, awaits_disk=True)
        self._free_writes = asyncio.Semaphore(MAX_WRITE_COUNT)
        self.routes = {
            Method.CACHE_GET: Route(self._get_object),
            Method.CACHE_LIST: Route(self._list_names),
            Method.CACHE_CHANGE: Route(self._apply_changes, MAX_CACHED_OBJECT_BYTES),
        }

    async def _get_object(self, call: Call) -> bytes | None:
        return await self._cache.get_object(call.get_name())

    async def _list_names(self, call: Call) -> bytes:
        return msgspec.msgpack.encode(
            await self._cache.list_page(call.get_prefix(), call.request.start_after)
        )

    async def _apply_changes(self, call: Call) -> bytes:
        """Under overload, only the deletions are applied."""
        changes = _decode_changes(call.body)
        if not changes.objects:
            return msgspec.msgpack.encode(await self._cache.apply_changes(changes))
        try:
            async with asyncio.timeout(MAX_WRITE_WAIT_SECONDS):
                await self._free_writes.acquire()
        except TimeoutError:
            await self._cache.apply_changes(msgspec.structs.replace(changes, objects={}))
            raise StoreUnavailableError("it is overloaded; set store.reference_url to a bucket") from None
        try:
            return msgspec.msgpack.encode(await self._cache.apply_changes(changes))
        finally:
            self._free_writes.release()


def _decode_changes(body: bytes) -> CacheChanges:
    try:
        changes = msgspec.msgpack.decode(body, type=CacheChanges)
    except DECODE_ERRORS as error:
        raise StoreUnavailableError(f"the body is no batch of changes: {error}") from None
    # The last segment of a prefix may be empty.
    directories = (f"{prefix}0" for prefix in changes.deleted_prefixes)
    for name in (*directories, *changes.deleted_names, *changes.objects):
        require_name(name)
    return changes
