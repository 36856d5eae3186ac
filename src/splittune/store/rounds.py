"""The round transaction, and the hash chain of versions."""

import hashlib
import math
from typing import Any

import numpy as np
import sqlalchemy as sa

from splittune.store import schema
from splittune.store.database import Database
from splittune.store.optimizer_states import write_optimizer_state
from splittune.store.records import RoundProposal, RunState, Stream
from splittune.store.schema import rounds, stream_heads, unclaimed_groups, versions
from splittune.store.sketch import compute_sketch
from splittune.store.transaction import RUN_ID, RunTransaction
from splittune.store.versions import compute_content_digest, prune_versions

MAX_DELETED_BYTES = 2**26
"""Limit on the gradient sums, counted as float32, that one transaction deletes on PostgreSQL."""
CLAIMED_RUN_ID_PREFIX = b"claimed:"
"""A larger round detaches its groups from the run by prefixing their `run_id`. They are deleted later."""

_STREAM_KEY: dict[str, Any] = {
    "run_id": RUN_ID,
    "stream": sa.bindparam("stream_key", type_=rounds.c.stream.type),
}
# The compare-and-swap on the parent's digest orders rounds, also across a failover that lost the parent.
_SWAP_HEAD = (
    stream_heads.update()
    .filter_by(version_digest=sa.bindparam("parent_digest"), **_STREAM_KEY)
    .returning(stream_heads.c.version_digest)
)
_CLAIMED_RUN_ID = sa.bindparam("claimed_run_id", type_=sa.LargeBinary)
# PostgreSQL deletes a sum chunk by chunk, but changes its row's key without reading it.
_DELETE_GROUPS, _DETACH_GROUPS = (
    statement.filter_by(**_STREAM_KEY)
    .where(unclaimed_groups.c.group_id.in_(sa.bindparam("group_ids", expanding=True)))
    # A round that has lost the swap must not lock the groups of the winner's next round.
    .where(sa.select(stream_heads).filter_by(version_digest=sa.bindparam("digest"), **_STREAM_KEY).exists())
    .returning(unclaimed_groups.c.group_id)
    for statement in (unclaimed_groups.delete(), unclaimed_groups.update().values(run_id=_CLAIMED_RUN_ID))
)
_DELETE_DETACHED_GROUPS = (
    unclaimed_groups.delete()
    .filter_by(run_id=_CLAIMED_RUN_ID)
    .where(unclaimed_groups.c.group_id.in_(sa.bindparam("group_ids", expanding=True)))
)
_SELECT_ROUND_TOTALS = sa.select(
    *rounds.c["total_update_count", "total_sample_count", "total_token_count"]
).filter_by(number=sa.bindparam("number"), **_STREAM_KEY)


class RoundConflictError(Exception):
    """Rolls back a round whose parent or groups are no longer current. It never leaves the store package."""


def compute_version_digest(parent_digest: bytes, content_digest: bytes) -> bytes:
    """Extend the hash chain. The parent digest of version 0 is the run's ID."""
    return hashlib.sha256(b"splittune version 1" + content_digest + parent_digest).digest()


