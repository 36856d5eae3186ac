"""The phone's and the shard's parts of the model.

Both are stateless and thread-safe, and take and return float32 CPU tensors. A pass holds the state of one
step; its `backward` runs once, on any thread.
"""

import functools
import math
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
from splittune.model.batch import BatchLayout, TokenBatch, build_token_batch, join_rows, split_token_batch
from splittune.model.blocks import BlockStack
from splittune.model.checkpoint import Checkpoint
from splittune.model.head import OutputHead
from splittune.model.layers import FrozenNorm
from splittune.model.linear import pad_rows
from splittune.model.spec import ModelSpec
from splittune.model.weights import Weights, load_parts

_MAX_PACKED_PHONE_WEIGHT_BYTES = 256 << 20
"""A phone with a larger download holds its matrices once, and computes about a tenth slower."""
_MAX_COMPACT_PASS_BYTES = 24 << 20
"""With compact weights, a larger pass is divided, keeps no state, and is repeated for its backward pass."""
_ONE_SHAPE_KERNEL_COUNT = 32
_ALL_SHAPES_KERNEL_COUNT = 512
_MAX_PRECOMPILED_TOKEN_COUNT = 1280
"""Precompiling is quadratic in this count, and the kernels of larger batches would not fit the cache."""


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
    """Maps the head gradient to the cut gradient and the gradient of the shard's adapters."""


