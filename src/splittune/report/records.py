"""The records that phones and shards leave in their state directories."""

import contextlib
import os
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec

from splittune.errors import ConfigurationError, RefusalCode
from splittune.files import DECODE_ERRORS
from splittune.ledger.reader import LedgerReader
from splittune.ledger.records import Stream
from splittune.monitoring import METRICS_FILE_NAME, compute_run_tag
from splittune.phone.history import (
    HISTORY_FILE_NAME,
    GrantEvent,
    JoinEvent,
    StartEvent,
    read_history,
)
from splittune.phone.state.files import REFERENCES_DIRECTORY_NAME

PACING_COUNTER_NAME = f"refusals_total:{RefusalCode.AHEAD_OF_RUN}"
"""Pacing is scheduling, not overload, so it is shown apart from the other refusals."""
_TIME_PATTERN = re.compile(rb'"time": ?(\d+\.?\d*)')
_PHONE_ID_PATTERN = re.compile(rb'"phone_id": ?"(\w+)"')
_RUN_ID_PATTERN = re.compile(rb'"run_id": ?"(\w+)"')
_RANDOM_ID_PATTERNS = (re.compile(rb'"batch_sizes": ?\{"'), re.compile(rb'"attempt_id"'))
_HISTORY_PATTERNS = (_PHONE_ID_PATTERN, _RUN_ID_PATTERN, *_RANDOM_ID_PATTERNS)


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


def group_record_copies(directories: Iterable[Path], ledger: LedgerReader) -> list[list[Path]]:
    """Return the newest copy of each record file, followed by the older ones with lines that it has lost."""
    markers_by_path = {path: _read_markers(path) for path in sorted(set(find_record_files(directories)))}
    phone_ids_by_line = defaultdict[bytes, set[bytes]](set)
    for markers in markers_by_path.values():
        for line in markers.lines if markers.phone_id else ():
            phone_ids_by_line[line].add(markers.phone_id)
    first_paths: dict[tuple[bytes, bytes], Path] = {}
    groups_by_path: dict[Path, list[Path]] = {}
    for path, markers in markers_by_path.items():
        # A copy that has lost its `join` events belongs to the only phone with which it shares a line.
        owner_ids = (min(ids) for line in markers.lines if len(ids := phone_ids_by_line[line]) == 1)
        phone_id = markers.phone_id or next(owner_ids, b"")
        keys = [(phone_id, line) for line in markers.lines]
        if phone_id and (run_id := markers.run_id or _infer_run_id(path, ledger)):
            keys.append((phone_id, run_id))
        group = groups_by_path[path] = [path]
        for key in keys:
            other = groups_by_path[first_paths.setdefault(key, path)]
            if other is not group:
                group += other
                groups_by_path.update(dict.fromkeys(other, group))
    groups = (sorted(group) for path, group in groups_by_path.items() if path == group[0])
    return sorted(_order_copies(paths) if len(paths) > 1 else paths for paths in groups)


def _infer_run_id(path: Path, ledger: LedgerReader) -> bytes:
    """A history of 0.3.0 names no run. Return b"" if it is another run's, or unreadable."""
    with contextlib.suppress(ValueError, msgspec.ValidationError, OSError):
        if not is_foreign_history(path, ledger):
            return ledger.run_id.hex().encode()
    return b""


class _Markers(NamedTuple):
    """What identifies the copies of a record file. An absent ID is empty."""

    phone_id: bytes
    run_id: bytes
    lines: list[bytes]
    """Lines that no other phone or shard writes."""


def _read_markers(path: Path) -> _Markers:
    """Later reads report an error."""
    patterns = _HISTORY_PATTERNS if path.name == HISTORY_FILE_NAME else (_TIME_PATTERN,)
    matches: dict[re.Pattern[bytes], re.Match[bytes]] = {}
    with contextlib.suppress(OSError), path.open("rb") as file:
        for line in file:
            for pattern in patterns:
                if pattern not in matches and (match := pattern.search(line)):
                    matches[pattern] = match
            if len(matches) == len(patterns):
                break
    phone_match, run_match = matches.get(_PHONE_ID_PATTERN), matches.pop(_RUN_ID_PATTERN, None)
    return _Markers(
        phone_id=phone_match[1] if phone_match else b"",
        run_id=run_match[1] if run_match else b"",
        lines=[match.string for match in matches.values()],
    )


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
