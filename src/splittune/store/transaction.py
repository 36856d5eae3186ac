"""A transaction on the rows of one run."""

import dataclasses
from collections.abc import Iterable
from typing import Any, TypeVar

import sqlalchemy as sa

from splittune.errors import LedgerRollbackError, StoreUnavailableError
from splittune.store.bulk_writes import build_bulk_write
from splittune.store.database import Database, FetchRows
from splittune.store.records import RunState, Stream
from splittune.store.schema import (
    phone_totals,
    require_supported_version,
    rounds,
    runs,
    schema_version,
    unclaimed_groups,
)
from splittune.training.progress import RunProgress

Record = TypeVar("Record")

RUN_ID = sa.bindparam("current_run_id", type_=sa.LargeBinary)
"""For statements that are built once, because building one takes longer than executing it."""
MOVED_STATE_PREFIX = "moved:"
"""Precedes `runs.state` in a store from which the run has moved."""


def select_records(table: sa.Table, record_type: type) -> sa.Select[Any]:
    """Select, from the rows of `RUN_ID`, the columns that are the fields of a dataclass."""
    columns = [table.c[field.name] for field in dataclasses.fields(record_type)]
    return sa.select(*columns).where(table.c.run_id == RUN_ID)


def _select_from_latest_round(stream: Stream, column: sa.Column[int]) -> sa.ScalarSelect[int]:
    query = sa.select(column).where(rounds.c.run_id == RUN_ID, rounds.c.stream == stream)
    return query.order_by(rounds.c.number.desc()).limit(1).scalar_subquery()


def _select_sum(column: sa.Column[int], *conditions: sa.ColumnElement[bool]) -> sa.ScalarSelect[int]:
    total = sa.cast(sa.func.coalesce(sa.func.sum(column), 0), sa.BigInteger)
    return sa.select(total).where(column.table.c.run_id == RUN_ID, *conditions).scalar_subquery()


_SELECT_RUN = sa.select(
    *(column for column in runs.c if column is not runs.c.manifest),
    _select_from_latest_round(Stream.SHARD, rounds.c.number).label("shard_version_number"),
    _select_from_latest_round(Stream.PHONE, rounds.c.number).label("phone_version_number"),
    sa.select(schema_version.c.version).scalar_subquery().label("schema_version"),
).where(runs.c.run_id == RUN_ID)
# One statement, so that a concurrent round cannot make tokens count twice or not at all.
_SELECT_TOTALS = sa.select(
    _select_from_latest_round(Stream.SHARD, rounds.c.total_token_count).label("claimed_token_count"),
    *(_select_sum(column).label(column.name) for column in phone_totals.c if not column.primary_key),
    *(
        _select_sum(unclaimed_groups.c.token_count, unclaimed_groups.c.stream == stream).label(
            f"unclaimed_{stream}_token_count"
        )
        for stream in Stream
    ),
)


