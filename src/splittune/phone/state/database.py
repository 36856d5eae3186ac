"""Checksummed records in one SQLite file, which can erase without free space (journal/phone-database.md)."""

import contextlib
import os
import sqlite3
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NoReturn, TypeVar

import msgspec

from splittune.errors import ConcurrentCallError, ConfigurationError, PhoneStorageError
from splittune.phone.state.files import (
    DATABASE_FILE_NAME,
    JOURNAL_FILE_NAME,
    LOST_DATABASE_FILE_NAME,
    STATE_FORMAT_VERSION,
    read_marker,
)
from splittune.phone.storage import lock_phone_directory

PAGE_BYTES = 4096
RESERVED_PAGE_COUNT = 8
"""Free pages that only an erasure may use."""
_PADDING = bytes(PAGE_BYTES)
"""Moves a record onto overflow pages. SQLite leaves copies of whatever it moves between b-tree pages."""
_ZEROS = bytes(1 << 16)
_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_PRAGMAS = (
    f"page_size={PAGE_BYTES}",
    "journal_size_limit=-1",
    "temp_store=MEMORY",
    "journal_mode=PERSIST",
    "secure_delete=ON",
    "synchronous=FULL",
    "cache_spill=OFF",
    "fullfsync=ON",
)
"""The libraries of iOS and Android have other defaults."""
_FULL_AUTO_VACUUM = 1
_WRITE_VERSION_OFFSET = 18

Record = TypeVar("Record")


