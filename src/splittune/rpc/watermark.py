"""The latest position of the log that a server has seen. It outlasts a restart, and the log's storage."""

import contextlib
import logging
import os
import threading
import zlib
from pathlib import Path

import msgspec

from splittune.commitlog import LogPosition
from splittune.files import DECODE_ERRORS, replace_file

WATERMARK_FILE_NAME = "watermark.json"
MIN_SAVE_INTERVAL_SECONDS = 0.1

logger = logging.getLogger(__name__)


def encode_position(position: LogPosition | None) -> str:
    return msgspec.json.encode(position).decode()


def decode_position(text: str) -> LogPosition | None:
    return msgspec.json.decode(text, type=LogPosition | None)


def read_watermark(path: Path, run_id: bytes) -> LogPosition | None:
    """Return None for a file that is missing, damaged or of another run, which must not halt this one."""
    with contextlib.suppress(OSError, *DECODE_ERRORS):
        checksum, content = msgspec.json.decode(path.read_bytes(), type=tuple[int, msgspec.Raw])
        if checksum == zlib.crc32(run_id + bytes(content)):
            return msgspec.json.decode(content, type=LogPosition)
    return None


class Watermark:
    """Every request carries `position`, and the leader halts the run if its log lacks it.

    A thread saves it, so that a disk that is full, read-only or hung delays nothing.
    """

    def __init__(self, path: Path | None = None, run_id: bytes = b"") -> None:
        self.position = read_watermark(path, run_id) if path else None
        self._run_id = run_id
        self._has_changed = threading.Event()
        self._is_closed = threading.Event()
        self._writer = threading.Thread(target=self._save_changes, args=[path], daemon=True)
        if path:
            self._writer.start()

    def record_position(self, position: LogPosition | None) -> None:
        """`position` is committed, in a log that was checked against this watermark."""
        if position is not None and (self.position is None or position.index > self.position.index):
            self.position = position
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
                if (position := self.position) != saved:
                    self._write_file(path, position)
                    saved = position
            except OSError as error:
                if not has_warned:
                    logger.warning("cannot save the watermark to %s: %s", path, error.strerror)
                has_warned = True
            if is_last_write:
                return
            self._is_closed.wait(MIN_SAVE_INTERVAL_SECONDS)

    def _write_file(self, path: Path, position: LogPosition | None) -> None:
        """The aggregators of one machine may share the file, which then has the latest of their positions."""
        stored = read_watermark(path, self._run_id)
        if position is None or (stored is not None and stored.index > position.index):
            return
        content = msgspec.json.encode(position)
        own_path = path.with_suffix(f".{os.getpid()}")
        path.parent.mkdir(parents=True, exist_ok=True)
        replace_file(
            own_path, msgspec.json.encode((zlib.crc32(self._run_id + content), msgspec.Raw(content)))
        )
        own_path.replace(path)
