"""An aggregator's listener, and its end of the connections of `rpc.framing`."""

import asyncio
import contextlib
import hashlib
import hmac
import logging
import secrets
import socket
import ssl
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import NoReturn, cast

import msgspec

from splittune.errors import ConfigurationError, FrameError, SplittuneError, StoreUnavailableError
from splittune.protocol.aggregation import AggregatorContact, encode_message
from splittune.rpc import framing
from splittune.rpc.framing import FrameProtocol, ReplyHead, RequestHead
from splittune.rpc.transport import encode_error
from splittune.rpc.watermark import LedgerPosition
from splittune.run.certificates import create_authority, create_server_context
from splittune.shard.api.acceptor import accept_connections

MAX_PENDING_BYTES = 2**30
"""The limit on the bodies of the requests that are queued or being answered."""
MIN_REQUEST_BYTES = 2**16
"""A smaller request counts as this large, which bounds their number too."""
RESERVED_BYTES = 2**28
"""The part of the limit that only such small requests may use, so that sums cannot displace renewals."""
BACKLOG_CONNECTION_COUNT = 4096
MAX_UNAUTHENTICATED_COUNT = 1024
"""Past this, the oldest connection that has yet to send its token is closed."""
UNAUTHENTICATED_TIMEOUT_SECONDS = 10.0
IDLE_TIMEOUT_SECONDS = 600.0
"""It closes the connections of clients that have vanished."""

HandleRequest = Callable[
    [str, bytes, LedgerPosition | None, bool], Awaitable[tuple[bytes, LedgerPosition | None]]
]
"""Maps a request's path, body, watermark and whether a shard sent it to the reply's body and watermark."""

logger = logging.getLogger(__name__)

_decode_head = msgspec.msgpack.Decoder(RequestHead).decode


class AggregatorApi:
    """Authenticates and bounds requests, and encodes the errors of `handle_request`."""

    def __init__(self, handle_request: HandleRequest, upload_timeout_seconds: float) -> None:
        """`upload_timeout_seconds` limits a pause within a frame."""
        self.upload_timeout_seconds = upload_timeout_seconds
        self.preamble = secrets.token_bytes()
        self.connections: dict[_Connection, None] = {}
        """In the order of acceptance."""
        self._handle_request = handle_request
        self._pending_bytes = 0

    @contextlib.asynccontextmanager
    async def serve_clients(
        self, host: str, port: int, listen_host: str | None, signing_key: bytes
    ) -> AsyncIterator[AggregatorContact]:
        """Listen with a new certificate and token, and yield the contact from which clients learn both."""
        context, certificate_digest = _create_tls_context()
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(self._close_connections)
            listeners = [stack.enter_context(item) for item in await _bind_sockets(listen_host or host, port)]
            contact = AggregatorContact(
                url=f"https://{f'[{host}]' if ':' in host else host}:{listeners[0].getsockname()[1]}",
                certificate_digest=certificate_digest,
                access_token=secrets.token_bytes(),
            )
            self.preamble = framing.build_preamble(signing_key, contact)
            acceptors = (accept_connections(item, lambda: _Connection(self), context) for item in listeners)
            for task in map(asyncio.create_task, (self._tick_periodically(), *acceptors)):
                stack.push_async_callback(asyncio.wait, [task])
                stack.callback(task.cancel)
            yield contact

    async def answer_request(self, head: RequestHead, body: bytes) -> tuple[ReplyHead, bytes]:
        byte_count = max(len(body), MIN_REQUEST_BYTES)
        max_bytes = MAX_PENDING_BYTES - RESERVED_BYTES * (byte_count > MIN_REQUEST_BYTES)
        self._pending_bytes += byte_count
        try:
            if self._pending_bytes > max_bytes:
                raise StoreUnavailableError(f"the aggregator has {self._pending_bytes} bytes of requests")
            reply, position = await self._handle_request(head.path, body, head.position, head.is_from_shard)
            return ReplyHead(position), reply
        except SplittuneError as error:
            return ReplyHead(error=encode_error(error)), b""
        except Exception as error:
            logger.exception("the request %s has failed", head.path)
            failure = StoreUnavailableError(f"the aggregator has raised {type(error).__name__}")
            return ReplyHead(error=encode_error(failure)), b""
        finally:
            self._pending_bytes -= byte_count

    async def _tick_periodically(self) -> NoReturn:
        while True:
            await asyncio.sleep(framing.TICK_SECONDS)
            for connection in list(self.connections):
                connection.count_tick()
            unauthenticated = [item for item in self.connections if not item.is_authenticated]
            for connection in unauthenticated[:-MAX_UNAUTHENTICATED_COUNT]:
                connection.abort_connection()

    async def _close_connections(self) -> None:
        tasks = [task for connection in self.connections for task in connection.tasks.values()]
        for connection in list(self.connections):
            connection.abort_connection()
        await asyncio.gather(*tasks, return_exceptions=True)


