"""The phones' rows: their roles, plans and acknowledged totals.

A transaction locks a phone's row before it changes anything of that phone, and rows of totals after it.
"""

import dataclasses
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping

import sqlalchemy as sa

from splittune.store.completions import record_completion
from splittune.store.records import PhoneRecord
from splittune.store.schema import PHONE_PARTITION_COUNT, phone_totals, phones
from splittune.store.transaction import RUN_ID, RunTransaction, select_records

# Sorted keys keep two transactions that lock the same phones from deadlocking.
_SELECT_PHONES = (
    select_records(phones, PhoneRecord)
    .where(phones.c.phone_id.in_(sa.bindparam("phone_ids", expanding=True)))
    .order_by(phones.c.phone_id)
)
_LOCK_PHONES = _SELECT_PHONES.with_for_update()
_TOTAL_NAMES = [column.name for column in phone_totals.c if not column.primary_key]
_ADD_TO_TOTALS = (
    phone_totals.update()
    .filter_by(run_id=RUN_ID, partition_index=sa.bindparam("partition_key"))
    .values(
        {
            name: sa.func.coalesce(phone_totals.c[name], 0) + sa.bindparam(f"added_{name}")
            for name in _TOTAL_NAMES
        }
    )
)


def request_phones(
    transaction: RunTransaction, phone_ids: Collection[bytes], *, locks_rows: bool
) -> Callable[[], dict[bytes, PhoneRecord]]:
    """Defer a read. Return the function that fetches the rows of those of the phones that are enrolled."""
    statement = _LOCK_PHONES if locks_rows else _SELECT_PHONES
    fetch_rows = transaction.defer_statement(statement, phone_ids=list(phone_ids))
    return lambda: {row.phone_id: PhoneRecord(**row._asdict()) for row in fetch_rows()}


def write_phones(
    transaction: RunTransaction, stored: Mapping[bytes, PhoneRecord], records: Collection[PhoneRecord]
) -> None:
    """Replace the locked rows in `stored` with `records`, and update the run's totals."""
    transaction.replace_columns(phones, map(vars, records))
    differences = defaultdict[int, Counter[str]](Counter)
    for record in records:
        amounts = differences[_get_partition_index(record.phone_id)]
        amounts.update(_count_tokens(record))
        amounts.subtract(_count_tokens(stored[record.phone_id]))
    for index, amounts in sorted(differences.items()):
        if any(amounts.values()):
            _add_to_total(transaction, index, amounts)


def _count_tokens(record: PhoneRecord) -> dict[str, int]:
    """Return the phone's contribution to `phone_totals`, by column name."""
    return {"reported_token_count": record.planned_token_count}


def build_totals_insert(run_id: bytes, phone_count: int = 0, reported_token_count: int = 0) -> sa.Insert:
    """Return the statement that creates a run's rows of totals."""
    rows = [(run_id, index, 0, 0) for index in range(1, PHONE_PARTITION_COUNT)]
    return phone_totals.insert().values([(run_id, 0, phone_count, reported_token_count), *rows])


def _get_partition_index(phone_id: bytes) -> int:
    return zlib.crc32(phone_id) % PHONE_PARTITION_COUNT


def _add_to_total(transaction: RunTransaction, partition_index: int, amounts: Counter[str]) -> None:
    """The statement is deferred, so that a group commit holds its locks for only one round trip."""
    parameters = {f"added_{name}": amounts[name] for name in _TOTAL_NAMES}
    transaction.defer_statement(_ADD_TO_TOTALS, partition_key=partition_index, **parameters)


def insert_phone(
    transaction: RunTransaction, phone_id: bytes, is_evaluating: bool, token_id: bytes | None
) -> None:
    """Enrol the phone, unless it is enrolled or another phone has `token_id`."""
    record = PhoneRecord(
        phone_id=phone_id,
        is_revoked=False,
        is_evaluating=is_evaluating,
        planned_token_count=0,
        acknowledged_token_count=0,
        step_count=0,
    )
    statement = transaction.database.build_insert(phones).on_conflict_do_nothing()
    row = {"run_id": transaction.run_id, "token_id": token_id, **vars(record)}
    is_new = transaction.connection.execute(statement.returning(phones.c.phone_id), row).first() is not None
    if is_new and not is_evaluating:
        _add_to_total(transaction, _get_partition_index(phone_id), Counter(phone_count=1))


def write_plan(
    transaction: RunTransaction,
    phone_id: bytes,
    planned_token_count: int,
) -> PhoneRecord | None:
    """Return the phone's updated record, or None if it is not enrolled."""
    stored = request_phones(transaction, [phone_id], locks_rows=True)()
    if not stored:
        return None
    record = apply_plan(transaction, stored[phone_id], planned_token_count)
    if record != stored[phone_id]:
        write_phones(transaction, stored, [record])
        if record.planned_token_count == record.acknowledged_token_count:
            # The phone has cancelled its remaining steps.
            record_completion(transaction, phone_id)
    return record


def apply_plan(
    transaction: RunTransaction,
    record: PhoneRecord,
    planned_token_count: int,
) -> PhoneRecord:
    """Return `record` with as much of the plan as the phone may train. Nothing is written."""
    if record.is_revoked or record.is_evaluating:
        planned_token_count = 0
    elif transaction.run_row.max_phone_token_count is not None:
        planned_token_count = min(planned_token_count, transaction.run_row.max_phone_token_count)
    return dataclasses.replace(
        record, planned_token_count=max(planned_token_count, record.acknowledged_token_count)
    )
