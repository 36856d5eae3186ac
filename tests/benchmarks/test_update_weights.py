"""The benchmarks of update weights and of memorization run on a tiny model."""

import json
import subprocess
import sys

from tests.cluster_harness import write_data_file
from tests.tiny_models import create_tiny_model


def run_benchmark(module, tmp_path, *options):
    values = [
        f"model.name={create_tiny_model('gpt2', tmp_path / 'model')}",
        "codec.name=none",
        "training.epochs=1",
        "training.round_timeout_seconds=1",
    ]
    command = [sys.executable, "-m", f"benchmarks.accuracy.{module}", "--results", tmp_path / "results.jsonl"]
    command += [*options, *(f"--set={value}" for value in values)]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return list(map(json.loads, (tmp_path / "results.jsonl").read_text().splitlines()))


def test_flipped_phones_get_the_weight_0_and_the_others_do_not(tmp_path):
    write_data_file(tmp_path / "train.jsonl", [30] * 16)
    write_data_file(tmp_path / "held_out.jsonl", [30], seed=100)
    options = ("--corpus", tmp_path, "--case", "honest", "flipped-last", "--seed", 1)
    honest, flipped = run_benchmark("update_weights", tmp_path, *options)
    assert flipped["token_count"] > honest["token_count"]
    for stream in ("phone", "shard"):
        assert flipped["updates"][f"flipped {stream}"]["mean_weight"] == 0
        assert flipped["updates"][f"honest {stream}"]["min_weight"] > 0


def test_later_run_of_a_chain_leaves_out_the_secrets_of_the_first(tmp_path):
    data_path = write_data_file(tmp_path / "messages.jsonl", [4] * 32)
    options = ("--data", data_path, "--runs", 2, "--phones", 2, "--messages", 2)
    (chain,) = run_benchmark("memorization", tmp_path, *options)
    first, second = chain["runs"]
    assert second["token_count"] < first["token_count"] / 2
    assert second["secrets"]["count"] == 48