class PhoneModel:
    """Embeddings, the blocks before the cut, and the head. A process may fork after building one."""

    @use_single_thread()
    def __init__(
        self,
        spec: ModelSpec,
        compute: ComputeSettings,
        weights: Weights | None = None,
        streams_large_head: bool = False,
        needs_embedding_gradient: bool = False,
    ) -> None:
        """`weights` are those of a phone package. The default is the checkpoint's.

        `streams_large_head` saves the head's memory, 0.2 to 0.4 GB for pythia-1b.

        Set it for training. It is off for callers that apply the head to few rows at a time, for which
        reading the head would be a large part of the time. See journal/phone-memory.md.

        With `needs_embedding_gradient`, a pass's `backward` overwrites its argument with that gradient.
        """
        limit_kernel_cache(
            _ALL_SHAPES_KERNEL_COUNT if spec.architecture.is_narrow else _ONE_SHAPE_KERNEL_COUNT
        )
        self.spec = spec
        self._needs_embedding_gradient = needs_embedding_gradient
        is_large = spec.phone_weight_bytes > _MAX_PACKED_PHONE_WEIGHT_BYTES
        weights = weights or Checkpoint(spec.directory, spec.architecture)
        self._is_compact = weights.is_compact
        self.backend = select_backend(compute, allows_packing=not (is_large or weights.is_compact))
        names = spec.architecture.names
        is_streamed = (
            weights.is_compact or (streams_large_head and is_large)
        ) and self.backend.device.type == "cpu"
        block_indices = range(spec.settings.cut_block)
        head, blocks = load_parts(
            weights,
            [
                lambda: OutputHead(weights, self.backend, is_streamed),
                lambda: BlockStack(
                    spec, weights, block_indices, spec.phone_layout, self.backend, needs_embedding_gradient
                ),
            ],
        )
        self.head: OutputHead = head
        self._blocks: BlockStack = blocks
        self._embed_tokens = weights.create_row_reader(f"{names.token_embedding}.weight")
        self._embed_positions = (
            weights.create_row_reader(f"{names.position_embedding}.weight")
            if names.position_embedding
            else None
        )

    @use_single_thread()
    def compile_kernels(self, max_token_count: int) -> None:
        """Compile a narrow model's kernels for every batch size, for processes forked later to share."""
        if not self.spec.architecture.is_narrow:
            return
        row_multiple = self.spec.architecture.row_multiple
        adapters = torch.zeros(self.spec.phone_layout.value_count, dtype=torch.float32)
        max_token_count = min(max_token_count, _MAX_PRECOMPILED_TOKEN_COUNT)
        for row_count in range(row_multiple, max_token_count + 2 * row_multiple, row_multiple):
            batch = build_token_batch([[0] * 4] * (row_count // 2 - 1))
            phone_pass = self.forward(batch, adapters)
            phone_pass.backward(self.head.compute_loss_gradient(phone_pass.output, batch)[1])

    def forward(self, batch: TokenBatch, adapters: torch.Tensor) -> PhonePass:
        if self._count_parts(batch.layout) == 1:
            return self._run_blocks(batch, adapters, keeps_state=True)
        backward = functools.partial(self._recompute_gradient, batch, adapters.clone())
        return PhonePass(self.compute_output(batch, adapters), backward)

    def compute_output(self, batch: TokenBatch, adapters: torch.Tensor) -> torch.Tensor:
        """Return the cut activation, keeping nothing for a backward pass."""
        parts = split_token_batch(batch, self._count_parts(batch.layout))
        return join_rows([self._run_blocks(part, adapters, keeps_state=False).output for part in parts])

    def estimate_pass_bytes(self, layout: BatchLayout) -> int:
        return self._blocks.estimate_pass_bytes(layout)

    def _count_parts(self, layout: BatchLayout) -> int:
        return (
            math.ceil(self.estimate_pass_bytes(layout) / _MAX_COMPACT_PASS_BYTES) if self._is_compact else 1
        )

    def _recompute_gradient(
        self, batch: TokenBatch, adapters: torch.Tensor, cut_gradient: torch.Tensor
    ) -> torch.Tensor:
        """Run the forward and the backward pass of one part of the batch at a time."""
        parts = split_token_batch(batch, self._count_parts(batch.layout))
        bos_gradient, *row_gradients = cut_gradient.split([1, *(part.layout.row_count - 1 for part in parts)])
        adapter_gradient = torch.zeros_like(adapters)
        for part, row_gradient in zip(parts, row_gradients, strict=True):
            backward = self._run_blocks(part, adapters, keeps_state=True).backward
            adapter_gradient += backward(torch.cat([bos_gradient / len(parts), row_gradient]))
        return adapter_gradient

    @flush_denormals()
    def _run_blocks(self, batch: TokenBatch, adapters: torch.Tensor, keeps_state: bool) -> PhonePass:
        plan = plan_attention(batch.layout, self.spec.architecture, self.backend.device)
        embedded = self._embed_tokens(batch.input_ids).float().mul_(self.spec.architecture.embedding_scale)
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
        self._blocks = BlockStack(spec, checkpoint, block_indices, spec.shard_layout, self.backend)
        self._final_norm = FrozenNorm(checkpoint, spec.architecture.names.final_norm, self.backend)
        self.uses_bfloat16_adapters = self._blocks.operand_bytes == torch.bfloat16.itemsize

    def forward(self, cut_activation: torch.Tensor, layout: BatchLayout, adapters: torch.Tensor) -> ShardPass:
        return self._run_blocks(cut_activation, layout, adapters, keeps_state=True)

    def compute_output(
        self, cut_activation: torch.Tensor, layout: BatchLayout, adapters: torch.Tensor
    ) -> torch.Tensor:
        """Return the final hidden state, keeping nothing for a backward pass."""
        return self._run_blocks(cut_activation, layout, adapters, keeps_state=False).output

    def estimate_pass_bytes(self, layout: BatchLayout) -> int:
        return self._blocks.estimate_pass_bytes(layout)

    @flush_denormals()
    def _run_blocks(
        self, cut_activation: torch.Tensor, layout: BatchLayout, adapters: torch.Tensor, keeps_state: bool
    ) -> ShardPass:
        plan = plan_attention(layout, self.spec.architecture, self.backend.device)
        hidden, backpropagate_blocks = self._blocks.forward(
            _pad_input(cut_activation, plan), plan, adapters, keeps_state
        )
        hidden, backpropagate_norm = self._final_norm.forward(hidden)

        @flush_denormals()
        def backward(head_gradient: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
            gradient = backpropagate_norm(_pad_input(head_gradient, plan))
            adapter_gradient = backpropagate_blocks(gradient)
            return download_tensor(gradient[: plan.row_count]), download_tensor(adapter_gradient)

        return ShardPass(download_tensor(hidden[: plan.row_count]), backward)


def _pad_input(rows: torch.Tensor, plan: AttentionPlan) -> torch.Tensor:
    assert len(rows) == plan.row_count, f"the tensor has {len(rows)} rows, and the layout {plan.row_count}"
    return pad_rows(rows.detach(), plan.padded_row_count, plan.mask.device, torch.float32)
