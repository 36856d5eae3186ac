"""The names of a member's files in memory, so that no request reads a directory."""

import collections
import itertools
import secrets
import threading
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from sortedcontainers import SortedSet

from splittune.objects.files import ObjectDirectory
from splittune.objects.limits import is_valid_prefix

MAX_ADDED_NAME_COUNT = 20_000
"""A peer that has missed more additions, about a minute's at the highest load, compares all names again."""
SCAN_NAME_COUNT = 1000
_AFTER_ALL_NAMES = "~"


class IndexedDirectory(ObjectDirectory):
    """A write is indexed once it is durable. `scan_files` finds the changes that anything else has made.

    Listings and `in` never wait for the disk, since no thread holds the lock during a system call.
    """

    def __init__(self, path: Path) -> None:
        super().__init__(path, create=True)
        self._lock = threading.Lock()
        self._names = SortedSet()
        self._added_names = collections.deque[str](maxlen=MAX_ADDED_NAME_COUNT)
        self._added_count = 0
        self._index_id = secrets.token_hex(8)
        self._changing_names = collections.Counter[str]()
        self._suspect_names: set[str] = set()
        """Those that the scan is checking, and that this process has not begun to change since."""
        self._load_error: OSError | None = None
        try:
            self._names.update(self.iterate_names(""))
        except OSError as error:
            self._load_error = error

    def __contains__(self, name: str) -> bool:
        return name in self._names

    def write_objects(self, contents: Mapping[str, bytes | bytearray]) -> None:
        self._begin_change(contents)
        try:
            super().write_objects(contents)
            with self._lock:
                self._add_names(contents)
        finally:
            self._end_change(contents)

    def delete_objects(self, names: Iterable[str], required_name: str = "") -> bool:
        self._begin_change(names := list(names))
        try:
            if is_deleted := super().delete_objects(names, required_name):
                with self._lock:
                    for name in names:
                        self._names.discard(name)
            return is_deleted
        finally:
            self._end_change(names)

    def list_names(self, prefix: str, start_after: str = "", limit: int | None = None) -> list[str]:
        """The names are those of one instant."""
        if not is_valid_prefix(prefix):
            raise ValueError(f"{prefix!r} is not a valid prefix")
        if self._load_error:
            raise OSError(*self._load_error.args)
        with self._lock:
            names = self._names.irange(max(prefix, start_after), prefix + _AFTER_ALL_NAMES, (False, False))
            return list(itertools.islice(names, limit))

    def list_added_names(self, cursor: str) -> tuple[list[str] | None, str]:
        """Return the names added since `cursor`, or None if they are unknown, and the next cursor."""
        index_id, _, count_text = cursor.partition("-")
        with self._lock:
            next_cursor = f"{self._index_id}-{self._added_count}"
            if index_id == self._index_id and count_text.isdecimal():
                count = self._added_count - int(count_text)
                if 0 <= count <= len(self._added_names):
                    return list(itertools.islice(reversed(self._added_names), count))[::-1], next_cursor
        return None, next_cursor

    def scan_files(self) -> Iterator[tuple[list[str], list[str]]]:
        """Correct the index, one range of names in each step. Yields the names that it adds and removes."""
        stored_names, start_after = self.iterate_names(""), ""
        while start_after != _AFTER_ALL_NAMES:
            names = list(itertools.islice(stored_names, SCAN_NAME_COUNT))
            last_name = names[-1] if len(names) == SCAN_NAME_COUNT else _AFTER_ALL_NAMES
            with self._lock:
                indexed_names = set(self._names.irange(start_after, last_name, (False, True)))
            # The directory may have been read long before the index.
            yield self.reconcile_names(indexed_names.symmetric_difference(names))
            start_after = last_name
        self._load_error = None

    def reconcile_names(self, names: set[str]) -> tuple[list[str], list[str]]:
        """Correct the index for `names`, and return those added and removed. Calls must not overlap."""
        with self._lock:
            suspect_names = names - self._changing_names.keys()
            indexed_names = {name for name in suspect_names if name in self._names}
            self._suspect_names = set(suspect_names)
        present_names = {name for name in suspect_names if self.get_path(name).is_file()}
        with self._lock:
            found_names = sorted((self._suspect_names & present_names) - indexed_names)
            lost_names = sorted((self._suspect_names & indexed_names) - present_names)
            self._add_names(found_names)
            self._names.difference_update(lost_names)
        return found_names, lost_names

    def _add_names(self, names: Iterable[str]) -> None:
        """A name that is written again is reported again, since a peer may have found it damaged."""
        for name in names:
            self._names.add(name)
            self._added_names.append(name)
            self._added_count += 1

    def _begin_change(self, names: Iterable[str]) -> None:
        with self._lock:
            for name in names:
                self._changing_names[name] += 1
                self._suspect_names.discard(name)

    def _end_change(self, names: Iterable[str]) -> None:
        with self._lock:
            for name in names:
                self._changing_names[name] -= 1
                if not self._changing_names[name]:
                    del self._changing_names[name]
