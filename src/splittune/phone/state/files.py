"""Which entries of a state directory are the phone's. It deletes and replaces no others."""

import contextlib
import re
import secrets
import zlib
from collections.abc import Iterator
from pathlib import Path

import msgspec

from splittune.errors import ConfigurationError
from splittune.files import DECODE_ERRORS, replace_file
from splittune.phone.history import FORMER_HISTORIES_DIRECTORY_NAME, HISTORY_FILE_NAME
from splittune.phone.storage import build_foreign_path_error

STATE_FORMAT_VERSION = 4
_MARKER_FORMAT_VERSIONS = (3, STATE_FORMAT_VERSION)
"""A marker of format 3 has no `message_secret` or `deployment_id`."""
DATABASE_FILE_NAME = "splittune-phone.db"
JOURNAL_FILE_NAME = f"{DATABASE_FILE_NAME}-journal"
"""Holds earlier pages of the database, and so text, also if the database is missing."""
LOST_DATABASE_FILE_NAME = "splittune-phone.lost"
MARKER_FILE_NAME = "snapshot.msgpack"
"""Has a copy of the identity. Its name and format version make earlier releases refuse the directory."""
CREATED_FILE_NAME = "splittune-stamp"
"""An empty file that shows, also without a marker, that the directory must have a database."""
REFERENCES_DIRECTORY_NAME = "references"
RUNS_DIRECTORY_NAME = "splittune-runs"
"""Has the histories of the runs that started while another one had `HISTORY_FILE_NAME`."""
FAILED_ERASURE_FILE_NAME = "splittune-failed-erasure"
"""An empty file that exists while the directory holds messages that the user has deleted."""
USER_FILE_NAME = "splittune-user"
"""A digest of the user whose text `splittune phone` has stored. It shows a mistyped `--user`."""

_SIGNATURES = {
    MARKER_FILE_NAME: rb"[\x80-\x8f]\xaeformat_version..(checksum|run_id)",
    HISTORY_FILE_NAME: rb'\s*\{"event":"start",(?=[^\n]*"time":)[^\n]*"format_version":',
}
"""The first bytes of each file, in every format."""
_NESTED_PATH_PATTERNS = {
    REFERENCES_DIRECTORY_NAME: r"(00|[0-9a-f]{32}|deleted-[0-9a-f]{16})(/[0-9a-f]{32,34}\.(ref|tmp))?",
    RUNS_DIRECTORY_NAME: rf"[0-9a-f]{{32}}(/{re.escape(HISTORY_FILE_NAME)})?",
    FORMER_HISTORIES_DIRECTORY_NAME: rf"[0-9a-f]{{8}}(/{re.escape(HISTORY_FILE_NAME)})?",
}


class Marker(msgspec.Struct, kw_only=True):
    format_version: int = STATE_FORMAT_VERSION
    checksum: int | bytes = 0
    run_id: bytes = b""
    secret: bytes = b""
    message_secret: bytes = b""
    deployment_id: bytes = b""
    has_only_evaluated: bool = False

    def compute_checksum(self, format_version: int = STATE_FORMAT_VERSION) -> int:
        content = self.run_id + self.secret + self.message_secret + self.deployment_id
        return zlib.crc32(content + bytes(self.has_only_evaluated), format_version)


def write_marker(directory: Path, marker: Marker) -> None:
    marker.checksum = marker.compute_checksum()
    if marker != read_marker(directory):
        replace_file(directory / MARKER_FILE_NAME, msgspec.msgpack.encode(marker))


def read_marker(directory: Path) -> Marker | None:
    """Return None if the file is missing or corrupt. Of an earlier snapshot, only the version is valid."""
    path = directory / MARKER_FILE_NAME
    try:
        marker = msgspec.msgpack.decode(path.read_bytes(), type=Marker)
    except (FileNotFoundError, *DECODE_ERRORS):
        return None
    for version in _MARKER_FORMAT_VERSIONS:
        if marker.checksum == marker.compute_checksum(version):
            is_intact, marker.format_version = marker.format_version == version, STATE_FORMAT_VERSION
            return marker if is_intact else None
    if marker.format_version > STATE_FORMAT_VERSION:
        raise ConfigurationError(f"{path} has format version {marker.format_version}; upgrade splittune")
    return marker if marker.format_version < min(_MARKER_FORMAT_VERSIONS) else None


def matches_signature(path: Path, signature: bytes) -> bool:
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return bool(re.match(signature, file.read(256), re.DOTALL))


def has_phone_files(directory: Path) -> bool:
    """Return whether `directory` has a marker or a history, which exist from a first call to a withdrawal."""
    return any(matches_signature(directory / name, signature) for name, signature in _SIGNATURES.items())


def require_no_foreign_paths(directory: Path) -> None:
    """Raise ConfigurationError if a new phone would use a name that another program has taken."""
    paths = [] if has_phone_files(directory) else [directory / name for name in _SIGNATURES]
    for name in _NESTED_PATH_PATTERNS:
        path = directory / name
        if path.is_file() or set(path.glob("*")) - set(_iterate_nested_paths(path)):
            paths.append(path)
    for path in paths:
        if path.exists() or path.is_symlink():
            raise build_foreign_path_error(path)


def archive_history(directory: Path) -> None:
    """Keep the histories of a lost identity apart, as those of another phone."""
    for path in [*directory.glob(HISTORY_FILE_NAME), *directory.glob(f"{RUNS_DIRECTORY_NAME}/*/*")]:
        former_directory = directory / FORMER_HISTORIES_DIRECTORY_NAME / secrets.token_hex(4)
        former_directory.mkdir(parents=True)
        path.rename(former_directory / HISTORY_FILE_NAME)


def delete_run_files(directory: Path) -> None:
    for name in _NESTED_PATH_PATTERNS:
        delete_nested_files(directory / name)
    (directory / HISTORY_FILE_NAME).unlink(missing_ok=True)


def delete_nested_files(subdirectory: Path) -> None:
    """Delete the phone's files in one of its subdirectories, and the directories that are then empty."""
    for path in [*_iterate_nested_paths(subdirectory), subdirectory]:
        if path.is_dir():
            with contextlib.suppress(OSError):
                path.rmdir()
        elif path != subdirectory:
            path.unlink(missing_ok=True)


def _iterate_nested_paths(subdirectory: Path) -> Iterator[Path]:
    """Yield the phone's files, then their directories."""
    pattern = _NESTED_PATH_PATTERNS[subdirectory.name]
    for path in [*subdirectory.glob("*/*"), *subdirectory.glob("*")]:
        if re.fullmatch(pattern, path.relative_to(subdirectory).as_posix()):
            yield path
