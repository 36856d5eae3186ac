"""Sorts the updates' rows, which only the log holds, by phone."""

import operator
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import IO

import msgspec

from splittune.ledger.deployment_state import DeploymentState, DeploymentSummary
from splittune.ledger.encoding import decode_value, encode_value
from splittune.ledger.events import UpdateRow, UpdatesSaved
from splittune.ledger.records import ShardUpdateRecord, Stream, UpdateRecord
from splittune.ledger.state import iterate_events

CHUNK_BYTES = 2**16
"""A partition is written in such chunks. There is one partition for each first byte of a phone ID."""
MAX_MEMORY_BYTES = 2**26
"""Above it, the chunks go to a temporary file."""
_ARRAY_PREFIX = b"\xdd"
"""In MessagePack, it is followed by 4 bytes of length, and the items."""


class _GroupedRow(msgspec.Struct, array_like=True, gc=False):
    stream: Stream
    group_id: bytes
    row: UpdateRow


@dataclass
class PhoneRows:
    """One phone's updates of both streams, each in step order."""

    phone_id: bytes
    steps: list[ShardUpdateRecord] = field(default_factory=list)
    phone_updates: list[UpdateRecord] = field(default_factory=list)
    covered_indices: list[tuple[int, ...]] = field(default_factory=list)
    """The steps of each of `phone_updates`."""


def sort_update_rows(records: Iterable[bytes], run_id: bytes) -> Iterator[PhoneRows]:
    """Yield the rows of each phone that has an update, in the order of the phone IDs."""
    with tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES) as file:
        buffers = defaultdict[bytes, bytearray](bytearray)
        extents = defaultdict[bytes, list[tuple[int, int]]](list)
        row_counts = defaultdict[bytes, int](int)
        for event in _iterate_saved_updates(records, run_id):
            for row in event.rows:
                buffer = buffers[key := row.phone_id[:1]]
                buffer += encode_value(_GroupedRow(event.stream, event.group_id, row))
                row_counts[key] += 1
                if len(buffer) >= CHUNK_BYTES:
                    extents[key].append((file.tell(), file.write(buffer)))
                    buffer.clear()
        for key in sorted(buffers):
            chunks = [_read_chunk(file, *extent) for extent in extents[key]]
            encoded = b"".join([_ARRAY_PREFIX, row_counts[key].to_bytes(4), *chunks, buffers.pop(key)])
            rows_by_phone = defaultdict[bytes, list[_GroupedRow]](list)
            for item in decode_value(encoded, list[_GroupedRow]):
                rows_by_phone[item.row.phone_id].append(item)
            for phone_id in sorted(rows_by_phone):
                yield _build_phone_rows(phone_id, rows_by_phone.pop(phone_id))


def _iterate_saved_updates(records: Iterable[bytes], run_id: bytes) -> Iterator[UpdatesSaved]:
    deployment = DeploymentState(DeploymentSummary())
    for record in records:
        may_concern_run = run_id in record or deployment.summary.format_5_run_id
        for event_run_id, event in iterate_events(record, deployment) if may_concern_run else ():
            if isinstance(event, UpdatesSaved) and event_run_id == run_id:
                yield event


def _read_chunk(file: IO[bytes], offset: int, byte_count: int) -> bytes:
    file.seek(offset)
    return file.read(byte_count)


def _build_phone_rows(phone_id: bytes, items: list[_GroupedRow]) -> PhoneRows:
    items.sort(key=operator.attrgetter("row.step_indices"))
    result = PhoneRows(phone_id)
    result.covered_indices += [item.row.step_indices for item in items if item.stream is Stream.PHONE]
    update_indices = {index: indices[0] for indices in result.covered_indices for index in indices}
    for item in items:
        row = item.row
        fields = (
            phone_id,
            row.step_indices[0],
            row.attempt_id,
            row.sample_count,
            row.token_count,
            row.version_number,
            row.weight,
            row.group_id or item.group_id,
            row.sketch,
        )
        if item.stream is Stream.PHONE:
            result.phone_updates.append(UpdateRecord(*fields))
        else:
            update_index = update_indices.get(row.step_indices[0])
            result.steps.append(ShardUpdateRecord(*fields, row.batch_id, row.epoch_index, update_index))
    return result
