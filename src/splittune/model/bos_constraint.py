"""Keeps the adapters from changing the BOS row before it has become the attention sink.

One block amplifies that row far beyond the norm of the others. The loss is very sensitive to changes before
that block, and with stale gradients training does not always recover from one (journal/staleness.md).
"""

import numpy as np
import torch

from splittune.config.model import ComputeSettings
from splittune.model.attention_plan import plan_attention
from splittune.model.backend import select_backend, use_single_thread
from splittune.model.batch import BatchLayout
from splittune.model.blocks import BlockStack
from splittune.model.linear import pad_rows
from splittune.model.recording import RecordingCheckpoint
from splittune.model.spec import AdapterLayout, ModelSpec
from splittune.model.torch_operations import TorchOperations

MIN_SINK_NORM_RATIO = 10.0
"""Of the BOS row's peak norm to the next row's norm at the same depth."""


class BosConstraint:
    """The subspace in which each early A matrix is orthogonal to its input on the BOS row."""

    def __init__(self, spec: ModelSpec) -> None:
        self._layout = spec.full_layout
        self.directions = _find_bos_inputs(spec) if spec.architecture.needs_bos_constraint else []
        """One unit vector for each constrained module, in the order of the layout."""

    def project_vector(self, vector: np.ndarray) -> np.ndarray:
        """Return the projection of flat float32 adapters, or of a gradient or change of them."""
        if not self.directions:
            return vector
        projected = torch.tensor(vector)
        down_matrices = self._layout.split_matrices(projected)[::2]
        for matrix, direction in zip(down_matrices, self.directions, strict=False):
            matrix -= torch.outer(matrix @ direction, direction)
        return projected.numpy()


@use_single_thread()
def _find_bos_inputs(spec: ModelSpec) -> list[torch.Tensor]:
    """Return the adapters' BOS inputs up to the block that amplifies that row. Loads one block at a time."""
    architecture = spec.architecture
    names = spec.architecture.names
    bos_inputs: dict[str, torch.Tensor] = {}

    def record_input(modules: tuple[str, ...], inputs: torch.Tensor) -> None:
        bos_inputs.update(dict.fromkeys(modules, torch.nn.functional.normalize(inputs[0], dim=0)))

    checkpoint = RecordingCheckpoint(spec, record_input)
    backend = select_backend(ComputeSettings(precision="float32"))
    operations = TorchOperations(checkpoint, backend)
    plan = plan_attention(BatchLayout((1,)), operations)
    token_ids = [spec.bos_token_id, spec.vocabulary_size // 2]
    embedded = checkpoint.map_tensor(f"{names.token_embedding}.weight")[token_ids].float()
    embedded *= architecture.embedding_scale
    if names.position_embedding:
        embedded += checkpoint.map_tensor(f"{names.position_embedding}.weight")[:2]
    hidden = pad_rows(embedded, plan.padded_row_count, backend.device, torch.float32)
    module_count = len(spec.lora_targets)
    layout = AdapterLayout(
        spec.full_layout.shapes[: 2 * module_count], spec.full_layout.modules[:module_count]
    )
    row_norms = []
    for index in range(spec.block_count):
        block = BlockStack(spec, operations, range(index, index + 1), layout)
        hidden, _ = block.forward(
            hidden, plan, torch.zeros(layout.value_count, dtype=torch.float32), keeps_state=False
        )
        row_norms.append(hidden[:2].norm(dim=1).tolist())
    peak_norm = max(bos_norm for bos_norm, _ in row_norms)
    last_index = next(index for index, (bos_norm, _) in enumerate(row_norms) if bos_norm >= peak_norm / 2)
    bos_norm, other_norm = row_norms[last_index]
    if bos_norm < MIN_SINK_NORM_RATIO * other_norm:
        return []
    return [bos_inputs[module] for module in spec.full_layout.modules[: (last_index + 1) * module_count]]
