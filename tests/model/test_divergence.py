from types import SimpleNamespace

import pytest
import torch

from splittune.model.batch import BatchLayout
from splittune.model.divergence import compute_excess_loss


def create_head(weight):
    return SimpleNamespace(
        iterate_row_chunks=lambda count: [slice(0, count)], compute_logits=lambda rows: rows @ weight.T
    )


def test_excess_loss_is_what_a_quantized_head_adds_to_the_loss():
    torch.manual_seed(0)
    layout = BatchLayout((20_000,))
    hidden = torch.randn(layout.row_count, 16)
    exact = torch.randn(200, 16) / 2
    quantized = (2 * exact).round() / 2
    labels = (hidden @ exact.T).softmax(1).multinomial(1)[:, 0]
    exact_loss, phone_loss = (
        torch.nn.functional.cross_entropy(hidden @ weight.T, labels, reduction="sum").item()
        for weight in (exact, quantized)
    )

    excess_loss = compute_excess_loss(create_head(exact), hidden, create_head(quantized), hidden, layout)

    assert excess_loss == pytest.approx(phone_loss - exact_loss, rel=0.1)
