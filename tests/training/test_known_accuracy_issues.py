"""Open bugs in a run's accuracy and in its measurement."""

import json
from pydoc_data.topics import topics

import pytest
import torch

import splittune
from benchmarks.accuracy.arrivals import ORDERS, order_unsteered
from benchmarks.accuracy.emulated_run import Capacity
from benchmarks.accuracy.emulation import build_batches, create_worker, emulate_run, train_adapters
from benchmarks.evaluation.__main__ import measure_run
from splittune import example
from splittune.codec.weights import builder, calibration
from splittune.phone.data.reader import read_messages
from splittune.report.evaluation import Evaluator
from splittune.run.directory import RunDirectory


@pytest.fixture(scope="module")
def base_settings(pretrained_model):
    values = {"model.name": str(pretrained_model), "model.lora_targets": "all-linear", "codec.name": "none"}
    values |= {"cluster.aggregators": 1, "cluster.shards": 1, "samples.batch_token_count": 256}
    return splittune.build_settings(values)


def order_by_phone_index(plans, *arguments):
    return order_unsteered(sorted(plans, key=lambda steps: steps[0].phone_index), *arguments)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the server cannot know that text is not new")
def test_second_run_on_the_same_text_is_no_worse_than_its_start(base_settings):
    """The phones have no state from the first run. The emulation fixes the order of the updates."""
    settings = splittune.build_settings(
        {"training.epochs": 12, "model.lora_targets": "default"}, base_settings
    )
    fitting = splittune.build_settings({"training.weight_decay": 0, "training.learning_rate": 0.03}, settings)
    messages, held_out = (
        read_messages(path, settings.data) for path in (example.TRAIN_PATH, example.HELD_OUT_PATH)
    )
    worker = create_worker(settings, {"user": [text for texts in messages.values() for text in texts][::8]})
    first_weights, _ = train_adapters(fitting, worker, Capacity(), "steered", None, 1)
    second_weights, _ = train_adapters(settings, worker, Capacity(), "steered", None, 1, first_weights)
    spec = worker.shard_model.spec
    batches = [batch for batches in build_batches(held_out, spec, settings) for batch in batches]
    first, second = Evaluator(spec, settings.compute).evaluate_all(
        list(map(torch.from_numpy, (first_weights, second_weights))), batches
    )
    assert second.perplexity <= first.perplexity


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="token counts select the average's exponent")
def test_short_run_exports_an_average_within_one_percent_of_its_last_version(base_settings, monkeypatch):
    """The phones train one after another, and only the last has the held-out text's capitalization."""
    monkeypatch.setitem(ORDERS, "unsteered", order_by_phone_index)
    settings = splittune.build_settings({"training.epochs": 2, "seed": 0}, base_settings)
    messages, held_out = (
        read_messages(path, settings.data) for path in (example.TRAIN_PATH, example.HELD_OUT_PATH)
    )
    for user in list(messages)[:-1]:
        messages[user] = [text.upper() for text in messages[user]]
    result = emulate_run(settings, messages, held_out, order="unsteered")
    assert result["perplexity"] <= 1.01 * result["last_version_perplexity"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="later phones overwrite what a phone trained")
def test_language_of_a_phone_that_leaves_early_is_no_worse_than_in_the_base_model(base_settings, monkeypatch):
    """The first phone's language is that of the model's pretraining, and the others write in capitals."""
    monkeypatch.setitem(ORDERS, "unsteered", order_by_phone_index)
    settings = splittune.build_settings({"training.epochs": 2, "seed": 0}, base_settings)
    sentences = " ".join(topics["types"].split()).split(". ")
    majority = read_messages(example.TRAIN_PATH, settings.data)
    messages = {"first": sentences[0:40:2]}
    messages |= {user: [text.upper() for text in texts] for user, texts in majority.items()}
    result = emulate_run(settings, messages, {"first": sentences[1:40:2]}, order="unsteered")
    assert result["perplexity"] <= result["base_perplexity"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the package's loss is measured before training"
)
@pytest.mark.parametrize(("has_prior_file", "max_error"), [(True, 0.01), (False, 0.002)])
def test_federated_perplexity_is_close_to_that_of_stock_peft(
    base_settings, tmp_path, monkeypatch, has_prior_file, max_error
):
    """The tiny model needs much more noise than a real one to get a comparable error."""
    monkeypatch.setattr(builder, "MIN_COMPRESSED_VALUE_COUNT", 0)
    monkeypatch.setattr(calibration, "_NOISE_NATS_PER_VALUE", 1e-9)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    rows = map(json.loads, example.HELD_OUT_PATH.read_text().splitlines())
    held_out_path = tmp_path / "evaluating.jsonl"
    held_out_path.write_text(
        "".join(json.dumps(row | {"user": index % 6}) + "\n" for index, row in enumerate(rows))
    )
    package = {"quantize": True, "noise_factor": 1000}
    if has_prior_file:
        package["prior_file"] = str(example.TRAIN_PATH)
    values = {"package": package, "cluster.evaluating_phones": 6, "training.epochs": 2}
    settings = splittune.build_settings(values, base_settings)
    splittune.simulate(example.TRAIN_PATH, tmp_path / "run", settings, evaluation_data=held_out_path)
    assert abs(measure_run(RunDirectory(tmp_path / "run"))["candidates"][-1]["error"]) < max_error
