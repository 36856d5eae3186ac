import json
import subprocess
import sys
from pathlib import Path


def test_ledger_load_commits_rounds_of_both_streams(tmp_path):
    options = [
        "--shards",
        "2",
        "--shape",
        "pythia-14m",
        "--steps-per-second",
        "20",
        "--rounds-per-second",
        "20",
        "--seconds",
        "4",
    ]
    store_url = f"file:{tmp_path}/store"
    command = [sys.executable, "-m", "benchmarks.scale.ledger_load", "--store", store_url, *options]
    result = json.loads(subprocess.check_output(command, cwd=Path(__file__).parents[2]))
    assert result["step_count"] > 100
    assert result["round_counts"]["shard"] >= result["round_counts"]["phone"] > 0
