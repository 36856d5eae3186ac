"""The durable record of the batches that a run may have trained on, although the phone has no receipt."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

from splittune.errors import DataError, RefusalCode
from splittune.files import replace_file
from splittune.phone.history import HISTORY_FILE_NAME, CommitEvent, JoinEvent, RefusalEvent, read_history
from splittune.phone.state.ownership import SENT_BATCHES_FILE_NAME
from splittune.phone.state.records import SentBatches, Snapshot, decode_record, encode_record


class SentBatchFile:
    def __init__(self, directory: Path, snapshot: Snapshot) -> None:
        """If the file is damaged, every stored batch counts as sent."""
        self._path = directory / SENT_BATCHES_FILE_NAME
        self._key = snapshot.secret
        record = None
        with contextlib.suppress(OSError):
            if self._path.exists():
                record = decode_record(self._path.read_bytes(), SentBatches, self._key)
            else:
                record = _convert_history(directory / HISTORY_FILE_NAME)
        self.record = record or SentBatches()
        if record is None:
            # The write keeps the batches that are stored later from counting as sent.
            self._write_record(frozenset(batch.batch_id for batch in snapshot.batches), frozenset())
        self.has_joined = False
        """Until a `join`, a record that was damaged also lists unsent batches."""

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
            data = encode_record(record, self._key)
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
    with contextlib.suppress(OSError, DataError, ValueError):
        for event in read_history(path):
            if isinstance(event, CommitEvent):
                batch_ids.add(bytes.fromhex(event.batch_id))
            elif isinstance(event, JoinEvent):
                omitted_batch_ids |= batch_ids
                batch_ids.clear()
            elif isinstance(event, RefusalEvent) and event.code == RefusalCode.RUN_PAUSED:
                batch_ids.clear()
    return SentBatches(batch_ids=frozenset(batch_ids), omitted_batch_ids=frozenset(omitted_batch_ids))
