"""The files of a phone's state directory. The caller holds the directory's lock."""

import contextlib
import errno
import os
import secrets
from collections.abc import Iterable
from pathlib import Path

from splittune.config.evaluation import PhoneRole
from splittune.errors import ConfigurationError, DataError
from splittune.files import replace_file, sync_directory
from splittune.phone.data.dataset import StoredBatch
from splittune.phone.data.phrase_filter import add_filter_hashes
from splittune.phone.history import (
    FORMER_HISTORIES_DIRECTORY_NAME,
    HISTORY_FILE_NAME,
    JoinEvent,
    read_history,
)
from splittune.phone.runtime import TextRuntime
from splittune.phone.state.migration import convert_progress, convert_snapshot
from splittune.phone.state.ownership import (
    ADAPTERS_FILE_NAME,
    FAILED_ERASURE_FILE_NAME,
    PROGRESS_FILE_NAME,
    REDO_FILE_NAME,
    REFERENCES_DIRECTORY_NAME,
    SENT_BATCHES_FILE_NAME,
    SNAPSHOT_FILE_NAME,
    delete_nested_files,
    delete_partial_files,
    erase_run_files,
    has_phone_state,
    read_optional_file,
    require_no_foreign_paths,
    require_supported_format,
)
from splittune.phone.state.records import (
    PENDING_CHECKSUM,
    HeldAdapters,
    Progress,
    Snapshot,
    decode_record,
    decode_snapshot_file,
    encode_record,
    pad_record,
    read_format_version,
)
from splittune.phone.state.sent_batches import SentBatchFile
from splittune.phone.state.tombstones import SECTOR_BYTES, erase_in_place, remove_tombstones
from splittune.phone.state.withdrawals import has_withdrawals
from splittune.protocol.manifest import PhoneBundle


