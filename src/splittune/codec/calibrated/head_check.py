"""Tests whether a change of the head gradient equals the change of `expect_rows`.

It does for a frozen linear head under cross-entropy, and not, for example, with logit soft-capping.
"""

import torch

from splittune.model.batch import TokenBatch
from splittune.model.head import OutputHead

_ROW_COUNT = 64
_MAX_RELATIVE_ERROR = 0.05
"""Above the rounding error of a bfloat16 head."""


@torch.enable_grad()
def check_head_prediction(head: OutputHead, final_hidden: torch.Tensor, batch: TokenBatch) -> bool:
    """Compare the prediction with autograd, between rows of `final_hidden` and coarse versions of them."""
    exact, labels = final_hidden[1 : 1 + _ROW_COUNT], batch.labels[:_ROW_COUNT]
    coarse = (exact + exact.roll(1, dims=0)) / 2
    gradients = []
    for hidden in (exact, coarse):
        hidden = hidden.detach().clone().requires_grad_()
        loss = torch.nn.functional.cross_entropy(head.compute_logits(hidden), labels, reduction="sum")
        gradients.append(torch.autograd.grad(loss, hidden)[0])
    predicted = gradients[1] + head.expect_rows(exact) - head.expect_rows(coarse)
    return bool((predicted - gradients[0]).norm() <= _MAX_RELATIVE_ERROR * gradients[0].norm())
