"""The MessagePack messages that aggregators answer (docs/reference/ledger.md)."""

import math
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec

from splittune.commitlog import LogPosition
from splittune.errors import FrameError, RefusalCode
from splittune.files import DECODE_ERRORS
from splittune.ledger.encoding import decode_value, encode_value
from splittune.ledger.operations.updates import Decision, build_decision
from splittune.ledger.ordering import CommandOrder
from splittune.ledger.records import (
    AdapterVersion,
    DeploymentView,
    Outcome,
    ShardLease,
    Stream,
)
from splittune.ledger.vectors import decode_compact_vector, encode_compact_vector

COMMIT_PATH = "/v4/commit"
VERSION_PATH = "/v4/version"
PING_PATH = "/v4/ping"
"""Tells any aggregator that a shard reaches it, and opens the connection for an election."""
LEDGER_PATH = "/v4/ledger/"
"""The name of an operation of the ledger follows."""
VERSION_WAIT_SECONDS = 1.0
"""An aggregator answers a version request with no body if no newer version appears within this time."""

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
    """What a shard may use of the fleet-wide limits for one run, until its next renewal."""

    fraction: float
    """Of the limits that shards do not reserve."""
    token_count: int
    phone_count: int
    keyframe_bytes: int
    """Beyond `RunReport.keyframe_total_bytes`."""
    queued_phone_count: int = 0
    """Of all shards."""


NO_SHARES = Shares(1.0, 0, 0, 0)


class RunReport(msgspec.Struct, frozen=True, kw_only=True):
    """A shard's use of one run. The first three fields are those of `ShardLease`."""

    load: float = 0.0
    computing_token_count: int = 0
    admitted_token_count: int = 0
    demands: tuple[Demand, Demand, Demand] = (Demand(), Demand(), Demand())
    """For admitted tokens, active phones and keyframe bytes."""
    keyframe_total_bytes: int = 0
    """Since the shard began to serve the run."""
    token_limit: int = 0
    """This and the next are the run's limits for all shards, by this shard's view."""
    phone_limit: int = 0
    keyframe_bytes_per_second: float = 0.0
    """The limit for all runs and shards, by this shard's settings."""
    phone_count: int = 0
    """Those in the shard's queue."""
    deferred_phone_count: int = 0
    token_seconds: float = 0.0
    """A worker's recent time for each token of a gradient pass, or 0 if unknown."""
    worker_count: int = 1


class ShardReport(msgspec.Struct, frozen=True, kw_only=True):
    """Renews the lease of a shard's process, or acquires one."""

    shard_id: str
    process_id: bytes = b""
    """Random, and new at each start."""
    url: str = ""
    is_draining: bool = False
    lease_number: int = 0
    sequence_number: int = 0
    runs: dict[bytes, RunReport] = {}
    """Those that the shard is ready to serve."""
    membership_number: int = 0
    """Of the last `Membership` that the shard has applied."""
    is_idle: bool = False
    """Whether the reply may rest on the store's last confirmation of the leader, instead of a new one."""


class Membership(msgspec.Struct, frozen=True):
    shards: tuple[ShardLease, ...] = ()
    aggregators: tuple[AggregatorContact, ...] = ()
    """The leader is the first."""
    unreported_shard_ids: frozenset[str] = frozenset()
    """Those of `shards` that only the log names. In a restored copy, they are the original's."""
    number: int = 0
    removed_shard_ids: frozenset[str] | None = None
    """If set, `shards` has only those that have changed since the report's number, and the loads of a few."""


class Renewal(msgspec.Struct, frozen=True):
    view: DeploymentView
    membership: Membership
    lease_number: int = 0
    run_shards: dict[bytes, tuple[ShardLease, ...]] = {}
    """For each run, those of `membership.shards` that serve it, with its loads, and the unreported ones."""
    shares: dict[bytes, Shares] = {}
    """A run that is missing keeps its shares."""
    age_seconds: float = 0.0
    """The renewal counts as if it had begun this much earlier."""


