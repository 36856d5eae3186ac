"""Compares approximate predictions with exact ones."""

import torch

from splittune.model.batch import BatchLayout
from splittune.model.head import OutputHead


def compute_excess_loss(
    exact_head: OutputHead,
    final_hidden: torch.Tensor,
    phone_head: OutputHead,
    decoded_hidden: torch.Tensor,
    layout: BatchLayout,
) -> float:
    """Return the expected rise of the summed loss from the phone's coded hidden state and quantized head.

    It is the Kullback-Leibler divergence of the phone's predictions from the exact ones, and needs no label.
    """
    divergences = []
    for rows in exact_head.iterate_row_chunks(layout.row_count):
        exact = exact_head.compute_logits(final_hidden[rows]).log_softmax(1)
        approximate = phone_head.compute_logits(decoded_hidden[rows]).log_softmax(1)
        divergences.append(torch.linalg.vecdot(exact.exp(), exact - approximate))
    row_divergences = torch.cat(divergences)
    return float(row_divergences.sum() + (layout.sample_count - 1) * row_divergences[0])
