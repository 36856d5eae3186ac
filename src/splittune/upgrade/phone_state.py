"""Converts a phone's state directory of releases 0.1.0 to 0.4.0. The caller holds the directory's lock.

The marker that replaces the old snapshot commits the import, so an interrupted one is repeated.
"""

import contextlib
import logging
import os
import re
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import numpy as np

from splittune.errors import DataError, PhoneStorageError, RefusalCode
from splittune.phone.data.dataset import ParsedMessage, Segment, list_samples
from splittune.phone.history import HISTORY_FILE_NAME, CommitEvent, JoinEvent, RefusalEvent, read_history
from splittune.phone.runtime import TextRuntime
from splittune.phone.state import files
from splittune.phone.state.database import Database
from splittune.phone.state.phone_state import PhoneState, require_same_deployment
from splittune.phone.state.records import BatchRecord, BatchText, HeldAdapters, Identity, Progress, RunRecord
from splittune.phone.state.run import PhoneRun
from splittune.phone.state.withdrawals import PendingWithdrawal, write_withdrawal
from splittune.protocol.manifest import PhoneBundle
from splittune.upgrade import phone_formats as formats
from splittune.upgrade.phone_erasure import erase_in_snapshot

_RECORD_SIGNATURE = rb"[\x80-\x8f]\xaeformat_version..(checksum|run_id|enrolment)"
_RECORD_FILE_NAMES = (formats.PROGRESS_FILE_NAME, formats.ADAPTERS_FILE_NAME)
_OWN_FILE_NAMES = (formats.REDO_FILE_NAME, formats.SENT_BATCHES_FILE_NAME)
_IDENTITY_PATTERN = re.compile(rb"run_id\xc4\x10(.{16}).*?secret\xc4\x20(.{32})", re.DOTALL)
"""The first fields of a snapshot, in both formats."""

logger = logging.getLogger(__name__)


def import_phone_state(
    directory: Path,
    load_runtime: Callable[[], TextRuntime],
    bundle: PhoneBundle | None,
    messages: Sequence[ParsedMessage] | None,
) -> None:
    """Do nothing to a directory of the current format. With `bundle`, refuse that of an unrelated run.

    If the conversion fails for lack of space, the text that `messages` lacks is erased before it raises.
    """
    convert_withdrawals(directory)
    if (data := _read_old_snapshot(directory)) is not None:
        identity = read_old_identity(directory)
        if bundle and identity and identity.has_identity:
            require_same_deployment(identity.deployment_id, bundle, directory)
        snapshot = None
        if has_intact_snapshot(directory):
            runtime = load_runtime()
            require_same_deployment(identity.deployment_id if identity else b"", runtime.bundle, directory)
            snapshot = formats.decode_snapshot(data, runtime)
        if snapshot is None:
            _discard_snapshot(directory, data, has_identity=bool(identity and identity.has_identity))
        else:
            try:
                _write_database(directory, snapshot, runtime)
            except (PhoneStorageError, OSError):
                # Only the references can be rebuilt.
                files.delete_nested_files(directory / files.REFERENCES_DIRECTORY_NAME)
                try:
                    _write_database(directory, snapshot, runtime)
                except (PhoneStorageError, OSError):
                    _delete_database(directory)
                    if messages is not None:
                        erase_in_snapshot(directory, data, [message.text for message in messages], runtime)
                    raise
    delete_old_files(directory)


def has_intact_snapshot(directory: Path) -> bool:
    """If so, the conversion needs a package. Format 1 has no checksum."""
    data = _read_old_snapshot(directory) or b""
    return formats.read_format_version(data) == 1 or bool(
        formats.decode_record(data, formats.OldSnapshot, b"", may_be_pending=True)
    )


def require_intended_erasure(directory: Path) -> None:
    """Call before `train_phone` applies an empty list."""
    data = formats.read_optional_file(directory / formats.SNAPSHOT_FILE_NAME)
    if formats.read_format_version(data) == 1 and msgspec.msgpack.decode(data).get("batches"):
        raise DataError(
            f"messages is empty, and {directory} is from splittune 0.1.0, which ignored it. An empty list "
            "now erases the text. Pass None to keep the text; after that call, an empty list is accepted"
        )


def read_old_identity(directory: Path) -> PendingWithdrawal | None:
    """Return what identifies the phone of an old snapshot to its run, or None if there is no such file."""
    if (data := _read_old_snapshot(directory)) is None:
        return None
    if not (match := _IDENTITY_PATTERN.search(data)):
        return PendingWithdrawal() if files.has_phone_files(directory) or has_old_files(directory) else None
    progress = formats.read_progress(directory, match[1], match[2])
    # A server also confirms a wrong key. In a corrupt snapshot, the progress file's checksum verifies it.
    is_intact = formats.decode_record(data, formats.OldSnapshot, b"", may_be_pending=True)
    if not (progress or is_intact or formats.read_format_version(data) == 1):
        return PendingWithdrawal()
    urls = tuple(shard.url for shard in progress.shards) if progress else ()
    return PendingWithdrawal(match[1], Identity(secret=match[2]).enrolment_key, urls)


