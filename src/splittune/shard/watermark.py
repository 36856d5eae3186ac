"""What a shard has seen the store confirm. It outlasts a restart, so that an old store is noticed at once."""

import contextlib
import logging
import math
import threading
import time
import zlib
from pathlib import Path

import msgspec

from splittune.errors import LedgerRollbackError
from splittune.files import DECODE_ERRORS, replace_file
from splittune.store.records import RunView, Stream

WATERMARK_FILE_NAME = "watermark.json"
SAVE_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


class Watermark(msgspec.Struct, frozen=True):
    run_id: bytes
    counts: dict[str, int] = {}
    """The result of `collect_counts`."""
    versions: dict[Stream, tuple[int, bytes]] = {}
    """The number and digest of each stream's latest version."""


def collect_counts(view: RunView) -> dict[str, int]:
    """Return the values that never decrease in an intact store."""
    return {
        "acknowledged tokens": view.progress.acknowledged_token_count,
        "rotations": len(view.rotations),
        "revocations": view.revocation_count,
    }


def _encode_watermark(watermark: Watermark) -> bytes:
    content = msgspec.json.encode(watermark)
    return msgspec.json.encode((zlib.crc32(content), msgspec.Raw(content)))


def _decode_watermark(data: bytes) -> Watermark:
    """Raise one of `DECODE_ERRORS` for damaged `data`, whose values could halt an intact run."""
    checksum, content = msgspec.json.decode(data, type=tuple[int, msgspec.Raw])
    if checksum != zlib.crc32(bytes(content)):
        raise ValueError("the watermark's checksum does not match its content")
    return msgspec.json.decode(content, type=Watermark)


class WatermarkFile:
    """The file only detects a loss sooner, so a shard serves also if it is missing, damaged or read-only."""

    def __init__(self, path: Path | None, run_id: bytes) -> None:
        self.latest = Watermark(run_id)
        self._path = path
        with contextlib.suppress(OSError, *DECODE_ERRORS):
            if path and (stored := _decode_watermark(path.read_bytes())).run_id == run_id:
                self.latest = stored
        self._saved = self.latest
        self._save_time = -math.inf
        self._writer: threading.Thread | None = None
        self._has_warned = False

    def require_counts(self, view: RunView) -> None:
        for name, count in collect_counts(view).items():
            if count < self.latest.counts.get(name, 0):
                raise LedgerRollbackError(
                    f"the store has {count} {name}, but had confirmed {self.latest.counts[name]} to a shard"
                )

    def record_view(self, view: RunView, versions: dict[Stream, tuple[int, bytes]]) -> None:
        self.latest = Watermark(self.latest.run_id, collect_counts(view), versions)
        is_due = self.latest != self._saved and time.monotonic() >= self._save_time + SAVE_INTERVAL_SECONDS
        if self._path and is_due and not (self._writer and self._writer.is_alive()):
            self._save_time = time.monotonic()
            # A disk that hangs must delay neither the lease nor the exit.
            self._writer = threading.Thread(target=self._write_file, args=[self._path], daemon=True)
            self._writer.start()

    def _write_file(self, path: Path) -> None:
        watermark = self.latest
        try:
            replace_file(path, _encode_watermark(watermark), is_durable=False)
            self._saved = watermark
        except OSError as error:
            if not self._has_warned:
                logger.warning("cannot write %s: %s", path, error.strerror)
            self._has_warned = True
