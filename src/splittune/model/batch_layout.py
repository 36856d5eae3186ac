"""The row layout that every tensor of a step shares."""

from dataclasses import dataclass, field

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
    added_label_count: int = 0
    """Messages that start inside a packed sample. Row 0 has their first labels too."""
    parent: "BatchLayout | None" = field(default=None, compare=False, repr=False)
    """In a result of `split_layout`, the layout of the whole step."""

    @property
    def sample_count(self) -> int:
        return len(self.sample_row_counts)

    @property
    def first_label_count(self) -> int:
        """The labels that row 0 of a head gradient sums."""
        return self.sample_count - self.omitted_label_count + self.added_label_count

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
        return BatchLayout(
            self.sample_row_counts, repetitions, self.omitted_label_count, self.added_label_count
        )

    def get_sample_rows(self, sample_index: int) -> slice:
        start = 1 + sum(self.sample_row_counts[:sample_index])
        return slice(start, start + self.sample_row_counts[sample_index])
