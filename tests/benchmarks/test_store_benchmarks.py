import json

from tests.benchmarks.commands import run_benchmark
from tests.cluster_harness import write_data_file
from tests.tiny_models import create_tiny_model


def test_failover_benchmark_measures_an_outage():
    output = run_benchmark("promises.store_failover", "--faults", "kill", "--repeats", 1, "--blob-bytes", 100)
    assert output.startswith("kill: outage")
    assert ", 0 of " in output


def test_random_faults_lose_no_commit():
    assert ", 0 of " in run_benchmark("promises.store_failover", "--faults", "random", "--repeats", 1)


def test_run_loses_no_receipt_to_an_old_disk(tmp_path):
    options = ["--model", create_tiny_model("gpt2", tmp_path / "model"), "--codec", "none", "--link", "4g"]
    options += ["--data", write_data_file(tmp_path / "train.jsonl", [200] * 4)]
    options += ["--eval-data", write_data_file(tmp_path / "held_out.jsonl", [20], seed=100)]
    options += ["--output-dir", tmp_path / "run", "--receipts-before-fault", 1, "--degraded-seconds", 0]
    result = json.loads(run_benchmark("promises.old_disk", *options))
    assert result["receipt_count"] > result["single_copy_receipt_count"] > 0
    assert result["lost_receipt_count"] == 0
