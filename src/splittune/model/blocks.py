"""A range of frozen transformer blocks with their LoRA adapters."""

import copy
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from splittune.model.attention import LoraAttention
from splittune.model.attention_plan import AttentionPlan, count_padded_rows, pack_samples
from splittune.model.batch import BatchLayout
from splittune.model.layers import FrozenMlp, load_optional_norm
from splittune.model.lora import PassAdapters, ProjectionStacking
from splittune.model.operations import Array, Backward, Operations
from splittune.model.spec import AdapterLayout, ModelSpec

_BlockBackward = Callable[[Array, Array], None]


class EqualRows(NamedTuple):
    """Of the input of a stack."""

    distinct_rows: Array
    distinct_indices: Array
    """For each row, the index of its equal in `distinct_rows`."""


def _keep_state(result: tuple[Array, Any], is_needed: bool) -> tuple[Array, Any]:
    """Drop a layer's backward function unless it is needed, since it keeps that layer's arrays alive."""
    return result if is_needed else (result[0], None)


class _Block:
    def __init__(self, operations: Operations, block_index: int) -> None:
        names = operations.architecture.names
        prefix = f"{names.blocks}.{block_index}."
        self._operations = operations
        self._has_parallel_residual = operations.architecture.has_parallel_residual
        self._has_output_norms = bool(names.attention_output_norm or names.mlp_output_norm)
        self._attention_norm = load_optional_norm(operations, prefix, names.attention_norm)
        self.attention = LoraAttention(operations, block_index)
        self._attention_output_norm = load_optional_norm(operations, prefix, names.attention_output_norm)
        self._mlp_norm = load_optional_norm(operations, prefix, names.mlp_norm)
        self._mlp = FrozenMlp(operations, prefix)
        self._mlp_output_norm = load_optional_norm(operations, prefix, names.mlp_output_norm)

    def forward(
        self,
        hidden: Array,
        plan: AttentionPlan,
        lora: Array,
        adapters: PassAdapters,
        *,
        propagates: bool,
        keeps_state: bool = True,
        needs_output: bool = True,
        equal_rows: EqualRows | None = None,
    ) -> tuple[Array, _BlockBackward]:
        """The returned function turns the output's gradient into the input's in place, if `propagates`.

        Without `needs_output`, the output is invalid, and only what that function needs is computed.
        """
        operations = self._operations
        convert_type, dtype = operations.convert_type, operations.matrix_dtype
        is_parallel = self._has_parallel_residual
        needs_output = needs_output or self._has_output_norms or adapters.has_other_modules
        needs_mlp_gradient = keeps_state and (propagates or not is_parallel or adapters.has_other_modules)
        normalized, backpropagate_attention_norm = _keep_state(
            self._attention_norm(hidden), keeps_state and propagates
        )
        change, backpropagate_attention = _keep_state(
            self.attention.forward(normalized, plan, lora, adapters, needs_output or not is_parallel),
            keeps_state,
        )
        attended, backpropagate_attention_output = self._attention_output_norm(change)
        attended += hidden
        if needs_output or needs_mlp_gradient:
            mlp_input = hidden if is_parallel else attended
            # The first MLP of a parallel model depends on the token alone, and most tokens of a batch repeat.
            equal_rows = equal_rows if is_parallel and not needs_mlp_gradient else None
            if equal_rows:
                mlp_input = operations.gather_rows(mlp_input, equal_rows.distinct_rows)
            normalized, backpropagate_mlp_norm = _keep_state(self._mlp_norm(mlp_input), needs_mlp_gradient)
            change, backpropagate_mlp = _keep_state(
                self._mlp.forward(
                    convert_type(normalized, dtype), adapters, needs_mlp_gradient, needs_output
                ),
                needs_mlp_gradient,
            )
            change, backpropagate_mlp_output = self._mlp_output_norm(change)
            if equal_rows:
                change = operations.gather_rows(change, equal_rows.distinct_indices)
            change += attended

        def backward(gradient: Array, lora_gradient: Array) -> None:
            # The attention of a parallel block needs the gradient from before the MLP's is added.
            branch_gradient = convert_type(gradient, self.attention.dtype, True) if is_parallel else gradient
            if needs_mlp_gradient:
                mlp_gradient = convert_type(backpropagate_mlp_output(branch_gradient), dtype)
                gradient += backpropagate_mlp_norm(backpropagate_mlp(mlp_gradient))
            branch_gradient = backpropagate_attention_output(branch_gradient)
            normalized_gradient = backpropagate_attention(branch_gradient, lora_gradient, propagates)
            if normalized_gradient is not None:
                gradient += backpropagate_attention_norm(normalized_gradient)

        return change, backward