class RunTransaction:
    """Statement builders that are scoped to one run, and the run's state when the transaction began."""

    def __init__(self, database: Database, connection: sa.Connection, run_id: bytes) -> None:
        self.database = database
        self.connection = connection
        self.run_id = run_id
        self._fetch_run = self.defer_statement(_SELECT_RUN)
        self._fetch_totals: FetchRows | None = None

    def require_run(self, *, allows_moved: bool = False) -> None:
        if not self._fetch_run():
            raise LedgerRollbackError(
                f"the store holds no run {self.run_id.hex()}: it is old or its url is wrong"
            )
        require_supported_version(self._fetch_run()[0].schema_version)
        if not allows_moved and self._fetch_run()[0].state.startswith(MOVED_STATE_PREFIX):
            raise StoreUnavailableError(
                f"run {self.run_id.hex()} has moved out of this store; use the server/ directory that "
                "`admin set-store` wrote, or repeat that command with the new store's URL"
            )

    @property
    def run_row(self) -> Any:
        self.require_run()
        return self._fetch_run()[0]

    @property
    def run_state(self) -> RunState:
        return RunState(self.run_row.state)

    @property
    def version_numbers(self) -> dict[Stream, int]:
        run = self.run_row
        return {Stream.SHARD: run.shard_version_number, Stream.PHONE: run.phone_version_number}

    def defer_totals(self) -> FetchRows:
        """Request the sums over whole tables, which few transactions need, unless they are requested."""
        self._fetch_totals = self._fetch_totals or self.defer_statement(_SELECT_TOTALS)
        return self._fetch_totals

    @property
    def _totals(self) -> Any:
        self.require_run()
        return self.defer_totals()()[0]

    @property
    def unclaimed_token_counts(self) -> dict[Stream, int]:
        return {
            Stream.SHARD: self._totals.unclaimed_shard_token_count,
            Stream.PHONE: self._totals.unclaimed_phone_token_count,
        }

    @property
    def progress(self) -> RunProgress:
        totals = self._totals
        return RunProgress(
            reported_token_count=totals.reported_token_count,
            acknowledged_token_count=totals.claimed_token_count + totals.unclaimed_shard_token_count,
            phone_count=totals.phone_count,
            cool_down_start_token_count=self.run_row.cool_down_start_token_count,
            is_cool_down_complete=bool(self.run_row.is_cool_down_complete),
        )

    def execute_statement(self, statement: sa.Executable, **parameters: Any) -> sa.CursorResult[Any]:
        """Execute a statement that may refer to `RUN_ID`."""
        return self.connection.execute(statement, {RUN_ID.key: self.run_id, **parameters})

    def defer_statement(self, statement: sa.Executable, **parameters: Any) -> FetchRows:
        """Like `execute_statement`, but without a round trip of its own."""
        return self.database.defer_statement(
            self.connection, statement, {RUN_ID.key: self.run_id, **parameters}
        )

    def insert_rows(self, table: sa.Table, rows: Iterable[dict[str, Any]]) -> None:
        """Defer the insertion of `rows`, which all have the same columns."""
        self._write_rows(table, rows, is_insert=True)

    def replace_columns(self, table: sa.Table, rows: Iterable[dict[str, Any]]) -> None:
        """Defer updates. Each of `rows` has a primary key, and new values of the same other columns."""
        self._write_rows(table, rows, is_insert=False)

    def _write_rows(self, table: sa.Table, rows: Iterable[dict[str, Any]], *, is_insert: bool) -> None:
        if run_rows := [{"run_id": self.run_id, **row} for row in rows]:
            write = build_bulk_write(self.connection.dialect.name, table, run_rows, is_insert=is_insert)
            self.database.defer_statement(self.connection, *write)

    def select_rows(self, table: sa.Table, columns: Iterable[Any], *conditions: Any) -> sa.Select[Any]:
        return sa.select(*columns).select_from(table).where(table.c.run_id == self.run_id, *conditions)

    def read_value(self, table: sa.Table, column: Any, *conditions: Any) -> Any:
        """Return `column` of the first matching row, or None."""
        return self.connection.scalar(self.select_rows(table, [column], *conditions))

    def read_records(
        self,
        table: sa.Table,
        record_type: type[Record],
        *conditions: Any,
        order_by: Iterable[Any] = (),
        limit: int | None = None,
    ) -> list[Record]:
        """Return the matching rows as instances of a dataclass whose fields are columns of `table`."""
        query = select_records(table, record_type).where(*conditions).order_by(*order_by).limit(limit)
        return [record_type(**row._asdict()) for row in self.execute_statement(query)]

    def find_record(self, table: sa.Table, record_type: type[Record], **key: Any) -> Record | None:
        """Return the row whose columns have the values in `key`, or None."""
        row = self.execute_statement(select_records(table, record_type).filter_by(**key)).first()
        return None if row is None else record_type(**row._asdict())

    def insert_row(self, table: sa.Table, **values: Any) -> None:
        self.database.defer_statement(self.connection, table.insert(), {"run_id": self.run_id, **values})

    def update_rows(self, table: sa.Table, *conditions: Any, **values: Any) -> int:
        """Return the number of updated rows."""
        statement = table.update().where(table.c.run_id == self.run_id, *conditions).values(**values)
        return self.connection.execute(statement).rowcount

    def halt_run(self, reason: str) -> None:
        """Halt the run, keeping the first reason."""
        self.update_rows(
            runs, runs.c.state != RunState.HALTED.value, state=RunState.HALTED.value, halt_reason=reason
        )
