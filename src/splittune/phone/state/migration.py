"""Conversion of a phone's state from format 1, which splittune 0.1.0 wrote."""

import hmac
import re
import secrets
import struct
from collections.abc import Iterable, Sequence

import msgspec

from splittune.config.data import SampleSettings
from splittune.errors import ConfigurationError
from splittune.files import DECODE_ERRORS
from splittune.model.spec import ModelSpec
from splittune.phone.data.batches import MAX_CHUNK_CHARACTERS, Sample, encode_messages
from splittune.phone.data.dataset import StoredBatch, list_stored_messages, split_segments
from splittune.phone.data.reader import clean_message
from splittune.phone.runtime import TextRuntime
from splittune.phone.state.records import Progress, Snapshot
from splittune.protocol.messages import Enrolment, Receipt, ShardAddress, VersionStamp
from splittune.protocol.shard_url import parse_shard_url

_PREFIX_TOKEN_COUNT = 64


class _Format1Snapshot(msgspec.Struct):
    run_id: bytes
    secret: bytes
    batches: list[list[Sample]]


class _Format1Progress(msgspec.Struct):
    enrolment: Enrolment | None
    shards: list[ShardAddress]
    last_receipt: Receipt | None
    highest_version: VersionStamp | None


def convert_snapshot(data: bytes, spec: ModelSpec, settings: SampleSettings) -> Snapshot | None:
    """Return None if `data` is corrupt. The batches keep the IDs under which the ledger has their steps."""
    try:
        old = msgspec.msgpack.decode(data, type=_Format1Snapshot)
    except DECODE_ERRORS:
        return None
    # Format 1 has no checksum.
    samples = [sample for batch in old.batches for sample in batch]
    if not all(
        len(sample) > 1 and 0 <= min(sample) <= max(sample) < spec.vocabulary_size for sample in samples
    ):
        return None
    snapshot = Snapshot(run_id=old.run_id, secret=old.secret)
    for index, samples in enumerate(old.batches):
        batch_id = _compute_batch_id(snapshot.derive_key(b"batch %d" % index), samples)
        snapshot.batches.append(
            StoredBatch(
                batch_id=batch_id,
                reference_key=secrets.token_bytes(32),
                cohort_index=0,
                segments=split_segments(samples, spec, settings),
            )
        )
    return snapshot


def convert_progress(data: bytes) -> Progress | None:
    """Return None unless `data` has format 1. The next `join` lists the saved steps."""
    try:
        old = msgspec.msgpack.decode(data, type=_Format1Progress)
        for shard in old.shards:
            parse_shard_url(shard.url)
    except (*DECODE_ERRORS, ConfigurationError):
        return None
    return Progress(
        enrolment=old.enrolment,
        shards=old.shards,
        last_receipt=old.last_receipt,
        highest_phone_version=old.highest_version,
        used_shard_ids={shard.shard_id for shard in old.shards[:1]},
    )


def encode_as_stored(
    messages: Iterable[str], batches: Sequence[StoredBatch], runtime: TextRuntime
) -> list[list[int]]:
    """Return the parts of all messages from `encode_message_parts`, in one list."""
    return [part for parts in encode_message_parts(messages, batches, runtime) for part in parts]


def encode_message_parts(
    messages: Iterable[str], batches: Sequence[StoredBatch], runtime: TextRuntime
) -> list[list[list[int]]]:
    """Return the token IDs of each cleaned message's parts, or of format 1 if `batches` has it in that form.

    Format 1 has the tokens of the text as it was passed: with CRLF, also if blank, and not split into chunks.
    """
    spec = runtime.spec
    settings = runtime.settings.samples
    stored = set(list_stored_messages(batches, spec, settings))
    prefixes = {tokens[:_PREFIX_TOKEN_COUNT] for tokens in stored if len(tokens) > settings.max_sample_tokens}
    encoded_messages = []
    for message in messages:
        text = clean_message(message)
        current = encode_messages([text], runtime.tokenizer, spec, settings)
        former = []
        if (text != message or len(text) > MAX_CHUNK_CHARACTERS) and not re.search(
            r"[\ud800-\udfff]", message
        ):
            parts = encode_messages([message], runtime.tokenizer, spec, settings)
            for tokens in map(tuple, parts[:1]):
                if tokens not in stored and tokens[:_PREFIX_TOKEN_COUNT] in prefixes:
                    token_ids = runtime.tokenizer.encode(message, add_special_tokens=False).ids
                    tokens = (*token_ids, spec.eos_token_id)
                if tokens in stored and [list(tokens)] != current[:1]:
                    former = [list(tokens), *parts[1:]]
        encoded_messages.append(former or current)
    return encoded_messages


def _compute_batch_id(key: bytes, samples: list[Sample]) -> bytes:
    mac = hmac.new(key, b"splittune batch v1", "sha256")
    for sample in samples:
        mac.update(struct.pack(f"<I{len(sample)}I", len(sample), *sample))
    return mac.digest()[:16]
