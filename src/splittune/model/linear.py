"""Products with a frozen matrix and with its transpose."""

from collections.abc import Callable, Iterator, Sequence
from typing import Protocol

import torch
from torch.nn import functional

from splittune.model.backend import Backend, upload_tensor

RowReader = Callable[[torch.Tensor], torch.Tensor]
"""Maps row indices to a copy of those rows of a matrix."""

_TYPICAL_ROW_COUNT = 1024
_TILE_VALUE_COUNT = 1 << 20
_INT8_SIZE_MULTIPLE = 64
_MIN_INT8_SIZE = 576
"""Of both sides of a matrix. Below it, quantizing the operand takes most of the time that int8 saves."""
_CENTER_ROW_COUNT = 32
_MAX_EXACT_ROW_COUNT = 64
"""So few rows take little longer in floating point than the two that always need it."""


def round_up(count: int, multiple: int) -> int:
    return -(-count // multiple) * multiple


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


class Linear(Protocol):
    """Takes and returns contiguous matrices of the backend's `matrix_dtype`."""

    def forward(self, inputs: torch.Tensor) -> torch.Tensor: ...

    def backward(self, output_gradient: torch.Tensor) -> torch.Tensor: ...


class FrozenLinear:
    """A `Linear` that holds its whole weight."""

    def __init__(
        self, weight: torch.Tensor, bias: torch.Tensor | None, backend: Backend, is_forward_only: bool = False
    ) -> None:
        """`weight` is [output_size, input_size], and may be retained. `bias` is float32."""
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


class Int8Linear:
    """A `Linear` on the CPU that holds its weight in int8 for each direction, and once in floating point.

    The latter multiplies the two rows whose errors would not average out over a batch: the mean input, and
    row 0, which is the BOS row of every sample.
    """

    def __init__(self, exact: FrozenLinear, weight: torch.Tensor, is_forward_only: bool = False) -> None:
        # Imported on use, because numba takes time and memory that other precisions do not need.
        from splittune.model.int8_product import Int8Product

        self._exact = exact
        weight = weight.to(torch.bfloat16)
        self._product = Int8Product(weight, is_dithered=False)
        # Rounding to nearest would drop the many small entries of a gradient.
        self._transposed_product = None if is_forward_only else Int8Product(weight.T, is_dithered=True)

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        if len(inputs) <= _MAX_EXACT_ROW_COUNT:
            return self._exact.forward(inputs)
        center = inputs[1 :: len(inputs) // _CENTER_ROW_COUNT].mean(0)
        first_output, center_output = self._exact.forward(torch.stack([inputs[0], center]))
        outputs = self._product.multiply_centered_rows(inputs, center, center_output)
        outputs[0] = first_output
        return outputs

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


class StreamedLinear:
    """A `Linear` on the CPU that reads its weight again for every product, one tile of rows at a time."""

    def __init__(
        self,
        matrices: Sequence[tuple[RowReader, tuple[int, int]]],
        bias: torch.Tensor | None,
        backend: Backend,
        output_order: torch.Tensor | None,
    ) -> None:
        """`matrices` are (reader, shape) pairs to stack. `output_order` permutes the outputs."""
        self._tiles = [
            (read_rows, indices)
            for read_rows, (row_count, column_count) in matrices
            for indices in torch.arange(row_count).split(round_up(_TILE_VALUE_COUNT // column_count, 64))
        ]
        self._tile_sizes = [len(indices) for _, indices in self._tiles]
        self._biases = [None] * len(self._tiles) if bias is None else bias.split(self._tile_sizes)
        self._backend = backend
        self._output_order = output_order

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        outputs = inputs.new_empty(len(inputs), sum(self._tile_sizes))
        for tile, part in zip(self._read_tiles(), outputs.split(self._tile_sizes, dim=1), strict=True):
            part.copy_(tile.forward(inputs))
        if self._output_order is None:
            return outputs
        return outputs.gather(1, self._output_order.expand_as(outputs))

    def backward(self, output_gradient: torch.Tensor) -> torch.Tensor:
        if self._output_order is not None:
            output_gradient = output_gradient.gather(
                1, self._output_order.argsort().expand_as(output_gradient)
            )
        parts = output_gradient.split(self._tile_sizes, dim=1)
        terms = (
            tile.backward(part.contiguous()) for tile, part in zip(self._read_tiles(), parts, strict=True)
        )
        gradient = next(terms).float()
        for term in terms:
            gradient += term
        return gradient.to(output_gradient.dtype)

    def _read_tiles(self) -> Iterator[FrozenLinear]:
        for (read_rows, indices), bias in zip(self._tiles, self._biases, strict=True):
            yield FrozenLinear(read_rows(indices), bias, self._backend)
