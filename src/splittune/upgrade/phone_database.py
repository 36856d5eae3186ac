"""Converts the records of a phone's database in format 3 (0.5.0), with one run and no checkpoints."""

from collections.abc import Iterator
from pathlib import Path

import msgspec

from splittune.phone.history import HISTORY_FILE_NAME
from splittune.phone.state.database import Database
from splittune.phone.state.files import CREATED_FILE_NAME
from splittune.phone.state.messages import BUCKET_COUNT
from splittune.phone.state.records import Identity, MessageRecord, RunRecord


class _OldIdentityFields(msgspec.Struct):
    run_id: bytes | None = None
    """None in a later format. Unlike the version in SQLite's header, it is covered by a checksum."""
    skips_new_ids: bool = False
    is_copy: bool = False
    stamp_change_time: int | None = None


class _OldMessageRecord(msgspec.Struct, array_like=True):
    has_id: bool
    text_digest: bytes
    batch_ids: tuple[bytes, ...]
    is_trained: bool
    trained_ranges: tuple[tuple[int, int], ...]
    tokenizer_id: str
    text_length: int


def convert_old_records(directory: Path, database: Database) -> bool:
    """Commit the records in the current format, and return whether they had format 3.

    It needs neither a package nor free space, since an erasure or a withdrawal may follow.
    """
    if database.is_empty or (old := database.read_record("identity", b"", _OldIdentityFields)).run_id is None:
        return False
    identity = database.read_record("identity", b"", Identity)
    stamp_path = directory / CREATED_FILE_NAME
    change_time = stamp_path.stat().st_ctime_ns if stamp_path.exists() else 0
    identity.may_be_copy = old.is_copy or old.stamp_change_time not in (None, change_time)
    if old.skips_new_ids:
        identity.assume_lost_ids()
    if old.run_id:
        identity.deployment_id, identity.run_ids = old.run_id, (old.run_id,)
        record = database.read_record("run", old.run_id, RunRecord)
        record.history_path = HISTORY_FILE_NAME
        database.stage_record("run", old.run_id, record)
    database.stage_record("identity", b"", identity)
    for key in map(int.to_bytes, range(BUCKET_COUNT)):
        bucket = database.read_record("messages", key, dict[bytes, _OldMessageRecord])
        database.stage_record("messages", key, dict(_convert_messages(bucket)))
    database.commit(is_erasure=True)
    return True


def _convert_messages(bucket: dict[bytes, _OldMessageRecord]) -> Iterator[tuple[bytes, MessageRecord]]:
    for key, old in bucket.items():
        record = MessageRecord(old.has_id, old.text_digest, old.batch_ids, old.is_trained)
        record.trained_ranges, record.tokenizer_id = old.trained_ranges, old.tokenizer_id
        record.range_length = old.text_length if old.trained_ranges and not old.text_digest else 0
        yield key, record
