"""Factors rows that lie in a small subspace, so that their product with a matrix takes fewer operations.

The default codec sends about 30 coefficients of the final hidden state. The head's logits at the decoded
state therefore follow from those of about 30 rows (journal/small-run.md).
"""

from typing import NamedTuple

import numpy as np

_MIN_PROBE_COUNT = 40
_MAX_PROBE_COUNT = 96
"""The rank must be below the number of probes, which is at most half of either side of the rows."""
_COLUMNS_PER_PROBE = 12
"""Wide rows get more probes. Those of pythia-1b have a rank of about 80."""
_MAX_ROW_ERROR = 4e-6
"""Relative to the row's norm. The float32 product that decoded the rows has a tenth of this error."""


class RowFactors(NamedTuple):
    """The rows are `coefficients @ basis`. Both are float32 and contiguous."""

    coefficients: np.ndarray
    basis: np.ndarray


@np.errstate(all="ignore")
def factor_rows(rows: np.ndarray) -> RowFactors | None:
    """Return None unless every row equals its projection on a few axes, apart from float32 rounding."""
    probe_count = min(min(rows.shape) // 2, max(_MAX_PROBE_COUNT, rows.shape[1] // _COLUMNS_PER_PROBE))
    if probe_count < _MIN_PROBE_COUNT or not np.isfinite(rows).all():
        return None
    exact_rows = rows.astype(np.float64)
    probes = np.random.default_rng(0).standard_normal((probe_count, len(rows))) @ exact_rows
    energies, directions = np.linalg.eigh(probes @ probes.T)
    is_kept = energies > (_MAX_ROW_ERROR / 10) ** 2 * energies[-1]
    if is_kept.all() or not is_kept.any():
        return None
    basis = np.linalg.qr(probes.T @ directions[:, is_kept][:, ::-1]).Q.T
    coefficients = exact_rows @ basis.T
    errors = np.linalg.norm(exact_rows - coefficients @ basis, axis=1)
    if not (errors <= _MAX_ROW_ERROR * np.linalg.norm(exact_rows, axis=1)).all():
        return None
    return RowFactors(*(np.ascontiguousarray(part, np.float32) for part in (coefficients, basis)))
