"""Leases of shards and aggregators. They guide routing, limits and round sizes, but not durability.

Every renewal writes a new random ID. A lease expires when another process has seen the same ID for
`lease_seconds` on its own monotonic clock, so the clocks of two machines are never compared.
"""

import dataclasses
import functools
import secrets
from collections.abc import Callable, Collection

import sqlalchemy as sa

from splittune.store.records import AggregatorContact, AggregatorLease, ShardClaim, ShardLease
from splittune.store.schema import aggregator_contacts, aggregator_leases, runs, shard_leases
from splittune.store.transaction import RUN_ID, RunTransaction, select_records

MAX_OBSERVATION_GAP_SECONDS = 1.25
"""A longer gap between two observations counts as this long: during a store outage, nobody could renew."""

_LEASE_FIELDS = [field.name for field in dataclasses.fields(ShardLease)]
_SELECT_LEASES = (
    select_records(shard_leases, ShardLease)
    .add_columns(shard_leases.c.renewal_id)
    .where(~shard_leases.c.is_expired)
    .order_by(shard_leases.c.shard_id)
)
_SELECT_CLAIMS = select_records(shard_leases, ShardClaim)
_SELECT_EXPIRY_COUNTS = sa.select(shard_leases.c.shard_id, shard_leases.c.expiry_count).where(
    shard_leases.c.run_id == RUN_ID,
    shard_leases.c.shard_id.in_(sa.bindparam("shard_ids", expanding=True)),
    ~shard_leases.c.is_expired,
)
_SELECT_AGGREGATOR_LEASES = (
    select_records(aggregator_leases, AggregatorLease)
    .add_columns(aggregator_leases.c.renewal_id)
    .order_by(aggregator_leases.c.url)
)


class LeaseMonitor:
    """Measures for how long one process has seen each renewal."""

    def __init__(self, lease_seconds: float) -> None:
        self._lease_seconds = lease_seconds
        self._ages: dict[bytes, float] = {}
        self._observation_time = 0.0

    def find_expired_renewals(self, renewal_ids: Collection[bytes], now: float) -> list[bytes]:
        gap_seconds = min(now - self._observation_time, MAX_OBSERVATION_GAP_SECONDS)
        self._observation_time = now
        ages = self._ages
        self._ages = {key: ages[key] + gap_seconds if key in ages else 0.0 for key in renewal_ids}
        return [renewal_id for renewal_id, age in self._ages.items() if age >= self._lease_seconds]


@functools.cache
def _build_upsert(current_time: sa.ColumnElement[float]) -> sa.TextClause:
    """SQLAlchemy compiles its own ON CONFLICT construct again on every execution."""
    values = {name: f":{name}" for name in (*_LEASE_FIELDS, "renewal_id")}
    values |= {"renewed_at": str(current_time), "is_expired": "false"}
    changes = {name: f"excluded.{name}" for name in values if name != "shard_id"}
    # A renewal must not overwrite an operator's request that the shard has not read yet.
    changes["is_draining"] += " OR shard_leases.is_drain_requested"
    changes["expiry_count"] = "coalesce(shard_leases.expiry_count, 0) + CAST(shard_leases.is_expired AS int)"
    return sa.text(
        f"INSERT INTO shard_leases (run_id, is_drain_requested, {', '.join(values)}) "
        f"VALUES (:{RUN_ID.key}, false, {', '.join(values.values())}) ON CONFLICT (run_id, shard_id) "
        f"DO UPDATE SET {', '.join(f'{name} = {value}' for name, value in changes.items())}"
    )


def write_lease(transaction: RunTransaction, lease: ShardLease) -> None:
    statement = _build_upsert(transaction.database.current_time)
    transaction.defer_statement(statement, renewal_id=secrets.token_bytes(8), **vars(lease))


def request_leases(transaction: RunTransaction) -> Callable[[], dict[bytes, ShardLease]]:
    """Defer a read. Return the function that fetches the leases not marked as expired, by renewal ID."""
    fetch_rows = transaction.defer_statement(_SELECT_LEASES)
    return lambda: {
        row.renewal_id: ShardLease(**dict(zip(_LEASE_FIELDS, row[:-1], strict=True))) for row in fetch_rows()
    }


