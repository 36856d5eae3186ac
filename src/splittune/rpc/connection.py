"""A client's connection to one aggregator."""

import asyncio
import errno
import functools
import hashlib
import itertools
import math
import ssl
import urllib.parse
from collections.abc import Callable

import msgspec

from splittune.errors import SplittuneError, StoreUnavailableError
from splittune.protocol.aggregation import AggregatorContact
from splittune.rpc.framing import TICK_SECONDS, FrameProtocol, ReplyHead

CONNECT_TIMEOUT_RATIO = 2
"""To the timeout for silence. An abandoned handshake wastes the time of a server that is already slow."""

_decode_head = msgspec.msgpack.Decoder(ReplyHead).decode


class AggregatorGoneError(StoreUnavailableError):
    """The aggregator's host has answered that no process, or another one, listens on its port."""


class ClientConnection(FrameProtocol):
    """It connects at once. No request's timeout or cancellation closes it: only the server's silence does."""

    def __init__(
        self,
        contact: AggregatorContact,
        preamble: bytes,
        timeout_seconds: float,
        on_close: Callable[[], object],
    ) -> None:
        super().__init__()
        self.silent_seconds = 0.0
        """For how long the server has owed a frame. It counts ticks, so this process's pauses do not add."""
        self.receive_time = -math.inf
        """On the event loop's clock."""
        self._contact = contact
        self._timeout_seconds = timeout_seconds
        self._on_close = on_close
        self._request_ids = itertools.count(1)
        self._replies: dict[int, asyncio.Future[tuple[ReplyHead, bytes]]] = {}
        self._unsent_requests: dict[int, tuple[bytes, bytes]] = {}
        self._is_writable = self._is_closed = self._has_sent_last = False
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self.connect_task = asyncio.create_task(self._connect(preamble))

    async def send_request(self, head: bytes, body: bytes) -> tuple[ReplyHead, bytes]:
        """Cancelling it cancels the server's handler."""
        request_id = next(self._request_ids)
        future = self._replies[request_id] = self._loop.create_future()
        self._has_sent_last = True
        self._timer = self._timer or self._loop.call_later(TICK_SECONDS, self._count_silence)
        if self._is_writable:
            self.send_frame(request_id, head, body)
        else:
            self._unsent_requests[request_id] = head, body
        try:
            return await future
        finally:
            if self._replies.pop(request_id, None) and not self._unsent_requests.pop(request_id, None):
                self.send_frame(request_id)

    def data_received(self, data: bytes) -> None:
        self.silent_seconds, self.receive_time, self._has_sent_last = 0.0, self._loop.time(), False
        super().data_received(data)

    def receive_frame(self, request_id: int, head: bytearray, body: bytes) -> None:
        if head:
            reply_head = _decode_head(head)
            if not request_id and reply_head.error:
                self.close_connection(self._build_error(reply_head.error.message))
            elif (future := self._replies.pop(request_id, None)) and not future.done():
                future.set_result((reply_head, body))

    def pause_writing(self) -> None:
        self._is_writable = False

    def resume_writing(self) -> None:
        self._is_writable = True
        for request_id, request in self._unsent_requests.items():
            self.send_frame(request_id, *request)
        self._unsent_requests.clear()

    def connection_lost(self, error: Exception | None) -> None:
        self.close_connection(self._build_error(error or "it has closed the connection"))

    def close_connection(self, error: SplittuneError) -> None:
        """The requests in progress raise `error`."""
        if self._is_closed:
            return
        self._is_closed, self._is_writable = True, False
        self._on_close()
        self.connect_task.cancel()
        if self.transport:
            self.transport.abort()
        replies, self._replies, self.transport = self._replies, {}, None
        for future in replies.values():
            if not future.done():
                future.set_exception(type(error)(*error.args))

    async def _connect(self, preamble: bytes) -> None:
        try:
            url = urllib.parse.urlsplit(self._contact.url)
            if url.scheme != "https":
                raise ValueError("its url must start with https://")
            transport, _ = await self._loop.create_connection(
                lambda: self, url.hostname or "", url.port or 443, ssl=_create_tls_context()
            )
        except (OSError, ValueError) as error:
            is_refused = getattr(error, "errno", None) == errno.ECONNREFUSED
            self.close_connection(self._build_error(error, is_gone=is_refused))
            return
        self.transport, self.silent_seconds = transport, 0.0
        certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
        if hashlib.sha256(certificate).digest() != self._contact.certificate_digest:
            self.close_connection(self._build_error("it has another certificate", is_gone=True))
            return
        self.transport.write(preamble)
        self.resume_writing()

    def _count_silence(self) -> None:
        self._timer = None
        if self._is_closed or not (self._replies or self._has_sent_last):
            return
        self.silent_seconds += TICK_SECONDS
        if self.silent_seconds > self._timeout_seconds * (1 if self.transport else CONNECT_TIMEOUT_RATIO):
            self.close_connection(self._build_error(f"it was silent for {self.silent_seconds:.1f} s"))
            return
        self._timer = self._loop.call_later(TICK_SECONDS, self._count_silence)

    def _build_error(self, cause: object, *, is_gone: bool = False) -> StoreUnavailableError:
        detail = str(cause) or type(cause).__name__
        error_type = AggregatorGoneError if is_gone else StoreUnavailableError
        return error_type(f"the aggregator at {self._contact.url} is unreachable: {detail}")


@functools.cache
def _create_tls_context() -> ssl.SSLContext:
    """The caller compares the certificate's digest, and sends nothing before."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context
