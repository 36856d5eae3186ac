"""The row layout that every tensor of a step shares."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
import torch

Repetitions = tuple[tuple[int, int], ...]
"""Ascending rows, never row 0, whose labels repeat a phrase, each with its number of earlier copies."""
EARLIER_RUN_COPY_COUNT = 255
"""The count of this run's first copy of a phrase that the phone had in an earlier run."""


@dataclass(frozen=True)
class BatchLayout:
    """Shape of a batch without its tokens.

    A step's tensors are float32 [row_count, hidden_size] with no padding. Row 0 is the BOS position, which
    all samples share; in a gradient it is the sum over the samples. The samples' other input positions
    follow in order. A sample's last token is a label only and has no row.
    """

    sample_row_counts: tuple[int, ...]
    """Rows of each sample, BOS excluded. Each is at least 1."""
    repetitions: Repetitions = ()
    omitted_label_count: int = 0
    """Samples whose first label is a repetition. They share row 0, so the phone omits them from the loss."""
    parent: "BatchLayout | None" = field(default=None, compare=False, repr=False)
    """In a result of `split_layout`, the layout of the whole step."""

    @property
    def sample_count(self) -> int:
        return len(self.sample_row_counts)

    @property
    def first_label_count(self) -> int:
        """The labels that row 0 of a head gradient sums."""
        return self.sample_count - self.omitted_label_count

    @property
    def row_count(self) -> int:
        return 1 + sum(self.sample_row_counts)

    @property
    def token_count(self) -> int:
        """Predicted tokens: one for each row of a sample, and one for its BOS."""
        return self.sample_count + sum(self.sample_row_counts)

    def allow_copies(self, copy_limit: int) -> "BatchLayout":
        """Return the layout in which the first `copy_limit` copies of a phrase are not repetitions."""
        repetitions = tuple((row, count) for row, count in self.repetitions if count >= copy_limit)
        return BatchLayout(self.sample_row_counts, repetitions, self.omitted_label_count)

    def get_sample_rows(self, sample_index: int) -> slice:
        start = 1 + sum(self.sample_row_counts[:sample_index])
        return slice(start, start + self.sample_row_counts[sample_index])


@dataclass(frozen=True)
class TokenBatch:
    """A batch with its tokens. It never leaves the phone."""

    layout: BatchLayout
    input_ids: torch.Tensor
    """int64 [row_count]: the input token of each row."""
    first_labels: torch.Tensor
    """int64 [sample_count]: the labels of row 0."""
    labels: torch.Tensor
    """int64 [row_count - 1]: the labels of the other rows."""
    omitted_label_indices: tuple[int, ...] = ()
    """Into `first_labels`."""


def build_token_batch(
    samples: Sequence[Sequence[int]],
    repetitions: Repetitions = (),
    omitted_label_indices: tuple[int, ...] = (),
) -> TokenBatch:
    """Stack samples. Each starts with the same BOS token and has at least two tokens after it."""
    chain = itertools.chain.from_iterable
    return TokenBatch(
        layout=BatchLayout(
            tuple(len(sample) - 2 for sample in samples), repetitions, len(omitted_label_indices)
        ),
        input_ids=torch.tensor([samples[0][0], *chain(sample[1:-1] for sample in samples)]),
        first_labels=torch.tensor([sample[1] for sample in samples]),
        labels=torch.tensor(list(chain(sample[2:] for sample in samples))),
        omitted_label_indices=omitted_label_indices,
    )


def split_layout(layout: BatchLayout, part_count: int) -> list[BatchLayout]:
    """Divide the samples, in order, into at most `part_count` layouts of similar row counts."""
    row_counts = np.array(layout.sample_row_counts)
    sample_parts = (2 * row_counts.cumsum() - row_counts) * part_count // (2 * row_counts.sum())
    parts = []
    start = 0
    # Row 0 is summed over the parts, so only the total of the omitted labels matters.
    omitted_count = layout.omitted_label_count
    for counts in np.split(row_counts, 1 + np.flatnonzero(np.diff(sample_parts))):
        end = start + int(counts.sum())
        repetitions = tuple((row - start, count) for row, count in layout.repetitions if start < row <= end)
        parts.append(
            BatchLayout(tuple(counts.tolist()), repetitions, min(omitted_count, len(counts)), parent=layout)
        )
        omitted_count -= parts[-1].omitted_label_count
        start = end
    return parts


def split_rows(rows: torch.Tensor, parts: Sequence[BatchLayout]) -> list[torch.Tensor]:
    """Return a copy of the rows of each result of `split_layout`. Each starts with the BOS row."""
    return [torch.cat([rows[:1], part]) for part in rows[1:].split([part.row_count - 1 for part in parts])]


def join_rows(parts: Sequence[torch.Tensor]) -> torch.Tensor:
    """Invert `split_rows`, with the first part's BOS row."""
    return torch.cat([parts[0], *(part[1:] for part in parts[1:])]) if len(parts) > 1 else parts[0]


def split_token_batch(batch: TokenBatch, part_count: int) -> list[TokenBatch]:
    if part_count == 1:
        return [batch]
    parts = split_layout(batch.layout, part_count)
    first_labels = batch.first_labels.split([part.sample_count for part in parts])
    labels = batch.labels.split([part.row_count - 1 for part in parts])
    return list(map(TokenBatch, parts, split_rows(batch.input_ids, parts), first_labels, labels))
