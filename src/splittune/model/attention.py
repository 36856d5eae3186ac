"""Causal self-attention with LoRA on its projections."""

import dataclasses
from collections.abc import Callable

import torch

from splittune.model.architecture import Architecture
from splittune.model.attention_plan import AttentionPlan
from splittune.model.backend import Backend
from splittune.model.layers import Backward, FrozenNorm, load_optional_norm
from splittune.model.lora import PassAdapters, order_projection_outputs
from splittune.model.weights import Weights

_MAX_BFLOAT16_MAGNITUDE = 16
"""Larger queries and keys (up to 233 in the small Pythia models) give scores of 10^5, whose differences
bfloat16 cannot resolve. Such a block's attention runs in float32. See journal/model-precision.md."""
_PROBE_ROW_COUNT = 16


class LoraAttention:
    def __init__(self, weights: Weights, block_index: int, backend: Backend) -> None:
        self._architecture = weights.architecture
        self._rotary_frequencies = weights.architecture.rotary_frequencies[block_index]
        names = weights.architecture.names
        block_prefix = f"{names.blocks}.{block_index}."
        input_modules = [block_prefix + name for name in names.attention_inputs]
        output_order = order_projection_outputs(self._architecture)
        # Every head of the queries and the keys has the same order, so the first values give each norm's.
        norm_sizes = self._architecture.norm_sizes
        self._query_key_norms = [
            FrozenNorm(weights, block_prefix + name, backend, output_order[: norm_sizes[name]])
            for name in names.query_key_norms
        ]
        # The float32 products of attention and LoRA go to MKL, which compiles nothing for a new shape.
        exact_backend = dataclasses.replace(backend, matrix_dtype=torch.float32, uses_int8=False)
        if self._architecture.is_narrow:
            backend = exact_backend
        self._input = weights.load_linear(input_modules, backend, output_order)
        if backend.matrix_dtype != torch.float32 and self._has_large_projections(
            weights, block_prefix, backend
        ):
            backend = exact_backend
            self._input = weights.load_linear(input_modules, backend, output_order)
        self.dtype = backend.matrix_dtype
        self._output_module = block_prefix + names.attention_output
        self._output = weights.load_linear([self._output_module], backend)

    def _has_large_projections(self, weights: Weights, block_prefix: str, backend: Backend) -> bool:
        """Probe with random rows, since biases, weights and norms can each make the projections large."""
        architecture = self._architecture
        rows = torch.randn(
            _PROBE_ROW_COUNT,
            architecture.hidden_size,
            generator=torch.Generator().manual_seed(0),
            dtype=torch.float32,
        )
        normalize = load_optional_norm(weights, block_prefix, architecture.names.attention_norm, backend)
        projected = self._input.forward(normalize(rows.to(backend.device))[0].to(backend.matrix_dtype))
        self._normalize_heads(projected)
        return bool(projected.abs().mean(0).max() > _MAX_BFLOAT16_MAGNITUDE)

    def forward(
        self, inputs: torch.Tensor, plan: AttentionPlan, lora: torch.Tensor, adapters: PassAdapters
    ) -> tuple[torch.Tensor, Callable[[torch.Tensor, torch.Tensor, bool], torch.Tensor | None]]:
        """`lora` is one block of `adapters.stacked`.

        The returned function takes the output's gradient, a tensor that receives the gradient of `lora`, and
        whether the input's gradient is needed.
        """
        inputs = inputs.to(self.dtype)
        down, up = (
            matrix.to(self.dtype).contiguous() for matrix in lora.tensor_split([inputs.shape[1]], dim=1)
        )
        reduced = inputs @ down.T
        projected = self._input.forward(inputs).addmm_(reduced, up)
        backpropagate_norms = self._normalize_heads(projected)
        rotation = plan.rotations.get(self._rotary_frequencies)
        attended, backpropagate_heads = _attend(projected, plan, rotation, self._architecture)
        output = adapters.adapt_linear(self._output_module, self._output)

        def backward(
            gradient: torch.Tensor, lora_gradient: torch.Tensor, propagates: bool
        ) -> torch.Tensor | None:
            gradient = backpropagate_norms(backpropagate_heads(output.backward(gradient.to(self.dtype))))
            reduced_gradient = gradient @ up.T
            torch.cat([reduced_gradient.T @ inputs, reduced.T @ gradient], dim=1, out=lora_gradient)
            return self._input.backward(gradient).addmm_(reduced_gradient, down) if propagates else None

        return output.forward(attended), backward

    def _normalize_heads(self, projected: torch.Tensor) -> Backward:
        """Apply the norms of the queries and keys, if any, in place. So does the returned function."""
        sizes = self._architecture.attention_input_sizes
        norm_backwards = []
        for norm, part in zip(self._query_key_norms, projected.split(sizes, dim=1), strict=False):
            normalized, norm_backward = norm.forward(part.float().reshape(-1, norm.size))
            part.copy_(normalized.view_as(part))
            norm_backwards.append((norm.size, norm_backward))

        def backward(gradient: torch.Tensor) -> torch.Tensor:
            for (size, norm_backward), part in zip(
                norm_backwards, gradient.split(sizes, dim=1), strict=False
            ):
                part.copy_(norm_backward(part.reshape(-1, size)).view_as(part))
            return gradient

        return backward


