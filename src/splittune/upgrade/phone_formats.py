"""Decodes the files of a phone's state directory in format 1 (0.1.0) and format 2 (0.2.0 to 0.4.0)."""

import contextlib
import hmac
import secrets
import struct
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

import msgspec

from splittune.config.evaluation import PhoneRole
from splittune.errors import ConfigurationError
from splittune.files import DECODE_ERRORS
from splittune.phone.runtime import TextRuntime
from splittune.phone.state.records import Identity, Progress
from splittune.protocol.messages import Enrolment, Receipt, ShardAddress, VersionStamp
from splittune.protocol.shard_url import parse_shard_url

SNAPSHOT_FILE_NAME = "snapshot.msgpack"
PROGRESS_FILE_NAME = "progress.msgpack"
ADAPTERS_FILE_NAME = "adapters.msgpack"
SENT_BATCHES_FILE_NAME = "splittune-sent-batches"
REDO_FILE_NAME = "splittune-snapshot-redo"
"""Zeros, or the snapshot that supersedes the one that an interrupted erasure was overwriting."""
_PENDING_CHECKSUM = b"erasure in progress".ljust(32)
"""Of a snapshot whose deleted tokens were being replaced by negative numbers."""

Record = TypeVar("Record")


class OldBatch(msgspec.Struct, kw_only=True):
    batch_id: bytes
    reference_key: bytes
    cohort_index: int
    segments: list[list[int]]
    repetitions: list[tuple[int, int]] | None = None
    omitted_label_indices: tuple[int, ...] = ()
    filter_hashes: bytes = b""


class OldBatchCounts(msgspec.Struct, kw_only=True):
    phrase_counts: bytes


class OldSnapshot(msgspec.Struct, kw_only=True):
    run_id: bytes
    secret: bytes
    batches: list[OldBatch] = []
    phrase_counts: bytes = b""
    batch_counts: dict[bytes, OldBatchCounts] = {}
    """Each batch's share of `phrase_counts`, until it was acknowledged. Only release 0.4.0 has them."""
    phrase_filter: bytes = b""
    has_earlier_phrases: bool = False
    has_deleted_messages: bool = False
    is_run_closed: bool = False
    former_role: PhoneRole = "auto"


class OldProgress(Progress, kw_only=True):
    run_id: bytes = b""
    saved_epoch_counts: dict[bytes, int] = msgspec.field(default_factory=dict)
    saved_token_count: int = 0


class OldSentBatches(msgspec.Struct, kw_only=True):
    batch_ids: frozenset[bytes] = frozenset()
    omitted_batch_ids: frozenset[bytes] = frozenset()


class OldWithdrawal(msgspec.Struct, kw_only=True):
    run_id: bytes = b""
    enrolment_key: bytes = b""
    shard_urls: tuple[str, ...] = ()


class _Envelope(msgspec.Struct, kw_only=True):
    format_version: int
    checksum: bytes = b""
    content: bytes = b""


class _Format1Snapshot(msgspec.Struct):
    run_id: bytes
    secret: bytes
    batches: list[list[list[int]]]


class _Format1Progress(msgspec.Struct):
    enrolment: Enrolment | None
    shards: list[ShardAddress]
    last_receipt: Receipt | None
    highest_version: VersionStamp | None


def read_optional_file(path: Path) -> bytes:
    """Return no bytes if `path` is missing or unreadable."""
    try:
        return path.read_bytes()
    except OSError:
        return b""


def read_format_version(data: bytes) -> int | None:
    try:
        return msgspec.msgpack.decode(data, type=_Envelope).format_version
    except DECODE_ERRORS:
        return None


def decode_record(
    data: bytes, record_type: type[Record], key: bytes, *, may_be_pending: bool = False
) -> Record | None:
    """Return None unless `data` is an intact record of format 2."""
    with contextlib.suppress(*DECODE_ERRORS):
        envelope = msgspec.msgpack.decode(data, type=_Envelope)
        is_pending = may_be_pending and envelope.checksum == _PENDING_CHECKSUM
        is_intact = is_pending or envelope.checksum == hmac.digest(key, envelope.content, "sha256")
        if is_intact and envelope.format_version == 2:
            return msgspec.msgpack.decode(envelope.content, type=record_type)
    return None


def read_redo_record(directory: Path) -> bytes | None:
    data = read_optional_file(directory / REDO_FILE_NAME)
    return data if decode_record(data, OldSnapshot, b"") else None


def decode_snapshot(data: bytes, runtime: TextRuntime) -> OldSnapshot | None:
    """Return None if `data` is corrupt."""
    if read_format_version(data) != 1:
        return decode_record(data, OldSnapshot, b"", may_be_pending=True)
    try:
        old = msgspec.msgpack.decode(data, type=_Format1Snapshot)
    except DECODE_ERRORS:
        return None
    snapshot = OldSnapshot(run_id=old.run_id, secret=old.secret)
    for index, samples in enumerate(old.batches):
        # Format 1 has no checksum.
        if not all(
            len(item) > 1 and 0 <= min(item) <= max(item) < runtime.spec.vocabulary_size for item in samples
        ):
            return None
        mac = hmac.new(
            Identity(secret=old.secret).derive_key(b"batch %d" % index), b"splittune batch v1", "sha256"
        )
        for sample in samples:
            mac.update(struct.pack(f"<I{len(sample)}I", len(sample), *sample))
        segments = _split_segments(samples, runtime)
        batch = OldBatch(
            batch_id=mac.digest()[:16],
            reference_key=secrets.token_bytes(32),
            cohort_index=0,
            segments=segments,
        )
        snapshot.batches.append(batch)
    return snapshot


def subtract_phrase_counts(table: bytes, subtracted_tables: Iterable[bytes]) -> bytes:
    """A table has ascending hashes of 4 bytes, then their counts of 2 bytes."""

    def decode_table(content: bytes) -> Counter[int]:
        entry_count = len(content) // 6
        values = struct.unpack(f"<{entry_count}I{entry_count}H", content)
        return Counter(dict(zip(values[:entry_count], values[entry_count:], strict=True)))

    counts = decode_table(table)
    for other in subtracted_tables:
        counts.subtract(decode_table(other))
    counts = +counts
    return struct.pack(f"<{len(counts)}I{len(counts)}H", *counts, *counts.values())


def read_progress(directory: Path, run_id: bytes, secret: bytes) -> OldProgress | None:
    """Return None if the file is lost or corrupt, or is from an earlier run."""
    data = read_optional_file(directory / PROGRESS_FILE_NAME)
    if read_format_version(data) != 1:
        progress = decode_record(data, OldProgress, secret)
        return progress if progress and progress.run_id in (b"", run_id) else None
    try:
        old = msgspec.msgpack.decode(data, type=_Format1Progress)
        for shard in old.shards:
            parse_shard_url(shard.url)
    except (*DECODE_ERRORS, ConfigurationError):
        return None
    return OldProgress(
        enrolment=old.enrolment,
        shards=old.shards,
        last_receipt=old.last_receipt,
        highest_phone_version=old.highest_version,
        used_shard_ids={shard.shard_id for shard in old.shards[:1]},
    )


def _split_segments(samples: list[list[int]], runtime: TextRuntime) -> list[list[int]]:
    if not runtime.settings.samples.pack:
        return [sample[1:] for sample in samples]
    segments: list[list[int]] = [[]]
    for token_id in (token_id for sample in samples for token_id in sample[1:]):
        segments[-1].append(token_id)
        if token_id == runtime.spec.eos_token_id:
            segments.append([])
    return [segment for segment in segments if segment]
