"""The recording of acknowledged steps in a phone's history, progress and plan."""

import time
from collections.abc import Callable

from splittune.phone.context import SessionContext
from splittune.phone.history import ReceiptEvent
from splittune.phone.state.records import UncoveredStep
from splittune.phone.step.plan import Step, StepPlan
from splittune.protocol.messages import ListedStep, Receipt, VersionStamp


class ReceiptRecorder:
    def __init__(self, context: SessionContext, plan: StepPlan, on_receipt: Callable[[bool], None]) -> None:
        """`on_receipt` gets whether the step was a replay."""
        self._context = context
        self._plan = plan
        self._on_receipt = on_receipt
        self._start_times: dict[tuple[bytes, int], float] = {}
        """Of each unsaved step's first attempt, by batch ID and epoch index."""

    def start_timer(self, step: Step, start_time: float) -> None:
        if not step.is_replay:
            self._start_times.setdefault((step.batch_id, step.epoch_index), start_time)

    def cancel_timer(self, step: Step) -> None:
        self._start_times.pop((step.batch_id, step.epoch_index), None)

    def record_receipt(self, step: Step, receipt: Receipt, shard_version: VersionStamp | None) -> None:
        progress = self._context.state.progress
        highest = progress.highest_shard_version
        if shard_version is not None and (highest is None or shard_version.number > highest.number):
            progress.highest_shard_version = shard_version
        if step.is_replay:
            progress.replayed_step_count += 1
            self._on_receipt(True)
            return
        progress.last_receipt = receipt
        self._plan.record_uncovered_step(step.index, step.build_record())
        # The step is still unconfirmed in this write, so `join` lists it if a kill precedes its event.
        self._context.state.write_progress()
        self._record_step(receipt, step.batch_id, step.epoch_index, shard_version)

    def record_listed_step(self, step: ListedStep) -> None:
        """Record a step that `join` listed. The caller writes the progress."""
        progress = self._context.state.progress
        index = step.receipt.step_index
        is_new = step.epoch_index >= progress.saved_epoch_counts.get(step.batch_id, 0)
        if is_new:
            progress.last_receipt = step.receipt
        if step.has_phone_update:
            self._context.references.drop_references(self._plan.drop_uncovered_steps([index]))
        elif step.token_count and (is_new or index in progress.uncovered_steps):
            self._plan.record_uncovered_step(
                index,
                UncoveredStep(
                    batch_id=step.batch_id,
                    epoch_index=step.epoch_index,
                    token_count=step.token_count,
                    is_listed=True,
                ),
            )
        self._record_step(step.receipt, step.batch_id, step.epoch_index, None)

    def _record_step(
        self, receipt: Receipt, batch_id: bytes, epoch_index: int, shard_version: VersionStamp | None
    ) -> None:
        self._plan.record_saved_step(receipt.step_index, batch_id, epoch_index)
        start_time = self._start_times.pop((batch_id, epoch_index), None)
        if start_time is None:
            return
        self._context.history.record_event(
            ReceiptEvent(
                step_index=receipt.step_index,
                attempt_id=receipt.attempt_id.hex(),
                latency_seconds=round(time.monotonic() - start_time, 4),
                shard_version_number=shard_version.number if shard_version else None,
                shard_version_digest=shard_version.digest.hex() if shard_version else None,
            )
        )
        self._on_receipt(False)