class PhoneState:
    """The checksums of the other records are keyed by the snapshot's secret, which binds them to it."""

    def __init__(self, directory: Path, runtime: TextRuntime) -> None:
        """Open the directory, and create or migrate the snapshot if necessary. Raises OSError."""
        self.directory = directory
        self._redo_path = directory / REDO_FILE_NAME
        path = directory / SNAPSHOT_FILE_NAME
        if not path.exists():
            require_no_foreign_paths(directory)
            self.snapshot = Snapshot(run_id=runtime.bundle.run_id, secret=secrets.token_bytes(32))
            if has_phone_state(directory) or has_withdrawals(directory):
                self.snapshot.former_role = "train"
            self._start_identity()
        else:
            redo_data = _read_redo_record(directory)
            data = redo_data or path.read_bytes()
            self.snapshot = _require_snapshot(data, path, runtime)
            if redo_data:
                self.write_erasure()
            elif read_format_version(data) == 1:
                self._finish_migration()
            elif PENDING_CHECKSUM in data[:SECTOR_BYTES]:
                erase_in_place(path, self.snapshot)
        delete_partial_files(directory)
        self._clear_redo_file()
        self._truncate_redo_file()
        # Release 0.3.0 and earlier allocated no redo file.
        with contextlib.suppress(OSError):
            _allocate_file(self._redo_path, path.stat().st_size)
        self.progress = _read_progress(directory, self.snapshot)
        self.sent_batches = SentBatchFile(directory, self.snapshot)
        if self.snapshot.run_id != runtime.bundle.run_id:
            self._start_next_run(runtime.bundle.run_id)
        self.progress.is_run_closed |= self.snapshot.is_run_closed

    def close_run(self) -> None:
        """Erase the text. Keep the identity, role and phrase filter for later runs. Raises OSError."""
        old = self.snapshot
        if not old.is_run_closed:
            self.snapshot = Snapshot(
                run_id=old.run_id,
                secret=old.secret,
                phrase_filter=self.build_phrase_filter(old.batches),
                has_earlier_phrases=bool(old.phrase_filter),
                is_run_closed=True,
                former_role=self._find_role(),
            )
            self.write_erasure()

    def may_be_trained(self, batch_id: bytes) -> bool:
        """Return whether a step of the batch is acknowledged, or was sent and has no answer yet."""
        return batch_id in self.progress.saved_epoch_counts or batch_id in self.sent_batches.record.batch_ids

    def build_phrase_filter(self, batches: Iterable[StoredBatch]) -> bytes:
        """Return the snapshot's filter with the phrases of those `batches` that may be trained."""
        # The next run may get the untrained text again. Without the progress, all text may be trained.
        trained_hashes = (
            batch.filter_hashes
            for batch in batches
            if self.progress.enrolment is None or self.may_be_trained(batch.batch_id)
        )
        return add_filter_hashes(self.snapshot.phrase_filter, trained_hashes)

    def record_role(self) -> None:
        """Copy the enrolment's role into the snapshot, because the progress file is not durable."""
        role = self._find_role()
        if role != self.snapshot.former_role:
            self.snapshot.former_role = role
            # Full storage must not stop the session. The next one repeats the write.
            with contextlib.suppress(OSError):
                self.write_snapshot()

    def _find_role(self) -> PhoneRole:
        """A phone that has not enrolled in this run keeps its role."""
        if self.progress.enrolment is not None:
            evaluating_flags = [self.progress.is_evaluating]
        else:
            # Only a training phone stores adapters.
            evaluating_flags = [False] if (self.directory / ADAPTERS_FILE_NAME).exists() else []
            with contextlib.suppress(OSError, DataError):
                for event in read_history(self.directory / HISTORY_FILE_NAME):
                    if isinstance(event, JoinEvent):
                        evaluating_flags.append(event.is_evaluating)
        if self.snapshot.former_role == "train" or not all(evaluating_flags):
            return "train"
        return "evaluate" if evaluating_flags else self.snapshot.former_role

    def _start_next_run(self, run_id: bytes) -> None:
        """The run ID changes last, so that an interrupted call is repeated."""
        self.close_run()
        erase_run_files(self.directory)
        sync_directory(self.directory)
        self.progress = Progress(run_id=run_id)
        self.sent_batches = SentBatchFile(self.directory, self.snapshot)
        self.snapshot.run_id = run_id
        self.snapshot.is_run_closed = False
        self.write_snapshot()

    def write_snapshot(self) -> None:
        data = encode_record(self.snapshot, b"")
        try:
            # Appended zeros would make a pending record undecodable.
            if not _read_redo_record(self.directory):
                _allocate_file(self._redo_path, len(data))
            replace_file(self.directory / SNAPSHOT_FILE_NAME, data)
        except OSError:
            delete_partial_files(self.directory)
            self._truncate_redo_file()
            raise

    def _truncate_redo_file(self) -> None:
        """Free the blocks that were allocated for a larger snapshot than the stored one."""
        path = self.directory / SNAPSHOT_FILE_NAME
        with contextlib.suppress(OSError):
            byte_count = path.stat().st_size + SECTOR_BYTES if path.exists() else 0
            if self._redo_path.stat().st_size > byte_count and not _read_redo_record(self.directory):
                os.truncate(self._redo_path, byte_count)

    def write_erasure(self) -> None:
        """Write a snapshot that has only lost text, also on full storage. Raises OSError."""
        marker_path = self.directory / FAILED_ERASURE_FILE_NAME
        try:
            self.write_snapshot()
        except OSError:
            with contextlib.suppress(OSError):
                marker_path.touch()
            delete_nested_files(self.directory / REFERENCES_DIRECTORY_NAME)
            (self.directory / ADAPTERS_FILE_NAME).unlink(missing_ok=True)
            try:
                self.write_snapshot()
            except OSError:
                self._overwrite_snapshot()
        self._clear_redo_file()
        marker_path.unlink(missing_ok=True)

    def _overwrite_snapshot(self) -> None:
        """Write only to allocated blocks. After a power loss, the redo file or the snapshot is intact."""
        data = encode_record(self.snapshot, b"")
        path = self.directory / SNAPSHOT_FILE_NAME
        byte_count = path.stat().st_size
        capacity = min(len(read_optional_file(self._redo_path)), byte_count + -byte_count % SECTOR_BYTES)
        if capacity >= len(pad_record(data, 0)):
            _overwrite_record(self._redo_path, data)
            _overwrite_record(path, data)
        else:
            # After an upgrade, the redo file may be missing, or the new fields may not fit.
            erase_in_place(path, self.snapshot)

    def _clear_redo_file(self) -> None:
        if read_optional_file(self._redo_path).strip(b"\0"):
            try:
                _overwrite_record(self._redo_path, b"")
            except OSError:
                # A copy-on-write file system needs free blocks even for an overwrite.
                self._redo_path.unlink()
                sync_directory(self.directory)

    def write_progress(self) -> None:
        self._write_file(PROGRESS_FILE_NAME, encode_record(self.progress, self.snapshot.secret))

    def read_adapters(self) -> HeldAdapters | None:
        return decode_record(
            read_optional_file(self.directory / ADAPTERS_FILE_NAME), HeldAdapters, self.snapshot.secret
        )

    def write_adapters(self, adapters: HeldAdapters) -> None:
        self._write_file(ADAPTERS_FILE_NAME, encode_record(adapters, self.snapshot.secret))

    def _start_identity(self) -> None:
        """Remove what a lost snapshot left behind. Its history is kept apart, as that of another phone."""
        self._redo_path.unlink(missing_ok=True)
        (self.directory / SENT_BATCHES_FILE_NAME).unlink(missing_ok=True)
        delete_nested_files(self.directory / REFERENCES_DIRECTORY_NAME)
        history_path = self.directory / HISTORY_FILE_NAME
        if history_path.exists():
            former_directory = self.directory / FORMER_HISTORIES_DIRECTORY_NAME / secrets.token_hex(4)
            former_directory.mkdir(parents=True)
            history_path.rename(former_directory / HISTORY_FILE_NAME)
        self.write_snapshot()

    def _finish_migration(self) -> None:
        """The snapshot is written last, so that an interrupted migration is repeated."""
        delete_nested_files(self.directory / REFERENCES_DIRECTORY_NAME)
        if progress := convert_progress(read_optional_file(self.directory / PROGRESS_FILE_NAME)):
            self._write_file(PROGRESS_FILE_NAME, encode_record(progress, self.snapshot.secret))
        self.write_snapshot()

    def _write_file(self, name: str, data: bytes) -> None:
        # Full storage must not stop training: the server reports the progress after a restart.
        with contextlib.suppress(OSError):
            replace_file(self.directory / name, data, is_durable=False)


