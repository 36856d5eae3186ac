"""The durable record of the batches that a run may have trained on, although the phone has no receipt."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

from splittune.errors import DataError, RefusalCode
from splittune.files import get_partial_path, replace_file
from splittune.phone.history import HISTORY_FILE_NAME, CommitEvent, JoinEvent, RefusalEvent, read_history
from splittune.phone.state.ownership import SENT_BATCHES_FILE_NAME
from splittune.phone.state.records import SentBatches, Snapshot, decode_record, encode_record

READ_ATTEMPT_COUNT = 2


class SentBatchFile:
    def __init__(self, directory: Path, snapshot: Snapshot) -> None:
        """If the file is damaged or unreadable, every stored batch counts as sent."""
        self._path = directory / SENT_BATCHES_FILE_NAME
        self._key = snapshot.secret
        self.has_joined = False
        """Until a `join`, a record that was damaged also lists unsent batches."""
        self.record = SentBatches(batch_ids=frozenset(batch.batch_id for batch in snapshot.batches))
        # An unreadable file may be intact, so it is not replaced before a `join`.
        for _ in range(READ_ATTEMPT_COUNT):
            with contextlib.suppress(OSError):
                self._load_record()
                break

    def _load_record(self) -> None:
        """Raise OSError if a read fails. Create a missing file, and replace a damaged one."""
        if not self._path.exists():
            self.record = _convert_history(self._path.with_name(HISTORY_FILE_NAME))
            # Storage that fills up later has no inode or block for a new file.
            try:
                replace_file(self._path, encode_record(self.record, self._key))
            except OSError:
                with contextlib.suppress(OSError):
                    get_partial_path(self._path).unlink()
        elif record := decode_record(self._path.read_bytes(), SentBatches, self._key):
            self.record = record
        else:
            # The write keeps the batches that are stored later from counting as sent.
            self._write_file()

    def add_batch(self, batch_id: bytes) -> None:
        self._write_record(self.record.batch_ids | {batch_id}, self.record.omitted_batch_ids)

    def remove_batch(self, batch_id: bytes) -> None:
        self._write_record(self.record.batch_ids - {batch_id}, self.record.omitted_batch_ids)

    def record_join(self, saved_batch_ids: Iterable[bytes]) -> None:
        """`saved_batch_ids` are those of all steps that are acknowledged, or that a `join` has listed."""
        self.has_joined = True
        batch_ids = frozenset(saved_batch_ids)
        self._write_record(batch_ids, (self.record.omitted_batch_ids | self.record.batch_ids) - batch_ids)

    def _write_record(self, batch_ids: frozenset[bytes], omitted_batch_ids: frozenset[bytes]) -> None:
        record = SentBatches(batch_ids=batch_ids, omitted_batch_ids=omitted_batch_ids)
        if record != self.record:
            self.record = record
            self._write_file()

    def _write_file(self) -> None:
        data = encode_record(self.record, self._key)
        try:
            replace_file(self._path, data)
        except OSError:
            # Full storage must not stop training.
            with contextlib.suppress(OSError):
                _overwrite_file(self._path, data)


def _overwrite_file(path: Path, data: bytes) -> None:
    """Reuse the blocks of `path`. If `data` does not fit, leave a damaged file instead of an outdated one."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
        byte_count = 0
        try:
            byte_count = file.write(data)
        finally:
            file.truncate(byte_count)
            os.fsync(file.fileno())


def _convert_history(path: Path) -> SentBatches:
    """Release 0.3.0 and earlier recorded their sent steps only as commit events."""
    batch_ids: set[bytes] = set()
    omitted_batch_ids: set[bytes] = set()
    with contextlib.suppress(FileNotFoundError, DataError, ValueError):
        for event in read_history(path):
            if isinstance(event, CommitEvent):
                batch_ids.add(bytes.fromhex(event.batch_id))
            elif isinstance(event, JoinEvent):
                omitted_batch_ids |= batch_ids
                batch_ids.clear()
            elif isinstance(event, RefusalEvent) and event.code == RefusalCode.RUN_PAUSED:
                batch_ids.clear()
    return SentBatches(batch_ids=frozenset(batch_ids), omitted_batch_ids=frozenset(omitted_batch_ids))
