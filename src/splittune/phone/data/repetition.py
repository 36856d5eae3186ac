"""Finds the labels with which a phone repeats one of its own phrases (journal/memorization.md)."""

import functools
import itertools
import unicodedata
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np

from splittune.model.batch import Repetitions
from splittune.phone.data.phrase_counts import PhraseCounts

if TYPE_CHECKING:
    from tokenizers import Tokenizer

CONTEXT_WIDTHS = (4, 8, 12)
"""A context is the shortest run of tokens before a label that has at least this many characters."""
MIN_CONTINUATION_SHARE = 0.75
"""Of a context's earlier occurrences. One of many continuations is ordinary language, not a phrase."""
SYMBOL_WIDTH = 0.5
"""Of a space, a symbol, or a token that holds only some of a character's bytes."""
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class RepetitionCounter:
    """Counts what follows each context in one phone's samples. It must be given each sample once."""

    def __init__(
        self, tokenizer: "Tokenizer", max_repetition_count: int, counts: PhraseCounts | None = None
    ) -> None:
        self._max_repetition_count = max_repetition_count
        self._counts = counts or PhraseCounts()
        self._decode_token = functools.cache(lambda token_id: tokenizer.decode([token_id]))

    def find_repetitions(self, samples: Sequence[Sequence[int]]) -> Repetitions:
        """Count one batch."""
        return build_repetitions(self.count_copies(samples), samples)

    def count_copies(self, samples: Sequence[Sequence[int]]) -> np.ndarray:
        """Return a count of at most `max_repetition_count` for each token of `samples`, without their BOS.

        It says how often the token has already followed a context of which it is the usual continuation.
        """
        lengths = np.array(list(map(len, samples)), np.int64)
        bos_indices = lengths.cumsum() - lengths
        token_ids = np.fromiter(itertools.chain.from_iterable(samples), np.uint64)
        copy_counts = np.zeros(len(token_ids), np.int64)
        if self._max_repetition_count and samples:
            distinct_ids, text_indices = np.unique(token_ids, return_inverse=True)
            texts = list(map(self._decode_token, distinct_ids.tolist()))
            widths = np.array(list(map(_measure_text, texts)))[text_indices]
            label_indices, contexts = _hash_contexts(token_ids, widths, bos_indices.repeat(lengths))
            labels = token_ids[label_indices] + np.uint64(1)
            context_counts = self._counts.add_phrases(np.column_stack([contexts, np.zeros_like(labels)]))
            counts = self._counts.add_phrases(np.column_stack([contexts, labels]))
            is_usual = counts >= MIN_CONTINUATION_SHARE * context_counts
            # Only a collision of hashes makes a continuation more frequent than its context.
            np.maximum.at(copy_counts, label_indices, is_usual * np.minimum(counts, context_counts))
            # A short code has only one or two tokens to learn, so a few copies could give it away.
            is_number = np.array([text.strip().isdigit() for text in texts])[text_indices]
            copy_counts[is_number & (copy_counts > 0)] = self._max_repetition_count
        return np.delete(np.minimum(copy_counts, self._max_repetition_count), bos_indices)


def build_repetitions(copy_counts: np.ndarray, samples: Sequence[Sequence[int]]) -> Repetitions:
    """Convert a result of `count_copies` to the rows of a batch."""
    row_counts = copy_counts[_mask_labels(samples)].tolist()
    return tuple((row, count) for row, count in enumerate(row_counts, start=1) if count)


def expand_repetitions(repetitions: Repetitions, samples: Sequence[Sequence[int]]) -> np.ndarray:
    """Invert `build_repetitions`. A sample's first token gets the count of the token before it."""
    is_label = _mask_labels(samples)
    row_counts = np.zeros(is_label.sum() + 1, np.int64)
    for row, count in repetitions:
        row_counts[row] = count
    return row_counts[is_label.cumsum()]


def _mask_labels(samples: Sequence[Sequence[int]]) -> np.ndarray:
    """Return which tokens after BOS have a row of their own. The first tokens of all samples share row 0."""
    return np.array([index > 1 for sample in samples for index in range(1, len(sample))], bool)


def _hash_contexts(
    token_ids: np.ndarray, widths: np.ndarray, bos_indices: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return the label's index and the hash of each distinct context. The arguments are per token."""
    label_indices = np.flatnonzero(np.arange(len(token_ids)) > bos_indices + 1)
    offsets = widths.cumsum() - widths
    starts = offsets.searchsorted(offsets[label_indices, None] - CONTEXT_WIDTHS, side="right") - 1
    lengths = label_indices[:, None] - np.maximum(starts, bos_indices[label_indices, None])
    is_distinct = np.diff(lengths, prepend=0) > 0
    label_indices = label_indices.repeat(is_distinct.sum(1))
    lengths = lengths[is_distinct]
    hashes = lengths.astype(np.uint64)
    for distance in range(1, lengths.max(initial=0) + 1):
        rows = np.flatnonzero(lengths >= distance)
        hashes[rows] = hashes[rows] * _HASH_MULTIPLIER + token_ids[label_indices[rows] - distance]
    return label_indices, hashes


def _measure_text(text: str) -> float:
    """Return the number of characters. Digits and ideographs count twice, as they are harder to predict."""
    return sum(
        SYMBOL_WIDTH
        if not character.isalnum()
        else 1 + (character.isdigit() or unicodedata.east_asian_width(character) == "W")
        for character in text
    )
