"""Causal self-attention with LoRA on its projections."""

from collections.abc import Callable

import numpy as np

from splittune.model.attention_plan import AttentionPlan
from splittune.model.layers import load_norm, load_optional_norm
from splittune.model.lora import PassAdapters, order_projection_outputs
from splittune.model.operations import Array, Backward, Operations, list_slices

_MAX_BFLOAT16_MAGNITUDE = 16
"""Larger queries and keys (up to 233 in the small Pythia models) give scores of 10^5, whose differences
bfloat16 cannot resolve. Such a block's attention runs in float32. See journal/model-precision.md."""
_PROBE_ROW_COUNT = 16


class LoraAttention:
    def __init__(self, operations: Operations, block_index: int) -> None:
        architecture = operations.architecture
        self._rotary_frequencies = architecture.rotary_frequencies[block_index]
        self._has_sliding_window = block_index in architecture.sliding_block_indexes
        names = architecture.names
        block_prefix = f"{names.blocks}.{block_index}."
        input_modules = [block_prefix + name for name in names.attention_inputs]
        output_order = order_projection_outputs(architecture)
        # Every head of the queries and the keys has the same order, so the first values give each norm's.
        sizes = architecture.norm_sizes
        module_ranges = list_slices(architecture.attention_input_sizes)
        self._query_key_norms = [
            (columns, sizes[name], load_norm(operations, block_prefix + name, output_order[: sizes[name]]))
            for name, columns in zip(names.query_key_norms, module_ranges, strict=False)
        ]
        # The float32 products of attention and LoRA go to MKL, which compiles nothing for a new shape.
        self._operations = operations.require_float32() if architecture.is_narrow else operations
        self._input = self._operations.load_linear(input_modules, output_order)
        if self._operations.rounds_operands and self._has_large_projections(block_prefix):
            self._operations = operations.require_float32()
            self._input = self._operations.load_linear(input_modules, output_order)
        self._output_module = block_prefix + names.attention_output
        self._output = self._operations.load_linear([self._output_module])

    @property
    def dtype(self) -> Array:
        return self._operations.matrix_dtype

    def _has_large_projections(self, block_prefix: str) -> bool:
        """Probe with random rows, since biases, weights and norms can each make the projections large."""
        operations = self._operations
        architecture = operations.architecture
        shape = (_PROBE_ROW_COUNT, architecture.hidden_size)
        rows = operations.upload_array(np.random.default_rng(0).standard_normal(shape, np.float32))
        rows, _ = load_optional_norm(operations, block_prefix, architecture.names.attention_norm)(rows)
        projected = self._input.forward(operations.convert_type(rows, self.dtype))
        self._normalize_heads(projected)
        return bool(abs(projected).mean(0).max() > _MAX_BFLOAT16_MAGNITUDE)

    def forward(
        self, inputs: Array, plan: AttentionPlan, lora: Array, adapters: PassAdapters, needs_output: bool
    ) -> tuple[Array, Callable[[Array, Array, bool], Array | None]]:
        """`lora` is one block of `adapters.stacked`. Without `needs_output`, the output is zero.

        The returned function takes the output's gradient, an array that receives each step's gradient of
        `lora`, and whether the input's gradient is needed.
        """
        operations = self._operations
        inputs = operations.convert_type(inputs, self.dtype)
        hidden_size = inputs.shape[1]
        down, up = (
            operations.make_contiguous(operations.convert_type(matrix, self.dtype))
            for matrix in (lora[:, :hidden_size], lora[:, hidden_size:])
        )
        reduced = inputs @ down.T
        projected = operations.add_product(adapters.bind_steps(self._input).forward(inputs), reduced, up)
        backpropagate_norms = self._normalize_heads(projected)
        heads = operations.gather_rows(
            projected.reshape(-1, operations.architecture.head_size), plan.input_indices
        )
        del projected
        rotation = plan.rotations.get(self._rotary_frequencies)
        mask = plan.sliding_mask if self._has_sliding_window else plan.mask
        attended, backpropagate_heads = _attend(operations, heads, plan, mask, rotation)
        output = adapters.adapt_linear(self._output_module, self._output)

        def backward(gradient: Array, lora_gradient: Array, propagates: bool) -> Array | None:
            gradient = output.backward(operations.convert_type(gradient, self.dtype))
            gradient = backpropagate_norms(backpropagate_heads(gradient))
            reduced_gradient = gradient @ up.T
            for index, rows in enumerate(adapters.step_rows):
                lora_gradient[index, :, :hidden_size] = reduced_gradient[rows].T @ inputs[rows]
                lora_gradient[index, :, hidden_size:] = reduced[rows].T @ gradient[rows]
            if not propagates:
                return None
            return operations.add_product(self._input.backward(gradient), reduced_gradient, down)

        return output.forward(attended) if needs_output else operations.library.zeros_like(inputs), backward

    def _normalize_heads(self, projected: Array) -> Backward:
        """Apply the norms of the queries and keys, if any, in place. So does the returned function."""
        norm_backwards = []
        for columns, size, normalize in self._query_key_norms:
            normalized, norm_backward = normalize(projected[:, columns].reshape(-1, size))
            projected[:, columns] = normalized.reshape(len(projected), -1)
            norm_backwards.append((columns, size, norm_backward))

        def backward(gradient: Array) -> Array:
            for columns, size, norm_backward in norm_backwards:
                part = norm_backward(gradient[:, columns].reshape(-1, size))
                gradient[:, columns] = part.reshape(len(gradient), -1)
            return gradient

        return backward


