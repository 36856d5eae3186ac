"""The frozen output head and its cross-entropy loss."""

from collections.abc import Iterator

import torch

from splittune.model.backend import Backend, flush_denormals
from splittune.model.batch import TokenBatch
from splittune.model.checkpoint import Checkpoint

_CHUNK_LOGIT_COUNT = 1 << 23
_LOAD_ROW_COUNT = 4096


class OutputHead:
    """Takes and returns float32 CPU tensors. Logits exist for one chunk of rows at a time.

    The mean row is subtracted from the weight. Softmax does not change, and the logits lose their common
    offset (about -100 in GPT-2), at which bfloat16 would resolve only steps of 0.5.
    """

    def __init__(self, checkpoint: Checkpoint, backend: Backend) -> None:
        stored = checkpoint.map_tensor(f"{checkpoint.get_head_module()}.weight")
        stored_parts = stored.split(_LOAD_ROW_COUNT)
        mean_row = torch.stack([part.float().sum(0) for part in stored_parts]).sum(0) / len(stored)
        self._weight = torch.empty(stored.shape, dtype=backend.matrix_dtype, device=backend.device)
        for part, stored_part in zip(self._weight.split(_LOAD_ROW_COUNT), stored_parts, strict=True):
            part.copy_(stored_part - mean_row)
        self._mean_row = mean_row.to(backend.device)

    def compute_logits(self, hidden: torch.Tensor) -> torch.Tensor:
        """Return [row_count, vocabulary_size] logits, up to one constant per row. For a few rows only."""
        return self._project_rows(hidden).cpu()

    def iterate_row_chunks(self, row_count: int) -> Iterator[slice]:
        """Yield ranges of rows whose logits are small enough to hold."""
        chunk_row_count = max(1, _CHUNK_LOGIT_COUNT // len(self._weight))
        return (slice(start, start + chunk_row_count) for start in range(0, row_count, chunk_row_count))

    def expect_rows(self, hidden: torch.Tensor) -> torch.Tensor:
        """Return `softmax(hidden W^T) W`, [row_count, hidden_size]."""
        return (self._compute_expectation(hidden)[0] + self._mean_row).cpu()

    def compute_loss_gradient(
        self, final_hidden: torch.Tensor, batch: TokenBatch
    ) -> tuple[float, torch.Tensor]:
        """Return the cross-entropy summed over the batch's tokens, and its gradient at `final_hidden`."""
        hidden = final_hidden.to(self._weight.device)
        gradient, log_normalizers = self._compute_expectation(hidden)
        gradient[0] *= batch.layout.sample_count
        log_normalizers[0] *= batch.layout.sample_count
        label_rows = torch.cat(
            [
                self._weight[batch.first_labels].float().sum(0, keepdim=True),
                self._weight[batch.labels].float(),
            ]
        )
        losses = log_normalizers - (hidden * label_rows).sum(1)
        return float(losses.sum(dtype=torch.float64)), gradient.sub_(label_rows).cpu()

    def _project_rows(self, hidden: torch.Tensor) -> torch.Tensor:
        return (hidden.to(self._weight) @ self._weight.T).float()

    @flush_denormals()
    def _compute_expectation(self, hidden: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        """Return each row's expected centered weight row, and the log-sum-exp of its logits."""
        expected_rows = torch.empty(hidden.shape, device=self._weight.device)
        log_normalizers = torch.empty(len(hidden), device=self._weight.device)
        for rows in self.iterate_row_chunks(len(hidden)):
            logits = self._project_rows(hidden[rows])
            maxima = logits.amax(1, keepdim=True)
            exponentials = logits.sub_(maxima).exp_()
            totals = exponentials.sum(1, keepdim=True)
            expected_rows[rows] = (exponentials.to(self._weight.dtype) @ self._weight) / totals
            log_normalizers[rows] = (maxima + totals.log())[:, 0]
        return expected_rows, log_normalizers