def _attend(
    projected: torch.Tensor, plan: AttentionPlan, rotation: torch.Tensor | None, architecture: Architecture
) -> tuple[torch.Tensor, Backward]:
    """Map [row, query|key|value head, value] to [row, head, value].

    Scores are always float32. The query heads that share a key
    head are stacked into one matrix.
    """
    head_size = architecture.head_size
    rotary_size = architecture.rotary_size
    dtype = projected.dtype
    scale = architecture.score_scale or head_size**-0.5
    slot_count = plan.bin_count * plan.bin_width
    matrix_count = plan.bin_count * architecture.key_value_head_count
    part_sizes = [slot_count * architecture.head_count, *[matrix_count * plan.bin_width] * 2]

    def split_parts(heads: torch.Tensor) -> list[torch.Tensor]:
        return [part.view(matrix_count, -1, head_size) for part in heads.split(part_sizes)]

    def view_bins(part: torch.Tensor) -> torch.Tensor:
        return part.view(plan.bin_count, -1, plan.bin_width, part.shape[2])

    def rotate_pairs(part: torch.Tensor, rotation: torch.Tensor | None) -> torch.Tensor:
        """Rotate `part` in place, and return its values in float32, before rounding."""
        exact = part.float()
        if rotation is not None:
            view_bins(exact).view(torch.complex64)[..., : rotation.shape[3]].mul_(rotation)
            part[..., :rotary_size] = exact[..., :rotary_size]
        return exact

    heads = projected.view(-1, head_size).index_select(0, plan.input_indices)
    queries, keys, values = split_parts(heads)
    scores = torch.bmm(rotate_pairs(queries, rotation), rotate_pairs(keys, rotation).mT)
    torch.add(plan.mask, view_bins(scores), alpha=scale, out=view_bins(scores))
    weights = torch.softmax(scores, 2, out=scores).to(dtype)
    attended = torch.bmm(weights, values).view(-1, head_size).index_select(0, plan.output_indices)

    def backward(gradient: torch.Tensor) -> torch.Tensor:
        gradient = gradient.view(-1, head_size).index_select(0, plan.output_gradient_indices).view_as(queries)
        score_gradient = torch._softmax_backward_data(torch.bmm(gradient, values.mT), weights, 2, dtype)
        head_gradient = torch.empty_like(heads)
        query_gradient, key_gradient, value_gradient = parts = split_parts(head_gradient)
        query_gradient.baddbmm_(score_gradient, keys, beta=0, alpha=scale)
        key_gradient.baddbmm_(score_gradient.mT, queries, beta=0, alpha=scale)
        torch.bmm(weights.mT, gradient, out=value_gradient)
        if rotation is not None:
            inverse_rotation = rotation.conj_physical()
            rotate_pairs(query_gradient[..., :rotary_size], inverse_rotation)
            rotate_pairs(key_gradient[..., :rotary_size], inverse_rotation)
        gradient = head_gradient.index_select(0, plan.input_gradient_indices).view(plan.padded_row_count, -1)
        gradient[0] = torch.cat([view_bins(part)[:, :, 0] for part in parts], dim=1).sum(0).flatten()
        gradient[plan.row_count :] = 0
        return gradient

    return attended.view(plan.padded_row_count, -1), backward
