"""A server's listening socket and the lifetime of its connections."""

import asyncio
import contextlib
import logging
import ssl
import time
from typing import NoReturn, cast

from aiohttp import web
from aiohttp.http_exceptions import HttpProcessingError

from splittune.errors import ConfigurationError
from splittune.event_loop import cancel_requests_at_shutdown
from splittune.processes import release_free_memory
from splittune.shard.api.acceptor import accept_connections, get_descriptor_limit
from splittune.shard.api.fair_share import rank_by_client, select_excess_items
from splittune.shard.api.traffic_meter import TRAFFIC_METER_KEY
from splittune.sockets import read_socket_bytes

KEEP_ALIVE_SECONDS = 3600.0
SHORT_KEEP_ALIVE_SECONDS = 30.0
"""While the connections have half of the process's descriptors. A sleeping phone sends `check` sooner."""
BACKLOG_CONNECTION_COUNT = 4096
UNAUTHENTICATED_TIMEOUT_SECONDS = 60.0
MAX_UNAUTHENTICATED_CONNECTIONS = 1024
MAX_UNAUTHENTICATED_BYTES = 65_536
RESERVED_CONNECTIONS_PER_PHONE = 16
MAX_SHARED_CONNECTIONS = 2048
"""Of phones' further connections, and of those with a secret that names no phone."""
MAX_LARGE_REPLIES_PER_PHONE = 16
"""Connections with a reply above `LARGE_REPLY_BYTES`, which stays in memory until the phone reads it."""
LARGE_REPLY_BYTES = 65_536
SWEEP_INTERVAL_SECONDS = 0.5
MIN_TRIM_CONNECTION_COUNT = 64
"""The heap is trimmed once the connection count is this far below its peak, and at most half of it."""
MAX_HEADER_COUNT = 32
MAX_HEADER_BYTES = 1024
"""Of the request line and of each header. aiohttp's defaults let an unfinished request head take 2 MB."""


