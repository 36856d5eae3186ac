"""Reads the bodies of HTTP requests, within limits on their size and duration."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass, field

from aiohttp import web

from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.protocol.messages import MAX_SMALL_MESSAGE_BYTES, MessageType, decode_message
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.step.attempts import MIN_LINK_BYTES_PER_SECOND

MESSAGE_TIMEOUT_SECONDS = 20.0
MESSAGE_BUDGET_BYTES = 256 * 2**20
"""Limit on the bodies of requests in progress. Those of admitted steps are limited by admission instead."""
MAX_PHONE_MESSAGE_BYTES = MESSAGE_BUDGET_BYTES // 16
"""One phone's share of the budget. A phone without a request in progress may send a larger one."""
MAX_PHONE_REQUEST_COUNT = 16
MAX_ADDRESS_REQUEST_COUNT = 96
"""Of requests with the enrolment secret, which identifies no phone. It is below `MAX_PENDING_CALLS`."""


@dataclass(kw_only=True)
class RequestReader:
    _message_bytes: int = 0
    _body_sizes: dict[bytes | str | None, list[int]] = field(default_factory=dict)
    """Of the requests in progress, by phone ID or remote address."""

    @contextlib.asynccontextmanager
    async def receive_message(
        self, request: web.Request, phone_id: bytes, message_type: type[MessageType], payload_bytes: int = 0
    ) -> AsyncIterator[MessageType]:
        """Yield the request's message, whose size counts against `MESSAGE_BUDGET_BYTES` meanwhile."""
        byte_count = get_body_size(request, payload_bytes)
        own_bytes = sum(self._body_sizes.get(phone_id, ()))
        exceeds_share = own_bytes and own_bytes + byte_count > MAX_PHONE_MESSAGE_BYTES
        if exceeds_share or self._message_bytes + byte_count > MESSAGE_BUDGET_BYTES:
            raise build_retryable_refusal(RefusalCode.OVERLOADED, "too many uploads are in progress")
        self._message_bytes += byte_count
        try:
            with self._count_request(phone_id, byte_count, MAX_PHONE_REQUEST_COUNT):
                yield await read_message(request, message_type, payload_bytes)
        finally:
            self._message_bytes -= byte_count

    @contextlib.asynccontextmanager
    async def receive_anonymous_message(
        self, request: web.Request, message_type: type[MessageType]
    ) -> AsyncIterator[MessageType]:
        """Yield a small message. It counts only once it has arrived, since phones may share an address."""
        message = await read_message(request, message_type)
        with self._count_request(request.remote, 0, MAX_ADDRESS_REQUEST_COUNT):
            yield message

    @contextlib.contextmanager
    def _count_request(self, client: bytes | str | None, byte_count: int, max_count: int) -> Iterator[None]:
        sizes = self._body_sizes.setdefault(client, [])
        if len(sizes) >= max_count:
            raise build_retryable_refusal(
                RefusalCode.OVERLOADED, f"the client has {max_count} requests in progress"
            )
        sizes.append(byte_count)
        try:
            yield
        finally:
            sizes.remove(byte_count)
            if not sizes:
                del self._body_sizes[client]


async def read_message(
    request: web.Request, message_type: type[MessageType], payload_bytes: int = 0
) -> MessageType:
    """Without `payload_bytes`, the limits on connections also bound the memory of these bodies."""
    byte_count = get_body_size(request, payload_bytes)
    timeout_seconds = MESSAGE_TIMEOUT_SECONDS + byte_count / MIN_LINK_BYTES_PER_SECOND
    return decode_message(await read_body(request, byte_count, timeout_seconds), message_type)


def watch_connection(request: web.Request, is_proxied: bool) -> Callable[[], bool]:
    """Return a function that is false once the phone has closed the request's connection.

    An HTTP proxy closes its connections at will after a reply, so only an earlier close is the phone's.
    """
    transport = request.transport
    handler = asyncio.current_task()
    assert handler is not None
    return lambda: (is_proxied and handler.done()) or (transport is not None and not transport.is_closing())


def get_body_size(request: web.Request, payload_bytes: int) -> int:
    max_bytes = MAX_SMALL_MESSAGE_BYTES + payload_bytes
    if request.content_length is None:
        raise FrameError("the Content-Length header is required")
    if request.content_length > max_bytes:
        raise RefusalError(
            RefusalCode.TOO_LARGE, f"the body has {request.content_length} bytes; at most {max_bytes}"
        )
    return request.content_length


async def read_body(request: web.Request, byte_count: int, timeout_seconds: float) -> bytes:
    try:
        # A small body arrives with its head, and then needs no timer.
        async with contextlib.nullcontext() if request.content.is_eof() else asyncio.timeout(timeout_seconds):
            return await request.content.readexactly(byte_count)
    except (TimeoutError, OSError, asyncio.IncompleteReadError):
        raise build_retryable_refusal(
            RefusalCode.ATTEMPT_EXPIRED, "the body did not arrive in time"
        ) from None
