"""The routes of a member's cache. It shares no name or repair with the log's objects, which have priority."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import msgspec
from aiohttp import web

from splittune.errors import StoreUnavailableError
from splittune.objects.cache import CACHE_DIRECTORY_NAME, MAX_CACHED_OBJECT_BYTES, CacheChanges
from splittune.objects.cache_directory import DirectoryCache
from splittune.objects.cache_member import CACHE_PATH
from splittune.objects.limits import compute_transfer_timeout
from splittune.objects.replica_protocol import PATH_PREFIX
from splittune.replica import api

MAX_REQUEST_COUNT = 64
MAX_TRANSFER_COUNT = 16
"""A GET or PUT is refused from this many requests on, since a request of the log waits behind them."""
MAX_PENDING_BYTES = 2 * MAX_CACHED_OBJECT_BYTES
MAX_CORE_FRACTION = 0.5
"""The log shares the event loop, so the cache refuses transfers while the whole process uses more."""
MAX_BURST_SECONDS = 0.5
"""Of processor time above that fraction."""


class CacheApi:
    def __init__(self, member_directory: Path) -> None:
        self.cache = DirectoryCache(member_directory / CACHE_DIRECTORY_NAME)
        self._request_count = 0
        self._pending_bytes = 0
        self._excess_seconds = 0.0
        self._measured_times = (time.monotonic(), time.process_time())

    def list_routes(self) -> list[web.RouteDef]:
        prefix = PATH_PREFIX + CACHE_PATH
        return [
            web.put(prefix + "objects/{name:.+}", self._put_object),
            web.get(prefix + "objects/{name:.+}", self._get_object),
            web.get(prefix + "names", self._list_names),
            web.post(prefix + "deletions", self._delete_objects),
            web.post(prefix + "changes", self._apply_changes),
        ]

    def _admit_transfer(self) -> None:
        previous_time, previous_cpu_seconds = self._measured_times
        now, cpu_seconds = self._measured_times = (time.monotonic(), time.process_time())
        added_seconds = cpu_seconds - previous_cpu_seconds - MAX_CORE_FRACTION * (now - previous_time)
        self._excess_seconds = min(max(self._excess_seconds + added_seconds, 0.0), 2 * MAX_BURST_SECONDS)
        if self._excess_seconds > MAX_BURST_SECONDS or self._request_count >= MAX_TRANSFER_COUNT:
            raise web.HTTPServiceUnavailable(text="it is overloaded; set store.reference_url to a bucket")

    @contextlib.contextmanager
    def _admit_request(self, byte_count: int = 0) -> Iterator[None]:
        if self._request_count >= MAX_REQUEST_COUNT or self._pending_bytes + byte_count > MAX_PENDING_BYTES:
            raise web.HTTPServiceUnavailable(
                text=f"its cache is busy with {self._request_count} requests of {self._pending_bytes} bytes"
            )
        self._request_count += 1
        self._pending_bytes += byte_count
        try:
            yield
        except StoreUnavailableError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from None
        finally:
            self._request_count -= 1
            self._pending_bytes -= byte_count

    @contextlib.asynccontextmanager
    async def _receive_body(self, request: web.Request) -> AsyncIterator[bytes]:
        byte_count = request.content_length
        if byte_count is None or byte_count > MAX_CACHED_OBJECT_BYTES:
            text = f"Content-Length is {byte_count}; the limit is {MAX_CACHED_OBJECT_BYTES}"
            raise web.HTTPBadRequest(text=text)
        with self._admit_request(byte_count):
            async with asyncio.timeout(compute_transfer_timeout(api.BODY_TIMEOUT_SECONDS, byte_count)):
                body = await request.content.read()
            yield body

    async def _put_object(self, request: web.Request) -> web.Response:
        name = api.require_name(request.match_info["name"])
        self._admit_transfer()
        async with self._receive_body(request) as content:
            return web.Response(body=msgspec.msgpack.encode(await self.cache.put_object(name, content)))

    async def _apply_changes(self, request: web.Request) -> web.Response:
        async with self._receive_body(request) as body:
            try:
                changes = msgspec.msgpack.decode(body, type=CacheChanges)
            except msgspec.DecodeError as error:
                raise web.HTTPBadRequest(text=f"the body is no batch of changes: {error}") from None
            # The last segment of a prefix may be empty.
            directories = (f"{prefix}0" for prefix in changes.deleted_prefixes)
            for name in (*directories, *changes.deleted_names, *changes.objects):
                api.require_name(name)
            if changes.objects:
                self._admit_transfer()
            return web.Response(body=msgspec.msgpack.encode(await self.cache.apply_changes(changes)))

    async def _get_object(self, request: web.Request) -> web.Response:
        self._admit_transfer()
        with self._admit_request():
            return web.Response(
                body=await self.cache.get_object(api.require_name(request.match_info["name"]))
            )

    async def _list_names(self, request: web.Request) -> web.Response:
        with self._admit_request():
            names = await self.cache.list_page(api.get_prefix(request), request.query.get("start_after", ""))
            return web.Response(body=msgspec.msgpack.encode(names))

    async def _delete_objects(self, request: web.Request) -> web.Response:
        with self._admit_request():
            await self.cache.delete_objects(await api.read_names(request))
            return web.Response()