def convert_withdrawals(directory: Path) -> None:
    """It needs no free space. The emptied directory still shows that a phone has withdrawn."""
    for path in directory.glob("splittune-withdrawals/*.pending"):
        old = formats.decode_record(path.read_bytes(), formats.OldWithdrawal, b"")
        withdrawal = PendingWithdrawal()
        if old and old.enrolment_key:
            withdrawal = PendingWithdrawal(old.run_id, old.enrolment_key, old.shard_urls)
        write_withdrawal(directory, withdrawal, path)


def has_old_files(directory: Path) -> bool:
    return bool(_list_old_files(directory))


def delete_old_files(directory: Path) -> None:
    """The snapshot is imported or withdrawn. An interrupted write may have left a copy of it."""
    for path in _list_old_files(directory):
        path.unlink()


def _list_old_files(directory: Path) -> list[Path]:
    partial_names = [
        f"{name}.partial" for name in (formats.SNAPSHOT_FILE_NAME, *_RECORD_FILE_NAMES, *_OWN_FILE_NAMES)
    ]
    paths = [path for name in (*partial_names, *_OWN_FILE_NAMES) if (path := directory / name).is_file()]
    # An app may have its own files with these names.
    records = [directory / name for name in _RECORD_FILE_NAMES]
    return paths + [path for path in records if files.matches_signature(path, _RECORD_SIGNATURE)]


def _read_old_snapshot(directory: Path) -> bytes | None:
    path = directory / formats.SNAPSHOT_FILE_NAME
    marker = files.read_marker(directory)
    if not path.exists() or (marker and marker.format_version == files.STATE_FORMAT_VERSION):
        return None
    if redo_data := formats.read_redo_record(directory):
        return redo_data
    # Beside a database, an undecodable file is a corrupt marker.
    return path.read_bytes() if marker or not (directory / files.DATABASE_FILE_NAME).exists() else None


def _delete_database(directory: Path) -> None:
    for path in directory.glob(f"{files.DATABASE_FILE_NAME}*"):
        path.unlink()


def _derive_message_secret(secret: bytes) -> bytes:
    """A backup of the snapshot gets the same one again, and so can read the phone's later checkpoints."""
    return Identity(secret=secret).derive_key(b"messages")


def _discard_snapshot(directory: Path, data: bytes, *, has_identity: bool) -> None:
    """Erase a corrupt snapshot or marker. The phone then continues as one that has lost its database."""
    logger.warning("%s was corrupt, and is erased", directory / formats.SNAPSHOT_FILE_NAME)
    _delete_database(directory)
    files.delete_nested_files(directory / files.REFERENCES_DIRECTORY_NAME)
    if has_identity and (match := _IDENTITY_PATTERN.search(data)):
        marker = files.Marker(
            run_id=match[1], secret=match[2], message_secret=_derive_message_secret(match[2])
        )
        files.write_marker(directory, marker)
    else:
        os.truncate(directory / formats.SNAPSHOT_FILE_NAME, 0)
        (directory / formats.SNAPSHOT_FILE_NAME).replace(directory / files.LOST_DATABASE_FILE_NAME)


def _write_database(directory: Path, snapshot: formats.OldSnapshot, runtime: TextRuntime) -> None:
    _delete_database(directory)
    if not snapshot.phrase_counts:
        # The batches get new marks, on which their references depend.
        files.delete_nested_files(directory / files.REFERENCES_DIRECTORY_NAME)
    progress = formats.read_progress(directory, snapshot.run_id, snapshot.secret)
    history_ids, sent_ids, role = _read_history(directory)
    if (directory / formats.SENT_BATCHES_FILE_NAME).exists():
        data = formats.read_optional_file(directory / formats.SENT_BATCHES_FILE_NAME)
        sent = formats.decode_record(data, formats.OldSentBatches, snapshot.secret)
        sent_ids = (
            {*sent.batch_ids, *sent.omitted_batch_ids}
            if sent
            else {item.batch_id for item in snapshot.batches}
        )
    elif not (progress or history_ids):
        sent_ids = {batch.batch_id for batch in snapshot.batches if batch.repetitions is not None}
    progress = progress or formats.OldProgress()
    adapters = formats.decode_record(
        formats.read_optional_file(directory / formats.ADAPTERS_FILE_NAME), HeldAdapters, snapshot.secret
    )
    roles = {snapshot.former_role, role, "train" if adapters else "auto"}
    if progress.enrolment:
        roles.add("evaluate" if progress.is_evaluating else "train")

    # Only the settings of the snapshot's own run place its marks, and a run that has a successor is closed.
    is_current = snapshot.run_id == runtime.bundle.run_id
    progress.is_run_closed |= snapshot.is_run_closed or not is_current
    with contextlib.closing(Database(directory)) as database:
        state = PhoneState(directory, database)
        state.identity.secret, state.identity.lost_id_count = snapshot.secret, 0
        state.identity.message_secret = _derive_message_secret(snapshot.secret)
        state.identity.former_role = (
            "train" if "train" in roles else "evaluate" if "evaluate" in roles else "auto"
        )
        fields = {name: getattr(progress, name) for name in Progress.__struct_fields__}
        database.stage_record("progress", snapshot.run_id, Progress(**fields))
        database.stage_record("adapters", snapshot.run_id, adapters)
        run = state.start_run(snapshot.run_id, runtime.bundle)
        _fill_record(run.record, snapshot, progress, sent_ids, history_ids)
        # Those releases counted a batch at `join`. This one counts it when it is sent.
        sent_ids = {key for key, batch in run.batches.items() if batch.may_be_trained}
        unsent_counts = {key: item for key, item in snapshot.batch_counts.items() if key not in sent_ids}
        counts = snapshot.phrase_counts if sent_ids else b""
        counts = formats.subtract_phrase_counts(
            counts, (item.phrase_counts for item in unsent_counts.values())
        )
        for batch in snapshot.batches:
            is_counted = bool(counts) and batch.batch_id not in unsent_counts
            _stage_batch(run, batch, keeps_marks=is_current and is_counted)
        tables = {0: counts} if counts else {}
        run.commit_marks({}, tables, len(tables), snapshot.phrase_filter)
        state.write_marker()


