"""The group commit: the transaction after which updates are acknowledged."""

import functools
import math
import secrets
from collections.abc import Collection, Sequence

import numpy as np
import sqlalchemy as sa

from splittune.errors import RefusalCode
from splittune.store import schema
from splittune.store.records import RunState, StoredReceipt, Update
from splittune.store.sketch import compute_sketch
from splittune.store.transaction import RunTransaction

UpdateKey = tuple[bytes, int]

MAX_INTEGER = 2**31 - 1
MAX_MAGNITUDE = 1e18
"""Larger gradient values could overflow float32 when they are summed or squared."""

_STATE_REFUSALS = {
    RunState.PAUSED: RefusalCode.RUN_PAUSED,
    RunState.DRAINING: RefusalCode.RUN_CLOSED,
    RunState.SEALED: RefusalCode.RUN_CLOSED,
    RunState.HALTED: RefusalCode.LEDGER_ROLLBACK,
}


def _is_storable(update: Update, value_count: int) -> bool:
    indices = (update.step_index, update.epoch_index, update.version_number)
    return (
        all(0 <= index <= MAX_INTEGER for index in indices)
        and 0 < update.sample_count <= update.token_count <= MAX_INTEGER
        and abs(update.loss_sum or 0.0) < MAX_MAGNITUDE
        and update.gradient.shape == (value_count,)
        and bool(np.abs(update.gradient).max() < MAX_MAGNITUDE)
    )


def _sum_gradients(updates: Collection[Update], value_count: int) -> np.ndarray:
    gradient_sum = np.zeros(value_count, np.float32)
    for update in updates:
        gradient_sum += update.gradient
    return gradient_sum


class Group:
    """Updates that are committed together. The arithmetic is done here, before any lock is held."""

    def __init__(self, run_id: bytes, shard_id: str, updates: Sequence[Update], value_count: int) -> None:
        self._shard_id = shard_id
        self._keys = [(update.phone_id, update.step_index) for update in updates]
        self._candidates: dict[UpdateKey, Update] = {}
        for key, update in zip(self._keys, updates, strict=True):
            if key not in self._candidates and _is_storable(update, value_count):
                self._candidates[key] = update
        self._sketches = {
            key: compute_sketch(update.gradient, run_id) for key, update in self._candidates.items()
        }
        self._gradient_sum = _sum_gradients(self._candidates.values(), value_count)

    def commit(self, transaction: RunTransaction) -> list[StoredReceipt | RefusalCode]:
        """Store the new updates and their sum. The transaction must hold the run's shared lock."""
        previous_keys = [(phone_id, step_index - 1) for phone_id, step_index in self._candidates]
        attempt_ids = _read_attempt_ids(transaction, [*self._keys, *previous_keys])
        refusals = self._find_refusals(transaction, attempt_ids)
        # Sorted keys keep two shards that insert the same steps from deadlocking.
        new_keys = sorted(self._candidates.keys() - attempt_ids.keys() - refusals.keys())
        if new_keys:
            inserted_keys = self._insert_updates(transaction, new_keys)
            attempt_ids.update({key: self._candidates[key].attempt_id for key in inserted_keys})
            if len(inserted_keys) < len(new_keys):
                attempt_ids.update(_read_attempt_ids(transaction, set(new_keys) - inserted_keys))
        return [
            StoredReceipt(step_index=key[1], attempt_id=attempt_ids[key])
            if key in attempt_ids
            else refusals.get(key, RefusalCode.MALFORMED)
            for key in self._keys
        ]

    def _find_refusals(
        self, transaction: RunTransaction, attempt_ids: dict[UpdateKey, bytes]
    ) -> dict[UpdateKey, RefusalCode]:
        """Return the refusals of updates that are not duplicates. Halts the run on a contradiction."""
        phones = schema.phones
        phone_ids = sorted({phone_id for phone_id, _ in self._keys})
        query = transaction.select_rows(
            phones, [phones.c.phone_id, phones.c.is_revoked], phones.c.phone_id.in_(phone_ids)
        )
        is_revoked = {row.phone_id: row.is_revoked for row in transaction.connection.execute(query)}
        refusals = {}
        for key, update in self._candidates.items():
            if key in attempt_ids:
                continue
            if is_revoked.get(update.phone_id):
                refusals[key] = RefusalCode.UNAUTHORIZED
            elif transaction.run_state in _STATE_REFUSALS:
                refusals[key] = _STATE_REFUSALS[transaction.run_state]
            elif reason := _find_contradiction(update, is_revoked, attempt_ids, transaction.version_number):
                transaction.halt_run(f"phone {update.phone_id.hex()} {reason}")
                return dict.fromkeys(self._candidates, RefusalCode.LEDGER_ROLLBACK)
        return refusals

    def _insert_updates(self, transaction: RunTransaction, keys: list[UpdateKey]) -> set[UpdateKey]:
        """Return the keys that no concurrent transaction won. Only their gradients enter the stored sum."""
        table = schema.updates
        group_id = secrets.token_bytes(schema.GROUP_ID_BYTES)
        copied_columns = set(table.c.keys()) - {"run_id", "group_id", "sketch"}
        rows = [
            {column: getattr(self._candidates[key], column) for column in copied_columns}
            | {"run_id": transaction.run_id, "group_id": group_id, "sketch": self._sketches[key]}
            for key in keys
        ]
        statement = transaction.database.build_insert(table).on_conflict_do_nothing()
        result = transaction.connection.execute(
            statement.returning(table.c.phone_id, table.c.step_index), rows
        )
        inserted_keys = {(row.phone_id, row.step_index) for row in result}
        inserted = [self._candidates[key] for key in keys if key in inserted_keys]
        if inserted:
            is_complete = len(inserted) == len(self._candidates)
            transaction.insert_row(
                schema.unclaimed_groups,
                group_id=group_id,
                shard_id=self._shard_id,
                committed_at=transaction.database.current_time,
                update_count=len(inserted),
                sample_count=sum(update.sample_count for update in inserted),
                token_count=sum(update.token_count for update in inserted),
                loss_sum=math.fsum(update.loss_sum or 0.0 for update in inserted),
                loss_token_count=sum(
                    update.token_count for update in inserted if update.loss_sum is not None
                ),
                version_sum=sum(update.version_number for update in inserted),
                gradient_sum=self._gradient_sum
                if is_complete
                else _sum_gradients(inserted, transaction.value_count),
            )
        return inserted_keys


