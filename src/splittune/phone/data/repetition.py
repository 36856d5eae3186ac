"""Finds the labels with which a phone repeats one of its own phrases (journal/memorization.md)."""

import functools
import itertools
import re
import unicodedata
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np

from splittune.model.batch import EARLIER_RUN_COPY_COUNT, Repetitions, TokenBatch, build_token_batch
from splittune.phone.data.phrase_counts import PhraseCounts
from splittune.phone.data.phrase_filter import PhraseFilter

if TYPE_CHECKING:
    from tokenizers import Tokenizer

CONTEXT_WIDTHS = (4, 8, 12)
"""A context is the shortest run of tokens before a label that has at least this many characters."""
MIN_CONTINUATION_SHARE = 0.75
"""Of a context's earlier occurrences. One of many continuations is ordinary language, not a phrase."""
FILTER_CONTEXT_WIDTH = 8
"""The filter holds one context of each label: this one, or the shortest if the label is part of a code."""
COMMON_NUMBER_PATTERN = re.compile(r"\d{1,2}0*|(19|20)\d\d")
"""Small numbers, round numbers and years. Any other number is treated as a code."""
MIN_CODE_DIGIT_COUNT = 3
SYMBOL_WIDTH = 0.5
"""Of a space, a symbol, or a token that holds only some of a character's bytes."""
_NEW_PHRASE_FLAG = np.uint64(1 << 63)
"""In the label of a count, for the phrases that were new to the filter in this run."""
_MASKED_TOKEN_ID = np.uint64(1 << 32)
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class RepetitionCounter:
    """Counts what follows each context in one phone's samples. It must be given each sample once."""

    def __init__(
        self,
        tokenizer: "Tokenizer",
        max_repetition_count: int,
        counts: PhraseCounts | None = None,
        *,
        eos_token_id: int | None = None,
        has_uncounted_messages: bool = False,
        phrase_filter: PhraseFilter | None = None,
        has_earlier_runs: bool = False,
        marked_counts: PhraseCounts | None = None,
    ) -> None:
        """`eos_token_id` separates the messages of a packed sample.

        With `has_uncounted_messages`, any long number may repeat one that `counts` lacks. With
        `has_earlier_runs`, the phrases in `phrase_filter` are past the limit. `marked_counts` has those
        copies in `counts` that were marked. A phrase without any other copy is a first copy again.
        """
        self.filter_hashes = np.zeros(0, np.uint32)
        """With `phrase_filter`, one for each count of the latest `count_copies`."""
        self._max_repetition_count = max_repetition_count
        self._counts = counts or PhraseCounts()
        self._eos_token_id = eos_token_id
        self._has_uncounted_messages = has_uncounted_messages
        self._phrase_filter = phrase_filter
        self._has_earlier_runs = has_earlier_runs
        self._marked_counts = marked_counts
        self._decode_token = functools.cache(lambda token_id: tokenizer.decode([token_id]))

    def mark_batch(self, samples: Sequence[Sequence[int]]) -> TokenBatch:
        """Count one batch."""
        copy_counts = self.count_copies(samples)
        omitted_indices = find_omitted_labels(copy_counts, samples, self._max_repetition_count)
        return build_token_batch(samples, build_repetitions(copy_counts, samples), omitted_indices)

    def find_repetitions(self, samples: Sequence[Sequence[int]]) -> Repetitions:
        """Count one batch."""
        return self.mark_batch(samples).layout.repetitions

    def count_copies(
        self,
        samples: Sequence[Sequence[int]],
        preceding_ids: Sequence[int] | None = None,
        *,
        label_mask: np.ndarray | None = None,
        regrouped_samples: Sequence[Sequence[int]] = (),
    ) -> np.ndarray:
        """Return a count of at most `max_repetition_count` for each token of `samples`, without their BOS.

        It says how often the token has already followed a context of which it is the usual continuation.
        `EARLIER_RUN_COPY_COUNT` is the only larger value.
        A number needs no such share. Any other first token of a message has no context, and counts 0.
        With `preceding_ids`, the samples are packed, and continue the token stream that ends with those.
        `label_mask` has the result's shape, and selects the tokens that are counted.
        `regrouped_samples` end with the same tokens, in the contexts that an earlier run may have given them.
        """
        if not (self._max_repetition_count and samples):
            return np.zeros(sum(len(sample) - 1 for sample in samples), np.int64)
        token_ids, is_bos = _join_samples(samples)
        is_start = is_bos | (token_ids == self._eos_token_id)
        is_first = np.roll(is_start, 1) & ~is_bos
        texts, widths, is_number = self._describe_tokens(token_ids)

        # A message has the same contexts after EOS as after BOS.
        context_ids = np.where(is_start, token_ids[0], token_ids)
        all_indices = np.flatnonzero(~is_bos)
        selected_indices = all_indices if label_mask is None else all_indices[label_mask]
        label_indices, contexts = _hash_contexts(
            context_ids, widths, is_start, selected_indices, np.array(CONTEXT_WIDTHS)
        )
        labels = token_ids[label_indices] + np.uint64(1)
        context_counts = self._counts.add_phrases(np.column_stack([contexts, np.zeros_like(labels)]))
        label_phrases = np.column_stack([contexts, labels])
        counts = self._counts.add_phrases(label_phrases)
        if self._marked_counts is not None:
            counts[counts == self._marked_counts.get_counts(label_phrases)] = 0
        is_counted = (counts >= MIN_CONTINUATION_SHARE * context_counts) | (is_number | is_first)[
            label_indices
        ]
        copy_counts = np.zeros(len(token_ids), np.int64)
        # Only a collision of hashes makes a continuation more frequent than its context.
        np.maximum.at(copy_counts, label_indices, is_counted * np.minimum(counts, context_counts))
        is_earlier = np.zeros(len(all_indices), bool)
        if self._phrase_filter is not None:
            stream_ids, is_stream_bos = token_ids, is_bos
            if preceding_ids is not None:
                # The next run cuts the stream at other positions, and must find the same phrases.
                stream_ids = np.append(
                    np.array([samples[0][0], *preceding_ids], np.uint64), token_ids[~is_bos]
                )
                is_stream_bos = np.arange(len(stream_ids)) == 0
            phrases = self._build_filter_phrases(stream_ids, is_stream_bos)[-len(all_indices) :]
            if self._has_earlier_runs:
                is_earlier = self._mask_earlier_phrases(self._phrase_filter, phrases)
                if regrouped_samples:
                    regrouped = self._build_filter_phrases(*_join_samples(regrouped_samples))[-len(phrases) :]
                    is_earlier |= self._mask_earlier_phrases(self._phrase_filter, regrouped)
                self._counts.add_phrases(_flag_phrases(phrases[~is_earlier]))
            self.filter_hashes = self._phrase_filter.hash_phrases(phrases)
        if self._has_uncounted_messages:
            copy_counts += _mask_long_numbers(texts)
        # A short code has only one or two tokens to learn, so a few copies could give it away.
        copy_counts[is_number & (copy_counts > 0)] = self._max_repetition_count

        first_indices = np.flatnonzero(is_first[~is_bos])
        copy_counts, is_number = (
            np.minimum(copy_counts[~is_bos], self._max_repetition_count),
            is_number[~is_bos],
        )
        copy_counts[is_earlier] = np.where(
            copy_counts[is_earlier], self._max_repetition_count, EARLIER_RUN_COPY_COUNT
        )
        copy_counts[first_indices] *= is_number[first_indices]
        return copy_counts

    def _describe_tokens(self, token_ids: np.ndarray) -> tuple[list[str], np.ndarray, np.ndarray]:
        """Return each token's text, its width, and whether it is a number."""
        distinct_ids, text_indices = np.unique(token_ids, return_inverse=True)
        texts = list(map(self._decode_token, distinct_ids.tolist()))
        widths = np.array(list(map(_measure_text, texts)))[text_indices]
        is_number = np.array([text.strip().isdigit() for text in texts])[text_indices]
        return [texts[index] for index in text_indices], widths, is_number

    def _build_filter_phrases(self, token_ids: np.ndarray, is_bos: np.ndarray) -> np.ndarray:
        """Return the hash of the context and the label, for each token that is not BOS."""
        is_start = is_bos | (token_ids == self._eos_token_id)
        texts, widths, is_number = self._describe_tokens(token_ids)
        context_ids = np.where(is_start, token_ids[0], token_ids)
        label_indices = np.flatnonzero(~is_bos)
        is_code = _mask_codes(texts, is_number)
        contexts = _hash_filter_contexts(context_ids, widths, is_start, is_number, is_code, label_indices)
        return np.column_stack([contexts, token_ids[label_indices]])

    def _mask_earlier_phrases(self, phrase_filter: PhraseFilter, phrases: np.ndarray) -> np.ndarray:
        """Return which `phrases` the filter had before this run."""
        is_new = self._counts.contains_phrases(_flag_phrases(phrases))
        return phrase_filter.contains_phrases(phrases) & ~is_new


