"""A run from an initial adapter takes long steps only if that adapter does not fit its text."""

import numpy as np
import pytest
import torch

from benchmarks.accuracy.emulated_run import Capacity
from benchmarks.accuracy.emulation import build_batches, create_worker, train_adapters
from splittune import example
from splittune.config.loading import build_settings
from splittune.config.model import ModelSettings
from splittune.model.backend import use_single_thread
from splittune.model.spec import inspect_model
from splittune.phone.data.reader import read_messages
from splittune.report.evaluation import Evaluator
from splittune.training.optimizer_state import OptimizerState
from splittune.training.progress import RunProgress
from splittune.training.stream_optimizer import RoundSum, create_optimizers

ROUND_TOKEN_COUNT = 4096
ROUND_COUNT = 20


@pytest.mark.parametrize("order", ["steered", "unsteered"])
@use_single_thread()
def test_run_from_an_adapter_of_other_text_ends_like_one_from_the_base_model(pretrained_model, order):
    values = {"model.name": str(pretrained_model), "model.lora_targets": "all-linear", "codec.name": "none"}
    settings = build_settings(values | {"samples.batch_token_count": 256})
    messages, held_out = (
        read_messages(path, settings.data) for path in (example.TRAIN_PATH, example.HELD_OUT_PATH)
    )
    capitals = {user: [text.upper() for text in texts[::3]] for user, texts in messages.items()}
    initial, _ = train_adapters(settings, create_worker(settings, capitals), Capacity(), "steered", None, 1)
    worker = create_worker(settings, messages)
    weights = [
        train_adapters(settings, worker, Capacity(), order, None, 1, start)[0] for start in (initial, None)
    ]
    spec = worker.shard_model.spec
    batches = [batch for batches in build_batches(held_out, spec, settings) for batch in batches]
    continued, restarted = Evaluator(spec, settings.compute).evaluate_all(
        list(map(torch.from_numpy, weights)), batches
    )
    assert continued.perplexity <= 1.03 * restarted.perplexity


def measure_rate_fractions(model_directory, optima):
    """Minimize noisy quadratic losses, and return each round's rate over a run's from the base model.

    `optima` has a factor on the initial weights, and one on a random offset, for each round.
    """
    settings = build_settings({"training.epochs": 1}).training
    spec = inspect_model(ModelSettings(name=str(model_directory)))
    optimizer = create_optimizers(settings, spec, has_initial_adapter=True).shard
    random_generator = np.random.default_rng(0)
    initial, offset = 0.05 * random_generator.standard_normal((2, optimizer.value_count), np.float32)
    curvature = 2 / float(initial @ initial)
    weights, state, progress = initial, OptimizerState(), RunProgress(reported_token_count=ROUND_TOKEN_COUNT)
    full_rate = create_optimizers(settings, spec).shard.plan_regularization(progress).learning_rate
    fractions = []
    for scale, offset_scale in optima:
        noise = 0.02 * random_generator.standard_normal(len(weights))
        gradient = curvature * (weights - scale * initial - offset_scale * offset + noise)
        round_sum = RoundSum(
            gradient_sum=ROUND_TOKEN_COUNT * gradient,
            token_count=ROUND_TOKEN_COUNT,
            weighted_token_count=ROUND_TOKEN_COUNT,
        )
        step = optimizer.apply_round(weights, state, round_sum, progress)
        weights, state = step.weights, step.state
        fractions.append(step.learning_rate / full_rate)
    return fractions


@pytest.mark.parametrize("optimum", [(0, 0), (1, 1), (2, 0)])
def test_adapter_that_is_far_from_the_optimum_gets_the_full_rate(pretrained_model, optimum):
    assert max(measure_rate_fractions(pretrained_model, [optimum] * ROUND_COUNT)) == pytest.approx(1)


def test_adapter_at_the_optimum_keeps_a_low_rate(pretrained_model):
    assert max(measure_rate_fractions(pretrained_model, [(1, 0)] * ROUND_COUNT)) < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first rounds decide the rate of the run")
def test_rate_falls_again_if_only_the_first_phone_has_other_text(pretrained_model):
    assert measure_rate_fractions(pretrained_model, [(0, 0)] * 6 + [(1, 0)] * 200)[-1] < 0.2
