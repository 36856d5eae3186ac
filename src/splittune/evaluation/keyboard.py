"""The keyboard whose suggestions are evaluated.

It offers the three likeliest tokens that match the characters typed so far, and completes each greedily to
a whole word. Whether it offers a given word therefore follows from one forward pass over the true text.
"""

import bisect
import codecs
import itertools
import re
import unicodedata
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from tokenizers import Tokenizer

from splittune.evaluation.sums import EvaluationSums

SUGGESTION_COUNT = 3
MAX_SUGGESTED_WORD_TOKENS = 16
MAX_COMPLETED_TOKEN_COUNT = 16
_SPACED = " "
_JOINED = "+"
_CONNECTOR = "'"
_NO_WORD = "-"
"""Kinds of token: it starts a word after a space, adds word characters, may connect two parts, or none."""
_CONNECTORS = "'\u2019\u200c\u200d"
"""Apostrophes and joiners, which belong to a word only inside it."""
_PARTIAL_CHARACTER = "\ufffd"
_PRINTABLE_BYTES = [*range(0x21, 0x7F), *range(0xA1, 0xAD), *range(0xAE, 0x100)]
_BYTES_BY_CHARACTER = {chr(value): value for value in _PRINTABLE_BYTES} | {
    chr(0x100 + index): value for index, value in enumerate(sorted(set(range(0x100)) - set(_PRINTABLE_BYTES)))
}
"""The alphabet of byte-level BPE."""
_CONTINUATION_BYTES = range(0x80, 0xC0)
_SUPPLEMENTARY_LEAD_BYTE = 0xF0


def _is_word_character(character: str) -> bool:
    """Combining marks count, but not the variation selectors of emoji."""
    is_mark = unicodedata.category(character) in ("Mn", "Mc") and not "\ufe00" <= character <= "\ufe0f"
    return character.isalnum() or is_mark


def _extract_word(text: str) -> str:
    """Return the word that `text` starts with, or "" if there is none."""
    characters = itertools.takewhile(
        lambda item: item in _CONNECTORS or _is_word_character(item), text.strip()
    )
    word = "".join(characters).strip(_CONNECTORS)
    return word if any(map(str.isalnum, word)) else ""


def _classify_text(text: str) -> str:
    """Return the kind of a token that decodes to `text`."""
    body = text.removeprefix(" ").lstrip(_CONNECTORS)
    if body and _is_word_character(body[0]):
        return _SPACED if text[0] == " " else _JOINED
    return _CONNECTOR if text and not text.strip(_CONNECTORS) else _NO_WORD


def _classify_bytes(content: bytes) -> str:
    """Return the likeliest kind of a token that holds a part of a character, without its context."""
    if content[0] in _CONTINUATION_BYTES:
        return _JOINED
    if any(connector.encode().startswith(content) for connector in _CONNECTORS):
        return _CONNECTOR
    if content.removeprefix(b" ")[0] >= _SUPPLEMENTARY_LEAD_BYTE:
        # In messages, these are nearly always emoji.
        return _NO_WORD
    completions = ((content + bytes([value] * 2)).decode(errors="ignore") for value in _CONTINUATION_BYTES)
    kinds = Counter(_classify_text(text) for text in completions if text.strip())
    return max(kinds, key=kinds.__getitem__, default=_NO_WORD)


