"""Every module imports, and the benchmarks without a test of their own run on a tiny input."""

import json
import subprocess
import sys

import pytest

from benchmarks.scale.timeline import load_timeline
from splittune.config.model import ModelSettings
from splittune.example import TRAIN_PATH
from splittune.model.spec import inspect_model
from tests.benchmarks.commands import ROOT, run_benchmark
from tests.cluster_harness import write_data_file
from tests.tiny_models import create_tiny_model


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return create_tiny_model("gpt_neox", tmp_path_factory.mktemp("model"))


def test_every_benchmark_and_experiment_imports():
    paths = [*ROOT.glob("benchmarks/**/*.py"), *ROOT.glob("experiments/*.py")]
    modules = [".".join(path.relative_to(ROOT).with_suffix("").parts) for path in paths]
    assert subprocess.run([sys.executable, "-c", f"import {', '.join(modules)}"], cwd=ROOT).returncode == 0


@pytest.mark.parametrize("name", ["optimizer_variants", "staleness_tolerance"])
def test_experiment_that_patches_the_training_runs(model_directory, tmp_path, name):
    data_path = write_data_file(tmp_path / "train.jsonl", [2] * 48)
    held_out_path = write_data_file(tmp_path / "held_out.jsonl", [10], seed=100)
    options = [data_path, held_out_path, f"model={model_directory}"]
    if name == "optimizer_variants":
        options = ["--data", data_path, "--eval-data", held_out_path, "--slow-weight=2"]
        options += [f"--set=model.name={model_directory}", "--set=codec.name=none"]
    command = [sys.executable, "-m", f"experiments.{name}", *options]
    output = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert json.loads(output.splitlines()[-1])["perplexity"] > 1


def test_roofline(model_directory):
    output = run_benchmark("speed.roofline", "--model", model_directory, "--seconds", 0, "--samples", "short")
    assert json.loads(output.splitlines()[-1])


def test_codec_speed(model_directory, tmp_path):
    options = ["--corpus", write_data_file(tmp_path / "messages.jsonl", [200] * 8), "--repeats", 1]
    options += ["--model", model_directory, "--recording", tmp_path / "recording.safetensors"]
    assert "CPU milliseconds" in run_benchmark("speed.codec_speed", *options)


@pytest.mark.skipif(sys.platform != "linux", reason="the benchmark reads /proc")
def test_simulation_memory_and_recovery_times(model_directory, tmp_path):
    options = ["--data", write_data_file(tmp_path / "messages.jsonl", [20] * 3), "--model", model_directory]
    options += ["--output-dir", tmp_path / "run", "--codec", "none", "--link", "3g", "--shards", 1]
    memory = json.loads(run_benchmark("speed.simulation_memory", *options))
    assert memory["total"] > memory["phone_private"] > 0

    fault_time = load_timeline([tmp_path / "run"]).steps["time"].min()
    recovery = json.loads(run_benchmark("promises.recovery_times", tmp_path / "run", "--faults", fault_time))
    assert recovery["recovered_phones"] + recovery["phones_without_a_later_step"] > 0


@pytest.mark.parametrize("measurement", ["cut", "last-block"])
def test_privacy_mitigations(model_directory, measurement):
    options = ["--data", TRAIN_PATH, "--model", model_directory, "--codec", "none"]
    assert run_benchmark("accuracy.privacy_mitigations", measurement, *options)


def test_load_test_model(tmp_path):
    run_benchmark("scale.load_test_model", "--text", TRAIN_PATH, "--output-dir", tmp_path, "--steps", 1)
    assert inspect_model(ModelSettings(name=str(tmp_path))).hidden_size == 64


def test_overload(model_directory, tmp_path):
    options = ["--model", model_directory, "--data", TRAIN_PATH, "--output-dir", tmp_path]
    output = run_benchmark("scale.overload", *options, "--active-phones", 2, "--messages-per-phone", 100)
    assert json.loads(output)["finished_phones"] == 2