def request_claims(transaction: RunTransaction) -> Callable[[], tuple[ShardClaim, ...]]:
    """Defer a read. Return the function that fetches the claims, with 0 for each count that is null."""
    fetch_rows = transaction.defer_statement(_SELECT_CLAIMS)
    return lambda: tuple(
        ShardClaim(shard_id, is_expired, *(int(count or 0) for count in counts))
        for shard_id, is_expired, *counts in fetch_rows()
    )


def request_expiry_counts(
    transaction: RunTransaction, shard_ids: Collection[str]
) -> Callable[[], dict[str, int]]:
    """Defer a read. Return the function that fetches `ShardClaim.expiry_count` of the unexpired leases."""
    fetch_rows = transaction.defer_statement(_SELECT_EXPIRY_COUNTS, shard_ids=list(shard_ids))
    return lambda: {shard_id: count or 0 for shard_id, count in fetch_rows()}


def expire_lease(transaction: RunTransaction, table: sa.Table, renewal_id: bytes) -> None:
    """Mark a shard's lease as expired, or delete an aggregator's, unless its row is locked.

    The owner may have stopped inside a renewal. Waiting for its lock would let the caller's own lease expire.
    """
    unlocked = transaction.select_rows(table, [table.c.renewal_id], table.c.renewal_id == renewal_id)
    is_unlocked = table.c.renewal_id.in_(unlocked.correlate(None).with_for_update(skip_locked=True))
    statement = table.update().values(is_expired=True) if table is shard_leases else table.delete()
    transaction.defer_statement(statement.where(table.c.run_id == RUN_ID, is_unlocked))


def expire_copied_leases(transaction: RunTransaction) -> None:
    """Expire all leases if they were written in another store, where their servers may still commit."""
    store_id = transaction.database.build_store_id()
    conditions = runs.c.run_id == RUN_ID, runs.c.store_id.is_distinct_from(store_id)
    copied_run = sa.select(runs.c.run_id).where(*conditions)
    for statement in (
        # A server that starts at the same time waits here, and so does not expire this one's lease.
        copied_run.with_for_update(key_share=True),
        shard_leases.update().where(shard_leases.c.run_id.in_(copied_run)).values(is_expired=sa.true()),
        aggregator_leases.delete().where(aggregator_leases.c.run_id.in_(copied_run)),
        runs.update().where(*conditions).values(store_id=store_id),
    ):
        transaction.defer_statement(statement)


def write_aggregator_lease(transaction: RunTransaction, lease: AggregatorLease) -> None:
    delete_aggregator_lease(transaction, url=lease.url)
    statement = transaction.database.build_insert(aggregator_leases).values(run_id=RUN_ID)
    transaction.defer_statement(
        statement.on_conflict_do_nothing(), renewal_id=secrets.token_bytes(8), **vars(lease)
    )


def write_aggregator_contact(
    transaction: RunTransaction, lease: AggregatorLease, contact: AggregatorContact
) -> None:
    key = {"certificate_digest": lease.certificate_digest}
    transaction.defer_statement(aggregator_contacts.delete().filter_by(run_id=RUN_ID, **key))
    statement = transaction.database.build_insert(aggregator_contacts).values(run_id=RUN_ID)
    transaction.defer_statement(statement.on_conflict_do_nothing(), **key, **vars(contact))


def delete_aggregator_lease(transaction: RunTransaction, **key: str | bytes) -> None:
    transaction.defer_statement(aggregator_leases.delete().filter_by(run_id=RUN_ID, **key))


def request_aggregator_leases(transaction: RunTransaction) -> Callable[[], dict[bytes, AggregatorLease]]:
    """Defer a read. Return the function that fetches the leases, by renewal ID."""
    fetch_rows = transaction.defer_statement(_SELECT_AGGREGATOR_LEASES)
    return lambda: {
        renewal_id: AggregatorLease(url=url, certificate_digest=digest, access_token=token)
        for url, digest, token, renewal_id in fetch_rows()
    }
