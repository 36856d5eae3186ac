"""A member's disk: its objects, a reserve of space, and the identity of its store. Most methods block."""

import contextlib
import errno
import hashlib
import os
import shutil
import threading
from collections.abc import Mapping, Sequence
from pathlib import Path

from splittune.errors import ConfigurationError
from splittune.files import replace_file
from splittune.objects.files import is_log_prefix
from splittune.objects.interface import is_intact, seal_object
from splittune.replica.index import IndexedDirectory

RESERVE_BYTES = 32 * 2**20
"""Enough for the claims and the entries after which a leader deletes garbage."""
CLAIM_RESERVE_BYTES = RESERVE_BYTES // 2
"""Entries cannot release this part. They need only a majority, but a claim can need every member."""
RELEASE_BYTES = 64 * 2**10
"""Released beyond an object's size, for directories and for the entries that follow a claim."""
MAX_UNTHREADED_READ_BYTES = 2**17
RESERVE_FILE_NAME = "reserve"
OBJECTS_DIRECTORY_NAME = "objects"

_IDENTITY_NAME = "identity"
_FULL_ERROR_NUMBERS = (errno.ENOSPC, errno.EDQUOT)


def get_log_prefix(name: str) -> str | None:
    """Return the directory of `name` if it is that of a log's entries and claims."""
    prefix = name[: name.rfind("/") + 1]
    return prefix if is_log_prefix(prefix) else None


def is_damage(error: OSError) -> bool:
    """Return whether a failed read says something about the file, as opposed to the process's resources."""
    return error.errno not in (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


class MemberDisk:
    def __init__(self, directory: Path, password: str) -> None:
        self.directory = directory
        self.objects = IndexedDirectory(directory / OBJECTS_DIRECTORY_NAME)
        self._reserve_path = directory / RESERVE_FILE_NAME
        self._identity = seal_object(_IDENTITY_NAME, hashlib.sha256(f"identity {password}".encode()).digest())
        self._reserve_lock = threading.Lock()
        self.has_reserve = False

    def write_object(self, name: str, sealed: bytes | bytearray) -> None:
        """Once the disk has been full, only a log's own objects may use the space of the reserve."""
        if get_log_prefix(name) is None:
            if not self.has_reserve:
                raise OSError(errno.ENOSPC, f"the disk has under {2 * RESERVE_BYTES >> 20} MiB of free space")
            self.objects.write_object(name, sealed)
            return
        try:
            self.objects.write_object(name, sealed)
        except OSError as error:
            if error.errno not in _FULL_ERROR_NUMBERS:
                raise
            min_bytes = 0 if name.endswith(".claim") else CLAIM_RESERVE_BYTES
            if not self._release_reserve(len(sealed) + RELEASE_BYTES, min_bytes):
                raise
            self.objects.write_object(name, sealed)

    def write_objects(self, objects: Mapping[str, bytes]) -> None:
        """Share the directories' fsyncs, unless some of the objects may need the reserve."""
        try:
            if self.has_reserve:
                self.objects.write_objects(objects)
                return
        except OSError as error:
            if error.errno not in _FULL_ERROR_NUMBERS:
                raise
        for name, sealed in objects.items():
            self.write_object(name, sealed)

    def _release_reserve(self, byte_count: int, min_bytes: int) -> bool:
        """Shrink the reserve, but not below `min_bytes`. Return whether that freed any space."""
        self.has_reserve = False
        with (
            contextlib.suppress(FileNotFoundError),
            self._reserve_lock,
            self._reserve_path.open("r+b") as file,
        ):
            if (size := file.seek(0, os.SEEK_END)) > min_bytes:
                file.truncate(max(size - byte_count, min_bytes))
                # A journalling file system reuses the blocks only after it has committed their release.
                os.fsync(file.fileno())
                return True
        return False

    def read_intact_object(self, name: str) -> bytes | None:
        """Return None if the object is missing. Raises OSError if it is unreadable or damaged."""
        sealed = self.objects.read_object(name)
        if sealed is not None and not is_intact(name, sealed):
            raise OSError(errno.EIO, "its checksum is incorrect")
        return sealed

    def read_cached_object(self, name: str) -> bytes | None:
        """Return a small, intact object if that needs no disk, since a thread costs more than the read."""
        sealed = self.objects.read_recent_object(name, MAX_UNTHREADED_READ_BYTES)
        return sealed if sealed and is_intact(name, sealed) else None

    def has_intact_object(self, name: str) -> bool:
        try:
            return self.read_intact_object(name) is not None
        except OSError:
            return False

    def read_objects(
        self, names: Sequence[str], max_bytes: int, *, bypasses_cache: bool = False
    ) -> dict[str, bytes | None]:
        """Read the first of `names`, until they exceed `max_bytes`. b"" is missing, and None is damaged."""
        objects: dict[str, bytes | None] = {}
        for name in names:
            try:
                if bypasses_cache and hasattr(os, "posix_fadvise"):
                    with (
                        contextlib.suppress(FileNotFoundError),
                        self.objects.get_path(name).open("rb", buffering=0) as file,
                    ):
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                objects[name] = self.read_intact_object(name) or b""
            except OSError as error:
                if not is_damage(error):
                    raise
                objects[name] = None
            if (max_bytes := max_bytes - len(objects[name] or b"")) < 0:
                break
        return objects

    def require_own_store(self) -> None:
        """Raise if the disk belongs to a store with another secret, whose objects must not spread."""
        with contextlib.suppress(OSError):
            stored = (self.directory / _IDENTITY_NAME).read_bytes()
            if stored != self._identity and is_intact(_IDENTITY_NAME, stored):
                raise ConfigurationError(
                    f"{self.directory} belongs to a store with another secret; "
                    "give that --secret-file, or an empty --state-dir"
                )

    def probe_writes(self) -> None:
        """Restore the identity and the reserve. Raises OSError if the disk accepts no write."""
        self.directory.mkdir(parents=True, exist_ok=True)
        try:
            self._allocate_reserve()
        finally:
            replace_file(self.directory / _IDENTITY_NAME, self._identity)

    def _allocate_reserve(self) -> None:
        """Grow the reserve to its size, if as much space then stays free."""
        with self._reserve_lock, self._reserve_path.open("ab") as file:
            size = file.tell()
            if size < RESERVE_BYTES and shutil.disk_usage(self.directory).free + size >= 2 * RESERVE_BYTES:
                if hasattr(os, "posix_fallocate"):
                    os.posix_fallocate(file.fileno(), 0, RESERVE_BYTES)
                else:
                    file.write(os.urandom(RESERVE_BYTES - size))
                size = RESERVE_BYTES
            self.has_reserve = size >= RESERVE_BYTES
