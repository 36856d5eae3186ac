"""Checks commit_log.pml exhaustively in small configurations. journal/commit-log-model.md has larger ones."""

import shutil
import subprocess
from pathlib import Path

import pytest

MODEL_PATH = Path(__file__).with_name("commit_log.pml")

pytestmark = pytest.mark.skipif(
    not (shutil.which("spin") and shutil.which("gcc")), reason="needs the Debian packages spin and gcc"
)


def check_model(directory, definitions):
    """Return the verifier's report."""
    commands = (
        ["spin", *(f"-D{definition}" for definition in definitions.split()), "-a", MODEL_PATH],
        ["gcc", "-w", "-O1", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "-o", "pan", "pan.c"],
        ["./pan", "-E", "-m100000", "-w22"],
    )
    for command in commands:
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=True)
    return result.stdout


def test_protocol_has_no_violation(tmp_path):
    report = check_model(tmp_path, "FAULTS=1")
    assert "errors: 0" in report
    assert "Search not completed" not in report
    assert "too small" not in report


@pytest.mark.parametrize(
    "definitions",
    [
        "MUTATION=NO_FENCE FAULTS=0",
        "MUTATION=NO_RESTART_RULE",
        "MUTATION=NO_MEMORY_CHECK",
        "MUTATION=CLAIM_LISTED_ONCE",
        "MUTATION=CLAIM_ON_UNCONFIRMED_MAJORITY",
        "MUTATION=EARLY_CONFIRMATION",
        "MUTATION=CONFIRMATION_WITHOUT_ENTRY",
        "MUTATION=UNREADABLE_TAIL_SKIPPED DAMAGE=1",
    ],
)
def test_mutation_has_a_violation(tmp_path, definitions):
    assert "assertion violated" in check_model(tmp_path, definitions)
