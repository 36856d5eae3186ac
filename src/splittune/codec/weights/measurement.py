"""Measures a finished package against the checkpoint, on text that its calibration did not use."""

from collections.abc import Sequence

import torch

from splittune.model.batch import TokenBatch
from splittune.model.divergence import compute_excess_loss
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.task_pool import map_tasks
from splittune.model.weights import Weights

MIN_FREQUENT_SHARE = 0.002


def compute_cut_activations(phone: PhoneModel, batches: Sequence[TokenBatch]) -> list[torch.Tensor]:
    adapters = torch.zeros(phone.spec.phone_layout.value_count)
    with map_tasks(lambda batch: phone.compute_output(batch, adapters), batches) as activations:
        return list(activations)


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
    token_ids = torch.cat([part for batch in batches for part in (batch.first_labels, batch.labels)])
    counts = torch.bincount(token_ids, minlength=exact.architecture.vocabulary_size)
    frequent_ids = (counts >= min(MIN_FREQUENT_SHARE * len(token_ids), int(counts.max()))).nonzero()[:, 0]
    exact_rows, rows = (
        weights.create_row_reader(f"{module}.weight")(frequent_ids).float() for weights in (exact, package)
    )
    errors = torch.zeros(len(counts))
    errors[frequent_ids] = (rows - exact_rows).square().sum(1) / (exact_rows.square().sum(1).mean() + 1e-30)
    return errors
