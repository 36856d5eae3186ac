"""Rounds, the hash chain of versions, and which versions are retained."""

import math
import time
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from splittune.errors import ConfigurationError
from splittune.ledger import events
from splittune.ledger.events import StoredOptimizer, StoredVersion
from splittune.ledger.operations.definition import command, peek, query
from splittune.ledger.records import Backlog, RoundRecord, RunState, Stream
from splittune.ledger.run_state import RunLedger
from splittune.ledger.stream_state import RoundPage
from splittune.training.progress import RunProgress

RECENT_VERSION_COUNT = 8
MAX_SPACED_VERSION_COUNT = 16


class ComputedRound(msgspec.Struct, frozen=True, kw_only=True):
    """A `RoundProposal` whose vectors are stored. A blob name of None keeps the stream's present blob."""

    stream: Stream
    parent_digest: bytes
    digest: bytes
    content_digest: bytes
    group_ids: tuple[bytes, ...]
    sketch: np.ndarray
    """Of the gradient sum."""
    learning_rate: float
    gradient_norm: float
    mean_staleness: float
    progress: RunProgress
    scalars: Mapping[str, float]
    pending_average_weights: tuple[float, ...]
    version_blob_name: str
    average_blob_name: str | None
    state_blob_name: str | None


class StoredHead(msgspec.Struct, frozen=True):
    """Where a stream's latest vectors are."""

    versions: list[StoredVersion]
    """One for each of `pending_average_weights`, and at least the latest."""
    optimizer: StoredOptimizer


@command
def save_round(state: RunLedger, computed: ComputedRound) -> bool:
    """Return False, changing nothing, if the round is out of date or the run is halted."""
    stream = state.run.streams[computed.stream]
    parent = stream.rounds[-1]
    groups = [stream.groups[key].record for key in dict.fromkeys(computed.group_ids) if key in stream.groups]
    is_current = parent.digest == computed.parent_digest and len(groups) == len(computed.group_ids)
    if not is_current or state.run.lifecycle.state is RunState.HALTED:
        return False
    counts = {}
    for name in ("update_count", "sample_count", "token_count"):
        counts[name] = sum(getattr(group, name) for group in groups)
        counts[f"total_{name}"] = getattr(parent, f"total_{name}") + counts[name]
    loss_token_count = sum(group.loss_token_count for group in groups)
    rounding_sketch = np.sum([group.rounding_sketch for group in groups], axis=0, dtype=np.float64)
    record = RoundRecord(
        stream=computed.stream,
        number=parent.number + 1,
        digest=computed.digest,
        content_digest=computed.content_digest,
        committed_at=time.time(),
        weighted_token_count=math.fsum(group.weighted_token_count for group in groups),
        loss=sum(group.loss_sum for group in groups) / loss_token_count if loss_token_count else None,
        learning_rate=computed.learning_rate,
        gradient_norm=computed.gradient_norm,
        mean_staleness=computed.mean_staleness,
        progress=computed.progress,
        group_ids=computed.group_ids,
        sketch=(computed.sketch - rounding_sketch).astype(np.float32),
        **counts,
    )
    average_name, state_name = computed.average_blob_name, computed.state_blob_name
    state.add_blobs(computed.version_blob_name, average_name or "", state_name or "")
    state.record_event(events.RoundCommitted(record))
    phone_number = state.run.streams[Stream.PHONE].version_number
    version = StoredVersion(
        record.number, record.digest, record.content_digest, phone_number, computed.version_blob_name
    )
    pruned_numbers = _select_pruned_versions(state, computed.stream)
    state.record_event(events.VersionsChanged(computed.stream, version, pruned_numbers))
    optimizer = StoredOptimizer(
        dict(computed.scalars),
        stream.optimizer.average_blob_name if average_name is None else average_name,
        computed.pending_average_weights,
        stream.optimizer.state_blob_name if state_name is None else state_name,
    )
    state.record_event(events.OptimizerChanged(computed.stream, optimizer))
    # One more round of each stream may follow, for the groups that are still unclaimed.
    is_last = record.number >= (state.run.header.max_round_count or math.inf) - 1
    if is_last and state.run.lifecycle.state in (RunState.OPEN, RunState.PAUSED):
        state.change_lifecycle(state=RunState.DRAINING, has_reached_round_limit=True)
    return True


