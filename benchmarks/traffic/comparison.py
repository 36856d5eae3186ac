"""Pairs each codec's runs with the baseline runs of the same seeds."""

import json
import math
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

from benchmarks.rivals.configurations import RIVALS

BASELINE_CODEC = "none"
MAX_PERPLEXITY_INCREASE = 0.01
MIN_KEPT_LOSS_REDUCTION = 0.98

Record = dict[str, Any]


def read_records(path: Path) -> dict[str, Record]:
    return {record["name"]: record for record in map(json.loads, path.read_text().splitlines())}


def _average_fields(records: list[Record], names: tuple[str, ...]) -> float:
    return fmean(sum(record[name] for name in names) for record in records)


def _average_loss_reduction(records: list[Record]) -> float:
    return fmean(math.log(record["base_perplexity"] / record["perplexity"]) for record in records)


@dataclass(frozen=True)
class Comparison:
    scenario: str
    model: str
    samples: str
    codec: str
    records: list[Record]
    baselines: list[Record]
    """In the seed order of `records`."""

    @property
    def family(self) -> str:
        return RIVALS[self.codec].family if self.codec in RIVALS else self.codec

    @property
    def bytes_per_phone(self) -> float:
        return self.compute_mean("uplink_bytes", "downlink_bytes") / self.compute_mean("phone_count")

    @property
    def traffic_ratio(self) -> float:
        return self.compute_ratio("uplink_bytes", "downlink_bytes")

    @property
    def perplexity_increases(self) -> list[float]:
        pairs = zip(self.records, self.baselines, strict=True)
        return [record["perplexity"] / baseline["perplexity"] - 1 for record, baseline in pairs]

    @property
    def kept_loss_reduction(self) -> float:
        return _average_loss_reduction(self.records) / _average_loss_reduction(self.baselines)

    @property
    def has_equal_accuracy(self) -> bool:
        return (
            fmean(self.perplexity_increases) <= MAX_PERPLEXITY_INCREASE
            and self.kept_loss_reduction >= MIN_KEPT_LOSS_REDUCTION
        )

    def compute_mean(self, *names: str) -> float:
        """Return the sum of the named fields, averaged over the seeds."""
        return _average_fields(self.records, names)

    def compute_ratio(self, *names: str) -> float:
        """Return the baseline's `compute_mean` divided by this codec's."""
        return _average_fields(self.baselines, names) / self.compute_mean(*names)


def pair_records(records: dict[str, Record]) -> list[Comparison]:
    """A record without the baseline of its seed is left out."""
    comparisons: dict[tuple[str, ...], Comparison] = {}
    for name, record in sorted(records.items()):
        scenario, model, samples, codec, seed = name.split("/")
        if baseline := records.get(f"{scenario}/{model}/{samples}/{BASELINE_CODEC}/{seed}"):
            key = (scenario, model, samples, codec)
            comparison = comparisons.setdefault(key, Comparison(*key, [], []))
            comparison.records.append(record)
            comparison.baselines.append(baseline)
    return sorted(comparisons.values(), key=lambda c: (c.scenario, c.model, c.samples, c.traffic_ratio))
