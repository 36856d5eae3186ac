"""A temporary SQLite file with one run's rows, from any old store and schema version.

Schema versions 3 and 4 only added tables and nullable columns, so a missing one reads as empty.
"""

import contextlib
import json
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Self

from splittune.errors import StoreUnavailableError
from splittune.upgrade.store.sql_stores import SqlStore
from splittune.upgrade.store.two_streams import split_into_streams

FENCED_STATE_COLUMN = "state_before_upgrade"
"""The name of `runs.state` in an upgraded store. Each transaction of each release reads that column."""

_TABLE_NAMES = (
    "runs",
    "phones",
    "former_phones",
    "phone_traffic",
    "revocations",
    "updates",
    "shard_updates",
    "phone_updates",
    "unclaimed_groups",
    "rounds",
    "versions",
    "stream_heads",
    "optimizer_states",
    "covariance_parts",
    "evaluation_candidates",
    "evaluation_reports",
)
_RENAMED_COLUMNS = {FENCED_STATE_COLUMN: "state", "joint_version_count": "legacy_version_count"}
_INDEXES = {
    "shard_updates": "phone_id, step_index",
    "phone_updates": "phone_id, step_index",
    "phone_traffic": "phone_id",
    "evaluation_reports": "phone_id",
    "phones": "phone_id",
    "rounds": "stream, number",
}

Row = dict[str, Any]


class Snapshot(contextlib.AbstractContextManager["Snapshot"]):
    def __init__(self, path: Path) -> None:
        self.path = path
        self.connection = sqlite3.connect(path)
        self.connection.executescript("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")
        self._table_names = self._read_table_names()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.connection.close()

    def iterate_rows(self, table_name: str, order: str = "rowid", **key: Any) -> Iterator[Row]:
        if table_name in self._table_names:
            condition = " AND ".join([f"{name} = :{name}" for name in key] or ["1"])
            cursor = self.connection.execute(
                f"SELECT * FROM {table_name} WHERE {condition} ORDER BY {order}", key
            )
            names = [column[0] for column in cursor.description]
            for values in cursor:
                yield dict(zip(names, values, strict=True))

    def find_row(self, table_name: str, order: str = "rowid", **key: Any) -> Row | None:
        return next(self.iterate_rows(table_name, order, **key), None)

    def count_rows(self) -> int:
        queries = (f"SELECT count(*) FROM {name}" for name in self._table_names)
        return sum(self.connection.execute(query).fetchone()[0] for query in queries)

    def copy_run(self, store: SqlStore, run_id: bytes) -> None:
        """Fill the empty snapshot, inside a transaction of `store`."""
        try:
            for name in _TABLE_NAMES:
                self._copy_table(store, name, name, [run_id])
            ((manifest,),) = self.connection.execute("SELECT manifest FROM runs")
            # Up to 0.3.0, a run found its predecessors' phones in their own rows.
            previous_run_ids = list(map(bytes.fromhex, json.loads(manifest).get("previous_runs", ())))
            self._copy_table(store, "phones", "earlier_phones", previous_run_ids)
            if "updates" in self._read_table_names():
                split_into_streams(self.connection, run_id)
            self._table_names = self._read_table_names()
            for name in self._table_names.intersection(_INDEXES):
                self.connection.execute(f"CREATE INDEX {name}_key ON {name} ({_INDEXES[name]})")
            self.connection.commit()
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_FULL:
                raise
            raise StoreUnavailableError(
                f"{self.path.parent} has no space for a copy of the old store; set TMPDIR to a larger disk"
            ) from None

    def _copy_table(self, store: SqlStore, name: str, copy_name: str, run_ids: list[bytes]) -> None:
        columns = store.list_columns(name)
        # Another application's table may have the name of one that this schema version lacks.
        if "run_id" not in columns:
            return
        columns.remove("run_id")
        names = ", ".join(f'"{_RENAMED_COLUMNS.get(column, column)}"' for column in columns)
        self.connection.execute(f"CREATE TABLE {copy_name} ({names})")
        selected = ", ".join(f'"{column}"' for column in columns)
        for run_id in run_ids:
            self.connection.executemany(
                f"INSERT INTO {copy_name} VALUES ({', '.join('?' * len(columns))})",
                store.iterate_rows(f"SELECT {selected} FROM {name} WHERE run_id = ?", [run_id]),
            )

    def _read_table_names(self) -> set[str]:
        return {
            name for (name,) in self.connection.execute("SELECT name FROM sqlite_master WHERE type = 'table'")
        }


def read_run_states(store: SqlStore) -> dict[bytes, str]:
    """Return the state of each run by ID. A database of another application has none."""
    columns = set(store.list_columns("runs"))
    if not ({"run_id", "halt_reason", "manifest"} <= columns and store.list_columns("unclaimed_groups")):
        return {}
    state_column = FENCED_STATE_COLUMN if FENCED_STATE_COLUMN in columns else "state"
    return {row[0]: row[1] for row in store.iterate_rows(f"SELECT run_id, {state_column} FROM runs")}
