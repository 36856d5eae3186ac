"""Sends several SQLAlchemy statements to PostgreSQL in one round trip, with psycopg's pipeline mode."""

import contextlib
import functools
from dataclasses import dataclass
from typing import Any

import psycopg
import sqlalchemy as sa
from psycopg.rows import namedtuple_row

from splittune.store.database import FetchRows


@dataclass
class _DeferredStatement:
    sql: str
    parameters: Any
    is_repeated: bool
    cursor: Any


class PipelinedConnection(psycopg.Connection[Any]):
    """Stays in pipeline mode until its transaction ends.

    When psycopg leaves that mode, it sends a Flush message after the last Sync. That message stops the
    server's `idle_in_transaction_session_timeout`, so a client that was then paused would keep its locks.
    """

    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        self.queue: list[_DeferredStatement] = []
        self.open_pipeline: psycopg.Pipeline | None = None
        """Set once the transaction has sent a statement."""
        self._pipeline_stack = contextlib.ExitStack()

    def send_queue(self) -> psycopg.Pipeline:
        if self.open_pipeline is None:
            self.open_pipeline = self._pipeline_stack.enter_context(self.pipeline())
        statements, self.queue = self.queue, []
        for statement in statements:
            execute = statement.cursor.executemany if statement.is_repeated else statement.cursor.execute
            execute(statement.sql, statement.parameters)
        return self.open_pipeline

    def commit(self) -> None:
        """If the queue has its own COMMIT, this takes one round trip."""
        try:
            self.send_queue()
            self._close_pipeline()
        except psycopg.Error:
            # SQLAlchemy assumes that a failed commit has ended the transaction.
            with contextlib.suppress(psycopg.Error):
                self.rollback()
            raise
        super().commit()

    def rollback(self) -> None:
        with contextlib.suppress(psycopg.Error):
            self._close_pipeline()
        super().rollback()

    def close(self) -> None:
        super().close()
        with contextlib.suppress(psycopg.Error):
            self._close_pipeline()

    def _close_pipeline(self) -> None:
        self.queue = []
        self.open_pipeline = None
        self._pipeline_stack.close()


def enable_deferral(engine: sa.Engine) -> None:
    """The engine's connections must be `PipelinedConnection`s."""
    for event_name in ("do_execute", "do_executemany"):
        sa.event.listen(engine, event_name, _intercept_statement)


def defer_statement(connection: sa.Connection, statement: Any, parameters: Any = None) -> FetchRows:
    driver_connection: Any = connection.connection.driver_connection
    cursor = driver_connection.cursor()
    connection.execute(statement, parameters, execution_options={"deferred_cursor": cursor})

    def fetch_rows() -> list[Any]:
        if cursor.pgresult is None:
            connection.exec_driver_sql("SELECT 1")
        cursor.row_factory = namedtuple_row
        rows = cursor.fetchall()
        dialect = connection.dialect
        for column in getattr(statement, "exported_columns", ()):
            if isinstance(column.type, sa.TypeDecorator | sa.Enum):
                convert: Any = column.type.dialect_impl(dialect).result_processor(dialect, None)
                rows = [row._replace(**{column.name: convert(getattr(row, column.name))}) for row in rows]
        return rows

    return functools.cache(fetch_rows)


def _intercept_statement(cursor: Any, sql: str, parameters: Any, context: Any) -> bool:
    """Queue a deferred statement, or send the queue with this one. Return False to leave it to SQLAlchemy."""
    connection: PipelinedConnection = cursor.connection
    deferred_cursor = context.execution_options.get("deferred_cursor")
    if not (deferred_cursor or connection.queue or connection.open_pipeline):
        return False
    connection.queue.append(
        _DeferredStatement(sql, parameters, context.executemany, deferred_cursor or cursor)
    )
    if deferred_cursor is None:
        connection.send_queue().sync()
    return True
