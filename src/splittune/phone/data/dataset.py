"""An app's messages, and their division into the segments of batches. No I/O."""

import itertools
import struct
from collections import deque
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec

from splittune.config.data import SampleSettings
from splittune.errors import DataError
from splittune.phone.data.batches import group_samples, pack_messages, split_stream
from splittune.phone.data.reader import clean_message

CONTEXT_TOKEN_COUNT = 32
"""More than the longest context of a phrase."""

MAX_SORT_KEY_BYTES = 255

MessageId = str | int | float | bytes


class Message(NamedTuple):
    id: MessageId
    """Unique on the phone, and the same in every call."""
    text: str
    locale: str | None = None
    """A BCP 47 tag, such as `pt-BR`. It selects the message's run. Only an evaluating phone sends one."""


class ParsedMessage(NamedTuple):
    encoded_id: bytes | None
    """None for a plain string."""
    text: str
    locale: str = ""


class Segment(msgspec.Struct, array_like=True):
    """Consecutive tokens of one message, within one batch."""

    message_key: bytes
    token_ids: list[int]
    start: int = 0
    """The index of the first token in the message."""
    preceding_ids: list[int] = []
    following_ids: list[int] = []
    """With them, a phrase has the same hash wherever its message is divided."""
    copy_counts: bytes = b""
    """For each token, the earlier copies of its phrase. Empty until the batch is marked."""
    filter_hashes: bytes = b""
    """One for each token. If the batch is sent, they enter the phrase filter when the text is erased."""
    is_indivisible: bool = False
    """False in a batch of release 0.5.0 or earlier, whose packed samples may end inside a segment."""


def parse_messages(messages: Iterable[str | Message]) -> list[ParsedMessage]:
    if isinstance(messages, str | bytes):
        raise DataError("messages is one string; pass a list with one string or Message for each message")
    if not isinstance(messages, Iterable) or isinstance(messages, Mapping | Message):
        raise DataError(f"messages has type {type(messages).__name__}; pass a list of strings or of Message")
    parsed = []
    encoded_ids = set()
    for message in messages:
        if isinstance(message, ParsedMessage):
            parsed.append(message)
            continue
        if not (isinstance(message, tuple | list) and len(message) in (2, 3)):
            parsed.append(ParsedMessage(None, clean_message(message)))
            continue
        encoded_id = encode_message_id(message[0])
        if encoded_id in encoded_ids:
            raise DataError(f"two messages have the ID of message {len(parsed)}; give each message its own")
        encoded_ids.add(encoded_id)
        if not isinstance(locale := Message(*message).locale or "", str):
            raise DataError(
                f"a message's locale has type {type(locale).__name__}; pass a tag such as 'pt-BR'"
            )
        parsed.append(ParsedMessage(encoded_id, clean_message(message[1]), clean_message(locale)))
    return parsed


def encode_message_id(message_id: object) -> bytes:
    """Equal IDs have one encoding, also if one is an int and the other a float."""
    if isinstance(message_id, bytes):
        return b"b" + message_id
    if isinstance(message_id, str):
        return b"s" + message_id.encode(errors="surrogatepass")
    if isinstance(message_id, float) and not message_id.is_integer():
        return b"f" + message_id.hex().encode()
    if isinstance(message_id, int | float):
        return b"i%x" % int(message_id)
    raise DataError(f"a message's ID has type {type(message_id).__name__}; pass a str, int, float or bytes")


def compute_sort_key(encoded_id: bytes) -> bytes:
    """Return bytes that never decrease as the ID increases."""
    kind, value = encoded_id[:1], encoded_id[1:]
    if kind in b"if":
        number = float.fromhex(value[:255].decode())
        bits = int.from_bytes(struct.pack(">d", number))
        kind, value = b"f", (bits ^ (2**64 - 1 if number < 0 else 2**63)).to_bytes(8)
    return (kind + value)[:MAX_SORT_KEY_BYTES]


def cut_segment(message_key: bytes, token_ids: list[int], start: int, end: int) -> Segment:
    preceding_ids = token_ids[max(start - CONTEXT_TOKEN_COUNT, 0) : start]
    following_ids = token_ids[end : end + CONTEXT_TOKEN_COUNT]
    return Segment(
        message_key, token_ids[start:end], start, preceding_ids, following_ids, is_indivisible=True
    )


def create_batches(
    messages: Iterable[tuple[bytes, list[int], Sequence[tuple[int, int]]]], settings: SampleSettings
) -> list[list[Segment]]:
    """Each message has a key, token IDs and ranges to omit. A single token between those is lost."""
    segments: deque[Segment] = deque()
    for key, token_ids, omitted_ranges in messages:
        start = 0
        for end, next_start in [*sorted(omitted_ranges), (len(token_ids), 0)]:
            for part in split_stream(token_ids[start:end], settings):
                segments.append(cut_segment(key, token_ids, start, start := start + len(part)))
            start = max(start, next_start)
    batches = []
    for group in group_samples([[0, *sample] for sample in list_samples(segments, settings)], settings):
        batches.append(batch := list[Segment]())
        token_count = sum(len(sample) - 1 for sample in group)
        while token_count:
            batch.append(segments.popleft())
            token_count -= len(batch[-1].token_ids)
    return batches


def list_samples(segments: Collection[Segment], settings: SampleSettings) -> list[list[int]]:
    """Return a batch's samples without their BOS. They never change, since a shard holds their references."""
    parts = [segment.token_ids for segment in segments]
    if settings.pack and not all(segment.is_indivisible for segment in segments):
        return split_stream(list(itertools.chain.from_iterable(parts)), settings)
    return pack_messages(parts, settings)


def join_copy_counts(segments: Iterable[Segment]) -> bytes:
    """Return one count for each token."""
    counts = (segment.copy_counts or bytes(len(segment.token_ids)) for segment in segments)
    return b"".join(counts)
