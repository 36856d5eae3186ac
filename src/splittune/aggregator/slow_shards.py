"""Finds the shards that are so much slower than their peers that they must get no steps. No I/O."""

import statistics
from collections.abc import Container, Mapping

from splittune.protocol.aggregation import RunReport

EXCLUSION_RATIO = 5.0
READMISSION_RATIO = 2.5
"""It is lower because the peers slow down when they take over the phones."""
MAX_THROUGHPUT_RATIO = 0.5
"""Passes are also slow on a shard that divides its cores among many workers. That one stays."""


def select_slow_shards(reports: Mapping[str, RunReport], excluded_ids: Container[str]) -> set[str]:
    """`reports` are one run's, from the shards that do not drain. The result has at most half of them."""
    measured = {shard_id: report for shard_id, report in reports.items() if report.token_seconds}
    if not measured:
        return set()
    median_seconds = statistics.median_low(report.token_seconds for report in measured.values())
    rates = {shard_id: report.worker_count / report.token_seconds for shard_id, report in measured.items()}
    max_rate = MAX_THROUGHPUT_RATIO * statistics.median_high(rates.values())
    return {
        shard_id
        for shard_id, report in measured.items()
        if rates[shard_id] < max_rate
        and report.token_seconds
        > median_seconds * (READMISSION_RATIO if shard_id in excluded_ids else EXCLUSION_RATIO)
    }
