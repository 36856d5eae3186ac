"""Measures a finished package against the checkpoint, on text that its calibration did not use."""

from collections.abc import Sequence

import torch

from splittune.codec.weights.repair import CutRepair, fit_repair
from splittune.config.model import ComputeSettings
from splittune.model.batch import TokenBatch
from splittune.model.checkpoint import Checkpoint
from splittune.model.divergence import compute_excess_loss
from splittune.model.loss import list_labels
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import ModelSpec
from splittune.model.task_pool import map_tasks
from splittune.model.weights import Weights

MIN_FREQUENT_SHARE = 0.002
_PRIOR_OCCURRENCE_COUNT = 1.5
"""Shrinks a rare token's mean error, most of which depends on the context."""


class _ReplacedCheckpoint(Checkpoint):
    def __init__(self, spec: ModelSpec, matrices: dict[str, torch.Tensor]) -> None:
        super().__init__(spec.directory, spec.architecture)
        self._matrices = matrices

    def read_linear_weight(self, module: str) -> torch.Tensor:
        return self._matrices[module] if module in self._matrices else super().read_linear_weight(module)


def compute_cut_activations(phone: PhoneModel, batches: Sequence[TokenBatch]) -> list[torch.Tensor]:
    adapters = torch.zeros(phone.spec.phone_layout.value_count)
    with map_tasks(lambda batch: phone.compute_output(batch, adapters), batches) as activations:
        return list(activations)


def measure_token_errors(
    spec: ModelSpec,
    batches: Sequence[TokenBatch],
    exact_activations: Sequence[torch.Tensor],
    matrices: dict[str, torch.Tensor],
) -> torch.Tensor:
    """Estimate the mean error that `matrices` cause in each token's cut activation, after a repair."""
    phone = PhoneModel(spec, ComputeSettings(), _ReplacedCheckpoint(spec, matrices))
    activations = compute_cut_activations(phone, batches)
    repair = CutRepair(fit_repair(exact_activations, activations), phone.backend)
    sums = torch.zeros(spec.vocabulary_size, spec.hidden_size)
    counts = torch.full((spec.vocabulary_size,), _PRIOR_OCCURRENCE_COUNT)
    for batch, exact, activation in zip(batches, exact_activations, activations, strict=True):
        token_ids = torch.from_numpy(batch.input_ids)
        sums.index_add_(0, token_ids, repair.repair_activation(activation).sub_(exact))
        counts += torch.bincount(token_ids, minlength=len(counts))
    return sums.div_(counts[:, None])


def measure_divergence(
    shard: ShardModel,
    batches: Sequence[TokenBatch],
    exact_activations: Sequence[torch.Tensor],
    activations: Sequence[torch.Tensor],
) -> float:
    """Return the Kullback-Leibler divergence, in nats a token, that the cut activations' error causes."""
    adapters = torch.zeros(shard.spec.shard_layout.value_count)

    def measure_batch(index: int) -> float:
        layout = batches[index].layout
        exact_hidden = shard.compute_output(exact_activations[index], layout, adapters)
        hidden = shard.compute_output(activations[index], layout, adapters)
        return compute_excess_loss(shard.head, exact_hidden, shard.head, hidden, layout)

    with map_tasks(measure_batch, range(len(batches))) as divergences:
        return sum(divergences) / sum(batch.layout.token_count for batch in batches)


def measure_frequent_rows(
    exact: Weights, package: Weights, module: str, batches: Sequence[TokenBatch]
) -> torch.Tensor:
    """Return each token's relative error energy in `module`, or 0 for a token that is rare in `batches`."""
    token_ids = torch.cat([torch.from_numpy(list_labels(batch)) for batch in batches])
    counts = torch.bincount(token_ids, minlength=exact.architecture.vocabulary_size)
    frequent_ids = (counts >= min(MIN_FREQUENT_SHARE * len(token_ids), int(counts.max()))).nonzero()[:, 0]
    exact_rows, rows = (
        weights.create_row_reader(f"{module}.weight")(frequent_ids).float() for weights in (exact, package)
    )
    errors = torch.zeros(len(counts))
    errors[frequent_ids] = (rows - exact_rows).square().sum(1) / (exact_rows.square().sum(1).mean() + 1e-30)
    return errors