def _fill_record(
    record: RunRecord,
    snapshot: formats.OldSnapshot,
    progress: formats.OldProgress,
    sent_ids: set[bytes],
    history_ids: set[bytes],
) -> None:
    record.has_earlier_phrases = snapshot.has_earlier_phrases
    record.saved_token_count = progress.saved_token_count
    record.cohort_count = record.joined_cohort_count = max(
        (item.cohort_index + 1 for item in snapshot.batches), default=0
    )
    record.first_proven_step_index = None
    record.has_uncounted_messages = snapshot.has_deleted_messages
    record.has_unmatched_text = bool(snapshot.batches)
    record.is_text_erased = snapshot.is_run_closed
    for batch_id in [
        *(batch.batch_id for batch in snapshot.batches),
        *progress.saved_epoch_counts,
        *sent_ids,
        *history_ids,
    ]:
        record.batches[batch_id] = BatchRecord(
            sent_step_index=0 if batch_id in sent_ids else None,
            saved_epoch_count=progress.saved_epoch_counts.get(batch_id, 0),
        )


def _stage_batch(run: PhoneRun, batch: formats.OldBatch, *, keeps_marks: bool) -> None:
    """The segments name no message until `match_imported_text`."""
    keeps_marks &= batch.repetitions is not None
    samples = list_samples([Segment(b"", token_ids) for token_ids in batch.segments], run.record.samples)
    lengths = list(map(len, samples))
    counts = np.zeros(sum(map(len, batch.segments)), np.uint8)
    if keeps_marks and lengths:
        first_indices = np.cumsum([0, *lengths[:-1]])
        counts[first_indices[list(batch.omitted_label_indices)]] = run.record.samples.max_phrase_repetitions
        row_indices = np.delete(np.arange(len(counts)), first_indices)
        for row, count in batch.repetitions or ():
            counts[row_indices[row - 1]] = count
    segments = []
    end = 0
    for token_ids in batch.segments:
        start, end = end, end + len(token_ids)
        if token_ids[0] >= 0:
            copy_counts = counts[start:end].tobytes() if keeps_marks else b""
            hashes = batch.filter_hashes[4 * start : 4 * end]
            segments.append(Segment(b"", token_ids, copy_counts=copy_counts, filter_hashes=hashes))
    run.batches[batch.batch_id].cohort_index = batch.cohort_index
    run.batches[batch.batch_id].is_marked = keeps_marks and bool(batch.filter_hashes)
    run.stage_text(batch.batch_id, BatchText(segments=segments, reference_key=batch.reference_key))


def _read_history(directory: Path) -> tuple[set[bytes], set[bytes], str]:
    """Return the batches with a commit event, those of them that no pause has refused, and the phone's role.

    Release 0.3.0 and earlier had no other record of their sent steps.
    """
    batch_ids: set[bytes] = set()
    sent_ids: set[bytes] = set()
    unanswered_ids: set[bytes] = set()
    role = "auto"
    with contextlib.suppress(OSError, DataError, ValueError):
        for event in read_history(directory / HISTORY_FILE_NAME):
            if isinstance(event, CommitEvent):
                batch_ids.add(bytes.fromhex(event.batch_id))
                unanswered_ids.add(bytes.fromhex(event.batch_id))
            elif isinstance(event, RefusalEvent) and event.code == RefusalCode.RUN_PAUSED:
                unanswered_ids.clear()
            elif isinstance(event, JoinEvent):
                sent_ids |= unanswered_ids
                role = "evaluate" if event.is_evaluating and role != "train" else "train"
    return batch_ids, sent_ids | unanswered_ids, role
