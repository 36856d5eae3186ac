"""Checks a new primary's files against each other, because a comparison with its own clone proves nothing.

PostgreSQL initializes a page before an index entry refers to it, and removes those entries before it
truncates the page. See journal/bug-clone-copies-zeroed-block.md.
"""

import collections
import itertools
import re
import struct
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psycopg

from splittune.replication.comparison import (
    DATABASES_QUERY,
    MAX_FAILURE_COUNT,
    RETRY_SECONDS,
    XID_COUNT,
    XIDS_PER_SEGMENT,
    connect_to_database,
    list_commit_log_ranges,
)
from splittune.replication.page_checksum import PAGE_BYTES

# The layouts and flags are those of PostgreSQL's `bufpage.h`, `itup.h` and `nbtree.h`.
_PAGE_HEADER = struct.Struct("=12xHH8x")
"""The bounds of the page's free space."""
_BTREE_TRAILER = struct.Struct("=4xI4xH2x")
"""The right sibling and the flags."""
_INDEX_TUPLE = struct.Struct("=4H")
_ROW_POINTER = struct.Struct("=HH2x")
_LEAF_FLAG = 0x01
_META_FLAG = 0x08
_DELETED_FLAGS = 0x14
_POSTING_LIST_FLAG = 0x2000
_COMMIT_LOG_BLOCK_BYTES = 4096
_ZEROED_BLOCK_PATTERN = re.compile(rb"(?<!\0)\0{%d,}" % _COMMIT_LOG_BLOCK_BYTES)
"""A crash leaves so many transactions without an outcome only if they are savepoints."""
# The layout is that of PostgreSQL's `commit_ts.c`.
_TIMESTAMP_BYTES = 10
_TIMESTAMPS_PER_PAGE = PAGE_BYTES // _TIMESTAMP_BYTES
_TIMESTAMP_PAGES_PER_FILE = 32
_FINAL_STATUS_BYTES = bytes(value for value in range(256) if not value & value >> 1 & 0x55)
"""The bytes without the status "sub-committed", which lasts only during a commit."""

_FROZEN_XID_QUERY = """
    SELECT datfrozenxid::text::bigint FROM pg_database WHERE datconnlimit <> -2
    ORDER BY age(datfrozenxid) DESC LIMIT 1
"""
_XID_RANGE_QUERY = """
    SELECT oldest_xid::text::bigint, split_part(next_xid, ':', 2)::bigint, oldest_commit_ts_xid::text::bigint
    FROM pg_control_checkpoint()
"""
# A path is NULL if one of the two catalogs lacks a row.
_INDEXES_QUERY = """
    SELECT pg_relation_filepath(indexrelid) AS index_path, pg_relation_filepath(indrelid) AS table_path
    FROM pg_index FULL JOIN (SELECT * FROM pg_class WHERE relkind IN ('i', 'I')) AS class ON oid = indexrelid
    WHERE (relkind = 'i' AND relpersistence = 'p' AND indisvalid
        AND relam = (SELECT oid FROM pg_am WHERE amname = 'btree')) IS NOT FALSE
"""


class IntegrityCheck:
    """Checks a primary that has no clients and no vacuum, in a thread that repeats failed attempts."""

    def __init__(self, data_path: Path, open_connection: Callable[..., psycopg.Connection[Any]]) -> None:
        self.damage: str | None = None
        """None until the check ends, and empty if the files are consistent."""
        self._data_path = data_path
        self._open_connection = open_connection
        self._stop = threading.Event()
        threading.Thread(target=self._run_attempts, daemon=True).start()

    def cancel(self) -> None:
        self._stop.set()

    def _run_attempts(self) -> None:
        for _ in range(MAX_FAILURE_COUNT):
            try:
                self.damage = next(self._find_damage(), "")
                return
            except (psycopg.Error, OSError, struct.error) as error:
                message = str(error).partition("\n")[0]
            if self._stop.wait(RETRY_SECONDS):
                return
        self.damage = f"the check of the files keeps failing: {message}"

    def _find_damage(self) -> Iterator[str]:
        with self._open_connection() as connection:
            connection.execute("CHECKPOINT")
            # `pg_xact` comes first: with its damage, a read of the catalogs would mark their rows as aborted.
            ((oldest_xid, end_xid, oldest_timestamp_xid),) = connection.execute(_XID_RANGE_QUERY)
            yield from find_commit_log_damage(self._data_path, oldest_xid, end_xid, oldest_timestamp_xid)
            ((frozen_xid,),) = connection.execute(_FROZEN_XID_QUERY)
            for path, _ in list_commit_log_ranges(frozen_xid, end_xid):
                if not (self._data_path / path).exists():
                    yield f"{path} is missing"
            databases = connection.execute(f"{DATABASES_QUERY} AND datallowconn").fetchall()
        index_paths = collections.defaultdict(set)
        for (database,) in databases:
            with self._open_connection() as server, connect_to_database(server, database) as connection:
                for index_path, table_path in connection.execute(_INDEXES_QUERY):
                    if None in (index_path, table_path):
                        yield f"the catalogs of database {database.decode(errors='replace')} lack rows"
                    else:
                        index_paths[table_path.decode()].add(index_path.decode())
        for table_path in index_paths:
            yield from self._find_missing_blocks(table_path, index_paths[table_path])

    def _find_missing_blocks(self, table_path: str, index_paths: set[str]) -> Iterator[str]:
        referenced: dict[str, set[int]] = {table_path: set(), **{path: {0} for path in index_paths}}
        initialized = collections.defaultdict(set)
        for path in referenced:
            for block_number, page in self._read_initialized_pages(path):
                initialized[path].add(block_number)
                if path != table_path:
                    index_blocks, table_blocks = _parse_block_references(page)
                    referenced[path] |= index_blocks
                    referenced[table_path] |= table_blocks
        for path, blocks in referenced.items():
            if missing_blocks := blocks - initialized[path]:
                yield f"{path} lacks block {min(missing_blocks)}, to which an index refers"

    def _read_initialized_pages(self, relation_path: str) -> Iterator[tuple[int, bytes]]:
        block_number = 0
        for file_index in itertools.count():
            path = self._data_path / (f"{relation_path}.{file_index}" if file_index else relation_path)
            if not path.exists():
                return
            with path.open("rb") as file:
                while len(page := file.read(PAGE_BYTES)) == PAGE_BYTES:
                    if self._stop.is_set():
                        raise InterruptedError("the check was cancelled")
                    if _PAGE_HEADER.unpack_from(page)[1]:
                        yield block_number, page
                    block_number += 1


