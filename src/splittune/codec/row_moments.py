"""The mean and the second moment of a tensor's rows, over the batches of a calibration."""

import torch

from splittune.codec.torch_products import multiply_transposed


class RowMoments:
    """Row 0 of each batch, the BOS row, is kept apart. Results are float64."""

    def __init__(self) -> None:
        self._row_count = 0
        self._centre = self._row_sum = self._product_sum = torch.tensor(0.0, dtype=torch.float32)
        self.bos_rows: list[torch.Tensor] = []

    def add_rows(self, tensor: torch.Tensor) -> None:
        if not self.bos_rows:
            # The sums are centred, because float32 cannot resolve a variance beside a huge mean.
            self._centre = tensor[1:].float().mean(0)
        rows = tensor[1:] - self._centre
        columns = rows.T.contiguous().numpy()
        self._product_sum = torch.from_numpy(multiply_transposed(columns, columns)).add_(self._product_sum)
        self._row_sum = rows.sum(0).add_(self._row_sum)
        self._row_count += len(rows)
        self.bos_rows.append(tensor[0].double())

    @property
    def mean(self) -> torch.Tensor:
        return self._row_sum.double() / self._row_count + self._centre

    @property
    def second_moment(self) -> torch.Tensor:
        mean = self.mean
        offset = mean - self._centre
        return self._product_sum.double().div_(self._row_count).addr_(offset, -offset).addr_(mean, mean)
