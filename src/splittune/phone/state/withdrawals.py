"""What a withdrawal leaves in a state directory: one file for each identity that no server has revoked yet.

The empty directory of these files records that every withdrawal was confirmed.
"""

import contextlib
import os
import re
import secrets
from pathlib import Path

from splittune.files import replace_file, sync_directory
from splittune.phone.state.ownership import (
    PROGRESS_FILE_NAME,
    REDO_FILE_NAME,
    SNAPSHOT_FILE_NAME,
    read_optional_file,
    require_supported_format,
)
from splittune.phone.state.records import (
    PendingWithdrawal,
    Progress,
    Snapshot,
    decode_record,
    decode_snapshot_file,
    encode_record,
    read_format_version,
)

WITHDRAWALS_DIRECTORY_NAME = "splittune-withdrawals"
_FILE_SUFFIX = ".pending"
_RENAMED_SNAPSHOT_PATTERN = re.compile(r"splittune-([0-9a-f]{32})-([0-9a-f]{64})\.pending")
_IDENTITY_PATTERN = re.compile(rb"run_id\xc4\x10(.{16}).*?secret\xc4\x20(.{32})", re.DOTALL)
"""The first fields of a snapshot, in every format."""


def prepare_withdrawal(directory: Path) -> PendingWithdrawal:
    """Return what identifies the phone to its run. Raises OSError if the snapshot is unreadable."""
    data = path.read_bytes() if (path := directory / SNAPSHOT_FILE_NAME).exists() else b""
    redo_data = read_optional_file(directory / REDO_FILE_NAME)
    if data and decode_record(redo_data, Snapshot, b""):
        data = redo_data
    require_supported_format(data, path)
    match = _IDENTITY_PATTERN.search(data)
    if match is None:
        return PendingWithdrawal()
    snapshot = Snapshot(run_id=match[1], secret=match[2])
    progress = decode_record(read_optional_file(directory / PROGRESS_FILE_NAME), Progress, snapshot.secret)
    # A server also confirms a wrong key. In a corrupt snapshot, the progress file's checksum verifies it.
    if not (progress or read_format_version(data) == 1 or decode_snapshot_file(data)):
        return PendingWithdrawal()
    return PendingWithdrawal(
        run_id=snapshot.run_id,
        enrolment_key=snapshot.enrolment_key,
        shard_urls=tuple(shard.url for shard in progress.shards) if progress else (),
    )


def create_withdrawal_path(directory: Path) -> Path:
    return directory / WITHDRAWALS_DIRECTORY_NAME / f"{secrets.token_hex(4)}{_FILE_SUFFIX}"


def write_withdrawal(path: Path, withdrawal: PendingWithdrawal) -> None:
    """Raises OSError. The directory never appears without the file, which would claim a confirmation."""
    staging_directory = path.parent if path.parent.exists() else path.parent.with_suffix(".partial")
    staging_directory.mkdir(exist_ok=True)
    replace_file(staging_directory / path.name, encode_record(withdrawal, b""))
    staging_directory.rename(path.parent)
    sync_directory(path.parent.parent)


def rename_snapshot(directory: Path, withdrawal: PendingWithdrawal) -> None:
    """Record `withdrawal` in the name of the snapshot's file, which needs no free block. Raises OSError."""
    name = f"splittune-{withdrawal.run_id.hex()}-{withdrawal.enrolment_key.hex()}{_FILE_SUFFIX}"
    (directory / SNAPSHOT_FILE_NAME).rename(directory / name)
    sync_directory(directory)
    erase_renamed_snapshots(directory)


def erase_renamed_snapshots(directory: Path) -> None:
    """Truncate the files of `rename_snapshot`. Raises OSError."""
    for path in _read_renamed_snapshots(directory):
        if path.stat().st_size:
            with path.open("wb") as file:
                os.fsync(file.fileno())


def has_withdrawals(directory: Path) -> bool:
    """Return whether `directory` records a pending or a confirmed withdrawal."""
    return (directory / WITHDRAWALS_DIRECTORY_NAME).is_dir() or bool(_read_renamed_snapshots(directory))


def _read_renamed_snapshots(directory: Path) -> dict[Path, PendingWithdrawal]:
    return {
        path: PendingWithdrawal(run_id=bytes.fromhex(match[1]), enrolment_key=bytes.fromhex(match[2]))
        for path in directory.glob(f"*{_FILE_SUFFIX}")
        if (match := _RENAMED_SNAPSHOT_PATTERN.fullmatch(path.name))
    }


def read_withdrawals(directory: Path) -> dict[Path, PendingWithdrawal]:
    return _read_renamed_snapshots(directory) | {
        path: decode_record(path.read_bytes(), PendingWithdrawal, b"") or PendingWithdrawal()
        for path in (directory / WITHDRAWALS_DIRECTORY_NAME).glob(f"*{_FILE_SUFFIX}")
    }


def record_confirmation(directory: Path, path: Path) -> None:
    """On full storage a renamed snapshot stays, so that the next call asks again."""
    with contextlib.suppress(OSError):
        (directory / WITHDRAWALS_DIRECTORY_NAME).mkdir(exist_ok=True)
        path.unlink(missing_ok=True)
