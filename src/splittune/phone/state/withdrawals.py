"""What a withdrawal leaves in a state directory: one file for each identity that no server has revoked yet.

The empty directory of these files records that every withdrawal was confirmed.
"""

import secrets
from pathlib import Path

from splittune.files import replace_file, sync_directory
from splittune.phone.state.records import PendingWithdrawal, decode_record, encode_record

WITHDRAWALS_DIRECTORY_NAME = "splittune-withdrawals"
_FILE_SUFFIX = ".pending"


def create_withdrawal_path(directory: Path) -> Path:
    return directory / WITHDRAWALS_DIRECTORY_NAME / f"{secrets.token_hex(4)}{_FILE_SUFFIX}"


def write_withdrawal(path: Path, withdrawal: PendingWithdrawal) -> None:
    """Raises OSError. The directory never appears without the file, which would claim a confirmation."""
    staging_directory = path.parent if path.parent.exists() else path.parent.with_suffix(".partial")
    staging_directory.mkdir(exist_ok=True)
    replace_file(staging_directory / path.name, encode_record(withdrawal, b""))
    staging_directory.rename(path.parent)
    sync_directory(path.parent.parent)


def read_withdrawals(directory: Path) -> dict[Path, PendingWithdrawal]:
    return {
        path: decode_record(path.read_bytes(), PendingWithdrawal, b"") or PendingWithdrawal()
        for path in (directory / WITHDRAWALS_DIRECTORY_NAME).glob(f"*{_FILE_SUFFIX}")
    }


def record_confirmation(path: Path) -> None:
    path.parent.mkdir(exist_ok=True)
    path.unlink(missing_ok=True)
