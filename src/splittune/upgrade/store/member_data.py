"""Exports the runs in a member's PostgreSQL data, through a stock server on a copy of that data."""

import contextlib
import json
import logging
import re
import secrets
import shutil
import signal
import sqlite3
import subprocess
import tempfile
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

import msgspec

from splittune.config.replicated_store import MemberSettings
from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.files import sync_directory
from splittune.objects.files import ObjectDirectory
from splittune.objects.interface import seal_object
from splittune.upgrade.store.consistency import count_saved_items, find_inconsistency
from splittune.upgrade.store.member_exports import PART_BYTES, SUMMARY_SUFFIX, ExportSummary, get_run_prefix
from splittune.upgrade.store.postgresql_programs import (
    find_program_directory,
    give_to_service_user,
    start_program,
)
from splittune.upgrade.store.snapshot import Snapshot, read_run_states
from splittune.upgrade.store.sql_stores import SqlStore, open_sql_store

logger = logging.getLogger(__name__)

# Archive recovery replays the WAL of every timeline to its end. The archive itself is empty.
_SERVER_CONFIGURATION = """
listen_addresses = ''
hot_standby = off
restore_command = 'false'
autovacuum = off
fsync = off
dynamic_shared_memory_type = mmap
"""


class _UnusableDataError(Exception):
    """The member's data cannot be read, though its machine is in order."""


def export_member_data(settings: MemberSettings, objects: ObjectDirectory) -> None:
    """Call it before the member serves, so that a member that answers has exported all that it can."""
    directory = settings.directory
    if (directory / "postgres").exists():
        # To an earlier release, the member now has an empty disk.
        (directory / "postgres").rename(directory / f"postgres-{secrets.token_hex(4)}.pending")
        sync_directory(directory)
    for path in directory.glob("postgres-*.pending"):
        logger.info("Exporting the runs in %s", path)
        # A clone may have been interrupted between two renames.
        data_path = path / "data" if (path / "data").exists() else path / "complete"
        try:
            if data_path.exists():
                _export_runs(data_path, str(settings.address), objects, directory / "upgrade.partial")
        except _UnusableDataError as error:
            logger.error("%s is unusable, so the other members' data is imported: %s", path, error)
        else:
            path.rename(path.with_suffix(".exported"))
            sync_directory(directory)


def _export_runs(data_path: Path, member: str, objects: ObjectDirectory, work_directory: Path) -> None:
    shutil.rmtree(work_directory, ignore_errors=True)
    try:
        term = _read_synced_term(data_path)
        with _start_server(data_path, work_directory) as store:
            ((end_lsn,),) = store.iterate_rows("SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint")
            for run_id, state in read_run_states(store).items():
                if state.startswith("moved:"):
                    continue
                path = work_directory / "snapshot"
                with Snapshot(path) as snapshot:
                    snapshot.copy_run(store, run_id)
                    inconsistency, row_count = find_inconsistency(snapshot), snapshot.count_rows()
                    saved_count = count_saved_items(snapshot)
                stem = get_run_prefix(run_id) + secrets.token_hex(8)
                summary = ExportSummary(
                    member=member,
                    position=(*term, end_lsn),
                    inconsistency=inconsistency,
                    row_count=row_count,
                    saved_count=saved_count,
                    part_names=_write_parts(path, stem, objects),
                )
                name = stem + SUMMARY_SUFFIX
                objects.write_object(name, seal_object(name, msgspec.msgpack.encode(summary)))
                path.unlink()
    except (StoreUnavailableError, sqlite3.Error, ValueError, TypeError, KeyError) as error:
        if isinstance(error, ConfigurationError):
            raise
        if shutil.disk_usage(work_directory.parent).free < PART_BYTES * 4:
            raise ConfigurationError(f"{work_directory.parent} has no space to export its data") from None
        raise _UnusableDataError(error) from None
    finally:
        shutil.rmtree(work_directory, ignore_errors=True)


def _write_parts(path: Path, stem: str, objects: ObjectDirectory) -> list[str]:
    names: list[str] = []
    with path.open("rb") as file:
        while part := file.read(PART_BYTES):
            names.append(f"{stem}.{len(names):06}")
            objects.write_object(names[-1], seal_object(names[-1], part))
    return names


def _read_synced_term(data_path: Path) -> tuple[int, str]:
    """Return the last election whose winner's WAL the data has caught up with."""
    try:
        origin = json.loads((data_path / "splittune_origin.json").read_bytes())
    except FileNotFoundError:
        if not (data_path / "patroni.dynamic.json").exists():
            raise _UnusableDataError("splittune_origin.json is missing") from None
        # The elections of release 0.1.0 were PostgreSQL's timelines.
        return max(int(path.name[:8], 16) for path in data_path.glob("pg_wal/" + "[0-9A-F]" * 24)), ""
    if origin.pop("checksum", None) not in (None, zlib.crc32(msgspec.json.encode(origin))):
        raise _UnusableDataError("the checksum of splittune_origin.json is incorrect")
    return origin["synced_term"]["number"], origin["synced_term"]["candidate"]


@contextlib.contextmanager
def _start_server(data_path: Path, work_directory: Path) -> Iterator[SqlStore]:
    """Recover a copy of the data, so that the original stays as the earlier release left it."""
    import psycopg

    program, copy_path = _find_server_program(data_path), work_directory / "data"
    omitted_names = ("postmaster.pid", "standby.signal", "postgresql.auto.conf")
    shutil.copytree(data_path, copy_path, ignore=lambda path, _: omitted_names)
    copy_path.chmod(0o700)
    (copy_path / "recovery.signal").touch()
    (copy_path / "postgresql.conf").write_text(_SERVER_CONFIGURATION)
    # Only this user and the server's can enter the socket's directory, whose path must be short.
    (copy_path / "pg_hba.conf").write_text("local all all trust\n")
    log_path = work_directory / "log"
    with tempfile.TemporaryDirectory() as socket_directory, log_path.open("wb") as log:
        give_to_service_user(work_directory)
        give_to_service_user(Path(socket_directory))
        url = f"postgresql://postgres@/splittune?host={socket_directory}&port=5432"
        command: list[str | Path] = [program, "-D", copy_path, "-k", socket_directory]
        with start_program(command, work_directory, stderr=log) as server:
            try:
                while psycopg.pq.PGconn.ping(url.encode()) != psycopg.pq.Ping.OK:
                    if server.poll() is not None:
                        raise _explain_failure(log_path.read_text(errors="replace"))
                    time.sleep(0.05)
                with open_sql_store(url, is_writable=False) as store:
                    assert store
                    yield store
            finally:
                server.send_signal(signal.SIGQUIT)


def _find_server_program(data_path: Path) -> Path:
    """Only the major version that wrote the data can read it."""
    try:
        (major_version,) = {int((data_path / name / "PG_VERSION").read_bytes()) for name in ("", "base/1")}
    except (FileNotFoundError, ValueError):
        raise _UnusableDataError("its PG_VERSION files are missing or differ") from None
    program = find_program_directory(str(major_version)) / "postgres"
    if not re.search(rf" {major_version}\b", subprocess.check_output([program, "--version"], text=True)):
        raise ConfigurationError(f"the export of {data_path} needs PostgreSQL {major_version}; install it")
    return program


def _explain_failure(log: str) -> Exception:
    cause = "; ".join(line.partition("] ")[2] or line for line in log.strip().splitlines()[-4:])
    if any(text in log for text in ("Permission denied", "No space left", "Cannot allocate memory")):
        return ConfigurationError(f"PostgreSQL cannot open a copy of this member's data: {cause}")
    return _UnusableDataError(cause)
