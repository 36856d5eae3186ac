"""Objects as files. Any number of threads and processes may share a directory, and none takes a lock."""

import contextlib
import errno
import fcntl
import heapq
import itertools
import os
import re
import secrets
import sys
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from splittune.files import sync_directory
from splittune.objects.limits import is_valid_name, is_valid_prefix

_PARTITION_SUFFIX = "+"
_PARTIAL_DIRECTORY_NAME = ".partial"
_MAX_PARTIAL_AGE_SECONDS = 600.0
_RECENT_NAME_COUNT = 256
_MAX_PASS_COUNT = 4
_ENTRY_PATTERN = re.compile(r"(.+)(.{3}).{2}\.entry")


class ObjectDirectory:
    """A name's segments are directories. The methods block, and raise OSError.

    Each commit lists the newest entries, so those are spread over two more levels of partitions. The name of
    a partition is the common start of its files' names, so a listing skips all that precede `start_after`.
    """

    def __init__(self, path: Path, *, create: bool) -> None:
        """Without `create`, a missing `path` is not created: it may be a volume that is not mounted."""
        self.path = path
        self._may_create = create
        self._is_writer = False
        self._durable_directories: set[str] = set()
        self._durable_names: set[str] = set()

    def get_path(self, name: str) -> Path:
        return self.path / _format_relative_path(name)

    def write_object(self, name: str, content: bytes | bytearray) -> None:
        self.write_objects({name: content})

    def write_objects(self, contents: Mapping[str, bytes | bytearray]) -> None:
        """Return once the files, and each directory entry that leads to them, are on the disk."""
        contents_by_path = {f"{self.path}/{_format_relative_path(name)}": contents[name] for name in contents}
        self._is_writer = True
        try:
            self._replace_files(contents_by_path)
        except FileNotFoundError:
            self._durable_directories.clear()
            self._replace_files(contents_by_path)
        self._remember_durable_names(contents)

    def read_object(self, name: str) -> bytes | None:
        try:
            return self.get_path(name).read_bytes()
        except FileNotFoundError:
            return None

    def read_recent_object(self, name: str, max_bytes: int) -> bytes | None:
        """Return a file that this process has just used, with zeros for what Linux has not cached."""
        if name not in self._durable_names or sys.platform != "linux":
            return None
        try:
            # An update of the access time could wait for the journal.
            descriptor = os.open(f"{self.path}/{_format_relative_path(name)}", os.O_RDONLY | os.O_NOATIME)
            try:
                if (size := os.fstat(descriptor).st_size) > max_bytes:
                    return None
                content = bytearray(size)
                return bytes(content) if os.preadv(descriptor, [content], 0, os.RWF_NOWAIT) else None
            finally:
                os.close(descriptor)
        except OSError:
            return None

    def delete_objects(self, names: Iterable[str], required_name: str = "") -> bool:
        """Return False, after deleting nothing, if the directory or `required_name` is missing."""
        paths = list(map(_format_relative_path, names))
        with contextlib.ExitStack() as stack:
            try:
                # The descriptor keeps referring to this directory if another one takes its path.
                stack.callback(os.close, descriptor := os.open(self.path, os.O_RDONLY))
                if required_name:
                    os.stat(_format_relative_path(required_name), dir_fd=descriptor)
            except FileNotFoundError:
                return False
            for path in paths:
                with contextlib.suppress(FileNotFoundError):
                    os.unlink(path, dir_fd=descriptor)
        for directory in map(self.path.joinpath, {path.rpartition("/")[0] for path in paths}):
            with contextlib.suppress(FileNotFoundError):
                sync_directory(directory)
            # `rmdir` fails unless the partition is empty. A concurrent writer creates it again.
            with contextlib.suppress(OSError):
                for partition in (directory, directory.parent):
                    if partition.name.endswith(_PARTITION_SUFFIX):
                        partition.rmdir()
        self.delete_partial_files(_MAX_PARTIAL_AGE_SECONDS)
        return True

    def delete_partial_files(self, min_age_seconds: float) -> None:
        """Delete what killed writers left. A writer that was only paused starts again."""
        for path in (self.path / _PARTIAL_DIRECTORY_NAME).glob("*"):
            with contextlib.suppress(FileNotFoundError):
                if time.time() - path.stat().st_mtime >= min_age_seconds:
                    path.unlink()

    def iterate_names(self, prefix: str, start_after: str = "") -> Iterator[str]:
        """Yield names in ascending order. One that is written meanwhile may be omitted."""
        if not is_valid_prefix(prefix):
            raise ValueError(f"{prefix!r} is not a valid prefix")
        # A directory is sorted by the common start of its names, and is read when that is the lowest key.
        heap = [(prefix, str(self.path / prefix))]
        while heap:
            key, directory = heapq.heappop(heap)
            if not directory:
                yield key
                continue
            for child in self._read_directory(key, directory, start_after):
                heapq.heappush(heap, child)

    def list_names(self, prefix: str, start_after: str = "", limit: int | None = None) -> list[str]:
        """Return the lowest `limit` names as if they were read in ascending order, unlike `readdir`.

        With each name, the result has all higher ones that were written before it. That takes a pass that
        finds no new name, which steady writes to a flat directory prevent. So only a log, whose last
        partition is small and whose fence needs this order, is read more than `_MAX_PASS_COUNT` times.
        """
        # A reader that is paused between two directories can miss both the deleted and the newer names.
        names = list(itertools.islice(self.iterate_names(prefix, start_after), limit))
        start_after = names[0] if names else start_after
        for _ in itertools.count() if is_log_prefix(prefix) else range(_MAX_PASS_COUNT - 1):
            known_names = set(names)
            read_names = itertools.islice(self.iterate_names(prefix, start_after), limit)
            names = sorted(known_names.union(read_names))[:limit]
            start_after = next((name for name in names if name not in known_names), "")
            if not start_after:
                break
        return names

    def list_durable_names(self, prefix: str, start_after: str = "") -> list[str]:
        """Like `list_names`, but a power loss cannot undo a write of another process that it shows."""
        names = self.list_names(prefix, start_after)
        # Only the highest names of a log can still be in progress.
        self.sync_names([name for name in names[-_RECENT_NAME_COUNT:] if name not in self._durable_names])
        return names

    def sync_names(self, names: Sequence[str]) -> None:
        """Make the names durable, in case their writer is between its rename and its fsync, or was killed."""
        for directory in {self.get_path(name).parent for name in names}:
            try:
                sync_directory(directory)
            except OSError as error:
                # A partition may have been deleted, and a backup's file system may have no fsync. EROFS
                # follows a disk error. A process that only reads acknowledges nothing, so it may continue.
                is_readable = error.errno == errno.EROFS and not self._is_writer
                if not is_readable and error.errno not in (errno.EINVAL, errno.ENOENT):
                    raise
        self._remember_durable_names(names)

    def list_highest_names(self, prefix: str, count: int) -> list[str]:
        """Return the `count` highest names in ascending order, reading only the partitions that hold them."""
        names: list[str] = []
        children = [(prefix, str(self.path / prefix))]
        # A file's name may sort inside a partition, so only the order of the partitions is relied on.
        files: list[str] = []
        while children:
            key, directory = children.pop()
            entries = sorted(self._read_directory(key, directory))
            children += [entry for entry in entries if entry[1]]
            (names if key != prefix else files).extend(name for name, path in entries if not path)
            if len(names) >= count:
                break
        return sorted(names + files)[-count:]

    def _remember_durable_names(self, names: Iterable[str]) -> None:
        if len(self._durable_names) > 4 * _RECENT_NAME_COUNT:
            self._durable_names.clear()
        self._durable_names.update(names)

    def _read_directory(self, key: str, directory: str, start_after: str = "") -> Iterator[tuple[str, str]]:
        """Yield each file's name with "", and the common start of each directory's names with its path."""
        parent_name = key[: key.rfind("/") + 1]
        with contextlib.suppress(FileNotFoundError), os.scandir(directory) as entries:
            for entry in entries:
                stem = entry.name.removesuffix(_PARTITION_SUFFIX)
                if not entry.is_dir():
                    if parent_name + stem > start_after and is_valid_name(stem):
                        yield parent_name + stem, ""
                elif is_valid_name(stem):
                    child_key = parent_name + (stem + "/" if stem == entry.name else stem)
                    if child_key > start_after or start_after.startswith(child_key):
                        yield child_key, entry.path

    def _replace_files(self, contents_by_path: dict[str, bytes | bytearray]) -> None:
        """Paths are strings and files are descriptors, since `pathlib` and `io` cost more than the kernel."""
        partial_directory = f"{self.path}/{_PARTIAL_DIRECTORY_NAME}"
        directories = {path.rpartition("/")[0] for path in contents_by_path}
        for directory in {partial_directory, *directories} - self._durable_directories:
            self._create_directory(Path(directory))
        partial_paths = {path: f"{partial_directory}/{secrets.token_hex(8)}" for path in contents_by_path}
        descriptors: list[int] = []
        try:
            for path, content in contents_by_path.items():
                descriptors.append(os.open(partial_paths[path], os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600))
                self._give_to_owner(descriptors[-1])
                remainder = memoryview(content)
                while remainder:
                    remainder = remainder[os.write(descriptors[-1], remainder) :]
            for descriptor in descriptors:
                os.fsync(descriptor)
            for path, partial_path in partial_paths.items():
                os.replace(partial_path, path)  # noqa: PTH105
            for directory in directories:
                sync_directory(Path(directory))
            if descriptors and hasattr(fcntl, "F_FULLFSYNC"):
                # On macOS, fsync leaves the data in the drive's cache.
                fcntl.fcntl(descriptors[-1], fcntl.F_FULLFSYNC)
        except OSError:
            for partial_path in partial_paths.values():
                Path(partial_path).unlink(missing_ok=True)
            raise
        finally:
            for descriptor in descriptors:
                os.close(descriptor)

    def _give_to_owner(self, target: int | Path) -> None:
        """An operator's command may run as root, and the servers must be able to use what it creates."""
        if os.geteuid() == 0:
            # Root may lack the capability, as in a container.
            with contextlib.suppress(OSError):
                if (status := self.path.stat()).st_uid:
                    os.chown(target, status.st_uid, status.st_gid, follow_symlinks=isinstance(target, int))

    def _create_directory(self, directory: Path) -> None:
        """Synchronize the parent of an existing directory too, since its creator may have been killed."""
        if str(directory) in self._durable_directories:
            return
        if directory == self.path and not self._may_create:
            directory.stat()
        else:
            if directory.parent.is_relative_to(self.path) or not directory.parent.exists():
                self._create_directory(directory.parent)
            with contextlib.suppress(FileExistsError):
                directory.mkdir(mode=0o700)
                self._give_to_owner(directory)
            sync_directory(directory.parent)
        if len(self._durable_directories) > 1000:
            self._durable_directories.clear()
        self._durable_directories.add(str(directory))


def is_log_prefix(prefix: str) -> bool:
    """Return whether `prefix` is the directory of a log's entries and claims."""
    return f"/{prefix}".endswith("/log/")


def _format_relative_path(name: str) -> str:
    if not is_valid_name(name):
        raise ValueError(f"{name!r} is not a valid object name")
    directory, separator, file_name = name.rpartition("/")
    if not (match := _ENTRY_PATTERN.fullmatch(file_name)):
        return name
    partitions = f"{match[1]}{_PARTITION_SUFFIX}/{match[1]}{match[2]}{_PARTITION_SUFFIX}"
    return f"{directory}{separator}{partitions}/{file_name}"