class _Connection(FrameProtocol):
    def __init__(self, api: AggregatorApi) -> None:
        super().__init__()
        self.is_authenticated = False
        self.tasks: dict[int, asyncio.Task[None]] = {}
        """By request ID."""
        self._api = api
        self._preamble: bytes | None = b""
        """None once it is complete."""
        self._idle_seconds = 0.0
        self._has_received_last = self._has_sent_in_tick = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._api.connections[self] = None

    def connection_lost(self, error: Exception | None) -> None:
        self.abort_connection()

    def data_received(self, data: bytes) -> None:
        if self._preamble is not None:
            self._preamble += data
            if len(self._preamble) < (size := len(self._api.preamble)):
                return
            preamble, data, self._preamble = self._preamble[:size], self._preamble[size:], None
            self.is_authenticated = hmac.compare_digest(preamble, self._api.preamble)
            if preamble.startswith(b"POST "):
                self._refuse_http_client()
            elif not self.is_authenticated:
                self.close_connection(StoreUnavailableError("the client's token or release is not its own"))
        if self.is_authenticated:
            self._idle_seconds, self._has_received_last = 0.0, True
            super().data_received(data)

    def receive_frame(self, request_id: int, head: bytearray, body: bytes) -> None:
        if head:
            answer = self._answer_request(request_id, _decode_head(head), body)
            self.tasks[request_id] = asyncio.create_task(answer)
        elif task := self.tasks.pop(request_id, None):
            task.cancel()

    def send_frame(self, request_id: int, head: bytes = b"", body: bytes = b"") -> None:
        self._has_received_last, self._has_sent_in_tick = False, True
        super().send_frame(request_id, head, body)

    def count_tick(self) -> None:
        """Time counts in ticks, so that this process's pauses close no connection."""
        has_sent, self._has_sent_in_tick = self._has_sent_in_tick, False
        if not has_sent and (self.tasks or self._has_received_last):
            self.send_frame(0)
        self._idle_seconds += framing.TICK_SECONDS
        timeout_seconds = self._api.upload_timeout_seconds if self._input else IDLE_TIMEOUT_SECONDS
        if self._idle_seconds > (
            timeout_seconds if self.is_authenticated else UNAUTHENTICATED_TIMEOUT_SECONDS
        ):
            self.abort_connection()

    def close_connection(self, error: SplittuneError) -> None:
        self.send_frame(0, msgspec.msgpack.encode(ReplyHead(error=encode_error(error))))
        asyncio.get_running_loop().call_soon(self.abort_connection)
        self.is_authenticated = False
        self._input.clear()

    def abort_connection(self) -> None:
        self._api.connections.pop(self, None)
        for task in self.tasks.values():
            task.cancel()
        if self.transport:
            self.transport.abort()
        self.transport = None

    def _refuse_http_client(self) -> None:
        """Servers up to release 0.6.0 raise the error in this reply."""
        assert self.transport
        body = encode_message(encode_error(FrameError(framing.RELEASE_MISMATCH_MESSAGE)))
        self.transport.write(
            b"HTTP/1.0 422 Unprocessable\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
        )

    async def _answer_request(self, request_id: int, head: RequestHead, body: bytes) -> None:
        reply_head, reply = await self._api.answer_request(head, body)
        self.tasks.pop(request_id, None)
        self.send_frame(request_id, msgspec.msgpack.encode(reply_head), reply)


async def _bind_sockets(host: str, port: int) -> list[socket.socket]:
    """Return a listening socket for each of the host's addresses."""
    try:
        server = await asyncio.get_running_loop().create_server(
            asyncio.Protocol, host, port, start_serving=False
        )
        with contextlib.closing(server):
            listeners = [bound.dup() for bound in server.sockets]
        for listener in listeners:
            listener.setblocking(False)
            listener.listen(BACKLOG_CONNECTION_COUNT)
    except OSError as error:
        raise ConfigurationError(
            f"cannot listen on port {port} of {host}: {error.strerror}; change --address, or add --listen"
        ) from None
    return listeners


def _create_tls_context() -> tuple[ssl.SSLContext, bytes]:
    """Return a context with a new self-signed certificate, and the SHA-256 digest that shards pin."""
    certificate_pem, key_pem = create_authority()
    with tempfile.NamedTemporaryFile("w") as file:
        print(certificate_pem, key_pem, sep="", file=file, flush=True)
        context = create_server_context(file.name, file.name)
    return context, hashlib.sha256(ssl.PEM_cert_to_DER_cert(certificate_pem)).digest()
