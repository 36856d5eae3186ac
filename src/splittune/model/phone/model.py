"""The embeddings, the blocks before the cut, and the head, as a phone computes them."""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from splittune.model.attention_plan import AttentionPlan, plan_attention
from splittune.model.batch import BatchLayout, TokenBatch, split_rows, split_token_batch
from splittune.model.blocks import BlockStack, EqualRows
from splittune.model.phone.head import PhoneHead
from splittune.model.phone.matrices import MatrixOptions
from splittune.model.phone.operations import NumpyOperations
from splittune.model.spec import ModelSpec
from splittune.model.tensor_files import TensorFiles

_MAX_STATE_BYTES = 24 << 20
"""A pass with more state keeps only each block's input, and repeats part of the block for its gradient."""
_MAX_FORWARD_PART_VALUE_COUNT = 6 << 20
_MAX_BACKWARD_PART_VALUE_COUNT = 4 << 20
"""Of a block's projections and MLP expansion. A larger batch is divided, and each part reads the weights."""


@dataclass(frozen=True)
class PhonePass:
    output: np.ndarray
    """The cut activation."""
    backward: Callable[[np.ndarray], np.ndarray]
    """Maps the cut gradient to the gradient of the phone's adapters. It runs once, on any thread."""


class NumpyPhoneModel:
    """Stateless and thread-safe. Takes and returns float32 arrays. A process may fork after building one."""

    def __init__(self, spec: ModelSpec, weights: TensorFiles, options: MatrixOptions) -> None:
        """With `options.retains_tiles`, memory is not scarce, and no forward pass is repeated either."""
        self.spec = spec
        names = spec.architecture.names
        self._operations = NumpyOperations(weights, options)
        self._saves_memory = not options.retains_tiles
        self.head = PhoneHead(weights.open_tensor(f"{weights.get_head_module()}.weight"), options)
        self._blocks = BlockStack(spec, self._operations, range(spec.settings.cut_block), spec.phone_layout)
        self._token_rows = weights.open_tensor(f"{names.token_embedding}.weight")
        self._position_rows = (
            weights.open_tensor(f"{names.position_embedding}.weight") if names.position_embedding else None
        )
        # Where numba compiles the kernels, no step must wait for that.
        row = self._token_rows.read_rows(np.zeros(1, np.int64))
        self._operations.backpropagate_activation(self._operations.apply_activation(row), row)
        self._operations.apply_norm(row, row[0], None)[1](row)
        scores = np.zeros((1, 1, 1, 1), np.float32)
        self._operations.apply_softmax(scores, scores, 1.0)
        self.head.load_kernels(row)

    @np.errstate(all="ignore")
    def forward(self, batch: TokenBatch, adapters: np.ndarray) -> PhonePass:
        if self._saves_memory and self.estimate_pass_bytes(batch.layout) > _MAX_STATE_BYTES:
            *block_inputs, output = self._compute_hidden_states(batch, adapters)
            return PhonePass(
                output, functools.partial(self._recompute_gradient, batch, adapters.copy(), block_inputs)
            )
        plan = plan_attention(batch.layout, self._operations)
        hidden, equal_rows = self._embed_tokens(batch, plan)
        hidden, backpropagate_blocks = self._blocks.forward(hidden, plan, adapters, True, equal_rows)

        @np.errstate(all="ignore")
        def backward(cut_gradient: np.ndarray) -> np.ndarray:
            return backpropagate_blocks(_pad_rows(cut_gradient, plan))

        return PhonePass(hidden[: plan.row_count], backward)

    def compute_output(self, batch: TokenBatch, adapters: np.ndarray) -> np.ndarray:
        """Return the cut activation, keeping nothing for a backward pass."""
        return self._compute_hidden_states(batch, adapters)[-1]

    def estimate_pass_bytes(self, layout: BatchLayout) -> int:
        return self._blocks.estimate_pass_bytes(layout)

    def _split_batch(self, batch: TokenBatch, max_value_count: int) -> list[TokenBatch]:
        architecture = self.spec.architecture
        mlp_size = architecture.intermediate_size * len(architecture.names.mlp_inputs)
        value_count = batch.layout.row_count * (sum(architecture.attention_input_sizes) + mlp_size)
        return split_token_batch(batch, math.ceil(value_count / max_value_count) if self._saves_memory else 1)

    def _embed_tokens(self, batch: TokenBatch, plan: AttentionPlan) -> tuple[np.ndarray, EqualRows | None]:
        token_ids, rows, indices = np.unique(batch.input_ids, return_index=True, return_inverse=True)
        indices = np.pad(indices, (0, plan.padded_row_count - plan.row_count))
        hidden = (self.spec.architecture.embedding_scale * self._token_rows.read_rows(token_ids))[indices]
        if self._position_rows is None:
            return hidden, EqualRows(rows, indices)
        hidden[: plan.row_count] += self._position_rows.read_rows(plan.positions)
        return hidden, None

    @np.errstate(all="ignore")
    def _compute_hidden_states(self, batch: TokenBatch, adapters: np.ndarray) -> list[np.ndarray]:
        """Return the output of each block."""
        part_states: list[list[np.ndarray]] = []
        for part in self._split_batch(batch, _MAX_FORWARD_PART_VALUE_COUNT):
            plan = plan_attention(part.layout, self._operations)
            hidden, equal_rows = self._embed_tokens(part, plan)
            inputs: list[np.ndarray] = []
            hidden, _ = self._blocks.forward(hidden, plan, adapters, False, equal_rows, inputs)
            # Every part starts with the BOS row.
            part_states.append([rows[bool(part_states) : plan.row_count] for rows in (*inputs, hidden)])
        return [np.concatenate(parts) for parts in zip(*part_states, strict=True)]

    @np.errstate(all="ignore")
    def _recompute_gradient(
        self,
        batch: TokenBatch,
        adapters: np.ndarray,
        block_inputs: list[np.ndarray],
        cut_gradient: np.ndarray,
    ) -> np.ndarray:
        parts = self._split_batch(batch, _MAX_BACKWARD_PART_VALUE_COUNT)
        row_indices = split_rows(np.arange(batch.layout.row_count), [part.layout for part in parts])

        def compute_part_gradient(part: TokenBatch, rows: np.ndarray) -> np.ndarray:
            plan = plan_attention(part.layout, self._operations)

            def read_input(index: int) -> np.ndarray:
                return (
                    _pad_rows(block_inputs[index - 1][rows], plan)
                    if index
                    else self._embed_tokens(part, plan)[0]
                )

            gradient = _pad_rows(cut_gradient[rows], plan)
            gradient[0] /= len(parts)
            return self._blocks.recompute_gradient(read_input, plan, adapters, gradient)

        return functools.reduce(np.add, map(compute_part_gradient, parts, row_indices))


def _pad_rows(rows: np.ndarray, plan: AttentionPlan) -> np.ndarray:
    return np.pad(rows, ((0, plan.padded_row_count - plan.row_count), (0, 0)))
