"""Passwords, certificates and the client URL, all derived from the members' shared secret.

A member with an empty disk therefore needs nothing but the secret. Members authenticate each other with
certificates. PostgreSQL clients authenticate the server through SCRAM channel binding, and need no file.
"""

import dataclasses
import datetime
import hmac
import ipaddress
import ssl
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID

from splittune.replication.processes import write_service_file
from splittune.replication.settings import MemberAddress, MemberSettings

CLIENT_ROLE = "splittune"
CLIENT_DATABASE = "splittune"
SUPERUSER_ROLE = "postgres"
REPLICATION_ROLE = "replicator"
# libpq would otherwise use the certificates in ~/.postgresql, which belong to other services.
TLS_OPTIONS = {
    "sslmode": "require",
    "channel_binding": "require",
    "sslrootcert": "/nonexistent",
    "sslcert": "/nonexistent",
}
# Without these, libpq waits minutes for a machine that is gone before it tries the next host.
_TIMEOUT_OPTIONS = {
    "connect_timeout": 2,
    "keepalives_idle": 2,
    "keepalives_interval": 1,
    "keepalives_count": 3,
    "tcp_user_timeout": 5000,
}
_AUTHORITY_NAME = x509.Name.from_rfc4514_string("CN=splittune store authority")


@dataclasses.dataclass(frozen=True)
class TlsFiles:
    authority: Path
    certificate: Path
    key: Path

    def create_context(self, purpose: ssl.Purpose) -> ssl.SSLContext:
        """Return a context that presents this member's certificate and requires another member's."""
        context = ssl.create_default_context(purpose, cafile=self.authority)
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_cert_chain(self.certificate, self.key)
        return context


def derive_password(secret: str, purpose: str) -> str:
    """Return 192 bits in hexadecimal."""
    return hmac.digest(secret.encode(), f"splittune store v1 {purpose}".encode(), "sha256")[:24].hex()


def build_store_url(members: Sequence[MemberAddress], secret: str) -> str:
    """Return the libpq URL that connects to whichever member is the primary."""
    options = {"target_session_attrs": "read-write", **TLS_OPTIONS, **_TIMEOUT_OPTIONS}
    hosts = ",".join(map(str, sorted(members)))
    password = derive_password(secret, CLIENT_ROLE)
    return f"postgresql://{CLIENT_ROLE}:{password}@{hosts}/{CLIENT_DATABASE}?{urlencode(options)}"


def build_superuser_options(settings: MemberSettings) -> dict[str, Any]:
    """Return the libpq options that connect to the member's server from its own machine."""
    return {
        "host": "127.0.0.1",
        "port": settings.address.port,
        "user": SUPERUSER_ROLE,
        "password": derive_password(settings.secret, SUPERUSER_ROLE),
        "dbname": "postgres",
        "connect_timeout": 5,
        **TLS_OPTIONS,
    }


def write_tls_files(settings: MemberSettings) -> TlsFiles:
    """Issue this member's certificate. Every member derives the same authority key."""
    authority_key = ec.derive_private_key(
        int(derive_password(settings.secret, "authority"), 16), ec.SECP256R1()
    )
    member_key = ec.generate_private_key(ec.SECP256R1())
    authority = _issue_certificate(
        _AUTHORITY_NAME,
        authority_key,
        authority_key,
        x509.BasicConstraints(ca=True, path_length=0),
        x509.KeyUsage(False, False, False, False, False, True, True, False, False),  # keyCertSign, cRLSign
    )
    certificate = _issue_certificate(
        x509.Name.from_rfc4514_string(f"CN={settings.get_member_name(settings.address)}"),
        member_key,
        authority_key,
        x509.BasicConstraints(ca=False, path_length=None),
        x509.SubjectAlternativeName([_encode_host(settings.address.host), _encode_host("127.0.0.1")]),
        x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]),
    )
    key = member_key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return TlsFiles(
        write_service_file(settings.directory / "authority.pem", authority),
        write_service_file(settings.directory / "certificate.pem", certificate),
        write_service_file(settings.directory / "key.pem", key),
    )


def _encode_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _issue_certificate(
    subject: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    authority_key: ec.EllipticCurvePrivateKey,
    *extensions: x509.ExtensionType,
) -> bytes:
    # The validity is unlimited (RFC 5280, 4.1.2.5), so that no clock error can separate the members.
    builder = x509.CertificateBuilder(
        issuer_name=_AUTHORITY_NAME,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=datetime.datetime(1970, 1, 1),
        not_valid_after=datetime.datetime(9999, 12, 31, 23, 59, 59),
    )
    for extension in (
        *extensions,
        x509.SubjectKeyIdentifier.from_public_key(key.public_key()),
        x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()),
    ):
        builder = builder.add_extension(extension, critical=isinstance(extension, x509.BasicConstraints))
    return builder.sign(authority_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
