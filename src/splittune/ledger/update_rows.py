"""Sorts the updates' rows, which only the log holds, by phone."""

import contextlib
import itertools
import tempfile
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

from splittune.ledger.encoding import decode_value, encode_value
from splittune.ledger.events import UpdateRow, UpdatesSaved
from splittune.ledger.records import ShardUpdateRecord, Stream, UpdateRecord
from splittune.ledger.state import decode_record
from splittune.ledger.vectors import decode_vector

MAX_PARTITION_MEMORY_BYTES = 2**19
"""A larger partition goes to a temporary file. There is one for each first byte of a phone ID."""
_ARRAY_PREFIX = b"\xdd"
"""In MessagePack, it is followed by 4 bytes of length, and the items."""

_GroupedRow = tuple[Stream, bytes, UpdateRow]


@dataclass(frozen=True)
class PhoneRows:
    """One phone's updates of both streams, each in step order."""

    phone_id: bytes
    steps: list[ShardUpdateRecord] = field(default_factory=list)
    phone_updates: list[UpdateRecord] = field(default_factory=list)
    covered_indices: list[tuple[int, ...]] = field(default_factory=list)
    """The steps of each of `phone_updates`."""


def sort_update_rows(records: Iterable[bytes]) -> Iterator[PhoneRows]:
    """Yield the rows of each phone that has an update, in the order of the phone IDs."""
    with contextlib.ExitStack() as stack:
        partitions: dict[bytes, Any] = {}
        row_counts = Counter[bytes]()
        for event in itertools.chain.from_iterable(map(decode_record, records)):
            for row in event.rows if isinstance(event, UpdatesSaved) else ():
                key = row.phone_id[:1]
                if key not in partitions:
                    partitions[key] = stack.enter_context(
                        tempfile.SpooledTemporaryFile(MAX_PARTITION_MEMORY_BYTES)
                    )
                partitions[key].write(encode_value((event.stream, event.group_id, row)))  # type: ignore[union-attr]
                row_counts[key] += 1
        for key, file in sorted(partitions.items()):
            file.seek(0)
            rows = decode_value(_ARRAY_PREFIX + row_counts[key].to_bytes(4) + file.read(), list[_GroupedRow])
            file.close()
            rows.sort(key=lambda item: (item[2].phone_id, item[2].step_indices))
            for phone_id, phone_rows in itertools.groupby(rows, lambda item: item[2].phone_id):
                yield _build_phone_rows(phone_id, list(phone_rows))


def _build_phone_rows(phone_id: bytes, rows: list[_GroupedRow]) -> PhoneRows:
    result = PhoneRows(phone_id)
    result.covered_indices.extend(row.step_indices for stream, _, row in rows if stream is Stream.PHONE)
    update_indices = {index: indices[0] for indices in result.covered_indices for index in indices}
    for stream, group_id, row in rows:
        fields: dict[str, Any] = {
            "phone_id": phone_id,
            "step_index": row.step_indices[0],
            "attempt_id": row.attempt_id,
            "sample_count": row.sample_count,
            "token_count": row.token_count,
            "version_number": row.version_number,
            "weight": row.weight,
            "group_id": group_id,
            "sketch": decode_vector(row.sketch),
        }
        if stream is Stream.PHONE:
            result.phone_updates.append(UpdateRecord(**fields))
        else:
            fields["phone_update_index"] = update_indices.get(row.step_indices[0])
            result.steps.append(
                ShardUpdateRecord(batch_id=row.batch_id, epoch_index=row.epoch_index, **fields)
            )
    return result
