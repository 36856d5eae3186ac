"""Changes to the optimizer's direction that were not adopted (journal/optimizer.md).

    python -m experiments.optimizer_variants --slow-weight 2 --data train.jsonl --set codec.name=none

Other options are those of `benchmarks.accuracy.emulation`. The defaults give the product's direction.
"""

import argparse
import sys
from typing import Any

import numpy as np

from benchmarks.accuracy import emulation
from splittune.training import stream_optimizer
from splittune.training.preconditioner import RowCovariance, compute_orthogonalizer
from splittune.training.stream_optimizer import COVARIANCE_DECAY, OptimizerStep, StreamOptimizer

DAMPING = 1e-3
SLOW_DECAY = 0.95


class MatrixVariant:
    """The further state of one matrix, which no ledger stores. Matrices are [rank, width]."""

    def __init__(self, options: argparse.Namespace, weights: np.ndarray) -> None:
        self.weights = weights
        self._options = options
        self._column_variances = np.zeros(weights.shape[1])
        self._slow_momentum = np.zeros_like(weights)
        self._previous_direction = np.zeros_like(weights)

    def update_matrix(
        self,
        whitening_exponent: float,
        covariance: RowCovariance,
        deviation: np.ndarray,
        previous_momentum: np.ndarray,
        momentum: np.ndarray,
        previous_direction: np.ndarray,
        direction: np.ndarray,
    ) -> RowCovariance:
        options = self._options
        samples = compute_orthogonalizer(covariance.whiten_rows(self._scale_columns(deviation))) @ deviation
        self._column_variances += (1 - COVARIANCE_DECAY) * ((samples**2).mean(0) - self._column_variances)
        covariance = covariance.add_rows(self._scale_columns(samples), 1 - COVARIANCE_DECAY)
        self._slow_momentum += (1 - SLOW_DECAY) * (previous_momentum + deviation - self._slow_momentum)
        rows = self._scale_columns(momentum + options.slow_weight * self._slow_momentum)
        rows = covariance.whiten_rows(rows, whitening_exponent)
        rows = covariance.whiten_rows(compute_orthogonalizer(rows) @ rows, options.second_exponent)
        rows = rows + (options.row_space_gain - 1) * rows @ np.linalg.pinv(self.weights) @ self.weights
        rows /= np.sqrt((rows**2).mean()) or 1
        previous_direction[:], direction[:] = self._previous_direction, rows
        self._previous_direction = rows
        return covariance

    def _scale_columns(self, rows: np.ndarray) -> np.ndarray:
        variances = self._column_variances / (self._column_variances.mean() or 1)
        return rows * (variances + DAMPING) ** (-self._options.column_exponent / 2)


class VariantOptimizer(StreamOptimizer):
    options: argparse.Namespace
    _variants: tuple[MatrixVariant, ...] = ()

    def apply_round(self, weights: np.ndarray, state: Any, round_sum: Any, progress: Any) -> OptimizerStep:
        matrices = self._split_rows(weights)
        self._variants = self._variants or tuple(MatrixVariant(self.options, matrix) for matrix in matrices)
        for variant, matrix in zip(self._variants, matrices, strict=True):
            variant.weights = matrix
        exponents = [self.plan_regularization(progress).whitening_exponent] * len(matrices)
        self.map_matrices = lambda _, *columns: map(
            MatrixVariant.update_matrix, self._variants, exponents, *columns
        )
        return super().apply_round(weights, state, round_sum, progress)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--momentum", type=float, default=stream_optimizer.MOMENTUM_DECAY)
    parser.add_argument("--slow-weight", type=float, default=0, help="weight of a second, slow momentum")
    parser.add_argument("--column-exponent", type=float, default=0, help="1 divides each column by its RMS")
    parser.add_argument("--second-exponent", type=float, default=0, help="whitening after orthogonalization")
    parser.add_argument("--row-space-gain", type=float, default=1, help="factor within a matrix's row space")
    VariantOptimizer.options, sys.argv[1:] = parser.parse_known_args()
    stream_optimizer.MOMENTUM_DECAY = VariantOptimizer.options.momentum
    stream_optimizer.StreamOptimizer = VariantOptimizer  # type: ignore[misc]
    emulation.main()


if __name__ == "__main__":
    main()
