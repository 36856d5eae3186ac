"""Which steps a phone has left, their order and their indexes. No I/O."""

import functools
import heapq
import random
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from splittune.phone.data.batches import Sample
from splittune.phone.data.dataset import StoredBatch
from splittune.phone.state.records import Progress, UncoveredStep

_REPLAY_PRIORITY = -1


@dataclass(frozen=True, kw_only=True)
class PlannedBatch:
    stored: StoredBatch
    samples: list[Sample]

    @functools.cached_property
    def token_count(self) -> int:
        return sum(len(sample) - 1 for sample in self.samples)


@dataclass(frozen=True, kw_only=True)
class Step:
    index: int
    epoch_index: int
    batch: PlannedBatch
    is_replay: bool = False
    """The step is saved, and runs again only to compute the gradient for its phone update."""

    @property
    def batch_id(self) -> bytes:
        return self.batch.stored.batch_id

    def build_record(self) -> UncoveredStep:
        return UncoveredStep(
            batch_id=self.batch_id, epoch_index=self.epoch_index, token_count=self.batch.token_count
        )


class StepPlan:
    """Hands out each batch's next epoch, lowest epochs first, and never two steps of one batch at once.

    Replays precede all other steps, except with `progress.defers_replays`. It maintains the step and token
    counts in `progress`.
    """

    def __init__(
        self, batches: Sequence[PlannedBatch], progress: Progress, epoch_count: int, seed: int
    ) -> None:
        self.batches = {batch.stored.batch_id: batch for batch in batches}
        self._progress = progress
        self._epoch_count = epoch_count
        self._epoch_limits = dict.fromkeys(self.batches, epoch_count)
        token_count = sum(batch.token_count for batch in batches)
        self._order_seeds = {
            batch_id: f"{seed} {token_count} {index}" for index, batch_id in enumerate(self.batches)
        }
        self._step_indexes: dict[bytes, int] = {}
        """Of the steps that were handed out and are not saved. A retry keeps its index."""
        self._summed_indexes: set[int] = set()
        """Of the uncovered steps whose gradients the session holds."""
        self._replayed_indexes: set[int] = set()
        self._queue: list[tuple[int, float, bytes]] = []
        """An epoch index and a sort key, or a replay's priority and step index; then the batch ID."""
        self.drop_uncovered_steps(
            [index for index, step in progress.uncovered_steps.items() if step.batch_id not in self.batches]
        )
        progress.defers_replays = bool(progress.uncovered_steps) and (
            progress.defers_replays or progress.exceeded_budget is not None
        )
        self.remaining_token_count = sum(
            batch.token_count * self._count_remaining_epochs(batch_id)
            for batch_id, batch in self.batches.items()
        )
        self.rebuild_queue()

    @property
    def remaining_step_count(self) -> int:
        return sum(map(self._count_remaining_epochs, self.batches))

    @property
    def planned_token_count(self) -> int:
        return self._progress.saved_token_count + self.remaining_token_count

    @property
    def fraction_done(self) -> float:
        return (
            self._progress.saved_token_count / self.planned_token_count if self.remaining_token_count else 1.0
        )

    @property
    def has_startable_step(self) -> bool:
        return bool(self._queue)

    @property
    def replay_indexes(self) -> list[int]:
        """Of the uncovered steps whose gradients were lost."""
        return sorted(self._progress.uncovered_steps.keys() - self._summed_indexes)

    @property
    def next_samples(self) -> list[Sample]:
        """Those of the step that `take_steps` returns first, if any."""
        return self.batches[self._queue[0][-1]].samples if self._queue else []

    def limit_epochs(self, max_epochs: int) -> None:
        """Plan `max_epochs` epochs of each cohort, of which a partly saved one is the first."""
        cohort_epochs: dict[int, int] = {}
        for batch_id, batch in self.batches.items():
            lowest_epoch = cohort_epochs.get(batch.stored.cohort_index, self._epoch_count)
            cohort_epochs[batch.stored.cohort_index] = min(lowest_epoch, self._get_next_epoch(batch_id))
        for batch_id, batch in self.batches.items():
            end_epoch = cohort_epochs[batch.stored.cohort_index] + max_epochs
            self._epoch_limits[batch_id] = min(end_epoch, self._epoch_count)

    def cancel_unsaved_steps(self) -> None:
        """Hand out only replays from now on."""
        self._epoch_limits = dict.fromkeys(self.batches, 0)
        self.remaining_token_count = 0

    def rebuild_queue(self) -> None:
        """Call while no step is handed out, after `limit_epochs` or `record_saved_step`."""
        self._queue.clear()
        replay_indexes = self._index_replays()
        for batch_id in self.batches:
            self._enqueue_batch(batch_id, replay_indexes.get(batch_id))

    def take_steps(self, max_count: int) -> list[Step]:
        """Each step must be passed to `release_step` when it ends, whether it is saved or not."""
        steps: list[Step] = []
        while self._queue and len(steps) < max_count:
            epoch_index, sort_key, batch_id = heapq.heappop(self._queue)
            if epoch_index in (_REPLAY_PRIORITY, self._epoch_count):
                steps += self._take_replay(int(sort_key), batch_id)
                continue
            unused_index = max(
                self._progress.next_step_index, max(self._step_indexes.values(), default=-1) + 1
            )
            index = self._step_indexes.setdefault(batch_id, unused_index)
            steps.append(Step(index=index, epoch_index=epoch_index, batch=self.batches[batch_id]))
        return steps

    def release_step(self, step: Step) -> None:
        self._enqueue_batch(step.batch_id, self._index_replays().get(step.batch_id))

    def record_uncovered_step(self, step_index: int, step: UncoveredStep) -> None:
        if step.batch_id in self.batches:
            is_listed = step.is_listed and step_index not in self._summed_indexes
            self._progress.uncovered_steps[step_index] = replace(step, is_listed=is_listed)

    def record_summed_step(self, step: Step) -> int:
        """Call once the session holds the gradient of `step`. Return the step's token count in the ledger."""
        self._summed_indexes.add(step.index)
        if step.is_replay:
            self._replayed_indexes.add(step.index)
        record = self._progress.uncovered_steps.get(step.index) or step.build_record()
        self._progress.uncovered_steps[step.index] = replace(record, is_listed=False)
        return record.token_count

    def record_discarded_gradients(self, step_indexes: Iterable[int]) -> None:
        """Make the steps of a refused update due again. A session replays a step at most once."""
        indexes = set(step_indexes)
        self._summed_indexes -= indexes
        self.drop_uncovered_steps(indexes & self._replayed_indexes)

    def drop_uncovered_steps(self, step_indexes: Iterable[int]) -> set[bytes]:
        """Call for steps that have their phone update, or that need none.

        Return the IDs of their batches that have neither an epoch nor an uncovered step left.
        """
        batch_ids = set()
        for index in step_indexes:
            if step := self._progress.uncovered_steps.pop(index, None):
                batch_ids.add(step.batch_id)
            self._summed_indexes.discard(index)
        batch_ids -= {step.batch_id for step in self._progress.uncovered_steps.values()}
        return {batch_id for batch_id in batch_ids if not self._count_remaining_epochs(batch_id)}

    def record_saved_step(self, step_index: int, batch_id: bytes, epoch_index: int) -> None:
        """Idempotent. The batch may be one that the phone has deleted."""
        progress = self._progress
        new_epoch_count = epoch_index + 1 - self._get_next_epoch(batch_id)
        if new_epoch_count > 0:
            progress.saved_epoch_counts[batch_id] = epoch_index + 1
            self._step_indexes.pop(batch_id, None)
            if batch := self.batches.get(batch_id):
                progress.saved_token_count += new_epoch_count * batch.token_count
                remaining_token_count = self.remaining_token_count - new_epoch_count * batch.token_count
                self.remaining_token_count = max(remaining_token_count, 0)
        # An attempt from before a restart may have taken an index that this session gave to another batch.
        self._step_indexes = {key: index for key, index in self._step_indexes.items() if index != step_index}
        progress.next_step_index = max(progress.next_step_index, step_index + 1)
        progress.first_unconfirmed_index = min([progress.next_step_index, *self._step_indexes.values()])

    def _get_next_epoch(self, batch_id: bytes) -> int:
        return self._progress.saved_epoch_counts.get(batch_id, 0)

    def _count_remaining_epochs(self, batch_id: bytes) -> int:
        return self._epoch_count - self._get_next_epoch(batch_id)

    def _index_replays(self) -> dict[bytes, int]:
        """Return the step index of each batch's first replay."""
        uncovered_steps = self._progress.uncovered_steps
        return {uncovered_steps[index].batch_id: index for index in reversed(self.replay_indexes)}

    def _take_replay(self, step_index: int, batch_id: bytes) -> list[Step]:
        """Return no step if the replay was dropped while it was queued."""
        uncovered = self._progress.uncovered_steps.get(step_index)
        if uncovered is None:
            self._enqueue_batch(batch_id, self._index_replays().get(batch_id))
            return []
        batch = self.batches[batch_id]
        return [Step(index=step_index, epoch_index=uncovered.epoch_index, batch=batch, is_replay=True)]

    def _enqueue_batch(self, batch_id: bytes, replay_index: int | None) -> None:
        epoch_index = self._get_next_epoch(batch_id)
        if replay_index is not None:
            is_deferred = self._progress.defers_replays and epoch_index == self._epoch_count
            priority = self._epoch_count if is_deferred else _REPLAY_PRIORITY
            heapq.heappush(self._queue, (priority, replay_index, batch_id))
        elif epoch_index < self._epoch_limits[batch_id]:
            sort_key = random.Random(f"{self._order_seeds[batch_id]} {epoch_index}").random()
            heapq.heappush(self._queue, (epoch_index, sort_key, batch_id))
