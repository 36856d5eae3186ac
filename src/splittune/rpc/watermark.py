"""What a server has seen of the log: its latest position, and the revoked phones.

The position's acknowledged part and the phones outlast a restart, and the log's storage.
"""

import binascii
import contextlib
import logging
import os
import re
import threading
import zlib
from pathlib import Path

import msgspec

from splittune.commitlog import LogPosition
from splittune.files import DECODE_ERRORS, replace_file

WATERMARK_FILE_NAME = "watermark.json"
MIN_SAVE_INTERVAL_SECONDS = 0.1

logger = logging.getLogger(__name__)


class LedgerPosition(LogPosition, frozen=True):
    generation: int = 0
    """Of the deployment. It counts before the index."""
    acknowledged: LogPosition | None = None
    """The last entry up to this one on which an acknowledgement rests. None stands for this one."""

    def select_acknowledged(self) -> "LedgerPosition":
        entry = self.acknowledged or self
        return LedgerPosition(entry.index, entry.epoch, entry.digest, self.generation)


def read_watermark(path: Path, log_id: bytes) -> LedgerPosition | None:
    """Return None for a file that is missing, damaged or of another log, which must not halt this one."""
    with contextlib.suppress(OSError, *DECODE_ERRORS):
        checksum, content = msgspec.json.decode(path.read_bytes(), type=tuple[int, msgspec.Raw])
        if checksum == zlib.crc32(log_id + bytes(content)):
            return msgspec.json.decode(content, type=LedgerPosition)
    return None


class Watermark:
    """Every request carries `position`, and the leader halts the deployment if its log lacks the
    acknowledged part.

    A thread saves it, so that a disk that is full, read-only or hung delays nothing.
    """

    def __init__(self, path: Path | None = None, log_id: bytes = b"") -> None:
        self.position = read_watermark(path, log_id) if path else None
        self.is_current = False
        """Whether a position was recorded since this process started."""
        self.history_number = 0
        """It changes when the log turns out to lack later entries. Versions from before must be dropped."""
        self._revocations_path = path and path.with_name(f"revoked-phones-{log_id.hex()}")
        self.revoked_phone_ids = _read_phone_ids(self._revocations_path)
        self._unsaved_phone_ids: list[bytes] = []
        self._log_id = log_id
        self._has_changed = threading.Event()
        self._is_closed = threading.Event()
        self._writer = threading.Thread(target=self._save_changes, args=[path], daemon=True)
        if path:
            self._writer.start()

    def record_position(self, position: LedgerPosition | None) -> None:
        """`position` is committed, in a log that was checked against this watermark."""
        self.is_current |= position is not None
        if position is not None and (self.position is None or _is_later(position, self.position)):
            self.position = position
            self._has_changed.set()

    def forget_history(self) -> None:
        """Keep only the acknowledged part of the position."""
        self.position = self.position and self.position.select_acknowledged()
        self.history_number += 1

    def record_revocations(self, phone_ids: set[bytes]) -> None:
        if new_ids := phone_ids - self.revoked_phone_ids:
            self.revoked_phone_ids |= new_ids
            self._unsaved_phone_ids += new_ids
            self._has_changed.set()

    def close(self, timeout_seconds: float = 0.5) -> None:
        self._is_closed.set()
        self._has_changed.set()
        if self._writer.is_alive():
            self._writer.join(timeout_seconds)

    def _save_changes(self, path: Path) -> None:
        saved, has_warned = self.position, False
        while True:
            self._has_changed.wait()
            self._has_changed.clear()
            is_last_write = self._is_closed.is_set()
            try:
                if (position := self.position and self.position.select_acknowledged()) != saved:
                    self._write_file(path, position)
                    saved = position
                if self._revocations_path and (phone_ids := self._unsaved_phone_ids.copy()):
                    _append_phone_ids(self._revocations_path, phone_ids)
                    del self._unsaved_phone_ids[: len(phone_ids)]
            except OSError as error:
                if not has_warned:
                    logger.warning("cannot save the watermark to %s: %s", path, error.strerror)
                has_warned = True
            if is_last_write:
                return
            self._is_closed.wait(MIN_SAVE_INTERVAL_SECONDS)

    def _write_file(self, path: Path, position: LedgerPosition | None) -> None:
        """The aggregators of one machine may share the file, which then has the latest of their positions."""
        stored = read_watermark(path, self._log_id)
        if position is None or (stored is not None and _is_later(stored, position)):
            return
        content = msgspec.json.encode(position)
        own_path = path.with_suffix(f".{os.getpid()}")
        path.parent.mkdir(parents=True, exist_ok=True)
        replace_file(
            own_path, msgspec.json.encode((zlib.crc32(self._log_id + content), msgspec.Raw(content)))
        )
        own_path.replace(path)


def _read_phone_ids(path: Path | None) -> set[bytes]:
    """The delimiters exclude a line that was cut off."""
    with contextlib.suppress(OSError):
        values = re.findall(rb"\[((?:[0-9a-f]{2})+)]", path.read_bytes()) if path else []
        return set(map(binascii.unhexlify, values))
    return set()


def _append_phone_ids(path: Path, phone_ids: list[bytes]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a") as file:
        file.writelines(f"[{phone_id.hex()}]\n" for phone_id in phone_ids)
        file.flush()
        os.fsync(file.fileno())


def _is_later(position: LedgerPosition, other: LedgerPosition) -> bool:
    return (position.generation, position.index) > (other.generation, other.index)
