"""Measure the perplexity and next-word accuracy of a run, an adapter or a model, against a baseline."""

import argparse
import dataclasses
from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

from splittune.cli import options
from splittune.cli.output import REGRESSION_STATUS, print_json, print_table, print_warnings
from splittune.config.loading import Settings
from splittune.config.model import ComputeSettings
from splittune.errors import ConfigurationError

if TYPE_CHECKING:
    from splittune.evaluation.sums import EvaluationSums
    from splittune.report.held_out import HeldOutText
    from splittune.report.subjects import Subject
    from splittune.report.user_sums import UserSums

EVALUATION_FORMAT_VERSION = 2


@dataclasses.dataclass(frozen=True, kw_only=True)
class _Result:
    rows: "list[tuple[str, UserSums]]"
    """The last is of the evaluated subject, and the one before it of its baseline, if it has one."""
    fields: dict[str, Any] = dataclasses.field(default_factory=dict)
    warnings: list[str] = dataclasses.field(default_factory=list)
    is_worse_than_start: bool = False


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("subject", metavar="PATH", help="run directory, PEFT adapter, or model")
    parser.add_argument(
        "--baseline",
        metavar="PATH",
        help="another of these to compare with (default: the run's start, or the adapter's base model)",
    )
    options.add_version_option(parser)
    options.add_json_option(parser)
    options.add_evaluation_options(parser)


def run_command(arguments: argparse.Namespace) -> int | None:
    settings = options.read_settings(arguments)

    from splittune.evaluation.groups import list_group_regressions
    from splittune.evaluation.results import is_perplexity_worse
    from splittune.report.group_table import build_group_table
    from splittune.report.subjects import is_run_directory, open_subject
    from splittune.report.user_sums import add_sums, compare_user_sums

    baselines = [open_subject(arguments.baseline, arguments.model)] if arguments.baseline else []
    evaluate = _evaluate_run if is_run_directory(Path(arguments.subject)) else _evaluate_files
    result = evaluate(arguments, settings, baselines)
    label, sums = result.rows[-1]
    _, baseline_sums = result.rows[-2:][0]
    groups = compare_user_sums(baseline_sums, sums)
    baseline, tuned = groups[0].baseline, groups[0].evaluation
    compared_label = arguments.baseline or ("the run's start" if result.fields else "the base model")
    regressions = list_group_regressions(groups, compared_label)
    is_reported = result.is_worse_than_start and not baselines
    if is_perplexity_worse(baseline.perplexity, tuned.perplexity) and not is_reported:
        regressions.insert(
            0,
            f"{label} is WORSE than {compared_label}: "
            f"perplexity rose from {baseline.perplexity:.4g} to {tuned.perplexity:.4g}.",
        )
    warnings = list(dict.fromkeys(result.warnings + regressions))
    if arguments.json:
        print_json(
            {"format_version": EVALUATION_FORMAT_VERSION}
            | result.fields
            | {
                "tuned": dataclasses.asdict(tuned),
                "baseline": dataclasses.asdict(baseline) if len(result.rows) > 1 else None,
                "groups": list(map(dataclasses.asdict, groups)),
                "warnings": warnings,
            }
        )
    else:
        print_table(_build_model_table({name: add_sums(item) for name, item in result.rows}))
        print()
        # Without a baseline, the columns of changes are left out.
        print_table([row if len(result.rows) > 1 else row[:3] for row in build_group_table(groups)])
    print_warnings(warnings)
    return REGRESSION_STATUS if regressions or result.is_worse_than_start else None


def _evaluate_run(arguments: argparse.Namespace, settings: Settings, baselines: "list[Subject]") -> _Result:
    from splittune.report.held_out import read_held_out
    from splittune.report.subjects import read_run_subjects
    from splittune.report.verdicts import list_verdicts
    from splittune.run.directory import RunDirectory

    run = RunDirectory(Path(arguments.subject))
    with run.open_ledger() as ledger:
        subjects = read_run_subjects(
            run, ledger, run.bundle.inspect_model(arguments.model), arguments.version
        )
    held_out = read_held_out(run, arguments.eval_data, settings.data)
    if held_out is None:
        raise ConfigurationError(
            f"{run.path} has no held-out text; pass --eval-data, or see the federated evaluation in `status`"
        )
    selection = subjects.selection
    rows = _score_subjects([*subjects.starts, *baselines, subjects.selected], held_out, settings)
    quality, verdict = subjects.record_quality([sums for _, sums in rows], held_out)
    verdicts = [verdict, *list_verdicts(run, selection)]
    regressions = [verdict for verdict in verdicts if verdict.is_worse_than_start]
    adapters = selection.adapters
    return _Result(
        rows=rows,
        fields={"version_number": adapters.shard_version_number, "is_average": adapters.is_average}
        | dataclasses.asdict(quality),
        warnings=quality.warnings
        + [item.describe_figures() for item in regressions if item.source != quality.source],
        is_worse_than_start=bool(regressions),
    )


def _evaluate_files(arguments: argparse.Namespace, settings: Settings, baselines: "list[Subject]") -> _Result:
    from splittune.report.held_out import read_held_out_file
    from splittune.report.subjects import BASE_LABEL, Subject, open_subject

    subject = open_subject(arguments.subject, arguments.model)
    if arguments.version != "best":
        raise ConfigurationError(f"--version applies only to a run directory, which {subject.label} is not")
    if arguments.eval_data is None:
        raise ConfigurationError(f"{subject.label} is no run directory, so --eval-data is required")
    held_out = read_held_out_file(arguments.eval_data, settings.data)
    if not baselines and subject.weights is not None:
        baselines = [Subject(BASE_LABEL, subject.spec)]
    return _Result(rows=_score_subjects([*baselines, subject], held_out, settings))


def _score_subjects(
    subjects: "list[Subject]", held_out: "HeldOutText", settings: Settings
) -> "list[tuple[str, UserSums]]":
    from splittune.report.evaluation import Evaluator
    from splittune.report.subjects import build_common_batches, evaluate_subjects

    text = build_common_batches(subjects, held_out)
    compute = ComputeSettings(device=settings.compute.device)
    sums = evaluate_subjects(subjects, text, lambda spec: Evaluator(spec, compute))
    return [(subject.label, item) for subject, item in zip(subjects, sums, strict=True)]


def _build_model_table(totals: "Mapping[str, EvaluationSums]") -> list[list[str]]:
    from splittune.report.units import format_perplexity

    token_count = next(iter(totals.values())).token_count
    header = ["Perplexity", "Top-1 word", "Top-3 word", "Keystrokes saved", "End of message"]
    rows = [[f"{token_count:,} tokens", *header]]
    for label, sums in totals.items():
        item = sums.compute_evaluation()
        shares = (
            item.top1_accuracy,
            item.top3_accuracy,
            item.keystroke_savings,
            item.end_of_message_accuracy,
        )
        rows.append([label, format_perplexity(item.perplexity), *map("{:.1%}".format, shares)])
    return rows
