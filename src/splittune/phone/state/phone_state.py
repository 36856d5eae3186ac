"""A phone's state directory: its identity, its messages and its runs."""

import contextlib
import os
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from splittune.errors import ConcurrentCallError, ConfigurationError, PhoneStorageError
from splittune.files import sync_directory
from splittune.phone.data.batches import encode_message
from splittune.phone.data.dataset import Segment, compute_sort_key, create_batches
from splittune.phone.data.phrase_filter import add_filter_hashes
from splittune.phone.history import HISTORY_FILE_NAME
from splittune.phone.runtime import TextRuntime
from splittune.phone.state import files
from splittune.phone.state.database import Database
from splittune.phone.state.messages import ListedMessage, MessageIndex
from splittune.phone.state.records import BatchRecord, BatchText, Identity, MessageRecord, RunRecord
from splittune.phone.state.references import delete_reference_files
from splittune.phone.state.run import PhoneRun
from splittune.phone.state.unconfirmed import list_unconfirmed_batches
from splittune.phone.state.withdrawals import has_withdrawals, read_withdrawals
from splittune.phone.storage import report_storage_errors
from splittune.protocol.manifest import PhoneBundle
from splittune.references.pages import list_page_ids
from splittune.upgrade.phone_database import convert_old_records


class PhoneState:
    """The methods raise PhoneStorageError or OSError."""

    def __init__(self, directory: Path, database: Database) -> None:
        self.directory = directory
        self.database = database
        self.listed_messages: list[ListedMessage] | None = None
        """The app's messages, if this call has them."""
        self.deleted_message_count = 0
        self._marker = files.read_marker(directory)
        is_converted = convert_old_records(directory, database)
        self.identity = identity = self._read_identity(self._marker)
        self.messages = MessageIndex(database, identity.message_secret)
        self.runs = {run_id: PhoneRun(database, run_id) for run_id in identity.run_ids}
        if any(item.enrolment_key == identity.enrolment_key for item in read_withdrawals(directory).values()):
            self.erase_identity()
        if is_converted and self.runs:
            # Earlier releases refuse the new marker. On full storage, a later session writes it.
            with contextlib.suppress(PhoneStorageError):
                self.write_marker()

    @property
    def run(self) -> PhoneRun | None:
        """That of the latest session."""
        return next(reversed(self.runs.values()), None)

    def has_text(self, run_id: bytes) -> bool:
        return run_id in self.runs and not self.runs[run_id].record.is_text_erased

    def require_current(self) -> None:
        """Call before each request. Another call may have erased its text, or have failed to."""
        self.database.require_current()
        if any(map(self.has_text, self.runs)) and (self.directory / files.FAILED_ERASURE_FILE_NAME).exists():
            raise ConcurrentCallError(
                f"another call has failed to erase text in {self.directory}; call again"
            )

    def require_unreplaced_run(self, bundle: PhoneBundle) -> None:
        if bundle.run_id in set(self.identity.ended_run_ids) - self.runs.keys():
            raise ConfigurationError(f"{self.directory} belongs to another run, which has replaced this one")

    def select_run(self, bundle: PhoneBundle) -> PhoneRun:
        """Commit the start of the bundle's run, unless the phone has it. A start deletes the closed runs."""
        identity, directory = self.identity, self.directory
        with self.database.lock_if_current():
            if not (self.runs or self._marker):
                if files.has_phone_files(directory):
                    identity.former_role = "train"
                files.delete_nested_files(directory / files.REFERENCES_DIRECTORY_NAME)
                files.archive_history(directory)
            if is_known_run := bundle.run_id in self.runs:
                run = self.runs[bundle.run_id] = self.runs.pop(bundle.run_id)
                # Format 3 stored the run's ID, which not every manifest of the deployment lists.
                identity.deployment_id = bytes.fromhex(bundle.manifest.get_deployment_id())
            else:
                if not self.runs and self._marker and self._marker.run_id != bundle.run_id:
                    files.delete_run_files(directory)
                for other in [item for item in self.runs.values() if item.record.is_text_erased]:
                    self.delete_run(other)
                run = self.start_run(bundle.run_id, bundle)
                self.database.commit()
            try:
                self.write_marker()
            except PhoneStorageError:
                # Only the marker's run ID is outdated. The session may have to erase a closed run's text.
                if not (is_known_run and self._marker):
                    raise
            (directory / files.CREATED_FILE_NAME).touch(0o600)
            (directory / files.LOST_DATABASE_FILE_NAME).unlink(missing_ok=True)
        return run

    def start_run(self, run_id: bytes, bundle: PhoneBundle) -> PhoneRun:
        manifest = bundle.manifest
        is_nested = any(run.record.history_path == HISTORY_FILE_NAME for run in self.runs.values())
        record = RunRecord(
            samples=manifest.settings.samples,
            epoch_count=manifest.settings.training.epochs,
            tokenizer_id=manifest.model_digest[:16],
            audience=manifest.audience,
            history_path=f"{files.RUNS_DIRECTORY_NAME}/{run_id.hex()}/" * is_nested + HISTORY_FILE_NAME,
        )
        if self.identity.may_be_copy:
            self.identity.may_be_copy = False
            self.identity.assume_lost_ids()
        has_other_phrases = bool(self.runs or self.read_filter())
        self.runs[run_id] = PhoneRun(self.database, run_id, record)
        for run in self.runs.values():
            run.record.has_earlier_phrases = has_other_phrases
            run.stage_run()
        self.identity.deployment_id = bytes.fromhex(manifest.get_deployment_id())
        self.stage_identity()
        return self.runs[run_id]

    def write_marker(self) -> None:
        identity = self.identity
        marker = files.Marker(
            run_id=next(reversed(self.runs)),
            secret=identity.secret,
            message_secret=identity.message_secret,
            deployment_id=identity.deployment_id,
            has_only_evaluated=identity.former_role == "evaluate",
        )
        # A withdrawal must not get its marker back from an older call.
        with self.database.lock_if_current(), report_storage_errors(self.directory):
            files.write_marker(self.directory, marker)
        self._marker = marker

    def erase_unlisted(self, messages: list[ListedMessage]) -> None:
        """Erase the held messages that are not in `messages` with the same text."""
        batches = {key: batch for run in self.runs.values() for key, batch in run.batches.items()}
        if not messages and self.run and self.has_text(self.run.run_id):
            self._record_cleared_strings(self.run)
        with self._count_removed_ids():
            new_keys, batch_ids = self.messages.remove_unlisted(messages, batches)
        self.replace_keys(new_keys, batch_ids)
        self.listed_messages = messages
        self.deleted_message_count = sum(key is None for key in new_keys.values())

    def release_unsent_ids(self, run: PhoneRun, message_keys: set[bytes]) -> None:
        """Commit that another run may take those of the messages of which `run` has sent nothing."""
        unsent_ids = {key for key, batch in run.batches.items() if not batch.may_be_trained}
        records = self.messages.select_unsent_ids(unsent_ids) if message_keys and unsent_ids else {}
        if keys := message_keys & records.keys():
            with self._count_removed_ids():
                for key in keys:
                    self.messages.set_record(key, None)
            self.replace_keys(dict.fromkeys(keys), {item for key in keys for item in records[key].batch_ids})

    def replace_keys(self, new_keys: Mapping[bytes, bytes | None], batch_ids: set[bytes]) -> None:
        """Commit `new_keys` in those batches, where None erases a message.

        The remaining tokens keep their marks, since the deleted copies of a phrase were counted.
        """
        erased: list[Segment] = []
        reduced_ids = []
        for run in self.runs.values():
            for batch_id in batch_ids & run.batches.keys():
                text = run.read_text(batch_id)
                kept = []
                for segment in text.segments:
                    if key := new_keys.get(segment.message_key, segment.message_key):
                        segment.message_key = key
                        kept.append(segment)
                    elif run.batches[batch_id].may_be_trained:
                        erased.append(segment)
                if len(kept) < len(text.segments):
                    reduced_ids += [batch_id, *list_page_ids(run.run_id)]
                    run.drop_derived_data(batch_id)
                    text = BatchText(segments=kept)
                run.stage_text(batch_id, text)
        delete_reference_files(self.directory, reduced_ids)
        self._stage_filter([segment.filter_hashes for segment in erased])
        if self.database.has_staged_records and not self.database.is_empty:
            self._commit_erasure()

    def add_messages(self, run: PhoneRun, messages: Sequence[ListedMessage], runtime: TextRuntime) -> int:
        """Commit batches of all tokens that no run holds or has trained on. Return the message count."""
        identity, samples = self.identity, run.record.samples
        if messages and run.record.cleared_fingerprints:
            self.messages.mark_returned_strings(messages, run.record.cleared_fingerprints)
            run.record.cleared_fingerprints = ()
            run.stage_run()
        selected = self.messages.select_new(messages, run.record.tokenizer_id)
        encoded = []
        for message, record in selected:
            token_ids = encode_message(message.text, runtime.tokenizer, runtime.spec, samples)
            encoded.append((message.key, token_ids, record.trained_ranges))
            run.record.locale_counts[message.locale] = run.record.locale_counts.get(message.locale, 0) + 1
            record.text_digest = message.text_digest
            record.sort_key = compute_sort_key(message.encoded_id) if message.encoded_id else b""
            self.messages.set_record(message.key, record)
        self.add_batches(run, create_batches(encoded, samples), not all(item.has_id for item, _ in selected))
        if not all(batch.may_be_trained for batch in run.batches.values()):
            ids = {
                item.key: item.encoded_id
                for item in self.listed_messages or ()
                if item.encoded_id and item.text
            }
            sort_keys = list(map(compute_sort_key, ids.values()))
            highest = max([identity.highest_sort_key, *sort_keys])
            waiting_count = sum(self.messages.get_record(key) is None for key in ids)
            if (highest, waiting_count) != (identity.highest_sort_key, identity.waiting_id_count):
                identity.highest_sort_key, identity.waiting_id_count = highest, waiting_count
                prefix = os.path.commonprefix([highest, *sort_keys])  # noqa: RUF071  # These are no paths.
                identity.common_prefix_length = len(prefix)
                self.stage_identity()
        self.messages.add_fingerprints(self.listed_messages or ())
        if self.listed_messages:
            run.end_skipping()
        if self.database.has_staged_records:
            self.database.commit()
        return len(selected)

    def add_batches(self, run: PhoneRun, batches: list[list[Segment]], has_strings: bool = True) -> None:
        batch_ids = run.add_batches(batches, has_strings) if batches else []
        for batch_id, segments in zip(batch_ids, batches, strict=True):
            for key in {segment.message_key for segment in segments}:
                record = self.messages.get_record(key) or MessageRecord(False)
                record.batch_ids += (batch_id,)
                self.messages.set_record(key, record)

    def list_sent_indexes(self, next_batch_id: bytes = b"") -> list[int]:
        """Return the listed messages of which every part may be trained once `next_batch_id` is sent."""
        is_covered = self._check_coverage(lambda key, batch: batch.may_be_trained or key == next_batch_id)
        return [index for index, flag in enumerate(is_covered) if flag]

    def list_untrained_indexes(self, is_final: bool) -> tuple[int, ...]:
        """Return those with a part that is not acknowledged, and with `is_final` not sent either."""
        is_covered = self._check_coverage(
            lambda _, batch: batch.may_be_trained if is_final else batch.saved_epoch_count > 0
        )
        return tuple(
            index
            for index, message in enumerate(self.listed_messages or ())
            if not is_covered[index] or self.messages.is_skipped_edit(message)
        )

    def record_join(self, run: PhoneRun) -> None:
        """Commit the run's progress and the phone's role, after the listed steps are recorded."""
        identity = self.identity
        is_training = identity.former_role == "train" or not run.progress.is_evaluating
        identity.former_role = "train" if is_training else "evaluate"
        if self._marker and self._marker.has_only_evaluated and is_training:
            self.write_marker()
        elif not is_training:
            with contextlib.suppress(PhoneStorageError):
                self.write_marker()
        identity.may_be_copy &= run.progress.is_run_closed
        identity.enrolment = run.progress.enrolment
        identity.joined_erased_id_count = identity.erased_id_count
        self.stage_identity()
        run.record.joined_cohort_count = run.record.cohort_count
        run.try_commit()

    @contextlib.contextmanager
    def mark_sent(self, batch: BatchRecord, step_index: int) -> Iterator[None]:
        """The body commits the mark. If it fails, the batch stays unsent."""
        batch.sent_step_index = step_index
        self.identity.sent_batch_count += 1
        batch.sent_batch_count = self.identity.sent_batch_count
        self.stage_identity()
        try:
            yield
        except BaseException:
            batch.sent_step_index = None
            self.identity.sent_batch_count -= 1
            raise

    def read_filter(self) -> bytes:
        """Return the lossy, keyed record of the phrases of all runs. Only a withdrawal erases it."""
        return self.database.find_record("filter", b"", bytes) or b""

    def close_run(self, run: PhoneRun, *, has_ended: bool = False) -> None:
        """Erase the run's text, and keep what later runs need. With `has_ended`, it can save no step."""
        if not run.record.is_text_erased:
            self._release_text(run, has_ended)
            self._commit_erasure()

    def resolve_unconfirmed_batches(
        self, enrolment_digest: bytes, saved_count: int, *, is_last: bool
    ) -> None:
        """Commit which batches were not saved, given the count in that enrolment's checkpoint.

        With `is_last`, those of other enrolments count as trained for good, since steps may follow.
        """
        batches = self.identity.unconfirmed_batches
        others = tuple(batch for batch in batches if batch.enrolment_digest != enrolment_digest)
        self.identity.unconfirmed_batches = kept = () if is_last else others
        if batches == kept:
            return
        for batch in set(batches) - set(kept):
            if batch in others or saved_count not in range(*batch.unsaved_counts):
                self._stage_filter([batch.filter_hashes])
                continue
            with self._count_removed_ids():
                for key in batch.message_keys:
                    record = self.messages.get_record(key)
                    if record and record.is_trained and not record.text_digest:
                        self.messages.set_record(key, None)
        self.stage_identity()
        self._commit_erasure()

    def delete_run(self, run: PhoneRun) -> None:
        """Call after `close_run`. The caller commits."""
        (path := self.directory / run.record.history_path).unlink(missing_ok=True)
        if path.parent != self.directory:
            with contextlib.suppress(OSError):
                path.parent.rmdir()
        sync_directory(self.directory)
        self.runs.pop(run.run_id).delete_records()
        self.identity.ended_run_ids += (run.run_id,)
        self.stage_identity()

    def erase_identity(self) -> None:
        """Erase all but the keys of trained messages. The next session enrols another phone."""
        files.delete_run_files(self.directory)
        for run in self.runs.values():
            self._release_text(run, has_ended=True)
            run.delete_records()
        self.messages.erase_fingerprints()
        self.database.stage_record("filter", b"", None)
        self.runs, self._marker = {}, None
        # A backup that withdraws again continues as the phone that followed it.
        secret = self.identity.derive_key(b"successor")
        self.identity = replace(
            self.identity,
            secret=secret,
            deployment_id=b"",
            ended_run_ids=(),
            enrolment=None,
            highest_sort_key=b"",
            lost_sort_key=self.identity.lost_sort_key if self.identity.lost_id_count else b"",
            unconfirmed_batches=tuple(
                replace(batch, filter_hashes=b"") for batch in self.identity.unconfirmed_batches
            ),
        )
        self.stage_identity()
        self._commit_erasure()

    def stage_identity(self) -> None:
        self.identity.run_ids = tuple(self.runs)
        self.database.stage_record("identity", b"", self.identity)

    def _read_identity(self, marker: files.Marker | None) -> Identity:
        if not self.database.is_empty:
            return self.database.read_record("identity", b"", Identity)
        names = (files.LOST_DATABASE_FILE_NAME, files.CREATED_FILE_NAME)
        is_lost = any((self.directory / name).exists() for name in names)
        identity = Identity(former_role="train" if is_lost or has_withdrawals(self.directory) else "auto")
        if marker is not None and marker.format_version == files.STATE_FORMAT_VERSION:
            # With the same secrets, `join` lists the phone's saved steps and its checkpoint.
            identity = Identity(
                secret=marker.secret,
                message_secret=marker.message_secret or identity.message_secret,
                deployment_id=marker.deployment_id or marker.run_id,
                former_role="evaluate" if marker.has_only_evaluated else "train",
            )
            is_lost = True
        if is_lost:
            identity.assume_lost_ids()
            files.delete_nested_files(self.directory / files.REFERENCES_DIRECTORY_NAME)
        self.database.stage_record("identity", b"", identity)
        return identity

    @contextlib.contextmanager
    def _count_removed_ids(self) -> Iterator[None]:
        """A checkpoint's count of IDs must never fall, or an older backup would miss lost ones."""
        initial_id_count = self.messages.id_count
        yield
        if (removed_count := initial_id_count - self.messages.id_count) > 0:
            self.identity.erased_id_count += removed_count
            self.stage_identity()

    def _record_cleared_strings(self, run: PhoneRun) -> None:
        """The list may be empty by mistake, as that of a fleet's user whom a wrong file lacks."""
        complete_ids = {
            key
            for key, batch in run.batches.items()
            if batch.saved_epoch_count == run.record.epoch_count or not batch.has_text
        }
        if fingerprints := self.messages.list_string_fingerprints(complete_ids):
            run.record.cleared_fingerprints = tuple(fingerprints)
            run.stage_run()

    def _check_coverage(self, is_done: Callable[[bytes, BatchRecord], bool]) -> list[bool]:
        planned = (item for run in self.runs.values() for item in run.list_planned_batches().items())
        pending_ids = {key for key, batch in planned if not is_done(key, batch)}
        return [self.messages.is_covered(message, pending_ids) for message in self.listed_messages or ()]

    def _release_text(self, run: PhoneRun, has_ended: bool) -> None:
        # Reading a record shows damage to its key, which would keep it from being deleted.
        run.read_count_tables()
        segments = run.read_sent_segments()
        ranges = defaultdict(list)
        for segment in segments:
            ranges[segment.message_key].append((segment.start, segment.start + len(segment.token_ids)))
        unconfirmed = (
            list_unconfirmed_batches(self.identity, self.messages, run, segments) if has_ended else []
        )
        deferred_keys = {key for batch in unconfirmed for key in batch.message_keys}
        self.identity.unconfirmed_batches += tuple(unconfirmed)
        self.stage_identity()
        with self._count_removed_ids():
            self.messages.release_messages(run.batches, ranges, run.record.tokenizer_id)
        self._stage_filter([item.filter_hashes for item in segments if item.message_key not in deferred_keys])
        delete_reference_files(self.directory, [*run.batches, *list_page_ids(run.run_id)])
        run.erase_text()

    def _stage_filter(self, hashes: Sequence[bytes]) -> None:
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


def is_same_deployment(identifier: bytes, bundle: PhoneBundle) -> bool:
    """`identifier` is empty, a deployment's ID, or the run ID that an earlier release has stored."""
    manifest = bundle.manifest
    return identifier.hex() in ("", manifest.get_deployment_id(), manifest.run_id, *manifest.previous_runs)


def require_same_deployment(identifier: bytes, bundle: PhoneBundle, directory: Path) -> None:
    if not is_same_deployment(identifier, bundle):
        raise ConfigurationError(f"{directory} belongs to another run's deployment; use a new directory")
