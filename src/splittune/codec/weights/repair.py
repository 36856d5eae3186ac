"""The shard's linear estimate of the error that a package's weights cause in the cut activation."""

from collections.abc import Sequence

import safetensors.torch
import torch

from splittune.codec.torch_products import FixedProduct, multiply_transposed
from splittune.model.backend import Backend

_RIDGE = 0.05
"""In median column variances. It stands for the codec's noise, which the repair must not amplify."""


def fit_repair(exact: Sequence[torch.Tensor], quantized: Sequence[torch.Tensor]) -> bytes:
    """Regress the error on the cut activation. Each argument holds the activations of the same batches."""
    inputs = torch.cat([activation[1:] for activation in quantized])
    errors = torch.cat([activation[1:] for activation in exact]).sub_(inputs)
    centre, bias = inputs.mean(0), errors.mean(0)
    columns = inputs.sub_(centre).T.contiguous().numpy()
    gram = torch.from_numpy(multiply_transposed(columns, columns)).double()
    gram.diagonal().add_(_RIDGE * gram.diagonal().median() + 1e-20)
    products = torch.from_numpy(multiply_transposed(columns, errors.T.numpy())).double()
    matrix = torch.linalg.solve(gram, products).to(torch.bfloat16).contiguous()
    bos_error = exact[0][0] - quantized[0][0]
    return safetensors.torch.save({"centre": centre, "matrix": matrix, "bias": bias, "bos_error": bos_error})


class CutRepair:
    """Takes and returns float32 CPU tensors of [row_count, hidden_size]."""

    def __init__(self, content: bytes, backend: Backend) -> None:
        """`content` is a result of `fit_repair`."""
        tensors = safetensors.torch.load(content)
        self._centre, self._bias, self._bos_error = tensors["centre"], tensors["bias"], tensors["bos_error"]
        matrix = tensors["matrix"].float().numpy()
        self._product = FixedProduct(matrix, backend)
        self._transposed_product = FixedProduct(matrix.T, backend)

    def repair_activation(self, activation: torch.Tensor, bos_rows: Sequence[int] = (0,)) -> torch.Tensor:
        errors = torch.from_numpy(self._product.multiply_rows((activation - self._centre).numpy()))
        errors += self._bias
        errors[list(bos_rows)] = self._bos_error
        return errors.add_(activation)

    def backpropagate_gradient(self, gradient: torch.Tensor, bos_rows: Sequence[int] = (0,)) -> torch.Tensor:
        changes = torch.from_numpy(self._transposed_product.multiply_rows(gradient.numpy()))
        changes[list(bos_rows)] = 0
        return changes.add_(gradient)
