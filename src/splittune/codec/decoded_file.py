"""What a phone derives once from a file of its package, and keeps on disk for later sessions."""

import contextlib
import io
import os
import re
import struct
import tempfile
import weakref
import zlib
from collections.abc import Callable, Collection
from pathlib import Path
from typing import BinaryIO

import numpy as np

from splittune.errors import PhoneStorageError
from splittune.files import sync_directory

DECODED_DIRECTORY_NAME = "decoded"
DECODED_SUFFIX = ".rows"
_NAME_PATTERN = re.compile(r"([0-9a-f]{64})(\.decoded|(\.[\w-]+)*\.rows(\.\w+\.partial)?)")
"""A name starts with the digest of the package's file. Releases up to 0.4.0 wrote `.decoded`."""
_MAGIC = b"STP3"
_HEADER = struct.Struct("<4sIQ")
"""Magic, the CRC-32 of the rest of the file, and the size of the index, which follows the records."""
_READ_BYTES = 1 << 20

Index = dict[str, np.ndarray]


class DecodedFile:
    """Records, and an index of small arrays. Safe to share between threads and forked processes.

    The file is not mapped, so it stays out of the resident set. It gets its name only when it is complete,
    so no lock is needed, and a killed process loses only the file that it was writing.
    """

    def __init__(self, path: Path | None, write_records: Callable[["DecodedFile"], Index]) -> None:
        """Call `write_records`, unless `path` holds its result already.

        If `path` is None or cannot be created, the file has no name, and ends with the process.
        """
        self._checksum = 0
        try:
            if path is None or not self._open_existing(path):
                self._create_file(path, write_records)
        except OSError as error:
            directory = path.parent if path else "TMPDIR"
            raise PhoneStorageError(
                f"cannot write the decoded weights to {directory}: {error.strerror}"
            ) from error
        weakref.finalize(self, self._file.close)

    def append_record(self, record: bytes | np.ndarray) -> int:
        """Return the record's offset. Only `write_records` calls this."""
        self._checksum = zlib.crc32(record, self._checksum)  # type: ignore[arg-type]
        offset = self._file.tell()
        self._file.write(record)  # type: ignore[arg-type]
        return offset

    def read_range(self, offset: int, byte_count: int) -> bytes:
        self._file.flush()
        return os.pread(self._file.fileno(), byte_count, offset)

    def _open_existing(self, path: Path) -> bool:
        """Return False unless the file is complete and intact."""
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            file = stack.enter_context(path.open("rb"))
            if index_bytes := _verify_content(file):
                file.seek(-index_bytes, os.SEEK_END)
                self.index: Index = dict(np.load(io.BytesIO(file.read())))
                self._file: BinaryIO = file
                stack.pop_all()
                return True
        return False

    def _create_file(self, path: Path | None, write_records: Callable[["DecodedFile"], Index]) -> None:
        self._file, partial_path = _open_partial_file(path)
        try:
            self._file.seek(_HEADER.size)
            self.index = write_records(self)
            index = io.BytesIO()
            np.savez(index, **self.index)  # type: ignore[arg-type]
            self.append_record(index.getvalue())
            index_bytes = len(index.getvalue())
            self._file.seek(0)
            self._file.write(
                _HEADER.pack(_MAGIC, zlib.crc32(index_bytes.to_bytes(8), self._checksum), index_bytes)
            )
            self._file.flush()
            # Another process that decodes the same file may have deleted this one.
            with contextlib.suppress(OSError):
                if partial_path and path:
                    partial_path.replace(path)
        except BaseException:
            with contextlib.suppress(OSError):
                self._file.close()
            raise
        finally:
            if partial_path:
                partial_path.unlink(missing_ok=True)


def truncate_decoded_source(path: Path, decoded_directory: Path) -> None:
    """Empty a package's file if it has a decoded copy. Its name keeps that from `delete_stale_files`."""
    with (
        contextlib.suppress(OSError),
        (decoded_directory / f"{path.name}{DECODED_SUFFIX}").open("rb") as file,
    ):
        if path.stat().st_size:
            os.fsync(file.fileno())
            sync_directory(decoded_directory)
            os.truncate(path, 0)


def is_replaced_by_decoded_file(path: Path, decoded_directory: Path) -> bool:
    """Return whether `truncate_decoded_source` has emptied `path`, and its copy is intact."""
    with (
        contextlib.suppress(OSError),
        (decoded_directory / f"{path.name}{DECODED_SUFFIX}").open("rb") as file,
    ):
        return not path.stat().st_size and bool(_verify_content(file))
    return False


def _verify_content(file: BinaryIO) -> int:
    """Return the size of the index, or 0 unless the file is complete and intact."""
    magic, expected_checksum, index_bytes = _HEADER.unpack(file.read(_HEADER.size).ljust(_HEADER.size))
    checksum = 0
    while chunk := file.read(_READ_BYTES):
        checksum = zlib.crc32(chunk, checksum)
    return index_bytes * (
        magic == _MAGIC and zlib.crc32(index_bytes.to_bytes(8), checksum) == expected_checksum
    )


def delete_stale_files(directory: Path, digests: Collection[str]) -> None:
    """Delete what was decoded from other files than those with `digests`, or by an earlier release."""
    with contextlib.suppress(OSError):
        for path in directory.iterdir():
            if (match := _NAME_PATTERN.fullmatch(path.name)) and (
                match[1] not in digests or match[2] == ".decoded"
            ):
                path.unlink()


def _open_partial_file(path: Path | None) -> tuple[BinaryIO, Path | None]:
    if path is not None:
        with contextlib.suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            for stale_path in path.parent.glob(f"{path.name}*"):
                stale_path.unlink(missing_ok=True)
            descriptor, name = tempfile.mkstemp(".partial", f"{path.name}.", path.parent)
            return os.fdopen(descriptor, "r+b"), Path(name)
    return tempfile.TemporaryFile(), None
