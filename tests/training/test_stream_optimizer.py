import numpy as np
import pytest
import torch

from splittune.config.model import ModelSettings
from splittune.config.training import TrainingSettings
from splittune.model.adapters import initialize_adapters
from splittune.model.spec import inspect_model
from splittune.training.optimizer_state import OptimizerState
from splittune.training.preconditioner import RowCovariance
from splittune.training.progress import RunProgress
from splittune.training.stream_optimizer import RoundSum, StreamOptimizer, create_optimizers
from splittune.training.traffic_plan import TrafficPlan
from tests.tiny_models import create_tiny_model

ROUND_TOKEN_COUNT = 5000
SETTINGS = TrainingSettings(learning_rate=0.01)


def run_rounds(optimizer, weights, compute_gradient, round_count):
    """Return each round's result. `compute_gradient` is given the weights of all versions."""
    versions = [weights]
    steps = []
    for index in range(round_count):
        round_sum = RoundSum(
            gradient_sum=compute_gradient(versions),
            token_count=ROUND_TOKEN_COUNT,
            weighted_token_count=ROUND_TOKEN_COUNT,
        )
        progress = RunProgress(
            reported_token_count=round_count * ROUND_TOKEN_COUNT,
            acknowledged_token_count=index * ROUND_TOKEN_COUNT,
        )
        state = steps[-1].state if steps else OptimizerState()
        steps.append(optimizer.apply_round(versions[-1], state, round_sum, progress))
        versions.append(steps[-1].weights)
    return steps


def test_first_round_moves_each_matrix_against_its_gradient_by_a_step_and_a_step_ahead():
    gradient = np.random.default_rng(0).standard_normal(1000) * np.repeat([1, 1e-6, 0], [400, 400, 200])
    optimizer = StreamOptimizer(SETTINGS, [(4, 100), (100, 4), (2, 100)])
    [step] = run_rounds(optimizer, np.zeros(1000, np.float32), lambda _: gradient, 1)
    vectors = (step.weights, step.state.momentum, step.state.covariances, step.state.average)
    assert {vector.dtype.name for vector in vectors} == {"float32"}
    assert step.gradient_norm == pytest.approx(np.linalg.norm(gradient) / ROUND_TOKEN_COUNT)
    for part, shape in ((slice(400), (4, 100)), (slice(400, 800), (100, 4))):
        left, _, right = np.linalg.svd(gradient[part].reshape(shape), full_matrices=False)
        np.testing.assert_allclose(
            step.weights[part] / step.learning_rate, -20 * (left @ right).ravel(), atol=0.02
        )
    assert not step.weights[800:].any()


def test_stream_with_a_quarter_of_the_steps_follows_the_schedule_of_all_steps():
    gradient = np.random.default_rng(0).standard_normal(400)
    settings = TrainingSettings(learning_rate=0.01, weight_decay=1)
    progress = RunProgress(reported_token_count=10**6, acknowledged_token_count=8000)
    steps = []
    for fraction in (1, 0.25):
        plan = TrafficPlan(run_progress=0, phone_step_fraction=fraction)
        optimizer = StreamOptimizer(settings, [(4, 100)], plan_traffic=lambda _, plan=plan: plan)
        token_count = round(fraction * 8000)
        round_sum = RoundSum(
            gradient_sum=fraction * gradient, token_count=token_count, weighted_token_count=token_count / 2
        )
        steps.append(optimizer.apply_round(np.ones(400, np.float32), OptimizerState(), round_sum, progress))
    assert steps[0].state.scalars == steps[1].state.scalars
    np.testing.assert_array_equal(steps[0].weights, steps[1].weights)


def minimize_quadratic_with_stale_gradients():
    """Return the remaining fraction of a loss in which 8 of 100 axes have 1,000 times the curvature."""
    random_generator = np.random.default_rng(0)
    axes = np.linalg.qr(random_generator.standard_normal((100, 8))).Q
    hessian_root = np.eye(100) + (1000**0.5 - 1) * axes @ axes.T
    initial = 0.1 * random_generator.standard_normal((4, 100)) @ np.linalg.inv(hessian_root)

    def compute_gradient(versions):
        noise = 0.02 * random_generator.standard_normal((4, 100))
        return ((versions[-3:][0].reshape(4, 100) @ hessian_root + noise) @ hessian_root).ravel()

    optimizer = StreamOptimizer(SETTINGS, [(4, 100)])
    final = run_rounds(optimizer, initial.astype(np.float32).ravel(), compute_gradient, 100)[-1].weights
    return np.square(final.reshape(4, 100) @ hessian_root).sum() / np.square(initial @ hessian_root).sum()


