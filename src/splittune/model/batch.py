"""Batches of tokens, their division into parts, and their packing into one pass."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from splittune.model.batch_layout import EARLIER_RUN_COPY_COUNT as EARLIER_RUN_COPY_COUNT
from splittune.model.batch_layout import BatchLayout as BatchLayout
from splittune.model.batch_layout import Repetitions as Repetitions
from splittune.model.operations import Array, list_slices


@dataclass(frozen=True)
class TokenBatch:
    """A batch with its tokens. It never leaves the phone."""

    layout: BatchLayout
    input_ids: np.ndarray
    """int64 [row_count]: the input token of each row."""
    first_labels: np.ndarray
    """int64 [sample_count]: the labels of row 0."""
    labels: np.ndarray
    """int64 [row_count - 1]: the labels of the other rows."""
    omitted_label_indices: tuple[int, ...] = ()
    """Into `first_labels`."""
    added_labels: tuple[int, ...] = ()
    """Further labels of row 0 in training."""


@dataclass(frozen=True)
class PackedLayout:
    """The steps of one pass. Its tensors concatenate theirs, so each step keeps its own BOS row."""

    steps: tuple[BatchLayout, ...]

    @property
    def step_rows(self) -> list[slice]:
        return list_slices([step.row_count for step in self.steps])

    @property
    def row_count(self) -> int:
        return sum(step.row_count for step in self.steps)


PassLayout = BatchLayout | PackedLayout


def pack_layout(layout: PassLayout) -> PackedLayout:
    return layout if isinstance(layout, PackedLayout) else PackedLayout((layout,))


def build_token_batch(
    samples: Sequence[Sequence[int]],
    repetitions: Repetitions = (),
    omitted_label_indices: tuple[int, ...] = (),
    added_labels: tuple[int, ...] = (),
) -> TokenBatch:
    """Stack samples. Each starts with the same BOS token and has at least two tokens after it."""
    chain = itertools.chain.from_iterable
    return TokenBatch(
        layout=BatchLayout(
            tuple(len(sample) - 2 for sample in samples),
            repetitions,
            len(omitted_label_indices),
            len(added_labels),
        ),
        input_ids=np.array([samples[0][0], *chain(sample[1:-1] for sample in samples)]),
        first_labels=np.array([sample[1] for sample in samples]),
        labels=np.array(list(chain(sample[2:] for sample in samples))),
        omitted_label_indices=omitted_label_indices,
        added_labels=added_labels,
    )


def split_layout(layout: BatchLayout, part_count: int) -> list[BatchLayout]:
    """Divide the samples, in order, into at most `part_count` layouts of similar row counts."""
    row_counts = np.array(layout.sample_row_counts)
    sample_parts = (2 * row_counts.cumsum() - row_counts) * part_count // (2 * row_counts.sum())
    parts = []
    start = 0
    # Row 0 is summed over the parts, so only the totals of the omitted and the added labels matter.
    omitted_count = layout.omitted_label_count
    for counts in np.split(row_counts, 1 + np.flatnonzero(np.diff(sample_parts))):
        end = start + int(counts.sum())
        repetitions = tuple((row - start, count) for row, count in layout.repetitions if start < row <= end)
        label_counts = min(omitted_count, len(counts)), 0 if start else layout.added_label_count
        parts.append(BatchLayout(tuple(counts.tolist()), repetitions, *label_counts, parent=layout))
        omitted_count -= parts[-1].omitted_label_count
        start = end
    return parts


def split_rows(rows: Array, parts: Sequence[BatchLayout]) -> list[Array]:
    """Return a copy of the rows of each result of `split_layout`. Each starts with the BOS row."""
    ranges = list_slices([part.row_count - 1 for part in parts])
    return [rows[np.r_[0, 1 + part_range.start : 1 + part_range.stop]] for part_range in ranges]


def split_token_batch(batch: TokenBatch, part_count: int) -> list[TokenBatch]:
    if part_count == 1:
        return [batch]
    parts = split_layout(batch.layout, part_count)
    first_labels = [batch.first_labels[item] for item in list_slices([part.sample_count for part in parts])]
    labels = [batch.labels[item] for item in list_slices([part.row_count - 1 for part in parts])]
    return list(map(TokenBatch, parts, split_rows(batch.input_ids, parts), first_labels, labels))
