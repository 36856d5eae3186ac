"""A run's totals, read in a time that does not depend on the number of updates or rounds."""

from collections.abc import Callable, Sequence

import sqlalchemy as sa

from splittune.store.records import GroupRecord, RoundRecord, RunStatus, ShardLease, Stream, StreamStatus
from splittune.store.schema import rounds, shard_leases, unclaimed_groups
from splittune.store.transaction import RunTransaction, select_records

RECENT_LOSS_ROUND_COUNT = 20

_SELECT_GROUPS = select_records(unclaimed_groups, GroupRecord).order_by(unclaimed_groups.c.group_id)


def read_status(transaction: RunTransaction, lease_seconds: float) -> RunStatus:
    shard_rounds = _read_latest_rounds(transaction, Stream.SHARD, RECENT_LOSS_ROUND_COUNT)
    phone_rounds = _read_latest_rounds(transaction, Stream.PHONE, 1)
    groups = request_groups(transaction)()
    # If every shard and aggregator has died, nobody marks their leases. This filter affects display only.
    lease_age = sa.func.abs(transaction.database.current_time - shard_leases.c.renewed_at)
    leases = transaction.read_records(
        shard_leases,
        ShardLease,
        ~shard_leases.c.is_expired,
        lease_age < lease_seconds,
        order_by=[shard_leases.c.shard_id],
    )
    losses = [record.loss for record in shard_rounds if record.loss is not None]
    return RunStatus(
        **vars(_summarize_stream(shard_rounds[0], groups[Stream.SHARD])),
        state=transaction.run_state,
        halt_reason=transaction.run_row.halt_reason,
        phone_count=transaction.progress.phone_count,
        progress=transaction.progress,
        phone_stream=_summarize_stream(phone_rounds[0], groups[Stream.PHONE]),
        recent_loss=sum(losses) / len(losses) if losses else None,
        shards=tuple(leases),
    )


def _read_latest_rounds(transaction: RunTransaction, stream: Stream, round_count: int) -> list[RoundRecord]:
    return transaction.read_records(
        rounds, RoundRecord, rounds.c.stream == stream, order_by=[rounds.c.number.desc()], limit=round_count
    )


def request_groups(transaction: RunTransaction) -> Callable[[], dict[Stream, tuple[GroupRecord, ...]]]:
    """Defer a read. Return the function that fetches each stream's unclaimed groups."""
    fetch_rows = transaction.defer_statement(_SELECT_GROUPS)
    return lambda: {
        stream: tuple(GroupRecord(**row._asdict()) for row in fetch_rows() if row.stream is stream)
        for stream in Stream
    }


def _summarize_stream(latest_round: RoundRecord, groups: Sequence[GroupRecord]) -> StreamStatus:
    unclaimed_token_count = sum(group.token_count for group in groups)
    return StreamStatus(
        version_number=latest_round.number,
        update_count=latest_round.total_update_count + sum(group.update_count for group in groups),
        sample_count=latest_round.total_sample_count + sum(group.sample_count for group in groups),
        token_count=latest_round.total_token_count + unclaimed_token_count,
        unclaimed_token_count=unclaimed_token_count,
    )
