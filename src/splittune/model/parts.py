"""The phone's and the shard's parts of the model.

Both are stateless and thread-safe, and take and return float32 CPU tensors. A pass holds the state of one
step; its `backward` runs once, on any thread.
"""

import torch

from splittune.config.model import ComputeSettings
from splittune.model.attention import AttentionPlan, pack_samples, plan_attention
from splittune.model.backend import Backend, flush_denormals, select_backend, use_single_thread
from splittune.model.batch import BatchLayout, TokenBatch
from splittune.model.blocks import Block, FrozenNorm
from splittune.model.checkpoint import Checkpoint
from splittune.model.head import OutputHead
from splittune.model.spec import AdapterLayout, ModelSpec


class _Pass:
    def __init__(self, output: torch.Tensor, inputs: tuple[torch.Tensor, ...]) -> None:
        self.output = output.detach().cpu()
        self._graph_output = output
        self._inputs = inputs

    @flush_denormals()
    def _compute_gradients(self, gradient: torch.Tensor) -> tuple[torch.Tensor, ...]:
        return torch.autograd.grad(self._graph_output, self._inputs, gradient.to(self._graph_output.device))


class PhonePass(_Pass):
    """`output` is the cut activation."""

    def backward(self, cut_gradient: torch.Tensor) -> torch.Tensor:
        """Return the gradient of the phone's adapters."""
        return self._compute_gradients(cut_gradient)[0]


class ShardPass(_Pass):
    """`output` is the final hidden state."""

    def backward(self, head_gradient: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the cut gradient and the gradient of the shard's adapters."""
        cut_gradient, adapter_gradient = self._compute_gradients(head_gradient)
        return cut_gradient, adapter_gradient


class _BlockStack:
    def __init__(
        self,
        checkpoint: Checkpoint,
        block_indices: range,
        layout: AdapterLayout,
        scale: float,
        backend: Backend,
    ) -> None:
        self._blocks = [Block(checkpoint, index, scale, backend) for index in block_indices]
        self._layout = layout

    def __call__(self, hidden: torch.Tensor, plan: AttentionPlan, adapters: torch.Tensor) -> torch.Tensor:
        matrices = self._layout.split_matrices(adapters.to(hidden.device))
        matrix_count = len(matrices) // len(self._blocks)
        for index, block in enumerate(self._blocks):
            hidden = block(hidden, plan, matrices[index * matrix_count : (index + 1) * matrix_count])
        return hidden


class PhoneModel:
    """Embeddings, the blocks before the cut, and the head. A process may fork after building one."""

    @use_single_thread()
    def __init__(self, spec: ModelSpec, compute: ComputeSettings) -> None:
        self.spec = spec
        self.backend = select_backend(compute)
        checkpoint, names = Checkpoint(spec.directory, spec.architecture), spec.architecture.names
        self.head = OutputHead(checkpoint, self.backend)
        # The embeddings stay memory-mapped, so only the rows that a phone uses become resident.
        self._token_embedding = checkpoint.map_tensor(f"{names.token_embedding}.weight")
        self._position_embedding = (
            checkpoint.map_tensor(f"{names.position_embedding}.weight") if names.position_embedding else None
        )
        block_indices = range(spec.settings.cut_block)
        self._blocks = _BlockStack(
            checkpoint, block_indices, spec.phone_layout, spec.lora_scale, self.backend
        )

    @torch.enable_grad()
    def forward(self, batch: TokenBatch, adapters: torch.Tensor) -> PhonePass:
        adapters = adapters.detach().clone().requires_grad_()
        return PhonePass(self._run_blocks(batch, adapters), (adapters,))

    @torch.no_grad()
    def compute_output(self, batch: TokenBatch, adapters: torch.Tensor) -> torch.Tensor:
        """Return the cut activation, keeping nothing for a backward pass."""
        return self._run_blocks(batch, adapters).cpu()

    @flush_denormals()
    def _run_blocks(self, batch: TokenBatch, adapters: torch.Tensor) -> torch.Tensor:
        plan = plan_attention(batch.layout, self.spec.architecture, self.backend.device)
        hidden = self._token_embedding[batch.input_ids].float()
        if self._position_embedding is not None:
            hidden += self._position_embedding[plan.positions.cpu()]
        return self._blocks(hidden.to(self.backend.device), plan, adapters)


class ShardModel:
    """The blocks after the cut, the final norm, and the head. Pass `head` to share a PhoneModel's copy."""

    @use_single_thread()
    def __init__(self, spec: ModelSpec, compute: ComputeSettings, head: OutputHead | None = None) -> None:
        self.spec = spec
        self.backend = select_backend(compute)
        checkpoint = Checkpoint(spec.directory, spec.architecture)
        self.head = head or OutputHead(checkpoint, self.backend)
        block_indices = range(spec.settings.cut_block, spec.block_count)
        self._blocks = _BlockStack(
            checkpoint, block_indices, spec.shard_layout, spec.lora_scale, self.backend
        )
        self._final_norm = FrozenNorm(checkpoint, spec.architecture.names.final_norm, self.backend)

    @torch.enable_grad()
    def forward(self, cut_activation: torch.Tensor, layout: BatchLayout, adapters: torch.Tensor) -> ShardPass:
        cut_activation = cut_activation.detach().requires_grad_()
        adapters = adapters.detach().clone().requires_grad_()
        return ShardPass(self._run_blocks(cut_activation, layout, adapters), (cut_activation, adapters))

    @torch.no_grad()
    def compute_output(
        self, cut_activation: torch.Tensor, layout: BatchLayout, adapters: torch.Tensor
    ) -> torch.Tensor:
        """Return the final hidden state, keeping nothing for a backward pass."""
        return self._run_blocks(cut_activation, layout, adapters).cpu()

    def estimate_pass_bytes(self, layout: BatchLayout) -> int:
        """Return an upper estimate of the memory that a pass holds between forward and backward."""
        architecture = self.spec.architecture
        bin_width = 1 + max(layout.sample_row_counts)
        slot_count = len(pack_samples(layout)) * bin_width
        mlp_size = architecture.intermediate_size * (2 * len(architecture.names.mlp_inputs) - 1)
        row_size = 4 * architecture.hidden_size + mlp_size + 4 * self.spec.settings.lora_rank
        slot_size = sum(architecture.attention_input_sizes) + architecture.hidden_size + bin_width
        block_value_count = layout.row_count * row_size + slot_count * slot_size
        block_count = self.spec.block_count - self.spec.settings.cut_block
        other_value_count = (
            3 * layout.row_count * architecture.hidden_size + self.spec.shard_layout.value_count
        )
        return 4 * (block_count * block_value_count + other_value_count)

    @flush_denormals()
    def _run_blocks(self, hidden: torch.Tensor, layout: BatchLayout, adapters: torch.Tensor) -> torch.Tensor:
        plan = plan_attention(layout, self.spec.architecture, self.backend.device)
        return self._final_norm(self._blocks(hidden.to(self.backend.device), plan, adapters))