def _flag_phrases(phrases: np.ndarray) -> np.ndarray:
    return phrases | np.array([0, _NEW_PHRASE_FLAG], np.uint64)


def _join_samples(samples: Sequence[Sequence[int]]) -> tuple[np.ndarray, np.ndarray]:
    """Return the token IDs of all `samples`, and which of them are BOS."""
    lengths = np.array(list(map(len, samples)), np.int64)
    token_ids = np.fromiter(itertools.chain.from_iterable(samples), np.uint64)
    is_bos = np.zeros(len(token_ids), bool)
    is_bos[lengths.cumsum() - lengths] = True
    return token_ids, is_bos


def find_omitted_labels(
    copy_counts: np.ndarray, samples: Sequence[Sequence[int]], max_repetition_count: int
) -> tuple[int, ...]:
    """Return the indices of the samples whose first label has reached `max_repetition_count` copies."""
    first_counts = copy_counts[~mask_row_labels(samples)]
    return tuple(np.flatnonzero(first_counts >= max(max_repetition_count, 1)).tolist())


def build_repetitions(copy_counts: np.ndarray, samples: Sequence[Sequence[int]]) -> Repetitions:
    """Convert a result of `count_copies` to the rows of a batch."""
    row_counts = copy_counts[mask_row_labels(samples)].tolist()
    return tuple((row, count) for row, count in enumerate(row_counts, start=1) if count)