def _compute_deletion_limit(value_count: int) -> int:
    """Return the number of sums of `value_count` values that one transaction may delete."""
    return max(MAX_DELETED_BYTES // (4 * max(value_count, 1)), 1)


def is_deletion_deferred(database: Database, proposal: RoundProposal) -> bool:
    """SQLite has no deadline for a running transaction, and would copy each sum to change its key."""
    max_group_count = _compute_deletion_limit(proposal.gradient_sum.size)
    return database.has_concurrent_writes and len(proposal.groups) > max_group_count


def delete_detached_batch(transaction: RunTransaction) -> int:
    """Delete up to `MAX_DELETED_BYTES` of the groups that rounds have detached. Return their number."""
    run = transaction.run_row
    claimed_run_id = CLAIMED_RUN_ID_PREFIX + transaction.run_id
    query = sa.select(unclaimed_groups.c.group_id).filter_by(run_id=claimed_run_id)
    query = query.limit(_compute_deletion_limit(max(run.shard_value_count, run.phone_value_count)))
    group_ids = transaction.connection.scalars(query.with_for_update(skip_locked=True)).all()
    if group_ids:
        transaction.defer_statement(
            _DELETE_DETACHED_GROUPS, claimed_run_id=claimed_run_id, group_ids=group_ids
        )
    return len(group_ids)


def commit_round(transaction: RunTransaction, proposal: RoundProposal) -> None:
    """Claim the proposal's groups and insert its version, or raise RoundConflictError."""
    version = proposal.head.version
    optimizer = proposal.head.optimizer
    average_columns: dict[str, Any] = {}
    if not proposal.head.pending_average_weights:
        average_digest = compute_content_digest(optimizer.average, b"")
        average_columns = {"average": optimizer.average, "average_digest": average_digest}
    fetch_heads = transaction.defer_statement(
        _SWAP_HEAD,
        stream_key=version.stream,
        parent_digest=proposal.parent_digest,
        version_digest=version.digest,
        noise_seed=proposal.head.noise_seed,
        scalars=optimizer.scalars,
        pending_average_weights=proposal.head.pending_average_weights,
        pending_digest=compute_content_digest(np.array(proposal.head.pending_average_weights), b""),
        **average_columns,
    )
    group_ids = [group.group_id for group in proposal.groups]
    fetch_claimed = transaction.defer_statement(
        _DETACH_GROUPS if is_deletion_deferred(transaction.database, proposal) else _DELETE_GROUPS,
        stream_key=version.stream,
        group_ids=group_ids,
        digest=version.digest,
        claimed_run_id=CLAIMED_RUN_ID_PREFIX + transaction.run_id,
    )
    fetch_parent = transaction.defer_statement(
        _SELECT_ROUND_TOTALS, stream_key=version.stream, number=version.number - 1
    )
    if transaction.run_state is RunState.HALTED or not fetch_heads() or len(fetch_claimed()) < len(group_ids):
        raise RoundConflictError
    if version.weights.size < schema.LARGE_STREAM_VALUE_COUNT:
        write_optimizer_state(transaction, version.stream, optimizer)
    _insert_round(transaction, proposal, fetch_parent()[0])
    latest_numbers = transaction.version_numbers | {version.stream: version.number}
    transaction.insert_row(versions, phone_version_number=latest_numbers[Stream.PHONE], **vars(version))
    prune_versions(transaction, version.stream, version.number)


def _insert_round(transaction: RunTransaction, proposal: RoundProposal, parent: Any) -> None:
    version = proposal.head.version
    groups = proposal.groups
    counts = {}
    for name in ("update_count", "sample_count", "token_count"):
        counts[name] = sum(getattr(group, name) for group in groups)
        counts[f"total_{name}"] = getattr(parent, f"total_{name}") + counts[name]
    loss_token_count = sum(group.loss_token_count for group in groups)
    rounding_sketch = np.sum([group.rounding_sketch for group in groups], axis=0, dtype=np.float64)
    row = {
        "stream": version.stream,
        "number": version.number,
        "digest": version.digest,
        "content_digest": proposal.content_digest,
        "weighted_token_count": math.fsum(group.weighted_token_count for group in groups),
        "loss": sum(group.loss_sum for group in groups) / loss_token_count if loss_token_count else None,
        "learning_rate": proposal.learning_rate,
        "gradient_norm": proposal.gradient_norm,
        "mean_staleness": proposal.mean_staleness,
        "progress": proposal.progress,
        "sketch": compute_sketch(proposal.gradient_sum, transaction.run_id) - rounding_sketch,
        "group_ids": [group.group_id for group in groups],
    }
    statement = rounds.insert().values(run_id=RUN_ID, committed_at=transaction.database.current_time)
    transaction.defer_statement(statement, **row, **counts)
