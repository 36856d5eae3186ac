"""The durable record of the batches that a run may have trained on, although the phone has no receipt."""

import contextlib
from collections.abc import Iterable
from pathlib import Path

from splittune.files import replace_file
from splittune.phone.state.ownership import SENT_BATCHES_FILE_NAME
from splittune.phone.state.records import SentBatches, Snapshot, decode_record, encode_record


class SentBatchFile:
    def __init__(self, directory: Path, snapshot: Snapshot) -> None:
        """If the file is damaged, every stored batch counts as sent."""
        self._path = directory / SENT_BATCHES_FILE_NAME
        self._key = snapshot.secret
        record = None
        with contextlib.suppress(OSError):
            is_stored = self._path.exists()
            record = (
                decode_record(self._path.read_bytes(), SentBatches, self._key) if is_stored else SentBatches()
            )
        self.record = record or SentBatches(batch_ids=frozenset(batch.batch_id for batch in snapshot.batches))

    def add_batch(self, batch_id: bytes) -> None:
        self._write_record(self.record.batch_ids | {batch_id}, self.record.omitted_batch_ids)

    def remove_batch(self, batch_id: bytes) -> None:
        self._write_record(self.record.batch_ids - {batch_id}, self.record.omitted_batch_ids)

    def record_join(self, saved_batch_ids: Iterable[bytes]) -> None:
        """`saved_batch_ids` are those of all steps that are acknowledged, or that a `join` has listed."""
        batch_ids = frozenset(saved_batch_ids)
        self._write_record(batch_ids, (self.record.omitted_batch_ids | self.record.batch_ids) - batch_ids)

    def _write_record(self, batch_ids: frozenset[bytes], omitted_batch_ids: frozenset[bytes]) -> None:
        record = SentBatches(batch_ids=batch_ids, omitted_batch_ids=omitted_batch_ids)
        if record != self.record:
            self.record = record
            # Full storage must not stop training: the next `join` of the same run lists the saved steps.
            with contextlib.suppress(OSError):
                replace_file(self._path, encode_record(record, self._key))
