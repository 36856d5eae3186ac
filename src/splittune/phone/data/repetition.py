"""Finds the labels with which a phone repeats one of its own phrases (journal/memorization.md)."""

import itertools
import re
import unicodedata
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np

from splittune.config.data import SampleSettings
from splittune.model.batch import EARLIER_RUN_COPY_COUNT, TokenBatch, build_token_batch
from splittune.phone.data.batches import SequenceSpec
from splittune.phone.data.dataset import Segment, join_copy_counts, list_samples
from splittune.phone.data.phrase_counts import PhraseCounts
from splittune.phone.data.phrase_filter import PhraseFilter
from splittune.training.update_weight import FULL_WEIGHT_UNMARKED_FRACTION

if TYPE_CHECKING:
    from tokenizers import Tokenizer

CONTEXT_WIDTH = 4
"""A context is the shortest run of tokens before a label that has at least this many characters."""
FILTER_CONTEXT_WIDTH = 8
"""The filter holds one context of each label: this one, or `CONTEXT_WIDTH` if the label is part of a code."""
COMMON_NUMBER_PATTERN = re.compile(r"\d{1,2}0*|(19|20)\d\d")
"""Small numbers, round numbers and years. Any other number is treated as a code."""
MIN_CODE_DIGIT_COUNT = 3
SYMBOL_WIDTH = 0.5
"""Of a space, a symbol, or a token that holds only some of a character's bytes."""
_NEW_PHRASE_FLAG = np.uint64(1 << 63)
"""In the label of a count, for the phrases that were new to the filter in this run."""
_MASKED_TOKEN_ID = np.uint64(1 << 32)
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class TokenTable:
    """The text of each token that was asked for, with its width and whether it is a number."""

    def __init__(self, tokenizer: "Tokenizer") -> None:
        self._tokenizer = tokenizer
        self._texts = np.empty(0, object)
        self._widths = np.empty(0)
        """NaN for a token that is not decoded yet."""
        self._is_number = np.empty(0, bool)

    def describe_tokens(self, token_ids: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        indices = token_ids.astype(np.int64)
        if (added_count := indices.max() + 1 - len(self._widths)) > 0:
            self._texts = np.append(self._texts, np.empty(added_count, object))
            self._widths = np.append(self._widths, np.full(added_count, np.nan))
            self._is_number = np.append(self._is_number, np.empty(added_count, bool))
        if new_ids := list(set(indices[np.isnan(self._widths[indices])].tolist())):
            texts = self._texts[new_ids] = [self._tokenizer.decode([token_id]) for token_id in new_ids]
            self._widths[new_ids] = list(map(_measure_text, texts))
            self._is_number[new_ids] = [text.strip().isdigit() for text in texts]
        return self._texts[indices], self._widths[indices], self._is_number[indices]


class RepetitionCounter:
    """Counts what follows each context in one phone's samples. It must be given each sample once."""

    def __init__(
        self,
        tokenizer: "Tokenizer | TokenTable",
        max_repetition_count: int,
        counts: PhraseCounts | None = None,
        *,
        eos_token_id: int | None = None,
        has_uncounted_messages: bool = False,
        phrase_filter: PhraseFilter | None = None,
        has_earlier_runs: bool = False,
    ) -> None:
        """`eos_token_id` separates the messages of a packed sample.

        With `has_uncounted_messages`, any long number may repeat one that `counts` lacks. With
        `has_earlier_runs`, the phrases in `phrase_filter` are past the limit.
        """
        self._max_repetition_count = max_repetition_count
        self._counts = counts or PhraseCounts()
        self._eos_token_id = eos_token_id
        self._has_uncounted_messages = has_uncounted_messages
        self._phrase_filter = phrase_filter
        self._has_earlier_runs = has_earlier_runs
        self._tokens = tokenizer if isinstance(tokenizer, TokenTable) else TokenTable(tokenizer)

    def mark_batch(self, samples: Sequence[Sequence[int]]) -> TokenBatch:
        """Count one batch."""
        return build_marked_batch(
            samples, self.count_copies(samples), self._max_repetition_count, self._eos_token_id
        )

    def count_copies(
        self, samples: Sequence[Sequence[int]], label_mask: np.ndarray | None = None
    ) -> np.ndarray:
        """Return a count of at most `max_repetition_count` for each token of `samples`, without their BOS.

        It says how often the token has already followed its context, whatever else has followed that.
        `EARLIER_RUN_COPY_COUNT` is the only larger value. Of first tokens, only numbers are counted.
        `label_mask` selects the tokens that are counted and returned. The others are only context.
        """
        if not (self._max_repetition_count and samples):
            return np.zeros(sum(len(sample) - 1 for sample in samples), np.int64)
        token_ids, is_bos = _join_samples(samples)
        is_start = is_bos | (token_ids == self._eos_token_id)
        is_first = np.roll(is_start, 1) & ~is_bos
        texts, widths, is_number = self._tokens.describe_tokens(token_ids)

        # A message has the same contexts after EOS as after BOS.
        context_ids = np.where(is_start, token_ids[0], token_ids)
        selection = slice(None) if label_mask is None else label_mask
        selected_indices = np.flatnonzero(~is_bos)[selection]
        contexts = _hash_contexts(context_ids, widths, is_start, selected_indices, CONTEXT_WIDTH)
        labels = token_ids[selected_indices] + np.uint64(1)
        copy_counts = np.zeros(len(token_ids), np.int64)
        copy_counts[selected_indices] = self._counts.add_phrases(np.column_stack([contexts, labels]))
        if self._has_uncounted_messages:
            copy_counts += _mask_long_numbers(texts)
        # A short code has only one or two tokens to learn, so a few copies could give it away.
        copy_counts[is_number & (copy_counts > 0)] = self._max_repetition_count
        copy_counts = np.minimum(copy_counts[selected_indices], self._max_repetition_count)
        if self._phrase_filter is not None and self._has_earlier_runs:
            phrases = self._build_filter_phrases(token_ids, is_bos)[selection]
            flagged_phrases = phrases | np.array([0, _NEW_PHRASE_FLAG], np.uint64)
            is_earlier = self._phrase_filter.contains_phrases(phrases) & (
                self._counts.get_counts(flagged_phrases) == 0
            )
            self._counts.add_phrases(flagged_phrases[~is_earlier])
            copy_counts[is_earlier] = np.where(
                copy_counts[is_earlier], self._max_repetition_count, EARLIER_RUN_COPY_COUNT
            )
        return copy_counts * (is_number | ~is_first)[selected_indices]

    def hash_filter_phrases(self, samples: Sequence[Sequence[int]]) -> np.ndarray:
        """Return the entry in the phrase filter of each token of `samples`, without their BOS."""
        assert self._phrase_filter is not None
        return self._phrase_filter.hash_phrases(self._build_filter_phrases(*_join_samples(samples)))

    def _build_filter_phrases(self, token_ids: np.ndarray, is_bos: np.ndarray) -> np.ndarray:
        """Return the hash of the context and the label, for each token that is not BOS."""
        is_start = is_bos | (token_ids == self._eos_token_id)
        texts, widths, is_number = self._tokens.describe_tokens(token_ids)
        context_ids = np.where(is_start, token_ids[0], token_ids)
        label_indices = np.flatnonzero(~is_bos)
        is_code = _mask_codes(texts, is_number)
        contexts = _hash_filter_contexts(context_ids, widths, is_start, is_number, is_code, label_indices)
        return np.column_stack([contexts, token_ids[label_indices]])


def _join_samples(samples: Sequence[Sequence[int]]) -> tuple[np.ndarray, np.ndarray]:
    """Return the token IDs of all `samples`, and which of them are BOS."""
    lengths = np.array(list(map(len, samples)), np.int64)
    token_ids = np.fromiter(itertools.chain.from_iterable(samples), np.uint64)
    is_bos = np.zeros(len(token_ids), bool)
    is_bos[lengths.cumsum() - lengths] = True
    return token_ids, is_bos


def build_marked_batch(
    samples: Sequence[Sequence[int]],
    copy_counts: np.ndarray,
    max_repetition_count: int,
    eos_token_id: int | None,
) -> TokenBatch:
    """`copy_counts` is a result of `count_copies`. The first tokens of all samples share row 0.

    So do the tokens that follow `eos_token_id` within a sample.
    """
    token_ids, is_bos = _join_samples(samples)
    has_row = ~np.roll(is_bos, 1)[~is_bos]
    repetitions = tuple((row, count) for row, count in enumerate(copy_counts[has_row].tolist(), 1) if count)
    is_allowed = copy_counts < max(max_repetition_count, 1)
    is_added = (np.roll(token_ids, 1) == eos_token_id)[~is_bos] & has_row & is_allowed
    omitted_indices = np.flatnonzero(~is_allowed[~has_row])
    added_labels = token_ids[~is_bos][is_added]
    return build_token_batch(
        samples, repetitions, tuple(omitted_indices.tolist()), tuple(added_labels.tolist())
    )


def build_stored_batch(
    segments: Sequence[Segment], spec: SequenceSpec, settings: SampleSettings
) -> TokenBatch:
    """An earlier release's batch gets no added labels, since a shard may hold its label term."""
    samples = [[spec.bos_token_id, *token_ids] for token_ids in list_samples(segments, settings)]
    copy_counts = np.frombuffer(join_copy_counts(segments), np.uint8)
    eos_token_id = spec.eos_token_id if all(segment.is_indivisible for segment in segments) else None
    return build_marked_batch(samples, copy_counts, settings.max_phrase_repetitions, eos_token_id)


def select_useful_parts(copy_counts: Sequence[np.ndarray], max_repetition_count: int) -> list[bool]:
    """Return which parts of a batch to send, given each one's result of `count_copies`.

    A batch that is mostly repeated has a low weight, which would also apply to its new text. So it loses the
    parts that have none. Any other batch keeps them (journal/repeated-text-on-the-phone.md).
    """
    is_new = np.concatenate([counts[1:] for counts in copy_counts]) < max_repetition_count
    has_full_weight = np.count_nonzero(is_new) >= FULL_WEIGHT_UNMARKED_FRACTION * len(is_new)
    return [bool(has_full_weight or (counts[1:] < max_repetition_count).any()) for counts in copy_counts]


def _mask_long_numbers(texts: np.ndarray) -> np.ndarray:
    """Return which tokens end with at least the `MIN_CODE_DIGIT_COUNT`-th digit of a number."""
    endings = itertools.accumulate(
        texts, lambda ending, text: (ending + (text or " "))[-MIN_CODE_DIGIT_COUNT:]
    )
    return np.array([len(ending) == MIN_CODE_DIGIT_COUNT and ending.isdigit() for ending in endings])


def _mask_codes(texts: np.ndarray, is_number: np.ndarray) -> np.ndarray:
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
    word_hashes = _hash_contexts(
        np.where(is_number, _MASKED_TOKEN_ID, token_ids),
        widths,
        is_start,
        label_indices,
        FILTER_CONTEXT_WIDTH,
    )
    number_hashes = _hash_contexts(
        np.where(is_number, token_ids, _MASKED_TOKEN_ID), widths, ~is_number, label_indices, CONTEXT_WIDTH
    )
    return np.where(is_code[label_indices], number_hashes, word_hashes)


def _hash_contexts(
    token_ids: np.ndarray,
    widths: np.ndarray,
    is_start: np.ndarray,
    label_indices: np.ndarray,
    min_width: int,
) -> np.ndarray:
    """Return the hash of each label's context. `widths` is per token."""
    start_indices = np.maximum.accumulate(np.arange(len(token_ids)) * is_start)[label_indices - 1]
    offsets = widths.cumsum() - widths
    starts = offsets.searchsorted(offsets[label_indices] - min_width, side="right") - 1
    lengths = label_indices - np.maximum(starts, start_indices)
    hashes = lengths.astype(np.uint64)
    for distance in range(1, lengths.max(initial=0) + 1):
        rows = np.flatnonzero(lengths >= distance)
        hashes[rows] = hashes[rows] * _HASH_MULTIPLIER + token_ids[label_indices[rows] - distance]
    return hashes


def _measure_text(text: str) -> float:
    """Return the number of characters. Digits and ideographs count twice, as they are harder to predict."""
    return sum(
        SYMBOL_WIDTH
        if not character.isalnum()
        else 1 + (character.isdigit() or unicodedata.east_asian_width(character) == "W")
        for character in text
    )
