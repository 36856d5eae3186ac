"""Requests to one aggregator at a time, with the exchange of watermarks."""

import asyncio
import functools
import math

import msgspec

from splittune.errors import (
    ConfigurationError,
    FrameError,
    HistoryChangedError,
    LedgerRollbackError,
    NotLeaderError,
    ObjectLostError,
    RefusalError,
    RunNotFoundError,
    SplittuneError,
    StaleBlobError,
    StoreUnavailableError,
)
from splittune.ledger.vectors import DamagedWeightsError
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact, ErrorReply, Method, Reply, Request
from splittune.rpc.connection import ClientConnection
from splittune.rpc.framing import RequestHead, build_preamble
from splittune.rpc.watermark import Watermark

SILENCE_TIMEOUT_SECONDS = 2.0
"""A lost connection is replaced before a shard's view expires."""
_CHANNEL_INDICES = {
    aggregation.COMMIT_PATH: 1,
    aggregation.VERSION_PATH: 2,
    aggregation.READ_BLOBS.path: 3,
    aggregation.WRITE_BLOBS.path: 3,
}
"""Each channel has its own connection, so that vectors delay neither renewals nor receipts."""
_ERROR_TYPES: dict[str, type[SplittuneError]] = {
    error_type.__name__: error_type
    for error_type in (
        HistoryChangedError,
        *(NotLeaderError, ObjectLostError, StaleBlobError, StoreUnavailableError, LedgerRollbackError),
        *(DamagedWeightsError, RunNotFoundError, ConfigurationError, FrameError, SplittuneError),
    )
}
"""The classes that a reply preserves. Subclasses come first."""


class Transport:
    """Use it on one event loop. After StoreUnavailableError, a request's outcome is unknown."""

    def __init__(
        self,
        signing_key: bytes,
        watermark: Watermark,
        *,
        is_shard: bool = False,
        silence_timeout_seconds: float = SILENCE_TIMEOUT_SECONDS,
    ) -> None:
        self.watermark = watermark
        self._is_shard = is_shard
        self._signing_key = signing_key
        self._silence_timeout_seconds = silence_timeout_seconds
        self._connections: dict[tuple[AggregatorContact, int], ClientConnection] = {}

    async def close(self) -> None:
        connections = list(self._connections.values())
        for connection in connections:
            connection.close_connection(StoreUnavailableError("the aggregators' client is closed"))
        if connections:
            await asyncio.wait([connection.connect_task for connection in connections])

    def get_silent_seconds(self, contact: AggregatorContact, path: str) -> float:
        """Return for how long requests to `path` have had neither a reply nor a heartbeat."""
        connection = self._connections.get((contact, _CHANNEL_INDICES.get(path, 0)))
        return connection.silent_seconds if connection else 0.0

    def get_receive_time(self, contact: AggregatorContact) -> float:
        """Return the event loop's time of the last reply or heartbeat on the connection for renewals."""
        connection = self._connections.get((contact, 0))
        return connection.receive_time if connection else -math.inf

    async def call_method(
        self, contact: AggregatorContact, method: Method[Request, Reply], request: Request
    ) -> Reply:
        body = await self.send_request(contact, method.path, aggregation.encode_message(request))
        return aggregation.decode_message(body, method.reply_type)

    async def send_request(
        self, contact: AggregatorContact, path: str, body: bytes, *, exchanges_watermarks: bool = True
    ) -> bytes:
        """Return the reply's body. It waits for as long as the aggregator sends heartbeats.

        An aggregator that may have another store gets no watermark.
        """
        key = contact, _CHANNEL_INDICES.get(path, 0)
        if (connection := self._connections.get(key)) is None:
            preamble, on_close = (
                build_preamble(self._signing_key, contact),
                functools.partial(self._connections.pop, key),
            )
            connection = ClientConnection(contact, preamble, self._silence_timeout_seconds, on_close)
            self._connections[key] = connection
        history_number = self.watermark.history_number
        request_head = RequestHead(
            path, self.watermark.position if exchanges_watermarks else None, self._is_shard
        )
        head, reply = await connection.send_request(msgspec.msgpack.encode(request_head), body)
        is_same_history = history_number == self.watermark.history_number
        if head.error:
            if not isinstance(error := _decode_error(head.error), HistoryChangedError):
                raise error
            if is_same_history:
                self.watermark.forget_history()
            raise NotLeaderError(str(error))
        if exchanges_watermarks and is_same_history:
            self.watermark.record_position(head.position)
        return reply


def encode_error(error: SplittuneError) -> ErrorReply:
    if isinstance(error, RefusalError):
        return ErrorReply("", error.detail, error.code)
    name = next(name for name, error_type in _ERROR_TYPES.items() if isinstance(error, error_type))
    return ErrorReply(name, str(error))


def _decode_error(reply: ErrorReply) -> SplittuneError:
    if reply.refusal_code is not None:
        return RefusalError(reply.refusal_code, reply.message)
    return _ERROR_TYPES.get(reply.type_name, SplittuneError)(reply.message)
