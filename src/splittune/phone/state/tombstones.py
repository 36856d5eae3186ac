"""Erasure without space for a second copy of the snapshot (journal/bug-erasure-power-loss.md).

Each deleted token becomes a tombstone: a negative number of the same encoded size. No byte moves, so the
file can be decoded after the write of each sector.
"""

import os
import secrets
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import Raw, msgpack, structs

from splittune.phone.data.dataset import StoredBatch, delete_segments
from splittune.phone.runtime import TextRuntime
from splittune.phone.state.records import (
    PENDING_CHECKSUM,
    Envelope,
    Snapshot,
    compute_checksum,
    encode_record,
    pad_record,
)

SECTOR_BYTES = 512
_TOMBSTONES = {len(data): Raw(data) for data in map(bytes.fromhex, ("ff", "d0ff", "d1ffff", "d2ffffffff"))}
"""The encodings of -1, by size."""


def erase_in_place(path: Path, snapshot: Snapshot) -> None:
    """Erase from the file what `snapshot` no longer has. Raises OSError."""
    data = path.read_bytes()
    envelope = msgpack.decode(data, type=Envelope)
    content = _insert_tombstones(envelope.content, snapshot)
    data = data.replace(envelope.content, content, 1)
    for checksum in (PENDING_CHECKSUM, compute_checksum(content, b"")):
        _write_sectors(path, data.replace(envelope.checksum, checksum, 1))
    # A closed run's snapshot also has new flags. Its padding has no checksum, so the first sector commits it.
    if len(pad_record(record := encode_record(snapshot, b""), 0)) <= SECTOR_BYTES:
        _write_sectors(path, pad_record(record, len(data)))


def remove_tombstones(snapshot: Snapshot, runtime: TextRuntime) -> None:
    """A segment is deleted once its first token is a tombstone."""
    batches = []
    for batch in snapshot.batches:
        is_kept = [segment[0] >= 0 for segment in batch.segments]
        if all(is_kept):
            batches.append(batch)
        elif any(is_kept):
            kept = delete_segments(batch, is_kept, runtime.spec, runtime.settings.samples)
            batches.append(structs.replace(kept, reference_key=batch.reference_key))
    snapshot.batches = batches


def _insert_tombstones(content: bytes, snapshot: Snapshot) -> bytes:
    """The result has the layout of `content`, whichever release encoded it."""
    stored = msgpack.decode(content, type=Snapshot)
    fields: dict[str, Any] = msgpack.decode(content, type=dict[str, Raw])
    fields["batches"] = msgpack.decode(fields["batches"], type=list[dict[str, Raw]])
    kept_batches = {batch.batch_id: batch for batch in snapshot.batches}
    for batch, batch_fields in zip(stored.batches, fields["batches"], strict=True):
        kept = kept_batches.get(batch.batch_id)
        is_kept = _match_segments(batch, kept.segments if kept else [])
        segments = msgpack.decode(batch_fields["segments"], type=list[list[Raw]])
        batch_fields["reference_key"] = kept.reference_key if kept else secrets.token_bytes(32)
        batch_fields["segments"] = [
            segment if is_kept[index] else [_TOMBSTONES[len(token)] for token in segment]
            for index, segment in enumerate(segments)
        ]
        if batch.filter_hashes:
            token_mask = np.repeat(is_kept, list(map(len, segments)))
            hashes = np.frombuffer(batch.filter_hashes, np.uint8).reshape(len(token_mask), -1)
            batch_fields["filter_hashes"] = (hashes * token_mask[:, None]).tobytes()
    if stored.phrase_filter:
        fields["phrase_filter"] = snapshot.phrase_filter
    if stored.phrase_counts and not snapshot.phrase_counts:
        fields["phrase_counts"] = bytes(len(stored.phrase_counts))
    if stored.batch_counts and not snapshot.phrase_counts:
        fields["batch_counts"] = {
            batch_id: structs.replace(entry, phrase_counts=bytes(len(entry.phrase_counts)))
            for batch_id, entry in stored.batch_counts.items()
        }
    return msgpack.encode(fields)


def _match_segments(batch: StoredBatch, kept_segments: list[list[int]]) -> list[bool]:
    """Return which segments of `batch` form the subsequence `kept_segments`."""
    is_kept = []
    index = 0
    for segment in batch.segments:
        is_kept.append(kept_segments[index : index + 1] == [segment])
        index += is_kept[-1]
    return is_kept


def _write_sectors(path: Path, data: bytes) -> None:
    """Write the changed sectors in ascending order, each durably before the next."""
    stored = path.read_bytes()
    with path.open("r+b") as file:
        for offset in range(0, len(data), SECTOR_BYTES):
            sector = slice(offset, offset + SECTOR_BYTES)
            if data[sector] != stored[sector]:
                file.seek(offset)
                file.write(data[sector])
                file.flush()
                os.fsync(file.fileno())