def _read_token_bytes(piece: str, text: str) -> bytes:
    """`piece` is a token's entry in the vocabulary, and `text` its decoding."""
    if match := re.fullmatch("<0x([0-9A-F]{2})>", piece):
        return bytes.fromhex(match[1])
    if set(piece) <= _BYTES_BY_CHARACTER.keys():
        return bytes(map(_BYTES_BY_CHARACTER.__getitem__, piece))
    return text.encode()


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
        self._keys: list[str] = []
        """Each token's kind, followed by the characters that a user types for it."""
        self._partial_tokens: dict[int, bytes] = {}
        for token_id in range(vocabulary_size):
            text = tokenizer.decode([*anchor_ids, token_id])[anchor_length:]
            kind = _classify_text(text)
            if _PARTIAL_CHARACTER in text:
                self._partial_tokens[token_id] = _read_token_bytes(
                    tokenizer.id_to_token(token_id) or text, text
                )
                kind = _classify_bytes(self._partial_tokens[token_id])
            self._keys.append(kind + text.removeprefix(" ") if kind in (_SPACED, _JOINED) else kind)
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
        if key in (_NO_WORD, _CONNECTOR):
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
        word_end = 0
        for start, end, kind in self._group_characters([score.token_id for score in scores]):
            if word_start is not None and kind in (_SPACED, _NO_WORD):
                sums += self._score_word(scores[word_start:word_end], scores[word_end].likeliest_token_id)
                word_start = None
            if kind in (_SPACED, _JOINED):
                word_start = start if word_start is None else word_start
                word_end = end
        return sums

    def _group_characters(self, token_ids: Sequence[int]) -> Iterator[tuple[int, int, str]]:
        """Yield the start, end and kind of each shortest run of tokens that holds whole characters."""
        decoder = codecs.getincrementaldecoder("utf-8")("replace")
        start = 0
        text = ""
        for index, token_id in enumerate(token_ids):
            if (content := self._partial_tokens.get(token_id)) is None:
                decoder.reset()
                yield index, index + 1, self._keys[token_id][0]
            else:
                text += decoder.decode(content)
                if decoder.getstate()[0]:
                    continue
                yield start, index + 1, _classify_text(text)
            start = index + 1
            text = ""

    def suggest_words(
        self, texts: Sequence[str], compute_logits: Callable[[list[list[int]]], np.ndarray]
    ) -> list[list[str]]:
        """Return the next words after each of `texts`, best first.

        `compute_logits` maps sequences of token IDs without BOS to one row each.
        """
        suggestions = self._complete_tokens(texts, compute_logits, SUGGESTION_COUNT)
        for index, words in enumerate(suggestions):
            if len(words) < SUGGESTION_COUNT:
                [words] = self._complete_tokens([texts[index]], compute_logits, MAX_COMPLETED_TOKEN_COUNT)
                suggestions[index] = words[:SUGGESTION_COUNT]
        return suggestions

    def _complete_tokens(
        self, texts: Sequence[str], compute_logits: Callable[[list[list[int]]], np.ndarray], token_count: int
    ) -> list[list[str]]:
        """Complete the `token_count` likeliest tokens after each text, and keep those that become words."""
        encodings = [self._tokenizer.encode(f"{text.strip()} a".lstrip()).ids for text in texts]
        contexts = [token_ids[:-1] for token_ids in encodings]
        continuation_ids = [
            token_id
            for token_id, content in self._partial_tokens.items()
            if content[0] in _CONTINUATION_BYTES
        ]
        suggestions = []
        for (*_, probe_id), logits in zip(encodings, compute_logits(contexts), strict=True):
            matching_ids = self._sorted_ids[self._find_matching_keys(self._keys[probe_id][0])]
            matching_ids = np.setdiff1d(matching_ids, continuation_ids, assume_unique=True)
            order = np.argsort(-logits[matching_ids])
            suggestions.append(matching_ids[order[:token_count], None].tolist())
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
        return [
            [word for token_ids in words if (word := _extract_word(self._tokenizer.decode(token_ids)))]
            for words in suggestions
        ]

    def _score_word(self, scores: Sequence[TokenScore], likeliest_next_id: int) -> EvaluationSums:
        """A word takes one keystroke for each character and for the space. A suggestion takes one."""
        token_ids = [score.token_id for score in scores]
        word = _extract_word(self._tokenizer.decode(token_ids))
        if not word:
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
            is_rest_greedy = score.likeliest_token_id == score.token_id and self._continues_word(
                score.token_id
            )
        return EvaluationSums(
            word_count=1,
            top1_word_count=int(word_rank == 0),
            top3_word_count=int(word_rank is not None and word_rank < SUGGESTION_COUNT),
            keystroke_count=len(word) + 1,
            saved_keystroke_count=len(word) - typed_count,
        )

    def _continues_word(self, token_id: int) -> bool:
        return self._keys[token_id].startswith((_JOINED, _CONNECTOR))

    def _find_matching_keys(self, key_prefix: str) -> slice:
        start = bisect.bisect_left(self._sorted_keys, key_prefix)
        end = bisect.bisect_left(self._sorted_keys, key_prefix + "\U0010ffff", start)
        return slice(start, end)
