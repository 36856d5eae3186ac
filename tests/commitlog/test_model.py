"""Checks the spin models exhaustively. journal/commit-log-model.md has larger configurations."""

import subprocess
from pathlib import Path

import pytest

from tests.programs import find_program


def check_model(directory, definitions, optimization_flag, model_name="commit_log.pml"):
    """Return the verifier's report."""
    model_path = Path(__file__).with_name(model_name)
    commands = (
        [find_program("spin"), *(f"-D{definition}" for definition in definitions.split()), "-a", model_path],
        [
            find_program("gcc"),
            "-w",
            optimization_flag,
            "-DSAFETY",
            "-DNOREDUCE",
            "-DCOLLAPSE",
            "-o",
            "pan",
            "pan.c",
        ],
        ["./pan", "-E", "-m100000", "-w22"],
    )
    for command in commands:
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=True)
    return result.stdout


@pytest.mark.parametrize(
    ("model_name", "definitions"),
    [
        ("commit_log.pml", "FAULTS=1"),
        ("commit_log.pml", "FAULTS=0 PARTIAL_PACKS=1"),
        ("histories.pml", "FAULTS=1"),
    ],
)
def test_protocol_has_no_violation(tmp_path, model_name, definitions):
    report = check_model(tmp_path, definitions, "-O1", model_name)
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
        "MUTATION=PARTIAL_PACK_IGNORED FAULTS=0 PARTIAL_PACKS=1",
    ],
)
def test_mutation_has_a_violation(tmp_path, definitions):
    # These searches are so short that optimization costs more than it saves.
    assert "assertion violated" in check_model(tmp_path, definitions, "-O0")


@pytest.mark.parametrize(
    "mutation",
    [
        "NO_FOREIGN_RULE",
        "UNCONDITIONAL_DELETION",
        "DELETION_REQUIRES_LAST_ENTRY",
        "NO_RESUMPTION",
        "RESUMPTION_IGNORES_A_WATERMARK",
        "RESUMPTION_AFTER_RECOVERY",
        "RECOVERY_IN_THE_NEXT_EPOCH",
        "WATERMARK_WITHOUT_CLIENT",
        "PACK_NEEDS_NO_BLOB",
        "BLOB_OF_ANY_ENTRY_COUNTS",
        "MARKER_AFTER_COMMIT",
        "MARKER_NEEDS_NO_PACK",
    ],
)
def test_mutation_of_the_choice_between_histories_has_a_violation(tmp_path, mutation):
    assert "assertion violated" in check_model(tmp_path, f"MUTATION={mutation}", "-O0", "histories.pml")
