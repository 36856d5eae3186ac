"""An aggregator's HTTPS interface."""

import asyncio
import contextlib
import hashlib
import hmac
import secrets
import ssl
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable

from aiohttp import web

from splittune.errors import ConfigurationError, FrameError, SplittuneError
from splittune.files import DECODE_ERRORS
from splittune.protocol import aggregation
from splittune.protocol.aggregation import AggregatorContact
from splittune.rpc.transport import ERROR_STATUS, encode_error
from splittune.rpc.watermark import LedgerPosition, decode_position, encode_position
from splittune.run.certificates import create_authority, create_server_context
from splittune.shard.api import listener

MAX_PENDING_BYTES = 2**30
"""The limit on the bodies of the requests that are being received, queued or answered."""
MIN_REQUEST_BYTES = 2**16
"""A smaller request counts as this large, which bounds their number too."""
RESERVED_BYTES = 2**28
"""The part of the limit that only such small requests may use, so that sums cannot displace renewals."""
MAX_BURST_CONNECTION_COUNT = 64
"""All shards connect to a new leader at once. Its followers depose it if the handshakes silence it."""

HandleRequest = Callable[
    [str, bytes, LedgerPosition | None, bool], Awaitable[tuple[bytes, LedgerPosition | None]]
]
"""Maps a request's path, body, watermark and whether a shard sent it to the reply's body and watermark."""


class AggregatorApi:
    """Authenticates and bounds requests, and encodes the errors of `handle_request`."""

    def __init__(self, handle_request: HandleRequest, upload_timeout_seconds: float) -> None:
        self._handle_request = handle_request
        self._upload_timeout_seconds = upload_timeout_seconds
        self._pending_bytes = 0
        self._authorization = secrets.token_bytes()

    @contextlib.asynccontextmanager
    async def serve_clients(
        self, host: str, port: int, listen_host: str | None, signing_key: bytes
    ) -> AsyncIterator[AggregatorContact]:
        """Listen with a new certificate and token, and yield the contact from which clients learn both."""
        application = web.Application()
        application.router.add_post("/{path:.*}", self._answer_request)
        context, certificate_digest = _create_tls_context()
        try:
            runner = await listener.start_listener(
                application,
                listen_host or host,
                port,
                context,
                grace_seconds=0.25,
                handler_cancellation=True,
                max_burst_count=MAX_BURST_CONNECTION_COUNT,
                read_bufsize=aggregation.READ_BUFFER_BYTES,
            )
        except ConfigurationError as error:
            raise ConfigurationError(f"{error}; change --address, or add --listen") from None
        limits_task = asyncio.create_task(listener.enforce_connection_limits(runner))
        try:
            contact = AggregatorContact(
                url=f"https://{f'[{host}]' if ':' in host else host}:{application[listener.PORT_KEY]}",
                certificate_digest=certificate_digest,
                access_token=secrets.token_bytes(),
            )
            self._authorization = aggregation.build_authorization(signing_key, contact).encode()
            yield contact
        finally:
            limits_task.cancel()
            await runner.cleanup()

    async def _answer_request(self, request: web.Request) -> web.Response:
        authorization = request.headers.get("Authorization", "").encode(errors="replace")
        if not hmac.compare_digest(authorization, self._authorization):
            response = web.Response(status=401, text="the Authorization header is not this aggregator's")
            response.force_close()
            return response
        listener.mark_authenticated(request, is_trusted=True)
        if request.content_length is None:
            return web.Response(status=411, text="the request needs a Content-Length header")
        byte_count = max(request.content_length, MIN_REQUEST_BYTES)
        if self._pending_bytes + byte_count > MAX_PENDING_BYTES - RESERVED_BYTES * (
            byte_count > MIN_REQUEST_BYTES
        ):
            return web.Response(status=429, text=f"requests of {self._pending_bytes} bytes are in progress")
        self._pending_bytes += byte_count
        try:
            try:
                async with asyncio.timeout(self._upload_timeout_seconds):
                    body = await request.content.read()
            except TimeoutError:
                detail = f"the body did not arrive within timeout_seconds={self._upload_timeout_seconds:g}"
                return web.Response(status=408, text=detail)
            reply, position = await self._handle_request(
                request.path, body, _read_position(request), aggregation.SHARD_HEADER in request.headers
            )
            return web.Response(body=reply, headers={aggregation.POSITION_HEADER: encode_position(position)})
        except SplittuneError as error:
            return web.Response(status=ERROR_STATUS, body=encode_error(error))
        finally:
            self._pending_bytes -= byte_count


def _read_position(request: web.Request) -> LedgerPosition | None:
    try:
        return decode_position(request.headers.get(aggregation.POSITION_HEADER, ""))
    except DECODE_ERRORS as error:
        raise FrameError(f"the {aggregation.POSITION_HEADER} header is malformed: {error}") from None


def _create_tls_context() -> tuple[ssl.SSLContext, bytes]:
    """Return a context with a new self-signed certificate, and the SHA-256 digest that shards pin."""
    certificate_pem, key_pem = create_authority()
    with tempfile.NamedTemporaryFile("w") as file:
        print(certificate_pem, key_pem, sep="", file=file, flush=True)
        context = create_server_context(file.name, file.name)
    return context, hashlib.sha256(ssl.PEM_cert_to_DER_cert(certificate_pem)).digest()
