"""The run's certificate authority and the shards' TLS contexts. Certificates and keys are PEM strings."""

import contextlib
import datetime
import ipaddress
import math
import ssl
from collections.abc import Iterable
from pathlib import Path
from typing import NoReturn

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from splittune.errors import ConfigurationError
from splittune.protocol.manifest import extract_certificates

_AUTHORITY_LIFETIME = datetime.timedelta(days=3650)
_SERVER_LIFETIME = datetime.timedelta(days=820)  # iOS refuses more than 825 days.
_CLOCK_SKEW = datetime.timedelta(days=1)


def create_authority() -> tuple[str, str]:
    """Return the certificate and the private key of a new authority."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = _create_name("splittune CA")
    key_usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    certificate = (
        _create_builder(name, name, key, _AUTHORITY_LIFETIME)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
    )
    return _encode_pem(certificate, key)


def issue_server_certificate(
    authority_certificate_pem: str, authority_key_pem: str, host_names: Iterable[str]
) -> tuple[str, str]:
    """Return a certificate that is valid for `host_names` (DNS names and IP addresses) and its key."""
    alternative_names = [_parse_host_name(host_name) for host_name in dict.fromkeys(host_names)]
    if not alternative_names:
        raise ConfigurationError("host_names is empty; a certificate needs a DNS name or an IP address")
    authority = find_authority(authority_certificate_pem, authority_key_pem)
    if authority is None:
        raise ConfigurationError("the CA key does not match the CA certificate")
    authority_key = serialization.load_pem_private_key(authority_key_pem.encode(), password=None)
    if not isinstance(authority_key, ec.EllipticCurvePrivateKey):
        raise ConfigurationError(
            "the CA key is not an EC key; issue server certificates with that CA's tools"
        )
    key = ec.generate_private_key(ec.SECP256R1())
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    certificate = (
        _create_builder(_create_name("splittune shard"), authority.subject, key, _SERVER_LIFETIME)
        .add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
        .add_extension(key_identifier, critical=False)
        .sign(authority_key, hashes.SHA256())
    )
    return _encode_pem(certificate, key)


def find_authority(authorities_pem: str, key_pem: str) -> x509.Certificate | None:
    """Return the certificate in `authorities_pem` that belongs to the private key."""
    try:
        authorities = x509.load_pem_x509_certificates(authorities_pem.encode())
        public_key = serialization.load_pem_private_key(key_pem.encode(), password=None).public_key()
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise ConfigurationError("the CA certificate and CA key must be unencrypted PEM") from error
    return next((authority for authority in authorities if authority.public_key() == public_key), None)


def is_issued_by(certificate_path: Path, authority: x509.Certificate) -> bool:
    try:
        read_certificate_chain(certificate_path)[0].verify_directly_issued_by(authority)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True


def create_server_context(certificate_path: str | Path, key_path: str | Path) -> ssl.SSLContext:
    """Return a TLS 1.3 context. The certificate file holds the server's certificate, then any chain."""

    def refuse_encrypted_key() -> NoReturn:
        raise ConfigurationError(f"the TLS key {key_path} is encrypted; provide it without a passphrase")

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.num_tickets = 0  # Phones never resume a session, so tickets would only cost bytes.
    _check_certificate_file(Path(certificate_path))
    try:
        context.load_cert_chain(certificate_path, key_path, password=refuse_encrypted_key)
    except ssl.SSLError as error:
        raise ConfigurationError(
            f"the TLS key {key_path} is not a usable PEM private key for the certificate "
            f"{certificate_path} ({error.reason or 'no PEM key found'})"
        ) from error
    except OSError as error:
        raise ConfigurationError(f"cannot read the TLS key {key_path}: {error.strerror}") from error
    return context


def require_loadable_authority(authority_pem: str) -> None:
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=authority_pem)
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise ConfigurationError(f"authority.pem has no certificate, or a malformed one: {error}") from error


