"""The files of a reference cache, `<phone ID>/<batch ID>.ref` in hexadecimal, and their cost in blocks."""

import contextlib
import errno
import os
import re
import secrets
import shutil
from collections.abc import Iterator
from pathlib import Path

import msgspec

from splittune.errors import ConfigurationError
from splittune.files import DECODE_ERRORS, replace_file

DISK_FULL_ERRORS = (errno.ENOSPC, errno.EDQUOT)
DISK_FAILURE_ERRORS = (*DISK_FULL_ERRORS, errno.EIO, errno.EROFS)
ABSENCE_FILE_NAME = "absence.json"
MIN_BLOCK_BYTES = 4096
ENTRY_BYTES = 256
"""Charged for each name, to cover the growth of its parent directory."""

_PHONE_NAME = re.compile(r"00|[0-9a-f]{32}")
_FILE_NAME = re.compile(r"[0-9a-f]+\.(ref|tmp)")
_REFERENCE_NAME = re.compile(r"((?:[0-9a-f]{2})+)\.ref")
_TRASH_NAME = re.compile(r"deleted-[0-9a-f]{16}")


class CacheDirectory:
    """Callers serialize the changes to one phone. Nothing is synced: a reference is replaceable."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._block_bytes = MIN_BLOCK_BYTES
        self.root_bytes = MIN_BLOCK_BYTES
        try:
            path.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._block_bytes = max(MIN_BLOCK_BYTES, os.statvfs(path).f_frsize)
            self.root_bytes = self.compute_cost(path.stat().st_size)
        except OSError as error:
            if error.errno not in DISK_FAILURE_ERRORS:
                raise ConfigurationError(f"cannot use {path} for references: {error.strerror}") from None
        self.phone_overhead_bytes = self.compute_cost(1)

    def compute_cost(self, size_bytes: int) -> int:
        """Return the disk space that a file of this size takes."""
        return -(-size_bytes // self._block_bytes) * self._block_bytes + ENTRY_BYTES

    def _get_path(self, phone_id: bytes, batch_id: bytes) -> Path:
        return self._path / f"{phone_id.hex()}/{batch_id.hex()}.ref"

    def read_file(self, phone_id: bytes, batch_id: bytes, max_bytes: int) -> bytes | None:
        """Return None if the file is missing or unreadable, and b"" if it exceeds `max_bytes`."""
        try:
            with self._get_path(phone_id, batch_id).open("rb", buffering=0) as file:
                return file.read() if os.fstat(file.fileno()).st_size <= max_bytes else b""
        except OSError:
            return None

    def write_file(self, phone_id: bytes, batch_id: bytes, content: bytes) -> None:
        """Replace the file atomically. Raises OSError, leaving no partial file."""
        path = self._get_path(phone_id, batch_id)
        temporary_path = path.with_suffix(".tmp")
        try:
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            temporary_path.write_bytes(content)
            temporary_path.replace(path)
        except OSError:
            with contextlib.suppress(OSError):
                temporary_path.unlink()
            raise

    def measure_file(self, phone_id: bytes, batch_id: bytes) -> int:
        """Return the cost of a file, or 0 if it is missing."""
        try:
            return self.compute_cost(self._get_path(phone_id, batch_id).stat().st_size)
        except OSError:
            return 0

    def delete_file(self, phone_id: bytes, batch_id: bytes) -> int:
        """Delete a file, and its directory if that is then empty. Return the bytes freed."""
        path = self._get_path(phone_id, batch_id)
        file_bytes = self.measure_file(phone_id, batch_id)
        freed_bytes = 0
        with contextlib.suppress(OSError):
            path.unlink(missing_ok=True)
            freed_bytes += file_bytes
            path.parent.rmdir()
            freed_bytes += self.phone_overhead_bytes
        return freed_bytes

    def is_phone_missing(self, phone_id: bytes) -> bool:
        """False also if the disk fails to tell."""
        try:
            (self._path / phone_id.hex()).stat()
        except OSError as error:
            return isinstance(error, FileNotFoundError)
        return False

    def read_absence(self) -> tuple[float, float] | None:
        """Return the result of `CacheIndex.get_longest_absence` that was last written, if it is readable."""
        try:
            content = (self._path / ABSENCE_FILE_NAME).read_bytes()
            return msgspec.json.decode(content, type=tuple[float, float])
        except (OSError, *DECODE_ERRORS):
            return None

    def write_absence(self, absence: tuple[float, float]) -> None:
        with contextlib.suppress(OSError):
            replace_file(self._path / ABSENCE_FILE_NAME, msgspec.json.encode(absence), is_durable=False)

    def scan_phone(self, phone_id: bytes) -> int:
        """Return the cost of a phone's directory, after deleting the partial files of a crash."""
        byte_count = 0
        with contextlib.suppress(OSError), os.scandir(self._path / phone_id.hex()) as entries:
            byte_count = self.phone_overhead_bytes
            for entry in entries:
                with contextlib.suppress(OSError):
                    if entry.name.endswith(".tmp"):
                        Path(entry.path).unlink()
                    else:
                        byte_count += self.compute_cost(entry.stat().st_size)
        return byte_count

    def list_phones(self) -> Iterator[tuple[bytes, float]]:
        """Yield each phone's ID and the time of its last write. Directories of other programs are skipped."""
        for entry in self._list_directories(_PHONE_NAME):
            with contextlib.suppress(OSError), os.scandir(entry) as files:
                if all(_FILE_NAME.fullmatch(file.name) for file in files):
                    yield bytes.fromhex(entry.name), entry.stat().st_mtime

    def list_phone_ids(self) -> list[bytes]:
        """Unlike `list_phones`, it reads no phone's directory."""
        return [bytes.fromhex(entry.name) for entry in self._list_directories(_PHONE_NAME)]

    def list_batch_ids(self, phone_id: bytes) -> frozenset[bytes]:
        with contextlib.suppress(OSError), os.scandir(self._path / phone_id.hex()) as entries:
            matches = (_REFERENCE_NAME.fullmatch(entry.name) for entry in entries)
            return frozenset(bytes.fromhex(match[1]) for match in matches if match)
        return frozenset()

    def list_trash(self) -> list[Path]:
        return [Path(entry.path) for entry in self._list_directories(_TRASH_NAME)]

    def move_to_trash(self, phone_id: bytes) -> Path | None:
        """Hide all of a phone's files with one rename. Return the path to pass to `delete_tree`."""
        path = self._path / phone_id.hex()
        try:
            return path.rename(self._path / f"deleted-{secrets.token_hex(8)}")
        except FileNotFoundError:
            return None
        except OSError:
            # A rename can need a block, which a full disk does not have.
            self.delete_tree(path)
            return None

    @staticmethod
    def delete_tree(path: Path) -> None:
        shutil.rmtree(path, ignore_errors=True)

    def _list_directories(self, pattern: re.Pattern[str]) -> Iterator[os.DirEntry[str]]:
        with contextlib.suppress(OSError), os.scandir(self._path) as entries:
            for entry in entries:
                if pattern.fullmatch(entry.name) and entry.is_dir(follow_symlinks=False):
                    yield entry
