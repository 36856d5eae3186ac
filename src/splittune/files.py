"""File operations that phones, servers and the simulation share."""

import contextlib
import fcntl
import hashlib
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from splittune.errors import ConfigurationError

DECODE_ERRORS = (msgspec.DecodeError, ValueError, RecursionError)
"""What the parsers of JSON, TOML and MessagePack raise for damaged or too deeply nested input."""


def get_partial_path(path: Path) -> Path:
    return path.with_name(path.name + ".partial")


def replace_file(path: Path, content: bytes | Iterable[bytes], *, is_durable: bool = True) -> None:
    """Replace `path` atomically, readable by its owner only. Unless durable, power loss may empty it."""
    temporary_path = get_partial_path(path)
    with os.fdopen(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.writelines([content] if isinstance(content, bytes | bytearray | memoryview) else content)
        if is_durable:
            file.flush()
            os.fsync(file.fileno())
    temporary_path.replace(path)
    if is_durable:
        sync_directory(path.parent)


def sync_directory(directory: Path) -> None:
    """Make the renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def lock_descriptor(descriptor: int, busy_message: str) -> None:
    """Hold an exclusive lock until `descriptor` is closed, or raise a retryable ConfigurationError."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        busy_error = ConfigurationError(busy_message)
        busy_error.is_retryable = True
        raise busy_error from None


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Create `directory` and exclude other processes from it."""
    try:
        directory.mkdir(parents=True, exist_ok=True)
        file = (directory / "lock").open("a")
    except OSError as error:
        raise ConfigurationError(f"cannot use the directory {directory}: {error.strerror}") from error
    with file:
        lock_descriptor(file.fileno(), f"another process uses {directory}; stop it first")
        # A forked child would hold the lock for a moment after this process is killed, and block a restart.
        os.register_at_fork(after_in_child=file.close)
        yield


def get_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "splittune"


def read_text_file(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise ConfigurationError(f"{path} is not UTF-8; save it as UTF-8") from None


def require_separate_paths(input_paths: Iterable[Path | None], output_paths: Iterable[Path]) -> None:
    """Raise if an input is one of the output files or directories, or lies inside one of them."""
    resolved_inputs = {path: path.resolve() for path in input_paths if path is not None}
    for output_path in output_paths:
        for input_path, resolved in resolved_inputs.items():
            if resolved.is_relative_to(output_path.resolve()):
                raise ConfigurationError(
                    f"the command writes {output_path}, which would overwrite its input {input_path}; "
                    "choose another output directory, or move the input"
                )


def compute_file_digest(file_name: str | None) -> str:
    """Return the SHA-256 of a regular file, or "" if `file_name` names none."""
    path = Path(file_name or "")
    return hashlib.sha256(path.read_bytes()).hexdigest() if path.is_file() else ""
