"""The arithmetic of a round of one stream."""

import functools
import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import asdict, dataclass, fields
from functools import partial
from typing import NamedTuple

import numpy as np

from splittune.config.training import TrainingSettings
from splittune.model.bos_constraint import BosConstraint
from splittune.model.spec import ModelSpec
from splittune.training.adapter_fit import AdapterFit
from splittune.training.optimizer_state import OptimizerState, update_average
from splittune.training.preconditioner import RowCovariance, compute_orthogonalizer
from splittune.training.progress import RunProgress
from splittune.training.regularization import Regularization, RegularizationPlanner, plan_regularization
from splittune.training.schedule import (
    RoundCounts,
    ScheduleState,
    compute_round_weight,
    create_schedule_state,
    schedule_round,
)
from splittune.training.traffic_plan import TrafficPlanner
from splittune.training.update_weight import compute_norm

MOMENTUM_DECAY = 0.6
COVARIANCE_DECAY = 0.98
REFERENCE_LEARNING_RATE = 5.5e-3
REFERENCE_HIDDEN_SIZE = 768
REFERENCE_BLOCK_COUNT = 6
REFERENCE_RANK = 8
REFERENCE_LORA_SCALE = 2.0
RANK_EXPONENT = 0.5
MAX_LEARNING_RATE_BY_FAMILY = {"gpt_neox": 2e-3}
"""The small Pythia models have attention scores of up to 10^5, and diverge at the reference rate."""

Shapes = Sequence[tuple[int, int]]
Project = Callable[[np.ndarray], np.ndarray]
"""Projects a gradient or a change of the weights onto the subspace in which they may move."""


@dataclass(frozen=True, kw_only=True)
class RoundSum(RoundCounts):
    gradient_sum: np.ndarray
    """Sum over the round's updates of their weight times their gradient."""


@dataclass(frozen=True, kw_only=True)
class OptimizerStep:
    weights: np.ndarray
    state: OptimizerState
    learning_rate: float
    gradient_norm: float
    average_weight: float


