"""What a shard submits for a group commit: its updates' keys and counts, and one sum for each stream."""

from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from splittune.config.store import StoreSettings
from splittune.errors import FrameError, RefusalCode
from splittune.ledger.events import UpdateRow
from splittune.ledger.history import MAX_ATTEMPT_ID_BYTES, MAX_BATCH_ID_BYTES
from splittune.ledger.records import AnyUpdate, Outcome, ShardUpdate, Stream
from splittune.ledger.sketch import SKETCH_SIZE, compute_sketch
from splittune.ledger.vectors import (
    LARGE_STREAM_VALUE_COUNT,
    decode_compact_vector,
    encode_compact_vector,
    encode_vector,
)
from splittune.training.differential_privacy import compute_clip_weight

MAX_INTEGER = 2**31 - 1
MAX_MAGNITUDE = 1e18
"""Larger gradient values could overflow float32 when they are summed or squared."""
_SKETCH_BYTES = 4 * SKETCH_SIZE


class RunConstants(NamedTuple):
    """What the sums of a run depend on."""

    run_id: bytes
    value_counts: Mapping[Stream, int]
    clip_norm: float | None
    """Set with differential privacy."""

    def rounds_sums(self, stream: Stream) -> bool:
        """Rounding to 16 bits would let one update change a sum by more than its own norm."""
        return self.value_counts[stream] >= LARGE_STREAM_VALUE_COUNT and self.clip_norm is None


