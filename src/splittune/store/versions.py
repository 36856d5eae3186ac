"""Reading and retention of both streams' versions."""

import hashlib
from typing import Any

import numpy as np
import sqlalchemy as sa

from splittune.errors import ConfigurationError, LedgerRollbackError
from splittune.store.records import AdapterVersion, FullAdapters, Stream
from splittune.store.schema import rounds, stream_heads, versions
from splittune.store.transaction import RUN_ID, RunTransaction, select_records
from splittune.training.optimizer_state import update_average

RECENT_VERSION_COUNT = 8
MAX_SPACED_VERSION_COUNT = 16

_VERSION_KEY: dict[str, Any] = {"stream": sa.bindparam("stream"), "number": sa.bindparam("number")}
_SELECT_VERSION = select_records(versions, AdapterVersion).filter_by(**_VERSION_KEY)
_SELECT_DIGEST = sa.select(rounds.c.digest).filter_by(run_id=RUN_ID, **_VERSION_KEY)
_CONTENT_DIGEST = sa.select(rounds.c.content_digest).filter_by(
    run_id=RUN_ID, stream=versions.c.stream, number=versions.c.number
)
_SELECT_LATEST_VERSION = (
    select_records(versions, AdapterVersion)
    .add_columns(_CONTENT_DIGEST.scalar_subquery().label("content_digest"))
    .where(versions.c.stream == sa.bindparam("stream"))
    .order_by(versions.c.number.desc())
    .limit(1)
)


class DamagedWeightsError(LedgerRollbackError):
    """A stored vector does not match its digest."""


def compute_content_digest(weights: np.ndarray, canonical: bytes) -> bytes:
    digest = hashlib.sha256(np.ascontiguousarray(weights, "<f4").data)
    digest.update(canonical)
    return digest.digest()


def require_intact_weights(
    name: str, digest: bytes | None, weights: np.ndarray, canonical: bytes = b""
) -> None:
    if digest is not None and compute_content_digest(weights, canonical) != digest:
        raise DamagedWeightsError(
            f"{name} does not match its digest: the store is damaged; `splittune verify` lists all damaged "
            "weights, and `export --version` takes any other retained version"
        )


def read_full_adapters(transaction: RunTransaction, shard_version_number: int | None) -> FullAdapters:
    """Implement `LedgerReader.read_adapters` inside a transaction that reads one snapshot."""
    numbers = transaction.version_numbers
    averages = {}
    if shard_version_number is None:
        averages = {
            stream: average for stream in Stream if (average := read_average(transaction, stream)).size
        }
    else:
        is_version = (versions.c.stream == Stream.SHARD) & (versions.c.number == shard_version_number)
        numbers = {
            Stream.SHARD: shard_version_number,
            Stream.PHONE: transaction.read_value(versions, versions.c.phone_version_number, is_version),
        }
    weights = averages | {
        stream: read_version(transaction, stream, number).weights
        for stream, number in numbers.items()
        if stream not in averages
    }
    return FullAdapters(
        weights=np.concatenate([weights[Stream.PHONE], weights[Stream.SHARD]]),
        shard_version_number=numbers[Stream.SHARD],
        phone_version_number=numbers[Stream.PHONE],
        is_average=bool(averages),
    )


def read_average(transaction: RunTransaction, stream: Stream) -> np.ndarray:
    """Return the running average of the latest version, which is empty before the first round."""
    columns = stream_heads.c["average", "average_digest", "pending_average_weights", "pending_digest"]
    query = transaction.select_rows(stream_heads, columns, stream_heads.c.stream == stream)
    row = transaction.execute_statement(query).one()
    average, pending_weights = row.average, row.pending_average_weights or ()
    name = f"the average of the {stream} stream"
    require_intact_weights(name, row.average_digest, average)
    require_intact_weights(name, row.pending_digest, np.array(pending_weights))
    first_number = transaction.version_numbers[stream] + 1 - len(pending_weights)
    for number, average_weight in enumerate(pending_weights, first_number):
        average = update_average(average, read_version(transaction, stream, number).weights, average_weight)
    return average


