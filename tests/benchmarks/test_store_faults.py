"""Short fault campaigns on real replicas and aggregators."""

import json

import pytest

from tests.benchmarks.commands import run_benchmark
from tests.programs import require_namespaces

pytestmark = pytest.mark.replicated_store


def run_scenario(directory, name, *options):
    """The command fails on a violation."""
    require_namespaces()
    return json.loads(run_benchmark("promises.store_faults", directory, "--scenarios", name, *options))


def test_replicas_lose_and_repeat_nothing_under_random_faults(tmp_path):
    result = run_scenario(tmp_path, "random", "--faults", 8, "--seed", 1)
    assert result["violation_counts"] == {}
    assert {"power_loss", "partition", "empty_disk"} <= result["fault_counts"].keys()
    assert result["receipt_count"] and result["version_count"] > 2


def test_check_fails_on_old_disks_without_watermarks(tmp_path):
    counts = run_scenario(tmp_path, "control")["expected_violation_counts"]
    assert counts["lost_receipt"] and counts["accepted_twice"] and counts["lost_version"]
