"""Which steps a session has left, their order and their indexes. No I/O."""

import heapq
import random
from typing import NamedTuple

from splittune.phone.state.run import PhoneRun
from splittune.protocol.messages import ListedStep, VersionStamp


class Step(NamedTuple):
    step_index: int
    epoch_index: int
    batch_id: bytes
    token_count: int
    is_replay: bool = False
    """The step is saved, and is repeated only for its cut gradient (journal/phone-updates.md)."""


class StepPlan:
    """Hands out each batch's next epoch, lowest epochs first, and never two steps of one batch at once."""

    def __init__(self, run: PhoneRun, seed: int) -> None:
        self.start_times: dict[tuple[bytes, int], float] = {}
        """Of each unsaved step's first attempt, by batch ID and epoch index."""
        self._run = run
        self._epoch_count = run.record.epoch_count
        batches = run.list_planned_batches()
        self._epoch_limits = dict.fromkeys(batches, self._epoch_count)
        self._is_cancelled = False
        token_count = sum(batch.token_count for batch in batches.values())
        self._order_seeds = {key: f"{seed} {token_count} {index}" for index, key in enumerate(batches)}
        self._step_indexes: dict[bytes, int] = {}
        """Of the steps that were handed out and are not saved. A retry keeps its index."""
        self._queue: list[tuple[int, float, bytes]] = []

    @property
    def remaining_token_count(self) -> int:
        return 0 if self._is_cancelled else self._run.remaining_token_count

    @property
    def planned_token_count(self) -> int:
        return self._run.record.saved_token_count + self.remaining_token_count

    @property
    def next_batch_id(self) -> bytes | None:
        """That of the step that `take_steps` returns first."""
        return self._queue[0][-1] if self._queue else None

    def limit_epochs(self, max_epochs: int) -> None:
        """Plan `max_epochs` epochs of each cohort, of which a partly saved one is the first."""
        batches = self._run.list_planned_batches()
        cohort_epochs: dict[int, int] = {}
        for batch in batches.values():
            lowest_epoch = cohort_epochs.get(batch.cohort_index, self._epoch_count)
            cohort_epochs[batch.cohort_index] = min(lowest_epoch, batch.saved_epoch_count)
        for batch_id, batch in batches.items():
            self._epoch_limits[batch_id] = min(
                cohort_epochs[batch.cohort_index] + max_epochs, self._epoch_count
            )

    def spread_epochs(self, interval_seconds: float, now: float) -> None:
        """Plan one epoch of each batch whose last one is `interval_seconds` old, and none of the others."""
        for batch_id, batch in self._run.list_planned_batches().items() if interval_seconds else ():
            # A clock that was set back must not stop a batch until it has caught up.
            is_due = abs(now - batch.saved_time) >= interval_seconds or not batch.saved_epoch_count
            self._epoch_limits[batch_id] = min(self._epoch_limits[batch_id], batch.saved_epoch_count + is_due)

    def cancel_unsaved_steps(self) -> None:
        self._is_cancelled = True

    def rebuild_queue(self) -> None:
        """Call while no step is handed out."""
        self._queue.clear()
        for batch_id in () if self._is_cancelled else self._run.list_planned_batches():
            self.release_batch(batch_id)

    def take_steps(self, max_count: int) -> list[Step]:
        """Each step's batch must be passed to `release_batch` when it ends, whether it is saved or not."""
        steps: list[Step] = []
        while self._queue and len(steps) < max_count:
            epoch_index, _, batch_id = heapq.heappop(self._queue)
            batch = self._run.batches[batch_id]
            if batch.replay_step_index is not None:
                steps.append(
                    Step(batch.replay_step_index, epoch_index, batch_id, batch.token_count, is_replay=True)
                )
                continue
            unused_index = max([self._run.progress.next_step_index - 1, *self._step_indexes.values()]) + 1
            index = self._step_indexes.setdefault(batch_id, unused_index)
            steps.append(Step(index, epoch_index, batch_id, batch.token_count))
        return steps

    def release_batch(self, batch_id: bytes) -> None:
        epoch_index = self._run.batches[batch_id].saved_epoch_count
        if self._run.batches[batch_id].replay_step_index is not None:
            heapq.heappush(self._queue, (epoch_index - 1, -1.0, batch_id))
        elif epoch_index < self._epoch_limits[batch_id]:
            sort_key = random.Random(f"{self._order_seeds[batch_id]} {epoch_index}").random()
            heapq.heappush(self._queue, (epoch_index, sort_key, batch_id))

    def record_saved_step(self, step: ListedStep, shard_version: VersionStamp | None = None) -> None:
        """Idempotent. The batch may be one that the phone has deleted."""
        if step.epoch_index >= self._run.batches[step.batch_id].saved_epoch_count:
            self._step_indexes.pop(step.batch_id, None)
        # An attempt from before a restart may have taken an index that this session gave to another batch.
        self._step_indexes = {
            key: item for key, item in self._step_indexes.items() if item != step.receipt.step_index
        }
        self._run.record_saved_step(step, shard_version, self._step_indexes.values())
