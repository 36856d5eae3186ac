"""The embedded store: one SQLite file that the processes of one machine share."""

import contextlib
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import sqlalchemy as sa
from sqlalchemy.dialects import sqlite

from splittune.config.store import SQLITE_PREFIX, StoreSettings
from splittune.errors import ConfigurationError, LedgerRollbackError
from splittune.store.database import POOL_SIZE, Access, Database

LOCK_POLL_MILLISECONDS = 1
MAX_IDLE_LOG_BYTES = 64 * 2**20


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
        connection = sqlite3.connect(
            f"{self._path.as_uri()}?mode=rw",
            uri=True,
            timeout=self._timeout_seconds,
            isolation_level=None,
            check_same_thread=False,
        )
        for pragma in (
            "page_size = 16384",
            "journal_mode = WAL",
            "synchronous = FULL",
            "fullfsync = ON",
            "secure_delete = FAST",
            f"journal_size_limit = {MAX_IDLE_LOG_BYTES}",
            # Recovery exposes a commit whose writer was killed before its fsync. A checkpoint syncs the log.
            "wal_checkpoint(PASSIVE)",
        ):
            connection.execute(f"PRAGMA {pragma}").fetchall()
        return connection

    @contextlib.contextmanager
    def _open_transaction(self, access: Access) -> Iterator[sa.Connection]:
        with self.engine.begin() as connection:
            if access is Access.WRITE:
                self._begin_write(connection)
            else:
                connection.exec_driver_sql("BEGIN")
            yield connection

    def _begin_write(self, connection: sa.Connection) -> None:
        """Take the write lock before the first read: upgrading a read transaction fails under contention."""
        deadline = time.monotonic() + self._timeout_seconds
        # SQLite's own busy handler backs off to 100 ms, which starves the writer that has waited longest.
        connection.exec_driver_sql(f"PRAGMA busy_timeout = {LOCK_POLL_MILLISECONDS}").close()
        try:
            while True:
                try:
                    connection.exec_driver_sql("BEGIN IMMEDIATE")
                    return
                except sa.exc.OperationalError as error:
                    is_busy = getattr(error.orig, "sqlite_errorname", "").startswith("SQLITE_BUSY")
                    if not is_busy or time.monotonic() > deadline:
                        raise
        finally:
            connection.exec_driver_sql(f"PRAGMA busy_timeout = {int(self._timeout_seconds * 1000)}").close()

    def acquire_lock(self, connection: sa.Connection, name: bytes, *, shared: bool) -> None:
        """A WRITE transaction already excludes all others."""

    def build_insert(self, table: sa.Table) -> Any:
        return sqlite.insert(table)

    def _is_missing_table(self, error: BaseException | None) -> bool:
        return str(error).startswith("no such table")
