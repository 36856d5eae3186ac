"""What the ledger knows of phones that have finished, and of the references that they still need."""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass

import sqlalchemy as sa

from splittune.store.schema import phones, shard_updates
from splittune.store.transaction import RunTransaction

_FOLLOWS_COMPLETION = (
    phones.c.run_id == shard_updates.c.run_id,
    phones.c.phone_id == shard_updates.c.phone_id,
    shard_updates.c.step_index > sa.func.coalesce(phones.c.finished_step_index, -1),
)


@dataclass(frozen=True, kw_only=True)
class PhoneCompletion:
    """While it stays equal, so do the phone's active batches."""

    phone_id: bytes
    step_count: int
    finished_step_index: int | None
    uncovered_batch_ids: frozenset[bytes]
    """Of the steps after `finished_step_index` that have no phone update."""


def record_completion(transaction: RunTransaction, phone_id: bytes) -> None:
    """Record that the phone needs no reference of the steps that are saved so far."""
    last_index = sa.func.coalesce(sa.func.max(shard_updates.c.step_index), -1)
    query = transaction.select_rows(shard_updates, [last_index], shard_updates.c.phone_id == phone_id)
    transaction.update_rows(
        phones, phones.c.phone_id == phone_id, finished_step_index=query.scalar_subquery()
    )


def read_completions(transaction: RunTransaction, phone_ids: Collection[bytes]) -> list[PhoneCompletion]:
    """Return those of the phones that have finished at least once, or have no planned tokens left."""
    has_finished = phones.c.finished_step_index.is_not(None) | (
        phones.c.planned_token_count <= phones.c.acknowledged_token_count
    )
    conditions = (phones.c.phone_id.in_(phone_ids), has_finished)
    columns = [phones.c.phone_id, phones.c.step_count, phones.c.finished_step_index]
    rows = (
        transaction.connection.execute(transaction.select_rows(phones, columns, *conditions)).mappings().all()
    )
    updates = shard_updates.c
    query = transaction.select_rows(
        shard_updates,
        [updates.phone_id, updates.batch_id],
        *conditions,
        *_FOLLOWS_COMPLETION,
        updates.phone_update_index.is_(None),
    )
    batch_ids: dict[bytes, set[bytes]] = defaultdict(set)
    for step in transaction.connection.execute(query.distinct()) if rows else ():
        batch_ids[step.phone_id].add(step.batch_id)
    return [PhoneCompletion(**row, uncovered_batch_ids=frozenset(batch_ids[row["phone_id"]])) for row in rows]


def read_active_batches(
    transaction: RunTransaction, phone_ids: Collection[bytes]
) -> set[tuple[bytes, bytes]]:
    """Return the phone and batch IDs with an epoch left, and a step since the phone's last completion."""
    updates = shard_updates.c
    query = (
        transaction.select_rows(
            shard_updates,
            [updates.phone_id, updates.batch_id],
            updates.phone_id.in_(phone_ids),
            *_FOLLOWS_COMPLETION,
        )
        .group_by(updates.phone_id, updates.batch_id)
        .having(sa.func.max(updates.epoch_index) + 1 < transaction.run_row.epoch_count)
    )
    return {(row.phone_id, row.batch_id) for row in transaction.connection.execute(query)}
