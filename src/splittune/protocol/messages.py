"""Messages of wire protocol version 1. Each is a MessagePack array of its fields in order."""

import enum
from typing import Annotated, Literal, TypeVar

import msgspec

from splittune.errors import FrameError, RefusalCode

PATH_PREFIX = "/v1"
MAX_SMALL_MESSAGE_BYTES = 16_384
"""Limit on a message's size, apart from the frames and the audited rows that it carries."""
ATTEMPT_ID_BYTES = 8

Count = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
AttemptId = Annotated[bytes, msgspec.Meta(min_length=ATTEMPT_ID_BYTES, max_length=ATTEMPT_ID_BYTES)]
Bytes16 = Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)]
Bytes32 = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]


class StepStage(enum.StrEnum):
    """Named points of a step, on either side, at which simulations and tests inject faults."""

    ADMITTED = "admitted"
    FORWARD_DONE = "forward_done"
    BACKWARD_DONE = "backward_done"
    BEFORE_COMMIT = "before_commit"
    COMMITTED = "committed"
    REFERENCE_STORED = "reference_stored"


class Message(msgspec.Struct, array_like=True, frozen=True):
    """Base class, and the empty message."""


class Refusal(Message, frozen=True):
    code: RefusalCode
    retry_after_milliseconds: Count
    detail: str


class Receipt(Message, frozen=True):
    """The acknowledgement of a step. It names the attempt whose update was saved."""

    step_index: Count
    attempt_id: AttemptId
    signature: Bytes16


class VersionStamp(Message, frozen=True):
    number: Count
    digest: bytes
    signature: Bytes16


class ShardAddress(Message, frozen=True):
    shard_id: str
    url: str


class EnrolRequest(Message, frozen=True):
    enrolment_key: Bytes32
    """Random and secret. The phone's ID is derived from it, so a repeated enrolment has the same result."""


class EnrolReply(Message, frozen=True):
    phone_id: Bytes16
    credential: str


class DiscoverRequest(Message, frozen=True):
    preferred_shard_id: str | None
    unreachable_urls: list[str]


class DiscoverReply(Message, frozen=True):
    shards: Annotated[list[ShardAddress], msgspec.Meta(min_length=1)]
    """The shard to use, then some others to ask if it fails."""


class JoinRequest(Message, frozen=True):
    manifest_digest: Bytes32
    last_receipt: Receipt | None
    highest_version: VersionStamp | None


class JoinReply(Message, frozen=True):
    last_receipt: Receipt | None
    highest_version: VersionStamp
    missed_receipts: list[Receipt]
    """Of the steps just before that of `last_receipt`, if they follow the receipt in the request."""


class AdmitRequest(Message, frozen=True):
    attempt_id: AttemptId
    step_index: Count
    epoch_index: Count
    batch_id: Bytes16
    sample_row_counts: list[Count]
    reference_version: Count
    reference_digest: bytes
    reference_key: Bytes32
    highest_version: VersionStamp
    held_version_number: Count | None
    """Version of the adapters that the phone holds."""
    may_wait: bool
    """False while the phone has another step in flight: the shard then answers at once."""
    expired_attempt_count: Count
    position: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    """How far into the phone's own plan this step is. A paced run delays steps that are ahead of it."""
    further_requests: tuple["AdmitRequest", ...] = ()
    """For the next steps, which the shard admits in order until it would refuse one."""


class Grant(Message, frozen=True):
    version: VersionStamp
    sync_frame: bytes | None
    """None if the phone already holds this version."""
    sync_uses_held_version: bool
    adapter_checksum: Annotated[int, msgspec.Meta(ge=0)]
    """CRC-32 of the version's canonical form."""
    reference_version: Count
    """Version of the reference that the shard will decode against. 0 asks for keyframes."""
    reference_digest: bytes
    turn_timeout_milliseconds: Count
    next_step_delay_milliseconds: Count | None
    """Set if other steps wait. The next `admit` then follows both this delay and the phone's last receipt."""
    further_grants: tuple["Grant", ...] = ()
    """For the first of `further_requests`. Each syncs from the version of the grant before it."""


class FrameReply(Message, frozen=True):
    frame: bytes
    audit_sample_index: Count | None = None


class CommitRequest(Message, frozen=True):
    attempt_id: AttemptId
    step_index: Count
    last_receipt: Receipt | None
    """The newest that the phone holds. The shard waits for the steps between that one and this one."""
    gradient_frame: bytes
    audit_rows: bytes | None


class LeaveRequest(Message, frozen=True):
    is_finished: bool


AdminAction = Literal["pause", "resume", "finish", "drain-shard", "revoke-phone", "delete-references"]


class AdminRequest(Message, frozen=True):
    action: AdminAction
    target: str
    """A shard ID, a phone ID in hexadecimal, or empty."""


MessageType = TypeVar("MessageType", bound=Message)


def encode_message(message: Message) -> bytes:
    return msgspec.msgpack.encode(message)


def decode_message(body: bytes, message_type: type[MessageType]) -> MessageType:
    try:
        return msgspec.msgpack.decode(body, type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FrameError(f"malformed {message_type.__name__}: {error}") from None
