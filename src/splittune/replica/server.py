"""Admits the requests of a member's clients, which TLS has authenticated, and sends the replies."""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from typing import Any, NamedTuple

import msgspec

from splittune.errors import StoreUnavailableError
from splittune.files import DECODE_ERRORS
from splittune.objects.limits import compute_transfer_timeout, is_valid_name, is_valid_prefix
from splittune.objects.replica_connection import MessageConnection
from splittune.objects.replica_protocol import RELEASE_MISMATCH_MESSAGE, Method, ReplyHead, Request

logger = logging.getLogger(__name__)

MAX_REQUEST_COUNT = 512
"""In progress. Clients keep retrying while a disk stalls, and each request holds memory."""
MAX_PENDING_BYTES = 512 * 2**20
"""Of the large bodies in progress. A larger one is accepted alone."""
MAX_SMALL_BODY_BYTES = 2 * 2**20
"""A body up to this size, such as a log's entry, never waits for large ones."""
BODY_TIMEOUT_SECONDS = 30.0

_decode_request = msgspec.msgpack.Decoder(Request).decode


class Call(NamedTuple):
    request: Request
    body: bytes
    connection: MessageConnection

    def get_name(self) -> str:
        return require_name(self.request.name)

    def get_prefix(self) -> str:
        if not is_valid_prefix(prefix := self.request.prefix):
            raise StoreUnavailableError(f"{prefix[:200]!r} is not a valid prefix")
        return prefix

    def decode_names(self) -> list[str]:
        try:
            return list(map(require_name, msgspec.msgpack.decode(self.body, type=list[str])))
        except DECODE_ERRORS as error:
            raise StoreUnavailableError(f"the body is no list of names: {error}") from None

    def require_client(self) -> None:
        """Call it after a wait, so that the work of a client that has given up is dropped."""
        if self.connection.transport is None:
            raise StoreUnavailableError("the client has closed the connection")


class Route(NamedTuple):
    answer_call: Callable[[Call], Awaitable[bytes | None]]
    """Raises `StoreUnavailableError` or OSError, whose text the client gets."""
    max_body_bytes: int = MAX_SMALL_BODY_BYTES


class RequestServer:
    def __init__(self, member_name: str, routes: Mapping[Method, Route], context: ssl.SSLContext) -> None:
        self.member_name = member_name
        self.routes = routes
        self.connections: set[_Connection] = set()
        self._context = context
        self._tasks: set[asyncio.Task[None]] = set()
        self._request_count = self._pending_bytes = 0

    async def serve_connection(self, connection: socket.socket) -> None:
        """Take over an accepted connection, and return after its handshake."""
        with contextlib.suppress(OSError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        with contextlib.suppress(OSError):
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: _Connection(self), connection, ssl=self._context
            )

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)

    async def close(self) -> None:
        for connection in list(self.connections):
            connection.abort_connection()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def admit_request(self, method: Method, body_size: int) -> str | None:
        """Return the reason of a refusal. Otherwise the caller must call `release_request`."""
        if not (route := self.routes.get(method)):
            return f"the connection has reached a process that does not serve {method.name}"
        if body_size > route.max_body_bytes:
            return f"the size of the request's body is {body_size}; the limit is {route.max_body_bytes}"
        if self._request_count >= MAX_REQUEST_COUNT:
            return f"it has {MAX_REQUEST_COUNT} requests in progress"
        if body_size > MAX_SMALL_BODY_BYTES:
            if self._pending_bytes and self._pending_bytes + body_size > MAX_PENDING_BYTES:
                return f"it has {self._pending_bytes} bytes waiting for its disk"
            self._pending_bytes += body_size
        self._request_count += 1
        return None

    def release_request(self, body_size: int) -> None:
        self._request_count -= 1
        self._pending_bytes -= body_size * (body_size > MAX_SMALL_BODY_BYTES)


class _Connection(MessageConnection):
    def __init__(self, server: RequestServer) -> None:
        super().__init__()
        self._server = server
        self._request: Request | None = None
        """From its head until its reply."""
        self._refusal: str | None = None
        self._admitted_body_size: int | None = None
        """Until the body has arrived."""
        self._body_timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._server.connections.add(self)

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        self._server.connections.discard(self)
        if self._admitted_body_size is not None:
            self._server.release_request(self._admitted_body_size)
        self._end_body()

    def refuse_protocol(self) -> None:
        """Releases up to 0.6.0 report the text of this reply, if it names the member."""
        if transport := self.transport:
            self.transport, text = None, RELEASE_MISMATCH_MESSAGE
            headers = f"Splittune-Member: {self._server.member_name}\r\nContent-Length: {len(text)}"
            transport.write(f"HTTP/1.0 400 Bad Request\r\n{headers}\r\n\r\n{text}".encode())
            transport.close()

    def receive_head(self, head: bytes, body_size: int, is_body_complete: bool) -> bool:
        try:
            request = None if self._request else _decode_request(head)
        except DECODE_ERRORS:
            request = None
        if request is None:
            self.refuse_protocol()
            return False
        self._request, self._refusal = request, self._server.admit_request(request.method, body_size)
        self._admitted_body_size = None if self._refusal else body_size
        if not is_body_complete:
            timeout_seconds = compute_transfer_timeout(BODY_TIMEOUT_SECONDS, body_size)
            self._body_timer = self.loop.call_later(timeout_seconds, self.abort_connection)
        return not self._refusal

    def receive_body(self, body: bytes) -> None:
        assert self._request
        self._end_body()
        if self._refusal:
            self._send_reply(self._refusal)
        else:
            self._server.start_task(self._answer_call(Call(self._request, body, self)))

    def _end_body(self) -> None:
        if self._body_timer:
            self._body_timer.cancel()
        self._body_timer = self._admitted_body_size = None

    async def _answer_call(self, call: Call) -> None:
        try:
            reply = await self._server.routes[call.request.method].answer_call(call)
        except StoreUnavailableError as error:
            self._send_reply(str(error))
        except OSError as error:
            self._send_reply(error.strerror or type(error).__name__)
        except Exception as error:
            logger.exception("a request for %s has failed", call.request.method.name)
            self._send_reply(f"it has raised {type(error).__name__}")
        else:
            self._send_reply(None, reply or b"")
        finally:
            self._server.release_request(len(call.body))

    def _send_reply(self, error: str | None, body: bytes = b"") -> None:
        assert self._request
        self.send_message(msgspec.msgpack.encode(ReplyHead(self._server.member_name, error)), body)
        if self._request.method not in self._server.routes and self.transport:
            # The first packet of a connection to the cache was too short to tell. The next may be longer.
            self.transport.close()
        self._request = None


def require_name(name: str) -> str:
    if not is_valid_name(name):
        raise StoreUnavailableError(f"{name[:200]!r} is not a valid object name")
    return name
