"""Statements that write many small rows. PostgreSQL gets them as one JSON array, and plans only once."""

import functools
import json
from typing import Any

import numpy as np
import sqlalchemy as sa


def build_bulk_write(
    dialect_name: str, table: sa.Table, rows: list[dict[str, Any]], *, is_insert: bool
) -> tuple[sa.Executable, Any]:
    """Return the statement and parameters that insert `rows`, or update the rows with their primary keys."""
    is_json = dialect_name == "postgresql"
    statement = _build_statement(table, tuple(rows[0]), is_insert, is_json)
    return statement, {"rows": json.dumps(rows, default=_encode_bytea)} if is_json else rows


@functools.cache
def _build_statement(
    table: sa.Table, names: tuple[str, ...], is_insert: bool, is_json: bool
) -> sa.Executable:
    source = f"FROM json_populate_recordset(CAST(NULL AS {table.name}), CAST(:rows AS json)) AS source"
    if is_insert:
        return sa.text(f"INSERT INTO {table.name} SELECT * {source}") if is_json else table.insert()
    values = {name: f"source.{name}" if is_json else f":{name}" for name in names}
    conditions = [f"{table.name}.{column.name} = {values.pop(column.name)}" for column in table.primary_key]
    changes = ", ".join(f"{name} = {value}" for name, value in values.items())
    return sa.text(
        f"UPDATE {table.name} SET {changes} {source if is_json else ''} WHERE {' AND '.join(conditions)}"
    )


def _encode_bytea(value: bytes | np.ndarray) -> str:
    return "\\x" + (value if isinstance(value, bytes) else value.astype("<f4").tobytes()).hex()
