"""Lets later rows of a matrix compensate the errors of earlier rows (journal/package-compensation.md)."""

import torch


class RowFeedback:
    """Divides the rows of each diagonal block of a metric into stages.

    `blocks` is [block_count, block_size, block_size] and positive definite. An error `e` in one column of a
    block's rows costs `e @ block @ e`.
    """

    def __init__(self, blocks: torch.Tensor, stage_count: int) -> None:
        block_count, block_size, _ = blocks.shape
        index_stages = torch.arange(block_size) * stage_count // block_size
        self.row_stages = index_stages.repeat(block_count)
        covariances = torch.linalg.inv(blocks.double())
        self._gains = []
        weights = []
        for stage_size in index_stages.bincount().tolist():
            metrics = torch.linalg.inv(covariances[:, :stage_size, :stage_size])
            gains = covariances[:, stage_size:, :stage_size] @ metrics
            covariances = (
                covariances[:, stage_size:, stage_size:] - gains @ covariances[:, :stage_size, stage_size:]
            )
            self._gains.append(gains.float())
            weights.append(metrics.diagonal(0, 1, 2))
        self.row_weights = torch.cat(weights, 1).flatten().float()
        """The cost of each row's error that remains after the compensation."""

    def compensate_errors(self, matrix: torch.Tensor, stage_index: int, errors: torch.Tensor) -> None:
        """Change the later stages' rows of `matrix` in place. `errors` are decoded minus target rows."""
        gains = self._gains[stage_index]
        block_count, later_row_count, stage_size = gains.shape
        blocks = matrix.view(block_count, -1, matrix.shape[1])
        blocks[:, blocks.shape[1] - later_row_count :] += gains @ errors.view(block_count, stage_size, -1)
