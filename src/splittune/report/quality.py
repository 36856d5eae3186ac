"""How good a run's adapters are, from held-out text or else from the evaluating phones."""

from dataclasses import dataclass, field
from typing import Literal

from splittune.evaluation.groups import GroupResult, list_group_regressions
from splittune.evaluation.results import describe_regression, is_perplexity_worse
from splittune.evaluation.sums import Evaluation
from splittune.report.overlap import list_overlap_warnings
from splittune.report.user_sums import UserSums, add_sums, compare_user_sums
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
    groups: tuple[GroupResult, ...] = ()
    """Of `tuned` against `initial`. The first is of all users."""
    is_worse_than_start: bool = False
    warnings: list[str] = field(default_factory=list)


def build_held_out_quality(
    base_sums: UserSums,
    initial_sums: UserSums,
    tuned_sums: UserSums,
    training_overlap: float | None,
    selection: VersionSelection,
) -> Quality:
    groups = compare_user_sums(initial_sums, tuned_sums)
    initial, tuned = groups[0].baseline, groups[0].evaluation
    is_worse = is_perplexity_worse(initial.perplexity, tuned.perplexity)
    overlap_warnings = list_overlap_warnings(training_overlap)
    warnings = selection.list_warnings() + overlap_warnings + list_group_regressions(groups)
    if is_worse:
        warnings.insert(
            0,
            describe_regression(selection.label, initial.perplexity, tuned.perplexity, "the evaluation text"),
        )
    return Quality(
        source="training_text" if overlap_warnings else "held_out",
        base=add_sums(base_sums).compute_evaluation(),
        initial=initial,
        tuned=tuned,
        groups=groups,
        is_worse_than_start=is_worse or selection.federated.is_worse_than_start,
        warnings=warnings,
    )


def get_federated_quality(selection: VersionSelection, has_initial_adapter: bool) -> Quality:
    """There are no figures unless the phones have evaluated the selected adapters themselves."""
    result = selection.find_federated_result()
    is_worse = selection.federated.is_worse_than_start
    if result is None:
        return Quality(is_worse_than_start=is_worse, warnings=selection.list_warnings())
    groups = selection.federated.compare_groups(result)
    return Quality(
        source="federated",
        base=None if has_initial_adapter else result.start_evaluation,
        initial=result.start_evaluation,
        tuned=result.evaluation,
        groups=groups,
        is_worse_than_start=is_worse,
        warnings=selection.list_warnings() + list_group_regressions(groups),
    )
