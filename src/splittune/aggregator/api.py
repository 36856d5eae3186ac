"""The HTTPS interface through which shards submit sums and receive versions."""

import asyncio
import contextlib
import hashlib
import hmac
import secrets
import ssl
import tempfile
from collections.abc import AsyncIterator, Callable, Mapping

from aiohttp import web
from aiohttp.typedefs import Handler

from splittune.aggregator.combiner import CommitCombiner
from splittune.aggregator.version_feed import VersionFeed
from splittune.errors import ConfigurationError, FrameError, LedgerRollbackError, StoreUnavailableError
from splittune.protocol import aggregation
from splittune.run.certificates import create_authority, create_server_context
from splittune.shard.api import listener
from splittune.store.records import AggregatorLease, Stream
from splittune.store.submissions import RunConstants, Submission, require_valid_submission

MAX_PENDING_BYTES = 2**30
"""The limit on the submissions that are being received, queued or committed."""


class AggregatorApi:
    def __init__(
        self,
        run: RunConstants,
        combiner: CommitCombiner,
        feeds: Mapping[Stream, VersionFeed],
        has_store_contact: Callable[[], bool],
        upload_timeout_seconds: float,
    ) -> None:
        self._upload_timeout_seconds = upload_timeout_seconds
        self.pending_bytes = 0
        self._run = run
        self._combiner = combiner
        self._feeds = feeds
        self._has_store_contact = has_store_contact
        self._authorization = secrets.token_bytes()

    @contextlib.asynccontextmanager
    async def serve_shards(
        self, host: str, port: int, listen_host: str | None, signing_key: bytes
    ) -> AsyncIterator[AggregatorLease]:
        """Listen with a new certificate and token, and yield the lease from which shards learn both."""
        application = web.Application(middlewares=[self._guard_request])
        application.router.add_post(aggregation.COMMIT_PATH, self._handle_commit)
        application.router.add_post(aggregation.VERSION_PATH, self._handle_version)
        application.router.add_post(aggregation.HEALTH_PATH, self._handle_health)
        context, certificate_digest = _create_tls_context()
        try:
            runner = await listener.start_listener(
                application,
                listen_host or host,
                port,
                context,
                grace_seconds=0.25,
                handler_cancellation=True,
                read_bufsize=aggregation.READ_BUFFER_BYTES,
            )
        except ConfigurationError as error:
            raise ConfigurationError(f"{error}; change --address, or add --listen") from None
        limits_task = asyncio.create_task(listener.enforce_connection_limits(runner))
        try:
            lease = AggregatorLease(
                url=f"https://{f'[{host}]' if ':' in host else host}:{application[listener.PORT_KEY]}",
                certificate_digest=certificate_digest,
                access_token=secrets.token_hex(),
            )
            self._authorization = aggregation.build_authorization(signing_key, lease).encode()
            yield lease
        finally:
            limits_task.cancel()
            await runner.cleanup()

    @web.middleware
    async def _guard_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        authorization = request.headers.get("Authorization", "").encode(errors="replace")
        if not hmac.compare_digest(authorization, self._authorization):
            response = web.Response(status=401, text="the Authorization header is not this aggregator's")
            response.force_close()
            return response
        listener.mark_authenticated(request)
        try:
            if not self._has_store_contact():
                raise StoreUnavailableError("the aggregator has no contact with the store")
            return await handler(request)
        except FrameError as error:
            return web.Response(status=400, text=str(error))
        except LedgerRollbackError as error:
            return web.Response(status=409, text=str(error))
        except StoreUnavailableError as error:
            return web.Response(status=503, text=str(error))

    async def _handle_commit(self, request: web.Request) -> web.Response:
        byte_count = request.content_length
        if byte_count is None:
            raise FrameError("a submission needs a Content-Length header")
        if self.pending_bytes + byte_count > MAX_PENDING_BYTES:
            return web.Response(status=429, text=f"{self.pending_bytes} bytes await their commit")
        self.pending_bytes += byte_count
        try:
            async with asyncio.timeout(self._upload_timeout_seconds):
                submission = aggregation.decode_message(await request.content.read(), Submission)
            require_valid_submission(self._run, submission)
            outcomes = await self._combiner.commit_submission(submission)
        except TimeoutError:
            detail = f"the submission did not arrive within timeout_seconds={self._upload_timeout_seconds:g}"
            return web.Response(status=408, text=detail)
        finally:
            self.pending_bytes -= byte_count
        return web.Response(body=aggregation.encode_outcomes(outcomes))

    async def _handle_version(self, request: web.Request) -> web.Response:
        message = aggregation.decode_message(await request.read(), aggregation.VersionRequest)
        body = await self._feeds[message.stream].wait_for_descendant(message)
        return web.Response(status=200 if body else 204, body=body)

    async def _handle_health(self, request: web.Request) -> web.Response:
        return web.Response(status=204)


def _create_tls_context() -> tuple[ssl.SSLContext, bytes]:
    """Return a context with a new self-signed certificate, and the SHA-256 digest that shards pin."""
    certificate_pem, key_pem = create_authority()
    with tempfile.NamedTemporaryFile("w") as file:
        print(certificate_pem, key_pem, sep="", file=file, flush=True)
        context = create_server_context(file.name, file.name)
    return context, hashlib.sha256(ssl.PEM_cert_to_DER_cert(certificate_pem)).digest()
