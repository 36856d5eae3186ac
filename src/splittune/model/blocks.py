"""A range of frozen transformer blocks with their LoRA adapters."""

from collections.abc import Callable
from functools import partial

import torch

from splittune.model.attention import LoraAttention
from splittune.model.attention_plan import AttentionPlan, count_padded_rows, pack_samples
from splittune.model.backend import Backend
from splittune.model.batch import BatchLayout
from splittune.model.layers import FrozenMlp, load_optional_norm
from splittune.model.lora import PassAdapters, ProjectionStacking
from splittune.model.spec import AdapterLayout, ModelSpec
from splittune.model.weights import Weights, load_parts

_BlockBackward = Callable[[torch.Tensor, torch.Tensor], None]
StackBackward = Callable[[torch.Tensor], torch.Tensor]


class _Block:
    def __init__(self, weights: Weights, block_index: int, backend: Backend) -> None:
        names = weights.architecture.names
        prefix = f"{names.blocks}.{block_index}."
        self._dtype = backend.matrix_dtype
        self._has_parallel_residual = weights.architecture.has_parallel_residual
        self._attention_norm = load_optional_norm(weights, prefix, names.attention_norm, backend)
        self.attention = LoraAttention(weights, block_index, backend)
        self._attention_output_norm = load_optional_norm(
            weights, prefix, names.attention_output_norm, backend
        )
        self._mlp_norm = load_optional_norm(weights, prefix, names.mlp_norm, backend)
        self._mlp = FrozenMlp(weights, prefix, backend)
        self._mlp_output_norm = load_optional_norm(weights, prefix, names.mlp_output_norm, backend)

    def forward(
        self,
        hidden: torch.Tensor,
        plan: AttentionPlan,
        lora: torch.Tensor,
        adapters: PassAdapters,
        propagates: bool,
    ) -> tuple[torch.Tensor, _BlockBackward]:
        """The returned function turns the output's gradient into the input's in place, if `propagates`."""
        dtype = self._dtype
        is_parallel = self._has_parallel_residual
        normalized, backpropagate_attention_norm = self._attention_norm(hidden)
        change, backpropagate_attention = self.attention.forward(normalized, plan, lora, adapters)
        change, backpropagate_attention_output = self._attention_output_norm(change.float())
        attended = change.add_(hidden)
        normalized, backpropagate_mlp_norm = self._mlp_norm(hidden if is_parallel else attended)
        change, backpropagate_mlp = self._mlp.forward(normalized.to(dtype), adapters)
        change, backpropagate_mlp_output = self._mlp_output_norm(change.float())
        needs_mlp_gradient = propagates or not is_parallel or adapters.has_other_modules
        if not propagates:
            # `backward` will not call these, and would keep their tensors alive.
            del backpropagate_attention_norm
            if not needs_mlp_gradient:
                del backpropagate_mlp_norm, backpropagate_mlp

        def backward(gradient: torch.Tensor, lora_gradient: torch.Tensor) -> None:
            # The attention of a parallel block needs the gradient from before the MLP's is added.
            branch_gradient = gradient.to(self.attention.dtype, copy=True) if is_parallel else gradient
            if needs_mlp_gradient:
                mlp_gradient = backpropagate_mlp_output(branch_gradient).to(dtype)
                gradient += backpropagate_mlp_norm(backpropagate_mlp(mlp_gradient))
            branch_gradient = backpropagate_attention_output(branch_gradient)
            normalized_gradient = backpropagate_attention(branch_gradient, lora_gradient, propagates)
            if normalized_gradient is not None:
                gradient += backpropagate_attention_norm(normalized_gradient)

        return change.add_(attended), backward


class BlockStack:
    """Works on float32 [padded_row_count, hidden_size] tensors on the backend's device."""

    def __init__(
        self,
        spec: ModelSpec,
        weights: Weights,
        block_indices: range,
        layout: AdapterLayout,
        backend: Backend,
        needs_embedding_gradient: bool = False,
    ) -> None:
        self._blocks: list[_Block] = load_parts(
            weights, [partial(_Block, weights, index, backend) for index in block_indices]
        )
        self._stacking = ProjectionStacking(spec, layout, backend)
        self._has_frozen_input = block_indices.start == 0 and not needs_embedding_gradient
        self._spec = spec

    @property
    def operand_bytes(self) -> int:
        return max(block.attention.dtype.itemsize for block in self._blocks)

    def estimate_pass_bytes(self, layout: BatchLayout) -> int:
        """Return an upper estimate of the memory that a pass holds between forward and backward."""
        architecture = self._spec.architecture
        hidden_size = self._spec.hidden_size
        _, bin_count, bin_width = pack_samples(layout)
        row_count = count_padded_rows(layout, architecture)
        slot_count = bin_count * bin_width
        projection_size = sum(architecture.attention_input_sizes)
        lora_size = self._spec.settings.lora_rank * len(self._spec.lora_targets)
        mlp_size = architecture.intermediate_size * len(architecture.names.mlp_inputs)
        other_targets = set(self._spec.lora_targets) - set(architecture.names.attention_inputs)
        adapted_input_size = sum(architecture.linear_shapes[target][1] for target in other_targets)
        operand_count = (
            row_count * (hidden_size + mlp_size + lora_size + adapted_input_size)
            + slot_count * (projection_size + architecture.head_count * bin_width)
            + 3 * lora_size * (hidden_size + projection_size)
        )
        names = architecture.names
        normalized_size = hidden_size * (len(names.block_norms) - architecture.has_parallel_residual)
        head_count = architecture.head_count
        for size in architecture.attention_input_sizes[: len(names.query_key_norms)]:
            normalized_size += size + head_count
        block_bytes = self.operand_bytes * operand_count
        block_bytes += 4 * row_count * (normalized_size + 4)
        plan_bytes = slot_count * (4 * (bin_width + architecture.rotary_size) + 64 * architecture.head_count)
        pass_bytes = len(self._blocks) * block_bytes + plan_bytes + 12 * row_count * hidden_size
        if self._has_frozen_input:
            # No final norm follows. The first block keeps no input, and a parallel one no MLP state.
            pass_bytes -= 4 * (1 + (names.attention_norm is not None)) * row_count * hidden_size
            if architecture.has_parallel_residual and not other_targets:
                pass_bytes -= self.operand_bytes * row_count * mlp_size
        return pass_bytes

    def forward(
        self, hidden: torch.Tensor, plan: AttentionPlan, adapters: torch.Tensor, keeps_state: bool
    ) -> tuple[torch.Tensor, StackBackward]:
        """The returned function needs `keeps_state`, and returns the flat adapter gradient.

        It turns its argument from the output's gradient into the input's, unless the input is the embedding.
        """
        pass_adapters = PassAdapters(self._stacking, adapters)
        stacked = pass_adapters.stacked
        block_backwards = []
        for block, lora in zip(self._blocks, stacked, strict=True):
            propagates = block is not self._blocks[0] or not self._has_frozen_input
            hidden, block_backward = block.forward(hidden, plan, lora, pass_adapters, propagates)
            if keeps_state:
                block_backwards.append(block_backward)
            del block_backward

        def backward(gradient: torch.Tensor) -> torch.Tensor:
            stacked_gradient = torch.empty_like(stacked)
            for index in reversed(range(len(stacked))):
                block_backwards.pop()(gradient, stacked_gradient[index])
            return pass_adapters.flatten_gradient(stacked_gradient)

        return hidden, backward
