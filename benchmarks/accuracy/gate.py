"""The accuracy gate: how far compressed runs are from the `none` runs of the same seeds."""

import collections
import math
import statistics
from dataclasses import dataclass
from typing import Any

MAX_PERPLEXITY_CHANGE = 0.01
MIN_KEPT_LOSS_REDUCTION = 0.98
MAX_STANDARD_ERROR = 0.003
MIN_PAIR_COUNT = 3

Record = dict[str, Any]


@dataclass(frozen=True, kw_only=True)
class GateResult:
    perplexity_changes: list[float]
    """Relative, for each pair."""
    kept_loss_reduction: float

    @property
    def mean_change(self) -> float:
        return statistics.mean(self.perplexity_changes)

    @property
    def standard_error(self) -> float:
        pair_count = len(self.perplexity_changes)
        return (
            statistics.stdev(self.perplexity_changes) / math.sqrt(pair_count) if pair_count > 1 else math.inf
        )

    @property
    def is_passed(self) -> bool:
        return (
            len(self.perplexity_changes) >= MIN_PAIR_COUNT
            and self.standard_error <= MAX_STANDARD_ERROR
            and self.mean_change <= MAX_PERPLEXITY_CHANGE
            and self.kept_loss_reduction >= MIN_KEPT_LOSS_REDUCTION
        )


def compare_pairs(pairs: list[tuple[Record, Record]]) -> GateResult:
    """Each pair has a compressed run's record, and then its baseline's."""
    reductions = [
        sum(math.log(pair[0]["base_perplexity"] / pair[side]["perplexity"]) for pair in pairs)
        for side in (0, 1)
    ]
    return GateResult(
        perplexity_changes=[record["perplexity"] / baseline["perplexity"] - 1 for record, baseline in pairs],
        kept_loss_reduction=reductions[0] / reductions[1],
    )


def evaluate_gate(records: list[Record]) -> dict[tuple[str, str, str], GateResult]:
    """Return a result for each model, corpus and case. A case's name ends with its overrides.

    A pair may differ in the overrides of `codec` and `package`, and in no others.
    """

    def get_pair_key(record: Record) -> tuple[object, ...]:
        overrides = {
            item for item in record["overrides"].items() if not item[0].startswith(("codec.", "package."))
        }
        return record["model"], record["corpus"], record["seed"], *sorted(overrides)

    baselines = {get_pair_key(record): record for record in records if record["case"] == "none"}
    pairs = collections.defaultdict(list)
    for record in sorted(records, key=lambda record: record["seed"]):
        if record["case"] != "none" and (baseline := baselines.get(get_pair_key(record))):
            case = " ".join([record["case"], *map("=".join, sorted(record["overrides"].items()))])
            pairs[record["model"], record["corpus"], case].append((record, baseline))
    return {key: compare_pairs(pairs[key]) for key in sorted(pairs)}


def format_gate_table(records: list[Record]) -> str:
    rows = [
        ["Model", "Corpus", "Case", "Changes by seed", "Mean", "Standard error", "Kept", "Gate"],
        ["---"] * 8,
    ]
    for key, result in evaluate_gate(records).items():
        changes = ", ".join(f"{change:+.2%}" for change in result.perplexity_changes)
        figures = (
            f"{result.mean_change:+.2%}",
            f"{result.standard_error:.2%}",
            f"{result.kept_loss_reduction:.1%}",
        )
        rows.append([*key, changes, *figures, "passed" if result.is_passed else "not passed"])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)