def test_whitening_lets_stale_gradients_minimize_an_ill_conditioned_loss(monkeypatch):
    loss_fraction = minimize_quadratic_with_stale_gradients()
    monkeypatch.setattr(RowCovariance, "whiten_rows", lambda self, rows, exponent=1: rows)
    assert loss_fraction < 0.2 * min(1, minimize_quadratic_with_stale_gradients())


def test_average_is_nearer_to_the_minimum_of_a_noisy_loss_than_the_last_version():
    random_generator = np.random.default_rng(0)
    step = run_rounds(
        StreamOptimizer(SETTINGS, [(4, 100)]),
        np.zeros(400, np.float32),
        lambda versions: versions[-1] + 0.01 * random_generator.standard_normal(400),
        300,
    )[-1]
    assert np.linalg.norm(step.state.average) < 0.8 * np.linalg.norm(step.weights)


@pytest.mark.parametrize("gradient_value", [0.0, 1e-30, 1e35])
def test_extreme_gradient_moves_the_weights_by_at_most_two_steps(gradient_value):
    optimizer = StreamOptimizer(SETTINGS, [(2, 8)])
    [step] = run_rounds(optimizer, np.zeros(16, np.float32), lambda _: np.full(16, gradient_value), 1)
    assert np.abs(step.weights).max() <= 2.001 * step.learning_rate
    assert np.isfinite(step.state.covariances).all()


@pytest.fixture(scope="module")
def model_name(tmp_path_factory):
    return str(create_tiny_model("gpt2", tmp_path_factory.mktemp("model")))


def fit_weight_changes(model_name, rank, alpha):
    """Return each module's `alpha / rank * B @ A` after ten rounds towards a random target."""
    spec = inspect_model(ModelSettings(name=model_name, lora_rank=rank, lora_alpha=alpha))

    def compute_changes(weights):
        matrices = spec.phone_layout.split_matrices(weights)
        return spec.lora_scale * torch.stack(matrices[1::2]) @ torch.stack(matrices[::2])

    def compute_gradient(versions):
        weights = torch.tensor(versions[-1], requires_grad=True)
        changes = compute_changes(weights)
        target = torch.randn(changes.shape, generator=torch.Generator().manual_seed(0))
        (changes - target).square().sum().backward()
        return ROUND_TOKEN_COUNT * weights.grad.numpy()

    initial = initialize_adapters(spec, 0)[: spec.phone_layout.value_count].numpy()
    steps = run_rounds(create_optimizers(TrainingSettings(), spec).phone, initial, compute_gradient, 10)
    return compute_changes(torch.from_numpy(steps[-1].weights))


@pytest.mark.parametrize("rank", [1, 8])
@pytest.mark.parametrize("alpha", [0.1, 512])
def test_trained_model_does_not_depend_on_alpha(model_name, rank, alpha):
    expected = fit_weight_changes(model_name, rank, 16)
    assert (fit_weight_changes(model_name, rank, alpha) - expected).norm() < 0.01 * expected.norm()


@pytest.mark.parametrize(("rank", "alpha"), [(1, 16), (256, 512)])
def test_no_rank_changes_the_model_much_faster_than_the_default(model_name, rank, alpha):
    norm, default_norm = (
        torch.linalg.matrix_norm(fit_weight_changes(model_name, *shape), ord=2).max()
        for shape in ((rank, alpha), (8, 16))
    )
    assert 0.05 * default_norm < norm < 2 * default_norm


def test_default_weight_decay_falls_with_the_learning_rate_and_spares_an_initial_adapter(model_name):
    spec = inspect_model(ModelSettings(name=model_name))

    def resolve_settings(has_initial_adapter=False, **values):
        optimizer = create_optimizers(TrainingSettings(**values), spec, has_initial_adapter).shard
        return optimizer.plan_regularization(RunProgress(reported_token_count=10**5))

    default = resolve_settings()
    assert default.weight_decay > 0
    slower = resolve_settings(learning_rate=default.learning_rate / 10)
    assert slower.weight_decay == pytest.approx(default.weight_decay / 10)
    assert resolve_settings(learning_rate=0.1).weight_decay == default.weight_decay
    assert resolve_settings(weight_decay=0).weight_decay == 0
    assert resolve_settings(has_initial_adapter=True).weight_decay == 0
