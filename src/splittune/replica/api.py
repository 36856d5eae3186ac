"""A member's HTTP interface. TLS has authenticated the client before a request arrives."""

import asyncio
import contextlib
import errno
import time
from collections.abc import AsyncIterator, Callable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from splittune.objects.interface import is_intact
from splittune.objects.limits import (
    MAX_OBJECT_BYTES,
    compute_transfer_timeout,
    is_valid_name,
    is_valid_prefix,
)
from splittune.objects.replica_protocol import MEMBER_HEADER, PATH_PREFIX, AddedNames, MemberStatus
from splittune.replica.disk import get_log_prefix
from splittune.replica.member import Member

MAX_REQUEST_COUNT = 512
"""In progress. Clients keep retrying while a disk stalls, and each request holds memory."""
MAX_PENDING_BYTES = 512 * 2**20
"""Of the PUTs in progress. A larger object is accepted alone."""
MAX_SMALL_BODY_BYTES = 2 * 2**20
"""A PUT up to this size, such as a log's entry, never waits for large ones. No other request is larger."""
MAX_BULK_TRANSFER_COUNT = 24
"""Reads and writes that use the disk at the same time. Those of a log's entries and claims do not count."""
BODY_TIMEOUT_SECONDS = 30.0
READ_BUFFER_BYTES = 2**22
_MIN_THREADED_CHECKSUM_BYTES = 2**17


class MemberApi:
    def __init__(
        self,
        member: Member,
        member_name: str,
        get_status: Callable[[], MemberStatus],
        was_complete: Callable[[], bool],
    ) -> None:
        self._member = member
        self._get_status = get_status
        self._was_complete = was_complete
        self._free_transfers = asyncio.Semaphore(MAX_BULK_TRANSFER_COUNT)
        self._pending_bytes = 0
        self.write_times: dict[str, float] = {}
        """When a client last wrote to each log."""
        self.application = create_application(member_name)
        self.application.add_routes(
            [
                web.put(PATH_PREFIX + "objects/{name:.+}", self._put_object),
                web.get(PATH_PREFIX + "objects/{name:.+}", self._get_object),
                web.get(PATH_PREFIX + "names", self._list_names),
                web.get(PATH_PREFIX + "additions", self._list_added_names),
                web.post(PATH_PREFIX + "reads", self._get_objects),
                web.post(PATH_PREFIX + "deletions", self._delete_objects),
                web.post(PATH_PREFIX + "tombstones", self._select_deleted_names),
                web.delete(PATH_PREFIX + "tombstones", self._clear_tombstones),
                web.post(PATH_PREFIX + "confirmations", self._confirm_boot),
                web.get(PATH_PREFIX + "status", self._send_status),
            ]
        )

    @contextlib.asynccontextmanager
    async def _wait_for_disk(self, request: web.Request, name: str = "") -> AsyncIterator[None]:
        """A log's object never waits for others. A request whose client has gone meanwhile is dropped."""
        async with contextlib.nullcontext() if get_log_prefix(name) else self._free_transfers:
            if request.transport is None:
                raise OSError(errno.ECONNRESET, "the client has closed the connection")
            yield

    async def _put_object(self, request: web.Request) -> web.Response:
        """With a `prefix`, the reply is the listing that follows the write."""
        name, byte_count = require_name(request.match_info["name"]), request.content_length
        if byte_count is None or byte_count > MAX_OBJECT_BYTES:
            raise web.HTTPBadRequest(text=f"Content-Length is {byte_count}; the limit is {MAX_OBJECT_BYTES}")
        is_large = byte_count > MAX_SMALL_BODY_BYTES
        if is_large and self._pending_bytes and self._pending_bytes + byte_count > MAX_PENDING_BYTES:
            raise web.HTTPServiceUnavailable(text=f"it has {self._pending_bytes} bytes waiting for its disk")
        self._pending_bytes += is_large * byte_count
        try:
            async with asyncio.timeout(compute_transfer_timeout(BODY_TIMEOUT_SECONDS, byte_count)):
                sealed = await request.content.read()
            await self._write_object(request, name, sealed)
        finally:
            self._pending_bytes -= is_large * byte_count
        if prefix := get_log_prefix(name):
            self.write_times[prefix] = time.monotonic()
        return await self._list_names(request) if "prefix" in request.query else web.Response()

    async def _write_object(self, request: web.Request, name: str, sealed: bytes) -> None:
        pending_names = self._member.pending_names
        pending_names[name] += 1
        try:
            async with self._wait_for_disk(request, name):
                if not await self._has_correct_checksum(name, sealed):
                    raise web.HTTPBadRequest(text=f"the checksum of {name} is incorrect")
                await self._member.put_object(name, sealed)
        finally:
            pending_names[name] -= 1
            if not pending_names[name]:
                del pending_names[name]

    async def _has_correct_checksum(self, name: str, sealed: bytes) -> bool:
        if len(sealed) < _MIN_THREADED_CHECKSUM_BYTES:
            return is_intact(name, sealed)
        return await self._member.run_in_thread(is_intact, name, sealed)

    async def _get_object(self, request: web.Request) -> web.Response:
        """An empty body stands for no object, since each object has a checksum."""
        name = require_name(request.match_info["name"])
        async with self._wait_for_disk(request, name):
            return web.Response(body=await self._member.get_object(name))

    async def _get_objects(self, request: web.Request) -> web.Response:
        names = await read_names(request)
        async with self._wait_for_disk(request):
            return web.Response(body=msgspec.msgpack.encode(await self._member.get_objects(names)))

    async def _list_added_names(self, request: web.Request) -> web.Response:
        names, cursor = self._member.disk.objects.list_added_names(request.query.get("cursor", ""))
        return web.Response(body=msgspec.msgpack.encode(AddedNames(names, cursor, self._was_complete())))

    async def _list_names(self, request: web.Request) -> web.Response:
        page = await self._member.list_page(get_prefix(request), request.query.get("start_after", ""))
        return web.Response(body=msgspec.msgpack.encode(page))

    async def _delete_objects(self, request: web.Request) -> web.Response:
        required_name = request.query.get("required_name", "")
        names = await read_names(request)
        async with self._wait_for_disk(request):
            await self._member.delete_objects(names, required_name and require_name(required_name))
        return web.Response()

    async def _select_deleted_names(self, request: web.Request) -> web.Response:
        names = [name for name in await read_names(request) if name in self._member.tombstones]
        return web.Response(body=msgspec.msgpack.encode(names))

    async def _clear_tombstones(self, request: web.Request) -> web.Response:
        self._member.tombstones.clear()
        return web.Response()

    async def _confirm_boot(self, request: web.Request) -> web.Response:
        await self._member.confirm_boot(get_prefix(request), request.query.get("boot_id", ""))
        return web.Response()

    async def _send_status(self, request: web.Request) -> web.Response:
        return web.Response(body=msgspec.msgpack.encode(self._get_status()))


