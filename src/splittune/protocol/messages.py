"""Messages of wire protocol version 5 (docs/reference/protocol.md).

Each is a MessagePack array of its fields in order. A sender may omit trailing fields that have a default.
"""

import enum
import itertools
from collections.abc import Iterable
from typing import Annotated, Literal, TypeVar

import msgspec

from splittune.config.codec import PAGE_NAME_BYTES, PAGE_SLOT_COUNT
from splittune.errors import FrameError, RefusalCode
from splittune.files import DECODE_ERRORS

PROTOCOL_VERSION = 5
PATH_PREFIX = f"/v{PROTOCOL_VERSION}"
MAX_SMALL_MESSAGE_BYTES = 32_768
"""Limit on a message's size, apart from its frames, audited rows and `sample_row_counts`."""
MAX_LIST_LENGTH = 256
"""Limit on the saved steps, step indexes or batch IDs in one message."""
MAX_REPLY_BYTES_HEADER = "Max-Reply-Bytes"
REPLY_TOO_LARGE_STATUS = 406
"""Replaces a reply whose body exceeds the request's `MAX_REPLY_BYTES_HEADER`."""
ATTEMPT_ID_BYTES = 8

Count = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
AttemptId = Annotated[bytes, msgspec.Meta(min_length=ATTEMPT_ID_BYTES, max_length=ATTEMPT_ID_BYTES)]
Bytes16 = Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)]
Bytes32 = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
SealedCheckpoint = Annotated[bytes, msgspec.Meta(max_length=52)]
"""Opaque to servers. It tells a restored phone what it has lost (journal/phone-restores.md)."""
PageName = Annotated[bytes, msgspec.Meta(min_length=PAGE_NAME_BYTES, max_length=PAGE_NAME_BYTES)]
"""A slot, and a prefix of its page's digest."""
BatchIds = Annotated[tuple[Bytes16, ...], msgspec.Meta(max_length=MAX_LIST_LENGTH)]


class StepStage(enum.StrEnum):
    """Named points of a step, on either side, at which simulations and tests inject faults."""

    ADMITTED = "admitted"
    FORWARD_DONE = "forward_done"
    BACKWARD_DONE = "backward_done"
    BEFORE_COMMIT = "before_commit"
    COMMITTED = "committed"
    """The shard update is saved, and the phone update is not."""
    REFERENCE_STORED = "reference_stored"
    BEFORE_PHONE_UPDATE = "before_phone_update"
    PHONE_UPDATE_COMMITTED = "phone_update_committed"


class Message(msgspec.Struct, array_like=True, frozen=True):
    """Base class, and the empty message."""


class Refusal(Message, frozen=True):
    code: RefusalCode
    retry_after_milliseconds: Count
    detail: str


class Receipt(Message, frozen=True):
    """The acknowledgement of an update. It names the attempt that was saved.

    For a phone update, `step_index` is that of its first step, and `attempt_id` is its `update_id`.
    """

    step_index: Count
    attempt_id: AttemptId
    signature: Bytes16


class VersionStamp(Message, frozen=True):
    """A version of one stream."""

    number: Count
    digest: bytes
    signature: Bytes16


class ShardAddress(Message, frozen=True):
    shard_id: str
    url: str


class Enrolment(Message, frozen=True):
    phone_id: Bytes16
    credential: str
    is_evaluating: bool = False
    """An evaluating phone never trains."""
    retirement_proofs: tuple[str, ...] = ()
    """Of earlier signing keys. In `join` they reveal a store that was rolled back to before a rotation."""


class JoinRequest(Message, frozen=True):
    """Enrols the phone if necessary, checks the ledger against its receipts, and selects its shard."""

    manifest_digest: Bytes32
    enrolment_key: Bytes32 | None
    """Set if the token is the enrolment secret. Random and secret; the phone's ID is derived from it."""
    planned_token_count: Count
    """Of all epochs, saved steps included. It replaces the phone's previous report."""
    first_step_index: Count = 0
    """The reply lists the saved steps from this index on."""
    preferred_shard_id: str | None = None
    last_receipt: Receipt | None = None
    last_update_receipt: Receipt | None = None
    highest_phone_version: VersionStamp | None = None
    highest_shard_version: VersionStamp | None = None
    unreachable_urls: tuple[str, ...] = ()
    role: Literal["auto", "train", "evaluate"] = "auto"
    """Read at the phone's first enrolment only, as is `enrolment_token`."""
    enrolment_token: str | None = None
    is_deferrable: bool = False
    """Whether the phone only starts a session to ask for steps, so that `too_many_phones` may answer it."""


class RenewedRecords(Message, frozen=True):
    """The records of a `JoinRequest`, signed with the current key. None where the ledger lacks one."""

    last_receipt: Receipt | None
    last_update_receipt: Receipt | None
    highest_phone_version: VersionStamp | None
    highest_shard_version: VersionStamp | None


