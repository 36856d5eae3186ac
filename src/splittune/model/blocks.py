"""A range of frozen transformer blocks with their LoRA adapters."""

from collections.abc import Callable

import torch

from splittune.model.attention import LoraAttention, order_projection_outputs
from splittune.model.attention_plan import AttentionPlan
from splittune.model.backend import Backend, upload_tensor
from splittune.model.checkpoint import Checkpoint
from splittune.model.layers import FrozenMlp, FrozenNorm
from splittune.model.spec import AdapterLayout, ModelSpec

_BlockBackward = Callable[[torch.Tensor, torch.Tensor, bool], None]
StackBackward = Callable[[torch.Tensor], torch.Tensor]


class StackedAdapters:
    """Converts between a flat adapter vector and [block, target * rank, hidden_size + projection size].

    A block's rows hold all of its A matrices beside its scaled and transposed B matrices, whose columns are
    in computed order and zero outside their own module. All targets then take one pair of products.
    """

    def __init__(self, spec: ModelSpec, layout: AdapterLayout, backend: Backend) -> None:
        architecture, names, rank = spec.architecture, spec.architecture.names, spec.settings.lora_rank
        target_count, hidden_size = len(names.lora_targets), spec.hidden_size
        columns = hidden_size + order_projection_outputs(architecture).argsort()
        module_columns = dict(
            zip(names.attention_inputs, columns.split(architecture.attention_input_sizes), strict=True)
        )
        self._shape = (len(layout.modules) // target_count, target_count * rank, hidden_size + len(columns))
        cells = torch.arange(torch.Size(self._shape).numel()).view(-1, rank, self._shape[2])
        indices = []
        for module_index, module_cells in enumerate(cells):
            up_columns = module_columns[names.lora_targets[module_index % target_count]]
            indices += [module_cells[:, :hidden_size].flatten(), module_cells[:, up_columns].T.flatten()]
        self._indices = torch.cat(indices).to(backend.device)
        self._scales = torch.full((self._shape[2],), spec.lora_scale, device=backend.device)
        self._scales[:hidden_size] = 1
        self._layout = layout

    def stack_values(self, adapters: torch.Tensor) -> torch.Tensor:
        self._layout.check_shape(adapters)
        stacked = self._scales.new_zeros(self._shape)
        stacked.view(-1).scatter_(0, self._indices, upload_tensor(adapters, stacked.device))
        return stacked.mul_(self._scales)

    def flatten_gradient(self, stacked_gradient: torch.Tensor) -> torch.Tensor:
        return stacked_gradient.mul_(self._scales).view(-1).index_select(0, self._indices)


class _Block:
    def __init__(self, checkpoint: Checkpoint, block_index: int, backend: Backend) -> None:
        names = checkpoint.architecture.names
        prefix = f"{names.blocks}.{block_index}."
        self._dtype = backend.matrix_dtype
        self._has_parallel_residual = checkpoint.architecture.has_parallel_residual
        self._attention_norm = FrozenNorm(checkpoint, prefix + names.attention_norm, backend)
        self.attention = LoraAttention(checkpoint, prefix, backend)
        self._mlp_norm = FrozenNorm(checkpoint, prefix + names.mlp_norm, backend)
        self._mlp = FrozenMlp(checkpoint, prefix, backend)

    def forward(
        self, hidden: torch.Tensor, plan: AttentionPlan, lora: torch.Tensor
    ) -> tuple[torch.Tensor, _BlockBackward]:
        """The returned function turns the output's gradient into the input's in place, if asked to."""
        dtype, is_parallel = self._dtype, self._has_parallel_residual
        normalized, backpropagate_attention_norm = self._attention_norm.forward(hidden)
        change, backpropagate_attention = self.attention.forward(normalized, plan, lora)
        attended = change.float().add_(hidden)
        normalized, backpropagate_mlp_norm = self._mlp_norm.forward(hidden if is_parallel else attended)
        change, backpropagate_mlp = self._mlp.forward(normalized.to(dtype))

        def backward(gradient: torch.Tensor, lora_gradient: torch.Tensor, propagates: bool) -> None:
            # The attention of a parallel block needs the gradient from before the MLP's is added.
            branch_gradient = gradient.to(self.attention.dtype, copy=True) if is_parallel else gradient
            if propagates or not is_parallel:
                gradient += backpropagate_mlp_norm(backpropagate_mlp(branch_gradient.to(dtype)))
            normalized_gradient = backpropagate_attention(branch_gradient, lora_gradient, propagates)
            if normalized_gradient is not None:
                gradient += backpropagate_attention_norm(normalized_gradient)

        return change.float().add_(attended), backward


class BlockStack:
    """Works on float32 [padded_row_count, hidden_size] tensors on the backend's device."""

    def __init__(
        self,
        spec: ModelSpec,
        checkpoint: Checkpoint,
        block_indices: range,
        layout: AdapterLayout,
        backend: Backend,
    ) -> None:
        self._blocks = [_Block(checkpoint, index, backend) for index in block_indices]
        self._adapters = StackedAdapters(spec, layout, backend)
        self._has_frozen_input = block_indices.start == 0
        self.max_operand_bytes = max(block.attention.dtype.itemsize for block in self._blocks)

    def forward(
        self, hidden: torch.Tensor, plan: AttentionPlan, adapters: torch.Tensor, keeps_state: bool
    ) -> tuple[torch.Tensor, StackBackward]:
        """The returned function needs `keeps_state`, and returns the flat adapter gradient.

        It turns its argument from the output's gradient into the input's, unless the input is the embedding.
        """
        stacked = self._adapters.stack_values(adapters)
        block_backwards = []
        for block, lora in zip(self._blocks, stacked, strict=True):
            hidden, block_backward = block.forward(hidden, plan, lora)
            if keeps_state:
                block_backwards.append(block_backward)
            del block_backward

        def backward(gradient: torch.Tensor) -> torch.Tensor:
            stacked_gradient = torch.empty_like(stacked)
            for index in reversed(range(len(stacked))):
                block_backwards.pop()(
                    gradient, stacked_gradient[index], index > 0 or not self._has_frozen_input
                )
            return self._adapters.flatten_gradient(stacked_gradient)

        return hidden, backward
