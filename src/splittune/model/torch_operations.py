"""`Operations` in torch, on any device."""

import dataclasses
import operator
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
import torch
from torch.nn import functional

from splittune.model.backend import Backend, upload_tensor
from splittune.model.operations import Backward, Linear
from splittune.model.task_pool import open_task_pool
from splittune.model.weights import Weights

_MAX_LOADING_THREAD_COUNT = 4
_aten = torch.ops.aten
_ACTIVATIONS: dict[str, tuple[Callable[..., torch.Tensor], Callable[..., torch.Tensor]]] = {
    "gelu": (functional.gelu, _aten.gelu_backward.grad_input),
    "gelu_tanh": (
        partial(functional.gelu, approximate="tanh"),
        partial(_aten.gelu_backward.grad_input, approximate="tanh"),
    ),
    "silu": (functional.silu, _aten.silu_backward.grad_input),
}


class TorchOperations:
    library: Any = torch

    def __init__(self, weights: Weights, backend: Backend) -> None:
        self.architecture = weights.architecture
        self.device: Any = backend.device
        self.matrix_dtype: Any = backend.matrix_dtype
        self.rounds_operands = backend.matrix_dtype is not torch.float32
        self._weights = weights
        self._backend = backend
        activation = self.architecture.activation
        if activation == "gelu_tanh" and backend.matrix_dtype is torch.bfloat16:
            # The exact GELU is four times as fast, and differs by under 5e-4: one bfloat16 step at 0.1.
            activation = "gelu"
        self._activate, self._backpropagate = _ACTIVATIONS[activation]
        self._uses_gelu_kernel = activation == "gelu" and backend.uses_int8 and self.rounds_operands

    def require_float32(self) -> "TorchOperations":
        backend = dataclasses.replace(self._backend, matrix_dtype=torch.float32, uses_int8=False)
        return TorchOperations(self._weights, backend)

    def load_parts(self, loaders: Sequence[Callable[[], Any]]) -> list[Any]:
        with open_task_pool(_MAX_LOADING_THREAD_COUNT) as pool:
            return list(pool.map(operator.call, loaders))

    def load_linear(self, modules: Sequence[str], output_order: np.ndarray | None = None) -> Linear:
        order = None if output_order is None else torch.from_numpy(output_order)
        return self._weights.load_linear(modules, self._backend, order)

    def load_vector(self, name: str) -> torch.Tensor | None:
        if name not in self._weights:
            return None
        return self._weights.map_tensor(name).to(self.device, torch.float32, copy=True)

    def upload_array(self, array: np.ndarray | torch.Tensor) -> torch.Tensor:
        return upload_tensor(torch.as_tensor(array), self.device)

    def convert_type(self, array: torch.Tensor, dtype: torch.dtype, copy: bool = False) -> torch.Tensor:
        return array if array.dtype is dtype and not copy else array.to(dtype, copy=copy)

    def make_contiguous(self, array: torch.Tensor) -> torch.Tensor:
        return array.contiguous()

    def gather_rows(self, matrix: torch.Tensor, indices: torch.Tensor) -> torch.Tensor:
        return matrix.index_select(0, indices)

    def gather_columns(self, matrix: torch.Tensor, indices: torch.Tensor) -> torch.Tensor:
        return matrix.gather(1, indices.expand(len(matrix), -1))

    def scatter_columns(self, matrix: torch.Tensor, indices: torch.Tensor, values: torch.Tensor) -> None:
        matrix.scatter_(1, indices.expand(len(matrix), -1), values)

    def add_product(self, base: torch.Tensor, left: torch.Tensor, right: torch.Tensor) -> torch.Tensor:
        return base.addmm_(left, right)

    def store_product(
        self, output: torch.Tensor, left: torch.Tensor, right: torch.Tensor, scale: float
    ) -> None:
        output.baddbmm_(left, right, beta=0, alpha=scale)

    def apply_softmax(self, scores: torch.Tensor, mask: torch.Tensor, scale: float) -> None:
        torch.softmax(torch.add(mask, scores, alpha=scale, out=scores), -1, out=scores)

    def backpropagate_softmax(self, gradient: torch.Tensor, weights: torch.Tensor) -> torch.Tensor:
        return torch._softmax_backward_data(gradient, weights, -1, weights.dtype)

    def apply_activation(self, values: torch.Tensor, may_overwrite: bool = False) -> torch.Tensor:
        return self._activate(values)

    def backpropagate_activation(self, gradient: torch.Tensor, values: torch.Tensor) -> torch.Tensor:
        if self._uses_gelu_kernel:
            # Imported on use, because numba takes time and memory that other precisions do not need.
            from splittune.model.gelu_kernel import backpropagate_gelu

            return backpropagate_gelu(gradient, values)
        return self._backpropagate(gradient, values, grad_input=gradient)

    def apply_norm(
        self, hidden: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None
    ) -> tuple[torch.Tensor, Backward]:
        if self.architecture.has_rms_norm:
            return _apply_rms_norm(hidden, weight, self.architecture.norm_epsilon)
        return _apply_layer_norm(hidden, weight, bias, self.architecture.norm_epsilon)


def _apply_layer_norm(
    hidden: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None, epsilon: float
) -> tuple[torch.Tensor, Backward]:
    output, means, scales = torch.native_layer_norm(hidden, weight.shape, weight, bias, epsilon)

    def backward(gradient: torch.Tensor) -> torch.Tensor:
        return _aten.native_layer_norm_backward.default(
            gradient.float(), hidden, weight.shape, means, scales, weight, None, [True, False, False]
        )[0]

    return output, backward


def _apply_rms_norm(
    hidden: torch.Tensor, weight: torch.Tensor, epsilon: float
) -> tuple[torch.Tensor, Backward]:
    size = hidden.shape[1]
    squared_norms = torch.linalg.vector_norm(hidden, dim=1, keepdim=True).square_()
    scales = squared_norms.div_(size).add_(epsilon).rsqrt_()
    normalized = hidden * scales

    def backward(gradient: torch.Tensor) -> torch.Tensor:
        gradient = gradient * weight
        projections = (gradient * normalized).sum(1, keepdim=True)
        return gradient.addcmul_(normalized, projections, value=-1 / size).mul_(scales)

    return normalized * weight, backward
