"""The frozen output head and its cross-entropy loss."""

import random
from collections.abc import Iterator
from typing import Any

import torch

from splittune.model.backend import Backend, download_tensor, flush_denormals
from splittune.model.batch import BatchLayout, TokenBatch
from splittune.model.checkpoint import Checkpoint
from splittune.model.linear import FrozenLinear, pad_rows, round_up

_CHUNK_LOGIT_BYTES = {"cpu": 28 << 20, "cuda": 256 << 20}
"""On the CPU, below the 32 MiB from which glibc maps every allocation anew."""
_LOAD_ROW_COUNT = 1024
_ENTROPY_ROW_COUNT = 32


class _Projection(torch.autograd.Function):
    """Makes `compute_logits` differentiable."""

    @staticmethod
    def forward(context: Any, hidden: torch.Tensor, linear: FrozenLinear) -> torch.Tensor:
        context.linear = linear
        return linear.forward(hidden)

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor) -> tuple[torch.Tensor, None]:
        return context.linear.backward(gradients[0].contiguous()), None


class OutputHead:
    """Takes and returns float32 CPU tensors. Logits exist for one chunk of rows at a time.

    The mean row is subtracted from the weight. Softmax does not change, and the logits lose their common
    offset (about -100 in GPT-2), at which bfloat16 would resolve only steps of 0.5.
    """

    def __init__(self, checkpoint: Checkpoint, backend: Backend) -> None:
        stored = checkpoint.map_tensor(f"{checkpoint.get_head_module()}.weight")
        self._backend, self._vocabulary_size = backend, len(stored)
        mean_row = sum(
            (part.float().sum(0) for part in stored.split(_LOAD_ROW_COUNT)), torch.tensor(0.0)
        ) / len(stored)
        weight = torch.zeros(round_up(len(stored), 64), stored.shape[1], dtype=backend.matrix_dtype)
        for start in range(0, len(stored), _LOAD_ROW_COUNT):
            weight[: len(stored)][start : start + _LOAD_ROW_COUNT] = (
                stored[start : start + _LOAD_ROW_COUNT] - mean_row
            )
        del stored
        self._row_multiple = checkpoint.architecture.row_multiple
        self._mean_row = mean_row.to(backend.device)
        chunk_row_count = _CHUNK_LOGIT_BYTES[backend.device.type] // weight[:, 0].nbytes
        self._max_chunk_row_count = max(1, chunk_row_count // self._row_multiple) * self._row_multiple
        self._linear = FrozenLinear(weight, None, backend)

    def compute_logits(self, hidden: torch.Tensor) -> torch.Tensor:
        """Return [row_count, vocabulary_size] logits, up to one constant per row. For a few rows only."""
        operand = hidden.to(self._backend.device, self._backend.matrix_dtype).contiguous()
        return _Projection.apply(operand, self._linear)[:, : self._vocabulary_size].to("cpu", torch.float32)

    def iterate_row_chunks(self, row_count: int) -> Iterator[slice]:
        """Yield similarly long ranges of rows whose logits are small enough to hold."""
        chunk_count = max(1, -(-row_count // self._max_chunk_row_count))
        chunk_row_count = round_up(max(1, -(-row_count // chunk_count)), self._row_multiple)
        starts = range(0, row_count, chunk_row_count)
        return (slice(start, min(start + chunk_row_count, row_count)) for start in starts)

    @flush_denormals()
    def expect_rows(self, hidden: torch.Tensor) -> torch.Tensor:
        """Return `softmax(hidden W^T) W`, [row_count, hidden_size]."""
        expected_rows = torch.empty(hidden.shape, device=self._backend.device)
        for rows in self.iterate_row_chunks(len(hidden)):
            expected_rows[rows] = self._linear.backward(self._compute_probabilities(hidden[rows]))[
                : rows.stop - rows.start
            ]
        return download_tensor(expected_rows.add_(self._mean_row))

    @flush_denormals()
    def compute_loss_gradient(
        self, final_hidden: torch.Tensor, batch: TokenBatch
    ) -> tuple[float, torch.Tensor]:
        """Return the cross-entropy summed over the batch's tokens, and its gradient at `final_hidden`."""
        device, sample_count = self._backend.device, batch.layout.sample_count
        labels = torch.cat([batch.first_labels, batch.labels]).to(device)
        label_rows = (torch.arange(len(labels), device=device) - sample_count + 1).clamp_(min=0)
        label_probabilities = torch.empty(len(labels), device=device)
        gradient = torch.empty(final_hidden.shape, device=device)
        for rows in self.iterate_row_chunks(len(final_hidden)):
            probabilities = self._compute_probabilities(final_hidden[rows])
            tokens = slice(rows.start and rows.start + sample_count - 1, rows.stop + sample_count - 1)
            cells = (label_rows[tokens] - rows.start, labels[tokens])
            label_probabilities[tokens] = probabilities[cells]
            first_row = probabilities[0].float() * sample_count
            probabilities[cells] -= 1
            if rows.start == 0:
                # Row 0 predicts the first token of every sample, and those may repeat.
                probabilities[0] = first_row - labels[:sample_count].bincount(minlength=len(first_row))
            gradient[rows] = self._linear.backward(probabilities)[: rows.stop - rows.start]
            del probabilities
        losses = -label_probabilities.clamp_(min=torch.finfo(torch.float32).tiny).log_()
        return float(losses.sum(dtype=torch.float64)), download_tensor(gradient)

    @flush_denormals()
    def estimate_loss_sum(
        self, final_hidden: torch.Tensor, head_gradient: torch.Tensor, layout: BatchLayout
    ) -> float:
        """Estimate the summed cross-entropy without the labels.

        A row's loss is the entropy of its prediction plus the inner product of its hidden state and gradient.
        The entropy is averaged over a few random rows, because all rows would cost another head product.
        """
        rows = [0, *random.sample(range(1, layout.row_count), min(_ENTROPY_ROW_COUNT, layout.row_count) - 1)]
        probabilities = self._compute_probabilities(final_hidden[rows])[: len(rows)].float()
        logarithms = probabilities.clamp(min=torch.finfo(torch.float32).tiny).log_()
        entropies = -logarithms.mul_(probabilities).sum(1).cpu()
        entropy_sum = layout.sample_count * entropies[0] + (layout.row_count - 1) * entropies[1:].mean()
        return float(entropy_sum + (final_hidden * head_gradient).sum())

    def _compute_probabilities(self, hidden: torch.Tensor) -> torch.Tensor:
        """Both dimensions of the result are padded. Padding tokens have probability 0."""
        backend = self._backend
        logits = self._linear.forward(
            pad_rows(hidden, round_up(len(hidden), self._row_multiple), backend.device, backend.matrix_dtype)
        )
        logits[:, self._vocabulary_size :] = -torch.inf
        return torch.softmax(logits, 1, out=logits)
