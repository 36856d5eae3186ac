"""Which adapters `export`, `evaluate`, `suggest` and the report use."""

import contextlib
import logging
from dataclasses import dataclass
from typing import Literal

from splittune.config.evaluation import EvaluationSettings
from splittune.errors import ConfigurationError
from splittune.evaluation.results import (
    CandidateResult,
    FederatedResults,
    format_version_label,
    read_federated_results,
)
from splittune.ledger.client import Ledger
from splittune.ledger.records import FullAdapters, RunState
from splittune.ledger.vectors import DamagedWeightsError

logger = logging.getLogger(__name__)

VersionRequest = int | Literal["best", "latest"]
_PENDING_EVALUATION = "the evaluating phones have not evaluated the last version, which decides the export"
PENDING_EVALUATION_WARNING = f"Not final: {_PENDING_EVALUATION}."


@dataclass(frozen=True, kw_only=True)
class VersionSelection:
    adapters: FullAdapters
    federated: FederatedResults
    is_earlier_candidate: bool = False
    """The best candidate was selected in place of the latest adapters."""
    awaits_evaluation: bool = False
    """The run is sealed, and the evaluating phones have yet to judge its last version."""
    is_halted: bool = False

    @property
    def label(self) -> str:
        return format_version_label(self.adapters.shard_version_number, is_average=self.adapters.is_average)

    def find_federated_result(self) -> CandidateResult | None:
        """Return the result of the candidate that holds the selected adapters, if one was evaluated."""
        adapters = self.adapters
        numbers = (adapters.shard_version_number, adapters.phone_version_number)
        if not adapters.is_average and any(numbers):
            return None
        return self.federated.find_result(*numbers)

    def require_final_evaluation(self, alternative: str) -> None:
        if self.awaits_evaluation:
            raise ConfigurationError(
                f"{_PENDING_EVALUATION}; keep a shard running until enough of them have, or {alternative}"
            )

    def list_warnings(self) -> list[str]:
        warnings = self.federated.list_warnings()
        if self.is_halted:
            warnings.append("The run is halted, so these adapters may lack acknowledged steps. See `status`.")
        if self.awaits_evaluation:
            warnings.append(PENDING_EVALUATION_WARNING)
        if self.is_earlier_candidate:
            warnings.append(
                f"{self.label} is used, because the later ones evaluated worse. "
                "`--version latest` overrides that."
            )
        return warnings

    def describe_version(self) -> str:
        adapters = self.adapters
        versions = f"version {adapters.shard_version_number} (phone stream: {adapters.phone_version_number})"
        return f"the average up to {versions}" if adapters.is_average else versions


def select_version(
    ledger: Ledger, settings: EvaluationSettings, request: VersionRequest = "best"
) -> VersionSelection:
    status = ledger.read_status()
    federated = read_federated_results(ledger, settings)
    is_earlier_candidate = request == "best" and federated.has_regressed
    if is_earlier_candidate:
        adapters = ledger.read_candidate_adapters(federated.best_candidate_index)
    else:
        adapters = ledger.read_adapters(request if isinstance(request, int) else None)
    awaits_evaluation = (
        request == "best"
        and status.state is RunState.SEALED
        # No shard takes reports for it.
        and not status.is_archived
        and federated.latest is not None
        and not federated.is_export_decided(
            federated.find_result(status.version_number, status.phone_stream.version_number),
            ledger.read_activity().evaluating_phone_count,
            ledger.is_phone_revoked,
        )
    )
    return VersionSelection(
        adapters=adapters,
        federated=federated,
        is_earlier_candidate=is_earlier_candidate,
        awaits_evaluation=awaits_evaluation,
        is_halted=status.state is RunState.HALTED,
    )


def select_surviving_version(ledger: Ledger, settings: EvaluationSettings) -> VersionSelection:
    """Like `select_version`, but fall back to the newest version that the store has not lost."""
    try:
        return select_version(ledger, settings)
    except DamagedWeightsError as error:
        for number in reversed(ledger.list_exportable_versions()):
            with contextlib.suppress(DamagedWeightsError):
                selection = select_version(ledger, settings, number)
                logger.warning("%s is used, because %s", selection.describe_version(), error)
                return selection
        raise
