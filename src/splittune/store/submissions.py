"""What a shard submits for a group commit: its updates' keys and counts, and one sum for each stream."""

import dataclasses
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec
import numpy as np

from splittune.errors import FrameError, RefusalCode
from splittune.store import schema
from splittune.store.column_types import decode_compact_vector, encode_compact_vector
from splittune.store.records import PhoneUpdate, ShardUpdate, Stream
from splittune.store.sketch import SKETCH_SIZE, compute_sketch
from splittune.store.update_rules import AnyUpdate, Outcome, is_storable
from splittune.training.differential_privacy import compute_clip_weight

UpdateType = TypeVar("UpdateType")

_NO_GRADIENT = np.zeros(0, np.float32)


class RunConstants(NamedTuple):
    """What the sums of a run depend on."""

    run_id: bytes
    value_counts: Mapping[Stream, int]
    clip_norm: float | None
    """Set with differential privacy."""

    def rounds_sums(self, stream: Stream) -> bool:
        """Rounding to 16 bits would let one update change a sum by more than its own norm."""
        return self.value_counts[stream] >= schema.LARGE_STREAM_VALUE_COUNT and self.clip_norm is None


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


def submit_updates(
    run: RunConstants, shard_id: str, updates: Sequence[AnyUpdate], submit: Submit
) -> list[Outcome]:
    """Return a receipt or a refusal for each update. A duplicate always gets the original receipt."""
    pending = {
        index: _clip_update(update, run.clip_norm)
        for stream in Stream
        for index, update in enumerate(updates)
        if update.stream is stream and is_storable(update, run.value_counts[stream])
    }
    outcomes: list[Outcome] = [RefusalCode.MALFORMED] * len(updates)
    indices = list(pending)
    while indices:
        submission = build_submission(run, shard_id, [pending[index] for index in indices])
        for index, outcome in zip(indices, submit(submission), strict=True):
            if outcome is not None:
                outcomes[index] = outcome
                del pending[index]
        # If none has an outcome, two of the updates conflict with each other. A single one always has.
        has_conflict = all(index in pending for index in indices)
        indices = indices[: len(indices) // 2] if has_conflict else list(pending)
    return outcomes


def build_submission(run: RunConstants, shard_id: str, updates: Sequence[AnyUpdate]) -> Submission:
    sums: dict[Stream, StreamSum[Any]] = {}
    for stream in {update.stream for update in updates}:
        members = [update for update in updates if update.stream is stream]
        sketches = []
        exact_sum = np.zeros(run.value_counts[stream], np.float32)
        for update in members:
            sketches.append(update.weight * compute_sketch(update.gradient, run.run_id))
            exact_sum += update.gradient if update.weight == 1 else update.weight * update.gradient
        keys = [dataclasses.replace(update, gradient=_NO_GRADIENT) for update in members]
        sums[stream] = StreamSum(keys, sketches, *_encode_sum(run, stream, exact_sum))
    return Submission(shard_id, sums.get(Stream.SHARD), sums.get(Stream.PHONE))


def require_valid_submission(run: RunConstants, submission: Submission) -> None:
    """Raise FrameError for sizes that would fail the transaction, and with it other shards' submissions."""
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
