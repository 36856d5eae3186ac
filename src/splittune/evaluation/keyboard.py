"""The keyboard whose suggestions are evaluated.

It offers the three likeliest tokens that match the characters typed so far, and completes each greedily to
a whole word. Whether it offers a given word therefore follows from one forward pass over the true text.
"""

import bisect
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from tokenizers import Tokenizer

from splittune.evaluation.sums import EvaluationSums

SUGGESTION_COUNT = 3
MAX_SUGGESTED_WORD_TOKENS = 16
_SPACED = " "
_JOINED = "+"
_NO_WORD = "-"
"""Kinds of token: it starts a word after a space, it adds word characters without a space, or neither."""


def _starts_with_word_character(text: str) -> bool:
    """U+FFFD stands for a part of a multi-byte character. An apostrophe may precede a letter."""
    return text.lstrip("'\u2019")[:1].isalnum() or text.startswith("\ufffd")


def _classify_token(text: str) -> str:
    """Return the token's kind, followed by the characters that a user types for it."""
    if text.startswith(" ") and _starts_with_word_character(text[1:]):
        return _SPACED + text[1:]
    return _JOINED + text if _starts_with_word_character(text) else _NO_WORD


class TokenScore(NamedTuple):
    """How the model ranked the true token at one position."""

    token_id: int
    likeliest_token_id: int
    rank: int | None
    """Among the tokens of its kind, from 0. None if it is no part of a word."""
    typed_character_count: int | None
    """Its characters that the user types before it is suggested. None if it never is."""


class Keyboard:
    def __init__(self, tokenizer: Tokenizer, vocabulary_size: int, eos_token_id: int) -> None:
        self._tokenizer = tokenizer
        self._eos_token_id = eos_token_id
        # SentencePiece decoders drop the leading space of the first token.
        anchor_ids = tokenizer.encode("a").ids
        anchor_length = len(tokenizer.decode(anchor_ids))
        self._keys = [
            _classify_token(tokenizer.decode([*anchor_ids, token_id])[anchor_length:])
            for token_id in range(vocabulary_size)
        ]
        self._keys[eos_token_id] = _NO_WORD
        self._sorted_ids = np.array(sorted(range(vocabulary_size), key=self._keys.__getitem__))
        self._sorted_indices = np.argsort(self._sorted_ids)
        self._sorted_keys = sorted(self._keys)

    def score_tokens(self, logits: np.ndarray, token_ids: Sequence[int]) -> list[TokenScore]:
        """Each row of `logits` is at the position that predicts one of `token_ids`.

        NumPy gets all rows at once, because threads that score batches exchange the GIL in each of its calls.
        """
        true_logits = logits[np.arange(len(logits)), token_ids]
        # Ties and NaN count against the token.
        rows, rival_ids = np.divmod(np.flatnonzero(~(logits < true_logits[:, None])), logits.shape[1])
        rivals = np.sort(rows * logits.shape[1] + self._sorted_indices[rival_ids]).data
        return [
            TokenScore(token_id, likeliest_id, *self._rank_token(token_id, rivals, row * logits.shape[1]))
            for row, (token_id, likeliest_id) in enumerate(
                zip(token_ids, logits.argmax(1).tolist(), strict=True)
            )
        ]

    def _rank_token(self, token_id: int, rivals: Sequence[int], offset: int) -> tuple[int | None, int | None]:
        """Return `TokenScore.rank` and `typed_character_count`.

        `rivals` is sorted. For each token that is at least as likely, it has `offset` plus its key's index.
        """
        key = self._keys[token_id]
        if key == _NO_WORD:
            return None, None
        ranks = []
        for typed_count in range(len(key)):
            matches = self._find_matching_keys(key[: 1 + typed_count])
            start = bisect.bisect_left(rivals, offset + matches.start)
            ranks.append(bisect.bisect_left(rivals, offset + matches.stop) - start - 1)
            if ranks[-1] < SUGGESTION_COUNT:
                return ranks[0], typed_count
        return ranks[0], None

    def score_sample(self, scores: Sequence[TokenScore]) -> EvaluationSums:
        """Return all sums but the loss. A word that the sample's end truncates is left out."""
        ends = [score for score in scores if score.token_id == self._eos_token_id]
        sums = EvaluationSums(
            token_count=len(scores),
            end_count=len(ends),
            top1_end_count=sum(score.likeliest_token_id == score.token_id for score in ends),
        )
        word_start = None
        for index, score in enumerate(scores):
            if word_start is not None and not self._continues_word(score.token_id):
                sums += self._score_word(scores[word_start:index], score.likeliest_token_id)
                word_start = None
            if word_start is None and score.rank is not None:
                word_start = index
        return sums

    def suggest_words(
        self, texts: Sequence[str], compute_logits: Callable[[list[list[int]]], np.ndarray]
    ) -> list[list[str]]:
        """Return the next words after each of `texts`, best first.

        `compute_logits` maps sequences of token IDs without BOS to one row each.
        """
        encodings = [self._tokenizer.encode(f"{text.strip()} a".lstrip()).ids for text in texts]
        contexts = [token_ids[:-1] for token_ids in encodings]
        suggestions = []
        for (*_, probe_id), logits in zip(encodings, compute_logits(contexts), strict=True):
            matching_ids = self._sorted_ids[self._find_matching_keys(self._keys[probe_id][0])]
            order = np.argsort(-logits[matching_ids])
            suggestions.append(matching_ids[order[:SUGGESTION_COUNT], None].tolist())
        incomplete = [
            (context, word) for context, words in zip(contexts, suggestions, strict=True) for word in words
        ]
        for length in range(2, MAX_SUGGESTED_WORD_TOKENS + 1):
            if not incomplete:
                break
            next_ids = compute_logits([context + word for context, word in incomplete]).argmax(1).tolist()
            for (_, word), next_id in zip(incomplete, next_ids, strict=True):
                if self._continues_word(next_id):
                    word.append(next_id)
            incomplete = [(context, word) for context, word in incomplete if len(word) == length]
        return [[self._tokenizer.decode(word).strip() for word in words] for words in suggestions]

    def _score_word(self, scores: Sequence[TokenScore], likeliest_next_id: int) -> EvaluationSums:
        """A word takes one keystroke for each character and for the space. A suggestion takes one."""
        token_ids = [score.token_id for score in scores]
        word = self._tokenizer.decode(token_ids).strip()
        if not any(character.isalnum() for character in word):
            return EvaluationSums()
        typed_count = len(word)
        word_rank = None
        is_rest_greedy = not self._continues_word(likeliest_next_id)
        for index, score in reversed(list(enumerate(scores))):
            if not is_rest_greedy:
                break
            if score.typed_character_count is not None:
                prefix = self._tokenizer.decode(token_ids[:index]).strip()
                typed_count = min(typed_count, len(prefix) + score.typed_character_count)
            if index == 0:
                word_rank = score.rank
            is_rest_greedy = score.likeliest_token_id == score.token_id
        return EvaluationSums(
            word_count=1,
            top1_word_count=int(word_rank == 0),
            top3_word_count=int(word_rank is not None and word_rank < SUGGESTION_COUNT),
            keystroke_count=len(word) + 1,
            saved_keystroke_count=len(word) - typed_count,
        )

    def _continues_word(self, token_id: int) -> bool:
        return self._keys[token_id].startswith(_JOINED)

    def _find_matching_keys(self, key_prefix: str) -> slice:
        start = bisect.bisect_left(self._sorted_keys, key_prefix)
        end = bisect.bisect_left(self._sorted_keys, key_prefix + "\U0010ffff", start)
        return slice(start, end)
