"""What the members of `splittune store` and their clients share: credentials and messages.

Both ends of a connection present the one certificate whose key derives from the URL's password. So a member
with an empty disk needs only the secret, and a client only the URL.
"""

import contextlib
import datetime
import enum
import hmac
import os
import ssl
from collections.abc import Iterator, Sequence

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from splittune.config.replicated_store import MemberAddress
from splittune.config.store_url import REPLICAS_PREFIX
from splittune.objects.interface import Listing

RELEASE_MISMATCH_MESSAGE = "it has another protocol; the members and their clients need the same release"
CACHE_ALPN_PROTOCOL = "splittune-cache"
"""A client of the cache offers it in its first TLS message, which is not encrypted."""
PAGE_NAME_COUNT = 5000
"""The most names in a request, and in a page of a listing apart from a log's newest ones."""


class Method(enum.Enum):
    """A member refuses one that it does not know, so a changed request or reply needs a new value."""

    PUT = 1
    PUT_AND_LIST = 2
    GET = 3
    GET_BATCH = 4
    LIST = 5
    LIST_ADDED = 6
    DELETE = 7
    SELECT_DELETED = 8
    CLEAR_TOMBSTONES = 9
    CONFIRM_BOOT = 10
    STATUS = 11
    CACHE_GET = 12
    CACHE_LIST = 13
    CACHE_CHANGE = 14


class Request(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The head of a request. Its body has the object, or the names."""

    method: Method
    name: str = ""
    """For `DELETE`, the object without which the member deletes nothing."""
    prefix: str = ""
    start_after: str = ""
    """For `LIST_ADDED`, the cursor."""
    boot_id: str = ""


class ReplyHead(msgspec.Struct, array_like=True, frozen=True, gc=False):
    member: str
    """Each reply names its member, so that a client never counts one as two."""
    error: str | None = None


class NamePage(msgspec.Struct, frozen=True):
    listing: Listing
    is_last: bool


class AddedNames(msgspec.Struct, frozen=True):
    """The objects that a member has stored since an earlier reply."""

    names: list[str] | None
    """None if the member does not know the request's cursor, as after a restart."""
    cursor: str
    lag_seconds: float
    """It has every object that was committed this long ago. Infinite if it may have lost any since."""


class MemberStatus(msgspec.Struct, frozen=True, kw_only=True):
    problems: list[str]
    """Empty if the member is healthy."""
    metrics: dict[str, float]
    last_entry_names: list[str] = []
    """For each log, the entry up to which the member is known to have every committed object."""


def derive_password(secret: str) -> str:
    """Return 192 bits in hexadecimal. Stored URLs depend on this derivation."""
    return hmac.digest(secret.encode(), b"splittune store v1 splittune", "sha256")[:24].hex()


def build_store_url(members: Sequence[MemberAddress], secret: str) -> str:
    return f"{REPLICAS_PREFIX}{derive_password(secret)}@{','.join(map(str, sorted(members)))}"


def create_tls_context(password: str, *, is_server: bool) -> ssl.SSLContext:
    key = Ed25519PrivateKey.from_private_bytes(hmac.digest(password.encode(), b"splittune tls", "sha256"))
    name = x509.Name.from_rfc4514_string("CN=splittune store")
    # The validity is unlimited (RFC 5280, 4.1.2.5), so that no clock error can separate the members.
    builder = x509.CertificateBuilder(
        issuer_name=name,
        subject_name=name,
        public_key=key.public_key(),
        serial_number=1,
        not_valid_before=datetime.datetime(1970, 1, 1),
        not_valid_after=datetime.datetime(9999, 12, 31, 23, 59, 59),
    )
    # Ed25519 signatures are deterministic, so every process builds the same certificate.
    certificate_pem = builder.sign(key, None).public_bytes(serialization.Encoding.PEM)
    key_pem = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=certificate_pem.decode())
    with _open_pipe(certificate_pem) as certificate_path, _open_pipe(key_pem) as key_path:
        context.load_cert_chain(certificate_path, key_path)
    return context


@contextlib.contextmanager
def _open_pipe(content: bytes) -> Iterator[str]:
    """Yield a path that reads as `content`. `ssl` needs one, and the disk may be full."""
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor):
        with os.fdopen(write_descriptor, "wb") as pipe:
            pipe.write(content)
        yield f"/dev/fd/{read_descriptor}"