def _is_server_fault(record: logging.LogRecord) -> bool:
    """The error for malformed HTTP quotes the request's bytes, which may be a credential or a key."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


logger = logging.getLogger(__name__)
logger.addFilter(_is_server_fault)


class _Connection(web.RequestHandler):
    """Aborts itself after a large request without a valid token.

    Such a request grows the TLS buffers to about 1 MB, which an orderly close would hold for another 30 s.
    """

    is_authenticated = False
    phone_id: bytes | None = None
    """Of the latest request with a token. A proxy may use one connection for many phones."""
    enrolled_phone_id: bytes | None = None
    """`phone_id`, unless its enrolment was refused."""
    remote: str | None = None
    large_reply_phone_id: bytes | None = None
    """Of the latest large reply. It outlasts later requests, since those do not prove that it was read."""
    _unanswered_bytes = 0
    _metered_bytes = (0, 0)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.start_time = self._reply_time = time.monotonic()
        super().connection_made(transport)

    def get_idle_seconds(self, now: float) -> float:
        return 0.0 if self._unanswered_bytes else now - self._reply_time

    def data_received(self, data: bytes) -> None:
        self._unanswered_bytes += len(data)
        super().data_received(data)

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        has_large_body = (
            request.body_exists and not 0 < (request.content_length or 0) <= MAX_UNAUTHENTICATED_BYTES
        )
        if not self.is_authenticated and (
            has_large_body or self._unanswered_bytes > MAX_UNAUTHENTICATED_BYTES
        ):
            self.abort_transport()
        self._unanswered_bytes, self._reply_time = 0, time.monotonic()
        if (resp.content_length or 0) > LARGE_REPLY_BYTES and self.phone_id is not None:
            self.large_reply_phone_id = self.phone_id
        result = await super().finish_response(request, resp, start_time)
        # A phone's bytes before its enrolment, or outside a run, count with its next request of a run.
        meter = request.get(TRAFFIC_METER_KEY) if self.enrolled_phone_id else None
        if self.is_authenticated and self.transport is not None and (meter or self.phone_id is None):
            previous = self._metered_bytes
            current = self._metered_bytes = (
                read_socket_bytes(self.transport.get_extra_info("socket")) or previous
            )
            if meter and self.phone_id:
                meter.add_bytes(self.phone_id, current[0] - previous[0], current[1] - previous[1])
        return result

    def abort_transport(self) -> None:
        if self.transport is not None:
            self.transport.abort()


def mark_authenticated(
    request: web.Request, phone_id: bytes | None = None, *, is_enrolled: bool = True
) -> None:
    """Exempt the connection from the limits on unauthenticated ones, and meter it for `phone_id`."""
    assert isinstance(request.protocol, _Connection)
    request.protocol.is_authenticated = True
    request.protocol.phone_id = phone_id
    request.protocol.enrolled_phone_id = phone_id if is_enrolled else None
    request.protocol.remote = request.remote


def close_excess_connections(runner: web.AppRunner, now: float) -> None:
    """Limit the age and the number of unauthenticated connections, and each client's share of the others.

    aiohttp's only limit on an idle connection, or on a slow request head, is the keep-alive timeout.
    """
    assert runner.server is not None
    connections = cast(list[_Connection], runner.server.connections)
    if 2 * len(connections) >= get_descriptor_limit():
        for connection in connections:
            if connection.get_idle_seconds(now) >= SHORT_KEEP_ALIVE_SECONDS:
                connection.abort_transport()
    newest_first = [connection for connection in reversed(connections) if not connection.is_authenticated]
    for index, connection in enumerate(newest_first):
        age_seconds = now - connection.start_time
        if index >= MAX_UNAUTHENTICATED_CONNECTIONS or age_seconds >= UNAUTHENTICATED_TIMEOUT_SECONDS:
            connection.abort_transport()
    authenticated = [connection for connection in connections if connection.is_authenticated]
    if len(authenticated) > MAX_SHARED_CONNECTIONS:
        _close_excess_shared_connections(authenticated)
    replied = [connection for connection in authenticated if connection.large_reply_phone_id]
    for rank, connection in rank_by_client(replied, lambda connection: connection.large_reply_phone_id):
        if rank >= MAX_LARGE_REPLIES_PER_PHONE:
            connection.abort_transport()


def _close_excess_shared_connections(authenticated: list[_Connection]) -> None:
    shared = [
        connection
        for rank, connection in rank_by_client(authenticated, lambda connection: connection.enrolled_phone_id)
        if connection.enrolled_phone_id is None or rank >= RESERVED_CONNECTIONS_PER_PHONE
    ]
    for connection in select_excess_items(
        shared, lambda connection: connection.enrolled_phone_id or connection.remote, MAX_SHARED_CONNECTIONS
    ):
        connection.abort_transport()


async def enforce_connection_limits(runner: web.AppRunner) -> NoReturn:
    """Also release the buffers of closed connections after a burst (journal/package-download.md)."""
    assert runner.server is not None
    peak_count = 0
    while True:
        close_excess_connections(runner, time.monotonic())
        connection_count = len(runner.server.connections)
        peak_count = max(peak_count, connection_count)
        # A steady load causes no trim, because steps would incur page faults on the released pages.
        if peak_count - connection_count >= max(MIN_TRIM_CONNECTION_COUNT, connection_count):
            peak_count = connection_count
            await asyncio.to_thread(release_free_memory)
        await asyncio.sleep(SWEEP_INTERVAL_SECONDS)


async def start_listener(
    application: web.Application,
    host: str | None,
    port: int,
    ssl_context: ssl.SSLContext,
    *,
    grace_seconds: float = 2.0,
) -> web.AppRunner:
    """Serve `application` until the runner is cleaned up. A `host` of None is all IPv4 and IPv6 addresses."""
    loop = asyncio.get_running_loop()
    cancel_requests_at_shutdown(application, grace_seconds=grace_seconds)
    runner = web.AppRunner(application, shutdown_timeout=grace_seconds / 2)

    def create_connection() -> _Connection:
        assert runner.server is not None
        return _Connection(
            runner.server,
            loop=loop,
            logger=logger,
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            keepalive_timeout=KEEP_ALIVE_SECONDS,
            max_headers=MAX_HEADER_COUNT,
            max_line_size=MAX_HEADER_BYTES,
            max_field_size=MAX_HEADER_BYTES,
        )

    resources = contextlib.AsyncExitStack()
    try:
        # This server only binds the sockets of all of the host's address families.
        with contextlib.closing(
            await loop.create_server(create_connection, host, port, start_serving=False)
        ) as server:
            listeners = [resources.enter_context(bound.dup()) for bound in server.sockets]
        for listener in listeners:
            listener.setblocking(False)
            listener.listen(BACKLOG_CONNECTION_COUNT)
    except OSError as error:
        await resources.aclose()
        addresses = host or "all addresses"
        raise ConfigurationError(f"cannot listen on port {port} of {addresses}: {error.strerror}") from None

    application.on_shutdown.append(lambda _: resources.aclose())
    await runner.setup()
    for listener in listeners:
        acceptor = asyncio.create_task(accept_connections(listener, create_connection, ssl_context))
        resources.push_async_callback(asyncio.wait, [acceptor])
        resources.callback(acceptor.cancel)
    return runner