def get_retention_stride(version_number: int) -> int:
    """Return the spacing of retained old versions. It only doubles, so no pruned version is needed again."""
    return 1 << (version_number // MAX_SPACED_VERSION_COUNT).bit_length()


def _select_pruned_versions(state: RunLedger, stream: Stream) -> tuple[int, ...]:
    """Keep the recent versions, evenly spaced shard versions, and the phone version of each kept one."""
    streams = state.run.streams
    latest_number = streams[stream].version_number
    old_numbers = [
        number for number in streams[stream].versions if number <= latest_number - RECENT_VERSION_COUNT
    ]
    if stream is Stream.SHARD:
        return tuple(number for number in old_numbers if number % get_retention_stride(latest_number))
    named_numbers = {version.phone_version_number for version in streams[Stream.SHARD].versions.values()}
    return tuple(number for number in old_numbers if number not in named_numbers)


@command
def save_optimizer_blob(state: RunLedger, stream: Stream, max_version_number: int, blob_name: str) -> bool:
    """Replace the momentum and covariances. Return False if the stream is past `max_version_number`."""
    stream_state = state.run.streams[stream]
    if stream_state.version_number > max_version_number:
        return False
    state.add_blobs(blob_name)
    optimizer = msgspec.structs.replace(stream_state.optimizer, state_blob_name=blob_name)
    state.record_event(events.OptimizerChanged(stream, optimizer))
    return True


@peek
def peek_backlog(state: RunLedger) -> Backlog:
    return Backlog(
        groups={
            key: tuple(group.record for group in stream.groups.values())
            for key, stream in state.run.streams.items()
        },
        run_state=state.run.lifecycle.state,
        progress=state.progress,
        version_numbers=state.version_numbers,
    )


@peek
def locate_sums(state: RunLedger, group_ids: Sequence[bytes]) -> dict[bytes, str]:
    """Return the blob names of those groups that are still unclaimed."""
    streams = state.run.streams.values()
    return {
        key: stream.groups[key].blob_name for stream in streams for key in group_ids if key in stream.groups
    }


@query
def locate_heads(state: RunLedger) -> dict[Stream, StoredHead]:
    heads = {}
    for key, stream in state.run.streams.items():
        count = max(len(stream.optimizer.pending_average_weights), 1)
        numbers = range(stream.version_number + 1 - count, stream.version_number + 1)
        heads[key] = StoredHead([require_version(state, key, number) for number in numbers], stream.optimizer)
    return heads


@query
def locate_version(state: RunLedger, stream: Stream, number: int | None) -> StoredVersion | None:
    """Return a version, by default the latest, or None if it is pruned or does not exist yet."""
    stream_state = state.run.streams[stream]
    return stream_state.versions.get(stream_state.version_number if number is None else number)


@query
def require_version(state: RunLedger, stream: Stream, number: int | None) -> StoredVersion:
    if (version := locate_version(state, stream, number)) is None:
        retained_numbers = list_retained_versions(state, stream)
        raise ConfigurationError(f"version is {number}; the store retains {retained_numbers}")
    return version


@query
def locate_adapters(state: RunLedger, number: int) -> tuple[StoredVersion, StoredVersion]:
    """Return the phone version of shard version `number`, and that shard version."""
    version = require_version(state, Stream.SHARD, number)
    return require_version(state, Stream.PHONE, version.phone_version_number), version


@query
def read_version_digest(state: RunLedger, stream: Stream, number: int) -> bytes | None:
    """Return the digest of any version, pruned or not, or None if it does not exist."""
    return state.find_version_digest(stream, number)


@query
def locate_rounds(
    state: RunLedger, stream: Stream, start_number: int
) -> tuple[list[RoundPage], list[RoundRecord]]:
    """Return the pages that may have rounds from `start_number` on, and such rounds after the pages."""
    stream_state = state.run.streams[stream]
    is_archived = start_number < stream_state.rounds[0].number
    pages = (
        stream_state.round_pages[max(stream_state.find_page_index(start_number), 0) :] if is_archived else []
    )
    return pages, [record for record in stream_state.rounds if record.number >= start_number]


@query
def list_retained_versions(state: RunLedger, stream: Stream) -> list[int]:
    return sorted(state.run.streams[stream].versions)


@query
def list_exportable_versions(state: RunLedger) -> list[int]:
    """Return the retained shard versions that have their phone version, which release 0.3.0 could prune."""
    phone_versions = state.run.streams[Stream.PHONE].versions
    shard_versions = state.run.streams[Stream.SHARD].versions.values()
    return sorted(item.number for item in shard_versions if item.phone_version_number in phone_versions)


@query
def list_incomplete_versions(state: RunLedger) -> list[int]:
    """Return the retained shard versions whose phone version is missing."""
    return sorted(state.run.streams[Stream.SHARD].versions.keys() - list_exportable_versions(state))