def _parse_block_references(page: bytes) -> tuple[set[int], set[int]]:
    """Return the blocks of the index and of its table to which the B-tree's `page` refers."""
    right_sibling, flags = _BTREE_TRAILER.unpack_from(page, -_BTREE_TRAILER.size)
    if flags & _META_FLAG:
        return set(struct.unpack_from("=8xI", page, _PAGE_HEADER.size)), set()
    if flags & _DELETED_FLAGS:
        return set(), set()
    items = struct.iter_unpack("=I", page[_PAGE_HEADER.size : _PAGE_HEADER.unpack_from(page)[0]])
    blocks: set[int] = set()
    # The first item of a page with a right sibling is only an upper bound.
    for (item,) in itertools.islice(items, bool(right_sibling), None):
        offset = item & 0x7FFF
        high, low, position, info = _INDEX_TUPLE.unpack_from(page, offset)
        if info & position & _POSTING_LIST_FLAG:
            pointers = page[offset + low : offset + low + (position & 0xFFF) * _ROW_POINTER.size]
            blocks.update(high << 16 | low for high, low in _ROW_POINTER.iter_unpack(pointers))
        else:
            blocks.add(high << 16 | low)
    return ({right_sibling}, blocks) if flags & _LEAF_FLAG else ({right_sibling, *blocks}, set())


def _may_have_committed(data_path: Path, xids: range, oldest_timestamp_xid: int) -> bool:
    """Return False if `pg_commit_ts`, a second record of commits, has no timestamp for any of `xids`."""
    if not oldest_timestamp_xid or (xids.start - oldest_timestamp_xid) % XID_COUNT >= XID_COUNT // 2:
        return True
    for page_number in range(xids.start // _TIMESTAMPS_PER_PAGE, xids[-1] // _TIMESTAMPS_PER_PAGE + 1):
        file_number, page_index = divmod(page_number, _TIMESTAMP_PAGES_PER_FILE)
        path = data_path / f"pg_commit_ts/{file_number:04X}"
        page = path.read_bytes()[page_index * PAGE_BYTES :][:PAGE_BYTES] if path.exists() else b""
        start, end = (
            max(xid - page_number * _TIMESTAMPS_PER_PAGE, 0) * _TIMESTAMP_BYTES
            for xid in (xids.start, xids.stop)
        )
        if len(page) < PAGE_BYTES or any(page[start:end]):
            return True
    return False


def find_commit_log_damage(
    data_path: Path, oldest_xid: int, end_xid: int, oldest_timestamp_xid: int = 0
) -> Iterator[str]:
    """Describe each `pg_xact` file that is short, zeroed or invalid between `oldest_xid` and `end_xid`.

    Commits have a timestamp from `oldest_timestamp_xid` on, or never if it is zero.
    """
    # Vacuum deletes the oldest files, and a standby's `oldest_xid` follows only at a later checkpoint.
    ranges = itertools.dropwhile(
        lambda item: not (data_path / item[0]).exists(), list_commit_log_ranges(oldest_xid, end_xid)
    )
    for path, (start_index, end_index) in ranges:
        # A byte holds four transactions.
        start, end = start_index // 4 // _COMMIT_LOG_BLOCK_BYTES * _COMMIT_LOG_BLOCK_BYTES, end_index // 4
        statuses = (data_path / path).read_bytes()[start:end]
        first_xid = int(Path(path).name, 16) * XIDS_PER_SEGMENT + 4 * start
        is_zeroed = any(
            _may_have_committed(
                data_path, range(first_xid + 4 * run.start(), first_xid + 4 * run.end()), oldest_timestamp_xid
            )
            for run in _ZEROED_BLOCK_PATTERN.finditer(statuses)
        )
        if is_zeroed or statuses.strip(_FINAL_STATUS_BYTES) or len(statuses) < end - start:
            yield f"{path} lacks the outcome of transactions"
