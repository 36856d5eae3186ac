import pytest

from splittune.config.loading import Settings, build_settings
from splittune.config.model import ModelSettings
from splittune.model.spec import inspect_model
from splittune.simulation.population import Population
from splittune.simulation.preparation import (
    EpochSize,
    divide_cores,
    measure_epoch,
    plan_training,
    select_evaluating_users,
)
from tests.tiny_models import create_tiny_model


@pytest.mark.parametrize(
    ("in_flight_token_count", "step_token_count", "hidden_size", "core_count", "expected_counts"),
    [
        (2048, 1000, 768, 32, (4, 6)),
        (2048, 1000, 768, 128, (4, 12)),
        (2048, 1000, 2048, 32, (12, 12)),
        (2048, 1000, 64, 32, (1, 1)),
        (2048, 1000, 768, 1, (1, 1)),
        (5000, 1000, 2048, 32, (7, 7)),
        (5000, 300, 768, 32, (2, 2)),
        (10**6, 1000, 768, 32, (4, 6)),
        (10**6, 1000, 768, 8, (1, 1)),
    ],
)
def test_steps_in_flight_divide_the_cores(
    in_flight_token_count, step_token_count, hidden_size, core_count, expected_counts
):
    settings = build_settings(
        {"training.in_flight_token_count": in_flight_token_count, "training.computing_token_count": 4000},
        Settings(),
    )

    overrides = divide_cores(settings, EpochSize(10**6, step_token_count), hidden_size, core_count)

    settings = build_settings(overrides, settings)
    thread_count = settings.compute.threads_per_step
    assert (thread_count, settings.shard.gradient_part_count) == expected_counts
    assert settings.shard.worker_count <= settings.fleet.compute_slots
    assert core_count <= settings.fleet.compute_slots * thread_count <= 2 * core_count


@pytest.mark.parametrize(
    ("values", "step_token_count", "hidden_size", "expected_shard_count"),
    [
        ({}, 45, 768, 8),
        ({}, 1000, 768, 2),
        ({}, 45, 2048, 2),
        ({"training.active_phone_limit": 20}, 45, 768, 2),
        ({"cluster.shards": 1}, 45, 768, 1),
    ],
)
def test_many_tiny_steps_of_a_narrow_model_get_more_shards(
    values, step_token_count, hidden_size, expected_shard_count
):
    settings = build_settings({"training.active_phone_limit": 256} | values)
    overrides = divide_cores(settings, EpochSize(10**5, step_token_count), hidden_size, 32)
    assert overrides["cluster.shards"] == expected_shard_count


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ({}, 3000),
        ({"training.planned_token_count": 7}, 7),
        ({"cluster.estimate_planned_tokens": False}, None),
    ],
)
def test_hint_is_estimated_given_or_absent(values, expected):
    settings = build_settings(values)
    planned = plan_training(settings, Population({"a": ["hi"]}, settings.fleet), EpochSize(1000, 1000))
    assert planned.training.planned_token_count == expected


@pytest.mark.parametrize(
    ("epoch_token_count", "user_count", "expected_count"),
    [(10**5, 50, 0), (10**6, 50, 10), (10**8, 50, 50), (10**8, 4, 0)],
)
def test_evaluating_phones_follow_the_size_of_the_run(epoch_token_count, user_count, expected_count):
    held_out = {str(index): ["hi"] for index in range(user_count)}
    assert (
        len(select_evaluating_users(held_out, Settings(), EpochSize(epoch_token_count, 1000)))
        == expected_count
    )


def test_tokens_of_thousands_of_tiny_phones_are_counted_exactly(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt_neox", tmp_path))))
    corpus = {str(index): ["a" * (100 if index % 97 == 0 else 2)] for index in range(2500)}

    epoch = measure_epoch(Population(corpus, Settings().fleet), spec, Settings())

    assert epoch.token_count == sum(len(text) + 1 for (text,) in corpus.values())


def test_tokens_past_a_phones_privacy_limit_are_not_planned(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt_neox", tmp_path))))
    privacy = "training.differential_privacy"
    settings = build_settings({f"{privacy}.epsilon": 10.0, f"{privacy}.max_phone_token_count": 30})
    population = Population({"small": ["abc"], "large": ["a" * 100]}, settings.fleet)

    assert measure_epoch(population, spec, settings).token_count == 4 + 30 // settings.training.epochs


def test_gpu_shards_keep_their_own_worker_counts():
    settings = build_settings({"compute.device": "cuda", "training.active_phone_limit": 48})
    values = divide_cores(settings, EpochSize(250_000, 1000), 768, 32)
    assert values.keys() == {"cluster.shards", "compute.threads_per_step", "fleet.compute_slots"}
