"""Open bugs in a run's accuracy and in its measurement."""

import json

import pytest

import splittune
from benchmarks.evaluation.__main__ import measure_run
from splittune import example
from splittune.codec.weights import builder, calibration
from splittune.model.backend import use_single_thread
from splittune.run.directory import RunDirectory
from tests.pretrained_model import create_pretrained_model


@pytest.fixture(scope="module")
def base_settings(tmp_path_factory):
    with use_single_thread():
        model_directory = create_pretrained_model(tmp_path_factory.mktemp("model"))
    values = {"model.name": str(model_directory), "model.lora_targets": "all-linear", "codec.name": "none"}
    values |= {"cluster.aggregators": 1, "cluster.shards": 1, "samples.batch_token_count": 256}
    return splittune.build_settings(values)


# Not strict: the order of the asynchronous updates moves the result around the threshold.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the server cannot know that text is not new")
def test_second_run_on_the_same_text_is_no_worse_than_its_start(base_settings, tmp_path):
    data_path = tmp_path / "train.jsonl"
    data_path.write_text("".join(example.TRAIN_PATH.read_text().splitlines(keepends=True)[::16]))
    settings = splittune.build_settings({"training.epochs": 40}, base_settings)
    fitting = splittune.build_settings({"training.weight_decay": 0, "training.learning_rate": 0.03}, settings)
    splittune.simulate(data_path, tmp_path / "first", fitting, evaluation_data=example.HELD_OUT_PATH)
    second = splittune.simulate(
        data_path,
        tmp_path / "second",
        settings,
        evaluation_data=example.HELD_OUT_PATH,
        initial_adapter=tmp_path / "first" / "adapter",
    )
    assert not second.is_worse_than_start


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