class ListedStep(Message, frozen=True):
    """A step whose shard update is saved."""

    receipt: Receipt
    batch_id: Bytes16
    epoch_index: Count


class JoinReply(Message, frozen=True):
    shards: Annotated[list[ShardAddress], msgspec.Meta(min_length=1)]
    """The shard to use, which needs no second `join`, then some others to ask if it fails."""
    enrolment: Enrolment | None
    """Set if the request had an `enrolment_key`."""
    saved_steps: tuple[ListedStep, ...] = ()
    """In index order. If there are `MAX_LIST_LENGTH`, a further `join` lists those that follow."""
    is_run_closed: bool = False
    renewed_records: RenewedRecords | None = None
    """Set with `enrolment`."""
    phrase_key: Bytes16 | None = None
    """The key of the phone's phrase counts. It is set until the run closes."""
    phrase_filter_key: Bytes16 | None = None
    """Set with `phrase_key`. The key of the phone's phrase filter, which is equal in all runs of a chain."""
    checkpoint: SealedCheckpoint = b""
    """The greatest of the phone's saved steps in all runs."""


class DictionaryOffer(Message, frozen=True):
    """The pages from which the step's keyframes may be predicted, and where the shard stores its page."""

    key: Bytes32
    """Encrypts the pages."""
    page_names: Annotated[tuple[PageName, ...], msgspec.Meta(max_length=PAGE_SLOT_COUNT)]
    slot: Annotated[int, msgspec.Meta(ge=0, lt=PAGE_SLOT_COUNT)]
    merges_pages: bool
    replaced_mask: Count = 0
    """The shard deletes the page of each slot whose bit is set."""


class StepOffer(Message, frozen=True):
    """One attempt of a step, for which the phone requests admission."""

    attempt_id: AttemptId
    step_index: Count
    epoch_index: Count
    batch_id: Bytes16
    sample_row_counts: list[Count]
    reference_key: Bytes32
    reference_version: Count = 0
    reference_digest: bytes = b""
    row_mask: bytes = b""
    """The rows whose labels repeat a phrase. Row r is bit r of this little-endian integer."""
    copy_counts: bytes = b""
    """For each of those rows, the number of earlier copies."""
    omitted_label_count: Count = 0
    """Samples whose first label is a repetition, and is not in row 0 of the head gradient."""
    dictionary: DictionaryOffer | None = None
    added_label_count: Count = 0
    """Messages that start inside a packed sample, and whose first label is also in row 0."""


def encode_row_mask(rows: Iterable[int]) -> bytes:
    mask = sum(1 << row for row in rows)
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def decode_repetitions(row_mask: bytes, copy_counts: bytes, row_count: int) -> tuple[tuple[int, int], ...]:
    mask = int.from_bytes(row_mask, "little")
    if mask & 1 or mask.bit_length() > row_count or mask.bit_count() != len(copy_counts):
        raise FrameError(f"row_mask must name one row from 1 to {row_count - 1} for each of copy_counts")
    rows = itertools.compress(itertools.count(), f"{mask:b}"[::-1].encode().replace(b"0", b"\0"))
    return tuple(zip(rows, copy_counts, strict=True))


class AdmitRequest(Message, frozen=True):
    offers: Annotated[tuple[StepOffer, ...], msgspec.Meta(min_length=1, max_length=MAX_LIST_LENGTH)]
    """The shard admits these in order until it refuses one. Only the first offer of an `admit` waits."""
    remaining_token_count: Count
    """Planned tokens of all epochs that are neither saved nor in flight, those of `offers` included."""
    held_version_number: Count | None = None
    """Version of the phone's adapters that it holds."""
    highest_phone_version: VersionStamp | None = None
    highest_shard_version: VersionStamp | None = None
    last_receipt: Receipt | None = None
    """The newest receipt of a shard update. The commit checks that the ledger still has that update."""
    dropped_batch_ids: BatchIds = ()
    """Batches whose references the shard deletes."""
    remaining_step_count: Count = 0
    """The steps that hold `remaining_token_count`, or 0 if the phone does not count them."""
    is_displaced: bool = False
    """Whether the session has moved to this shard, and has had no grant since."""
    interrupted_step_count: Count = 0
    """Steps that had a grant and are neither saved nor in flight, those of `offers` included."""


class Grant(Message, frozen=True):
    reference_version: Count
    """Version of the reference that the shard will decode against. 0 asks for keyframes."""
    reference_digest: bytes
    page_mask: Count = 0
    """At version 0, bit `slot` is set for each offered page that the shard holds."""


