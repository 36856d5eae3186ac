"""What the ledger knows of phones that have finished, and of the references that they still need."""

from collections.abc import Collection
from dataclasses import dataclass

import sqlalchemy as sa

from splittune.store.schema import phones, shard_updates
from splittune.store.transaction import RunTransaction


@dataclass(frozen=True, kw_only=True)
class PhoneCompletion:
    """While it stays equal, so do the phone's active batches that have an epoch left."""

    phone_id: bytes
    step_count: int
    finished_step_index: int | None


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
    return transaction.read_records(phones, PhoneCompletion, phones.c.phone_id.in_(phone_ids), has_finished)


def read_active_batches(
    transaction: RunTransaction, phone_ids: Collection[bytes]
) -> dict[tuple[bytes, bytes], bool]:
    """Return, by phone and batch ID, the batches with a step since the phone's last completion.

    The value is True if an epoch is left, and False if only a phone update is missing. Others are omitted.
    """
    updates = shard_updates.c
    has_epoch_left = sa.func.max(updates.epoch_index) + 1 < transaction.run_row.epoch_count
    query = (
        transaction.select_rows(
            shard_updates,
            [updates.phone_id, updates.batch_id, has_epoch_left.label("has_epoch_left")],
            updates.phone_id.in_(phone_ids),
            phones.c.run_id == updates.run_id,
            phones.c.phone_id == updates.phone_id,
            updates.step_index > sa.func.coalesce(phones.c.finished_step_index, -1),
        )
        .group_by(updates.phone_id, updates.batch_id)
        .having(has_epoch_left | (sa.func.count(updates.phone_update_index) < sa.func.count()))
    )
    return {(row.phone_id, row.batch_id): row.has_epoch_left for row in transaction.connection.execute(query)}
