"""Turns calibration statistics into the sensitivity of each matrix (journal/phone-package.md)."""

import torch

from splittune.codec.torch_products import multiply_transposed
from splittune.codec.weights.quantizer import Sensitivity
from splittune.codec.weights.statistics import WeightStatistics
from splittune.model.weights import Weights

_COLUMN_DAMPING = 0.1
"""Times the median column's weight, added to each, since users' text differs from the calibration's."""
_ROW_DAMPING = 0.01
"""Likewise, times the mean row's weight."""
_CORRELATION_DAMPING = 0.3
"""The correlations between the gradients of a module's outputs are divided by one plus this."""
_EMBEDDING_DAMPING = 0.4
"""Replaces `_COLUMN_DAMPING`, since a rare token's gradient has other directions than the mean token's."""
_BLOCK_WEIGHT = 1.4
"""All tokens share a block's error, so adapters fit more of it than of the embedding's."""
_LOGIT_WEIGHT = 0.5
_HEAD_ROW_WEIGHT = 0.75
"""Of the relative error of the head's rows, beside the error that they cause in the logits."""
_BOS_ROW_WEIGHT = 1.0
"""Every token attends to the BOS row, so its error counts as much as that of all other rows together."""


def compute_block_sensitivity(
    module: str, statistics: WeightStatistics, input_moment: torch.Tensor | None = None
) -> Sensitivity:
    """`input_moment` replaces the measured second moment of the module's inputs, the BOS row included."""
    blocks = statistics.output_gradients[module].clone()
    energies = blocks.diagonal(0, 1, 2)
    blocks /= 1 + _CORRELATION_DAMPING
    energies.mul_(1 + _CORRELATION_DAMPING).add_(_ROW_DAMPING * energies.mean() + 1e-30)
    if input_moment is None:
        inputs = statistics.module_inputs[module]
        bos_row = inputs.bos_rows[0]
        metric = _damp_moment(inputs.second_moment).addr_(bos_row, bos_row, alpha=_BOS_ROW_WEIGHT)
    else:
        metric = _damp_moment(input_moment.to(torch.float64, copy=True))
    blocks *= _BLOCK_WEIGHT
    return Sensitivity(energies.flatten(), metric, blocks if len(blocks) > 1 else None)


def compute_table_sensitivity(
    weights: Weights, module: str, statistics: WeightStatistics, token_frequencies: torch.Tensor
) -> Sensitivity:
    names = weights.architecture.names
    gradient_moment = compute_embedding_metric(statistics)
    if module == names.position_embedding:
        return Sensitivity(1 / torch.arange(1, weights.architecture.max_position_count + 1), gradient_moment)
    moments = [gradient_moment] if module == names.token_embedding else []
    if module == weights.get_head_module():
        moments.append(_LOGIT_WEIGHT * _damp_moment(statistics.final_hidden.second_moment))
        head = weights.map_tensor(f"{module}.weight")
        moments.append(_HEAD_ROW_WEIGHT * _invert_row_covariance(head, statistics.predicted_frequencies))
    return Sensitivity(token_frequencies, torch.stack(moments).sum(0))


def compute_embedding_metric(statistics: WeightStatistics) -> torch.Tensor:
    return _damp_moment(statistics.embedding_gradient.second_moment, _EMBEDDING_DAMPING)


def compute_output_metric(module: str, statistics: WeightStatistics) -> torch.Tensor:
    """Return the metric of one token's error in the output of a module that adds to the residual stream."""
    return _damp_moment(statistics.output_gradients[module][0].clone(), _EMBEDDING_DAMPING)


def compute_input_metric(weights: Weights, module: str, statistics: WeightStatistics) -> torch.Tensor:
    """Return the metric of one token's error in a module's input."""
    blocks = statistics.output_gradients[module]
    matrix = weights.read_linear_weight(module).float()
    weighted = (blocks @ matrix.view(*blocks.shape[:2], -1)).view_as(matrix)
    return _damp_moment(matrix.T @ weighted, _EMBEDDING_DAMPING)


def _damp_moment(moment: torch.Tensor, damping: float = _COLUMN_DAMPING) -> torch.Tensor:
    """Raise the diagonal of `moment` in place."""
    diagonal = moment.diagonal()
    diagonal += damping * diagonal.median() + 1e-5 * diagonal + 1e-6 * diagonal.mean() + 1e-20
    return moment


def _invert_row_covariance(matrix: torch.Tensor, frequencies: torch.Tensor) -> torch.Tensor:
    """Return the metric in which rows drawn with `frequencies` are white, with a total variance of 1."""
    rows = matrix.to(torch.float32, copy=True)
    rows.sub_(frequencies @ rows).mul_(frequencies.sqrt()[:, None])
    columns = rows.T.contiguous().numpy()
    covariance = torch.from_numpy(multiply_transposed(columns, columns)).double()
    covariance.diagonal().add_(0.01 * covariance.diagonal().mean() + 1e-20)
    return torch.linalg.inv(covariance) / len(covariance)
