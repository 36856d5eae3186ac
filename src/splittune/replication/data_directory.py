"""A member's durable state: its term, and PostgreSQL's data with the origin of its WAL."""

import contextlib
import logging
import os
import shutil
import signal
import subprocess
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import psycopg

from splittune.files import sync_directory
from splittune.replication.credentials import (
    CLIENT_DATABASE,
    CLIENT_ROLE,
    REPLICATION_ROLE,
    SUPERUSER_ROLE,
    derive_password,
)
from splittune.replication.processes import (
    create_service_directory,
    find_postgres_directory,
    find_postgres_version,
    run_program,
    start_program,
    summarize_errors,
    write_service_file,
)
from splittune.replication.records import NO_TERM, Divergence, LogOrigin, Term
from splittune.replication.settings import MemberSettings
from splittune.replication.wal import complete_timeline_segments

logger = logging.getLogger(__name__)

CORRUPT_PAGE_MESSAGE = "a page of the data has an incorrect checksum"
DATA_PATH = "postgres/data"
ORIGIN_FILE_NAME = "splittune_origin.json"
_UNUSED_FILE_NAME = "splittune_unused"
_HISTORIES_FILE_NAME = "splittune_histories.json"
_MAX_HISTORY_COUNT = 4
"""Promotions, standbys and clones read only the latest history files."""
_SET_ASIDE_PATH = "postgres/set-aside"
_MAX_COPY_COUNTS = {Divergence.UNCONFIRMED: 2, Divergence.OUTDATED: 2}
"""Separate limits, so that clones within a term evict no data that an election has replaced."""
_CLONE_RETRY_SECONDS = 3.0
_Record = TypeVar("_Record", bound=msgspec.Struct)


class DamagedDataError(OSError):
    """The data is corrupt or incomplete."""


class _TimelineHistories(msgspec.Struct):
    contents: dict[str, bytes] = {}
    """By file name."""


