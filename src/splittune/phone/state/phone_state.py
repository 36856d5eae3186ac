"""A phone's state directory: its identity, its messages and its run. The caller holds its lock."""

import contextlib
import logging
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from splittune.errors import ConfigurationError, PhoneStorageError
from splittune.files import sync_directory
from splittune.phone.data.batches import encode_message
from splittune.phone.data.dataset import Segment, create_batches
from splittune.phone.data.phrase_filter import add_filter_hashes
from splittune.phone.runtime import TextRuntime
from splittune.phone.state import files
from splittune.phone.state.database import Database
from splittune.phone.state.messages import ListedMessage, MessageIndex
from splittune.phone.state.records import BatchText, Identity, MessageRecord, RunRecord
from splittune.phone.state.references import delete_reference_files
from splittune.phone.state.run import PhoneRun
from splittune.phone.state.withdrawals import has_withdrawals, read_withdrawals
from splittune.protocol.manifest import PhoneBundle

logger = logging.getLogger(__name__)


class PhoneState:
    """The methods raise PhoneStorageError or OSError."""

    def __init__(self, directory: Path, database: Database) -> None:
        self.directory = directory
        self.database = database
        self.has_messages = False
        """Whether this call has a list that is not empty."""
        self._marker = files.read_marker(directory)
        self.identity = identity = self._read_identity(self._marker)
        self.messages = MessageIndex(database, identity.message_secret)
        self.run = PhoneRun(database, identity.run_id) if identity.run_id else None
        identity.is_copy |= identity.stamp_change_time not in (None, self._read_stamp())
        if any(item.enrolment_key == identity.enrolment_key for item in read_withdrawals(directory).values()):
            self.erase_identity()

    @property
    def run_id(self) -> bytes:
        return self.identity.run_id or (self._marker.run_id if self._marker else b"")

    def select_run(self, bundle: PhoneBundle) -> PhoneRun:
        """Commit the start of the bundle's run, unless it is the current one."""
        identity = self.identity
        if not (self.run or self._marker):
            if files.has_phone_files(self.directory) or has_withdrawals(self.directory):
                identity.former_role = "train"
            files.delete_nested_files(self.directory / files.REFERENCES_DIRECTORY_NAME)
            files.archive_history(self.directory)
        elif self.run_id != bundle.run_id:
            self.close_run()
            files.delete_run_files(self.directory)
            sync_directory(self.directory)
        run = self.run
        if run is None or run.run_id != bundle.run_id:
            if run is not None:
                run.delete_records()
            run = self.start_run(bundle.run_id, create_run_record(bundle, bool(self.read_filter())))
            self.database.commit()
        if self._marker is None or self._marker.run_id != run.run_id:
            self._marker = files.write_marker(self.directory, run.run_id, identity.secret)
        if identity.stamp_change_time is None:
            self._renew_stamp()
        (self.directory / files.LOST_DATABASE_FILE_NAME).unlink(missing_ok=True)
        return run

    def start_run(self, run_id: bytes, record: RunRecord) -> PhoneRun:
        # No server lists the steps of an earlier run.
        self.identity.skips_new_ids |= self.identity.is_copy
        self.identity.run_id, self.identity.stamp_change_time = run_id, None
        self._stage_identity()
        self.run = PhoneRun(self.database, run_id, record)
        self.run.stage_run()
        return self.run

    def erase_unlisted(self, messages: Sequence[ListedMessage]) -> int:
        """Erase the held messages that are not in `messages` with the same text, and return their number."""
        run = self.run
        new_keys, batch_ids = self.messages.remove_unlisted(messages, run.batches if run else {})
        if run and new_keys:
            self._replace_keys(run, batch_ids, new_keys)
        if self.database.has_staged_records and not self.database.is_empty:
            self._commit_erasure()
        return sum(key is None for key in new_keys.values())

    def add_messages(self, messages: Sequence[ListedMessage], runtime: TextRuntime) -> int:
        """Commit batches of all tokens that no run holds or has trained on. Return the message count."""
        run, identity = self.run, self.identity
        assert run is not None
        selected = self.messages.select_new(messages, run.record.tokenizer_id, identity.skips_new_ids)
        encoded = [
            (
                message.key,
                encode_message(message.text, runtime.tokenizer, runtime.spec, run.record.samples),
                record.trained_ranges,
            )
            for message, record in selected
        ]
        for message, record in selected:
            record.text_digest, record.text_length = message.text_digest, len(message.text)
            self.messages.set_record(message.key, record)
        self.add_batches(create_batches(encoded, run.record.samples))
        self.has_messages = bool(messages)
        if messages:
            run.end_skipping()
        if identity.skips_new_ids and messages:
            logger.warning("%s was restored or damaged; its untrained messages are skipped", self.directory)
            identity.skips_new_ids = False
            self._stage_identity()
        if self.database.has_staged_records:
            self.database.commit()
        return len(selected)

    def add_batches(self, batches: list[list[Segment]]) -> None:
        assert self.run is not None
        for batch_id, segments in zip(self.run.add_batches(batches) if batches else (), batches, strict=True):
            for key in {segment.message_key for segment in segments}:
                record = self.messages.get_record(key) or MessageRecord(False)
                record.batch_ids += (batch_id,)
                self.messages.set_record(key, record)

    def list_sent_indexes(self, messages: Sequence[ListedMessage], next_batch_id: bytes = b"") -> list[int]:
        """Return the messages of which every part may be trained once `next_batch_id` is sent."""
        batches = self.run.list_planned_batches() if self.run else {}
        unsent_ids = {key for key, batch in batches.items() if not batch.may_be_trained} - {next_batch_id}
        return [index for index, item in enumerate(messages) if self.messages.is_covered(item, unsent_ids)]

    def list_untrained_indexes(self, messages: Sequence[ListedMessage], is_final: bool) -> tuple[int, ...]:
        """Return the messages with a part that is not acknowledged, and with `is_final` not sent either."""
        batches = self.run.list_planned_batches() if self.run else {}
        pending_ids = {
            key
            for key, batch in batches.items()
            if not (batch.saved_epoch_count or (is_final and batch.may_be_trained))
        }
        return tuple(
            index for index, item in enumerate(messages) if not self.messages.is_covered(item, pending_ids)
        )

    def record_join(self) -> None:
        """Commit the run's progress and the phone's role, after the listed steps are recorded."""
        run, identity = self.run, self.identity
        assert run is not None
        is_training = identity.former_role == "train" or not run.progress.is_evaluating
        identity.former_role = "train" if is_training else "evaluate"
        identity.is_copy &= run.progress.is_run_closed
        identity.stamp_change_time = None
        self._stage_identity()
        run.stage_run()
        if self.database.try_commit():
            self._renew_stamp()

    def read_filter(self) -> bytes:
        """Return the lossy, keyed record of the phrases of all runs. Only a withdrawal erases it."""
        return self.database.find_record("filter", b"", bytes) or b""

    def close_run(self) -> None:
        """Erase the text, and keep what the next run needs."""
        if self.run is not None and not self.run.record.is_text_erased:
            self._release_text(self.run)
            self._commit_erasure()

    def erase_identity(self) -> None:
        """Erase all but the keys of trained messages. The next session enrols another phone."""
        files.delete_run_files(self.directory)
        if self.run is not None:
            self._release_text(self.run)
            self.run.delete_records()
        self.database.stage_record("filter", b"", None)
        old, self.run, self._marker = self.identity, None, None
        self.identity = Identity(
            message_secret=old.message_secret,
            former_role="train",
            stamp_change_time=self._read_stamp(),
            skips_new_ids=old.skips_new_ids or old.is_copy,
        )
        self._stage_identity()
        self._commit_erasure()

    def _read_identity(self, marker: files.Marker | None) -> Identity:
        if not self.database.is_empty:
            return self.database.read_record("identity", b"", Identity)
        # Only a run creates the stamp, so a withdrawal of an earlier release has none.
        is_lost = (self.directory / files.LOST_DATABASE_FILE_NAME).exists()
        identity = Identity(
            skips_new_ids=is_lost or (has_withdrawals(self.directory) and bool(self._read_stamp()))
        )
        if marker is not None and marker.format_version == files.STATE_FORMAT_VERSION:
            # The database is lost. With the same secret, `join` lists the phone's saved steps.
            identity = Identity(secret=marker.secret, former_role="train", skips_new_ids=True, is_copy=True)
        if identity.skips_new_ids:
            files.delete_nested_files(self.directory / files.REFERENCES_DIRECTORY_NAME)
        self.database.stage_record("identity", b"", identity)
        return identity

    def _read_stamp(self) -> int:
        path = self.directory / files.STAMP_FILE_NAME
        return path.stat().st_ctime_ns if path.exists() else 0

    def _renew_stamp(self) -> None:
        """The database must have no change time, or a kill would make the directory look like a copy."""
        with contextlib.suppress(OSError):
            (self.directory / files.STAMP_FILE_NAME).touch(0o600)
        self.identity.stamp_change_time = self._read_stamp()
        self._stage_identity()
        self.database.try_commit()

    def _stage_identity(self) -> None:
        self.database.stage_record("identity", b"", self.identity)

    def _replace_keys(
        self, run: PhoneRun, batch_ids: set[bytes], new_keys: Mapping[bytes, bytes | None]
    ) -> None:
        """The remaining tokens keep their marks, since the deleted copies of a phrase were counted."""
        erased: list[Segment] = []
        for batch_id in batch_ids:
            text = run.read_text(batch_id)
            kept = []
            for segment in text.segments:
                if key := new_keys.get(segment.message_key, segment.message_key):
                    segment.message_key = key
                    kept.append(segment)
                elif run.batches[batch_id].may_be_trained:
                    erased.append(segment)
            if len(kept) < len(text.segments):
                delete_reference_files(self.directory, [batch_id])
                run.drop_derived_data(batch_id)
                text = BatchText(segments=kept)
            run.stage_text(batch_id, text)
        self._stage_filter(erased)

    def _release_text(self, run: PhoneRun) -> None:
        # Reading a record shows damage to its key, which would keep it from being deleted.
        run.read_count_tables()
        texts = {key: run.read_text(key) for key, batch in run.batches.items() if batch.has_text}
        segments = [
            item for key, text in texts.items() if run.batches[key].may_be_trained for item in text.segments
        ]
        ranges = defaultdict(list)
        for segment in segments:
            ranges[segment.message_key].append((segment.start, segment.start + len(segment.token_ids)))
        self.messages.release_messages(run.batches, ranges, run.record.tokenizer_id)
        self._stage_filter(segments)
        files.delete_nested_files(self.directory / files.REFERENCES_DIRECTORY_NAME)
        run.erase_text()

    def _stage_filter(self, segments: Sequence[Segment]) -> None:
        hashes = [segment.filter_hashes for segment in segments]
        if any(hashes) and (content := self.read_filter()):
            self.database.stage_record("filter", b"", add_filter_hashes(content, hashes))

    def _commit_erasure(self) -> None:
        try:
            self.database.commit(is_erasure=True)
        except PhoneStorageError:
            # A copy-on-write file system needs free blocks even for an overwrite.
            files.delete_nested_files(self.directory / files.REFERENCES_DIRECTORY_NAME)
            self.database.commit(is_erasure=True)


@contextlib.contextmanager
def open_database_state(directory: Path) -> Iterator[PhoneState]:
    with contextlib.closing(Database(directory)) as database:
        yield PhoneState(directory, database)


def create_run_record(bundle: PhoneBundle, has_earlier_phrases: bool) -> RunRecord:
    return RunRecord(
        samples=bundle.manifest.settings.samples,
        epoch_count=bundle.manifest.settings.training.epochs,
        tokenizer_id=bundle.manifest.model_digest[:16],
        has_earlier_phrases=has_earlier_phrases,
    )


def is_related_run(run_id: bytes, bundle: PhoneBundle) -> bool:
    """Return whether a phone of the run `run_id`, or of none, may continue with `bundle`."""
    return run_id in (b"", bundle.run_id) or run_id.hex() in bundle.manifest.previous_runs


def require_related_run(run_id: bytes, bundle: PhoneBundle, directory: Path) -> None:
    if not is_related_run(run_id, bundle):
        raise ConfigurationError(
            f"{directory} belongs to another run, which this one does not follow; use a new directory"
        )
