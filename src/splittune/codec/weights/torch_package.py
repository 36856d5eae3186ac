"""The weights of a phone package in torch, for shards and calibrations."""

import numpy as np
import torch

from splittune.codec.weights.package import PackageTensors
from splittune.model.linear import RowReader
from splittune.model.weights import Weights


class PackageWeights(PackageTensors, Weights):
    def create_row_reader(self, name: str) -> RowReader:
        if not self.is_quantized(name):
            return super().create_row_reader(name)
        matrix = self.open_tensor(name)
        return lambda indices: torch.from_numpy(matrix.read_rows(indices.numpy()))

    def read_linear_weight(self, module: str) -> torch.Tensor:
        if not self.is_quantized(f"{module}.weight"):
            return super().read_linear_weight(module)
        matrix = self.open_tensor(f"{module}.weight")
        return torch.from_numpy(matrix.read_rows(np.arange(matrix.shape[0])))