class AdapterSync(Message, frozen=True):
    version: VersionStamp
    frame: bytes
    uses_held_version: bool
    checksum: Annotated[int, msgspec.Meta(ge=0)]
    """CRC-32 of the version's canonical form."""


class AdmitReply(Message, frozen=True):
    grants: tuple[Grant, ...]
    """For the first offers. Empty only inside a `StepReply`: `admit` itself is then refused."""
    turn_timeout_milliseconds: Count = 0
    max_update_token_count: Count = 0
    """The phone sends its summed adapter gradient once it covers at least this many tokens."""
    run_progress_percent: Annotated[int, msgspec.Meta(ge=0, le=100)] = 0
    """The completed part of the schedule of the phone's adapters. It sets the activation's noise target."""
    sync: AdapterSync | None = None
    """The phone's adapters for all of `grants`. None if they are those of `held_version_number`."""
    refusal: Refusal | None = None
    """Of the first offer without a grant."""
    next_step_delay_milliseconds: Count | None = None
    """If set, the phone offers no step until this time has passed, and then sends `admit`."""
    gradient_noise_percent: Annotated[int, msgspec.Meta(ge=1, le=10_000)] = 100
    """Encoders multiply the noise energy of gradients by this over 100."""


class UpdateRequest(Message, frozen=True):
    """The gradient of the phone's adapters, summed over steps whose shard updates are saved."""

    update_id: AttemptId
    step_indexes: Annotated[tuple[Count, ...], msgspec.Meta(min_length=1, max_length=MAX_LIST_LENGTH)]
    """Ascending."""
    token_count: Count
    """Sum over the steps."""
    weighted_token_count: Count
    """Sum over the steps of `StepReply.weighted_token_count`."""
    version_number: Count
    """Of the oldest adapters that any of the steps used."""
    gradient_frame: bytes


class UpdateReply(Message, frozen=True):
    """The outcome of a phone update. Both fields are None only in the reply to a `leave` without one."""

    receipt: Receipt | None = None
    refusal: Refusal | None = None


class StepRequest(Message, frozen=True):
    """The body of `forward/ATTEMPT` and `backward/ATTEMPT`."""

    frame: bytes
    """The cut activation, or the head gradient. Empty in a `backward` that only answers an audit."""
    admission: AdmitRequest | None = None
    """For the phone's next steps. It never waits for a slot."""
    update: UpdateRequest | None = None
    audit_rows: bytes | None = None
    checkpoint: SealedCheckpoint = b""
    """That of the attempt's last request is saved with the step."""


class StepReply(Message, frozen=True):
    frame: bytes
    """With a receipt, the cut gradient. Otherwise the final hidden state, or empty if none is exchanged."""
    receipt: Receipt | None = None
    """Of the shard update. Without one, the phone sends `backward`."""
    shard_version: VersionStamp | None = None
    """Of the shard's adapters in the gradient pass. Set with `receipt`."""
    admission: AdmitReply | None = None
    update: UpdateReply | None = None
    audit_sample_index: Count | None = None
    weighted_token_count: Count = 0
    """The step's tokens times its weight. Set with `receipt`, for the step's phone update."""


class LeaveReason(enum.IntEnum):
    SESSION_ENDED = 0
    FINISHED = 1
    """The shard deletes the phone's references."""


class LeaveRequest(Message, frozen=True):
    reason: LeaveReason
    update: UpdateRequest | None = None
    dropped_batch_ids: BatchIds = ()
    """Other shards that admitted a step since the last acknowledged `leave`. They delete its references."""


class WithdrawRequest(Message, frozen=True):
    """Revokes the phone and has every shard delete its references. Its token is an enrolment secret."""

    enrolment_key: Bytes32


class WithdrawReply(Message, frozen=True):
    checkpoint: SealedCheckpoint = b""


AdminAction = Literal[
    "pause", "resume", "finish", "announce-next-run", "drain-shard", "revoke-phone", "delete-references"
]


class AdminRequest(Message, frozen=True):
    action: AdminAction
    target: str
    """A shard ID, a phone ID in hexadecimal, a URL, or empty."""
    run_id: bytes = b""
    """For `pause`, `resume` and `finish`."""
    command_id: bytes = b""
    previous_command_id: bytes = b""
    """The action is applied only if this is the deployment's last command."""


class AdminReply(Message, frozen=True):
    last_command_id: bytes
    """The request's `command_id` if its action is applied."""


MessageType = TypeVar("MessageType", bound=Message)


def encode_message(message: Message) -> bytes:
    return msgspec.msgpack.encode(message)


def decode_message(body: bytes, message_type: type[MessageType]) -> MessageType:
    try:
        return msgspec.msgpack.decode(body, type=message_type)
    except DECODE_ERRORS as error:
        raise FrameError(f"malformed {message_type.__name__}: {error}") from None