class DataDirectory:
    """New data is built beside the present data, and replaces it only when it is complete.

    With `is_damaged`, the present data is left untouched and the directory acts as an empty one, except
    for `damaged_origin`.
    """

    def __init__(self, settings: MemberSettings, *, is_damaged: bool = False) -> None:
        self._settings = settings
        self._parent = create_service_directory(settings.directory / "postgres")
        self.path = settings.directory / DATA_PATH
        self._partial_path = self._parent / "partial"
        self._complete_path = self._parent / "complete"
        self._term_path = self._parent / "term.json"
        self._clone_log_path = self._parent / "clone.log"
        self._clone: tuple[subprocess.Popen, LogOrigin] | None = None
        self._next_clone_seconds = 0.0
        self._marker: tuple[int, int] | None = None
        self.is_damaged = is_damaged
        self.page_error = ""
        """Set from the detection of a corrupt page until the data is replaced."""
        self.is_new = False
        """The data is unused, and this incarnation has created or cloned it."""
        self.clone_count = 0
        """Completed by this incarnation."""
        self.clone_error = ""
        self.clone_failure_count = 0
        """In the current term."""
        self.term = NO_TERM
        # The rule tolerates a forgotten term, as on an old disk.
        with contextlib.suppress(DamagedDataError):
            self.term = _read_record(self._term_path, Term) or NO_TERM
        self._install_complete_data(Divergence.UNKNOWN)
        self.origin = LogOrigin() if is_damaged else self._load_origin()
        self.damaged_origin = LogOrigin()
        if is_damaged:
            with contextlib.suppress(DamagedDataError):
                self.damaged_origin = _read_record(self.path / ORIGIN_FILE_NAME, LogOrigin) or LogOrigin()

    @property
    def has_data(self) -> bool:
        return self.origin.source_term != NO_TERM

    @property
    def is_cloning(self) -> bool:
        return self._clone is not None or time.monotonic() < self._next_clone_seconds

    @property
    def is_unused(self) -> bool:
        """The data was created, or cloned in its source term, and its server has not been a voter yet."""
        return (self.path / _UNUSED_FILE_NAME).exists()

    def mark_used(self) -> None:
        self.is_new = False
        if self.is_unused:
            (self.path / _UNUSED_FILE_NAME).unlink()
            sync_directory(self.path)

    def save_state(self, term: Term, origin: LogOrigin) -> None:
        if term != self.term:
            _write_record(self._term_path, term)
            self.term = term
            self.clone_failure_count = 0
        if origin != self.origin:
            self._write_data_record(ORIGIN_FILE_NAME, origin)
            self.origin = origin

    def preserve_timeline_histories(self) -> None:
        """Copy new timeline history files into a record with a checksum, and restore those that differ.

        PostgreSQL never changes these files. They have no checksum, and it sends them to standbys unparsed.
        """
        if not self.has_data:
            return
        saved = _TimelineHistories()
        with contextlib.suppress(OSError):
            saved = _read_record(self.path / _HISTORIES_FILE_NAME, _TimelineHistories) or saved
        names = {path.name for path in self.path.glob("pg_wal/*.history")}
        contents = {}
        for name in sorted(names.union(saved.contents))[-_MAX_HISTORY_COUNT:]:
            path = self.path / "pg_wal" / name
            content = b""
            with contextlib.suppress(OSError):
                content = path.read_bytes()
            if expected := saved.contents.get(name, content):
                contents[name] = expected
            if content != expected and path.parent.is_dir():
                # A clone has the primary's record, but only its latest file.
                if path.exists():
                    logger.warning("%s is corrupt, and is restored", path)
                write_service_file(path, expected, is_durable=True)
        if contents != saved.contents:
            self._write_data_record(_HISTORIES_FILE_NAME, _TimelineHistories(contents))

    def _write_data_record(self, file_name: str, record: msgspec.Struct) -> None:
        # A clone fails on a file in the data that the server cannot read yet.
        staged_path = self._parent / file_name
        _write_record(staged_path, record)
        staged_path.replace(self.path / file_name)
        sync_directory(self.path)

    def require_same_data(self) -> None:
        """Raise if the data was replaced since the last call. Each call leaves a mark that copies lack."""
        if not self.has_data:
            return
        path = self.path / "PG_VERSION"
        if self._marker and self._marker != _read_marker(path):
            raise OSError(f"{self.path} was replaced while the member ran")
        os.utime(path, ns=(time.time_ns(),) * 2)
        self._marker = _read_marker(path)

    def initialize_data(self, incarnation: str) -> None:
        _create_data(self._settings, self._partial_path)
        self.replace_data(LogOrigin(source_term=Term(0, incarnation)), Divergence.UNKNOWN)

    def start_clone(self, connection_options: dict[str, Any], slot_name: str, origin: LogOrigin) -> None:
        """Start to clone the primary whose WAL has `origin`, unless one runs or one has just failed."""
        if self.is_cloning:
            return
        shutil.rmtree(self._partial_path, ignore_errors=True)
        command = build_backup_command(self.path, connection_options)
        command += [f"--pgdata={self._partial_path}", f"--slot={slot_name}"]
        with self._clone_log_path.open("wb") as log:
            self._clone = (start_program(command, self._parent, stderr=log), origin)

    def poll_clone(self, *, is_source_verified: bool) -> LogOrigin | None:
        """Return the origin of the clone, once, when it is ready for `replace_data`."""
        if self._clone is None or self._clone[0].poll() is None:
            return None
        process, origin = self._clone
        if process.returncode != 0:
            log_lines = self._clone_log_path.read_text(errors="replace").splitlines()
            self.cancel_clone()
            shutil.rmtree(self._partial_path, ignore_errors=True)
            self.postpone_clone(f"the clone failed: {summarize_errors(log_lines)}")
            return None
        if not is_source_verified:
            return None
        self._clone = None
        self.clone_count += 1
        return msgspec.structs.replace(origin, synced_term=origin.source_term)

    def postpone_clone(self, error: str) -> None:
        self.clone_error = error
        self.clone_failure_count += 1
        self._next_clone_seconds = time.monotonic() + _CLONE_RETRY_SECONDS

    def cancel_clone(self) -> None:
        if self._clone is not None:
            process, _ = self._clone
            # The process group includes the child that receives the WAL.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            self._clone = None

    def replace_data(self, origin: LogOrigin, divergence: Divergence) -> None:
        """Install the new data, whose WAL has `origin`. The server must be stopped."""
        write_service_file(self._partial_path / _UNUSED_FILE_NAME, b"")
        _write_record(self._partial_path / ORIGIN_FILE_NAME, origin)
        self._marker = _read_marker(self._partial_path / "PG_VERSION")
        self._partial_path.rename(self._complete_path)
        self._install_complete_data(divergence)
        self.origin = self._load_origin()
        self.is_damaged = False
        self.damaged_origin = LogOrigin()
        self.page_error = ""
        self.is_new = True
        self.clone_failure_count = 0
        self.clone_error = ""

    def _install_complete_data(self, divergence: Divergence) -> None:
        """Finish a replacement, which a crash may have interrupted. `divergence` is that of the old data."""
        deleted_path = self._parent / "replaced"
        if self._complete_path.exists():
            if self.path.exists() and divergence is Divergence.NONE:
                self.path.rename(deleted_path)
            elif self.path.exists():
                self._set_data_aside(divergence)
            self._complete_path.rename(self.path)
            # The write also synchronizes the directory, and with it the renames.
            _write_record(self._term_path, self.term)
        shutil.rmtree(deleted_path, ignore_errors=True)
        # Nearly every failover leaves unconfirmed commits, so these copies would fill the disk.
        copies = list_set_aside_data(self._settings.directory)
        for suffix, max_count in _MAX_COPY_COUNTS.items():
            for path in [path for path in copies if path.name.endswith(suffix)][:-max_count]:
                shutil.rmtree(path, ignore_errors=True)

    def _set_data_aside(self, divergence: Divergence) -> None:
        directory = self._settings.directory
        number = 1 + max((int(path.name[:6]) for path in list_set_aside_data(directory)), default=0)
        path = create_service_directory(directory / _SET_ASIDE_PATH) / f"{number:06}-{divergence}"
        self.path.rename(path)
        sync_directory(path.parent)
        logger.warning("the previous data may hold commits that the primary lacks, and is kept in %s", path)

    def _load_origin(self) -> LogOrigin:
        # `Path.glob` would report a directory that cannot be read as empty.
        if not self.path.exists() or not any(self.path.iterdir()):
            return LogOrigin()
        try:
            store_id = (self.path / "global" / "pg_control").read_bytes()[:8].hex()
            data_version = int((self.path / "PG_VERSION").read_bytes())
            if data_version != int((self.path / "base" / "1" / "PG_VERSION").read_bytes()):
                raise ValueError("its PG_VERSION files differ")
        except (FileNotFoundError, ValueError) as error:
            raise DamagedDataError(f"{self.path} is incomplete or corrupt: {error}") from None
        if data_version != (server_version := find_postgres_version(self.path)):
            raise OSError(f"{self.path} needs PostgreSQL {data_version}, and {server_version} is installed")
        origin = _read_record(self.path / ORIGIN_FILE_NAME, LogOrigin)
        if origin is None:
            if self.term.candidate not in ("", store_id) or not (self.path / "patroni.dynamic.json").exists():
                raise DamagedDataError(f"{self.path / ORIGIN_FILE_NAME} is missing")
            # Release 0.1.0 stored no origin. Its terms are PostgreSQL's timelines.
            timelines = [int(segment.name[:8], 16) for segment in self.path.glob("pg_wal/" + "[0-9A-F]" * 24)]
            term = Term(max(timelines, default=1), store_id)
            origin = LogOrigin(store_id=store_id, source_term=term, synced_term=term)
            _write_record(self.path / ORIGIN_FILE_NAME, origin)
        return msgspec.structs.replace(origin, store_id=origin.store_id or store_id)


