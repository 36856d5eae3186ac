"""Lookups of the saved updates that decide about new ones."""

import dataclasses
import functools
import itertools
from collections.abc import Callable, Collection
from typing import Any

import sqlalchemy as sa

from splittune.store.records import SavedPhoneUpdate, SavedStep, Stream
from splittune.store.schema import UPDATE_TABLES, phone_updates, shard_updates, unclaimed_groups
from splittune.store.transaction import RUN_ID, RunTransaction, select_records

STEP_KEY = ("phone_id", "step_index")
VISIT_KEY = ("phone_id", "batch_id", "epoch_index")
MAX_KEY_COUNT = 256
"""The keys of one statement. It keeps a lookup within the parameter limit of SQLite."""

_STEP_FIELDS = [field.name for field in dataclasses.fields(SavedStep)]
_IS_PHONE = shard_updates.c.phone_id == sa.bindparam("phone_id")
_SELECT_STEPS = (
    select_records(shard_updates, SavedStep)
    .where(_IS_PHONE, shard_updates.c.step_index >= sa.bindparam("start_index"))
    .order_by(shard_updates.c.step_index)
)
_STEP_INDEX = sa.bindparam("step_index", type_=sa.BigInteger)
_IS_STEP = sa.and_(shard_updates.c.run_id == RUN_ID, _IS_PHONE, shard_updates.c.step_index == _STEP_INDEX)
_SELECT_UPDATE_ID = sa.select(phone_updates.c.attempt_id).filter_by(
    run_id=RUN_ID, phone_id=sa.bindparam("phone_id")
)
_SELECT_ATTEMPT_ID = {
    Stream.SHARD: sa.select(shard_updates.c.attempt_id).where(_IS_STEP),
    Stream.PHONE: _SELECT_UPDATE_ID.filter_by(
        step_index=sa.select(shard_updates.c.phone_update_index).where(_IS_STEP).scalar_subquery()
    ),
}
_SELECT_COVERED_STEPS = (
    sa.select(shard_updates.c.step_index)
    .filter_by(run_id=RUN_ID, phone_update_index=_STEP_INDEX)
    .where(_IS_PHONE, shard_updates.c.step_index >= _STEP_INDEX)
    .add_columns(_SELECT_UPDATE_ID.filter_by(step_index=_STEP_INDEX).scalar_subquery().label("attempt_id"))
    .order_by(shard_updates.c.step_index)
)


@functools.lru_cache(maxsize=512)
def _build_key_query(key_columns: tuple[str, ...], key_count: int | None) -> sa.TextClause:
    """Both forms make the planner do one index lookup for each key, whatever its statistics.

    Without `key_count`, the form is PostgreSQL's, which takes one array for each column.
    """
    selected = ", ".join(f"steps.{name}" for name in ("phone_id", *_STEP_FIELDS))
    conditions = " AND ".join(f"steps.{column} = keys.{column}" for column in key_columns)
    source = f"shard_updates AS steps WHERE steps.run_id = :{RUN_ID.key} AND {conditions}"
    if key_count is None:
        arrays = (
            f"CAST(:{name} AS {'bytea' if name.endswith('_id') else 'bigint'}[])" for name in key_columns
        )
        keys = f"SELECT * FROM unnest({', '.join(arrays)})"
        source = f"LATERAL (SELECT * FROM {source} LIMIT 1) AS steps"
    else:
        keys = "VALUES " + ", ".join(
            f"({', '.join(f':{column}_{index}' for column in key_columns)})" for index in range(key_count)
        )
    return sa.text(
        f"WITH keys ({', '.join(key_columns)}) AS ({keys}) SELECT {selected} FROM keys CROSS JOIN {source}"
    )


def request_saved_steps(
    transaction: RunTransaction, key_columns: tuple[str, ...], keys: Collection[tuple[Any, ...]]
) -> Callable[[], list[tuple[bytes, SavedStep]]]:
    """Defer a lookup. Return the function that fetches the phone ID and the step of each stored key."""
    fetches = []
    remaining_keys = iter(keys)
    while page := list(itertools.islice(remaining_keys, MAX_KEY_COUNT)):
        columns = dict(zip(key_columns, map(list, zip(*page, strict=True)), strict=True))
        if transaction.connection.dialect.name == "postgresql":
            fetches.append(transaction.defer_statement(_build_key_query(key_columns, None), **columns))
        else:
            values = {f"{name}_{index}": key for name in columns for index, key in enumerate(columns[name])}
            fetches.append(transaction.defer_statement(_build_key_query(key_columns, len(page)), **values))
    return lambda: [
        (row.phone_id, SavedStep(**dict(zip(_STEP_FIELDS, row[1:], strict=True))))
        for fetch_rows in fetches
        for row in fetch_rows()
    ]


def request_step_range(
    transaction: RunTransaction, phone_id: bytes, start_index: int, limit: int | None
) -> Callable[[], list[SavedStep]]:
    """Defer a read of the phone's first `limit` steps from `start_index` on."""
    fetch_rows = transaction.defer_statement(
        _SELECT_STEPS.limit(limit), phone_id=phone_id, start_index=start_index
    )
    return lambda: [SavedStep(**row._asdict()) for row in fetch_rows()]


def request_attempt_id(
    transaction: RunTransaction, stream: Stream, phone_id: bytes, step_index: int
) -> Callable[[], bytes | None]:
    """Defer a read of the attempt ID of the update of `stream` that covers a step."""
    fetch_rows = transaction.defer_statement(
        _SELECT_ATTEMPT_ID[stream], phone_id=phone_id, step_index=step_index
    )
    return lambda: next((row.attempt_id for row in fetch_rows()), None)


def find_unclaimed_phones(
    transaction: RunTransaction, phone_ids: Collection[bytes]
) -> set[tuple[Stream, bytes]]:
    """Return each stream and each of `phone_ids` that has an update awaiting a round of that stream."""
    pairs: set[tuple[Stream, bytes]] = set()
    group_ids = transaction.select_rows(unclaimed_groups, [unclaimed_groups.c.group_id])
    for stream, table in UPDATE_TABLES.items():
        query = transaction.select_rows(
            table, [table.c.phone_id], table.c.phone_id.in_(phone_ids), table.c.group_id.in_(group_ids)
        )
        pairs.update((stream, phone_id) for phone_id in transaction.connection.scalars(query))
    return pairs


def read_phone_updates(
    transaction: RunTransaction, keys: Collection[tuple[bytes, int]]
) -> dict[tuple[bytes, int], SavedPhoneUpdate]:
    """Return saved phone updates by phone ID and lowest step index, in one round trip for all `keys`."""
    fetches = {
        key: transaction.defer_statement(_SELECT_COVERED_STEPS, phone_id=key[0], step_index=key[1])
        for key in keys
    }
    return {
        key: SavedPhoneUpdate(
            attempt_id=rows[0].attempt_id, step_indices=tuple(row.step_index for row in rows)
        )
        for key, fetch_rows in fetches.items()
        if (rows := fetch_rows()) and rows[0].attempt_id is not None
    }
