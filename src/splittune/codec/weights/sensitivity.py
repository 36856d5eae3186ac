"""Turns calibration statistics into the sensitivity of each matrix (journal/phone-package.md)."""

import torch

from splittune.codec.row_moments import RowMoments
from splittune.codec.torch_products import multiply_transposed
from splittune.codec.weights.quantizer import Sensitivity
from splittune.codec.weights.statistics import WeightStatistics
from splittune.model.weights import Weights

_COLUMN_DAMPING = 0.1
"""Times the median column's weight, added to each, since users' text differs from the calibration's."""
_ROW_DAMPING = 0.01
"""Likewise, times the mean row's weight."""
_EMBEDDING_DAMPING = 0.4
"""Replaces `_COLUMN_DAMPING`, since a rare token's gradient has other directions than the mean token's."""
_BLOCK_WEIGHT = 1.4
"""All tokens share a block's error, so adapters fit more of it than of the embedding's."""
_LOGIT_WEIGHT = 0.5
_HEAD_ROW_WEIGHT = 0.75
"""Of the relative error of the head's rows, beside the error that they cause in the logits."""
_BOS_ROW_WEIGHT = 1.0
"""Every token attends to the BOS row, so its error counts as much as that of all other rows together."""


def compute_sensitivity(
    weights: Weights, module: str, statistics: WeightStatistics, token_frequencies: torch.Tensor
) -> Sensitivity:
    names = weights.architecture.names
    if module in statistics.module_inputs:
        energies = statistics.gradient_energies[module]
        row_weights = _BLOCK_WEIGHT * (energies + _ROW_DAMPING * energies.mean())
        return Sensitivity(row_weights, _regularize_moment(statistics.module_inputs[module], _BOS_ROW_WEIGHT))
    gradient_moment = _regularize_moment(statistics.embedding_gradient, damping=_EMBEDDING_DAMPING)
    if module == names.position_embedding:
        return Sensitivity(1 / torch.arange(1, weights.architecture.max_position_count + 1), gradient_moment)
    moments = [gradient_moment] if module == names.token_embedding else []
    if module == weights.get_head_module():
        moments.append(_LOGIT_WEIGHT * _regularize_moment(statistics.final_hidden))
        head = weights.map_tensor(f"{module}.weight")
        moments.append(_HEAD_ROW_WEIGHT * _invert_row_covariance(head, statistics.predicted_frequencies))
    return Sensitivity(token_frequencies, torch.stack(moments).sum(0))


def _regularize_moment(
    rows: RowMoments, bos_row_weight: float = 0.0, damping: float = _COLUMN_DAMPING
) -> torch.Tensor:
    moment = rows.second_moment
    diagonal = moment.diagonal()
    diagonal += damping * diagonal.median() + 1e-5 * diagonal + 1e-6 * diagonal.mean() + 1e-20
    return moment.addr_(rows.bos_rows[0], rows.bos_rows[0], alpha=bos_row_weight)


def _invert_row_covariance(matrix: torch.Tensor, frequencies: torch.Tensor) -> torch.Tensor:
    """Return the metric in which rows drawn with `frequencies` are white, with a total variance of 1."""
    rows = matrix.to(torch.float32, copy=True)
    rows.sub_(frequencies @ rows).mul_(frequencies.sqrt()[:, None])
    columns = rows.T.contiguous().numpy()
    covariance = torch.from_numpy(multiply_transposed(columns, columns)).double()
    covariance.diagonal().add_(0.01 * covariance.diagonal().mean() + 1e-20)
    return torch.linalg.inv(covariance) / len(covariance)
