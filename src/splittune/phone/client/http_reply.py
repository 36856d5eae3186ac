"""One HTTP/1.1 reply, parsed by h11 (journal/phone-http-parser.md)."""

import contextlib
from collections.abc import Callable

import h11

USER_AGENT = "splittune"
MAX_HEAD_BYTES = 65536
_RECEIVE_BYTES = 65536
_REQUEST = h11.Request(method="GET", target="/", headers=[("Host", "-")])
"""h11 parses a reply only after a request. Callers format their own, without its optional whitespace."""


class HttpReply:
    """Reads the head when constructed. An invalid or incomplete reply raises ConnectionError."""

    def __init__(self, receive: Callable[[int], bytes]) -> None:
        """`receive` is a socket's `recv`."""
        self._receive = receive
        self._parser = h11.Connection(h11.CLIENT, MAX_HEAD_BYTES)
        self._parser.send(_REQUEST)
        self._unread = b""
        self._is_complete = False
        while not isinstance(head := self._read_event(_RECEIVE_BYTES), h11.Response):
            pass  # An interim reply, such as 103 Early Hints.
        self.status = head.status_code
        self.reason = head.reason.decode("latin-1")
        self.headers = {name.decode(): value.decode("latin-1") for name, value in head.headers}
        """By lowercase name. Of a repeated field, the last value."""
        has_length = "content-length" in self.headers and "transfer-encoding" not in self.headers
        self.length = int(self.headers["content-length"]) if has_length else None

    def read_chunk(self, max_bytes: int) -> bytes:
        """Return the body's next 1 to `max_bytes` bytes, or none at its end."""
        while not (self._unread or self._is_complete):
            self._accept_event(self._read_event(min(max_bytes, _RECEIVE_BYTES)))
        chunk, self._unread = self._unread[:max_bytes], self._unread[max_bytes:]
        return chunk

    def read_body(self, max_bytes: int) -> bytes | None:
        """Return None if the body exceeds `max_bytes`."""
        chunks: list[bytes] = []
        byte_count = 0
        while max(byte_count, self.length or 0) <= max_bytes:
            if not (chunk := self.read_chunk(_RECEIVE_BYTES)):
                return b"".join(chunks)
            chunks.append(chunk)
            byte_count += len(chunk)
        return None

    def allows_reuse(self) -> bool:
        """Return whether exactly this reply has arrived, and the server keeps the connection. Never waits."""
        if not self._is_complete:
            with contextlib.suppress(h11.RemoteProtocolError):
                self._accept_event(self._parser.next_event())
        return self._parser.their_state is h11.DONE and not any(self._parser.trailing_data)

    def _accept_event(self, event: object) -> None:
        self._unread = bytes(event.data) if isinstance(event, h11.Data) else b""
        self._is_complete = isinstance(event, h11.EndOfMessage)

    def _read_event(self, receive_bytes: int) -> object:
        try:
            while (event := self._parser.next_event()) is h11.NEED_DATA:
                self._parser.receive_data(self._receive(receive_bytes))
        except h11.RemoteProtocolError as error:
            _, is_closed = self._parser.trailing_data
            cause = "the server closed the connection" if is_closed else f"invalid reply: {str(error)[:120]}"
            raise ConnectionError(cause) from error
        return event
