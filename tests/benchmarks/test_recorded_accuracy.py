"""The accuracy gate, applied to the records of runs that are too long for a test."""

from pathlib import Path

import pytest

from benchmarks.accuracy.cases import read_records
from benchmarks.accuracy.gate import evaluate_gate

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize(
    ("corpus", "case"), [("forum-small", "default package.noise_factor=0.7"), ("languages-small", "default")]
)
def test_manual_quotes_recorded_1b_pairs_that_pass_the_gate(corpus, case):
    """At the records' commit, `package.noise_factor=0.7` gave the package that is now the default."""
    records = read_records(ROOT / "benchmarks/results/emulation_pythia_1b.jsonl")
    result = evaluate_gate(records)["EleutherAI/pythia-1b", corpus, case]
    assert result.is_passed
    cells = f"| {result.mean_change:+.2%} | {result.standard_error:.2%} | {result.kept_loss_reduction:.1%} |"
    assert cells in (ROOT / "docs/reference/accuracy.md").read_text()
