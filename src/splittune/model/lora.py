"""The LoRA adapters of one pass through a range of blocks, and their gradient."""

from dataclasses import dataclass

import torch

from splittune.model.architecture import Architecture
from splittune.model.backend import Backend, upload_tensor
from splittune.model.linear import Linear
from splittune.model.spec import AdapterLayout, ModelSpec


def order_projection_outputs(architecture: Architecture) -> torch.Tensor:
    """Return the checkpoint's output index for each output of the input projection as it is computed.

    The computed order is [query|key|value, head, value], and each pair that rotates together is adjacent, so
    that the rotation is one complex product. Permuting queries and keys alike leaves the scores unchanged.
    """
    heads = torch.arange(sum(architecture.attention_input_sizes)).view(-1, architecture.head_size)
    if architecture.has_interleaved_heads:
        heads = heads.unflatten(0, (-1, 3)).transpose(0, 1).reshape(heads.shape)
    rotated = heads[: -architecture.key_value_head_count, : architecture.rotary_size]
    rotated.copy_(rotated.unflatten(1, (2, architecture.rotary_size // 2)).mT.flatten(1).clone())
    return heads.flatten()


class ProjectionStacking:
    """Maps the adapters of the attention inputs to [block, target * rank, hidden_size + projection size].

    A block's rows hold all of its A matrices beside its scaled and transposed B matrices, whose columns are
    in computed order and zero outside their own module. All targets then take one pair of products.
    """

    def __init__(self, spec: ModelSpec, layout: AdapterLayout, backend: Backend) -> None:
        architecture = spec.architecture
        hidden_size = spec.hidden_size
        rank = spec.settings.lora_rank
        columns = hidden_size + order_projection_outputs(architecture).argsort()
        column_groups = columns.split(architecture.attention_input_sizes)
        target_columns = [
            group
            for module, group in zip(architecture.names.attention_inputs, column_groups, strict=True)
            if module in spec.lora_targets
        ]
        block_count = len(layout.modules) // len(spec.lora_targets)
        self.shape = (block_count, len(target_columns) * rank, hidden_size + len(columns))
        cells = torch.arange(self.shape[1] * self.shape[2]).view(len(target_columns), rank, self.shape[2])
        indices = [cells.new_empty(0)]
        for module_cells, up_columns in zip(cells, target_columns, strict=True):
            indices += [module_cells[:, :hidden_size].flatten(), module_cells[:, up_columns].T.flatten()]
        self.indices = torch.cat(indices).to(backend.device).expand(block_count, -1)
        """[block, value]: the cell of each of a block's first values, since attention inputs come first."""
        self.scales = torch.full(
            (self.shape[2],), spec.lora_scale, device=backend.device, dtype=torch.float32
        )
        self.scales[:hidden_size] = 1
        self.lora_scale = spec.lora_scale
        self.layout = layout
        self.other_module_indices = {
            module: index
            for index, module in enumerate(layout.modules)
            if index % len(spec.lora_targets) >= len(target_columns)
        }


class PassAdapters:
    def __init__(self, stacking: ProjectionStacking, values: torch.Tensor) -> None:
        stacking.layout.check_shape(values)
        self._stacking = stacking
        values = upload_tensor(values, stacking.scales.device)
        self.stacked = values.new_zeros(stacking.shape)
        self.stacked.flatten(1).scatter_(1, stacking.indices, values.view(len(self.stacked), -1))
        self.stacked.mul_(stacking.scales)
        self.has_other_modules = bool(stacking.other_module_indices)
        """Whether modules other than the attention inputs have adapters."""
        self._matrices = stacking.layout.split_matrices(values) if self.has_other_modules else []
        self._gradients: dict[int, list[torch.Tensor]] = {}

    def adapt_linear(self, module: str, linear: Linear) -> Linear:
        """Return `linear` with the adapter of `module`, if it has one, for one forward and backward call."""
        index = self._stacking.other_module_indices.get(module)
        if index is None:
            return linear
        down, up = self._matrices[2 * index : 2 * index + 2]
        gradients = self._gradients.setdefault(index, [])
        return _AdaptedLinear(linear, down.clone(), up.clone(), self._stacking.lora_scale, gradients)

    def flatten_gradient(self, stacked_gradient: torch.Tensor) -> torch.Tensor:
        """Return the flat gradient, from that of `stacked` and those of the adapted linear modules."""
        stacking = self._stacking
        gradient = stacked_gradient.mul_(stacking.scales).flatten(1).gather(1, stacking.indices)
        if self._gradients:
            matrices = [matrix for _, pair in sorted(self._gradients.items()) for matrix in pair]
            others = torch.cat([matrix.float().flatten() for matrix in matrices])
            gradient = torch.cat([gradient, others.view(len(gradient), -1)], dim=1)
        return gradient.flatten()


@dataclass
class _AdaptedLinear:
    base: Linear
    down: torch.Tensor
    up: torch.Tensor
    scale: float
    gradients: list[torch.Tensor]
    """`backward` appends those of `down` and `up`."""

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        self._inputs = inputs
        self._reduced = self.scale * (inputs @ self.down.to(inputs.dtype).T)
        return self.base.forward(inputs).addmm_(self._reduced, self.up.to(inputs.dtype).T)

    def backward(self, output_gradient: torch.Tensor) -> torch.Tensor:
        dtype = output_gradient.dtype
        reduced_gradient = self.scale * (output_gradient @ self.up.to(dtype))
        self.gradients += [reduced_gradient.T @ self._inputs, output_gradient.T @ self._reduced]
        return self.base.backward(output_gradient).addmm_(reduced_gradient, self.down.to(dtype))
