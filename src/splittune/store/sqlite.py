"""The embedded store: one SQLite file that the processes of one machine share."""

import contextlib
import fcntl
import os
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import sqlalchemy as sa
from sqlalchemy.dialects import sqlite

from splittune.config.store import SQLITE_PREFIX, StoreSettings
from splittune.errors import ConfigurationError, LedgerRollbackError, StoreUnavailableError
from splittune.store.database import POOL_SIZE, Access, Database

LOCK_POLL_SECONDS = 0.001
MAX_IDLE_LOG_BYTES = 64 * 2**20


class _FileConnection(sqlite3.Connection):
    file_status: os.stat_result
    """Of the path just before it was opened."""


class SqliteDatabase(Database):
    """A commit becomes visible only after its fsync, so a read needs no confirming write."""

    current_time = sa.literal_column("(julianday('now') - 2440587.5) * 86400.0", sa.Double)

    def __init__(self, settings: StoreSettings, *, create: bool) -> None:
        self._path = Path(settings.url.removeprefix(SQLITE_PREFIX)).absolute()
        self._timeout_seconds = settings.timeout_seconds
        if create:
            try:
                self._path.parent.mkdir(parents=True, exist_ok=True)
                # Closing any descriptor of an existing file would release this process's POSIX locks on it.
                with contextlib.suppress(FileExistsError):
                    self._path.touch(mode=0o600, exist_ok=False)
            except OSError as error:
                raise ConfigurationError(f"cannot create the store {self._path}: {error.strerror}") from None
        self.engine = sa.create_engine(
            "sqlite://",
            creator=self._connect,
            poolclass=sa.QueuePool,
            pool_size=POOL_SIZE,
            max_overflow=-1,
            hide_parameters=True,
        )

    def _connect(self) -> sqlite3.Connection:
        if not self._path.exists():
            raise LedgerRollbackError(f"the store {self._path} does not exist")
        file_status = self._path.stat()
        connection = sqlite3.connect(
            f"{self._path.as_uri()}?mode=rw",
            uri=True,
            timeout=self._timeout_seconds,
            isolation_level=None,
            check_same_thread=False,
            factory=_FileConnection,
        )
        connection.file_status = file_status
        for pragma in (
            "page_size = 16384",
            "journal_mode = WAL",
            "synchronous = FULL",
            "fullfsync = ON",
            "secure_delete = FAST",
            f"journal_size_limit = {MAX_IDLE_LOG_BYTES}",
        ):
            connection.execute(f"PRAGMA {pragma}").fetchall()
        # Recovery exposes a commit whose writer was killed before its fsync. A checkpoint syncs the log.
        # If the lock is taken, another connection came first and does that.
        with contextlib.suppress(StoreUnavailableError), self._hold_write_lock(0.0):
            connection.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()
        return connection

    @contextlib.contextmanager
    def _open_transaction(self, access: Access, is_bulk: bool) -> Iterator[sa.Connection]:
        is_write = access is Access.WRITE
        with self.engine.connect() as connection:
            self._require_current_file(connection)
            with (
                self._hold_write_lock(self._timeout_seconds) if is_write else contextlib.nullcontext(),
                connection.begin(),
            ):
                # Upgrading a read transaction fails under contention, so a writer takes the lock at once.
                connection.exec_driver_sql("BEGIN IMMEDIATE" if is_write else "BEGIN")
                yield connection
            self._require_current_file(connection)

    def close(self) -> None:
        """Keep the pool, so that a later call closes the connections that other threads are using now."""
        self.engine.pool.dispose()

    def has_other_connections(self) -> bool:
        """Close this object's connections, and return whether the file is still open, even idly."""
        self.close()
        with self._hold_write_lock(self._timeout_seconds), contextlib.closing(self._connect()) as connection:
            try:
                connection.executescript(
                    "PRAGMA busy_timeout = 0; PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE"
                )
            except sqlite3.OperationalError as error:
                return error.sqlite_errorname.startswith("SQLITE_BUSY")
        return False

    def _require_current_file(self, connection: sa.Connection) -> None:
        """An open connection keeps committing to a file that was deleted, or replaced by a backup."""
        driver_connection: Any = connection.connection.driver_connection
        with contextlib.suppress(FileNotFoundError):
            if os.path.samestat(self._path.stat(), driver_connection.file_status):
                return
        connection.invalidate()
        self.engine.dispose()
        raise StoreUnavailableError(f"the store {self._path} was replaced or deleted while it was open")

    @contextlib.contextmanager
    def _hold_write_lock(self, timeout_seconds: float) -> Iterator[None]:
        """Exclude other writers and checkpoints, including the checkpoint that COMMIT may run.

        Before SQLite 3.51.3, a commit that overlaps a checkpoint can lose data (the WAL-reset bug). The lock
        is on the directory, because closing a descriptor of the file would release SQLite's own locks.
        """
        deadline = time.monotonic() + timeout_seconds
        descriptor = os.open(self._path.parent, os.O_RDONLY)
        try:
            while True:
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                if time.monotonic() >= deadline:
                    raise StoreUnavailableError(
                        f"the store was locked for timeout_seconds={timeout_seconds:g}"
                    )
                # A backoff, as in SQLite's busy handler, would starve the writer that has waited longest.
                time.sleep(LOCK_POLL_SECONDS)
            yield
        finally:
            # A child that was forked meanwhile shares the descriptor, so closing it does not unlock it.
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            os.close(descriptor)

    def defer_lock(self, connection: sa.Connection, name: bytes, *, shared: bool) -> None:
        """A WRITE transaction already excludes all others."""

    def build_store_id(self) -> sa.ColumnElement[str]:
        return sa.literal(str(self._path.stat().st_ino))

    def build_insert(self, table: sa.Table) -> Any:
        return sqlite.insert(table)

    def _is_missing_table(self, error: BaseException | None) -> bool:
        return str(error).startswith("no such table")
