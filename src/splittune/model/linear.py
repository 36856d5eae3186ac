"""Products with a frozen matrix and with its transpose."""

import copy
import dataclasses
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

import torch
from torch.nn import functional

from splittune.model.backend import Backend, upload_tensor
from splittune.model.operations import Linear, StepwiseLinear

if TYPE_CHECKING:
    from splittune.model.int8_product import CenteredRows

RowReader = Callable[[torch.Tensor], torch.Tensor]
"""Maps row indices to a copy of those rows of a matrix."""

_TYPICAL_ROW_COUNT = 1024
_INT8_SIZE_MULTIPLE = 64
_MIN_INT8_SIZE = 576
"""Of both sides of a matrix. Below it, quantizing the operand takes most of the time that int8 saves."""
_MAX_EXACT_ROW_COUNT = 64
"""So few rows take little longer in floating point than the two that always need it."""
_MAX_MKL_VALUE_COUNT = 4096
"""Of a float32 matrix. Setting up a call of oneDNN takes about as long as such a product of 1,024 rows."""


def pad_rows(rows: torch.Tensor, row_count: int, device: torch.device, dtype: torch.dtype) -> torch.Tensor:
    """Return a copy of `rows` that is extended to `row_count` rows with zeros."""
    padded = torch.empty(row_count, rows.shape[1], device=device, dtype=dtype)
    padded[: len(rows)] = upload_tensor(rows, device)
    padded[len(rows) :] = 0
    return padded


def _pack_weight(weight: torch.Tensor, backend: Backend) -> torch.Tensor:
    if backend.packs_weights:
        return torch.ops.mkldnn._reorder_linear_weight(weight, _TYPICAL_ROW_COUNT)
    return weight


class FrozenLinear:
    """A `Linear` that holds its whole weight."""

    def __init__(
        self, weight: torch.Tensor, bias: torch.Tensor | None, backend: Backend, is_forward_only: bool = False
    ) -> None:
        """`weight` is [output_size, input_size], and may be retained. `bias` is float32."""
        if backend.matrix_dtype is torch.float32 and weight.numel() <= _MAX_MKL_VALUE_COUNT:
            backend = dataclasses.replace(backend, uses_onednn=False, packs_weights=False)
        self._uses_onednn = backend.uses_onednn
        weight = weight.to(backend.device, backend.matrix_dtype).contiguous()
        self._weight = _pack_weight(weight, backend)
        self._transposed_weight = None if is_forward_only else _pack_weight(weight.T, backend)
        bias_dtype = torch.float32 if backend.uses_onednn else backend.matrix_dtype
        self._bias = None if bias is None else bias.to(backend.device, bias_dtype)

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return self._multiply(inputs, self._weight, self._bias)

    def backward(self, output_gradient: torch.Tensor) -> torch.Tensor:
        assert self._transposed_weight is not None, "is_forward_only is set"
        return self._multiply(output_gradient, self._transposed_weight, None)

    def _multiply(self, rows: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None) -> torch.Tensor:
        if self._uses_onednn:
            return torch.ops.mkldnn._linear_pointwise.default(rows, weight, bias, "none", [], "")
        return functional.linear(rows, weight, bias)


class Int8Linear(StepwiseLinear):
    """A `Linear` on the CPU that holds its weight in int8 for each direction, and once in floating point.

    The latter multiplies the two rows whose errors would not average out over a step: its mean input, and
    its first row, which is the BOS row of every sample.
    """

    def __init__(self, exact: FrozenLinear, weight: torch.Tensor, is_forward_only: bool = False) -> None:
        # Imported on use, because numba takes time and memory that other precisions do not need.
        from splittune.model.int8_product import Int8Product

        self._exact = exact
        self._step_rows: Sequence[slice] = ()
        weight = weight.to(torch.bfloat16)
        self._product = Int8Product(weight, is_dithered=False)
        # Rounding to nearest would drop the many small entries of a gradient.
        self._transposed_product = None if is_forward_only else Int8Product(weight.T, is_dithered=True)

    def bind_steps(self, step_rows: Sequence[slice]) -> "Int8Linear":
        linear = copy.copy(self)
        linear._step_rows = step_rows
        return linear

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return self.multiply_operand(self.prepare_operand(inputs))

    def prepare_operand(self, inputs: torch.Tensor) -> "torch.Tensor | CenteredRows":
        """The result suits every `Int8Linear` with these inputs."""
        if len(inputs) <= _MAX_EXACT_ROW_COUNT:
            return inputs
        return self._product.quantize_rows(inputs, self._step_rows or [slice(0, len(inputs))])

    def multiply_operand(self, operand: "torch.Tensor | CenteredRows") -> torch.Tensor:
        if isinstance(operand, torch.Tensor):
            return self._exact.forward(operand)
        return self._product.multiply_centered_rows(operand, self._exact.forward(operand.exact_rows))

    def backward(self, output_gradient: torch.Tensor) -> torch.Tensor:
        assert self._transposed_product is not None, "is_forward_only is set"
        return self._transposed_product.multiply_rows(output_gradient)


def is_int8_faster(weight: torch.Tensor, backend: Backend) -> bool:
    has_int8_shape = all(size >= _MIN_INT8_SIZE and size % _INT8_SIZE_MULTIPLE == 0 for size in weight.shape)
    return backend.uses_int8 and has_int8_shape


def create_block_linear(weight: torch.Tensor, bias: torch.Tensor | None, backend: Backend) -> Linear:
    if is_int8_faster(weight, backend):
        return Int8Linear(FrozenLinear(weight, bias, backend, is_forward_only=True), weight)
    return FrozenLinear(weight, bias, backend)
