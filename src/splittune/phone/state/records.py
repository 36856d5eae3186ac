"""The records in a phone's state directory, and their checksummed encoding."""

import contextlib
import hmac
import struct
from typing import TypeVar

import msgspec

from splittune.config.evaluation import PhoneRole
from splittune.files import DECODE_ERRORS
from splittune.phone.data.dataset import StoredBatch
from splittune.protocol.messages import Enrolment, Receipt, ShardAddress, VersionStamp

STATE_FORMAT_VERSION = 2
PENDING_CHECKSUM = b"erasure in progress".ljust(32)
"""Replaces the checksum of a snapshot while `erase_in_place` changes its content."""
_PADDING_HEADER = struct.Struct(">2sI")


class BatchCounts(msgspec.Struct, frozen=True, kw_only=True):
    """What a batch of `segment_count` segments added to the snapshot's `phrase_counts`."""

    segment_count: int
    phrase_counts: bytes


class Snapshot(msgspec.Struct, kw_only=True):
    """The phone's identity and text. Nothing can replace it, so it is written durably."""

    run_id: bytes
    secret: bytes
    """Never sent."""
    batches: list[StoredBatch] = msgspec.field(default_factory=list)
    excluded_sample_count: int = 0
    phrase_counts: bytes = b""
    """Keyed counts of the phrases of all marked batches, deleted ones included. The server has the key."""
    batch_counts: dict[bytes, BatchCounts] = msgspec.field(default_factory=dict)
    """By batch ID, until the phone knows that the batch is trained on."""
    has_subtracted_counts: bool = False
    """If so, `phrase_counts` may have lost the only unmarked copy of a phrase."""
    phrase_filter: bytes = b""
    """A lossy, keyed record of the same phrases, and those of all earlier runs. Only withdrawal erases it."""
    has_earlier_phrases: bool = False
    """Whether `phrase_filter` is from an earlier run."""
    has_deleted_messages: bool = False
    """Only release 0.2.0 sets it. It kept no counts of the messages that it deleted in this run."""
    is_run_closed: bool = False
    """If so, the phone stores no text until the next run."""
    former_role: PhoneRole = "auto"
    """`train` if the phone may have trained in any run, and `evaluate` if it has only evaluated."""

    @property
    def enrolment_key(self) -> bytes:
        return self.derive_key(b"enrolment")

    def derive_key(self, purpose: bytes) -> bytes:
        return hmac.digest(self.secret, purpose, "sha256")


class UncoveredStep(msgspec.Struct, frozen=True, kw_only=True):
    """A saved step that has no acknowledged phone update."""

    batch_id: bytes
    epoch_index: int
    token_count: int
    """As the ledger has it. The batch may have lost messages since."""
    is_listed: bool = False
    """Whether `join` has listed it as uncovered, and the phone has held no gradient of it since."""


class Progress(msgspec.Struct, kw_only=True):
    """A phone can resume without it, so it is written without fsync."""

    run_id: bytes = b""
    """Empty in the files of release 0.3.0 and earlier."""
    enrolment: Enrolment | None = None
    shards: list[ShardAddress] = msgspec.field(default_factory=list)
    """The phone's shard, then others to ask if it fails."""
    saved_epoch_counts: dict[bytes, int] = msgspec.field(default_factory=dict)
    """By batch ID, deleted batches included. A batch's epochs are saved in order."""
    saved_token_count: int = 0
    next_step_index: int = 0
    """Above the index of every step that the phone knows to be saved."""
    first_unconfirmed_index: int = 0
    """Steps from this index on may be saved without the phone's knowledge."""
    uncovered_steps: dict[int, UncoveredStep] = msgspec.field(default_factory=dict)
    """By step index. A step whose gradient was lost is replayed, which saves no second shard update."""
    replayed_step_count: int = 0
    last_receipt: Receipt | None = None
    last_update_receipt: Receipt | None = None
    highest_phone_version: VersionStamp | None = None
    highest_shard_version: VersionStamp | None = None
    used_shard_ids: set[str] = msgspec.field(default_factory=set)
    """Shards that may hold references of the phone."""
    dropped_batch_ids: set[bytes] = msgspec.field(default_factory=set)
    """Batches whose references the phone's shard has yet to delete."""
    is_run_closed: bool = False
    is_membership_ended: bool = False
    """The run is closed, and either refuses this phone or was replaced by a later one."""
    cancelled_step_count: int = 0
    """Steps that were left when the run closed."""
    next_run_url: str | None = None
    exceeded_budget: tuple[int, int] | None = None
    """The bytes that did not suffice for the next step, and that step's row count."""
    overrun_count: int = 0
    """Consecutive sessions whose step exceeded a budget below `exceeded_budget`."""
    skipped_session_count: int = 0
    """Since the last of those."""
    defers_replays: bool = False
    """Whether unsaved steps precede the replays of complete batches, which need keyframes."""

    @property
    def is_evaluating(self) -> bool:
        return self.enrolment is not None and self.enrolment.is_evaluating

    @property
    def saved_step_count(self) -> int:
        return sum(self.saved_epoch_counts.values())


