"""Shard leases, and the parts of the limit on tokens in flight that they reserve.

An increase takes two transactions and no lock: the shard commits its reservation, and then reads those of the
others. Of any concurrent increases, the last reader sees all (journal/in-flight-limit.md).
"""

from typing import NamedTuple

import sqlalchemy as sa

from splittune.store.records import AllowanceRequest, ShardLease
from splittune.store.schema import shard_leases
from splittune.store.transaction import RunTransaction

_RENEWED_COLUMNS = ("url", "load", "demand_token_count", "reserved_token_count", "expires_at")


class Reservation(NamedTuple):
    token_count: int
    held_token_count: int
    """The part that earlier renewals have confirmed."""


def write_lease(
    transaction: RunTransaction, lease: ShardLease, request: AllowanceRequest, lease_seconds: float
) -> Reservation:
    """Reserve as much of `request` as is held or free. Steps in flight stay reserved in any case."""
    own_token_count = _sum_reserved_tokens(transaction, shard_leases.c.shard_id == lease.shard_id)
    held_token_count = min(request.token_count, request.held_token_count, own_token_count)
    reservation = Reservation(request.token_count, held_token_count)
    if reservation.token_count > held_token_count:
        reservation = limit_reservation(transaction, lease.shard_id, reservation, request.limit_token_count)
    insert = transaction.database.build_insert(shard_leases).values(
        run_id=transaction.run_id,
        reserved_token_count=max(reservation.token_count, request.in_flight_token_count),
        expires_at=transaction.database.current_time + lease_seconds,
        is_drain_requested=False,
        **vars(lease),
    )
    changes = {name: insert.excluded[name] for name in _RENEWED_COLUMNS}
    # An operator's request outlasts a restart of the shard. Its own draining before a stop does not.
    changes["is_draining"] = shard_leases.c.is_drain_requested | insert.excluded.is_draining
    transaction.connection.execute(
        insert.on_conflict_do_update(index_elements=["run_id", "shard_id"], set_=changes)
    )
    return reservation


def limit_reservation(
    transaction: RunTransaction, shard_id: str, reservation: Reservation, limit_token_count: int
) -> Reservation:
    """Reduce an increase to what the current leases of other shards have not reserved."""
    free_token_count = limit_token_count - _sum_reserved_tokens(
        transaction, shard_leases.c.shard_id != shard_id
    )
    token_count = max(min(reservation.token_count, free_token_count), reservation.held_token_count)
    return reservation._replace(token_count=token_count)


def _sum_reserved_tokens(transaction: RunTransaction, condition: sa.ColumnElement[bool]) -> int:
    is_current = shard_leases.c.expires_at > transaction.database.current_time
    total = sa.func.sum(shard_leases.c.reserved_token_count)
    return int(transaction.read_value(shard_leases, total, is_current, condition) or 0)
