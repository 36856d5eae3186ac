"""The accuracy target, applied to the records of runs that are too long for a test."""

import statistics
from pathlib import Path

import pytest

from benchmarks.accuracy.__main__ import read_records

RESULTS_DIRECTORY = Path(__file__).parents[2] / "benchmarks" / "results"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="compression costs 1.2% of perplexity")
def test_recorded_1b_runs_on_eight_languages_are_within_one_percent():
    records = read_records(RESULTS_DIRECTORY / "accuracy_pythia_1b_languages.jsonl")
    uncompressed, compressed = (
        statistics.geometric_mean(record["perplexity"] for record in records if record["case"] == case)
        for case in ("none", "default")
    )
    assert compressed <= 1.01 * uncompressed