class StreamOptimizer:
    """Momentum, whitened along each matrix's long side and then orthogonalized, as in Muon.

    `shapes` are those of the matrices in the flat weights, A and B in turn. The learning rate is the RMS of
    a step of each A. That of each B is `up_matrix_gain` times as large.

    The phone stream has `plan_traffic`, which may select only a fraction of the steps for it.
    """

    def __init__(
        self,
        settings: TrainingSettings,
        shapes: Shapes,
        project: Project = np.asarray,
        up_matrix_gain: float = 1.0,
        plan_traffic: TrafficPlanner | None = None,
        regularization_planner: RegularizationPlanner | None = None,
    ) -> None:
        """Without `regularization_planner`, `settings` give the learning rate and the weight decay."""
        self.settings = settings
        self.project = project
        self.map_matrices: Callable[..., Iterable[RowCovariance]] = map
        """An executor's `map` updates the matrices in parallel, with the same results."""
        self._plan_traffic = plan_traffic
        self.plan_regularization = regularization_planner or self._get_configured_regularization
        self._shapes = shapes
        sizes = [math.prod(shape) for shape in shapes]
        self.value_count = sum(sizes)
        self._gains = np.resize(np.array([1, up_matrix_gain], np.float32), len(shapes)).repeat(sizes)
        self._matrix_ends = np.cumsum(sizes)
        self._covariance_ends = np.cumsum([RowCovariance.count_values(max(shape)) for shape in shapes])
        self.covariance_value_count = int(self._covariance_ends[-1])

    def compute_step_fraction(self, progress: RunProgress) -> float:
        """Return the fraction of the run's steps that have an update in this stream."""
        return self._plan_traffic(progress).phone_step_fraction if self._plan_traffic else 1.0

    def apply_round(
        self, weights: np.ndarray, state: OptimizerState, round_sum: RoundSum, progress: RunProgress
    ) -> OptimizerStep:
        """The arguments are not modified. Any vector of `state` may be empty."""
        # A round advances the schedule by all the steps from which its own were selected.
        step_fraction = self.compute_step_fraction(progress)
        counts = RoundCounts(
            token_count=round_sum.token_count / step_fraction,
            weighted_token_count=round_sum.weighted_token_count / step_fraction,
            mean_staleness=round_sum.mean_staleness,
        )
        previous, fit = _parse_scalars(state.scalars, progress)
        regularization = self.plan_regularization(progress, fit.excess_loss)
        schedule = schedule_round(self.settings, regularization, previous, counts, progress)
        mean_gradient = (round_sum.gradient_sum / round_sum.token_count).astype(np.float32)
        gradient = self.project(self._gains * mean_gradient)
        gradient_norm = compute_norm(gradient)
        round_weight = compute_round_weight(self.settings, round_sum)
        max_gradient_norm = round_weight * self.settings.max_gradient_norm
        clip_factor = max_gradient_norm / max(gradient_norm, max_gradient_norm)
        previous_momentum = state.momentum if state.momentum.size else np.zeros_like(weights)
        previous_covariances = self._split_covariances(state.covariances)
        # The covariance is that of the deviations, so that a steady gradient is not whitened away.
        deviation = np.float32(clip_factor) * gradient - round_weight * previous_momentum
        momentum = previous_momentum + (1 - MOMENTUM_DECAY) * deviation
        previous_direction, direction = np.empty_like(momentum), np.empty_like(momentum)
        update_matrix = functools.partial(_update_matrix, regularization.whitening_exponent, round_weight)
        matrices = map(
            self._split_rows, (deviation, previous_momentum, momentum, previous_direction, direction)
        )
        covariances = list(self.map_matrices(update_matrix, previous_covariances, *matrices))
        # A private round's noise would pass for a bad fit.
        if not self.settings.differential_privacy.is_enabled:
            fit = fit.add_round(
                previous.round_count,
                _compute_dot_product(mean_gradient, weights),
                schedule.learning_rate * _compute_dot_product(gradient, previous_direction),
                is_first_epoch=progress.completed_fraction * self.settings.epochs <= 1,
            )
        # Each version lies one step ahead, about where the weights will be when its gradients arrive.
        change = schedule.learning_rate * self.project(self._gains * (2 * direction - previous_direction))
        weights = schedule.weight_decay_factor * weights - change
        average = update_average(state.average, weights, schedule.average_weight)
        return OptimizerStep(
            weights=weights,
            state=OptimizerState(
                momentum=momentum,
                covariances=np.concatenate([covariance.to_values() for covariance in covariances]),
                average=average,
                scalars=asdict(schedule.state) | asdict(fit),
            ),
            learning_rate=schedule.learning_rate,
            gradient_norm=gradient_norm,
            average_weight=schedule.average_weight,
        )

    def _get_configured_regularization(self, *_: object) -> Regularization:
        assert self.settings.learning_rate is not None
        weight_decay = self.settings.weight_decay or 0.0
        return Regularization(learning_rate=self.settings.learning_rate, weight_decay=weight_decay)

    def _split_covariances(self, values: np.ndarray) -> list[RowCovariance]:
        # A new run has no values. A migrated run has fewer axes, and estimates them again during its warm-up.
        if values.size != self.covariance_value_count:
            values = np.zeros(self.covariance_value_count, np.float32)
        parts = np.split(values, self._covariance_ends[:-1])
        return list(map(RowCovariance.from_values, parts, map(max, self._shapes)))

    def _split_rows(self, vector: np.ndarray) -> list[np.ndarray]:
        """Return a [short side, long side] view of each matrix."""
        matrices = map(np.reshape, np.split(vector, self._matrix_ends[:-1]), self._shapes)
        return [matrix.T if len(matrix) > matrix.shape[1] else matrix for matrix in matrices]