class SubmittedUpdate(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The shard builds the row, so that the leader only checks it. The rest is as in `ShardUpdate`."""

    row: UpdateRow
    """The leader sets the `sample_count` of a phone update."""
    loss_sum: float | None = None
    held_receipt: tuple[int, bytes] | None = None
    lease_number: int | None = None
    checkpoint: bytes = b""


class StreamSum(msgspec.Struct, array_like=True, frozen=True):
    """Updates of one stream, without their gradients, and the weighted sum of those gradients."""

    updates: list[SubmittedUpdate]
    gradient_sum: bytes
    """The result of `encode_compact_vector`."""
    rounding_sketch: np.ndarray
    """The sketch of `gradient_sum` minus the exact sum."""


class Submission(msgspec.Struct, frozen=True):
    """The ledger saves all of these updates or none, because it cannot take a sum apart."""

    run_id: bytes
    shard_id: str
    shard_sum: StreamSum | None
    phone_sum: StreamSum | None

    @property
    def sums(self) -> dict[Stream, StreamSum]:
        sums = {Stream.SHARD: self.shard_sum, Stream.PHONE: self.phone_sum}
        return {stream: total for stream, total in sums.items() if total is not None}

    @property
    def updates(self) -> list[SubmittedUpdate]:
        return [update for total in self.sums.values() for update in total.updates]


Submit = Callable[[Submission], Sequence[Outcome | None]]
"""Returns the outcome of each of `Submission.updates`, or None for one that must be submitted again."""


def has_valid_fields(stream: Stream, update: SubmittedUpdate) -> bool:
    """Return whether the values are consistent, and fit a phone's history."""
    row = update.row
    indices = row.step_indices
    if stream is Stream.SHARD:
        is_consistent = (
            len(indices) == 1
            and 0 < row.sample_count <= row.token_count
            and len(row.batch_id) <= MAX_BATCH_ID_BYTES
            and 0 <= row.epoch_index <= MAX_INTEGER
            and abs(update.loss_sum or 0.0) < MAX_MAGNITUDE
        )
    else:
        is_consistent = bool(indices) and indices == tuple(sorted(set(indices)))
    return (
        is_consistent
        and 0 <= indices[0] <= indices[-1] <= MAX_INTEGER
        and 0 <= row.version_number <= MAX_INTEGER
        and len(row.attempt_id) <= MAX_ATTEMPT_ID_BYTES
        and 0 < row.token_count <= MAX_INTEGER
        and 0 <= row.weight <= 1
    )


def _convert_update(update: AnyUpdate, shard_id: str) -> SubmittedUpdate:
    """The row has no sketch yet."""
    row = UpdateRow(
        update.phone_id,
        tuple(sorted(update.step_indices)),
        update.attempt_id,
        0,
        update.token_count,
        update.version_number,
        float(update.weight),
        b"",
    )
    if not isinstance(update, ShardUpdate):
        return SubmittedUpdate(row)
    row = msgspec.structs.replace(
        row,
        sample_count=update.sample_count,
        batch_id=update.batch_id,
        epoch_index=update.epoch_index,
        shard_id=shard_id,
    )
    receipt = (held.step_index, held.attempt_id) if (held := update.held_receipt) else None
    return SubmittedUpdate(row, update.loss_sum, receipt, update.lease_number, update.checkpoint)


def _is_summable(gradient: np.ndarray, value_count: int) -> bool:
    """Return whether the gradient has the stream's size, and cannot make a sum overflow."""
    return gradient.shape == (value_count,) and bool(
        -MAX_MAGNITUDE < gradient.min() <= gradient.max() < MAX_MAGNITUDE
    )


def build_submission(
    run: RunConstants, shard_id: str, updates: Iterable[AnyUpdate]
) -> tuple[Submission, list[int]]:
    """Sum the storable updates. Also return the index in `updates` of each of `Submission.updates`."""
    submitted: dict[Stream, dict[int, SubmittedUpdate]] = {stream: {} for stream in Stream}
    exact_sums: dict[Stream, np.ndarray] = {}
    for index, update in enumerate(updates):
        stream, gradient, converted = update.stream, update.gradient, _convert_update(update, shard_id)
        if not (has_valid_fields(stream, converted) and _is_summable(gradient, run.value_counts[stream])):
            continue
        weight = update.weight
        if run.clip_norm is not None:
            # The shard's weight depends on other phones' updates.
            weight = compute_clip_weight(gradient, update.token_count, run.clip_norm)
        sketch = encode_vector(weight * compute_sketch(gradient, run.run_id))
        row = msgspec.structs.replace(converted.row, weight=float(weight), sketch=sketch)
        submitted[stream][index] = msgspec.structs.replace(converted, row=row)
        if stream not in exact_sums:
            exact_sums[stream] = np.zeros(gradient.size, np.float32)
        exact_sums[stream] += gradient if weight == 1 else weight * gradient
    sums = {
        stream: StreamSum(list(items.values()), *_encode_sum(run, stream, exact_sums[stream]))
        for stream, items in submitted.items()
        if items
    }
    submission = Submission(run.run_id, shard_id, sums.get(Stream.SHARD), sums.get(Stream.PHONE))
    return submission, [index for items in submitted.values() for index in items]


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
    submission, indices = build_submission(run, shard_id, updates)
    pending = indices
    outcomes: dict[int, Outcome] = {}
    while indices:
        replies = zip(indices, (yield submission), strict=True)
        new_outcomes = {index: outcome for index, outcome in replies if outcome is not None}
        outcomes |= new_outcomes
        pending = [index for index in pending if index not in outcomes]
        # If none has an outcome, two of the updates conflict with each other. A single one always has.
        indices = pending if new_outcomes else indices[: len(indices) // 2]
        submission, _ = build_submission(run, shard_id, [updates[index] for index in indices])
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
            or total.rounding_sketch.size != SKETCH_SIZE
            or {len(update.row.sketch) for update in total.updates} != {_SKETCH_BYTES}
        ):
            raise FrameError(
                f"the {stream} sum of shard {submission.shard_id} does not have this run's sizes"
            )


def combine_sums(run: RunConstants, stream: Stream, sums: Sequence[StreamSum]) -> StreamSum:
    if len(sums) == 1:
        return sums[0]
    exact_sum = decode_compact_vector(sums[0].gradient_sum)
    for total in sums[1:]:
        exact_sum += decode_compact_vector(total.gradient_sum)
    gradient_sum, rounding_sketch = _encode_sum(run, stream, exact_sum)
    return StreamSum(
        [update for total in sums for update in total.updates],
        gradient_sum,
        rounding_sketch + sum(total.rounding_sketch for total in sums),
    )


def _encode_sum(run: RunConstants, stream: Stream, exact_sum: np.ndarray) -> tuple[bytes, np.ndarray]:
    """Return the sum as it is stored, and the sketch of its rounding error."""
    encoded = encode_compact_vector(exact_sum, is_rounded=run.rounds_sums(stream))
    if not run.rounds_sums(stream):
        return encoded, np.zeros(SKETCH_SIZE, np.float32)
    return encoded, compute_sketch(decode_compact_vector(encoded) - exact_sum, run.run_id)
