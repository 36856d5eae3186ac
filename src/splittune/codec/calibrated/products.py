"""Float32 matrix products."""

import numpy as np
import torch

_MIN_ONEDNN_OPERATION_COUNT = 1 << 24


def multiply_transposed(left: np.ndarray, right: np.ndarray) -> np.ndarray:
    """Return `left @ right.T`. On AMD processors oneDNN is 2.4 times as fast as PyTorch's default."""
    operands = [torch.from_numpy(np.ascontiguousarray(matrix, np.float32)) for matrix in (left, right)]
    if left.size * len(right) < _MIN_ONEDNN_OPERATION_COUNT or not torch.backends.mkldnn.is_available():
        return torch.nn.functional.linear(*operands).numpy()
    return torch.nn.functional.linear(*(operand.to_mkldnn() for operand in operands)).to_dense().numpy()
