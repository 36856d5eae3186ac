"""Sends several SQLAlchemy statements to PostgreSQL in one round trip, with psycopg's pipeline mode."""

import functools
from dataclasses import dataclass
from typing import Any
from weakref import WeakKeyDictionary

import psycopg
import sqlalchemy as sa
from psycopg.rows import namedtuple_row

from splittune.store.database import FetchRows


@dataclass
class _DeferredStatement:
    sql: str
    parameters: Any
    is_repeated: bool
    cursor: psycopg.Cursor[Any] | None = None
    """Holds the result once the statement is sent."""


_QUEUES: WeakKeyDictionary[sa.Connection, list[_DeferredStatement]] = WeakKeyDictionary()


def enable_deferral(engine: sa.Engine) -> None:
    for event_name in ("do_execute", "do_executemany"):
        sa.event.listen(engine, event_name, _intercept_statement)


def defer_statement(connection: sa.Connection, statement: Any, parameters: Any = None) -> FetchRows:
    connection.execute(statement, parameters, execution_options={"is_deferred": True})
    deferred = _QUEUES[connection][-1]

    def fetch_rows() -> list[Any]:
        if deferred.cursor is None:
            connection.exec_driver_sql("SELECT 1")
        assert deferred.cursor is not None
        deferred.cursor.row_factory = namedtuple_row
        rows = deferred.cursor.fetchall()
        dialect = connection.dialect
        for column in getattr(statement, "exported_columns", ()):
            if isinstance(column.type, sa.TypeDecorator | sa.Enum):
                convert: Any = column.type.dialect_impl(dialect).result_processor(dialect, None)
                rows = [row._replace(**{column.name: convert(getattr(row, column.name))}) for row in rows]
        return rows

    return functools.cache(fetch_rows)


def _intercept_statement(cursor: Any, sql: str, parameters: Any, context: Any) -> bool:
    """Queue a deferred statement, or send the queue with this one. Return False to leave it to SQLAlchemy."""
    connection = context.root_connection
    statement = _DeferredStatement(sql, parameters, context.executemany)
    if context.execution_options.get("is_deferred"):
        _QUEUES.setdefault(connection, []).append(statement)
        return True
    if connection not in _QUEUES:
        return False
    with cursor.connection.pipeline():
        for deferred in _QUEUES.pop(connection):
            _send_statement(deferred, cursor.connection.cursor())
        _send_statement(statement, cursor)
    return True


def _send_statement(statement: _DeferredStatement, cursor: Any) -> None:
    statement.cursor = cursor
    (cursor.executemany if statement.is_repeated else cursor.execute)(statement.sql, statement.parameters)
