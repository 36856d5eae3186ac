"""What a shard submits for a group commit: its updates' keys and counts, and one sum for each stream."""

import dataclasses
from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec
import numpy as np

from splittune.config.store import StoreSettings
from splittune.errors import FrameError, RefusalCode
from splittune.ledger.history import MAX_ATTEMPT_ID_BYTES, MAX_BATCH_ID_BYTES
from splittune.ledger.records import AnyUpdate, Outcome, PhoneUpdate, ShardUpdate, Stream
from splittune.ledger.sketch import SKETCH_SIZE, compute_sketch
from splittune.ledger.vectors import LARGE_STREAM_VALUE_COUNT, decode_compact_vector, encode_compact_vector
from splittune.training.differential_privacy import compute_clip_weight

UpdateType = TypeVar("UpdateType")

MAX_INTEGER = 2**31 - 1
MAX_MAGNITUDE = 1e18
"""Larger gradient values could overflow float32 when they are summed or squared."""

_NO_GRADIENT = np.zeros(0, np.float32)


class RunConstants(NamedTuple):
    """What the sums of a run depend on."""

    run_id: bytes
    value_counts: Mapping[Stream, int]
    clip_norm: float | None
    """Set with differential privacy."""

    def rounds_sums(self, stream: Stream) -> bool:
        """Rounding to 16 bits would let one update change a sum by more than its own norm."""
        return self.value_counts[stream] >= LARGE_STREAM_VALUE_COUNT and self.clip_norm is None


class StreamSum(msgspec.Struct, Generic[UpdateType], frozen=True):
    """Updates of one stream, without their gradients, and the weighted sum of those gradients."""

    updates: list[UpdateType]
    sketches: list[np.ndarray]
    """The sketch of each update's weighted gradient."""
    gradient_sum: bytes
    """The result of `encode_compact_vector`."""
    rounding_sketch: np.ndarray
    """The sketch of `gradient_sum` minus the exact sum."""


class Submission(msgspec.Struct, frozen=True):
    """The ledger saves all of these updates or none, because it cannot take a sum apart."""

    run_id: bytes
    shard_id: str
    shard_sum: StreamSum[ShardUpdate] | None
    phone_sum: StreamSum[PhoneUpdate] | None

    @property
    def sums(self) -> dict[Stream, StreamSum[Any]]:
        sums: dict[Stream, Any] = {Stream.SHARD: self.shard_sum, Stream.PHONE: self.phone_sum}
        return {stream: total for stream, total in sums.items() if total is not None}

    @property
    def updates(self) -> list[AnyUpdate]:
        return [update for total in self.sums.values() for update in total.updates]


Submit = Callable[[Submission], Sequence[Outcome | None]]
"""Returns the outcome of each of `Submission.updates`, or None for one that must be submitted again."""


def has_valid_fields(update: AnyUpdate) -> bool:
    """Return whether the values other than the gradient are consistent, and fit a phone's history."""
    if isinstance(update, ShardUpdate):
        indices: tuple[int, ...] = (update.step_index, update.epoch_index)
        is_consistent = (
            0 < update.sample_count <= update.token_count
            and len(update.batch_id) <= MAX_BATCH_ID_BYTES
            and abs(update.loss_sum or 0.0) < MAX_MAGNITUDE
        )
    else:
        indices = update.step_indices
        is_consistent = 0 < len(indices) == len(set(indices))
    return (
        is_consistent
        and all(0 <= index <= MAX_INTEGER for index in (*indices, update.version_number))
        and len(update.attempt_id) <= MAX_ATTEMPT_ID_BYTES
        and 0 < update.token_count <= MAX_INTEGER
        and 0 <= update.weight <= 1
    )


def is_storable(update: AnyUpdate, value_count: int) -> bool:
    """Return whether the update has valid fields, and a gradient that cannot make a sum overflow."""
    return (
        has_valid_fields(update)
        and update.gradient.shape == (value_count,)
        and bool(-MAX_MAGNITUDE < update.gradient.min() <= update.gradient.max() < MAX_MAGNITUDE)
    )