def build_backup_command(data_path: Path, connection_options: dict[str, Any]) -> list[str | Path]:
    return [
        find_postgres_directory(data_path) / "pg_basebackup",
        f"--dbname={psycopg.conninfo.make_conninfo(**connection_options)}",
        "--checkpoint=fast",
        "--no-manifest",
        "--no-password",
    ]


def list_set_aside_data(directory: Path) -> list[Path]:
    """Return the data that clones have replaced in the state directory `directory`, from old to new."""
    return sorted((directory / _SET_ASIDE_PATH).glob("[0-9]" * 6 + "-*"))


def prepare_standby_start(data_path: Path) -> None:
    """Make the server start as a standby, with all its WAL and no replication slot of an earlier term."""
    # PostgreSQL refuses a directory that its group may write, as some volume managers make it.
    data_path.chmod(0o700)
    complete_timeline_segments(data_path)
    write_service_file(data_path / "standby.signal", b"")
    # The directory's lock excludes a second server, and after a reboot the process ID may be in use.
    (data_path / "postmaster.pid").unlink(missing_ok=True)
    for slot_path in data_path.glob("pg_replslot/*"):
        shutil.rmtree(slot_path)


@contextlib.contextmanager
def create_trial_data(settings: MemberSettings) -> Iterator[Path]:
    path = settings.directory / "postgres" / "trial"
    try:
        _create_data(settings, path, "--no-sync")
        yield path
    finally:
        shutil.rmtree(path, ignore_errors=True)


