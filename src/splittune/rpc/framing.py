"""The frames in which one TLS connection carries concurrent requests (journal/multiplexed-requests.md).

A client first sends `build_preamble`. Each frame then has a request's ID, a MessagePack head and a body.
An empty head cancels that request if a client sends it, and is a heartbeat if a server does.
"""

import asyncio
import hmac
import struct

import msgspec

from splittune.errors import FrameError, SplittuneError
from splittune.files import DECODE_ERRORS
from splittune.protocol.aggregation import AggregatorContact, ErrorReply
from splittune.rpc.watermark import LedgerPosition

PROTOCOL_NAME = b"splittune-aggregator/4\n"
TICK_SECONDS = 0.125
"""A server that owes a reply sends a frame at least every second tick."""
MAX_FRAME_BYTES = 2**30
"""The first bytes of an HTTP response would announce more."""
MAX_COPIED_BODY_BYTES = 2**14
RELEASE_MISMATCH_MESSAGE = "the aggregator has another protocol; all servers need the same release"
FRAME_PREFIX = struct.Struct("<IIQ")
"""The sizes of the body and of the head, and the request's ID."""


class RequestHead(msgspec.Struct, array_like=True, frozen=True, gc=False):
    path: str
    position: LedgerPosition | None
    """The sender's watermark."""
    is_from_shard: bool


class ReplyHead(msgspec.Struct, array_like=True, frozen=True, gc=False):
    position: LedgerPosition | None = None
    error: ErrorReply | None = None


def build_preamble(signing_key: bytes, contact: AggregatorContact) -> bytes:
    """Its token takes both the deployment's key and access to the store."""
    return PROTOCOL_NAME + hmac.digest(signing_key, b"aggregator" + contact.access_token, "sha256")


class FrameProtocol(asyncio.Protocol):
    """The frames of one iteration of the event loop share one system call."""

    def __init__(self) -> None:
        self.transport: asyncio.Transport | None = None
        self._input = bytearray()
        self._output: list[bytes] = []

    def receive_frame(self, request_id: int, head: bytearray, body: bytes) -> None:
        raise NotImplementedError

    def close_connection(self, error: SplittuneError) -> None:
        raise NotImplementedError

    def data_received(self, data: bytes) -> None:
        buffer = self._input
        buffer += data
        while len(buffer) >= FRAME_PREFIX.size and self.transport:
            body_size, head_size, request_id = FRAME_PREFIX.unpack_from(buffer)
            body_start = FRAME_PREFIX.size + head_size
            if (end := body_start + body_size) > MAX_FRAME_BYTES:
                self.close_connection(FrameError(RELEASE_MISMATCH_MESSAGE))
                return
            if len(buffer) < end:
                return
            head, body = buffer[FRAME_PREFIX.size : body_start], bytes(memoryview(buffer)[body_start:end])
            del buffer[:end]
            try:
                self.receive_frame(request_id, head, body)
            except DECODE_ERRORS as error:
                self.close_connection(FrameError(f"the head of frame {request_id} is malformed: {error}"))

    def send_frame(self, request_id: int, head: bytes = b"", body: bytes = b"") -> None:
        if not self._output:
            asyncio.get_running_loop().call_soon(self._flush_output)
        start = FRAME_PREFIX.pack(len(body), len(head), request_id) + head
        self._output += (start, body) if len(body) > MAX_COPIED_BODY_BYTES else (start + body,)

    def _flush_output(self) -> None:
        output, self._output = self._output, []
        if output and self.transport and not self.transport.is_closing():
            self.transport.writelines(output)
