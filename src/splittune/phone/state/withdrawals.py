"""Unconfirmed withdrawals. Each is a file's name, which needs no free block or database."""

import contextlib
import os
import re
from pathlib import Path
from typing import NamedTuple

from splittune.files import sync_directory

_CONFIRMED_FILE_NAME = "splittune-withdrawn"
_NAME_PATTERN = re.compile(r"splittune-([0-9a-f]{32})-([0-9a-f]{64})\.pending")


class PendingWithdrawal(NamedTuple):
    """The defaults stand for a phone whose identity was lost."""

    deployment_id: bytes = bytes(16)
    """An earlier release has stored its run ID."""
    enrolment_key: bytes = bytes(32)
    shard_urls: tuple[str, ...] = ()

    @property
    def has_identity(self) -> bool:
        return any(self.enrolment_key)


def write_withdrawal(directory: Path, withdrawal: PendingWithdrawal, replaced_path: Path) -> None:
    """Rename `replaced_path`, which erases its content. The shard URLs are lost on full storage."""
    path = directory / f"splittune-{withdrawal.deployment_id.hex()}-{withdrawal.enrolment_key.hex()}.pending"
    if replaced_path.exists():
        replaced_path.replace(path)
    path.touch(0o600)
    sync_directory(directory)
    path.write_bytes(b"")
    with contextlib.suppress(OSError):
        path.write_text("".join(f"{url}\n" for url in withdrawal.shard_urls))


def read_withdrawals(directory: Path) -> dict[Path, PendingWithdrawal]:
    """Also erase the content that an interrupted `write_withdrawal` has left."""
    withdrawals = {}
    for path in directory.glob("splittune-*.pending"):
        if match := _NAME_PATTERN.fullmatch(path.name):
            if not re.fullmatch(rb"(https://[!-~]+\n)*", path.read_bytes()):
                path.write_bytes(b"")
            urls = tuple(path.read_text().split())
            withdrawals[path] = PendingWithdrawal(bytes.fromhex(match[1]), bytes.fromhex(match[2]), urls)
    return withdrawals


def has_withdrawals(directory: Path) -> bool:
    """Return whether `directory` records a pending or a confirmed withdrawal."""
    return any(directory.glob("splittune-withdraw*")) or any(directory.glob("splittune-*.pending"))


def record_confirmation(path: Path) -> None:
    os.truncate(path, 0)
    path.replace(path.with_name(_CONFIRMED_FILE_NAME))
