"""The records that phones and shards leave in their state directories."""

import os
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec

from splittune.errors import ConfigurationError, RefusalCode
from splittune.files import DECODE_ERRORS
from splittune.monitoring import METRICS_FILE_NAME
from splittune.phone.history import FORMER_HISTORIES_DIRECTORY_NAME, HISTORY_FILE_NAME

PACING_COUNTER_NAME = f"refusals_total:{RefusalCode.AHEAD_OF_RUN}"
"""Pacing is scheduling, not overload, so it is shown apart from the other refusals."""


def find_record_files(directories: Iterable[Path]) -> Iterator[Path]:
    """Yield the phones' histories and the shards' metrics logs under `directories`."""
    for directory in directories:
        if not directory.is_dir():
            raise ConfigurationError(f"{directory} is not a directory")
        for parent, child_names, file_names in os.walk(directory.resolve()):
            for name in {HISTORY_FILE_NAME, METRICS_FILE_NAME}.intersection(file_names):
                yield Path(parent, name)
                # Below the state directory of a phone or a shard, most directories hold only references.
                child_names[:] = {FORMER_HISTORIES_DIRECTORY_NAME}.intersection(child_names)


@dataclass(frozen=True)
class MetricsSample:
    time: float
    increases: Counter[str]
    """Of each counter, since the previous sample."""
    values: dict[str, float]


class MetricsLog:
    """Follows a shard's metrics log, across restarts of the shard."""

    def __init__(self, path: Path) -> None:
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
                counters = {name: value for name, value in values.items() if "_total" in name}
                has_restarted = any(counters.get(name, 0) < value for name, value in self._previous.items())
                increases = Counter(counters) - Counter({} if has_restarted else self._previous)
                self._previous = counters
                yield MetricsSample(sample_time, increases, values)


def select_refusal_counts(counters: Counter[str]) -> Counter[str]:
    """Return the refusals among a shard's counters, by code."""
    names = [name for name in counters if name.startswith("refusals_total:") and name != PACING_COUNTER_NAME]
    return Counter({name.partition(":")[2]: counters[name] for name in names})
