"""How good a run's adapters are, from held-out text or else from the evaluating phones."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal

import torch

from splittune.evaluation.results import describe_regression, is_perplexity_worse
from splittune.evaluation.sums import Evaluation
from splittune.ledger.client import Ledger
from splittune.model.batch import TokenBatch
from splittune.report.evaluation import Evaluator
from splittune.report.overlap import list_overlap_warnings
from splittune.report.version_selection import VersionSelection

EvaluationSource = Literal["held_out", "training_text", "federated"]
PERPLEXITY_LABELS: dict[EvaluationSource | None, str] = {
    "held_out": "Held-out perplexity",
    "training_text": "Perplexity on training text",
    "federated": "Federated perplexity",
    None: "Perplexity",
}


@dataclass(frozen=True, kw_only=True)
class Quality:
    source: EvaluationSource | None = None
    base: Evaluation | None = None
    """Of the base model, while `initial` is of version 0 and `tuned` of the selected adapters."""
    initial: Evaluation | None = None
    tuned: Evaluation | None = None
    is_worse_than_start: bool = False
    warnings: list[str] = field(default_factory=list)


def measure_held_out_quality(
    evaluator: Evaluator,
    batches: Sequence[TokenBatch],
    training_overlap: float | None,
    selection: VersionSelection,
    initial_weights: torch.Tensor | None,
) -> Quality:
    """`initial_weights` is None if the run started from the base model."""
    base, tuned = evaluator.evaluate_all([None, torch.tensor(selection.adapters.weights)], batches)
    initial = base if initial_weights is None else evaluator.evaluate(initial_weights, batches)
    is_worse = is_perplexity_worse(initial.perplexity, tuned.perplexity)
    overlap_warnings = list_overlap_warnings(training_overlap)
    warnings = selection.list_warnings() + overlap_warnings
    if is_worse:
        warnings.insert(
            0,
            describe_regression(selection.label, initial.perplexity, tuned.perplexity, "the evaluation text"),
        )
    return Quality(
        source="training_text" if overlap_warnings else "held_out",
        base=base,
        initial=initial,
        tuned=tuned,
        is_worse_than_start=is_worse or selection.federated.is_worse_than_start,
        warnings=warnings,
    )


def get_federated_quality(selection: VersionSelection, has_initial_adapter: bool) -> Quality:
    """There are no figures unless the phones have evaluated the selected adapters themselves."""
    result = selection.find_federated_result()
    is_worse = selection.federated.is_worse_than_start
    if result is None:
        return Quality(is_worse_than_start=is_worse, warnings=selection.list_warnings())
    return Quality(
        source="federated",
        base=None if has_initial_adapter else result.start_evaluation,
        initial=result.start_evaluation,
        tuned=result.evaluation,
        is_worse_than_start=is_worse,
        warnings=selection.list_warnings(),
    )


def read_initial_weights(ledger: Ledger, has_initial_adapter: bool) -> torch.Tensor | None:
    return torch.tensor(ledger.read_adapters(0).weights) if has_initial_adapter else None
