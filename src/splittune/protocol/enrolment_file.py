"""The small file from which a phone with an empty disk fetches everything else."""

import re
from collections.abc import Sequence
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

import msgspec

from splittune.errors import ConfigurationError
from splittune.files import DECODE_ERRORS, read_text_file, replace_file
from splittune.protocol.manifest import PhoneBundle, decode_manifest
from splittune.protocol.shard_url import LOCAL_HOSTS, parse_shard_url

ENROLMENT_FILE_NAME = "enrolment.json"


class EnrolmentFile(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: Literal[1] = 1
    shard_urls: tuple[str, ...]
    package_urls: tuple[str, ...] = ()
    """Static copies of the package's `files` directory. Phones prefer them to the shards."""
    enrolment_secret: str
    authority_pem: str
    manifest: str
    """The exact text of `manifest.json`."""

    def create_bundle(self, directory: Path) -> PhoneBundle:
        return PhoneBundle(
            directory=directory,
            manifest_json=self.manifest.encode(),
            authority_pem=self.authority_pem,
            enrolment_secret=self.enrolment_secret,
            shard_urls=self.shard_urls,
        )


def require_http_url(url: str) -> None:
    try:
        parts = urlsplit(url)
        has_address = (
            parts.scheme in ("http", "https") and (parts.hostname or "").encode("idna") and parts.port != 0
        )
        is_valid = has_address and url.isascii() and url.isprintable() and not set(url) & set(" ?#")
    except ValueError:
        is_valid = False
    if not is_valid:
        raise ConfigurationError(f"the URL is {url!r}; it must have the form http[s]://HOST[:PORT][/PATH]")


def require_enrolment_url(url: str) -> None:
    """The file names the servers that phones trust, so only a loopback address may serve it without TLS."""
    require_http_url(url.partition("?")[0])
    if not re.fullmatch(r"[!-~]+", url):
        raise ConfigurationError(f"the URL is {url!r}; percent-encode its spaces and non-ASCII characters")
    parts = urlsplit(url)
    if parts.scheme != "https" and parts.hostname not in LOCAL_HOSTS:
        raise ConfigurationError(f"the enrolment file's URL is {url!r}; it must start with https://")


def require_no_credentials(url: str) -> None:
    """Phones would receive the URL's user information, and omit it from their requests."""
    if "@" in urlsplit(url).netloc:
        raise ConfigurationError("the URL has a user name or password, which phones do not send; remove it")


def write_enrolment_file(path: Path, bundle: PhoneBundle, package_urls: Sequence[str]) -> None:
    replace_file(path, encode_enrolment_file(bundle, package_urls))


def encode_enrolment_file(bundle: PhoneBundle, package_urls: Sequence[str]) -> bytes:
    enrolment = EnrolmentFile(
        shard_urls=bundle.shard_urls,
        package_urls=tuple(package_urls),
        enrolment_secret=bundle.enrolment_secret,
        authority_pem=bundle.authority_pem,
        manifest=bundle.manifest_json.decode(),
    )
    return msgspec.json.format(msgspec.json.encode(enrolment)) + b"\n"


def read_enrolment_file(path: Path) -> EnrolmentFile:
    return decode_enrolment_file(read_text_file(path), str(path))


def decode_enrolment_file(text: str, location: str) -> EnrolmentFile:
    try:
        enrolment = msgspec.json.decode(text, type=EnrolmentFile)
        decode_manifest(enrolment.manifest.encode())
        if not enrolment.shard_urls:
            raise ValueError("shard_urls is empty")
        if not (enrolment.enrolment_secret.isascii() and enrolment.enrolment_secret.isprintable()):
            raise ValueError("enrolment_secret is not printable ASCII")
        for url in enrolment.shard_urls:
            parse_shard_url(url)
        for url in enrolment.package_urls:
            require_http_url(url)
    except DECODE_ERRORS as error:
        raise ConfigurationError(
            f"{location} is not an enrolment file written by `splittune init`: {error}"
        ) from None
    return enrolment
