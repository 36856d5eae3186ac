"""Which entries of a state directory are the phone's. It deletes and replaces no others."""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path

from splittune.errors import ConfigurationError
from splittune.phone.history import FORMER_HISTORIES_DIRECTORY_NAME, HISTORY_FILE_NAME
from splittune.phone.state.records import STATE_FORMAT_VERSION, read_format_version
from splittune.phone.storage import build_foreign_path_error

SNAPSHOT_FILE_NAME = "snapshot.msgpack"
PROGRESS_FILE_NAME = "progress.msgpack"
ADAPTERS_FILE_NAME = "adapters.msgpack"
RECORD_FILE_NAMES = (SNAPSHOT_FILE_NAME, PROGRESS_FILE_NAME, ADAPTERS_FILE_NAME)
SENT_BATCHES_FILE_NAME = "splittune-sent-batches"
REFERENCES_DIRECTORY_NAME = "references"
FAILED_ERASURE_FILE_NAME = "splittune-failed-erasure"
"""An empty file that exists while the snapshot holds messages that the user has deleted."""
REDO_FILE_NAME = "splittune-snapshot-redo"
"""Preallocated zeros, or the new snapshot while an erasure on full storage overwrites the old one."""
USER_FILE_NAME = "splittune-user"
"""A digest of the user whose text the state directory holds. It tells deleted rows from a mistyped user."""

_SIGNATURES = {
    **dict.fromkeys(RECORD_FILE_NAMES, rb"[\x80-\x8f]\xaeformat_version..(checksum|run_id|enrolment)"),
    HISTORY_FILE_NAME: rb'\s*\{"event":"start",(?=[^\n]*"time":)[^\n]*"format_version":',
}
"""The first bytes of each file, in every format."""
_SIGNATURE_BYTES = 256
_NESTED_PATH_PATTERNS = {
    REFERENCES_DIRECTORY_NAME: r"(00|[0-9a-f]{32}|deleted-[0-9a-f]{16})(/[0-9a-f]{32}\.(ref|tmp))?",
    FORMER_HISTORIES_DIRECTORY_NAME: rf"[0-9a-f]{{8}}(/{re.escape(HISTORY_FILE_NAME)})?",
}


def read_optional_file(path: Path) -> bytes:
    """Return no bytes if `path` is missing or unreadable."""
    try:
        return path.read_bytes()
    except OSError:
        return b""


def has_phone_state(directory: Path) -> bool:
    """Return whether a phone has written to `directory`. One intact signature covers its damaged files."""
    for name, signature in _SIGNATURES.items():
        if (directory / name).is_file():
            with (directory / name).open("rb") as file:
                if re.match(signature, file.read(_SIGNATURE_BYTES), re.DOTALL):
                    return True
    return False


def list_initial_files(directory: Path) -> list[Path]:
    """Return what an interrupted write of the first snapshot left. Such a phone has sent no request."""
    if any((directory / name).exists() for name in _SIGNATURES):
        return []
    names = (f"{SNAPSHOT_FILE_NAME}.partial", REDO_FILE_NAME)
    return [path for name in names if (path := directory / name).exists()]


def require_no_foreign_paths(directory: Path) -> None:
    """Raise ConfigurationError if a new phone would use a name that another program has taken."""
    paths = [] if has_phone_state(directory) else [directory / name for name in _SIGNATURES]
    for name in _NESTED_PATH_PATTERNS:
        path = directory / name
        if path.is_file() or set(path.glob("*")) - set(_iterate_nested_paths(path)):
            paths.append(path)
    for path in paths:
        if path.exists() or path.is_symlink():
            raise build_foreign_path_error(path)


def require_supported_format(data: bytes, path: Path) -> None:
    format_version = read_format_version(data)
    if format_version is not None and format_version > STATE_FORMAT_VERSION:
        raise ConfigurationError(f"{path} has format version {format_version}; upgrade splittune")


def erase_state(directory: Path) -> None:
    """Delete every file of the phone, its text first. Raises OSError."""
    delete_partial_files(directory)
    (directory / SNAPSHOT_FILE_NAME).unlink(missing_ok=True)
    (directory / REDO_FILE_NAME).unlink(missing_ok=True)
    (directory / USER_FILE_NAME).unlink(missing_ok=True)
    erase_run_files(directory)


def erase_run_files(directory: Path) -> None:
    """Delete every file of the phone except its snapshot. Raises OSError."""
    for name in _NESTED_PATH_PATTERNS:
        delete_nested_files(directory / name)
    # The files with a signature are last, so that `has_phone_state` recognizes an interrupted erasure.
    for name in (FAILED_ERASURE_FILE_NAME, SENT_BATCHES_FILE_NAME, *_SIGNATURES):
        if name != SNAPSHOT_FILE_NAME:
            (directory / name).unlink(missing_ok=True)


def delete_partial_files(directory: Path) -> None:
    """An interrupted `replace_file` leaves a copy, which may hold a message that was deleted since."""
    for name in (*RECORD_FILE_NAMES, SENT_BATCHES_FILE_NAME):
        (directory / f"{name}.partial").unlink(missing_ok=True)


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
