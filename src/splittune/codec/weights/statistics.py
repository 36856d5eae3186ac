"""Measures how much an error in each of the phone's weights raises the loss."""

import threading
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import torch

from splittune.codec.row_moments import RowMoments
from splittune.codec.torch_products import multiply_transposed
from splittune.codec.weights.first_mlp import list_token_mlp_modules
from splittune.config.model import ComputeSettings
from splittune.model.architecture import Architecture
from splittune.model.batch import TokenBatch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.recording import RecordingCheckpoint
from splittune.model.task_pool import map_tasks

_PREDICTION_ROW_COUNT = 128

_Modules = tuple[str, ...]
"""Modules that share an input, and are computed as one product."""


@dataclass(frozen=True, kw_only=True)
class WeightStatistics:
    module_inputs: dict[str, RowMoments]
    """By the name of a linear module in the phone's blocks, except those of `FirstMlp`."""
    output_gradients: dict[str, torch.Tensor]
    """For every such module, the diagonal blocks of the second moment of its output's gradient."""
    embedding_gradient: RowMoments
    final_hidden: RowMoments
    predicted_frequencies: torch.Tensor
    """[vocabulary_size]: the mean of the model's predictions."""


class _Recording(threading.local):
    """The operands of the products in one thread's current step."""

    def __init__(self, architecture: Architecture) -> None:
        self._head_size = architecture.head_size
        self._first_mlp_modules = list_token_mlp_modules(architecture)
        self._attention_suffixes = tuple(f".{name}" for name in architecture.names.attention_inputs)
        self.inputs: dict[_Modules, torch.Tensor] = {}
        self.gradient_sums: dict[str, torch.Tensor] = {}

    def record_input(self, modules: _Modules, inputs: torch.Tensor) -> None:
        if modules[0] not in self._first_mlp_modules:
            self.inputs[modules] = inputs.clone()

    def record_gradient(self, module: str, gradient: torch.Tensor) -> None:
        """Other correlations than those within an attention head save too few bytes to measure them."""
        rows = gradient[1:].float()
        if module.endswith(self._attention_suffixes):
            heads = rows.view(len(rows), -1, self._head_size).transpose(0, 1).contiguous()
            self.gradient_sums[module] = heads.mT @ heads
        elif module in self._first_mlp_modules[1:]:
            columns = rows.T.contiguous().numpy()
            self.gradient_sums[module] = torch.from_numpy(multiply_transposed(columns, columns))[None]
        else:
            self.gradient_sums[module] = rows.square().sum(0)[:, None, None]


def measure_weight_statistics(
    shard: ShardModel, batches: Sequence[TokenBatch], on_progress: Callable[[float], None]
) -> WeightStatistics:
    spec = shard.spec
    recording = _Recording(spec.architecture)
    checkpoint = RecordingCheckpoint(spec, recording.record_input, recording.record_gradient)
    phone = PhoneModel(spec, ComputeSettings(), checkpoint, needs_embedding_gradient=True)

    def run_step(
        batch: TokenBatch,
    ) -> tuple[dict[_Modules, torch.Tensor], dict[str, torch.Tensor], torch.Tensor]:
        """Return the tensors whose moments are needed, the gradients' blocks and the summed predictions."""
        phone_pass = phone.forward(batch, torch.zeros(spec.phone_layout.value_count))
        shard_pass = shard.forward(
            phone_pass.output, batch.layout, torch.zeros(spec.shard_layout.value_count)
        )
        hidden = shard_pass.output
        gradient, _ = shard_pass.backward(phone.head.compute_loss_gradient(hidden, batch)[1])
        phone_pass.backward(gradient)
        tensors = {modules: inputs[: len(hidden)] for modules, inputs in recording.inputs.items()}
        tensors |= {("embedding_gradient",): gradient, ("final_hidden",): hidden}
        chunks = hidden.split(_PREDICTION_ROW_COUNT)
        predictions = [phone.head.compute_logits(rows).softmax(1).sum(0) for rows in chunks]
        return tensors, dict(recording.gradient_sums), torch.stack(predictions).sum(0)

    row_count = sum(batch.layout.row_count for batch in batches)
    moments: dict[_Modules, RowMoments] = defaultdict(RowMoments)
    output_gradients: dict[str, torch.Tensor] = {}
    predicted_frequencies = torch.zeros(spec.vocabulary_size)
    with map_tasks(run_step, batches) as results:
        for batch_index, (tensors, gradient_sums, prediction_sum) in enumerate(results):
            for modules, tensor in tensors.items():
                moments[modules].add_rows(tensor)
            for module, gradient_sum in gradient_sums.items():
                output_gradients[module] = output_gradients.get(module, 0) + gradient_sum / row_count
            predicted_frequencies += prediction_sum / row_count
            on_progress((batch_index + 1) / len(batches))
    return WeightStatistics(
        embedding_gradient=moments.pop(("embedding_gradient",)),
        final_hidden=moments.pop(("final_hidden",)),
        module_inputs={module: inputs for modules, inputs in moments.items() for module in modules},
        output_gradients=output_gradients,
        predicted_frequencies=predicted_frequencies,
    )
