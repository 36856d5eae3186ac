import json
import subprocess
import sys

import pytest

from splittune import example
from tests.benchmarks.commands import ROOT, run_benchmark
from tests.tiny_models import create_tiny_model

PROGRAM = """
import importlib, os, sys
os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
from splittune.codec.weights import builder
builder.MIN_COMPRESSED_VALUE_COUNT = 0
importlib.import_module(sys.argv.pop(1)).main()
"""
"""Runs a module on one core, with a package that quantizes a tiny model's matrices too."""

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the program sets its CPU affinity")


def run_with_quantized_package(module, *arguments):
    command = [sys.executable, "-c", PROGRAM, f"benchmarks.accuracy.{module}", *map(str, arguments)]
    return list(map(json.loads, subprocess.check_output(command, cwd=ROOT).splitlines()))


def test_each_part_changes_the_run_and_all_parts_equal_the_whole_package(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    run_benchmark(
        "accuracy.corpora", "--data", example.TRAIN_PATH, "--training-users", 2, "--output", tmp_path
    )
    options = ["--set", f"model.name={create_tiny_model('gpt_neox', tmp_path / 'model')}"]
    options += ["--set", "package.noise_factor=1000", "--set", "training.epochs=1"]

    records = run_with_quantized_package("package_parts", "--corpus", tmp_path, "--seed", 1, *options)
    options += ["--set", "seed=1", "--set", "codec.name=none", "--set", "package.quantize=true"]
    options += ["--data", tmp_path / "train.jsonl", "--eval-data", tmp_path / "held_out.jsonl"]
    (whole_package,) = run_with_quantized_package("emulation", "--active-phones", 2, *options)

    perplexities = {record["part"]: record["message_perplexity"] for record in records}
    assert len(set(perplexities.values())) == 4
    assert perplexities["all"] == whole_package["perplexity"]
