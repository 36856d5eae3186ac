"""Scores a batch from its final hidden state. Phones and `splittune evaluate` both use this."""

from collections.abc import Iterator
from typing import Protocol

import numpy as np

from splittune.evaluation.keyboard import Keyboard, TokenScore
from splittune.evaluation.sums import EvaluationSums
from splittune.model.batch import TokenBatch
from splittune.model.operations import Array


class Head(Protocol):
    def compute_logits(self, hidden: Array) -> Array: ...

    def iterate_row_chunks(self, row_count: int) -> Iterator[slice]: ...


def score_batch(head: Head, keyboard: Keyboard, final_hidden: Array, batch: TokenBatch) -> EvaluationSums:
    return sum(score_samples(head, keyboard, final_hidden, batch), EvaluationSums())


@np.errstate(all="ignore")
def score_samples(
    head: Head, keyboard: Keyboard, final_hidden: Array, batch: TokenBatch
) -> list[EvaluationSums]:
    sample_count = batch.layout.sample_count
    # Row 0 predicts the first token of every sample.
    hidden = final_hidden[np.maximum(np.arange(batch.layout.token_count) + 1 - sample_count, 0)]
    labels = np.concatenate([batch.first_labels, batch.labels])
    losses: list[float] = []
    scores: list[TokenScore] = []
    for rows in head.iterate_row_chunks(len(hidden)):
        logits = np.asarray(head.compute_logits(hidden[rows]))
        scores += keyboard.score_tokens(logits, labels[rows].tolist())
        logits = logits - logits.max(1, keepdims=True)
        label_logits = logits[np.arange(len(logits)), labels[rows]]
        losses += (np.log(np.exp(logits, out=logits).sum(1)) - label_logits).tolist()
    sample_sums = []
    start = sample_count
    for index, row_count in enumerate(batch.layout.sample_row_counts):
        rows = slice(start, start + row_count)
        sums = keyboard.score_sample([scores[index], *scores[rows]])
        sample_sums.append(sums.replace_loss_sum(losses[index] + sum(losses[rows])))
        start = rows.stop
    return sample_sums
