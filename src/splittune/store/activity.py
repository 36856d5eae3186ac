"""What `status` and `report` show of a run's phones and pace. These reads scan the phones' rows."""

from collections.abc import Mapping
from dataclasses import dataclass

import sqlalchemy as sa

from splittune.store.records import Stream
from splittune.store.schema import phone_traffic, phones, rounds
from splittune.store.transaction import RunTransaction

ACTIVE_WINDOW_SECONDS = 300
DAY_SECONDS = 86_400


@dataclass(frozen=True, kw_only=True)
class PhoneTraffic:
    is_evaluating: bool
    uplink_bytes: int
    downlink_bytes: int


@dataclass(frozen=True, kw_only=True)
class RunActivity:
    phone_count: int
    """Phones that train, without the revoked and withdrawn ones."""
    evaluating_phone_count: int
    withdrawn_phone_count: int
    revoked_phone_count: int
    active_phone_count: int
    """Training phones with a request within `ACTIVE_WINDOW_SECONDS`, which the next field also covers."""
    tokens_per_second: float
    daily_tokens_per_second: float
    """The mean of the last day, since a fleet trains mostly at night."""


def write_traffic(
    transaction: RunTransaction, process_id: bytes, byte_counts: Mapping[bytes, tuple[int, int]]
) -> None:
    """Store one shard process's uplink and downlink totals by phone ID. Repeating the call is harmless."""
    insert = transaction.database.build_insert(phone_traffic).values(
        run_id=transaction.run_id, process_id=process_id, updated_at=transaction.database.current_time
    )
    changes = {name: insert.excluded[name] for name in ("uplink_bytes", "downlink_bytes", "updated_at")}
    transaction.connection.execute(
        insert.on_conflict_do_update(index_elements=list(phone_traffic.primary_key), set_=changes),
        [
            {"phone_id": phone_id, "uplink_bytes": uplink_bytes, "downlink_bytes": downlink_bytes}
            for phone_id, (uplink_bytes, downlink_bytes) in byte_counts.items()
        ],
    )


_IS_SAME_PHONE = (phone_traffic.c.run_id == phones.c.run_id) & (phone_traffic.c.phone_id == phones.c.phone_id)


def read_traffic(transaction: RunTransaction) -> list[PhoneTraffic]:
    sums = (sa.func.sum(phone_traffic.c.uplink_bytes), sa.func.sum(phone_traffic.c.downlink_bytes))
    # An inherited revocation or a withdrawal also gives a row to a phone that never enrolled in this run.
    has_participated = ~phones.c.is_revoked | phones.c.is_evaluating | (phones.c.step_count > 0)
    query = transaction.select_rows(phones, [phones.c.is_evaluating, *sums], _IS_SAME_PHONE, has_participated)
    rows = transaction.connection.execute(query.group_by(phones.c.phone_id, phones.c.is_evaluating))
    return [
        PhoneTraffic(is_evaluating=role, uplink_bytes=int(counts[0]), downlink_bytes=int(counts[1]))
        for role, *counts in map(list, rows)
    ]


def read_activity(transaction: RunTransaction) -> RunActivity:
    def count_phones(*conditions: sa.ColumnElement[bool]) -> int:
        return int(transaction.read_value(phones, sa.func.count(), *conditions))

    now = float(transaction.connection.execute(sa.select(transaction.database.current_time)).scalar_one())
    is_training = ~phones.c.is_revoked & ~phones.c.is_evaluating
    is_active = sa.exists().where(_IS_SAME_PHONE, phone_traffic.c.updated_at > now - ACTIVE_WINDOW_SECONDS)
    return RunActivity(
        phone_count=count_phones(is_training),
        evaluating_phone_count=count_phones(~phones.c.is_revoked, phones.c.is_evaluating),
        withdrawn_phone_count=count_phones(phones.c.is_withdrawn),
        revoked_phone_count=count_phones(phones.c.is_revoked, phones.c.is_withdrawn.is_not(True)),
        active_phone_count=count_phones(is_training, is_active),
        tokens_per_second=_measure_rate(transaction, now, ACTIVE_WINDOW_SECONDS),
        daily_tokens_per_second=_measure_rate(transaction, now, DAY_SECONDS),
    )


def _measure_rate(transaction: RunTransaction, now: float, window_seconds: float) -> float:
    """Return the tokens per second in the window, which starts at the run's first round at the earliest."""
    is_shard_stream = rounds.c.stream == Stream.SHARD
    first_time = transaction.read_value(rounds, rounds.c.committed_at, is_shard_stream, rounds.c.number == 1)
    start_time = max(first_time or now, now - window_seconds)
    token_count = transaction.read_value(
        rounds, sa.func.sum(rounds.c.token_count), is_shard_stream, rounds.c.committed_at > start_time
    )
    return float(token_count or 0) / max(now - start_time, 1.0)
