"""Compares a standby's files with its primary's, to find the damage that checksums miss.

PostgreSQL takes a zeroed page or a short file for free space, and a zeroed block of `pg_xact` for aborted
transactions. A primary would reuse that space, and its WAL would overwrite the intact copies.
See journal/bug-zeroed-block-spreads.md.
"""

import itertools
import select
import struct
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple
from urllib.parse import quote, urlencode

import psycopg
from psycopg import errors, pq

from splittune.replication.credentials import build_superuser_options
from splittune.replication.data_directory import CORRUPT_PAGE_MESSAGE, DATA_PATH, build_backup_command
from splittune.replication.page_checksum import PAGE_BYTES, has_valid_checksum
from splittune.replication.processes import run_program
from splittune.replication.server_configuration import KEEPALIVE_OPTIONS, build_replication_options
from splittune.replication.settings import MemberAddress, MemberSettings

_POLL_SECONDS = 0.02
RETRY_SECONDS = 0.5
_MIN_INTERVAL_SECONDS = 300.0
_MAX_DUTY_CYCLE = 0.02
_RECHECK_COUNT = 2
MAX_FAILURE_COUNT = 16
_MAX_PAGE_COUNT = 1000
"""The differences that are kept for each file."""
_PAGES_PER_FILE = 1 << 17
XID_COUNT = 1 << 32
XIDS_PER_SEGMENT = 1 << 20
_PAGE_HEADER = struct.Struct("=III")
"""The two halves of the page's LSN, and the bounds of its free space."""
_MAX_CHUNK_COUNT = 32
"""MiB read by one statement, whose snapshot can block a standby's replay and a primary's vacuum."""

_CHUNKS_QUERY = r"""
    WITH directories AS (
        SELECT 'global' AS path
        UNION ALL SELECT 'base/' || name FROM pg_ls_dir('base') AS name WHERE name ~ '^\d+$'
    ), files AS MATERIALIZED (
        SELECT path || '/' || name AS path FROM directories, pg_ls_dir(path, true, false) AS name
        WHERE name ~ '^\d+(\.\d+)?$' AND (%(paths)s::text[] IS NULL OR path || '/' || name = ANY(%(paths)s))
            -- Only an unlogged relation has this fork, and no standby has its pages.
            AND (pg_stat_file(path || '/' || split_part(name, '.', 1) || '_init', true)).size IS NULL
    )
    SELECT path, start FROM files, generate_series(0, (pg_stat_file(path, true)).size - 1, 1048576) AS start
    ORDER BY path, start
"""
_HEADERS_QUERY = """
    SELECT path, start, string_agg(header, '' ORDER BY page) FROM (
        SELECT path, start, page, substr(chunk, page + 1, 8) || substr(chunk, page + 13, 4) AS header
        FROM unnest(%s::text[], %s::bigint[]) AS chunks (path, start),
            pg_read_binary_file(path, start, 1048576, true) AS chunk,
            generate_series(0, length(chunk) - 8192, 8192) AS page
        -- Without this, PostgreSQL 16 and later sort each page's row with its whole chunk.
        OFFSET 0
    ) AS headers GROUP BY path, start ORDER BY path, start
"""
_CHECKPOINT_QUERY = """
    SELECT (redo_lsn - '0/0')::bigint, oldest_xid::text::bigint, oldest_active_xid::text::bigint
    FROM pg_control_checkpoint()
"""
# An interrupted CREATE DATABASE leaves no row, and an interrupted DROP leaves this limit.
DATABASES_QUERY = "SELECT namesend(datname) FROM pg_database WHERE datconnlimit <> -2"


class ComparisonTarget(NamedTuple):
    address: MemberAddress
    slot_name: str
    """Only the primary of the standby's term has it."""


class ComparisonResult(NamedTuple):
    """Each field describes what that server's files lack, or is empty."""

    primary_damage: str = ""
    standby_damage: str = ""


class Difference(NamedTuple):
    """Part of a file that one server has and the other lacks."""

    is_primary_damaged: bool
    path: str
    description: str
    page_lsn: int = 0
    """The higher of the two pages. Zero for `pg_xact`."""
    page_index: int = 0


class InaccessibleFileError(Exception):
    def __init__(self, connection: psycopg.Connection[Any], message: str) -> None:
        super().__init__(message)
        self.connection = connection


