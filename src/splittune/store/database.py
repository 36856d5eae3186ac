"""The transaction contract that SQLite and PostgreSQL both implement."""

import abc
import contextlib
import enum
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import sqlalchemy as sa

from splittune.errors import LedgerRollbackError, StoreUnavailableError

POOL_SIZE = 7
"""An aggregator has seven threads that use the store. A shard opens at most four connections."""
BULK_TIMEOUT_RATIO = 16
"""A round writes up to 2 vectors of a stream's size, and an aggregator reads about 14 when it starts."""

FetchRows = Callable[[], Sequence[Any]]
"""Returns the rows of a deferred statement.

A call inside the transaction sends all deferred statements. A call after its commit costs no round trip.
"""


class WriteConflictError(StoreUnavailableError):
    """Rolls back an optimistic transaction whose reads are no longer current."""


class Access(enum.Enum):
    """What a transaction does, and what its result may be used for."""

    UNCONFIRMED_READ = enum.auto()
    """One snapshot. It may contain rows that a failover will lose, so nothing in it may be published."""
    READ = enum.auto()
    """One snapshot. When the transaction returns, everything in it is durable."""
    WRITE = enum.auto()
    """Each statement sees the latest commits. On return, all that it read or wrote is durable."""


class Database(abc.ABC):
    engine: sa.Engine
    current_time: sa.ColumnElement[float]
    """Unix time on the store's clock."""
    has_concurrent_writes = False

    @contextlib.contextmanager
    def open_transaction(self, access: Access, *, is_bulk: bool = False) -> Iterator[sa.Connection]:
        """Commit at the end of the block. Raises StoreUnavailableError if the outcome is unknown.

        `is_bulk` is for a transfer that can be larger than a round's. It may take `BULK_TIMEOUT_RATIO` times
        `timeout_seconds`, as long as some bytes move in each such interval.
        """
        try:
            with self._open_transaction(access, is_bulk) as connection:
                yield connection
        except sa.exc.DBAPIError as error:
            if self._is_missing_table(error.orig):
                raise LedgerRollbackError(
                    "the store holds no ledger: it is empty or its url is wrong"
                ) from None
            # SQLAlchemy's own message includes the statement, and a driver's later lines may quote values.
            cause = str(error.orig).partition("\n")[0]
            raise StoreUnavailableError(f"the store did not confirm a transaction: {cause}") from None
        except sa.exc.TimeoutError:
            raise StoreUnavailableError(f"all {POOL_SIZE} store connections are in use") from None
        except OSError as error:
            raise StoreUnavailableError(f"cannot use the store: {error}") from None

    def defer_statement(
        self, connection: sa.Connection, statement: sa.Executable, parameters: Any = None
    ) -> FetchRows:
        """Execute `statement` in order. A remote store receives it in the round trip of a later one."""
        result = connection.execute(statement, parameters)
        rows = result.all() if result.returns_rows else []
        return lambda: rows

    def find_local_address(self) -> str:
        """Return the IP address from which this machine reaches the store."""
        return "127.0.0.1"

    def terminate_expired_transactions(self) -> None:  # noqa: B027
        """Roll back the transactions of paused clients that are past their deadlines. Call it regularly."""

    def close(self) -> None:
        self.engine.dispose()

    def acquire_lock(self, connection: sa.Connection, name: bytes, *, shared: bool) -> None:
        """Hold a named reader-writer lock until the end of a WRITE transaction."""
        self.defer_lock(connection, name, shared=shared)
        connection.exec_driver_sql("SELECT 1")

    @abc.abstractmethod
    def defer_lock(self, connection: sa.Connection, name: bytes, *, shared: bool) -> None:
        """Like `acquire_lock`, but the lock is held only once the next statement runs."""

    @abc.abstractmethod
    def build_store_id(self) -> sa.ColumnElement[str]:
        """Return an ID that a store shares with its standbys, but not with a restored dump or copied file."""

    @abc.abstractmethod
    def build_insert(self, table: sa.Table) -> Any:
        """Return an INSERT that has `on_conflict_do_nothing` and `on_conflict_do_update`."""

    @abc.abstractmethod
    def _open_transaction(
        self, access: Access, is_bulk: bool
    ) -> contextlib.AbstractContextManager[sa.Connection]: ...

    @abc.abstractmethod
    def _is_missing_table(self, error: BaseException | None) -> bool: ...
