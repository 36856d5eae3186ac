"""One HTTPS request to one aggregator."""

import errno
import functools
import io

import aiohttp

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
from splittune.rpc.watermark import Watermark, decode_position, encode_position

ERROR_STATUS = 422
MAX_CONNECTION_COUNT = 256
"""To one aggregator. Each request in progress needs its own."""
_ERROR_TYPES: dict[str, type[SplittuneError]] = {
    error_type.__name__: error_type
    for error_type in (
        HistoryChangedError,
        *(NotLeaderError, ObjectLostError, StaleBlobError, StoreUnavailableError, LedgerRollbackError),
        *(DamagedWeightsError, RunNotFoundError, ConfigurationError, FrameError, SplittuneError),
    )
}
"""The classes that a reply preserves. Subclasses come first."""


class AggregatorGoneError(StoreUnavailableError):
    """The aggregator's host has answered that no process, or another one, listens on its port."""


class Transport:
    """Use it on one event loop. After StoreUnavailableError, a request's outcome is unknown."""

    def __init__(self, signing_key: bytes, watermark: Watermark, *, is_shard: bool = False) -> None:
        self.watermark = watermark
        self._sender_headers = {aggregation.SHARD_HEADER: "1"} if is_shard else {}
        self._signing_key = signing_key
        self._session: aiohttp.ClientSession | None = None

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()
            self._session = None

    async def call_method(
        self, contact: AggregatorContact, method: Method[Request, Reply], request: Request
    ) -> Reply:
        body = await self.send_request(contact, method.path, aggregation.encode_message(request))
        return aggregation.decode_message(body, method.reply_type)

    async def send_request(
        self,
        contact: AggregatorContact,
        path: str,
        body: bytes,
        *,
        silence_seconds: float | None = None,
        exchanges_watermarks: bool = True,
    ) -> bytes:
        """Return the reply's body. Without `silence_seconds`, the caller must limit the wait.

        An aggregator that may have another store gets no watermark.
        """
        if not contact.url.startswith("https://"):
            # aiohttp would ignore the fingerprint, and send the token and the sums unencrypted.
            raise StoreUnavailableError(
                f"an aggregator's url is {contact.url!r}; it must start with https://"
            )
        if self._session is None:
            connector = aiohttp.TCPConnector(limit=0, limit_per_host=MAX_CONNECTION_COUNT)
            self._session = aiohttp.ClientSession(
                connector=connector, read_bufsize=aggregation.READ_BUFFER_BYTES
            )
        position = self.watermark.position if exchanges_watermarks else None
        history_number = self.watermark.history_number
        try:
            async with self._session.post(
                contact.url + path,
                data=io.BytesIO(body) if len(body) > 2**16 else body,
                headers={
                    "Authorization": aggregation.build_authorization(self._signing_key, contact),
                    aggregation.POSITION_HEADER: encode_position(position),
                    **self._sender_headers,
                },
                ssl=_get_fingerprint(contact.certificate_digest),
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(sock_connect=silence_seconds, sock_read=silence_seconds),
            ) as response:
                reply = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            detail = str(error) or type(error).__name__
            error_type = AggregatorGoneError if _is_process_gone(error) else StoreUnavailableError
            raise error_type(f"the aggregator at {contact.url} is unreachable: {detail}") from None
        if response.status == ERROR_STATUS:
            if not isinstance(reply_error := _decode_error(reply), HistoryChangedError):
                raise reply_error
            if history_number == self.watermark.history_number:
                self.watermark.forget_history()
            raise NotLeaderError(str(reply_error))
        if not response.ok:
            detail = reply.decode(errors="replace")
            raise StoreUnavailableError(
                f"the aggregator at {contact.url} answered {response.status}: {detail}"
            )
        if exchanges_watermarks and history_number == self.watermark.history_number:
            self.watermark.record_position(decode_position(response.headers[aggregation.POSITION_HEADER]))
        return reply


def encode_error(error: SplittuneError) -> bytes:
    """Return the body of a reply with `ERROR_STATUS`."""
    if isinstance(error, RefusalError):
        return aggregation.encode_message(ErrorReply("", error.detail, error.code))
    name = next(name for name, error_type in _ERROR_TYPES.items() if isinstance(error, error_type))
    return aggregation.encode_message(ErrorReply(name, str(error)))


def _decode_error(body: bytes) -> SplittuneError:
    reply = aggregation.decode_message(body, ErrorReply)
    if reply.refusal_code is not None:
        return RefusalError(reply.refusal_code, reply.message)
    return _ERROR_TYPES.get(reply.type_name, SplittuneError)(reply.message)


def _is_process_gone(error: Exception) -> bool:
    is_refused = isinstance(error, OSError) and error.errno == errno.ECONNREFUSED
    return is_refused or isinstance(error, aiohttp.ServerFingerprintMismatch)


@functools.lru_cache(maxsize=256)
def _get_fingerprint(certificate_digest: bytes) -> aiohttp.Fingerprint:
    """aiohttp reuses a connection only for the same instance."""
    return aiohttp.Fingerprint(certificate_digest)
