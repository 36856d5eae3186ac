"""Measures a simulation's progress."""

import dataclasses
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from splittune.evaluation.results import FederatedResults
from splittune.ledger.records import RunStatus
from splittune.model.spec import ModelSpec
from splittune.monitoring import METRICS_FILE_NAME
from splittune.phone.observer import TrainingProgress
from splittune.report.records import PACING_COUNTER_NAME, MetricsLog, select_refusal_counts
from splittune.report.traffic import count_uncompressed_payloads

RATE_WINDOW_SECONDS = 60.0
MIN_RATE_SECONDS = 2.0


class ProgressTracker:
    """Combines the ledger's status with the metrics logs under `shards_directory`."""

    def __init__(
        self,
        shards_directory: Path,
        spec: ModelSpec,
        *,
        phone_count: int,
        download_bytes: int,
        planned_token_count: int,
        run_id: bytes | None = None,
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        """`download_bytes` is one phone's. `planned_token_count` may be an estimate."""
        self._download_bytes = download_bytes
        self._shards_directory = shards_directory
        self._spec = spec
        self._run_id = run_id
        self._phone_count = phone_count
        self._planned_token_count = planned_token_count
        self._clock = clock
        self._logs: dict[Path, MetricsLog] = {}
        self._counters = Counter[str]()
        self._loss: float | None = None
        self._token_counts: deque[tuple[float, int]] = deque()

    def measure_progress(
        self, status: RunStatus, active_phone_count: int, federated: FederatedResults
    ) -> TrainingProgress:
        self._read_metrics()
        if status.recent_loss is not None:
            self._loss = status.recent_loss
        counters = self._counters
        rate = self._measure_rate(status.token_count)
        uncompressed = count_uncompressed_payloads(
            self._spec, counters["acknowledged_rows_total"], counters["acknowledged_steps_total"]
        )
        planned_token_count = max(status.progress.reported_token_count, status.token_count)
        if status.phone_count < self._phone_count or not planned_token_count:
            planned_token_count = max(planned_token_count, self._planned_token_count)
        return TrainingProgress(
            phone_count=self._phone_count,
            enrolled_phone_count=status.phone_count,
            active_phone_count=active_phone_count,
            round_count=status.version_number,
            token_count=status.token_count,
            planned_token_count=planned_token_count,
            loss=self._loss,
            is_loss_current=status.recent_loss is not None,
            body_bytes=counters["uplink_body_bytes_total"] + counters["downlink_body_bytes_total"],
            uncompressed_bytes=sum(uncompressed.values()),
            download_bytes=self._download_bytes * status.phone_count,
            refusal_counts=select_refusal_counts(counters),
            paced_step_count=counters[PACING_COUNTER_NAME],
            federated=federated,
            tokens_per_second=rate,
            remaining_seconds=(planned_token_count - status.token_count) / rate if rate else None,
        )

    def _read_metrics(self) -> None:
        for path in self._shards_directory.glob(f"*/{METRICS_FILE_NAME}"):
            for sample in self._logs.setdefault(path, MetricsLog(path, self._run_id)).read_new_samples():
                self._counters += sample.increases

    def _measure_rate(self, token_count: int) -> float | None:
        now = self._clock()
        samples = self._token_counts
        if samples and samples[0][1] == token_count:
            # Nothing was acknowledged in the whole window, as while the processes start.
            samples.clear()
        samples.append((now, token_count))
        while now - samples[0][0] > RATE_WINDOW_SECONDS:
            samples.popleft()
        start_time, start_count = samples[0]
        return (
            (token_count - start_count) / (now - start_time) if now - start_time >= MIN_RATE_SECONDS else None
        )


def add_progress(items: Sequence[TrainingProgress]) -> TrainingProgress:
    if len(items) == 1:
        return items[0]
    names = ["phone_count", "enrolled_phone_count", "active_phone_count", "round_count", "token_count"]
    names += ["planned_token_count", "paced_step_count", "body_bytes", "uncompressed_bytes", "download_bytes"]
    sums: dict[str, Any] = {name: sum(getattr(item, name) for item in items) for name in names}
    rate = sum(item.tokens_per_second or 0.0 for item in items)
    losses = [item.loss for item in items if item.loss is not None]
    return dataclasses.replace(
        items[0],
        **sums,
        loss=sum(losses) / len(losses) if losses else None,
        refusal_counts=sum((Counter(item.refusal_counts) for item in items), Counter()),
        federated=FederatedResults(),
        tokens_per_second=rate or None,
        remaining_seconds=(sums["planned_token_count"] - sums["token_count"]) / rate if rate else None,
    )
