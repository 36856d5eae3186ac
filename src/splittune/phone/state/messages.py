"""Which messages a phone holds, and which ones it must not train on again."""

import functools
import hashlib
import re
import zlib
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from splittune.phone.data.dataset import ParsedMessage
from splittune.phone.state.database import Database
from splittune.phone.state.records import BatchRecord, MessageRecord

BUCKET_COUNT = 16
"""Each bucket is one record of the database. All exist from the start, so that a lost one is noticed."""
RANGE_DIGEST_BYTES = 4
_FINGERPRINT_BYTES = 3
_FINGERPRINT_CHARACTER_COUNT = 10
_DIGIT_PATTERN = re.compile(r"\d")


class ListedMessage(NamedTuple):
    key: bytes
    has_id: bool
    text: str
    text_digest: bytes
    encoded_id: bytes | None
    locale: str


def compute_fingerprint(text: str) -> bytes:
    """Return a byte each for the text's start, its end and its length. They outlast its erasure.

    A difference proves another text. They have at most 8 bits about a word, and none about a digit's value.
    """
    parts = (text[:_FINGERPRINT_CHARACTER_COUNT], text[-_FINGERPRINT_CHARACTER_COUNT:])
    return bytes(
        [*(zlib.crc32(_DIGIT_PATTERN.sub("0", part).encode()) % 256 for part in parts), len(text) % 256]
    )


