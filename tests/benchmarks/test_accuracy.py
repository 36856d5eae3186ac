import json
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.accuracy.arrivals import ORDERS, plan_phone_steps
from benchmarks.accuracy.cases import read_records
from benchmarks.accuracy.gate import evaluate_gate
from benchmarks.accuracy.tables import format_tables
from splittune import example
from tests.tiny_models import create_tiny_model


def run_module(name, *arguments):
    # The benchmark starts a thread for every core, which is very slow beside other tests.
    command = [
        "taskset",
        "-c",
        str(max(os.sched_getaffinity(0))),
        sys.executable,
        "-m",
        name,
        *map(str, arguments),
    ]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


@pytest.mark.parametrize("order", ORDERS)
def test_every_order_visits_each_batch_once_in_each_epoch_in_turn(order):
    batch_counts = [1, 0, 2, 30, 5]
    random_generator = random.Random(0)
    visits = {}
    for step in ORDERS[order](plan_phone_steps(batch_counts, 3, random_generator), 2, random_generator):
        visits.setdefault((step.phone_index, step.batch_index), []).append(step.epoch_index)
    assert list(visits.values()) == [[0, 1, 2]] * sum(batch_counts)


def test_runs_are_paired_by_seed_and_compared_with_the_best_centralized_run():
    runs = [("centralized", 1, 30), ("centralized", 2, 10), ("centralized", 2, 40), ("none", 1, 11)]
    runs += [("none", 2, 10), ("default", 2, 20)]
    shared = {"model": "model", "corpus": "corpus", "base_perplexity": 40}
    shared["summary"] = {"bytes_per_phone_mean": 1e6, "one_time_download_bytes": 2e6}
    tables = format_tables(
        [shared | dict(zip(("case", "seed", "perplexity"), run, strict=True)) for run in runs]
    )
    assert "centralized: +5.00% (worst +10.00%)" in tables
    assert "none: +100.00% (worst +100.00%), 50.0% kept" in tables
    assert "| 1.00 | 2.00 | 3.00 |" in tables


def test_benchmark_trains_both_ways_and_skips_finished_runs(tmp_path):
    data = Path(example.__file__).with_name("train.jsonl")
    run_module("benchmarks.accuracy.corpora", "--data", data, "--training-users", 3, "--output", tmp_path)
    results_path = tmp_path / "results.jsonl"
    options = ["--corpus", tmp_path, "--results", results_path, "--case", "centralized", "none", "--seed", 0]
    options += ["--model", create_tiny_model("gpt2", tmp_path / "model"), "--set", "fleet.link=none"]

    assert run_module("benchmarks.accuracy", *options) == run_module("benchmarks.accuracy", *options)

    centralized, federated = map(json.loads, results_path.read_text().splitlines())
    assert centralized["perplexity"] < centralized["base_perplexity"] == federated["base_perplexity"]
    assert federated["perplexity"] == pytest.approx(federated["summary"]["perplexity"], rel=1e-3)


def test_emulated_pair_is_scored_by_stock_peft_and_not_repeated(tmp_path):
    data = Path(example.__file__).with_name("train.jsonl")
    run_module("benchmarks.accuracy.corpora", "--data", data, "--training-users", 3, "--output", tmp_path)
    results_path = tmp_path / "results.jsonl"
    options = ["--corpus", tmp_path, "--results", results_path, "--seed", 0]
    options += ["--model", create_tiny_model("gpt2", tmp_path / "model")]

    tables = [run_module("benchmarks.accuracy.emulated_pairs", *options) for _ in range(2)]

    uncompressed, compressed = read_records(results_path)
    assert compressed["total_bytes"] < uncompressed["total_bytes"] / 2
    assert compressed["perplexity"] < compressed["base_perplexity"] == uncompressed["base_perplexity"]
    assert f"{compressed['perplexity'] / uncompressed['perplexity'] - 1:+.2%}" in tables[0] == tables[1]


@pytest.mark.parametrize(
    ("perplexities", "base_perplexity", "is_passed"),
    [
        ([100.8, 100.9, 101.0], 200, True),
        ([101.0, 101.1, 101.2], 200, False),
        ([100.8, 100.9, 101.0], 150, False),
        ([100.0, 100.5, 101.5], 200, False),
        ([100.1, 100.1], 200, False),
    ],
    ids=["within the limits", "perplexity", "loss reduction", "standard error", "pair count"],
)
def test_gate_applies_every_limit_to_pairs_of_equal_settings(perplexities, base_perplexity, is_passed):
    shared = {"model": "model", "corpus": "corpus", "base_perplexity": base_perplexity}
    records = [
        shared | {"seed": seed, "case": case, "overrides": overrides, "perplexity": value}
        for seed, perplexity in enumerate(perplexities)
        for case, overrides, value in [
            ("none", {}, 100),
            ("none", {"training.epochs": "1"}, 120),
            ("default", {"package.noise_factor": "2"}, perplexity),
        ]
    ]
    assert evaluate_gate(records)["model", "corpus", "default package.noise_factor=2"].is_passed == is_passed