def has_unmigrated_text(directory: Path, runtime: TextRuntime) -> bool:
    """Return whether the directory has a snapshot of format 1 with at least one sample."""
    path = directory / SNAPSHOT_FILE_NAME
    try:
        data = path.read_bytes()
    except OSError:
        return False
    return read_format_version(data) == 1 and bool(_require_snapshot(data, path, runtime).batches)


def read_stored_batches(directory: Path, runtime: TextRuntime) -> list[StoredBatch]:
    """Read the snapshot's batches without changing the directory. Raises OSError."""
    path = directory / SNAPSHOT_FILE_NAME
    if not path.exists():
        return []
    return _require_snapshot(_read_redo_record(directory) or path.read_bytes(), path, runtime).batches


def require_matching_run(directory: Path, bundle: PhoneBundle) -> None:
    """Refuse the snapshot of an unrelated run without a package. `PhoneState` reports an unreadable one."""
    data = _read_redo_record(directory) or read_optional_file(directory / SNAPSHOT_FILE_NAME)
    if snapshot := decode_snapshot_file(data):
        _require_snapshot_run(snapshot, directory, bundle)


def _read_redo_record(directory: Path) -> bytes | None:
    """Return the encoded snapshot of an interrupted erasure, which supersedes the snapshot's file."""
    data = read_optional_file(directory / REDO_FILE_NAME)
    return data if decode_record(data, Snapshot, b"") else None


def _read_progress(directory: Path, snapshot: Snapshot) -> Progress:
    """The secret outlasts a run, so the checksum does not reject the previous run's file."""
    progress = decode_record(read_optional_file(directory / PROGRESS_FILE_NAME), Progress, snapshot.secret)
    if progress is None or progress.run_id not in (b"", snapshot.run_id):
        progress = Progress()
    progress.run_id = snapshot.run_id
    return progress


def _allocate_file(path: Path, byte_count: int) -> None:
    """Append zeros until `path` can hold a record of `byte_count` bytes and its padding. Raises OSError."""
    stored_count = path.stat().st_size if path.exists() else 0
    if stored_count < byte_count + SECTOR_BYTES:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        try:
            with os.fdopen(descriptor, "ab") as file:
                file.write(bytes(byte_count + SECTOR_BYTES - stored_count))
                file.flush()
                os.fsync(file.fileno())
        except OSError:
            os.truncate(path, stored_count)
            raise
        sync_directory(path.parent)


def _overwrite_record(path: Path, data: bytes) -> None:
    """Fill the blocks of `path` with a padded record, or with zeros if `data` is empty. It is not atomic."""
    with path.open("r+b") as file:
        byte_count = os.fstat(file.fileno()).st_size
        data = pad_record(data, byte_count) if data else bytes(byte_count)
        if len(data) > byte_count + -byte_count % SECTOR_BYTES:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def _decode_snapshot(data: bytes, path: Path, runtime: TextRuntime) -> Snapshot | None:
    require_supported_format(data, path)
    if read_format_version(data) == 1:
        return convert_snapshot(data, runtime.spec, runtime.settings.samples)
    if snapshot := decode_snapshot_file(data):
        remove_tombstones(snapshot, runtime)
    return snapshot


def _require_snapshot(data: bytes, path: Path, runtime: TextRuntime) -> Snapshot:
    snapshot = _decode_snapshot(data, path, runtime)
    if snapshot is None:
        raise ConfigurationError(
            f"{path} is corrupt, or not a phone's snapshot; move that file away to join as a new phone"
        )
    _require_snapshot_run(snapshot, path.parent, runtime.bundle)
    return snapshot


def _require_snapshot_run(snapshot: Snapshot, directory: Path, bundle: PhoneBundle) -> None:
    if snapshot.run_id != bundle.run_id and snapshot.run_id.hex() not in bundle.manifest.previous_runs:
        raise ConfigurationError(
            f"{directory} belongs to another run, which this one does not follow; use a new directory"
        )
