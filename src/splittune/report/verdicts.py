"""What is known about the quality of a run's adapters, so that no command passes on bad ones silently."""

import hashlib
import logging
from pathlib import Path

import msgspec

from splittune.errors import ConfigurationError
from splittune.evaluation.results import describe_regression, is_perplexity_worse
from splittune.files import DECODE_ERRORS, replace_file
from splittune.report.comparison import SUMMARY_FILE_NAME
from splittune.report.quality import PERPLEXITY_LABELS, EvaluationSource, Quality
from splittune.report.version_selection import VersionSelection
from splittune.run.directory import RunDirectory

VERDICT_DIRECTORY_NAME = "evaluations"
_TEXT_SOURCES: tuple[EvaluationSource, ...] = ("held_out", "training_text")

logger = logging.getLogger(__name__)


class Verdict(msgspec.Struct, frozen=True, kw_only=True):
    """One comparison of a set of adapters with the run's start."""

    source: EvaluationSource
    token_count: int
    initial_perplexity: float
    perplexity: float
    initial_top3_accuracy: float | None
    top3_accuracy: float | None
    is_worse_than_start: bool

    def describe_figures(self) -> str:
        text = f"{self.perplexity:.4g}, against {self.initial_perplexity:.4g} at the run's start"
        text = f"{PERPLEXITY_LABELS[self.source]}: {text}, on {self.token_count:,} tokens."
        if self.top3_accuracy is not None and self.initial_top3_accuracy is not None:
            text += (
                f" Top-3 word accuracy: {self.top3_accuracy:.1%}, against {self.initial_top3_accuracy:.1%}."
            )
        return text + " Worse than the run's start." * self.is_worse_than_start


class _ReportedFigures(msgspec.Struct):
    """The fields of `summary.json` that make up a verdict."""

    exported_version_number: int | None = None
    exported_phone_version_number: int | None = None
    evaluation_source: str | None = None
    evaluation_token_count: int = 0
    initial_perplexity: float | None = None
    perplexity: float | None = None
    initial_top3_accuracy: float | None = None
    top3_accuracy: float | None = None


def record_verdict(run: RunDirectory, selection: VersionSelection, quality: Quality) -> Verdict:
    """Store an evaluation on the operator's text. It replaces the last one with that source and weights."""
    assert quality.source and quality.initial and quality.tuned
    verdict = Verdict(
        source=quality.source,
        token_count=quality.tuned.token_count,
        initial_perplexity=quality.initial.perplexity,
        perplexity=quality.tuned.perplexity,
        initial_top3_accuracy=quality.initial.top3_accuracy,
        top3_accuracy=quality.tuned.top3_accuracy,
        is_worse_than_start=is_perplexity_worse(quality.initial.perplexity, quality.tuned.perplexity),
    )
    path = _get_verdict_path(run, selection, quality.source)
    try:
        path.parent.mkdir(exist_ok=True)
        replace_file(path, msgspec.json.encode(verdict))
    except OSError as error:
        logger.warning("cannot write %s (%s), so `export` will not know this result", path, error.strerror)
    return verdict


def list_verdicts(run: RunDirectory, selection: VersionSelection) -> list[Verdict]:
    """Return the latest verdict of each source on exactly the selected adapters."""
    verdicts = []
    for source in _TEXT_SOURCES:
        path = _get_verdict_path(run, selection, source)
        try:
            if path.exists():
                verdicts.append(msgspec.json.decode(path.read_bytes(), type=Verdict))
            elif (path := run.path / SUMMARY_FILE_NAME).exists():
                reported = msgspec.json.decode(path.read_bytes(), type=_ReportedFigures)
                verdicts += _list_reported_verdicts(reported, selection, source)
        except DECODE_ERRORS as error:
            raise ConfigurationError(f"{path} is damaged ({error}); delete it, and evaluate again") from None
    if result := selection.find_federated_result():
        verdicts.append(
            Verdict(
                source="federated",
                token_count=result.evaluation.token_count,
                initial_perplexity=result.start_evaluation.perplexity,
                perplexity=result.evaluation.perplexity,
                initial_top3_accuracy=result.start_evaluation.top3_accuracy,
                top3_accuracy=result.evaluation.top3_accuracy,
                is_worse_than_start=result.is_worse_than_start,
            )
        )
    return verdicts


def require_no_regression(selection: VersionSelection, verdicts: list[Verdict], alternative: str) -> None:
    for verdict in verdicts:
        if verdict.is_worse_than_start:
            text = "the evaluating phones' text" if verdict.source == "federated" else "the evaluation text"
            cause = describe_regression(selection.label, verdict.initial_perplexity, verdict.perplexity, text)
            raise ConfigurationError(f"{cause} {alternative}")


def list_verdict_warnings(selection: VersionSelection, verdicts: list[Verdict]) -> list[str]:
    adapters = selection.adapters
    if verdicts or not (adapters.shard_version_number or adapters.phone_version_number):
        return [verdict.describe_figures() for verdict in verdicts if verdict.is_worse_than_start]
    return [
        f"Nothing has evaluated {selection.describe_version()}, so it may be worse than the run's start. "
        "Run `splittune evaluate` with --eval-data."
    ]


def _get_verdict_path(run: RunDirectory, selection: VersionSelection, source: EvaluationSource) -> Path:
    digest = hashlib.sha256(selection.adapters.weights.tobytes()).hexdigest()
    return run.path / VERDICT_DIRECTORY_NAME / f"{digest[:32]}-{source}.json"


def _list_reported_verdicts(
    reported: _ReportedFigures, selection: VersionSelection, source: EvaluationSource
) -> list[Verdict]:
    adapters = selection.adapters
    is_current = (
        adapters.is_average
        and reported.evaluation_source == source
        and reported.exported_version_number == adapters.shard_version_number
        and reported.exported_phone_version_number in (None, adapters.phone_version_number)
    )
    if not (is_current and reported.initial_perplexity and reported.perplexity):
        return []
    return [
        Verdict(
            source=source,
            token_count=reported.evaluation_token_count,
            initial_perplexity=reported.initial_perplexity,
            perplexity=reported.perplexity,
            initial_top3_accuracy=reported.initial_top3_accuracy,
            top3_accuracy=reported.top3_accuracy,
            is_worse_than_start=is_perplexity_worse(reported.initial_perplexity, reported.perplexity),
        )
    ]
