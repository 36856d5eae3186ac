import pytest

from splittune.config.loading import Settings, build_settings
from splittune.simulation.preparation import EpochSize, divide_cores


@pytest.mark.parametrize(
    ("in_flight_token_count", "step_token_count", "hidden_size", "core_count", "expected_thread_count"),
    [
        (2048, 1000, 768, 32, 16),
        (2048, 1000, 768, 128, 16),
        (2048, 1000, 64, 32, 1),
        (2048, 1000, 768, 1, 1),
        (5000, 1000, 768, 32, 8),
        (5000, 300, 768, 32, 2),
        (10**6, 1000, 768, 32, 1),
    ],
)
def test_steps_in_flight_divide_the_cores(
    in_flight_token_count, step_token_count, hidden_size, core_count, expected_thread_count
):
    settings = build_settings({"training.in_flight_token_count": in_flight_token_count}, Settings())

    overrides = divide_cores(settings, EpochSize(10**6, step_token_count), hidden_size, core_count)

    settings = build_settings(overrides, settings)
    assert settings.compute.threads_per_step == expected_thread_count
    assert settings.shard.worker_count * expected_thread_count <= core_count
    assert settings.fleet.compute_slots * expected_thread_count == core_count
