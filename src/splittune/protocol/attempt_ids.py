"""Attempt IDs that prove which step or update a phone has offered. Servers lack the key."""

import hmac
import secrets

import msgspec

from splittune.protocol.messages import ATTEMPT_ID_BYTES

_NONCE_BYTES = ATTEMPT_ID_BYTES // 2


def create_attempt_id(key: bytes, *fields: int | bytes, nonce: bytes | None = None) -> bytes:
    """Return a nonce, then a MAC of it and `fields`.

    A step's fields are its index, epoch index, batch ID, sample count and token count. A phone update's are
    its first step's index, its token count and its version number.
    """
    nonce = nonce or secrets.token_bytes(_NONCE_BYTES)
    return (nonce + hmac.digest(key, msgspec.msgpack.encode([nonce, *fields]), "sha256"))[:ATTEMPT_ID_BYTES]


def is_valid_attempt_id(attempt_id: bytes, key: bytes, *fields: int | bytes) -> bool:
    return attempt_id == create_attempt_id(key, *fields, nonce=attempt_id[:_NONCE_BYTES])