class MessageIndex:
    """Its changes are staged in the database. The caller commits them."""

    def __init__(self, database: Database, secret: bytes) -> None:
        self._database = database
        self._hasher = hashlib.blake2s(key=secret, digest_size=12)
        self._buckets: list[dict[bytes, MessageRecord]] = []
        for key in map(int.to_bytes, range(BUCKET_COUNT)):
            if database.is_empty:
                database.stage_record("messages", key, {})
            self._buckets.append(database.read_record("messages", key, dict[bytes, MessageRecord]))

    def list_messages(self, messages: Iterable[ParsedMessage]) -> list[ListedMessage]:
        """Derive the keys. That of a plain string depends on its text and on its number of earlier copies."""
        listed = []
        copy_counts: Counter[bytes] = Counter()
        for encoded_id, text, locale in messages:
            digest = self.compute_digest(b"t" + text.encode())
            if encoded_id is None:
                copy_counts[digest] += 1
            key = self.compute_digest(encoded_id or b"c%d %b" % (copy_counts[digest], digest))
            listed.append(ListedMessage(key, encoded_id is not None, text, digest, encoded_id, locale))
        return listed

    def compute_digest(self, content: bytes) -> bytes:
        hasher = self._hasher.copy()
        hasher.update(content)
        return hasher.digest()

    def get_record(self, key: bytes) -> MessageRecord | None:
        return self._buckets[key[0] % BUCKET_COUNT].get(key)

    def set_record(self, key: bytes, record: MessageRecord | None) -> None:
        bucket = self._buckets[key[0] % BUCKET_COUNT]
        vars(self).pop("id_count", None)
        if record is None:
            del bucket[key]
        else:
            bucket[key] = record
        self._database.stage_record("messages", (key[0] % BUCKET_COUNT).to_bytes(), bucket)

    def mark_trained(self, key: bytes) -> None:
        """Keep only the key and the fingerprints."""
        fingerprints = record.fingerprints if (record := self.get_record(key)) else b""
        self.set_record(key, MessageRecord(True, is_trained=True, fingerprints=fingerprints))

    def add_fingerprints(self, messages: Iterable[ListedMessage]) -> None:
        for message in messages:
            record = self.get_record(message.key)
            if record and message.text and not record.fingerprints:
                record.fingerprints = compute_fingerprint(message.text)
                self.set_record(message.key, record)

    def list_string_fingerprints(self, batch_ids: set[bytes]) -> list[bytes]:
        """Return those of the plain strings that have no part in another batch."""
        records = (record for _, record in self._list_records() if record.fingerprints and not record.has_id)
        return sorted(record.fingerprints for record in records if batch_ids.issuperset(record.batch_ids))

    def mark_returned_strings(self, messages: Iterable[ListedMessage], fingerprints: Sequence[bytes]) -> None:
        """Hold the strings with `fingerprints` as trained, if most have returned. A few match by chance."""
        counts, returned = Counter(fingerprints), []
        for message in messages:
            if not message.has_id and self.is_available(message):
                counts[fingerprint := compute_fingerprint(message.text)] -= 1
                returned += [message] * (counts[fingerprint] >= 0)
        for message in returned if 2 * len(returned) > len(fingerprints) else ():
            self.set_record(message.key, MessageRecord(False, message.text_digest, is_trained=True))

    def erase_fingerprints(self) -> None:
        for key, record in self._list_records():
            if record.fingerprints:
                record.fingerprints, record.is_deleted = b"", False
                self.set_record(key, record)

    def remove_unlisted(
        self, messages: Sequence[ListedMessage], batches: Mapping[bytes, BatchRecord]
    ) -> tuple[dict[bytes, bytes | None], set[bytes]]:
        """Return the held messages that are deleted (None) or have a new key, and the IDs of their batches.

        A plain string that gets an ID, or loses it, is recognized by its text.
        """
        digests = {message.key: message.text_digest for message in messages if message.text}
        self._replace_range_lengths(messages)
        unlisted = {
            key: record
            for key, record in self._list_records()
            if not digests.get(key, b"").startswith(record.text_digest or record.range_digest)
        }
        successors: dict[tuple[bytes, bool], list[bytes]] = {}
        for message in reversed(messages) if unlisted else ():
            existing = self.get_record(message.key)
            if existing is None or not existing.text_digest:
                # The last key is taken first.
                keys = successors.setdefault((message.text_digest, not message.has_id), [])
                keys.insert(0 if existing else len(keys), message.key)
        new_keys: dict[bytes, bytes | None] = {}
        for key, record in unlisted.items():
            is_sent = any(batches[batch_id].may_be_trained for batch_id in record.batch_ids)
            is_remembered = record.has_id and bool(is_sent or record.is_trained or record.trained_ranges)
            self.mark_trained(key) if is_remembered else self.set_record(key, None)
            new_keys[key] = None
            if keys := successors.get((record.text_digest, record.has_id), []):
                new_keys[key] = new_key = keys.pop()
                record.has_id = not record.has_id
                record.is_trained |= getattr(self.get_record(new_key), "is_trained", False)
                self.set_record(new_key, record)
        self._remove_reused_ids(messages)
        return new_keys, {batch_id for record in unlisted.values() for batch_id in record.batch_ids}

    def is_available(self, message: ListedMessage) -> bool:
        """Return whether the message has tokens that no run holds or has trained on."""
        record = self.get_record(message.key)
        return bool(message.text) and not (record and (record.text_digest or record.is_trained))

    def select_new(
        self, messages: Iterable[ListedMessage], tokenizer_id: str
    ) -> list[tuple[ListedMessage, MessageRecord]]:
        """Return the messages that a run may take."""
        selected = []
        for message in filter(self.is_available, messages):
            record = self.get_record(message.key) or MessageRecord(message.has_id)
            if record.tokenizer_id not in ("", tokenizer_id):
                self.mark_trained(message.key)
            else:
                selected.append((message, record))
        return selected

    def release_messages(
        self,
        batches: Mapping[bytes, BatchRecord],
        sent_ranges: Mapping[bytes, list[tuple[int, int]]],
        tokenizer_id: str,
    ) -> None:
        """End the run of `batches`. Only the keys of its IDs and the ranges of sent tokens remain."""
        for key, record in self._list_records():
            if not all(batch_id in batches for batch_id in record.batch_ids):
                continue
            if not record.has_id:
                self.set_record(key, None)
            elif record.text_digest:
                ranges = (*record.trained_ranges, *sent_ranges.get(key, ()))
                if record.is_trained or all(
                    batches[batch_id].may_be_trained or not batches[batch_id].has_text
                    for batch_id in record.batch_ids
                ):
                    self.mark_trained(key)
                else:
                    partial = MessageRecord(
                        True,
                        fingerprints=record.fingerprints,
                        trained_ranges=ranges,
                        tokenizer_id=tokenizer_id,
                        range_digest=record.text_digest[:RANGE_DIGEST_BYTES],
                    )
                    self.set_record(key, partial if ranges else None)

    @functools.cached_property
    def id_count(self) -> int:
        return sum(record.has_id for _, record in self._list_records())

    def count_settled_ids(self) -> int:
        """Return the number of IDs that are trained or held, without the partly sent ones of ended runs."""
        return sum(
            item.has_id and bool(item.is_trained or item.text_digest) for _, item in self._list_records()
        )

    def select_unsent_ids(self, unsent_batch_ids: set[bytes]) -> dict[bytes, MessageRecord]:
        """Return the messages with an ID that are wholly in those batches, and were in no earlier run."""
        return {
            key: record
            for key, record in self.select_ids(unsent_batch_ids).items()
            if unsent_batch_ids.issuperset(record.batch_ids)
            and not (record.trained_ranges or record.is_trained)
        }

    def select_ids(self, batch_ids: set[bytes]) -> dict[bytes, MessageRecord]:
        """Return the messages with an ID that have a part in any of those batches."""
        return {
            key: record
            for key, record in self._list_records()
            if record.has_id and not batch_ids.isdisjoint(record.batch_ids)
        }

    def is_covered(self, message: ListedMessage, pending_batch_ids: set[bytes]) -> bool:
        """Return whether the message is blank or trained, or a run holds it in other batches than those."""
        if (record := self.get_record(message.key)) is None:
            return not message.text
        return record.is_trained or bool(
            record.text_digest and pending_batch_ids.isdisjoint(record.batch_ids)
        )

    def is_skipped_edit(self, message: ListedMessage) -> bool:
        """Return whether the message's ID was sent with another text."""
        record = self.get_record(message.key)
        if record is None or len(record.fingerprints) <= _FINGERPRINT_BYTES or not message.text:
            return False
        return not record.fingerprints.startswith(compute_fingerprint(message.text))

    def _replace_range_lengths(self, messages: Sequence[ListedMessage]) -> None:
        imported = {key: record for key, record in self._list_records() if record.range_length}
        listed = {message.key: message for message in messages if message.key in imported}
        for key, record in imported.items():
            if key in listed and len(listed[key].text) == record.range_length:
                record.range_length, record.range_digest = 0, listed[key].text_digest[:RANGE_DIGEST_BYTES]
                self.set_record(key, record)
            else:
                self.mark_trained(key)

    def _remove_reused_ids(self, messages: Sequence[ListedMessage]) -> None:
        """Another text is an edit, unless a list has lacked its ID, and its start and end are both new."""
        texts = {message.key: message.text for message in messages}
        for key, record in self._list_records():
            if record.text_digest or not record.fingerprints:
                continue
            stored, is_deleted = record.fingerprints, key not in texts
            if text := texts.get(key):
                new = compute_fingerprint(text)
                known = [stored[start : start + len(new)] for start in range(0, len(stored), len(new))]
                if record.is_deleted and not any(new[0] == item[0] or new[1] == item[1] for item in known):
                    self.set_record(key, None)
                    continue
                stored += b"" if new in known else new
            elif not is_deleted:
                continue
            if (stored, is_deleted) != (record.fingerprints, record.is_deleted):
                record.fingerprints, record.is_deleted = stored, is_deleted
                self.set_record(key, record)

    def _list_records(self) -> list[tuple[bytes, MessageRecord]]:
        return [item for bucket in self._buckets for item in bucket.items()]