class UpdateGroup(list[AnyUpdate]):
    """Updates, with the running sum of each stream's storable ones."""

    def __init__(self, run: RunConstants, updates: Iterable[AnyUpdate] = ()) -> None:
        self.summed_indices: dict[Stream, list[int]] = {stream: [] for stream in Stream}
        self._run = run
        self._keys: dict[int, AnyUpdate] = {}
        self._sketches: dict[int, np.ndarray] = {}
        self._exact_sums: dict[Stream, np.ndarray] = {}
        self.add_updates(updates)

    def add_updates(self, updates: Iterable[AnyUpdate]) -> None:
        for update in updates:
            if is_storable(update, self._run.value_counts[update.stream]):
                self._add_to_sum(len(self), _clip_update(update, self._run.clip_norm))
            self.append(update)

    def build_submission(self, shard_id: str) -> Submission:
        sums: dict[Stream, StreamSum[Any]] = {}
        for stream, exact_sum in self._exact_sums.items():
            indices = self.summed_indices[stream]
            keys = [self._keys[index] for index in indices]
            sketches = [self._sketches[index] for index in indices]
            sums[stream] = StreamSum(keys, sketches, *_encode_sum(self._run, stream, exact_sum))
        return Submission(self._run.run_id, shard_id, sums.get(Stream.SHARD), sums.get(Stream.PHONE))

    def _add_to_sum(self, index: int, update: AnyUpdate) -> None:
        stream, gradient = update.stream, update.gradient
        self.summed_indices[stream].append(index)
        self._keys[index] = dataclasses.replace(update, gradient=_NO_GRADIENT)
        self._sketches[index] = update.weight * compute_sketch(gradient, self._run.run_id)
        if stream not in self._exact_sums:
            self._exact_sums[stream] = np.zeros(gradient.size, np.float32)
        self._exact_sums[stream] += gradient if update.weight == 1 else update.weight * gradient


def submit_updates(
    run: RunConstants, shard_id: str, updates: Sequence[AnyUpdate], submit: Submit
) -> list[Outcome]:
    """Do `plan_submissions` with a blocking `submit`."""
    plan = plan_submissions(run, shard_id, updates)
    try:
        submission = next(plan)
        while True:
            submission = plan.send(submit(submission))
    except StopIteration as stop:
        return stop.value


def plan_submissions(
    run: RunConstants, shard_id: str, updates: Sequence[AnyUpdate]
) -> Generator[Submission, Sequence[Outcome | None], list[Outcome]]:
    """Yield submissions, and take the result of a `Submit` function for each.

    Return a receipt or a refusal for each update. A duplicate always gets the original receipt.
    """
    group = updates if isinstance(updates, UpdateGroup) else UpdateGroup(run, updates)
    indices = pending = [index for stream in Stream for index in group.summed_indices[stream]]
    outcomes: dict[int, Outcome] = {}
    while indices:
        replies = zip(indices, (yield group.build_submission(shard_id)), strict=True)
        new_outcomes = {index: outcome for index, outcome in replies if outcome is not None}
        outcomes |= new_outcomes
        pending = [index for index in pending if index not in outcomes]
        # If none has an outcome, two of the updates conflict with each other. A single one always has.
        indices = pending if new_outcomes else indices[: len(indices) // 2]
        group = UpdateGroup(run, [updates[index] for index in indices])
    return [outcomes.get(index, RefusalCode.MALFORMED) for index in range(len(updates))]


def compute_commit_interval(settings: StoreSettings, byte_count: int, writer_count: int) -> float:
    """Return the seconds after a commit of `byte_count` by one of `writer_count` aggregators."""
    return writer_count * byte_count / settings.write_budget_bytes_per_second


def require_valid_submission(run: RunConstants, submission: Submission) -> None:
    """Raise FrameError for sizes that would fail the group commit, and with it other shards' submissions."""
    for stream, total in submission.sums.items():
        item_bytes = 2 if run.rounds_sums(stream) else 4
        if (
            total.gradient_sum[run.value_counts[stream] * item_bytes :] != bytes([item_bytes])
            or not 0 < len(total.updates) == len(total.sketches)
            or any(sketch.size != SKETCH_SIZE for sketch in (total.rounding_sketch, *total.sketches))
        ):
            raise FrameError(
                f"the {stream} sum of shard {submission.shard_id} does not have this run's sizes"
            )


def combine_sums(run: RunConstants, stream: Stream, sums: Sequence[StreamSum[Any]]) -> StreamSum[Any]:
    if len(sums) == 1:
        return sums[0]
    exact_sum = decode_compact_vector(sums[0].gradient_sum)
    for total in sums[1:]:
        exact_sum += decode_compact_vector(total.gradient_sum)
    gradient_sum, rounding_sketch = _encode_sum(run, stream, exact_sum)
    return StreamSum(
        [update for total in sums for update in total.updates],
        [sketch for total in sums for sketch in total.sketches],
        gradient_sum,
        rounding_sketch + sum(total.rounding_sketch for total in sums),
    )


def _encode_sum(run: RunConstants, stream: Stream, exact_sum: np.ndarray) -> tuple[bytes, np.ndarray]:
    """Return the sum as it is stored, and the sketch of its rounding error."""
    encoded = encode_compact_vector(exact_sum, is_rounded=run.rounds_sums(stream))
    if not run.rounds_sums(stream):
        return encoded, np.zeros(SKETCH_SIZE, np.float32)
    return encoded, compute_sketch(decode_compact_vector(encoded) - exact_sum, run.run_id)


def _clip_update(update: AnyUpdate, clip_norm: float | None) -> AnyUpdate:
    """With differential privacy, replace the shard's weight, which depends on other phones' updates."""
    if clip_norm is None:
        return update
    weight = compute_clip_weight(update.gradient, update.token_count, clip_norm)
    return dataclasses.replace(update, weight=weight)
