"""A small request that any of several shards can answer."""

import concurrent.futures
import contextlib
import functools
import random
import time
from collections.abc import Sequence

from splittune.errors import CertificateError, RefusalCode, RefusalError, ShardUnreachableError
from splittune.phone.client.stopping import CallStoppedError, StopEvent
from splittune.phone.client.transport import CONNECT_TIMEOUT_SECONDS, Connection, Link, create_client_context
from splittune.phone.step.stop_timing import STOP_POLL_SECONDS
from splittune.protocol.messages import Message, MessageType, encode_message
from splittune.protocol.replies import decode_reply
from splittune.threads import start_thread

TIMEOUT_SECONDS = 30.0
REQUEST_TIMEOUT_SECONDS = 8.0
MAX_RETRY_DELAY_SECONDS = 4.0
HEDGE_DELAY_SECONDS = 1.0
"""Time without a reply after which the next shard is asked concurrently."""
MAX_REPLY_BYTES = 2**20
_FINAL_CODES = (RefusalCode.UNAUTHORIZED, RefusalCode.RUN_CLOSED, RefusalCode.LEDGER_ROLLBACK)


def send_hedged_request(
    urls: Sequence[str],
    authority_pem: str,
    link: Link,
    path: str,
    message: Message,
    reply_type: type[MessageType],
    *,
    token: str,
    stop_event: StopEvent | None = None,
    start_time: float | None = None,
) -> MessageType:
    """Ask the shards in turn until one answers. Raises the last error if none may within `TIMEOUT_SECONDS`.

    That time counts from `start_time`, if given. The requests overlap, because a slow proxy cannot be
    distinguished from an unreachable shard.
    """
    ssl_context = create_client_context(authority_pem)
    deadline = (start_time or time.monotonic()) + TIMEOUT_SECONDS

    def post_request(connection: Connection) -> MessageType:
        connection.tunnel_timeout_seconds = deadline - time.monotonic()
        with contextlib.closing(connection):
            status, body = connection.post(
                path,
                encode_message(message),
                authorization=f"Bearer {token}",
                timeout_seconds=min(REQUEST_TIMEOUT_SECONDS, deadline - time.monotonic()),
                max_reply_bytes=MAX_REPLY_BYTES,
            )
            reply = decode_reply(status, body, reply_type)
            connection.release_socket()
        return reply

    due_times = dict.fromkeys(urls, 0.0)
    """Of the URLs that have no open request."""
    requests: dict[concurrent.futures.Future[MessageType], Connection] = {}
    hedge_time, failure_count = 0.0, 0
    failure: Exception = ShardUnreachableError("no shard is listed")
    try:
        while True:
            next_time = max(hedge_time, min(due_times.values(), default=deadline))
            if not requests and next_time >= deadline:
                raise failure
            if link.unspent_bytes == 0 or (stop_event and stop_event.is_set()):
                raise CallStoppedError
            if next_time <= time.monotonic() and next_time < deadline:
                del due_times[url := min(due_times, key=due_times.__getitem__)]
                connection = Connection(url, ssl_context, link, CONNECT_TIMEOUT_SECONDS)
                # `abort` does not interrupt a name lookup or a proxy, which must not delay an exit.
                job = functools.partial(post_request, connection)
                requests[start_thread(job, "phone-request", is_daemon=True)] = connection
                hedge_time = time.monotonic() + HEDGE_DELAY_SECONDS
            if not requests:
                time.sleep(STOP_POLL_SECONDS)
            for future in concurrent.futures.wait(requests, STOP_POLL_SECONDS, "FIRST_COMPLETED").done:
                url = requests.pop(future).url
                try:
                    return future.result()
                except (RefusalError, ShardUnreachableError) as error:
                    if isinstance(error, RefusalError) and error.code in _FINAL_CODES:
                        raise
                    # After a foreign certificate, the user must sign in to the network first.
                    if not isinstance(error, CertificateError):
                        due_times[url] = time.monotonic() + getattr(error, "retry_after_seconds", 0.0)
                    delay_seconds = random.uniform(0.5, 1) * min(0.2 * failure_count, MAX_RETRY_DELAY_SECONDS)
                    hedge_time, failure = time.monotonic() + delay_seconds, error
                    failure_count += 1
    finally:
        for connection in requests.values():
            connection.abort()