def _create_data(settings: MemberSettings, path: Path, *initdb_options: str) -> None:
    """Create the data of a new store, with its roles and the clients' database."""
    programs = find_postgres_directory()
    shutil.rmtree(path, ignore_errors=True)
    options = ["--data-checksums", "--encoding=UTF8", "--locale=C", f"--username={SUPERUSER_ROLE}"]
    run_program([programs / "initdb", "--auth=reject", *options, *initdb_options, path], path.parent)
    roles = (SUPERUSER_ROLE, REPLICATION_ROLE, CLIENT_ROLE)
    statements = [
        f"CREATE ROLE {REPLICATION_ROLE} LOGIN REPLICATION",
        f"CREATE ROLE {CLIENT_ROLE} LOGIN CREATEDB IN ROLE pg_read_all_stats",
        f"CREATE DATABASE {CLIENT_DATABASE} OWNER {CLIENT_ROLE}",
        *(f"ALTER ROLE {role} PASSWORD '{derive_password(settings.secret, role)}'" for role in roles),
    ]
    # A commit's timestamp tells a zeroed block of pg_xact from one whose transactions never ended.
    options = ["--track_commit_timestamp=on", "--exit_on_error=on", "--log_min_error_statement=panic"]
    command: list[str | Path] = [programs / "postgres", "--single", "-D", path, *options]
    run_program([*command, "postgres"], path.parent, "\n".join(statements) + "\n")


def _read_marker(path: Path) -> tuple[int, int]:
    status = path.stat()
    return status.st_ino, status.st_mtime_ns


def _read_record(path: Path, record_type: type[_Record]) -> _Record | None:
    """Raises DamagedDataError if the file is corrupt. The files of release 0.2.0 have no checksum."""
    try:
        fields = msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
        if fields.pop("checksum", None) not in (None, zlib.crc32(msgspec.json.encode(fields))):
            raise ValueError("its checksum is incorrect")
        return msgspec.convert(fields, record_type)
    except FileNotFoundError:
        return None
    except (msgspec.DecodeError, ValueError) as error:
        raise DamagedDataError(f"{path} is corrupt: {error}") from None


def _write_record(path: Path, record: msgspec.Struct) -> None:
    fields = msgspec.to_builtins(record)
    fields["checksum"] = zlib.crc32(msgspec.json.encode(fields))
    write_service_file(path, msgspec.json.encode(fields), is_durable=True)