def find_version(transaction: RunTransaction, stream: Stream, number: int | None) -> AdapterVersion | None:
    number = transaction.version_numbers[stream] if number is None else number
    row = transaction.execute_statement(_SELECT_VERSION, stream=stream, number=number).first()
    return None if row is None else AdapterVersion(**row._asdict())


def read_version(transaction: RunTransaction, stream: Stream, number: int | None = None) -> AdapterVersion:
    version = find_version(transaction, stream, number)
    if version is None:
        retained_numbers = list_retained_versions(transaction, stream)
        raise ConfigurationError(f"version is {number}; the store retains {retained_numbers}")
    if version.number >= transaction.run_row.legacy_version_count:
        is_round = (rounds.c.stream == stream) & (rounds.c.number == version.number)
        digest = transaction.read_value(rounds, rounds.c.content_digest, is_round)
        name = f"{stream} version {version.number}"
        require_intact_weights(name, digest, version.weights, version.canonical)
    return version


def read_chain_ends(
    transaction: RunTransaction, held: AdapterVersion
) -> tuple[bytes | None, AdapterVersion, bytes]:
    """Return the stored digest of `held.number`, the stream's latest version, and its content digest."""
    fetch_latest = transaction.defer_statement(_SELECT_LATEST_VERSION, stream=held.stream)
    held_digest = find_version_digest(transaction, held.stream, held.number)
    transaction.require_run()
    fields = fetch_latest()[0]._asdict()
    content_digest = fields.pop("content_digest")
    return held_digest, AdapterVersion(**fields), content_digest


def list_retained_versions(transaction: RunTransaction, stream: Stream) -> list[int]:
    query = transaction.select_rows(versions, [versions.c.number], versions.c.stream == stream)
    return sorted(transaction.connection.scalars(query))


def list_incomplete_versions(transaction: RunTransaction) -> list[int]:
    """Return the retained shard versions whose phone version is missing."""
    phone_numbers = list_retained_versions(transaction, Stream.PHONE)
    conditions = (versions.c.stream == Stream.SHARD, versions.c.phone_version_number.not_in(phone_numbers))
    return sorted(
        transaction.connection.scalars(transaction.select_rows(versions, [versions.c.number], *conditions))
    )


def list_exportable_versions(transaction: RunTransaction) -> list[int]:
    """Release 0.3.0 could prune the phone version of a retained shard version."""
    retained_numbers = set(list_retained_versions(transaction, Stream.SHARD))
    return sorted(retained_numbers.difference(list_incomplete_versions(transaction)))


def find_version_digest(transaction: RunTransaction, stream: Stream, number: int) -> bytes | None:
    return transaction.execute_statement(_SELECT_DIGEST, stream=stream, number=number).scalar()


def get_retention_stride(version_number: int) -> int:
    """Return the spacing of retained old versions. It only doubles, so no pruned version is needed again."""
    return 1 << (version_number // MAX_SPACED_VERSION_COUNT).bit_length()


def prune_versions(transaction: RunTransaction, stream: Stream, latest_number: int) -> None:
    """Keep the recent versions, evenly spaced shard versions, and the phone version of each kept one."""
    if stream is Stream.SHARD:
        is_unneeded = versions.c.number % get_retention_stride(latest_number) != 0
    else:
        query = transaction.select_rows(
            versions, [versions.c.phone_version_number], versions.c.stream == Stream.SHARD
        )
        # A shard round that has not committed yet is invisible here. It names its parent's phone version
        # or a later one, so those stay until the next shard version exists.
        latest_query = query.order_by(versions.c.number.desc()).limit(1).correlate(None)
        is_unneeded = versions.c.number.not_in(query.correlate(None)) & (
            versions.c.number < latest_query.scalar_subquery()
        )
    transaction.defer_statement(
        versions.delete().where(
            versions.c.run_id == RUN_ID,
            versions.c.stream == stream,
            versions.c.number <= latest_number - RECENT_VERSION_COUNT,
            is_unneeded,
        )
    )
