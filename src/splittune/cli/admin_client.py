"""Sends an operator's action to the first shard that answers."""

import contextlib
import ssl
from collections.abc import Sequence

from msgspec.structs import replace

from splittune.errors import RefusalCode, RefusalError, ShardUnreachableError
from splittune.ledger.ordering import CommandOrder, send_in_order
from splittune.phone.client.transport import Connection, Link, create_client_context
from splittune.protocol.messages import (
    MAX_SMALL_MESSAGE_BYTES,
    PATH_PREFIX,
    AdminReply,
    AdminRequest,
    encode_message,
)
from splittune.protocol.replies import decode_reply

TIMEOUT_SECONDS = 10.0


def send_admin_request(
    shard_urls: Sequence[str], authority_pem: str, admin_secret: str, request: AdminRequest
) -> None:
    """The ledger applies the action once, also if it reaches several shards, and never after a later one."""
    remaining_urls, ssl_context = list(shard_urls), create_client_context(authority_pem)

    def send_command(order: CommandOrder) -> bytes:
        ordered = replace(request, command_id=order.command_id, previous_command_id=order.previous_id)
        return _send_to_first_shard(remaining_urls, ssl_context, admin_secret, ordered).last_command_id

    send_in_order(send_command, request.command_id)


def _send_to_first_shard(
    shard_urls: list[str], ssl_context: ssl.SSLContext, admin_secret: str, request: AdminRequest
) -> AdminReply:
    """Remove the shards that fail from `shard_urls`."""
    failures = []
    for url in shard_urls.copy():
        with contextlib.closing(Connection(url, ssl_context, Link(), TIMEOUT_SECONDS)) as connection:
            try:
                status, body = connection.post(
                    f"{PATH_PREFIX}/admin",
                    encode_message(request),
                    authorization=f"Bearer {admin_secret}",
                    timeout_seconds=TIMEOUT_SECONDS,
                    max_reply_bytes=MAX_SMALL_MESSAGE_BYTES,
                )
                return decode_reply(status, body, AdminReply)
            except (ShardUnreachableError, RefusalError) as error:
                if isinstance(error, RefusalError) and error.code not in (
                    RefusalCode.STORE_UNAVAILABLE,
                    RefusalCode.OVERLOADED,
                ):
                    raise
                failures.append(f"{url}: {error}")
                shard_urls.remove(url)
    raise ShardUnreachableError(
        f"no shard confirmed the action ({'; '.join(failures)}); name one with --shard-url"
    )
