"""The renewal of a shard's lease, which also reserves its part of the limit on tokens in flight."""

import sqlalchemy as sa

from splittune.store.records import AllowanceRequest, ShardLease
from splittune.store.schema import shard_leases
from splittune.store.transaction import RunTransaction

_RENEWED_COLUMNS = ("url", "load", "demand_token_count", "reserved_token_count", "expires_at")


def renew_lease(
    transaction: RunTransaction, lease: ShardLease, request: AllowanceRequest, lease_seconds: float
) -> int:
    """Return the tokens that the shard may have in flight. Its steps in flight stay reserved in any case."""
    database = transaction.database
    allowance_token_count = _grant_allowance(transaction, lease.shard_id, request)
    insert = database.build_insert(shard_leases).values(
        run_id=transaction.run_id,
        reserved_token_count=max(allowance_token_count, request.in_flight_token_count),
        expires_at=database.current_time + lease_seconds,
        is_drain_requested=False,
        **vars(lease),
    )
    changes = {name: insert.excluded[name] for name in _RENEWED_COLUMNS}
    # An operator's request outlasts a restart of the shard. Its own draining before a stop does not.
    changes["is_draining"] = shard_leases.c.is_drain_requested | insert.excluded.is_draining
    transaction.connection.execute(
        insert.on_conflict_do_update(index_elements=["run_id", "shard_id"], set_=changes)
    )
    return allowance_token_count


def _grant_allowance(transaction: RunTransaction, shard_id: str, request: AllowanceRequest) -> int:
    def sum_reserved_tokens(condition: sa.ColumnElement[bool]) -> int:
        is_current = shard_leases.c.expires_at > transaction.database.current_time
        total = sa.func.sum(shard_leases.c.reserved_token_count)
        return int(transaction.read_value(shard_leases, total, is_current, condition) or 0)

    available_token_count = sum_reserved_tokens(shard_leases.c.shard_id == shard_id)
    # Only an increase needs the lock, and it does not wait for it, so a paused shard blocks no renewal.
    if request.token_count > available_token_count and transaction.database.try_acquire_lock(
        transaction.connection, b"allowances " + transaction.run_id
    ):
        others_token_count = sum_reserved_tokens(shard_leases.c.shard_id != shard_id)
        available_token_count = max(request.limit_token_count - others_token_count, 0)
    return min(request.token_count, available_token_count)
