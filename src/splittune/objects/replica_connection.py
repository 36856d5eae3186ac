"""Either end of a TLS connection to a member of `splittune store` (journal/store-members.md).

A message is the sizes of its head and body, a MessagePack head, and the body. A connection has one request at
a time, so a large object delays no other, and a client withdraws a request by closing its connection.
"""

import asyncio
import struct
from typing import cast

MAX_HEAD_BYTES = 2**16
"""The first bytes of an HTTP message, which releases up to 0.6.0 send, would announce more."""
_SIZES = struct.Struct("<II")
_MAX_COPIED_BODY_BYTES = 2**15
_MAX_WRITE_BYTES = 2**21
"""A larger body is encrypted over several iterations of the event loop."""


class MessageConnection(asyncio.Protocol):
    def __init__(self) -> None:
        self.transport: asyncio.Transport | None = None
        """None once the connection is closed."""
        self.loop = asyncio.get_running_loop()
        self._start = b""
        self._body_parts: list[bytes] | None = None
        self._remaining_bytes = -1
        """Of the body, or -1 before the end of the head."""
        self._unsent_body = memoryview(b"")
        self._is_writing_paused = False

    def receive_head(self, head: bytes, body_size: int, is_body_complete: bool) -> bool:
        """Return whether to keep the body. Otherwise `receive_body` gets an empty one."""
        raise NotImplementedError

    def receive_body(self, body: bytes) -> None:
        raise NotImplementedError

    def refuse_protocol(self) -> None:
        """The other end has sent something that is no message, or two at a time."""
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self.transport, self._body_parts, self._unsent_body = None, None, memoryview(b"")

    def abort_connection(self) -> None:
        if transport := self.transport:
            self.transport = None
            transport.abort()

    def data_received(self, data: bytes) -> None:
        if not self.transport:
            return
        if self._remaining_bytes < 0:
            self._start = data = self._start + data
            if len(data) < _SIZES.size:
                return
            head_size, body_size = _SIZES.unpack_from(data)
            if head_size > MAX_HEAD_BYTES:
                self.refuse_protocol()
                return
            if len(data) < (end := _SIZES.size + head_size):
                return
            head, data = data[_SIZES.size : end], data[end:]
            self._start, self._remaining_bytes = b"", body_size
            self._body_parts = [] if self.receive_head(head, body_size, len(data) >= body_size) else None
        if len(data) > self._remaining_bytes:
            self.refuse_protocol()
            return
        self._remaining_bytes -= len(data)
        if self._body_parts is not None:
            self._body_parts.append(data)
        if not self._remaining_bytes and self.transport:
            body, self._body_parts, self._remaining_bytes = b"".join(self._body_parts or ()), None, -1
            self.receive_body(body)

    def send_message(self, head: bytes, body: bytes) -> None:
        if not self.transport or self.transport.is_closing():
            return
        start = _SIZES.pack(len(head), len(body)) + head
        if len(body) <= _MAX_COPIED_BODY_BYTES:
            self.transport.write(start + body)
        else:
            self._unsent_body = memoryview(body)
            self._send_body(start)

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self.loop.call_soon(self._send_body)

    def _send_body(self, *start: bytes) -> None:
        body = self._unsent_body
        if body and self.transport and not self.transport.is_closing():
            self._unsent_body = body[_MAX_WRITE_BYTES:] or memoryview(b"")
            self.transport.writelines([*start, body[:_MAX_WRITE_BYTES]])
            if self._unsent_body and not self._is_writing_paused:
                self.loop.call_soon(self._send_body)
