"""A phone's requests: its connections, their byte limits, and the detection of a silent shard."""

import asyncio
import functools
import math
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from http import HTTPStatus
from typing import Any, NoReturn

from splittune.codec.frames import get_max_frame_bytes
from splittune.errors import ByteLimitError, RefusalError, ShardUnreachableError
from splittune.futures import suppress_exception_log
from splittune.phone.client.byte_budget import MIN_REPLY_BYTES, ByteBudget
from splittune.phone.client.transport import CONNECT_TIMEOUT_SECONDS, Connection, HandshakeError, Link
from splittune.phone.history import FailureEvent, HistoryWriter, build_refusal_event
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.workers import Workers
from splittune.protocol.messages import (
    MAX_REPLY_BYTES_HEADER,
    MAX_SMALL_MESSAGE_BYTES,
    REPLY_TOO_LARGE_STATUS,
    Message,
    MessageType,
    Refusal,
    encode_message,
)
from splittune.protocol.replies import decode_reply
from splittune.protocol.runs import build_request_path

LIVENESS_INTERVAL_SECONDS = 2.0
"""Silence of a shard after which a pending request probes it."""
QUEUED_LIVENESS_FACTOR = 1.5
"""For `admit`, which a healthy shard often holds in its queue. A probe may cost a TLS handshake."""
PROBE_TIMEOUT_SECONDS = 4.0
"""It includes the TLS handshake. A probe on an open connection has only the connect timeout."""
PROBE_RESERVATION_TIMEOUT_SECONDS = 10.0
"""For a probe whose bytes are held by unanswered requests. A healthy shard queues `admit` no longer."""
LOST_REQUEST_FACTOR = 2
"""Liveness intervals after which a probe asks whether the shard has the request."""
MAX_LOST_REQUEST_INTERVAL_SECONDS = 32.0
WATCHED_TCP_TIMEOUT_SECONDS = 120
"""Probes detect a dead shard. The kernel cannot tell one from a link that queues the phone's own upload."""
REPLY_TIMEOUT_SECONDS = 1800.0
"""For a shard that keeps confirming that it has the request."""
HANDSHAKE_RETRY_SECONDS = 1.0
SMALL_REPLY_PATHS = ("ping", "extend", "update", "leave")