def create_application(member_name: str) -> web.Application:
    """Return an application without routes, which limits its requests, and names the member in each reply."""
    request_count = 0

    @web.middleware
    async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        nonlocal request_count
        request_count += 1
        try:
            if request_count > MAX_REQUEST_COUNT:
                raise web.HTTPServiceUnavailable(text=f"it has {MAX_REQUEST_COUNT} requests in progress")
            response = await handler(request)
        except web.HTTPNotFound:
            response = web.Response(status=404, text="it runs another release of splittune")
            # If the first packet of a connection to the cache was tiny, the next connection may succeed.
            response.force_close()
        except web.HTTPException as error:
            response = web.Response(status=error.status, text=error.text)
        except OSError as error:
            response = web.Response(status=503, text=error.strerror or "the request's body did not arrive")
        finally:
            request_count -= 1
        response.headers[MEMBER_HEADER] = member_name
        return response

    return web.Application(middlewares=[handle_request], client_max_size=MAX_SMALL_BODY_BYTES)


def require_name(name: str) -> str:
    if not is_valid_name(name):
        raise web.HTTPBadRequest(text=f"{name[:200]!r} is not a valid object name")
    return name


def get_prefix(request: web.Request) -> str:
    if not is_valid_prefix(prefix := request.query.get("prefix", "")):
        raise web.HTTPBadRequest(text=f"{prefix[:200]!r} is not a valid prefix")
    return prefix


async def read_names(request: web.Request) -> list[str]:
    try:
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            return list(map(require_name, msgspec.msgpack.decode(await request.read(), type=list[str])))
    except msgspec.DecodeError as error:
        raise web.HTTPBadRequest(text=f"the body is no list of names: {error}") from None