def _parse_scalars(scalars: dict[str, float], progress: RunProgress) -> tuple[ScheduleState, AdapterFit]:
    fit_names = {field.name for field in fields(AdapterFit)}
    fit = AdapterFit(**{name: value for name, value in scalars.items() if name in fit_names})
    schedule_values = {name: value for name, value in scalars.items() if name not in fit_names}
    return ScheduleState(**schedule_values) if scalars else create_schedule_state(progress), fit


def _compute_dot_product(first: np.ndarray, second: np.ndarray) -> float:
    return float(np.einsum("i,i->", first, second, dtype=np.float64))


def _update_matrix(
    whitening_exponent: float,
    round_weight: float,
    previous_covariance: RowCovariance,
    deviation: np.ndarray,
    previous_momentum: np.ndarray,
    momentum: np.ndarray,
    previous_direction: np.ndarray,
    direction: np.ndarray,
) -> RowCovariance:
    """Write one matrix's directions of ascent before and after the round, and return its new covariance."""

    def normalize_rows(rows: np.ndarray, covariance: RowCovariance) -> np.ndarray:
        whitened = covariance.whiten_rows(rows, whitening_exponent)
        return (compute_orthogonalizer(whitened) @ whitened).astype(direction.dtype)

    # Orthogonalization makes the rows, which are strongly correlated, samples of equal weight.
    samples = compute_orthogonalizer(previous_covariance.whiten_rows(deviation)) @ deviation
    covariance = previous_covariance.add_rows(samples, round_weight * (1 - COVARIANCE_DECAY))
    previous_direction[:] = normalize_rows(previous_momentum, previous_covariance)
    direction[:] = normalize_rows(momentum, covariance)
    return covariance


class StreamOptimizers(NamedTuple):
    phone: StreamOptimizer
    shard: StreamOptimizer


def compute_default_learning_rate(spec: ModelSpec) -> float:
    depth_factor = (REFERENCE_BLOCK_COUNT / spec.block_count) ** (1 / 3)
    rate = REFERENCE_LEARNING_RATE * REFERENCE_HIDDEN_SIZE / spec.hidden_size * depth_factor
    return min(rate, MAX_LEARNING_RATE_BY_FAMILY.get(spec.family, REFERENCE_LEARNING_RATE))


def compute_up_matrix_gain(spec: ModelSpec) -> float:
    """Return the factor on B's step with which training does not depend on `lora_alpha`."""
    rank_factor = min(REFERENCE_RANK / spec.settings.lora_rank, 1.0) ** RANK_EXPONENT
    return REFERENCE_LORA_SCALE / spec.lora_scale * rank_factor


def _project_part(constraint: BosConstraint, value_count: int, part: slice, vector: np.ndarray) -> np.ndarray:
    """No closure, because an aggregator pickles its optimizers for its child processes."""
    full_vector = np.zeros(value_count, np.float32)
    full_vector[part] = vector
    return constraint.project_vector(full_vector)[part]


def create_optimizers(
    settings: TrainingSettings,
    spec: ModelSpec,
    has_initial_adapter: bool = False,
    plan_traffic: TrafficPlanner | None = None,
    *,
    predates_size_rules: bool = False,
) -> StreamOptimizers:
    regularization_planner = partial(
        plan_regularization,
        settings,
        default_learning_rate=compute_default_learning_rate(spec),
        adapter_value_count=spec.full_layout.value_count,
        has_initial_adapter=has_initial_adapter,
        predates_size_rules=predates_size_rules,
    )
    gain = compute_up_matrix_gain(spec)
    constraint = BosConstraint(spec)

    def create_stream_optimizer(
        shapes: Shapes, part: slice, planner: TrafficPlanner | None = None
    ) -> StreamOptimizer:
        project_vector = partial(_project_part, constraint, spec.full_layout.value_count, part)
        return StreamOptimizer(settings, shapes, project_vector, gain, planner, regularization_planner)

    phone_value_count = spec.phone_layout.value_count
    return StreamOptimizers(
        phone=create_stream_optimizer(spec.phone_layout.shapes, slice(phone_value_count), plan_traffic),
        shard=create_stream_optimizer(spec.shard_layout.shapes, slice(phone_value_count, None)),
    )
