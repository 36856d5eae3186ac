"""The records that phones and shards leave in their state directories."""

import contextlib
import os
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec

from splittune.errors import ConfigurationError, RefusalCode
from splittune.files import DECODE_ERRORS
from splittune.monitoring import METRICS_FILE_NAME, compute_run_tag
from splittune.phone.history import (
    HISTORY_FILE_NAME,
    GrantEvent,
    JoinEvent,
    StartEvent,
    read_history,
)
from splittune.phone.state.ownership import REFERENCES_DIRECTORY_NAME
from splittune.store.reader import LedgerReader
from splittune.store.records import Stream

PACING_COUNTER_NAME = f"refusals_total:{RefusalCode.AHEAD_OF_RUN}"
"""Pacing is scheduling, not overload, so it is shown apart from the other refusals."""
_TIME_PATTERN = re.compile(rb'"time": ?(\d+\.?\d*)')


def find_record_files(directories: Iterable[Path]) -> Iterator[Path]:
    """Yield the phones' histories and the shards' metrics logs under `directories`."""
    for directory in directories:
        if not directory.is_dir():
            raise ConfigurationError(f"{directory} is not a directory")
        for parent, child_names, file_names in os.walk(directory.resolve()):
            record_names = {HISTORY_FILE_NAME, METRICS_FILE_NAME}.intersection(file_names)
            yield from (Path(parent, name) for name in record_names)
            if record_names and REFERENCES_DIRECTORY_NAME in child_names:
                child_names.remove(REFERENCES_DIRECTORY_NAME)


def group_record_copies(directories: Iterable[Path]) -> list[list[Path]]:
    """Return the newest copy of each record file, followed by the older ones with lines that it has lost."""
    paths_by_key = defaultdict[bytes | Path, list[Path]](list)
    for path in sorted(set(find_record_files(directories))):
        paths_by_key[_read_identifying_line(path) or path].append(path)
    return sorted(_order_copies(paths) if len(paths) > 1 else paths for paths in paths_by_key.values())


def _read_identifying_line(path: Path) -> bytes:
    """Return a history's first `join` or a metrics log's first sample. Later reads report an error."""
    key = b'"phone_id"' if path.name == HISTORY_FILE_NAME else b'"time"'
    with contextlib.suppress(OSError), path.open("rb") as file:
        return next((line for line in file if key in line), b"")
    return b""


def _order_copies(paths: list[Path]) -> list[Path]:
    contents = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            contents[path] = path.read_bytes()

    def compute_rank(path: Path) -> tuple[float, int]:
        return max(map(float, _TIME_PATTERN.findall(contents[path])), default=0), len(contents[path])

    newest = max(contents, key=compute_rank, default=paths[0])
    return [newest, *(path for path, content in contents.items() if not contents[newest].startswith(content))]


def read_history_run_id(path: Path) -> bytes | None:
    """Return None if the history names no run."""
    run_ids = (event.run_id for event in read_history(path) if isinstance(event, StartEvent) and event.run_id)
    return next(map(bytes.fromhex, run_ids), None)


def is_foreign_history(path: Path, ledger: LedgerReader) -> bool:
    """Return whether the ledger lacks the history's first version or, if it has none, its phone.

    Version digests are bound to their run.
    """
    phone_id = None
    for event in read_history(path):
        if isinstance(event, JoinEvent):
            phone_id = bytes.fromhex(event.phone_id)
        elif isinstance(event, GrantEvent):
            digest = ledger.read_version_digest(Stream.PHONE, event.version_number)
            return digest is None or digest.hex() != event.version_digest
    return phone_id is not None and ledger.read_phone(phone_id) is None


@dataclass(frozen=True)
class MetricsSample:
    time: float
    increases: Counter[str]
    """Of each counter, since the previous sample."""
    values: dict[str, float]


class MetricsLog:
    """Follows a shard's metrics log, across restarts of the shard."""

    def __init__(self, path: Path, run_id: bytes | None = None) -> None:
        """With `run_id`, the samples that name another run are skipped."""
        self._run_tag = None if run_id is None else compute_run_tag(run_id)
        self._path = path
        self._offset = 0
        self._previous: dict[str, float] = {}

    def read_new_samples(self) -> Iterator[MetricsSample]:
        with self._path.open("rb") as file:
            file.seek(self._offset)
            for line in file:
                if not line.endswith(b"\n"):
                    return
                self._offset += len(line)
                try:
                    values = msgspec.json.decode(line, type=dict[str, int | float])
                    sample_time = values["time"]
                except (*DECODE_ERRORS, KeyError):
                    # A crash can leave a line incomplete.
                    continue
                if self._run_tag is not None and values.get("run_tag", self._run_tag) != self._run_tag:
                    continue
                counters = {name: value for name, value in values.items() if "_total" in name}
                has_restarted = any(counters.get(name, 0) < value for name, value in self._previous.items())
                increases = Counter(counters) - Counter({} if has_restarted else self._previous)
                self._previous = counters
                yield MetricsSample(sample_time, increases, values)


def select_refusal_counts(counters: Counter[str]) -> Counter[str]:
    """Return the refusals among a shard's counters, by code."""
    names = [name for name in counters if name.startswith("refusals_total:") and name != PACING_COUNTER_NAME]
    return Counter({name.partition(":")[2]: counters[name] for name in names})
