"""Turns a tensor's statistics into its quantized basis."""

from dataclasses import dataclass

import torch

from splittune.codec.calibrated.profile import StoredBasis
from splittune.codec.calibrated.statistics import TensorStatistics
from splittune.codec.interface import TensorKind

_ACTIVATION_KINDS = (TensorKind.CUT_ACTIVATION, TensorKind.FINAL_HIDDEN)
_WEIGHT_FLOORS = {
    TensorKind.CUT_ACTIVATION: 4.0,
    TensorKind.FINAL_HIDDEN: 0.2,
    TensorKind.HEAD_GRADIENT: 2.0,
    TensorKind.CUT_GRADIENT: 8.0,
}
"""Added to the sensitivity of every direction, in medians. Training and users' text move the directions, and
the cut activation's error bound weights all of them equally."""
_BOS_SCALE_RANGE = (2.0, 1000.0)


@dataclass(frozen=True)
class FittedBasis:
    kind: TensorKind
    statistics: TensorStatistics
    axes: torch.Tensor
    """float64 [hidden_size, hidden_size], in descending order of their coefficients' variance."""

    def quantize(self, relative_step: float) -> StoredBasis:
        """Round the axes to `relative_step` times the typical size of their entries."""
        dimension_scales = self.axes.square().mean(0).sqrt()
        axis_scales = relative_step * (self.axes / dimension_scales).square().mean(1).sqrt()
        symbols = (self.axes / axis_scales[:, None] / dimension_scales).round()
        axes = symbols * axis_scales[:, None] * dimension_scales

        values, sensitivities = self.statistics.values, self.statistics.sensitivities
        row_effect = ((axes @ sensitivities.second_moment) * axes).sum().clamp(min=1e-30)
        bos_effect = (torch.stack(sensitivities.bos_rows) @ axes.T).square().sum(1).mean()
        means = torch.stack([torch.stack(values.bos_rows).mean(0), values.mean])
        return StoredBasis(
            means=(means * (self.kind in _ACTIVATION_KINDS)).numpy(),
            bos_scale=float((bos_effect / row_effect).sqrt().clamp(*_BOS_SCALE_RANGE)),
            sensitivity=float(row_effect) / 2,
            axis_scales=axis_scales.numpy(),
            dimension_scales=dimension_scales.numpy(),
            symbols=symbols.int().numpy(),
        )


def fit_basis(kind: TensorKind, statistics: TensorStatistics) -> FittedBasis:
    """Find the principal axes of the tensor in coordinates where its sensitivity is isotropic."""
    covariance = statistics.values.second_moment
    if kind in _ACTIVATION_KINDS:
        covariance = covariance - torch.outer(statistics.values.mean, statistics.values.mean)
    weights, directions = torch.linalg.eigh(statistics.sensitivities.second_moment)
    typical_weight = max(float(weights.median()), 1e-3 * float(weights.mean()), 1e-30)
    scales = (weights.clamp(min=0) / typical_weight + _WEIGHT_FLOORS[kind]).sqrt()
    weighting = directions * scales
    principal_axes = torch.linalg.eigh(weighting.T @ covariance @ weighting).eigenvectors.flip(1)
    return FittedBasis(kind, statistics, principal_axes.T @ (directions / scales).T)
