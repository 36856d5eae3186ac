"""The MessagePack messages that aggregators answer (docs/reference/aggregators.md)."""

import functools
import hmac
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec
import numpy as np

from splittune.errors import FrameError, RefusalCode
from splittune.files import DECODE_ERRORS
from splittune.ledger.records import (
    AdapterVersion,
    LedgerView,
    Outcome,
    SavedPhoneUpdate,
    SavedStep,
    ShardLease,
    Stream,
)
from splittune.ledger.vectors import decode_compact_vector, encode_compact_vector

COMMIT_PATH = "/v2/commit"
VERSION_PATH = "/v2/version"
LEDGER_PATH = "/v2/ledger/"
"""The name of an operation of the ledger follows."""
POSITION_HEADER = "Log-Position"
"""In a request and in its reply, the sender's watermark."""
VERSION_WAIT_SECONDS = 1.0
"""An aggregator answers a version request with no body if no newer version appears within this time."""
READ_BUFFER_BYTES = 2**22

Message = TypeVar("Message")
Request = TypeVar("Request")
Reply = TypeVar("Reply")


class AggregatorContact(msgspec.Struct, frozen=True):
    """Where an aggregator listens, and how it and its clients authenticate each other."""

    url: str
    certificate_digest: bytes
    access_token: bytes


class Demand(NamedTuple):
    """A shard's use of one fleet-wide limit, in that limit's unit."""

    held_count: int = 0
    """The larger of its current share and what it uses."""
    step_size: int = 0
    """What one of its steps needs, or 0 if it has no work."""
    is_active: bool = False
    """Whether a step asks for its share now."""
    max_count: int | None = None
    """If set, the shard needs no larger share."""


class Shares(NamedTuple):
    """What a shard may use of the fleet-wide limits, until its next renewal."""

    fraction: float
    """Of the limits that shards do not reserve."""
    token_count: int
    phone_count: int
    keyframe_bytes: int
    """Beyond `ShardReport.keyframe_total_bytes`."""


NO_SHARES = Shares(1.0, 0, 0, 0)


class ShardReport(msgspec.Struct, frozen=True, kw_only=True):
    """Renews a lease, or acquires a new one if the shard no longer has the one with `lease_number`."""

    lease: ShardLease
    lease_number: int = 0
    sequence_number: int = 0
    demands: tuple[Demand, Demand, Demand] = (Demand(), Demand(), Demand())
    """For admitted tokens, active phones and keyframe bytes."""
    keyframe_total_bytes: int = 0
    """Since the shard's start."""
    token_limit: int = 0
    """The three limits of the whole fleet, by this shard's view and settings."""
    phone_limit: int = 0
    keyframe_bytes_per_second: float = 0.0


class Membership(msgspec.Struct, frozen=True):
    shards: tuple[ShardLease, ...] = ()
    aggregators: tuple[AggregatorContact, ...] = ()
    """The leader is the first."""
    unreported_shard_ids: frozenset[str] = frozenset()
    """Those of `shards` that only the log names. In a restored copy, they are the original's."""


class Renewal(msgspec.Struct, frozen=True):
    view: LedgerView
    membership: Membership
    lease_number: int = 0
    shares: Shares | None = None
    """None leaves the lease's shares as they are."""


@dataclass(frozen=True)
class Method(Generic[Request, Reply]):
    """A request that only the leader answers."""

    path: str
    request_type: Any
    reply_type: Any


CONFIRM_LEADERSHIP = Method[None, None]("/v2/confirm-leadership", None, None)
RENEW_SHARD = Method[ShardReport | None, Renewal]("/v2/renew-shard", ShardReport | None, Renewal)
"""Without a report, it only reads."""
RELEASE_SHARD = Method[ShardReport, None]("/v2/release-shard", ShardReport, None)
DRAIN_SHARD = Method[str, None]("/v2/drain-shard", str, None)
RENEW_AGGREGATOR = Method[AggregatorContact, int]("/v2/renew-aggregator", AggregatorContact, int)
"""Returns the number of aggregators."""
READ_BLOBS = Method[list[str], list[bytes]]("/v2/read-blobs", list[str], list[bytes])
WRITE_BLOBS = Method[list[bytes], list[str]]("/v2/write-blobs", list[bytes], list[str])
METHODS: dict[str, Method[Any, Any]] = {
    method.path: method
    for method in (
        CONFIRM_LEADERSHIP,
        RENEW_SHARD,
        RELEASE_SHARD,
        DRAIN_SHARD,
        RENEW_AGGREGATOR,
        READ_BLOBS,
        WRITE_BLOBS,
    )
}


class ErrorReply(msgspec.Struct, frozen=True):
    """The error that an aggregator's handler has raised."""

    type_name: str
    message: str
    refusal_code: RefusalCode | None = None


class VersionRequest(msgspec.Struct, frozen=True):
    """Asks for the latest version of a stream, once its number exceeds `held_number`."""

    stream: Stream
    held_number: int
    is_rounded: bool
    """Whether to send the weights as bfloat16."""


class _VersionReply(msgspec.Struct, frozen=True):
    stream: Stream
    number: int
    digest: bytes
    canonical: bytes
    weights: bytes


class _UpdateReply(msgspec.Struct, frozen=True, omit_defaults=True):
    """At most one field is set. With none, the shard must submit the update again."""

    step: SavedStep | None = None
    phone_update: SavedPhoneUpdate | None = None
    refusal: RefusalCode | None = None


_OUTCOME_FIELDS = {SavedStep: "step", SavedPhoneUpdate: "phone_update", RefusalCode: "refusal"}


def build_authorization(signing_key: bytes, contact: AggregatorContact) -> str:
    """Return the `Authorization` header. Building it takes both the run's key and access to the store."""
    return "Bearer " + hmac.digest(signing_key, b"aggregator" + contact.access_token, "sha256").hex()


def encode_address(contact: AggregatorContact) -> str:
    """Return what a leader publishes in its claim of the log."""
    return msgspec.json.encode(contact).decode()


def decode_address(address: str) -> AggregatorContact:
    return msgspec.json.decode(address, type=AggregatorContact)


def encode_message(message: object) -> bytes:
    return msgspec.msgpack.encode(message, enc_hook=_encode_numpy_value)


def decode_message(body: bytes, message_type: type[Message]) -> Message:
    try:
        return _create_decoder(message_type).decode(body)  # type: ignore[arg-type]
    except DECODE_ERRORS as error:
        raise FrameError(f"a message to or from an aggregator is malformed: {error}") from None


def encode_outcomes(outcomes: list[Outcome | None]) -> bytes:
    return encode_message([{_OUTCOME_FIELDS[type(item)]: item} if item else {} for item in outcomes])


def decode_outcomes(body: bytes) -> list[Outcome | None]:
    return [
        item.step or item.phone_update or item.refusal for item in decode_message(body, list[_UpdateReply])
    ]


def encode_version(version: AdapterVersion, *, is_rounded: bool) -> bytes:
    weights = encode_compact_vector(version.weights, is_rounded=is_rounded)
    return encode_message(vars(version) | {"weights": weights})


def decode_version(body: bytes) -> AdapterVersion:
    fields = msgspec.structs.asdict(decode_message(body, _VersionReply))
    return AdapterVersion(weights=decode_compact_vector(fields.pop("weights")), **fields)


def _encode_numpy_value(value: Any) -> object:
    return value.item() if isinstance(value, np.generic) else np.asarray(value, "<f4").tobytes()


@functools.cache
def _create_decoder(message_type: type) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(message_type, dec_hook=lambda _, values: np.frombuffer(values, "<f4"))
