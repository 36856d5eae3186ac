"""A transaction on the rows of one run."""

import dataclasses
from collections.abc import Iterable
from typing import Any, TypeVar

import sqlalchemy as sa

from splittune.errors import LedgerRollbackError
from splittune.store.database import Database
from splittune.store.records import RunState
from splittune.store.schema import rounds, runs

Record = TypeVar("Record")

_SELECT_RUN = sa.select(
    runs.c.state,
    runs.c.value_count,
    sa.select(sa.func.max(rounds.c.number))
    .where(rounds.c.run_id == sa.bindparam("run_id"))
    .scalar_subquery(),
).where(runs.c.run_id == sa.bindparam("run_id"))


class RunTransaction:
    """Statement builders that are scoped to one run, and the run's state when the transaction began."""

    def __init__(self, database: Database, connection: sa.Connection, run_id: bytes) -> None:
        self.database = database
        self.connection = connection
        self.run_id = run_id
        row = connection.execute(_SELECT_RUN, {"run_id": run_id}).first()
        if row is None:
            raise LedgerRollbackError(f"the store holds no run {run_id.hex()}: it is old or its url is wrong")
        self.run_state = RunState(row[0])
        self.value_count: int = row[1]
        self.version_number: int = row[2]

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
        columns = [table.c[field.name] for field in dataclasses.fields(record_type)]  # type: ignore[arg-type]
        query = self.select_rows(table, columns, *conditions).order_by(*order_by).limit(limit)
        return [record_type(**row._asdict()) for row in self.connection.execute(query)]

    def insert_row(self, table: sa.Table, **values: Any) -> None:
        self.connection.execute(table.insert().values(run_id=self.run_id, **values))

    def update_rows(self, table: sa.Table, *conditions: Any, **values: Any) -> int:
        """Return the number of updated rows."""
        statement = table.update().where(table.c.run_id == self.run_id, *conditions).values(**values)
        return self.connection.execute(statement).rowcount

    def delete_rows(self, table: sa.Table, *conditions: Any) -> int:
        """Return the number of deleted rows."""
        return self.connection.execute(
            table.delete().where(table.c.run_id == self.run_id, *conditions)
        ).rowcount

    def halt_run(self, reason: str) -> None:
        """Halt the run, keeping the first reason."""
        self.update_rows(
            runs, runs.c.state != RunState.HALTED.value, state=RunState.HALTED.value, halt_reason=reason
        )
