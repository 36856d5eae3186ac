"""Measures, on calibration text, each tensor's covariance and how much an error in it matters."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import torch

from splittune.codec.interface import TensorKind
from splittune.codec.row_moments import RowMoments
from splittune.model.adapters import initialize_adapters
from splittune.model.batch import TokenBatch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.task_pool import map_tasks

_PERTURBATION_DEVIATION = 0.01
_MAX_NORM_RATIO = 3.0
"""Rows are shortened to this multiple of the median norm. A few activations are 100 times as large."""


@dataclass(frozen=True)
class TensorStatistics:
    values: RowMoments
    sensitivities: RowMoments
    """Rows whose inner product with an error is its effect.

    For an activation they are its gradient. For a gradient they are the change of its activation under random
    changes of the adapters, since an error reaches the adapter gradient through the same Jacobian.
    """


def measure_statistics(
    phone: PhoneModel, shard: ShardModel, batches: Sequence[TokenBatch], on_progress: Callable[[float], None]
) -> dict[TensorKind, TensorStatistics]:
    spec = shard.spec
    values = {kind: RowMoments() for kind in TensorKind}
    activation_changes = RowMoments()
    hidden_changes = RowMoments()
    side_sizes = [spec.phone_layout.value_count, spec.shard_layout.value_count]
    generator = torch.Generator().manual_seed(0)
    perturbed_adapters = [initialize_adapters(spec, seed=index) for index in range(len(batches))]
    for adapters in perturbed_adapters:
        for up_matrix in spec.full_layout.split_matrices(adapters)[1::2]:
            up_matrix.normal_(0, _PERTURBATION_DEVIATION, generator=generator)

    def compute_tensors(index: int) -> tuple[torch.Tensor, ...]:
        """Return the four tensors of a step, then the changes of the two activations."""
        batch = batches[index]
        phone_adapters, shard_adapters = initialize_adapters(spec, seed=index).split(side_sizes)
        activation = phone.compute_output(batch, phone_adapters)
        shard_pass = shard.forward(activation, batch.layout, shard_adapters)
        head_gradient = shard.head.compute_loss_gradient(shard_pass.output, batch)[1]
        tensors = (activation, shard_pass.output, head_gradient, shard_pass.backward(head_gradient)[0])

        phone_adapters, shard_adapters = perturbed_adapters[index].split(side_sizes)
        changed_activation = phone.compute_output(batch, phone_adapters)
        changed_hidden = shard.compute_output(changed_activation, batch.layout, shard_adapters)
        return *tensors, changed_activation - activation, changed_hidden - shard_pass.output

    all_moments = [*values.values(), activation_changes, hidden_changes]
    with map_tasks(compute_tensors, range(len(batches))) as results:
        for index, tensors in enumerate(results):
            for moments, tensor in zip(all_moments, tensors, strict=True):
                moments.add_rows(_limit_row_norms(tensor))
            on_progress((index + 1) / len(batches))
    sensitivities = {
        TensorKind.CUT_ACTIVATION: values[TensorKind.CUT_GRADIENT],
        TensorKind.FINAL_HIDDEN: values[TensorKind.HEAD_GRADIENT],
        TensorKind.HEAD_GRADIENT: hidden_changes,
        TensorKind.CUT_GRADIENT: activation_changes,
    }
    return {kind: TensorStatistics(values[kind], sensitivities[kind]) for kind in TensorKind}


def _limit_row_norms(tensor: torch.Tensor) -> torch.Tensor:
    norms = tensor.norm(dim=1, keepdim=True)
    factors = (_MAX_NORM_RATIO * norms[1:].median() / norms).nan_to_num().clamp(max=1)
    factors[0] = 1
    return tensor * factors
