"""Each speed benchmark runs on a tiny model."""

import json
import shutil

import pytest

from benchmarks.speed.random_model import write_random_model
from splittune.config.model import ModelSettings
from splittune.model.spec import inspect_model
from tests.benchmarks.commands import run_benchmark
from tests.cluster_harness import write_data_file
from tests.tiny_models import create_tiny_model


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return create_tiny_model("gpt_neox", tmp_path_factory.mktemp("speed") / "model")


@pytest.fixture
def corpus_path(tmp_path):
    return write_data_file(tmp_path / "messages.jsonl", [20] * 773)


def read_last_result(module, *arguments):
    return json.loads(run_benchmark(module, *arguments).splitlines()[-1])


def test_random_model_is_valid_and_follows_its_seed(model_directory, tmp_path):
    digests = []
    for index, seed in enumerate([0, 0, 1]):
        directory = tmp_path / str(index)
        write_random_model(directory, seed, hidden_size=64)
        shutil.copy(model_directory / "tokenizer.json", directory)
        digests.append(inspect_model(ModelSettings(name=str(directory))).digest)
    assert digests[0] == digests[1] != digests[2]


def test_replayed_phones_match_the_references_of_a_real_shard(model_directory, tmp_path):
    options = "--device cpu --timer 220000 --phones 2 --repeats 1 --batches 2 --epochs 2".split()  # noqa: SIM905
    result = read_last_result(
        "speed.gpu_shard", "--model", model_directory, "--output-dir", tmp_path, *options
    )
    assert result["acknowledged_tokens_per_second"] > 0
    assert "reference_mismatches_total" not in result


@pytest.mark.parametrize(
    ("module", "options", "field"),
    [
        ("link_efficiency", "--codec none --messages 20 --links wifi", "steps"),
        ("shard_efficiency", "--messages 20 --phones 2 --workers 1", "tokens_per_core_second"),
        ("throughput", "--users 2 --candidates none", "tokens_per_second"),
    ],
)
def test_benchmark_of_a_whole_run(model_directory, corpus_path, module, options, field):
    inputs = ["--model", model_directory, "--corpus", corpus_path, "--epochs", 1, "--repeats", 1]
    assert read_last_result(f"speed.{module}", *inputs, *options.split())[field] > 0


@pytest.mark.replicated_store
def test_recovery_benchmark():
    assert run_benchmark("promises.recovery", "--repeats", 1, "--faults", "shard-killed")
