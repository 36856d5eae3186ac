"""Scores a batch from its final hidden state. Phones and `splittune evaluate` both use this."""

import torch

from splittune.evaluation.keyboard import Keyboard, TokenScore
from splittune.evaluation.sums import EvaluationSums
from splittune.model.batch import TokenBatch
from splittune.model.head import OutputHead


def score_batch(
    head: OutputHead, keyboard: Keyboard, final_hidden: torch.Tensor, batch: TokenBatch
) -> EvaluationSums:
    sample_count = batch.layout.sample_count
    # Row 0 predicts the first token of every sample.
    hidden = torch.cat([final_hidden[:1].expand(sample_count, -1), final_hidden[1:]])
    labels = torch.cat([batch.first_labels, batch.labels])
    loss_sum = 0.0
    scores: list[TokenScore] = []
    for rows in head.iterate_row_chunks(len(hidden)):
        logits = head.compute_logits(hidden[rows])
        loss_sum -= float(logits.log_softmax(1).gather(1, labels[rows, None]).sum(dtype=torch.float64))
        scores += keyboard.score_tokens(logits.numpy(), labels[rows].tolist())
    sums = EvaluationSums()
    start = sample_count
    for first_score, row_count in zip(scores, batch.layout.sample_row_counts, strict=False):
        sums += keyboard.score_sample([first_score, *scores[start : start + row_count]])
        start += row_count
    return sums.replace_loss_sum(loss_sum)