class AggregatorReport(msgspec.Struct, frozen=True):
    contact: AggregatorContact
    loaded_run_ids: frozenset[bytes]
    """Those whose rounds it could compute."""
    is_writing: bool = False
    """Whether it has recently committed a submission."""
    shard_silence_seconds: float = math.inf
    """Since a shard's last request to it."""
    next_entry_index: int = 0
    """Of the first entry that it has not applied."""


class AggregatorRenewal(msgspec.Struct, frozen=True, kw_only=True):
    position: LogPosition
    entries: list[bytes]
    """Committed ones from the report's index on. They may end before `position`."""
    other_writer_count: int
    """Of the other aggregators with `is_writing`."""
    shard_silence_seconds: float
    """Since the leader's election, or since it last handled a shard's request that no follower answers."""
    is_unknown_to_lost_shards: bool = False
    """Whether the last leases have expired before any shard could learn of this follower."""


@dataclass(frozen=True)
class Method(Generic[Request, Reply]):
    """A request that only the leader answers."""

    path: str
    request_type: Any
    reply_type: Any


CONFIRM_LEADERSHIP = Method[None, None]("/v4/confirm-leadership", None, None)
RENEW_SHARD = Method[ShardReport | None, Renewal]("/v4/renew-shard", ShardReport | None, Renewal)
"""Without a report, it only reads."""
RELEASE_SHARD = Method[ShardReport, None]("/v4/release-shard", ShardReport, None)
DRAIN_SHARD = Method[tuple[CommandOrder, str], bytes]("/v4/drain-shard", tuple[CommandOrder, str], bytes)
"""Takes a shard's ID, and replies as `run_in_order` does."""
RENEW_AGGREGATOR = Method[AggregatorReport, AggregatorRenewal](
    "/v4/renew-aggregator", AggregatorReport, AggregatorRenewal
)
CACHE_SUMS = Method[dict[str, bytes], None]("/v4/cache-sums", dict[str, bytes], None)
"""Takes stored blobs by name, which the leader then need not read."""
READ_BLOBS = Method[list[str], list[bytes]]("/v4/read-blobs", list[str], list[bytes])
WRITE_BLOBS = Method[list[bytes], list[str]]("/v4/write-blobs", list[bytes], list[str])
METHODS: dict[str, Method[Any, Any]] = {
    method.path: method
    for method in (
        CONFIRM_LEADERSHIP,
        RENEW_SHARD,
        RELEASE_SHARD,
        DRAIN_SHARD,
        RENEW_AGGREGATOR,
        CACHE_SUMS,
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

    run_id: bytes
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


def encode_address(contact: AggregatorContact) -> str:
    """Return what a leader publishes in its claim of the log."""
    return msgspec.json.encode(contact).decode()


def decode_address(address: str) -> AggregatorContact:
    return msgspec.json.decode(address, type=AggregatorContact)


def encode_message(message: object) -> bytes:
    return encode_value(message)


def decode_message(body: bytes, message_type: type[Message]) -> Message:
    try:
        return decode_value(body, message_type)
    except DECODE_ERRORS as error:
        raise FrameError(f"a message to or from an aggregator is malformed: {error}") from None


def encode_outcomes(outcomes: list[Outcome | None]) -> bytes:
    return encode_message(list(map(build_decision, outcomes)))


def decode_outcomes(body: bytes) -> list[Outcome | None]:
    return [item.outcome for item in decode_message(body, list[Decision])]


def encode_version(version: AdapterVersion, *, is_rounded: bool) -> bytes:
    weights = encode_compact_vector(version.weights, is_rounded=is_rounded)
    return encode_message(vars(version) | {"weights": weights})


def decode_version(body: bytes) -> AdapterVersion:
    fields = msgspec.structs.asdict(decode_message(body, _VersionReply))
    return AdapterVersion(weights=decode_compact_vector(fields.pop("weights")), **fields)
