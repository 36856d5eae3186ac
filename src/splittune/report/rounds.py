"""What the report needs from one stream's rounds."""

from collections.abc import Iterable
from dataclasses import dataclass

from splittune.ledger.records import RoundRecord


@dataclass(frozen=True, kw_only=True)
class RoundHistory:
    losses: dict[int, float]
    """By round number."""
    mean_staleness: float


def summarize_rounds(rounds: Iterable[RoundRecord]) -> RoundHistory:
    losses = {}
    staleness_sum = 0.0
    update_count = 0
    for record in rounds:
        staleness_sum += record.mean_staleness * record.update_count
        update_count += record.update_count
        if record.loss is not None:
            losses[record.number] = record.loss
    return RoundHistory(losses=losses, mean_staleness=staleness_sum / max(update_count, 1))
