import pytest

from benchmarks.accuracy.emulation import emulate_run
from splittune import example
from splittune.config.data import DataFileSettings
from splittune.config.loading import build_settings
from splittune.config.training import TrainingSettings
from splittune.model.backend import use_single_thread
from splittune.phone.data.reader import read_messages
from splittune.training.progress import RunProgress
from splittune.training.regularization import Regularization, plan_regularization

ADAPTER_VALUE_COUNT = 100_000


def plan_run(tokens_per_weight, has_initial_adapter=False, **values):
    settings = TrainingSettings(**values)
    token_count = round(tokens_per_weight * ADAPTER_VALUE_COUNT * settings.epochs)
    return plan_regularization(
        settings,
        RunProgress(reported_token_count=token_count),
        default_learning_rate=1,
        adapter_value_count=ADAPTER_VALUE_COUNT,
        has_initial_adapter=has_initial_adapter,
    )


def test_data_rich_run_is_hardly_regularized():
    assert plan_run(290, epochs=5) == Regularization(learning_rate=1, weight_decay=0.3)


@pytest.mark.parametrize("has_initial_adapter", [False, True])
@pytest.mark.parametrize("epochs", [1, 3, 100])
def test_no_rule_changes_past_the_largest_measured_size(has_initial_adapter, epochs):
    assert plan_run(200, has_initial_adapter, epochs=epochs) == plan_run(
        1e5, has_initial_adapter, epochs=epochs
    )


@pytest.mark.parametrize("tokens_per_weight", [0, 0.15, 5])
def test_more_epochs_get_more_decay_and_shorter_steps(tokens_per_weight):
    short, long = (plan_run(tokens_per_weight, epochs=epochs) for epochs in (1, 20))
    assert long.visit_factor < short.visit_factor == 1
    assert long.visit_factor * long.weight_decay > short.weight_decay


@pytest.mark.parametrize("epochs", [8, 100, 1000])
def test_little_text_is_fitted_for_a_bounded_number_of_epochs(epochs):
    assert plan_run(0.15, epochs=epochs).dilation_factor * epochs == pytest.approx(3.8, abs=0.1)


def test_second_run_gets_the_full_rate_only_with_much_text_or_when_configured():
    assert plan_run(0.1, has_initial_adapter=True).learning_rate < 0.1
    assert plan_run(290, has_initial_adapter=True).learning_rate == 1
    assert plan_run(0.1, has_initial_adapter=True, learning_rate=0.5).learning_rate == 0.5


def test_decay_does_not_erase_what_many_epochs_of_little_text_teach(pretrained_model):
    messages, held_out_messages = (
        read_messages(path, DataFileSettings()) for path in (example.TRAIN_PATH, example.HELD_OUT_PATH)
    )
    values = {"model.name": str(pretrained_model), "codec.name": "none", "model.lora_rank": 32}
    values |= {"model.lora_targets": "all-linear", "training.round_token_count": 1024}

    def measure_perplexity(epoch_count):
        settings = build_settings(values | {"training.epochs": epoch_count})
        return emulate_run(settings, messages, held_out_messages)["perplexity"]

    with use_single_thread():
        assert measure_perplexity(10) <= measure_perplexity(3)