def expand_repetitions(batch: TokenBatch, max_repetition_count: int) -> np.ndarray:
    """Invert `build_repetitions` and `find_omitted_labels`."""
    row_counts = np.zeros(batch.layout.row_count - 1, np.int64)
    for row, count in batch.layout.repetitions:
        row_counts[row - 1] = count
    first_counts = np.zeros(batch.layout.sample_count, np.int64)
    first_counts[list(batch.omitted_label_indices)] = max_repetition_count
    return np.insert(row_counts, np.cumsum([0, *batch.layout.sample_row_counts[:-1]]), first_counts)


def mask_row_labels(samples: Sequence[Sequence[int]]) -> np.ndarray:
    """Return which tokens after BOS have a row of their own. The first tokens of all samples share row 0."""
    return np.array([index > 1 for sample in samples for index in range(1, len(sample))], bool)


def _mask_long_numbers(texts: Sequence[str]) -> np.ndarray:
    """Return which tokens end with at least the `MIN_CODE_DIGIT_COUNT`-th digit of a number."""
    endings = itertools.accumulate(
        texts, lambda ending, text: (ending + (text or " "))[-MIN_CODE_DIGIT_COUNT:]
    )
    return np.array([len(ending) == MIN_CODE_DIGIT_COUNT and ending.isdigit() for ending in endings])


def _mask_codes(texts: Sequence[str], is_number: np.ndarray) -> np.ndarray:
    """Return which tokens are part of a number that does not match `COMMON_NUMBER_PATTERN`."""
    is_code = is_number.copy()
    for start, end in np.flatnonzero(np.diff(is_number, prepend=False, append=False)).reshape(-1, 2):
        is_code[start:end] = not COMMON_NUMBER_PATTERN.fullmatch("".join(map(str.strip, texts[start:end])))
    return is_code


def _hash_filter_contexts(
    token_ids: np.ndarray,
    widths: np.ndarray,
    is_start: np.ndarray,
    is_number: np.ndarray,
    is_code: np.ndarray,
    label_indices: np.ndarray,
) -> np.ndarray:
    """Return one hash for each label. No entry of the filter relates a code to the words around it.

    Otherwise each sentence with the same code would add evidence of that code.
    """
    _, word_hashes = _hash_contexts(
        np.where(is_number, _MASKED_TOKEN_ID, token_ids),
        widths,
        is_start,
        label_indices,
        np.array([FILTER_CONTEXT_WIDTH]),
    )
    _, number_hashes = _hash_contexts(
        np.where(is_number, token_ids, _MASKED_TOKEN_ID),
        widths,
        ~is_number,
        label_indices,
        np.array(CONTEXT_WIDTHS[:1]),
    )
    return np.where(is_code[label_indices], number_hashes, word_hashes)


def _hash_contexts(
    token_ids: np.ndarray,
    widths: np.ndarray,
    is_start: np.ndarray,
    label_indices: np.ndarray,
    min_widths: np.ndarray,
) -> tuple[np.ndarray, np.ndarray]:
    """Return the label's index and the hash of each distinct context. `widths` is per token."""
    start_indices = np.maximum.accumulate(np.arange(len(token_ids)) * is_start)[label_indices - 1]
    offsets = widths.cumsum() - widths
    starts = offsets.searchsorted(offsets[label_indices, None] - min_widths, side="right") - 1
    lengths = label_indices[:, None] - np.maximum(starts, start_indices[:, None])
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