class SentBatches(msgspec.Struct, frozen=True, kw_only=True):
    """Written durably before the first request that can save a step of a batch."""

    batch_ids: frozenset[bytes] = frozenset()
    """Of the steps that are saved, or were sent since the last `join` and not refused."""
    omitted_batch_ids: frozenset[bytes] = frozenset()
    """Of the sent steps that a later `join` did not list. A delayed shard may still save them."""


class HeldAdapters(msgspec.Struct, frozen=True, kw_only=True):
    version: VersionStamp
    canonical: bytes


class PendingWithdrawal(msgspec.Struct, frozen=True, kw_only=True):
    """It holds neither text nor a key to a reference. The fields are empty if the snapshot was lost."""

    run_id: bytes = b""
    enrolment_key: bytes = b""
    shard_urls: tuple[str, ...] = ()


Record = TypeVar("Record", Snapshot, Progress, SentBatches, HeldAdapters, PendingWithdrawal)


class Envelope(msgspec.Struct, kw_only=True):
    format_version: int
    checksum: bytes = b""
    content: bytes = b""


def compute_checksum(content: bytes, key: bytes) -> bytes:
    return hmac.digest(key, content, "sha256")


def encode_record(record: Record, key: bytes) -> bytes:
    content = msgspec.msgpack.encode(record)
    checksum = compute_checksum(content, key)
    return msgspec.msgpack.encode(
        Envelope(format_version=STATE_FORMAT_VERSION, checksum=checksum, content=content)
    )


def pad_record(data: bytes, byte_count: int) -> bytes:
    """Extend an encoded record to `byte_count` bytes, or by the padding's header if that is longer."""
    # One more entry in the envelope's map: an empty key, and zeros as a `bin 32`.
    padding = bytes(max(byte_count - len(data) - _PADDING_HEADER.size, 0))
    return bytes([data[0] + 1]) + data[1:] + _PADDING_HEADER.pack(b"\xa0\xc6", len(padding)) + padding


def decode_record(data: bytes, record_type: type[Record], key: bytes) -> Record | None:
    """Return None if `data` is corrupt, or was encoded with another key or in another format."""
    try:
        envelope = msgspec.msgpack.decode(data, type=Envelope)
        is_intact = envelope.checksum == compute_checksum(envelope.content, key)
        if is_intact and envelope.format_version == STATE_FORMAT_VERSION:
            return msgspec.msgpack.decode(envelope.content, type=record_type)
    except DECODE_ERRORS:
        pass
    return None


def decode_snapshot_file(data: bytes) -> Snapshot | None:
    """Also accept the file of an interrupted `erase_in_place`, which has no checksum."""
    with contextlib.suppress(*DECODE_ERRORS):
        envelope = msgspec.msgpack.decode(data, type=Envelope)
        if envelope.checksum == PENDING_CHECKSUM:
            data = data.replace(PENDING_CHECKSUM, compute_checksum(envelope.content, b""), 1)
    return decode_record(data, Snapshot, b"")


def read_format_version(data: bytes) -> int | None:
    try:
        return msgspec.msgpack.decode(data, type=Envelope).format_version
    except DECODE_ERRORS:
        return None