def require_accepted_certificate(server_context: ssl.SSLContext, authority_pem: str, host_name: str) -> None:
    """Raise unless a phone that connects to `host_name` would accept the certificate."""
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    uplink = ssl.MemoryBIO()
    downlink = ssl.MemoryBIO()
    try:
        client_context.load_verify_locations(cadata=authority_pem)
        client = client_context.wrap_bio(downlink, uplink, server_hostname=host_name)
        server = server_context.wrap_bio(uplink, downlink, server_side=True)
        for side in (client, server, client):
            with contextlib.suppress(ssl.SSLWantReadError):
                side.do_handshake()
    except (ssl.SSLError, ValueError, TypeError) as error:
        cause = getattr(error, "verify_message", error)
        raise ConfigurationError(
            f"phones would reject the certificate for {host_name} ({cause}); issue one that names "
            "every shard's host, for example with `splittune admin RUN renew-certificate`"
        ) from error


def read_certificate_chain(path: Path) -> list[x509.Certificate]:
    """Return the certificates that OpenSSL serves from `path`. Raises ValueError if there is none."""
    pem = extract_certificates(path.read_text("utf-8", errors="replace"))
    return x509.load_pem_x509_certificates(pem.encode())


def compute_expiry_time(certificate_path: Path, authority_pem: str) -> float:
    """Return the Unix time at which the certificate's last path to a trusted authority expires."""
    authorities = []
    # OpenSSL also accepts a TRUSTED CERTIFICATE, which cryptography does not parse.
    with contextlib.suppress(ValueError):
        authorities = x509.load_pem_x509_certificates(authority_pem.encode())
    certificate, *intermediates = read_certificate_chain(certificate_path)

    def compute_path_expiry(subject: x509.Certificate, others: set[x509.Certificate]) -> float:
        issuers = {issuer for issuer in others if subject not in authorities and _is_issuer(issuer, subject)}
        # OpenSSL uses a served intermediate only if no trusted certificate is an issuer.
        issuers = issuers.intersection(authorities) or issuers
        issuer_times = (compute_path_expiry(issuer, others - {issuer}) for issuer in issuers)
        return min(subject.not_valid_after_utc.timestamp(), max(issuer_times, default=math.inf))

    return compute_path_expiry(certificate, {*intermediates, *authorities})


def _is_issuer(issuer: x509.Certificate, subject: x509.Certificate) -> bool:
    """Where cryptography cannot check the signature, compare names and key identifiers, as OpenSSL does."""
    with contextlib.suppress(ValueError, TypeError, UnsupportedAlgorithm):
        try:
            subject.verify_directly_issued_by(issuer)
        except InvalidSignature:
            return False
        return True
    try:
        if _normalize_name(subject.issuer) != _normalize_name(issuer.subject):
            return False
    except ValueError:
        return False
    with contextlib.suppress(ValueError, x509.ExtensionNotFound, x509.DuplicateExtension):
        expected = subject.extensions.get_extension_for_class(x509.AuthorityKeyIdentifier).value
        actual = issuer.extensions.get_extension_for_class(x509.SubjectKeyIdentifier).value
        return expected.key_identifier in (None, actual.digest)
    return True


def _normalize_name(name: x509.Name) -> list[set[tuple[x509.ObjectIdentifier, str]]]:
    """OpenSSL ignores a name's string types, letter case and repeated spaces."""
    return [{(item.oid, " ".join(str(item.value).lower().split())) for item in part} for part in name.rdns]


def _check_certificate_file(path: Path) -> None:
    try:
        certificate = read_certificate_chain(path)[0]
    except OSError as error:
        raise ConfigurationError(f"cannot read the TLS certificate {path}: {error.strerror}") from error
    except ValueError as error:
        raise ConfigurationError(f"the TLS certificate {path} is not a PEM certificate") from error
    start = certificate.not_valid_before_utc
    end = certificate.not_valid_after_utc
    if not start <= datetime.datetime.now(datetime.UTC) <= end:
        raise ConfigurationError(f"the TLS certificate {path} is valid only from {start} to {end}")


def _parse_host_name(host_name: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host_name))
    except ValueError:
        pass
    try:
        if not host_name or set(host_name) & set(":/ "):
            raise ValueError("empty, or contains a scheme, port or path")
        return x509.DNSName(host_name.encode("idna").decode())
    except ValueError as error:
        raise ConfigurationError(
            f"the host name is {host_name!r}; it must be a DNS name or an IP address, with no scheme or port"
        ) from error


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _create_builder(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, lifetime: datetime.timedelta
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=now - _CLOCK_SKEW,
        not_valid_after=now + lifetime,
    )


def _encode_pem(certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> tuple[str, str]:
    pem = serialization.Encoding.PEM
    key_pem = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return certificate.public_bytes(pem).decode(), key_pem.decode()
