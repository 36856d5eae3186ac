"""The LoRA adapters of one pass through a range of blocks, and their gradient."""

from dataclasses import dataclass

import numpy as np

from splittune.model.architecture import Architecture
from splittune.model.operations import Array, Linear, Operations, StepwiseLinear, list_slices
from splittune.model.spec import AdapterLayout, ModelSpec


def order_projection_outputs(architecture: Architecture) -> np.ndarray:
    """Return the checkpoint's output index for each output of the input projection as it is computed.

    The computed order is [query|key|value, head, value], and each pair that rotates together is adjacent, so
    that the rotation is one complex product. Permuting queries and keys alike leaves the scores unchanged.
    """
    heads = np.arange(sum(architecture.attention_input_sizes)).reshape(-1, architecture.head_size)
    if architecture.has_interleaved_heads:
        heads = heads.reshape(-1, 3, architecture.head_size).swapaxes(0, 1).reshape(heads.shape)
    rotated = heads[: -architecture.key_value_head_count, : architecture.rotary_size]
    rotated[:] = rotated.reshape(len(rotated), 2, architecture.rotary_size // 2).mT.reshape(rotated.shape)
    return heads.ravel()


class ProjectionStacking:
    """Maps the adapters of the attention inputs to [block, target * rank, hidden_size + projection size].

    A block's rows hold all of its A matrices beside its scaled and transposed B matrices, whose columns are
    in computed order and zero outside their own module. All targets then take one pair of products.
    """

    def __init__(self, spec: ModelSpec, layout: AdapterLayout, operations: Operations) -> None:
        architecture = spec.architecture
        hidden_size = spec.hidden_size
        rank = spec.settings.lora_rank
        columns = hidden_size + order_projection_outputs(architecture).argsort()
        module_ranges = list_slices(architecture.attention_input_sizes)
        target_columns = [
            columns[module_range]
            for module, module_range in zip(architecture.names.attention_inputs, module_ranges, strict=True)
            if module in spec.lora_targets
        ]
        block_count = len(layout.modules) // len(spec.lora_targets)
        self.shape = (block_count, len(target_columns) * rank, hidden_size + len(columns))
        self.flat_shape = (block_count, self.shape[1] * self.shape[2])
        cells = np.arange(self.flat_shape[1]).reshape(len(target_columns), rank, self.shape[2])
        indices = [cells[:0]]
        for module_cells, up_columns in zip(cells, target_columns, strict=True):
            indices += [module_cells[:, :hidden_size], module_cells[:, up_columns].T]
        self.indices = operations.upload_array(np.concatenate(indices, axis=None))
        """The cell of each of a block's first values, since attention inputs come first."""
        scales = np.full(self.shape[2], spec.lora_scale, np.float32)
        scales[:hidden_size] = 1
        self.scales = operations.upload_array(scales)
        self.lora_scale = spec.lora_scale
        self.layout = layout
        self.operations = operations
        self.other_module_indices = {
            module: index
            for index, module in enumerate(layout.modules)
            if index % len(spec.lora_targets) >= len(target_columns)
        }


class PassAdapters:
    def __init__(self, stacking: ProjectionStacking, values: Array, step_rows: list[slice]) -> None:
        stacking.layout.check_shape(values)
        self.step_rows = step_rows if len(step_rows) > 1 else [slice(None)]
        """A single step includes the padding, so that its products have a shape that recurs."""
        self._stacking = stacking
        operations = stacking.operations
        values = operations.upload_array(values)
        cells = operations.library.zeros(stacking.flat_shape, dtype=values.dtype, device=operations.device)
        block_values = values.reshape(len(cells), -1)[:, : len(stacking.indices)]
        operations.scatter_columns(cells, stacking.indices, block_values)
        self.stacked = cells.reshape(stacking.shape)
        self.stacked *= stacking.scales
        self.has_other_modules = bool(stacking.other_module_indices)
        """Whether modules other than the attention inputs have adapters."""
        self._matrices = stacking.layout.split_matrices(values) if self.has_other_modules else []
        self._gradients: dict[int, list[list[Array]]] = {}

    def bind_steps(self, linear: Linear) -> Linear:
        is_stepwise = len(self.step_rows) > 1 and isinstance(linear, StepwiseLinear)
        return linear.bind_steps(self.step_rows) if is_stepwise else linear  # type: ignore[attr-defined]

    def adapt_linear(self, module: str, linear: Linear) -> Linear:
        """Return `linear` with the adapter of `module`, if it has one, for one forward and backward call."""
        linear = self.bind_steps(linear)
        index = self._stacking.other_module_indices.get(module)
        if index is None:
            return linear
        operations = self._stacking.operations
        down, up = (
            operations.convert_type(matrix, matrix.dtype, copy=True)
            for matrix in self._matrices[2 * index : 2 * index + 2]
        )
        gradients = self._gradients.setdefault(index, [[] for _ in self.step_rows])
        return _AdaptedLinear(
            operations, linear, down, up, self._stacking.lora_scale, self.step_rows, gradients
        )

    def flatten_gradients(self, stacked_gradients: Array) -> Array:
        """Concatenate the steps' flat gradients, from those of `stacked` and of the adapted modules."""
        stacking = self._stacking
        operations = stacking.operations
        stacked_gradients *= stacking.scales
        block_count, cell_count = stacking.flat_shape
        cells = stacked_gradients.reshape(len(stacked_gradients) * block_count, cell_count)
        gradient = operations.gather_columns(cells, stacking.indices)
        if self._gradients:
            concatenate = operations.library.concatenate
            step_pairs = zip(*(pairs for _, pairs in sorted(self._gradients.items())), strict=True)
            matrices = [matrix for pairs in step_pairs for pair in pairs for matrix in pair]
            others = concatenate([operations.convert_type(item, gradient.dtype).ravel() for item in matrices])
            gradient = concatenate([gradient, others.reshape(len(gradient), -1)], 1)
        return gradient.ravel()


@dataclass
class _AdaptedLinear:
    operations: Operations
    base: Linear
    down: Array
    up: Array
    scale: float
    step_rows: list[slice]
    gradients: list[list[Array]]
    """For each step, `backward` appends those of `down` and `up`."""

    def forward(self, inputs: Array) -> Array:
        down, up = self._convert_matrices(inputs)
        self._inputs = inputs
        self._reduced = self.scale * (inputs @ down.T)
        return self.operations.add_product(self.base.forward(inputs), self._reduced, up.T)

    def backward(self, output_gradient: Array) -> Array:
        down, up = self._convert_matrices(output_gradient)
        reduced_gradient = self.scale * (output_gradient @ up)
        for rows, pair in zip(self.step_rows, self.gradients, strict=True):
            pair += [
                reduced_gradient[rows].T @ self._inputs[rows],
                output_gradient[rows].T @ self._reduced[rows],
            ]
        return self.operations.add_product(self.base.backward(output_gradient), reduced_gradient, down)

    def _convert_matrices(self, operand: Array) -> list[Array]:
        return [self.operations.convert_type(matrix, operand.dtype) for matrix in (self.down, self.up)]
