"""The accuracy gate, applied to the records of runs that are too long for a test."""

from pathlib import Path

from benchmarks.accuracy.cases import read_records
from benchmarks.accuracy.gate import evaluate_gate

ROOT = Path(__file__).parents[2]


def test_manual_quotes_recorded_1b_pairs_that_pass_the_gate():
    records = read_records(ROOT / "benchmarks/results/emulation_pythia_1b_fine.jsonl")
    (result,) = evaluate_gate(records).values()
    assert result.is_passed
    cells = f"| {result.mean_change:+.2%} | {result.standard_error:.2%} | {result.kept_loss_reduction:.1%} |"
    assert cells in (ROOT / "docs/reference/accuracy.md").read_text()
