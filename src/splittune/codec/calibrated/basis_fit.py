"""Turns a tensor's statistics into its quantized basis."""

import torch

from splittune.codec.calibrated.profile import StoredBasis
from splittune.codec.calibrated.reflection_fit import fit_reflections
from splittune.codec.calibrated.statistics import TensorStatistics
from splittune.codec.calibrated.stored_axes import ReflectedAxes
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
_CODED_ROWS_PER_DIMENSION = 32
"""The axes' precision minimizes the bytes of the profile and of this many rows for each hidden dimension."""
_VARIANCE_FLOORS = {
    TensorKind.CUT_ACTIVATION: 0.05,
    TensorKind.FINAL_HIDDEN: 0.3,
    TensorKind.HEAD_GRADIENT: 0.05,
    TensorKind.CUT_GRADIENT: 0.1,
}
"""Added to every coefficient's variance, in means. Axes whose variance is below the noise need few bits."""


def fit_basis(kind: TensorKind, statistics: TensorStatistics) -> StoredBasis:
    values = statistics.values
    sensitivities = statistics.sensitivities
    means = torch.stack([torch.stack(values.bos_rows).mean(0), values.mean]) * (kind in _ACTIVATION_KINDS)
    covariance = values.second_moment - torch.outer(means[1], means[1])
    stored_axes = _fit_axes(kind, covariance, sensitivities.second_moment)
    axes = torch.from_numpy(stored_axes.build_axes()).double()
    row_effect = ((axes @ sensitivities.second_moment) * axes).sum().clamp(min=1e-30)
    bos_effect = (torch.stack(sensitivities.bos_rows) @ axes.T).square().sum(1).mean()
    return StoredBasis(
        means=means.numpy(),
        bos_scale=float((bos_effect / row_effect).sqrt().clamp(*_BOS_SCALE_RANGE)),
        sensitivity=float(row_effect) / 2,
        axes=stored_axes,
    )


def _fit_axes(kind: TensorKind, covariance: torch.Tensor, sensitivity: torch.Tensor) -> ReflectedAxes:
    """Find the principal axes of the tensor in coordinates where its sensitivity is isotropic."""
    coded_row_count = _CODED_ROWS_PER_DIMENSION * len(covariance)
    identity = torch.eye(len(covariance), dtype=torch.float64)
    weights = torch.linalg.eigvalsh(sensitivity)
    typical_weight = max(float(weights.median()), 1e-3 * float(weights.mean()), 1e-30)
    metric = sensitivity / typical_weight + _WEIGHT_FLOORS[kind] * identity
    first = fit_reflections(metric, coded_row_count)
    weighting = identity.clone()
    first.reflect_rows(weighting.numpy())
    scales = ((metric @ weighting) * weighting).sum(0).sqrt()
    weighting *= scales
    covariance = weighting.T @ covariance @ weighting
    variance_floor = max(_VARIANCE_FLOORS[kind] * float(covariance.diagonal().mean()), 1e-30)
    second = fit_reflections(covariance + variance_floor * identity, coded_row_count)
    return ReflectedAxes.from_factors(first, scales.numpy(), second)
