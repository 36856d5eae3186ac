"""Decoding of a shard's HTTP replies."""

from splittune.errors import FrameError, RefusalError, ShardUnreachableError
from splittune.protocol.messages import PROTOCOL_VERSION, MessageType, Refusal, decode_message


def decode_reply(status: int, body: bytes, reply_type: type[MessageType]) -> MessageType:
    """Return the reply, or raise its refusal. A reply outside the protocol has an unknown outcome."""
    try:
        if status == 200:
            return decode_message(body, reply_type)
        refusal = decode_message(body, Refusal)
    except FrameError as error:
        hint = f"; a shard without wire protocol {PROTOCOL_VERSION} must be upgraded" if status == 404 else ""
        raise ShardUnreachableError(f"HTTP status {status} with a {error}{hint}") from None
    raise RefusalError(refusal.code, refusal.detail, refusal.retry_after_milliseconds / 1000)
