"""The two parts of the model in torch: the shard's, and the phone's for calibrations, evaluations and audits.

Both are stateless and thread-safe, and take and return float32 CPU tensors. A pass holds the state of one
step; its `backward` runs once, on any thread.
"""

import copy
from collections.abc import Callable
from dataclasses import dataclass

import torch

from splittune.config.model import ComputeSettings
from splittune.model.attention_plan import AttentionPlan, plan_attention
from splittune.model.backend import (
    download_tensor,
    flush_denormals,
    limit_kernel_cache,
    select_backend,
    use_single_thread,
)
from splittune.model.batch import BatchLayout, PassLayout, TokenBatch
from splittune.model.blocks import BlockStack
from splittune.model.checkpoint import Checkpoint
from splittune.model.head import OutputHead
from splittune.model.layers import load_norm
from splittune.model.linear import pad_rows
from splittune.model.spec import ModelSpec
from splittune.model.torch_operations import TorchOperations
from splittune.model.weights import Weights

_MAX_PACKED_PHONE_WEIGHT_BYTES = 256 << 20
"""A phone with a larger download holds its matrices once, and computes about a tenth slower."""
_ONE_SHAPE_KERNEL_COUNT = 32
_ALL_SHAPES_KERNEL_COUNT = 512


@dataclass(frozen=True)
class PhonePass:
    output: torch.Tensor
    """The cut activation."""
    backward: Callable[[torch.Tensor], torch.Tensor]
    """Maps the cut gradient to the gradient of the phone's adapters."""


@dataclass(frozen=True)
class ShardPass:
    output: torch.Tensor
    """The final hidden state."""
    backward: Callable[[torch.Tensor], tuple[torch.Tensor, torch.Tensor]]
    """Maps the head gradient to the cut gradient and each step's gradient of the adapters, concatenated."""


class PhoneModel:
    """Embeddings, the blocks before the cut, and the head. A process may fork after building one."""

    @use_single_thread()
    def __init__(
        self,
        spec: ModelSpec,
        compute: ComputeSettings,
        weights: Weights | None = None,
        needs_embedding_gradient: bool = False,
    ) -> None:
        """`weights` are those of a phone package. The default is the checkpoint's.

        With `needs_embedding_gradient`, a pass's `backward` overwrites its argument with that gradient.
        """
        limit_kernel_cache(
            _ALL_SHAPES_KERNEL_COUNT if spec.architecture.is_narrow else _ONE_SHAPE_KERNEL_COUNT
        )
        self.spec = spec
        self._needs_embedding_gradient = needs_embedding_gradient
        is_large = spec.phone_weight_bytes > _MAX_PACKED_PHONE_WEIGHT_BYTES
        weights = weights or Checkpoint(spec.directory, spec.architecture)
        self.backend = select_backend(compute, allows_packing=not is_large)
        operations = self._operations = TorchOperations(weights, self.backend)
        names = spec.architecture.names
        block_indices = range(spec.settings.cut_block)
        head, blocks = operations.load_parts(
            [
                lambda: OutputHead(weights, self.backend),
                lambda: BlockStack(
                    spec, operations, block_indices, spec.phone_layout, needs_embedding_gradient
                ),
            ]
        )
        self.head: OutputHead = head
        self._blocks: BlockStack = blocks
        self._embed_tokens = weights.create_row_reader(f"{names.token_embedding}.weight")
        self._embed_positions = (
            weights.create_row_reader(f"{names.position_embedding}.weight")
            if names.position_embedding
            else None
        )

    def forward(self, batch: TokenBatch, adapters: torch.Tensor) -> PhonePass:
        return self._run_blocks(batch, adapters, keeps_state=True)

    def compute_output(self, batch: TokenBatch, adapters: torch.Tensor) -> torch.Tensor:
        """Return the cut activation, keeping nothing for a backward pass."""
        return self._run_blocks(batch, adapters, keeps_state=False).output

    def estimate_pass_bytes(self, layout: BatchLayout) -> int:
        return self._blocks.estimate_pass_bytes(layout)

    @flush_denormals()
    def _run_blocks(self, batch: TokenBatch, adapters: torch.Tensor, keeps_state: bool) -> PhonePass:
        plan = plan_attention(batch.layout, self._operations)
        embedded = self._embed_tokens(torch.from_numpy(batch.input_ids)).float()
        embedded *= self.spec.architecture.embedding_scale
        if self._embed_positions is not None:
            embedded += self._embed_positions(torch.from_numpy(plan.positions))
        hidden, backpropagate_blocks = self._blocks.forward(
            _pad_input(embedded, plan), plan, adapters, keeps_state
        )

        @flush_denormals()
        def backward(cut_gradient: torch.Tensor) -> torch.Tensor:
            gradient = _pad_input(cut_gradient, plan)
            adapter_gradient = backpropagate_blocks(gradient)
            if self._needs_embedding_gradient:
                cut_gradient.copy_(gradient[: plan.row_count]).mul_(self.spec.architecture.embedding_scale)
            return download_tensor(adapter_gradient)

        return PhonePass(download_tensor(hidden[: plan.row_count]), backward)