def find_missing_pages(headers: bytes, reference_headers: bytes, redo_lsn: int) -> Iterator[tuple[int, int]]:
    """Yield the index and LSN of each reference page before `redo_lsn` that is absent, zeroed or outdated."""
    if headers == reference_headers:
        return
    pairs = zip(
        _PAGE_HEADER.iter_unpack(headers.ljust(len(reference_headers), b"\0")),
        _PAGE_HEADER.iter_unpack(reference_headers),
        strict=False,
    )
    for index, (header, reference) in enumerate(pairs):
        reference_lsn = reference[0] << 32 | reference[1]
        # The LSN alone can differ, if two backends logged the page's hint bits at the same time.
        if header[:2] < reference[:2] and reference_lsn <= redo_lsn and header[2] != reference[2]:
            yield index, reference_lsn


def find_invalid_pages(headers: bytes, reference_headers: bytes, end_lsn: int) -> Iterator[tuple[int, int]]:
    """Yield the index and LSN of each page after `end_lsn` whose header differs from the reference.

    A backup skips the checksum of such a page.
    """
    if headers == reference_headers:
        return
    pairs = zip(
        _PAGE_HEADER.iter_unpack(headers),
        _PAGE_HEADER.iter_unpack(reference_headers.ljust(len(headers), b"\0")),
        strict=False,
    )
    for index, (header, reference) in enumerate(pairs):
        if (lsn := header[0] << 32 | header[1]) > end_lsn and header != reference:
            yield index, lsn


def parse_committed_xids(segment: bytes, start_index: int, end_index: int) -> int:
    """Return a mask with one bit for each committed transaction of a `pg_xact` segment in the index range."""
    statuses = int.from_bytes(segment, "little")
    # A status has two bits, and is 1 for a commit.
    low_bits = ((1 << 2 * end_index) - (1 << 2 * start_index)) // 3
    return statuses & ~(statuses >> 1) & low_bits


