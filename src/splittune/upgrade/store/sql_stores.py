"""Access to the SQL tables of an earlier release, in SQLite or PostgreSQL."""

import abc
import contextlib
import json
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from splittune.config.store_url import SQLITE_PREFIX
from splittune.errors import StoreUnavailableError

if TYPE_CHECKING:
    import psycopg

LOCK_TIMEOUT_SECONDS = 30


class SqlStore(abc.ABC):
    """Statements mark their parameters with `?`."""

    begin_statements: dict[bool, str]
    """By whether the transaction writes."""

    @abc.abstractmethod
    def iterate_rows(self, query: str, parameters: Sequence[Any] = ()) -> Iterator[Sequence[Any]]:
        """Yield rows of values that SQLite can store."""

    @abc.abstractmethod
    def execute(self, statement: str, parameters: Sequence[Any] = ()) -> None: ...

    @abc.abstractmethod
    def list_columns(self, table_name: str) -> list[str]:
        """Return no column if there is no such table."""

    @contextlib.contextmanager
    def open_transaction(self, *, is_write: bool) -> Iterator[None]:
        """After an error, closing the connection rolls the transaction back."""
        self.execute(self.begin_statements[is_write])
        yield
        self.execute("COMMIT")


class _SqliteStore(SqlStore):
    def __init__(self, connection: sqlite3.Connection) -> None:
        self.begin_statements = {False: "BEGIN", True: "BEGIN IMMEDIATE"}
        self._connection = connection

    def iterate_rows(self, query: str, parameters: Sequence[Any] = ()) -> Iterator[Sequence[Any]]:
        return self._connection.execute(query, parameters)

    def execute(self, statement: str, parameters: Sequence[Any] = ()) -> None:
        self._connection.execute(statement, parameters)

    def list_columns(self, table_name: str) -> list[str]:
        return [name for (name,) in self.iterate_rows("SELECT name FROM pragma_table_info(?)", [table_name])]


class _PostgresqlStore(SqlStore):
    def __init__(self, connection: "psycopg.Connection[Any]") -> None:
        settings = (
            f"SET LOCAL lock_timeout = '{LOCK_TIMEOUT_SECONDS}s'; SET LOCAL statement_timeout = 0; "
            "SET LOCAL idle_in_transaction_session_timeout = 0; SET LOCAL synchronous_commit = on"
        )
        # A write reads after it has taken its lock, so it must not use an earlier snapshot.
        self.begin_statements = {
            False: f"BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {settings}",
            True: f"BEGIN ISOLATION LEVEL READ COMMITTED; {settings}",
        }
        self._connection = connection

    def iterate_rows(self, query: str, parameters: Sequence[Any] = ()) -> Iterator[Sequence[Any]]:
        for row in self._connection.cursor().stream(query.replace("?", "%s"), parameters, binary=True):
            yield [json.dumps(value) if isinstance(value, dict | list) else value for value in row]

    def execute(self, statement: str, parameters: Sequence[Any] = ()) -> None:
        self._connection.execute(statement.replace("?", "%s"), parameters or None)

    def list_columns(self, table_name: str) -> list[str]:
        query = (
            "SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass(?) "
            "AND attnum > 0 AND NOT attisdropped ORDER BY attnum"
        )
        return [name for (name,) in self.iterate_rows(query, [table_name])]


@contextlib.contextmanager
def open_sql_store(url: str, *, is_writable: bool) -> Iterator[SqlStore | None]:
    """Yield None if `url` names no SQLite file and no PostgreSQL database."""
    if url.startswith(("postgresql://", "postgres://")):
        import psycopg

        from splittune.objects.postgresql_connections import (
            CONNECT_TIMEOUT_SECONDS,
            describe_error,
            parse_url,
        )

        parameters = {
            "connect_timeout": CONNECT_TIMEOUT_SECONDS,
            "keepalives_idle": 5,
            **parse_url(url),
            "target_session_attrs": "read-write" if is_writable else "primary",
            "client_encoding": "UTF8",
        }
        try:
            with contextlib.closing(
                psycopg.connect(autocommit=True, prepare_threshold=None, **parameters)
            ) as connection:
                yield _PostgresqlStore(connection)
        except psycopg.Error as error:
            raise StoreUnavailableError(f"cannot read the old store: {describe_error(error)}") from None
    elif url.startswith(SQLITE_PREFIX) and (path := Path(url.removeprefix(SQLITE_PREFIX))).is_file():
        uri = f"{path.absolute().as_uri()}?mode={'rw' if is_writable else 'ro'}"
        try:
            with contextlib.closing(
                sqlite3.connect(uri, LOCK_TIMEOUT_SECONDS, isolation_level=None, uri=True)
            ) as file_connection:
                file_connection.executescript("PRAGMA synchronous = FULL; PRAGMA fullfsync = ON")
                yield _SqliteStore(file_connection)
        except sqlite3.Error as error:
            raise StoreUnavailableError(f"cannot read the old store {path}: {error}") from None
    else:
        yield None