class ShardClient:
    """For the session's event loop only. Cancelling a request closes its connection."""

    def __init__(
        self, runtime: PhoneRuntime, link: Link, budget: ByteBudget, history: HistoryWriter, workers: Workers
    ) -> None:
        self.budget = budget
        self._run_id = runtime.bundle.run_id
        self._ssl_context = runtime.ssl_context
        self._link = link
        self._history = history
        self._workers = workers
        self._max_reply_bytes = (
            MAX_SMALL_MESSAGE_BYTES
            + get_max_frame_bytes(runtime.settings.samples.max_batch_token_count, runtime.spec.hidden_size)
            + get_max_frame_bytes(1, runtime.spec.phone_layout.value_count)
        )
        self._idle_connections: defaultdict[str, list[Connection]] = defaultdict(list)
        self._busy_connections: defaultdict[str, set[Connection]] = defaultdict(set)
        self._failure_counts: defaultdict[str, int] = defaultdict(int)
        self._reply_times: dict[str, float] = {}
        self._probes: dict[str, asyncio.Task[Message]] = {}
        """By URL, as are the four fields above."""

    async def send_request(
        self,
        url: str,
        path: str,
        message: Message | None,
        reply_type: type[MessageType],
        *,
        token: str,
        step_count: int | None = None,
        on_progress: Callable[[int], None] | None = None,
    ) -> MessageType:
        """Send one request, once. Raises RefusalError, ShardUnreachableError or ByteLimitError.

        `step_count` is that of `ByteBudget.reserve_bytes`. `on_progress` receives the count of unsent bytes.
        """
        body = b"" if message is None else encode_message(message)
        request_name = _parse_request_name(path)
        initial_failure_count = self._failure_counts[url]
        try:
            while True:
                try:
                    status, reply = await self._post_body(url, path, body, token, step_count, on_progress)
                    break
                except HandshakeError:
                    if request_name == "ping" or not self._is_transferring(url):
                        raise
                await asyncio.sleep(HANDSHAKE_RETRY_SECONDS)
            self._reply_times[url] = time.monotonic()
            if status == REPLY_TOO_LARGE_STATUS and self.budget.is_limited:
                raise ByteLimitError(f"the reply to `{request_name}` would exceed max_bytes")
            return decode_reply(status, reply, reply_type)
        except (ShardUnreachableError, asyncio.CancelledError) as error:
            self._failure_counts[url] += isinstance(error, ShardUnreachableError)
            # The first failure cancels the other requests to that shard, which got no reply either.
            if self._failure_counts[url] > initial_failure_count:
                self._history.record_event(FailureEvent(request=request_name, url=url))
            raise
        except RefusalError as refusal:
            self._history.record_event(build_refusal_event(request_name, refusal, len(body)))
            raise

    def close_connections(self, kept_url: str | None = None) -> None:
        """Close idle connections. A shard then ends the attempts that last used them."""
        for url in self._idle_connections.keys() - {kept_url}:
            for connection in self._idle_connections.pop(url):
                connection.close()
        for url in self._probes.keys() - {kept_url}:
            self._probes.pop(url).cancel()

    async def _post_body(
        self,
        url: str,
        path: str,
        body: bytes,
        token: str,
        step_count: int | None,
        on_progress: Callable[[int], None] | None,
    ) -> tuple[int, bytes]:
        request_name = _parse_request_name(path)
        is_probe = request_name == "ping"
        expected_reply_bytes = MIN_REPLY_BYTES if request_name in SMALL_REPLY_PATHS else self._max_reply_bytes
        idle_connections = self._idle_connections[url]
        if idle_connections:
            connection = idle_connections.pop()
        else:
            connection = Connection(url, self._ssl_context, self._link, CONNECT_TIMEOUT_SECONDS)
            connection.tcp_timeout_seconds = WATCHED_TCP_TIMEOUT_SECONDS
        try:
            async with asyncio.timeout(PROBE_RESERVATION_TIMEOUT_SECONDS if is_probe else None):
                reservation = await self.budget.reserve_bytes(
                    len(body),
                    expected_reply_bytes,
                    needs_handshake=not connection.is_open,
                    step_count=step_count,
                )
        except BaseException as error:
            self._idle_connections[url].append(connection)
            if not isinstance(error, TimeoutError):
                raise
            failure = ShardUnreachableError(f"{url} is silent, and max_bytes leaves no bytes for a probe")
            failure.is_timeout = True
            raise failure from None
        is_reply_limited = reservation.reply_bytes < expected_reply_bytes
        probe_timeout_seconds = CONNECT_TIMEOUT_SECONDS if connection.is_open else PROBE_TIMEOUT_SECONDS
        loop = asyncio.get_running_loop()
        post = functools.partial(
            connection.post,
            build_request_path(self._run_id, path),
            body,
            authorization=token and f"Bearer {token}",
            timeout_seconds=probe_timeout_seconds if is_probe else REPLY_TIMEOUT_SECONDS,
            max_reply_bytes=self._max_reply_bytes,
            max_total_bytes=reservation.total_bytes if self.budget.is_limited else sys.maxsize,
            headers={MAX_REPLY_BYTES_HEADER: str(reservation.reply_bytes)} if is_reply_limited else None,
            on_progress=on_progress and functools.partial(_call_in_loop, loop, on_progress),
        )
        start_bytes = connection.total_bytes
        exchange = self._workers.run_blocking(functools.partial(_capture_error, post))
        # The reservation lasts until the thread returns, also if this coroutine is cancelled.
        exchange.add_done_callback(
            lambda _: self.budget.release_bytes(reservation, connection.total_bytes - start_bytes)
        )
        try:
            await (
                asyncio.wait([exchange])
                if is_probe
                else self._watch_exchange(connection, path, token, exchange)
            )
            reply = exchange.result()
            if isinstance(reply, Exception):
                raise reply
        except BaseException:
            connection.abort()
            raise
        if path == "join" and reply[0] >= HTTPStatus.INTERNAL_SERVER_ERROR:
            # The URL may name several shards.
            connection.avoid_address()
        self.budget.record_exchange(len(body) + len(reply[1]), connection.total_bytes - start_bytes)
        self._idle_connections[url].append(connection)
        return reply

    async def _watch_exchange(
        self, connection: Connection, path: str, token: str, exchange: asyncio.Future[Any]
    ) -> None:
        """Await the reply, or raise once the shard is silent or does not have the request."""
        watchers: list[asyncio.Task[NoReturn]] = []
        self._busy_connections[connection.url].add(connection)
        try:
            # Neither watcher can act earlier, and most requests have ended by then.
            await asyncio.wait([exchange], timeout=LIVENESS_INTERVAL_SECONDS - connection.silent_seconds)
            if exchange.done():
                return
            watchers += [
                asyncio.create_task(self._detect_silent_shard(connection, path)),
                asyncio.create_task(self._detect_lost_request(connection, path, token)),
            ]
            done, _ = await asyncio.wait([exchange, *watchers], return_when=asyncio.FIRST_COMPLETED)
            if not exchange.done():
                done.pop().result()
        finally:
            self._busy_connections[connection.url].remove(connection)
            for watcher in watchers:
                suppress_exception_log(watcher)
                watcher.cancel()

    async def _detect_silent_shard(self, connection: Connection, path: str) -> NoReturn:
        """Raise the error of a probe. A paused process is silent, but TCP stays up."""
        interval_seconds = LIVENESS_INTERVAL_SECONDS * (QUEUED_LIVENESS_FACTOR if path == "admit" else 1)
        url = connection.url
        while True:
            reply_age_seconds = time.monotonic() - self._reply_times.get(url, -math.inf)
            silent_seconds = min(connection.silent_seconds, self._get_idle_seconds(url), reply_age_seconds)
            if silent_seconds < interval_seconds:
                await asyncio.sleep(interval_seconds - silent_seconds)
            else:
                await self._run_probe(url)

    async def _detect_lost_request(self, connection: Connection, path: str, token: str) -> NoReturn:
        """Raise once the shard says twice in a row that it is not handling the request.

        A proxy can lose one flow, or pass it to a paused shard, while probes get replies. A timeout would
        instead fail every pass that takes longer. The first denial may have overtaken the request or reply.
        """
        url = connection.url
        min_seconds = delay_seconds = LOST_REQUEST_FACTOR * LIVENESS_INTERVAL_SECONDS
        was_denied = False
        await asyncio.sleep(min_seconds - LIVENESS_INTERVAL_SECONDS)
        while True:
            while True:
                silent_seconds = min(connection.silent_seconds, self._get_idle_seconds(url))
                if silent_seconds < min_seconds:
                    was_denied, delay_seconds = False, min_seconds
                    await asyncio.sleep(min_seconds - silent_seconds)
                elif url in self._probes and not self._probes[url].done():
                    await self._run_probe(url)
                else:
                    break
            is_denied = await self._run_probe(url, f"ping?pending={path}", token)
            if is_denied and was_denied:
                raise ShardUnreachableError(f"`{path}` or its reply was lost on the way to {url}")
            was_denied = is_denied
            delay_seconds = (
                min_seconds if is_denied else min(2 * delay_seconds, MAX_LOST_REQUEST_INTERVAL_SECONDS)
            )
            await asyncio.sleep(delay_seconds)

    def _get_idle_seconds(self, url: str) -> float:
        """Return the time since any pending request to `url` transferred data. Probes do not count."""
        return min((connection.idle_seconds for connection in self._busy_connections[url]), default=math.inf)

    def _is_transferring(self, url: str) -> bool:
        """If so, probes and handshakes may time out in the link's queue, behind the phone's own data."""
        return self._get_idle_seconds(url) < LIVENESS_INTERVAL_SECONDS

    async def _run_probe(self, url: str, path: str = "ping", token: str = "") -> bool:
        """Return whether the shard refused it. All pending requests to a shard share one probe."""
        if url not in self._probes or self._probes[url].done():
            self._probes[url] = asyncio.create_task(self.send_request(url, path, None, Message, token=token))
            suppress_exception_log(self._probes[url])
        probe = self._probes[url]
        await asyncio.wait([probe])
        try:
            probe.result()
        except RefusalError:
            return True
        except ShardUnreachableError:
            if not self._is_transferring(url):
                raise
        return False


def convert_refusal(refusal: Refusal) -> RefusalError:
    """For a refusal inside a reply, of an admission or an update that the request included."""
    return RefusalError(refusal.code, refusal.detail, refusal.retry_after_milliseconds / 1000)


def _parse_request_name(path: str) -> str:
    return path.partition("?")[0].partition("/")[0]


def _capture_error(post: Callable[[], tuple[int, bytes]]) -> tuple[int, bytes] | Exception:
    """An aborted request may fail as the event loop stops, and asyncio would log a future's exception."""
    try:
        return post()
    except Exception as error:
        return error


def _call_in_loop(loop: asyncio.AbstractEventLoop, callback: Callable[[int], None], value: int) -> None:
    loop.call_soon_threadsafe(callback, value)
