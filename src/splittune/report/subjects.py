"""What `evaluate` scores: a run, a PEFT adapter, or a whole model."""

import itertools
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import torch

from splittune.config.model import ModelSettings
from splittune.errors import ConfigurationError
from splittune.ledger.client import Ledger
from splittune.model.export import inspect_adapter, is_adapter_directory, load_adapter
from splittune.model.spec import ModelSpec, inspect_model
from splittune.report.evaluation import Evaluator
from splittune.report.held_out import EvaluationBatches, HeldOutText, build_evaluation_batches
from splittune.report.quality import Quality, build_held_out_quality
from splittune.report.user_sums import UserSums
from splittune.report.verdicts import Verdict, record_verdict
from splittune.report.version_selection import VersionRequest, VersionSelection, select_version
from splittune.run.directory import RunDirectory

BASE_LABEL = "Base model"


@dataclass(frozen=True)
class Subject:
    label: str
    spec: ModelSpec
    weights: torch.Tensor | None = None
    """Of the adapters, or None for the model of `spec` itself."""


@dataclass(frozen=True, kw_only=True)
class RunSubjects:
    run: RunDirectory
    selection: VersionSelection
    starts: list[Subject]
    """The base model, and the initial adapter if the run has one."""
    selected: Subject

    def record_quality(self, sums: Sequence[UserSums], held_out: HeldOutText) -> tuple[Quality, Verdict]:
        """`sums` begins with those of `starts`, and ends with that of `selected`."""
        quality = build_held_out_quality(
            sums[0], sums[len(self.starts) - 1], sums[-1], held_out.training_overlap, self.selection
        )
        return quality, record_verdict(self.run, self.selection, quality)


def read_run_subjects(
    run: RunDirectory, ledger: Ledger, spec: ModelSpec, request: VersionRequest = "best"
) -> RunSubjects:
    selection = select_version(ledger, run.bundle.manifest.settings.evaluation, request)
    starts = [Subject(BASE_LABEL, spec)]
    if run.has_initial_adapter():
        starts.append(Subject("Initial adapter", spec, torch.tensor(ledger.read_adapters(0).weights)))
    selected = Subject(selection.label, spec, torch.tensor(selection.adapters.weights))
    return RunSubjects(run=run, selection=selection, starts=starts, selected=selected)


def is_run_directory(path: Path) -> bool:
    return (path / "server").is_dir() or (path / "phone").is_dir()


def open_subject(name: str, base_model: str | None) -> Subject:
    """`name` is a directory or a Hub model. `base_model` is where this machine has an adapter's base."""
    path = Path(name)
    if is_run_directory(path):
        run = RunDirectory(path)
        with run.open_ledger() as ledger:
            subjects = read_run_subjects(run, ledger, run.bundle.inspect_model(base_model))
        return replace(subjects.selected, label=name)
    if is_adapter_directory(path):
        spec = inspect_adapter(path, base_model)
        return Subject(name, spec, load_adapter(spec, path))
    if path.is_dir() and not (path / "config.json").exists():
        raise ConfigurationError(
            f"{path} is neither a run directory, nor a PEFT adapter, nor a model with a config.json"
        )
    return Subject(name, inspect_model(ModelSettings(name=name, cut_block=1)))


def build_common_batches(subjects: Sequence[Subject], held_out: HeldOutText) -> EvaluationBatches:
    """Raises ConfigurationError unless all `subjects` tokenize the text alike."""
    first, *others = subjects
    position_count = min(subject.spec.max_position_count for subject in subjects)
    text = build_evaluation_batches(held_out, first.spec, position_count)
    for subject in others:
        is_other_model = subject.spec != first.spec
        if (
            is_other_model
            and build_evaluation_batches(held_out, subject.spec, position_count).samples != text.samples
        ):
            raise ConfigurationError(
                f"{first.label} and {subject.label} divide the text into different tokens, so their "
                "perplexities are not comparable; evaluate each alone, and compare the word figures"
            )
    return text


def evaluate_subjects(
    subjects: Sequence[Subject], text: EvaluationBatches, load_evaluator: Callable[[ModelSpec], Evaluator]
) -> list[UserSums]:
    """Only one model is in memory at a time. Adjacent subjects of one model share its threads."""
    results: list[UserSums] = []
    for spec, group in itertools.groupby(subjects, lambda subject: subject.spec):
        results += text.sum_by_user(load_evaluator(spec), [subject.weights for subject in group])
    return results
