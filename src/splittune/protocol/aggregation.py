"""The MessagePack messages between shards and aggregators (docs/reference/ledger.md)."""

import functools
import hmac
from typing import Any, TypeVar

import msgspec
import numpy as np

from splittune.errors import FrameError, RefusalCode
from splittune.files import DECODE_ERRORS
from splittune.store.column_types import decode_compact_vector, encode_compact_vector
from splittune.store.records import AdapterVersion, AggregatorLease, SavedPhoneUpdate, SavedStep, Stream
from splittune.store.update_rules import Outcome

COMMIT_PATH = "/v1/commit"
VERSION_PATH = "/v1/version"
HEALTH_PATH = "/v1/health"
VERSION_WAIT_SECONDS = 1.0
"""An aggregator answers a version request with status 204 if no newer version appears within this time."""
READ_BUFFER_BYTES = 2**22

Message = TypeVar("Message")


class VersionRequest(msgspec.Struct, frozen=True):
    """Asks for the latest descendant of the version that the shard holds."""

    stream: Stream
    held_number: int
    held_digest: bytes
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


def build_authorization(signing_key: bytes, lease: AggregatorLease) -> str:
    """Return the `Authorization` header. Building it takes both the run's key and access to the store."""
    return "Bearer " + hmac.digest(signing_key, b"aggregator" + lease.access_token.encode(), "sha256").hex()


def encode_message(message: object) -> bytes:
    return msgspec.msgpack.encode(message, enc_hook=_encode_numpy_value)


def decode_message(body: bytes, message_type: type[Message]) -> Message:
    try:
        return _create_decoder(message_type).decode(body)  # type: ignore[arg-type]
    except DECODE_ERRORS as error:
        raise FrameError(f"a message between a shard and an aggregator is malformed: {error}") from None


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
