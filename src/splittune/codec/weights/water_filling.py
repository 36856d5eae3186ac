"""Reverse water-filling of rows, for a decoder that knows no basis (journal/smaller-package.md).

An entropy code for Gaussian values spends bits in proportion to `|q|^2` on a row `q`. So the best `q` for a
row `w` minimizes `(w - q) H (w - q) + level * |q|^2`, where `H` weights the error. That is the point nearest
to `w H / (H + level)` in the metric `H + level`: axes of `H` below the level are attenuated and get no bits.

Each row's level is the one at which rounding restores the energy that the attenuation removed. A norm layer
would amplify a shorter row along all axes, including those that matter most.
"""

import numpy as np
import torch

from splittune.codec.torch_products import FLOAT32_BACKEND, FixedProduct

_RELATIVE_LEVELS = torch.logspace(-9, 4, 600, dtype=torch.float64)
"""In median eigenvalues."""
_MIN_BITS_PER_VALUE = 0.3
"""A row with fewer would take as many, because its trellis paths pass through other rows."""
_MIN_VARIANCE = 1e-24


class WaterFilling:
    """A row's distortion is the error energy, weighted by `moment`, that it may have on each axis."""

    def __init__(self, rows: torch.Tensor, distortions: torch.Tensor, moment: torch.Tensor) -> None:
        """`rows` are a centred float32 sample of the matrix."""
        energies = rows.square()
        row_variances = energies.mean(1).clamp_(min=_MIN_VARIANCE)
        self._column_variances = (row_variances.reciprocal() @ energies / len(rows)).clamp_(min=1e-6)
        self.column_scales = scales = self._column_variances.sqrt()
        eigenvalues, axes = torch.linalg.eigh(moment.float() * scales * scales[:, None])
        self._eigenvalues = eigenvalues.clamp_(min=1e-9 * float(eigenvalues[-1]))
        self._analysis = FixedProduct((axes / scales[:, None]).numpy(), FLOAT32_BACKEND)
        self._synthesis = FixedProduct((axes.T * scales).numpy(), FLOAT32_BACKEND)

        levels = _RELATIVE_LEVELS * eigenvalues.median()
        sums = eigenvalues + levels[:, None]
        losses = levels[:, None] / sums
        level_distortions = levels * (losses * (2 - losses)).mean(1) / losses.mean(1)
        is_used = (sums.log2().mean(1) - level_distortions.log2()) / 2 >= _MIN_BITS_PER_VALUE
        self._levels, self._level_distortions = levels[is_used], level_distortions[is_used]
        """The distortions are those of a row with variance 1."""
        self._median_level = self._select_levels(rows, distortions)[0].median()
        self.metric = moment.to(torch.float64, copy=True)
        """In which to round all rows, since they share the columns' steps."""
        self.metric.diagonal().add_(self._median_level / self._column_variances)

    def attenuate_rows(
        self, rows: torch.Tensor, distortions: torch.Tensor
    ) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the filtered rows, and for each the energy of one value's rounding error in `metric`."""
        levels, distortions = self._select_levels(rows, distortions)
        losses = levels[:, None] / (self._eigenvalues + levels[:, None])
        removed = self._synthesis.multiply_rows(self._analysis.multiply_rows(rows.numpy()) * losses.numpy())
        mean_inverse = (self._eigenvalues + self._median_level).reciprocal().mean()
        return rows - torch.from_numpy(removed), distortions / (
            1 + (levels - self._median_level) * mean_inverse
        )

    def _select_levels(
        self, rows: torch.Tensor, distortions: torch.Tensor
    ) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the rows' levels, and their distortions limited to that of the highest level."""
        variances = (rows.square() / self._column_variances).mean(1).clamp_(min=_MIN_VARIANCE)
        relative_distortions = (distortions / variances).clamp_(max=float(self._level_distortions[-1]))
        levels = np.interp(relative_distortions, self._level_distortions, self._levels)
        return torch.from_numpy(levels).float(), relative_distortions * variances