def _find_contradiction(
    update: Update,
    enrolled_phone_ids: Collection[bytes],
    attempt_ids: dict[UpdateKey, bytes],
    version_number: int,
) -> str | None:
    """Describe what the update proves that the store has lost, if anything."""
    if update.phone_id not in enrolled_phone_ids:
        return "holds a credential, but the store has no record of its enrolment"
    previous_index = update.step_index - 1
    if (
        previous_index >= 0
        and attempt_ids.get((update.phone_id, previous_index)) != update.previous_attempt_id
    ):
        return f"holds a receipt for step {previous_index} that the store does not have"
    if update.version_number > version_number:
        return f"trained on version {update.version_number}, but the store ends at version {version_number}"
    return None


@functools.lru_cache(maxsize=256)
def _build_key_query(key_count: int) -> sa.TextClause:
    # A correlated subquery makes both planners do one primary-key lookup per key, whatever their statistics.
    key_rows = ", ".join(f"(:phone_{index}, :step_{index})" for index in range(key_count))
    return sa.text(
        f"WITH keys (phone_id, step_index) AS (VALUES {key_rows}) "
        "SELECT phone_id, step_index, (SELECT attempt_id FROM updates WHERE run_id = :run_id "
        "AND updates.phone_id = keys.phone_id AND updates.step_index = keys.step_index) FROM keys"
    )


def _read_attempt_ids(transaction: RunTransaction, keys: Collection[UpdateKey]) -> dict[UpdateKey, bytes]:
    """Return the winning attempts of those `keys` that are stored."""
    valid_keys = {key for key in keys if 0 <= key[1] <= MAX_INTEGER}
    if not valid_keys:
        return {}
    parameters: dict[str, bytes | int] = {"run_id": transaction.run_id}
    for index, key in enumerate(valid_keys):
        parameters[f"phone_{index}"], parameters[f"step_{index}"] = key
    rows = transaction.connection.execute(_build_key_query(len(valid_keys)), parameters)
    return {
        (phone_id, step_index): attempt_id
        for phone_id, step_index, attempt_id in rows
        if attempt_id is not None
    }