class BlockStack:
    """Works on float32 [padded_row_count, hidden_size] arrays on the device of `operations`."""

    def __init__(
        self,
        spec: ModelSpec,
        operations: Operations,
        block_indices: range,
        layout: AdapterLayout,
        needs_embedding_gradient: bool = False,
    ) -> None:
        self._blocks: list[_Block] = operations.load_parts(
            [partial(_Block, operations, index) for index in block_indices]
        )
        self._stacking = ProjectionStacking(spec, layout, operations)
        self._has_frozen_input = block_indices.start == 0 and not needs_embedding_gradient
        self._operations = operations
        self._spec = spec

    def replace_adapter_layout(self, spec: ModelSpec, layout: AdapterLayout) -> "BlockStack":
        """Return a stack that shares the frozen weights, for adapters of another rank, scale or targets."""
        stack = copy.copy(self)
        stack._spec, stack._stacking = spec, ProjectionStacking(spec, layout, self._operations)
        return stack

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
        self,
        hidden: Array,
        plan: AttentionPlan,
        adapters: Array,
        keeps_state: bool,
        equal_rows: EqualRows | None = None,
        block_inputs: list[Array] | None = None,
        needs_input_gradient: bool = True,
    ) -> tuple[Array, Backward]:
        """The returned function needs `keeps_state`, and concatenates the steps' flat adapter gradients.

        It turns its argument from the output's gradient into the input's, unless the input is the embedding
        or `needs_input_gradient` is false.
        `block_inputs` receives the input of each block after the first, for `recompute_gradient`.
        """
        pass_adapters = PassAdapters(self._stacking, adapters, plan.step_rows)
        block_backwards = []
        for index, block in enumerate(self._blocks):
            if index and block_inputs is not None:
                block_inputs.append(hidden)
            hidden, block_backward = block.forward(
                hidden,
                plan,
                pass_adapters.stacked[index],
                pass_adapters,
                propagates=index > 0 or (needs_input_gradient and not self._has_frozen_input),
                keeps_state=keeps_state,
                equal_rows=None if index else equal_rows,
            )
            block_backwards += [block_backward] if keeps_state else []
            del block_backward
        return hidden, partial(self._backpropagate_blocks, pass_adapters, lambda index: block_backwards.pop())

    def recompute_gradient(
        self, read_input: Callable[[int], Array], plan: AttentionPlan, adapters: Array, gradient: Array
    ) -> Array:
        """Like the function that `forward` returns, but repeats one block at a time from its input."""
        pass_adapters = PassAdapters(self._stacking, adapters, plan.step_rows)

        def repeat_block(index: int) -> _BlockBackward:
            lora, propagates = pass_adapters.stacked[index], index > 0 or not self._has_frozen_input
            return self._blocks[index].forward(
                read_input(index), plan, lora, pass_adapters, propagates=propagates, needs_output=False
            )[1]

        return self._backpropagate_blocks(pass_adapters, repeat_block, gradient)

    def _backpropagate_blocks(
        self, adapters: PassAdapters, take_backward: Callable[[int], _BlockBackward], gradient: Array
    ) -> Array:
        library, shape = self._operations.library, (len(adapters.step_rows), *adapters.stacked.shape)
        stacked_gradients = library.empty(shape, dtype=adapters.stacked.dtype, device=self._operations.device)
        for index in reversed(range(len(self._blocks))):
            take_backward(index)(gradient, stacked_gradients[:, index])
        return adapters.flatten_gradients(stacked_gradients)
