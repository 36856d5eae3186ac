"""Sends an operator's action to the first shard that answers."""

import contextlib
from collections.abc import Sequence

from splittune.errors import RefusalCode, RefusalError, ShardUnreachableError
from splittune.phone.client.transport import Connection, Link, create_client_context
from splittune.protocol.messages import (
    MAX_SMALL_MESSAGE_BYTES,
    PATH_PREFIX,
    AdminRequest,
    Message,
    encode_message,
)
from splittune.protocol.replies import decode_reply

TIMEOUT_SECONDS = 10.0


def send_admin_request(
    shard_urls: Sequence[str], authority_pem: str, admin_secret: str, request: AdminRequest
) -> None:
    """Every action is idempotent, so it may reach several shards."""
    ssl_context = create_client_context(authority_pem)
    failures = []
    for url in shard_urls:
        with contextlib.closing(Connection(url, ssl_context, Link(), TIMEOUT_SECONDS)) as connection:
            try:
                status, body = connection.post(
                    f"{PATH_PREFIX}/admin",
                    encode_message(request),
                    authorization=f"Bearer {admin_secret}",
                    timeout_seconds=TIMEOUT_SECONDS,
                    max_reply_bytes=MAX_SMALL_MESSAGE_BYTES,
                )
                decode_reply(status, body, Message)
                return
            except (ShardUnreachableError, RefusalError) as error:
                if isinstance(error, RefusalError) and error.code not in (
                    RefusalCode.STORE_UNAVAILABLE,
                    RefusalCode.OVERLOADED,
                ):
                    raise
                failures.append(f"{url}: {error}")
    raise ShardUnreachableError(
        f"no shard confirmed the action ({'; '.join(failures)}); name one with --shard-url"
    )
