"""The differential privacy that a run's adapters have so far."""

import dataclasses
import json
import math
from dataclasses import dataclass
from pathlib import Path

from splittune.run.directory import RunDirectory
from splittune.training.differential_privacy import compute_spent_epsilon

GUARANTEE_FILE_NAME = "differential_privacy.json"


@dataclass(frozen=True, kw_only=True)
class PrivacyGuarantee:
    """Holds for all versions of both streams together, and so for every export."""

    epsilon: float | None
    """Of the adapters. None if the run started from trained adapters, whose privacy loss is not known."""
    run_epsilon: float
    """Spent in this run by the phone that has trained most, rounded up."""
    delta: float
    target_epsilon: float
    max_phone_token_count: int

    def __str__(self) -> str:
        spent = f"epsilon {self.run_epsilon:g} of {self.target_epsilon:g} spent, at delta {self.delta:g}"
        if self.epsilon is None:
            return f"{spent}, in this run alone; the text behind its initial adapter is not covered"
        return spent


def read_privacy_guarantee(run: RunDirectory) -> PrivacyGuarantee | None:
    """Return None without differential privacy. Call it after reading the adapters that it describes."""
    settings = run.bundle.manifest.settings.training.differential_privacy
    if settings.epsilon is None:
        return None
    with run.open_ledger() as ledger:
        epsilon = compute_spent_epsilon(settings, ledger.read_largest_participation())
    # The inner rounding removes the error of the accountant's root search.
    epsilon = math.ceil(round(1000 * epsilon, 5)) / 1000
    return PrivacyGuarantee(
        epsilon=None if run.has_initial_adapter() else epsilon,
        run_epsilon=epsilon,
        delta=settings.delta,
        target_epsilon=settings.epsilon,
        max_phone_token_count=settings.max_phone_token_count,
    )


def export_privacy_guarantee(guarantee: PrivacyGuarantee | None, output_directory: Path) -> None:
    """Write the guarantee beside exported weights, or remove that of an earlier export."""
    path = output_directory / GUARANTEE_FILE_NAME
    if guarantee is None:
        path.unlink(missing_ok=True)
    else:
        path.write_text(json.dumps(dataclasses.asdict(guarantee), indent=2) + "\n")