class Database:
    """Writes are staged in memory until `commit`, so no lock is held between two calls.

    Once another connection has committed, every method raises ConcurrentCallError.
    The methods raise PhoneStorageError or OSError. A corrupt database is discarded before they raise.
    """

    def __init__(self, directory: Path) -> None:
        self._path = directory / DATABASE_FILE_NAME
        self._journal_path = directory / JOURNAL_FILE_NAME
        self._staged: dict[tuple[str, bytes], Any] = {}
        with lock_phone_directory(directory), self._convert_errors():
            os.close(os.open(self._path, os.O_RDONLY | os.O_CREAT, 0o600))
            self._connection = sqlite3.connect(self._path, isolation_level=None, check_same_thread=False)
            for pragma in _PRAGMAS:
                self._read_pragma(pragma)
            self._version = self._read_pragma("user_version")
            if self._version > STATE_FORMAT_VERSION and not read_marker(directory):
                raise ConfigurationError(f"{self._path} has format {self._version}; upgrade splittune")
            # A kill may have interrupted an erasure, and recovery deletes the journal.
            with contextlib.suppress(OSError):
                self._allocate_journal()
            self._clear_journal()
            self._generation = self._read_generation()

    @property
    def is_empty(self) -> bool:
        return not self._version

    @property
    def has_staged_records(self) -> bool:
        return bool(self._staged)

    @contextlib.contextmanager
    def lock_if_current(self) -> Iterator[None]:
        with lock_phone_directory(self._path.parent):
            with self._convert_errors():
                if self._read_generation() != self._generation:
                    raise ConcurrentCallError(f"another call has changed {self._path.parent}; call again")
            yield

    def require_current(self) -> None:
        with self.lock_if_current():
            pass

    def interrupt_other_calls(self) -> None:
        """Change the header, which needs no free space. Storage that refuses it also stops those calls."""
        try:
            with self._lock_for_write(), self._convert_errors():
                self._read_pragma(f"application_id={(self._read_pragma('application_id') + 1) % 2**31}")
        except PhoneStorageError:
            if not self._path.exists():
                raise

    def find_record(self, name: str, key: bytes, record_type: type[Record]) -> Record | None:
        """Return None if the record is missing or corrupt."""
        if (name, key) in self._staged or self.is_empty:
            return self._staged.get((name, key))
        with self.lock_if_current(), self._convert_errors():
            query = "SELECT checksum, CAST(content AS BLOB) FROM records WHERE name = ? AND key = ?"
            for checksum, content in self._connection.execute(query, (name, key)).fetchall():
                if checksum == _compute_checksum(name, key, content or b""):
                    return msgspec.msgpack.decode(memoryview(content)[PAGE_BYTES:], type=record_type)
        return None

    def read_record(self, name: str, key: bytes, record_type: type[Record]) -> Record:
        record = self.find_record(name, key, record_type)
        return self._raise_corruption(f"a record of `{name}` is damaged") if record is None else record

    def stage_record(self, name: str, key: bytes, record: object) -> None:
        """A `record` of None deletes the stored one."""
        self._staged[name, key] = record

    def discard_staged_records(self) -> None:
        self._staged.clear()

    def commit(self, *, is_erasure: bool = False) -> None:
        """Write the staged records atomically and durably. An erasure leaves no old content."""
        with self._lock_for_write():
            self._write_staged_records(is_erasure)
            self._version = STATE_FORMAT_VERSION
            self._staged.clear()
            if is_erasure:
                self._clear_journal()

    def try_commit(self) -> bool:
        """For records that a server can report again. Full storage must not stop a step that is sent."""
        try:
            self.commit()
        except PhoneStorageError:
            if not self._path.exists():
                raise
            self._staged.clear()
            return False
        return True

    def close(self) -> None:
        with contextlib.suppress(AttributeError):
            self._connection.close()

    @contextlib.contextmanager
    def _lock_for_write(self) -> Iterator[None]:
        with self.lock_if_current():
            try:
                yield
            finally:
                # No other connection can commit while the lock is held, but the app can replace the file.
                with self._convert_errors():
                    generation = self._read_generation()
                if generation and self._generation and generation[0] == self._generation[0]:
                    self._generation = generation

    def _write_staged_records(self, is_erasure: bool) -> None:
        with self._convert_errors(), self._connection as connection:
            if not is_erasure and self._read_pragma("auto_vacuum") == _FULL_AUTO_VACUUM:
                # Each commit would release the reserved pages. An existing file cannot change to NONE.
                self._read_pragma("auto_vacuum=INCREMENTAL")
            connection.execute("BEGIN IMMEDIATE")
            if self.is_empty:
                connection.execute("CREATE TABLE records (name, key, checksum, content, UNIQUE (name, key))")
            if self._version != STATE_FORMAT_VERSION:
                connection.execute(f"PRAGMA user_version={STATE_FORMAT_VERSION}")
            # Deletions come first, because they free pages.
            for (name, key), record in sorted(self._staged.items(), key=lambda item: item[1] is not None):
                self._write_row(name, key, record)
            if not is_erasure:
                if self._read_pragma("freelist_count") < RESERVED_PAGE_COUNT:
                    self._write_row("reserve", b"", bytes(2 * RESERVED_PAGE_COUNT * PAGE_BYTES))
                    self._write_row("reserve", b"", None)
                self._allocate_journal()

    def _write_row(self, name: str, key: bytes, record: object) -> None:
        """SQLite overwrites a row of equal size in place. Otherwise it would allocate before it frees."""
        content = b"" if record is None else _PADDING + msgspec.msgpack.encode(record)
        row = (name, key, _compute_checksum(name, key, content), content)
        execute, condition = self._connection.execute, "WHERE name = ?1 AND key = ?2"
        update = (
            f"UPDATE records SET checksum = ?3, content = ?4 {condition} AND length(content) = length(?4)"
        )
        if not execute(update, row).rowcount:
            execute(f"DELETE FROM records {condition}", row[:2])
            if content:
                execute("INSERT INTO records VALUES (?1, ?2, ?3, ?4)", row)
            else:
                # A damaged index must not hide a row from an erasure.
                execute(f"DELETE FROM records NOT INDEXED {condition}", row[:2])

    def _read_generation(self) -> tuple[int, int] | None:
        """Return the inode and `data_version`, which the commits of other connections change.

        So can a failed write of this connection, and after that every read, while the file is empty.
        """
        try:
            status = self._path.stat()
        except (FileNotFoundError, NotADirectoryError):
            return None
        return status.st_ino, self._read_pragma("data_version") if status.st_size else 0

    def _read_pragma(self, pragma: str) -> Any:
        rows = self._connection.execute(f"PRAGMA {pragma}").fetchall()
        return rows[0][0] if rows else None

    def _allocate_journal(self) -> None:
        """Append zeros until the journal can hold every page, each with its 8 bytes of header."""
        byte_count = (self._read_pragma("page_count") + 2) * (PAGE_BYTES + 8)
        descriptor = os.open(self._journal_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        with os.fdopen(descriptor, "ab") as file:
            file.write(bytes(max(byte_count - file.seek(0, os.SEEK_END), 0)))

    def _clear_journal(self) -> None:
        """SQLite clears only the header. The rest has the previous content of every changed page."""
        with contextlib.suppress(FileNotFoundError), self._journal_path.open("r+b", buffering=0) as file:
            try:
                while chunk := file.read(len(_ZEROS)):
                    if not _ZEROS.startswith(chunk):
                        os.pwrite(file.fileno(), bytes(len(chunk)), file.tell() - len(chunk))
                os.fsync(file.fileno())
            except OSError:
                # A copy-on-write file system needs free blocks even for an overwrite.
                self._journal_path.unlink()

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, OSError, UnicodeDecodeError) as error:
            code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            has_damaged_header = code == sqlite3.SQLITE_READONLY and self._read_write_version() > 2
            # The message for a damaged schema quotes its bytes.
            if code in _CORRUPTION_CODES or has_damaged_header or isinstance(error, UnicodeDecodeError):
                self._raise_corruption(str(error))
            raise PhoneStorageError(f"cannot use {self._path}: {error}") from error

    def _read_write_version(self) -> int:
        """SQLite treats a file as read-only if this byte of its header is above 2."""
        with contextlib.suppress(OSError), self._path.open("rb") as file:
            return int.from_bytes(os.pread(file.fileno(), 1, _WRITE_VERSION_OFFSET))
        return 0

    def _raise_corruption(self, cause: str) -> NoReturn:
        self.close()
        discard_database(self._path.parent)
        self._generation = None
        raise PhoneStorageError(f"{self._path} was corrupt ({cause}), and is erased; call again")


def discard_database(directory: Path) -> None:
    """Erase all records, and leave an empty file that shows the loss. It needs no free block or inode."""
    (directory / JOURNAL_FILE_NAME).unlink(missing_ok=True)
    if (path := directory / DATABASE_FILE_NAME).exists():
        os.truncate(path, 0)
        path.replace(directory / LOST_DATABASE_FILE_NAME)


def _compute_checksum(name: str, key: bytes, content: bytes) -> bytes:
    return zlib.crc32(content, zlib.crc32(name.encode() + key)).to_bytes(4)
