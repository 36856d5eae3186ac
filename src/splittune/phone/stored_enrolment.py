"""The enrolment file that an app's directory uses, and the URLs from which it can get a later one."""

import contextlib
import hashlib
import logging
from pathlib import Path

import msgspec

from splittune.errors import ConfigurationError
from splittune.files import replace_file
from splittune.phone.state.phone_state import is_same_deployment
from splittune.phone.storage import report_storage_errors
from splittune.protocol.enrolment_file import EnrolmentFile, read_enrolment_file

ANNOUNCED_URL_FILE_NAME = "announced-url"
"""Has the deployment's latest announcement, for when its addresses no longer answer."""
FOLLOWED_URL_FILE_NAME = "followed-url"
"""Has the source of the current file, which replaces a damaged one."""
_CURRENT_FILE_NAME = "current-enrolment.json"
_DIGEST_FILE_NAME = "shipped-enrolment-digest"
"""The digest of the app's file at the last call, since only a changed one replaces the current one.

Those of the current file and of its predecessor follow, so that the two writes need not be atomic.
"""
_DIGEST_BYTES = 32

logger = logging.getLogger(__name__)


def select_enrolment(shipped_path: Path, directory: Path) -> EnrolmentFile:
    """Install the app's file if it has changed, or if the one that the phone has followed is damaged."""
    current = None
    with contextlib.suppress(ConfigurationError), report_storage_errors(directory):
        current = read_enrolment_file(directory / _CURRENT_FILE_NAME)
    try:
        shipped = read_enrolment_file(shipped_path)
    except ConfigurationError as error:
        if current is None:
            raise
        logger.warning("keeping the current enrolment file: %s", error)
        return current
    digests = _read_optional_file(directory / _DIGEST_FILE_NAME)
    if current and (checksums := digests[_DIGEST_BYTES:]) and _compute_digest(current) not in checksums:
        current = None
    shipped_digest = hashlib.sha256(shipped_path.read_bytes()).digest()
    if current and digests.startswith(shipped_digest):
        if len(digests) == _DIGEST_BYTES:
            # An earlier release stored no checksum.
            with contextlib.suppress(OSError):
                replace_file(directory / _DIGEST_FILE_NAME, digests + _compute_digest(current))
        return current
    # Full storage must not stop a withdrawal.
    with contextlib.suppress(OSError):
        if current and len(digests) > _DIGEST_BYTES:
            for name in (ANNOUNCED_URL_FILE_NAME, FOLLOWED_URL_FILE_NAME):
                store_url(directory / name, None)
        replace_enrolment(directory, current, shipped)
        replace_file(directory / _DIGEST_FILE_NAME, shipped_digest + _compute_digest(shipped))
    return shipped


def find_enrolment(shipped_path: Path, directory: Path, deployment_id: bytes) -> EnrolmentFile:
    """Return the current enrolment file, unless only a former one is of that deployment."""
    enrolments = [select_enrolment(shipped_path, directory)]
    for path in directory.glob("*-enrolment.json"):
        with contextlib.suppress(ConfigurationError):
            enrolments.append(read_enrolment_file(path))
    return max(enrolments, key=lambda item: is_same_deployment(deployment_id, item.create_bundle(directory)))


def replace_enrolment(directory: Path, previous: EnrolmentFile | None, enrolment: EnrolmentFile) -> None:
    """Keep the file of a deployment that the app leaves, since only that one can confirm a withdrawal."""
    if previous is not None:
        identifier = previous.create_bundle(directory).manifest.get_deployment_id()
        if identifier != enrolment.create_bundle(directory).manifest.get_deployment_id():
            replace_file(directory / f"{identifier}-enrolment.json", msgspec.json.encode(previous))
    shipped_digest = _read_optional_file(directory / _DIGEST_FILE_NAME)[:_DIGEST_BYTES].ljust(_DIGEST_BYTES)
    checksums = b"".join(_compute_digest(item) for item in (enrolment, previous) if item)
    replace_file(directory / _DIGEST_FILE_NAME, shipped_digest + checksums)
    replace_file(directory / _CURRENT_FILE_NAME, msgspec.json.encode(enrolment))


def store_url(path: Path, url: str | None) -> None:
    """Full storage must not stop a session, so a failure is ignored."""
    with contextlib.suppress(OSError):
        if not url:
            path.unlink(missing_ok=True)
        elif _read_optional_file(path) != url.encode():
            replace_file(path, url.encode())


def list_stored_urls(directory: Path) -> list[str]:
    names = (ANNOUNCED_URL_FILE_NAME, FOLLOWED_URL_FILE_NAME)
    return [url for name in names if (url := _read_optional_file(directory / name).decode(errors="replace"))]


def _compute_digest(enrolment: EnrolmentFile) -> bytes:
    return hashlib.sha256(msgspec.json.encode(enrolment)).digest()


def _read_optional_file(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""