class CopyComparison:
    """Compares this member's server with a primary, periodically and in a thread, until one lacks data."""

    def __init__(
        self, settings: MemberSettings, target: ComparisonTarget, on_result: Callable[[], None]
    ) -> None:
        self.target = target
        self.result: ComparisonResult | None = None
        self.error = ""
        self.failure_count = 0
        """Since the last result."""
        self._settings = settings
        self._data_path = settings.directory / DATA_PATH
        self._on_result = on_result
        self._stop = threading.Event()
        self._wakeup = threading.Event()
        threading.Thread(target=self._run_attempts, daemon=True).start()

    @property
    def keeps_failing(self) -> bool:
        return self.result is None and self.failure_count >= MAX_FAILURE_COUNT

    def cancel(self) -> None:
        self._stop.set()
        self._wakeup.set()

    def skip_interval(self) -> None:
        """Start the next comparison now, or as soon as the current one ends."""
        self._wakeup.set()

    def _run_attempts(self) -> None:
        while self.result in (None, ComparisonResult()) and not self._stop.is_set():
            start_seconds = time.monotonic()
            try:
                with self._connect(is_primary=True) as primary, self._connect(is_primary=False) as standby:
                    self.result = self._compare_servers(primary, standby)
                self.failure_count = 0
            except InaccessibleFileError as error:
                damages = (str(error), "") if error.connection is primary else ("", str(error))
                self.result = ComparisonResult(*damages)
            except psycopg.Error as error:
                self.error = f"the comparison with the primary failed: {str(error).splitlines()[0]}"
                self.failure_count += 1
            self._on_result()
            # Later damage reaches the other members only with a write to that page, which may take long.
            interval_seconds = max(
                _MIN_INTERVAL_SECONDS, (time.monotonic() - start_seconds) / _MAX_DUTY_CYCLE
            )
            if self.result is None:
                interval_seconds = RETRY_SECONDS
            elif 0 < self.failure_count < MAX_FAILURE_COUNT:
                # Each attempt can cause a checkpoint on a serving primary.
                interval_seconds = min(interval_seconds, RETRY_SECONDS * 2**self.failure_count)
            self._wakeup.wait(interval_seconds)
            self._wakeup.clear()

    def _connect(self, *, is_primary: bool) -> psycopg.Connection[Any]:
        options: dict[str, Any] = build_superuser_options(self._settings) | KEEPALIVE_OPTIONS
        if is_primary:
            options |= {"host": self.target.address.host, "port": self.target.address.port}
        return psycopg.connect(**options, autocommit=True, options="-c jit=off -c statement_timeout=0")

    def _compare_servers(
        self, primary: psycopg.Connection[Any], standby: psycopg.Connection[Any]
    ) -> ComparisonResult:
        query = "SELECT FROM pg_replication_slots WHERE slot_name = %s"
        if not primary.execute(query, [self.target.slot_name]).rowcount:
            raise psycopg.OperationalError(f"the server has no slot {self.target.slot_name}")
        differences = self._find_differences(primary, standby, None)
        # One server truncates or deletes a file shortly before the other does.
        for _ in range(_RECHECK_COUNT):
            if differences:
                self._stop.wait(RETRY_SECONDS)
                paths = sorted({difference.path for difference in differences})
                differences &= self._find_differences(primary, standby, paths)
        differences = {
            _verify_reference_page(standby if item.is_primary_damaged else primary, item)
            for item in differences
        }
        # `pg_xact` comes first: with its damage, a read of the catalogs would mark their rows as aborted.
        descriptions = {
            (bool(item.page_lsn), not item.is_primary_damaged, item.path): item.description
            for item in sorted(differences, reverse=True)
        }
        for (is_relation, is_standby, path), description in sorted(descriptions.items()):
            if is_relation and self._is_dropped(standby, path):
                continue
            if is_standby:
                return ComparisonResult(standby_damage=f"{path} {description}")
            return ComparisonResult(primary_damage=f"{path} {description}")
        # A page that is read while it is written has an incorrect checksum only once.
        if all(self._has_corrupt_page() for _ in range(1 + _RECHECK_COUNT)):
            return ComparisonResult(standby_damage=CORRUPT_PAGE_MESSAGE)
        return ComparisonResult()

    def _has_corrupt_page(self) -> bool:
        """Make the standby's server verify all its checksums, in a backup that it discards."""
        address = MemberAddress(host="127.0.0.1", port=self._settings.address.port)
        options = build_replication_options(self._settings, address)
        # A backup without WAL would wait until an incomplete segment is archived.
        command = [
            *build_backup_command(self._data_path, options),
            "--target=blackhole",
            "--wal-method=fetch",
        ]
        try:
            run_program(command, self._settings.directory)
        except OSError as error:
            # Other causes, such as an unreadable file of another program, are no damage.
            return "checksum error occurred" in str(error)
        return False

    def _find_differences(
        self, primary: psycopg.Connection[Any], standby: psycopg.Connection[Any], paths: list[str] | None
    ) -> set[Difference]:
        """Compare `pg_xact`, and the relation files `paths` or else all, as of a new checkpoint."""
        primary.execute("CHECKPOINT")
        ((redo_lsn, oldest_xid, end_xid),) = primary.execute(_CHECKPOINT_QUERY)
        ((checkpoint_lsn,),) = primary.execute("SELECT checkpoint_lsn FROM pg_control_checkpoint()")
        while not standby.execute("SELECT WHERE pg_last_wal_replay_lsn() > %s", [checkpoint_lsn]).rowcount:
            if self._stop.wait(_POLL_SECONDS):
                raise psycopg.OperationalError("the comparison was cancelled")
        try:
            standby.execute("CHECKPOINT")
        except errors.InternalError_:
            raise InaccessibleFileError(standby, "the server cannot write a checkpoint") from None
        ((standby_redo_lsn, _, _),) = standby.execute(_CHECKPOINT_QUERY)
        if standby_redo_lsn < redo_lsn:
            raise psycopg.OperationalError("the standby has not written the primary's checkpoint")

        with ThreadPoolExecutor(2) as executor:
            headers = list(executor.map(_read_headers, (primary, standby), (paths, paths)))
        ((end_lsn,),) = primary.execute("SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint")
        checks = (
            (find_missing_pages, redo_lsn, "lacks block {}, which another member has"),
            (find_invalid_pages, end_lsn, "has an invalid header in block {}"),
        )
        return _compare_commit_logs(primary, standby, oldest_xid, end_xid) | {
            Difference(is_primary, path, description.format(index), page_lsn, index)
            for find_pages, lsn, description in checks
            for is_primary, (own_headers, other_headers) in ((True, headers), (False, headers[::-1]))
            for path in own_headers.keys() | other_headers.keys()
            for index, page_lsn in itertools.islice(
                find_pages(own_headers.get(path, b""), other_headers.get(path, b""), lsn), _MAX_PAGE_COUNT
            )
        }

    def _is_dropped(self, standby: psycopg.Connection[Any], path: str) -> bool:
        """A primary keeps a dropped relation's files until the commit is confirmed. A clone may copy them."""
        directory, *database_oid, name = path.split("/")
        if directory != "base":
            return False
        # Only a repeated error indicates damaged catalogs. A reader that blocks the replay is terminated.
        for _ in range(1 + _RECHECK_COUNT):
            try:
                for (database,) in standby.execute(f"{DATABASES_QUERY} AND oid = %s::oid", database_oid):
                    with connect_to_database(standby, database) as connection:
                        query = "SELECT WHERE pg_filenode_relation(0, %s::oid) IS NULL"
                        return bool(connection.execute(query, [name.partition(".")[0]]).rowcount)
                return True
            except psycopg.Error:
                if standby.broken:
                    raise
        return False


