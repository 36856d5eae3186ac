"""Single-use enrolment tokens, which an operator's back end signs without contacting the run."""

import secrets
import time
from collections.abc import Iterable
from pathlib import Path

from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from splittune.errors import ConfigurationError, RefusalCode, RefusalError
from splittune.files import read_text_file

TOKEN_ID_BYTES = 16
EXPIRY_BYTES = 8
MAX_LIFETIME_SECONDS = 2**32


def create_token_key() -> tuple[bytes, bytes]:
    """Return a private key as PEM, and its raw public key."""
    key = Ed25519PrivateKey.generate()
    pem = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return pem, key.public_key().public_bytes_raw()


def issue_enrolment_token(
    key_path: str | Path, token_id: bytes | None = None, *, lifetime_seconds: float = 86_400
) -> str:
    """Return a token. All tokens with the same `token_id`, which is random by default, enrol one phone."""
    if token_id is None:
        token_id = secrets.token_bytes(TOKEN_ID_BYTES)
    if not isinstance(token_id, bytes) or len(token_id) != TOKEN_ID_BYTES:
        raise ConfigurationError(f"token_id is {token_id!r}; it must be {TOKEN_ID_BYTES} bytes")
    if not 0 <= lifetime_seconds <= MAX_LIFETIME_SECONDS:
        raise ConfigurationError(
            f"lifetime_seconds is {lifetime_seconds}; it must be between 0 and {MAX_LIFETIME_SECONDS}"
        )
    content = token_id + int(time.time() + lifetime_seconds).to_bytes(EXPIRY_BYTES)
    return (content + _read_token_key(Path(key_path)).sign(content)).hex()


def verify_enrolment_token(token: str | None, public_keys: Iterable[bytes], now: float) -> bytes:
    """Return the token's ID, or raise RefusalError. `now` is a Unix time."""
    if not token:
        raise RefusalError(RefusalCode.UNAUTHORIZED, "this run enrols a phone only with an enrolment_token")
    try:
        data = bytes.fromhex(token)
    except ValueError:
        data = b""
    content = data[: TOKEN_ID_BYTES + EXPIRY_BYTES]
    if not any(_is_signed(content, data[len(content) :], key) for key in public_keys):
        raise RefusalError(
            RefusalCode.UNAUTHORIZED, "enrolment_token is not signed with a current token key of this run"
        )
    if now >= int.from_bytes(content[TOKEN_ID_BYTES:]):
        raise RefusalError(RefusalCode.UNAUTHORIZED, "enrolment_token has expired; request a new one")
    return content[:TOKEN_ID_BYTES]


def read_public_key(key_path: Path) -> bytes:
    return _read_token_key(key_path).public_key().public_bytes_raw()


def _read_token_key(path: Path) -> Ed25519PrivateKey:
    pem = read_text_file(path).encode()
    try:
        key = serialization.load_pem_private_key(pem, password=None)
    except (ValueError, TypeError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, Ed25519PrivateKey):
        raise ConfigurationError(f"{path} is not the token_key.pem of `splittune admin RUN require-tokens`")
    return key


def _is_signed(content: bytes, signature: bytes, public_key: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, content)
    except InvalidSignature:
        return False
    return True
