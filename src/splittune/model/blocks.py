"""Frozen transformer blocks with LoRA on the attention input projection."""

import functools
from collections.abc import Callable, Sequence

import torch
from torch.nn import functional

from splittune.model.attention import AttentionPlan, compute_attention
from splittune.model.backend import Backend
from splittune.model.checkpoint import Checkpoint

_ACTIVATION_FUNCTIONS: dict[str, Callable[[torch.Tensor], torch.Tensor]] = {
    "gelu": functional.gelu,
    "gelu_tanh": functools.partial(functional.gelu, approximate="tanh"),
    "silu": functional.silu,
}


class FrozenLinear:
    """One or more linear modules on the same input, with their outputs concatenated."""

    def __init__(self, checkpoint: Checkpoint, modules: Sequence[str], backend: Backend) -> None:
        weights = [checkpoint.map_tensor(f"{module}.weight") for module in modules]
        if checkpoint.architecture.has_transposed_weights:
            weights = [weight.T for weight in weights]
        self._weight = torch.cat(weights).to(backend.device, backend.matrix_dtype)
        biases = [bias for module in modules if (bias := checkpoint.read_bias(module)) is not None]
        self._bias = torch.cat(biases).to(backend.device) if biases else None

    def __call__(self, inputs: torch.Tensor) -> torch.Tensor:
        outputs = functional.linear(inputs.to(self._weight.dtype), self._weight).float()
        return outputs if self._bias is None else outputs + self._bias


class FrozenNorm:
    def __init__(self, checkpoint: Checkpoint, module: str, backend: Backend) -> None:
        self._architecture = checkpoint.architecture
        self._weight = checkpoint.map_tensor(f"{module}.weight").to(backend.device, torch.float32, copy=True)
        bias = checkpoint.read_bias(module)
        self._bias = None if bias is None else bias.to(backend.device)

    def __call__(self, hidden: torch.Tensor) -> torch.Tensor:
        epsilon = self._architecture.norm_epsilon
        if self._architecture.has_rms_norm:
            return functional.rms_norm(hidden, self._weight.shape, self._weight, epsilon)
        return functional.layer_norm(hidden, self._weight.shape, self._weight, self._bias, epsilon)


class Block:
    def __init__(self, checkpoint: Checkpoint, block_index: int, lora_scale: float, backend: Backend) -> None:
        self._architecture = checkpoint.architecture
        self._lora_scale = lora_scale
        names = self._architecture.names
        prefix = f"{names.blocks}.{block_index}."

        def load_linear(*modules: str) -> FrozenLinear:
            return FrozenLinear(checkpoint, [prefix + module for module in modules], backend)

        self._attention_norm = FrozenNorm(checkpoint, prefix + names.attention_norm, backend)
        self._attention_input = load_linear(*names.attention_inputs)
        self._attention_output = load_linear(names.attention_output)
        self._mlp_norm = FrozenNorm(checkpoint, prefix + names.mlp_norm, backend)
        self._mlp_input = load_linear(*names.mlp_inputs)
        self._mlp_output = load_linear(names.mlp_output)

    def __call__(
        self, hidden: torch.Tensor, plan: AttentionPlan, lora_matrices: Sequence[torch.Tensor]
    ) -> torch.Tensor:
        """`hidden` is float32 [row_count, hidden_size]; `lora_matrices` holds A and B of each target."""
        projected = self._project_attention_input(self._attention_norm(hidden), lora_matrices)
        attended = hidden + self._attention_output(compute_attention(projected, plan, self._architecture))
        mlp_input = hidden if self._architecture.has_parallel_residual else attended
        return attended + self._apply_mlp(self._mlp_norm(mlp_input))

    def _project_attention_input(
        self, normalized: torch.Tensor, lora_matrices: Sequence[torch.Tensor]
    ) -> torch.Tensor:
        names = self._architecture.names
        outputs = list(
            self._attention_input(normalized).split(self._architecture.attention_input_sizes, dim=1)
        )
        for target, down, up in zip(names.lora_targets, lora_matrices[::2], lora_matrices[1::2], strict=True):
            index = names.attention_inputs.index(target)
            outputs[index] = torch.addmm(outputs[index], normalized @ down.T, up.T, alpha=self._lora_scale)
        return torch.cat(outputs, dim=1)

    def _apply_mlp(self, normalized: torch.Tensor) -> torch.Tensor:
        activate = _ACTIVATION_FUNCTIONS[self._architecture.activation]
        expanded = self._mlp_input(normalized)
        if len(self._architecture.names.mlp_inputs) == 1:
            return self._mlp_output(activate(expanded))
        gate, values = expanded.chunk(2, dim=1)
        return self._mlp_output(activate(gate) * values)
