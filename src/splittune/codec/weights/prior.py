"""Estimates how often users type each token, which sets the precision of its rows."""

from collections.abc import Sequence

import torch

from splittune.model.spec import ModelSpec, load_tokenizer

_PREDICTION_TOKEN_COUNT = 30_000
"""The model's mean prediction weighs as much as the counts of this many tokens."""
_MAX_COUNT_WEIGHT = 0.7
_RANK_WEIGHT = 0.03
"""Of a Zipf law over token IDs, which a BPE tokenizer assigns in order of frequency."""
_RANK_OFFSET = 300
_MIN_EXPONENT = 0.77
_MAX_EXPONENT = 0.88
"""Users have frequent tokens that the text lacks, so the estimate is flattened: most for a short text."""
_ENCODED_MESSAGE_COUNT = 10_000


def estimate_token_frequencies(
    spec: ModelSpec, predicted_frequencies: torch.Tensor, messages: Sequence[str]
) -> torch.Tensor:
    """The model's predictions smooth the counts in `messages`, which cover text that it cannot predict."""
    tokenizer = load_tokenizer(spec)
    counts = torch.zeros(spec.vocabulary_size)
    for start in range(0, len(messages), _ENCODED_MESSAGE_COUNT):
        encodings = map(tokenizer.encode, messages[start : start + _ENCODED_MESSAGE_COUNT])
        token_ids = torch.tensor(
            [token_id for encoding in encodings for token_id in encoding.ids], dtype=torch.int64
        )
        counts += torch.bincount(token_ids, minlength=len(counts))
    token_count = float(counts.sum())
    count_weight = min(token_count / (token_count + _PREDICTION_TOKEN_COUNT), _MAX_COUNT_WEIGHT)
    exponent = min(_MIN_EXPONENT + count_weight * (1 - _MIN_EXPONENT), _MAX_EXPONENT)
    rank_frequencies = 1 / (torch.arange(len(counts)) + _RANK_OFFSET)
    frequencies = predicted_frequencies.lerp(counts / token_count, count_weight)
    frequencies = frequencies.lerp(rank_frequencies / rank_frequencies.sum(), _RANK_WEIGHT) ** exponent
    frequencies /= frequencies.sum()
    frequencies[[spec.bos_token_id, spec.eos_token_id]] = 1
    return frequencies