class ShardModel:
    """The blocks after the cut, the final norm, and the head. Pass `head` to share a PhoneModel's copy."""

    @use_single_thread()
    def __init__(
        self,
        spec: ModelSpec,
        compute: ComputeSettings,
        head: OutputHead | None = None,
        is_forward_only: bool = False,
    ) -> None:
        limit_kernel_cache(_ALL_SHAPES_KERNEL_COUNT)
        self.spec = spec
        # Packing adds a copy of the matrices for backward passes, which an evaluation does not run.
        self.backend = select_backend(compute, allows_packing=not is_forward_only)
        checkpoint = Checkpoint(spec.directory, spec.architecture)
        self.head = head or OutputHead(checkpoint, self.backend)
        block_indices = range(spec.settings.cut_block, spec.block_count)
        self._operations = TorchOperations(checkpoint, self.backend)
        self._blocks = BlockStack(spec, self._operations, block_indices, spec.shard_layout)
        self._final_norm = load_norm(self._operations, spec.architecture.names.final_norm)
        self.uses_bfloat16_adapters = self._blocks.operand_bytes == torch.bfloat16.itemsize

    def share_weights(self, spec: ModelSpec, head: OutputHead) -> "ShardModel":
        """Return a model on the same blocks. `spec` may differ in its adapters, but not in its cut."""
        model = copy.copy(self)
        model.spec, model.head = spec, head
        model._blocks = self._blocks.replace_adapter_layout(spec, spec.shard_layout)
        return model

    def forward(
        self,
        cut_activation: torch.Tensor,
        layout: PassLayout,
        adapters: torch.Tensor,
        needs_cut_gradient: bool = True,
    ) -> ShardPass:
        """Without `needs_cut_gradient`, the pass's cut gradient has no rows."""
        return self._run_blocks(cut_activation, layout, adapters, True, needs_cut_gradient)

    def compute_output(
        self, cut_activation: torch.Tensor, layout: PassLayout, adapters: torch.Tensor
    ) -> torch.Tensor:
        """Return the final hidden state, keeping nothing for a backward pass."""
        return self._run_blocks(cut_activation, layout, adapters, False, False).output

    def estimate_pass_bytes(self, layout: BatchLayout) -> int:
        return self._blocks.estimate_pass_bytes(layout)

    @flush_denormals()
    def _run_blocks(
        self,
        cut_activation: torch.Tensor,
        layout: PassLayout,
        adapters: torch.Tensor,
        keeps_state: bool,
        needs_cut_gradient: bool,
    ) -> ShardPass:
        plan = plan_attention(layout, self._operations)
        hidden, backpropagate_blocks = self._blocks.forward(
            _pad_input(cut_activation, plan),
            plan,
            adapters,
            keeps_state,
            needs_input_gradient=needs_cut_gradient,
        )
        hidden, backpropagate_norm = self._final_norm(hidden)

        @flush_denormals()
        def backward(head_gradient: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
            gradient = backpropagate_norm(_pad_input(head_gradient, plan))
            adapter_gradient = backpropagate_blocks(gradient)
            cut_gradient = gradient[: plan.row_count * needs_cut_gradient]
            return download_tensor(cut_gradient), download_tensor(adapter_gradient)

        return ShardPass(download_tensor(hidden[: plan.row_count]), backward)


def _pad_input(rows: torch.Tensor, plan: AttentionPlan) -> torch.Tensor:
    assert len(rows) == plan.row_count, f"the tensor has {len(rows)} rows, and the layout {plan.row_count}"
    return pad_rows(rows.detach(), plan.padded_row_count, plan.mask.device, torch.float32)
