"""Variants of Adam that were tried against gradient staleness and not adopted (journal/staleness.md).

    python -m experiments.stale_gradient_optimizers --data messages.jsonl --whitening-rank 32

Takes the options of benchmarks/accuracy_emulation.py, and replaces its optimizer.
"""

import dataclasses
import json
from unittest import mock

import numpy as np
import torch

from benchmarks import accuracy_emulation
from splittune.config.model import ModelSettings
from splittune.model.spec import inspect_model
from splittune.server import optimizer

COVARIANCE_DECAY = 0.95


class Whitener:
    """Scales the leading eigenvectors of one matrix's gradient covariance down to the level of the rest."""

    def __init__(self, rank, width):
        self._factor = torch.zeros(rank, width, dtype=torch.float64)
        self._trace = 0.0

    def update_covariance(self, gradient, decay):
        rank, width = self._factor.shape
        self._trace = decay * self._trace + (1 - decay) * float(gradient.square().sum()) + 1e-30
        rows = torch.cat([self._factor * decay**0.5, gradient * (1 - decay) ** 0.5])
        eigenvalues, eigenvectors = torch.linalg.eigh(rows @ rows.T)
        eigenvalues = eigenvalues[-rank:].clamp(min=1e-12 * self._trace)
        self._factor = eigenvectors[:, -rank:].T @ rows
        self._basis = (self._factor / eigenvalues.sqrt()[:, None]).float()
        floor = max((self._trace - float(eigenvalues.sum())) / (width - rank), 0.01 * self._trace / width)
        self._scales = (floor / eigenvalues).clamp(max=1).sqrt().float()

    def whiten_rows(self, rows, power):
        return rows - (rows @ self._basis.T * (1 - self._scales**power)) @ self._basis


class VariantOptimizer:
    def __init__(self, arguments):
        self._arguments = arguments
        self._layout = inspect_model(ModelSettings(name=arguments.model)).full_layout
        self._whiteners = [Whitener(arguments.whitening_rank, max(shape)) for shape in self._layout.shapes]
        self.last_change = 0.0

    def _split_wide_matrices(self, vector):
        matrices = self._layout.split_matrices(torch.from_numpy(vector))
        return [matrix.T if len(matrix) > matrix.shape[1] else matrix for matrix in matrices]

    def apply_step(self, settings, weights, state, gradient_sum, token_count, applied_token_count, *options):
        step = optimizer.apply_adam(
            settings, weights, state, gradient_sum, token_count, applied_token_count, *options
        )
        change = step.weights - weights
        if self._arguments.whitening_rank:
            gradient = optimizer.clip_gradient(gradient_sum / token_count, settings.max_gradient_norm)
            step.state.second_moment[:] = state.second_moment
            self._replace_change(change, gradient, step, token_count / settings.resolved_round_token_count)
        for matrix in self._split_wide_matrices(change)[::2]:
            matrix *= self._arguments.a_rate_ratio
        self.last_change = change
        return dataclasses.replace(step, weights=weights + change)

    def _replace_change(self, change, gradient, step, fullness):
        """Overwrite `change` and the second moment with those of Adam on the whitened gradient."""
        state, power = step.state, self._arguments.whitening_power
        first_correction = 1 - optimizer.FIRST_MOMENT_DECAY**state.step_count
        second_correction = 1 - optimizer.SECOND_MOMENT_DECAY**state.step_count
        vectors = (change, gradient, state.first_moment, state.second_moment)
        for whitener, output, rows, first, second in zip(
            self._whiteners, *map(self._split_wide_matrices, vectors), strict=True
        ):
            whitener.update_covariance(rows, COVARIANCE_DECAY**fullness)
            second.lerp_(
                whitener.whiten_rows(rows, power).square(), 1 - optimizer.SECOND_MOMENT_DECAY**fullness
            )
            direction = (
                whitener.whiten_rows(first, power)
                / first_correction
                / ((second / second_correction).sqrt() + 1e-10)
            )
            output.copy_(-step.learning_rate * whitener.whiten_rows(direction, self._arguments.update_power))


def main():
    parser = accuracy_emulation.build_parser()
    parser.add_argument("--whitening-rank", type=int, default=0)
    parser.add_argument("--whitening-power", type=float, default=1.0)
    parser.add_argument("--update-power", type=float, default=0.0, help="whiten Adam's update again")
    parser.add_argument("--a-rate-ratio", type=float, default=1.0, help="learning rate of A over that of B")
    parser.add_argument("--lookahead-rounds", type=float, default=0.0, help="extrapolate the served weights")
    parser.add_argument(
        "--betas", type=float, nargs=2, default=(optimizer.FIRST_MOMENT_DECAY, optimizer.SECOND_MOMENT_DECAY)
    )
    arguments = parser.parse_args()
    variant = VariantOptimizer(arguments)

    def predict_weights(weights):
        return (weights + arguments.lookahead_rounds * variant.last_change).astype(np.float32)

    first_decay, second_decay = arguments.betas
    with (
        mock.patch.multiple(optimizer, FIRST_MOMENT_DECAY=first_decay, SECOND_MOMENT_DECAY=second_decay),
        mock.patch.object(accuracy_emulation, "apply_adam", variant.apply_step),
    ):
        print(json.dumps(accuracy_emulation.run_emulation(arguments, predict_weights)))


if __name__ == "__main__":
    main()