def _attend(
    operations: Operations, heads: Array, plan: AttentionPlan, mask: Array, rotation: Array | None
) -> tuple[Array, Backward]:
    """Map the heads that `plan.input_indices` gathered to [row, head, value].

    The returned function gives the gradient from before that gathering. Scores are always float32. The query
    heads that share a key head are stacked into one matrix.
    """
    architecture, library = operations.architecture, operations.library
    head_size = architecture.head_size
    rotary_size = architecture.rotary_size
    scale = architecture.score_scale or head_size**-0.5
    slot_count = plan.bin_count * plan.bin_width
    matrix_count = plan.bin_count * architecture.key_value_head_count
    part_ranges = list_slices([slot_count * architecture.head_count, *[matrix_count * plan.bin_width] * 2])

    def split_parts(heads: Array) -> list[Array]:
        return [heads[part_range].reshape(matrix_count, -1, head_size) for part_range in part_ranges]

    def view_bins(part: Array) -> Array:
        return part.reshape(plan.bin_count, -1, plan.bin_width, part.shape[2])

    def rotate_pairs(part: Array, rotation: Array | None) -> Array:
        """Rotate `part` in place, and return its values in float32, before rounding."""
        exact = operations.convert_type(part, library.float32)
        if rotation is not None:
            pairs = view_bins(exact).view(library.complex64)[..., : rotation.shape[3]]
            pairs *= rotation
            if exact is not part:
                part[..., :rotary_size] = exact[..., :rotary_size]
        return exact

    queries, keys, values = split_parts(heads)
    scores = rotate_pairs(queries, rotation) @ rotate_pairs(keys, rotation).mT
    operations.apply_softmax(view_bins(scores), mask, scale)
    weights = operations.convert_type(scores, heads.dtype)
    attended = operations.gather_rows((weights @ values).reshape(-1, head_size), plan.output_indices)

    def backward(gradient: Array) -> Array:
        # The padding rows repeat the first step's BOS row, which may not be finite.
        gradient[plan.row_count :] = 0
        gradient = operations.gather_rows(gradient.reshape(-1, head_size), plan.output_gradient_indices)
        gradient = gradient.reshape(queries.shape)
        score_gradient = operations.backpropagate_softmax(gradient @ values.mT, weights)
        head_gradient = library.empty_like(heads)
        query_gradient, key_gradient, value_gradient = parts = split_parts(head_gradient)
        operations.store_product(query_gradient, score_gradient, keys, scale)
        operations.store_product(key_gradient, score_gradient.mT, queries, scale)
        library.matmul(weights.mT, gradient, out=value_gradient)
        if rotation is not None:
            inverse_rotation = rotation.conj()
            rotate_pairs(query_gradient[..., :rotary_size], inverse_rotation)
            rotate_pairs(key_gradient[..., :rotary_size], inverse_rotation)
        gradient = operations.gather_rows(head_gradient, plan.input_gradient_indices)
        gradient = gradient.reshape(plan.padded_row_count, -1)
        bos_gradients = library.concatenate([view_bins(part)[:, :, 0] for part in parts], 1)
        for rows, bins in zip(plan.step_rows, plan.step_bins, strict=True):
            gradient[rows.start] = bos_gradients[bins].sum(0).ravel()
        gradient[plan.row_count :] = 0
        return gradient

    return attended.reshape(plan.padded_row_count, -1), backward