def connect_to_database(server: psycopg.Connection[Any], database: bytes) -> psycopg.Connection[Any]:
    """Connect with the options of `server`. Unlike `psycopg.connect`, accept a name that is not UTF-8."""
    options = {option.keyword: option.val for option in server.pgconn.info if option.val}
    # Only this encoding is valid with every database. It returns text as bytes.
    options |= {b"dbname": database, b"client_encoding": b"SQL_ASCII"}
    pgconn = pq.PGconn.connect_start(f"postgresql://?{urlencode(options, quote_via=quote)}".encode())
    status: int = pq.PollingStatus.WRITING
    while status != pq.PollingStatus.OK:
        if pgconn.status == pq.ConnStatus.BAD:
            raise psycopg.OperationalError(pgconn.error_message.decode(errors="replace"))
        select.select([pgconn.socket], [pgconn.socket] if status == pq.PollingStatus.WRITING else [], [])
        status = pgconn.connect_poll()
    pgconn.nonblocking = 1
    return psycopg.Connection(pgconn)


def _read_files(connection: psycopg.Connection[Any], query: str, parameters: Any) -> list[Any]:
    try:
        return connection.execute(query, parameters, binary=True).fetchall()
    except (errors.IoError, errors.InsufficientPrivilege, errors.WrongObjectType) as error:
        raise InaccessibleFileError(connection, str(error).splitlines()[0]) from None


def _read_headers(connection: psycopg.Connection[Any], paths: list[str] | None) -> dict[str, bytes]:
    chunks = _read_files(connection, _CHUNKS_QUERY, {"paths": paths})
    headers: dict[str, bytes] = {}
    for index in range(0, len(chunks), _MAX_CHUNK_COUNT):
        columns = [list(column) for column in zip(*chunks[index : index + _MAX_CHUNK_COUNT], strict=True)]
        for path, start, chunk_headers in _read_files(connection, _HEADERS_QUERY, columns):
            # An earlier chunk is short or absent if the file was truncated, and then extended again.
            offset = start // PAGE_BYTES * _PAGE_HEADER.size
            headers[path] = headers.get(path, b"").ljust(offset, b"\0") + chunk_headers
    return headers


def _read_range(connection: psycopg.Connection[Any], path: str, offset: int, byte_count: int) -> bytes:
    query = "SELECT coalesce(pg_read_binary_file(%s, %s, %s, true), '')"
    return bytes(_read_files(connection, query, [path, offset, byte_count])[0][0])


def _verify_reference_page(reference: psycopg.Connection[Any], difference: Difference) -> Difference:
    """Assign the damage to the server `reference` if its seemingly newer page is corrupt."""
    if not difference.page_lsn:
        return difference
    page = _read_range(reference, difference.path, difference.page_index * PAGE_BYTES, PAGE_BYTES)
    block_number = int(difference.path.partition(".")[2] or 0) * _PAGES_PER_FILE + difference.page_index
    if len(page) < PAGE_BYTES or has_valid_checksum(page, block_number):
        return difference
    return difference._replace(
        is_primary_damaged=not difference.is_primary_damaged,
        description=f"has an incorrect checksum in block {difference.page_index}",
    )


def list_commit_log_ranges(oldest_xid: int, end_xid: int) -> Iterator[tuple[str, tuple[int, int]]]:
    """Yield the `pg_xact` files and index ranges from `oldest_xid` to `end_xid`, which may have wrapped."""
    end_xid = oldest_xid + (end_xid - oldest_xid) % XID_COUNT
    for first_xid in range(oldest_xid - oldest_xid % XIDS_PER_SEGMENT, end_xid, XIDS_PER_SEGMENT):
        path = f"pg_xact/{first_xid % XID_COUNT // XIDS_PER_SEGMENT:04X}"
        yield path, (max(oldest_xid - first_xid, 0), min(end_xid - first_xid, XIDS_PER_SEGMENT))


def _compare_commit_logs(
    primary: psycopg.Connection[Any], standby: psycopg.Connection[Any], oldest_xid: int, end_xid: int
) -> set[Difference]:
    """Compare the outcome of the transactions from `oldest_xid` to `end_xid`."""
    differences = set()
    for path, index_range in list_commit_log_ranges(oldest_xid, end_xid):
        primary_mask, standby_mask = (
            parse_committed_xids(_read_range(server, path, 0, XIDS_PER_SEGMENT // 4), *index_range)
            for server in (primary, standby)
        )
        # Nearly all transactions commit, so random bytes also lower the count.
        if primary_mask != standby_mask:
            is_primary = primary_mask.bit_count() < standby_mask.bit_count()
            differences.add(Difference(is_primary, path, "lacks commits that another member has"))
    return differences
