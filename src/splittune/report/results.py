"""The files that a finished run leaves in its directory."""

import contextlib
import dataclasses
import json
from collections.abc import Callable, Mapping, Sequence

import torch

from splittune.config.data import SampleSettings
from splittune.config.model import ComputeSettings
from splittune.files import replace_file
from splittune.model.batch import TokenBatch, build_token_batch
from splittune.model.export import export_adapter
from splittune.model.spec import ModelSpec, load_tokenizer
from splittune.phone.dataset import group_samples, tokenize_messages
from splittune.phone.history import HISTORY_FILE_NAME
from splittune.processes import count_usable_cores
from splittune.report.evaluation import Evaluator
from splittune.report.summary import Summary, build_summary
from splittune.report.traffic import sum_histories
from splittune.server.run_directory import RunDirectory


def build_evaluation_batches(
    messages: Mapping[str, list[str]], spec: ModelSpec, settings: SampleSettings
) -> list[TokenBatch]:
    tokenizer = load_tokenizer(spec)
    samples = [
        sample
        for texts in messages.values()
        for sample in tokenize_messages(texts, tokenizer, spec, settings)
    ]
    return [build_token_batch(batch) for batch in group_samples(samples, settings)]


def write_results(
    run: RunDirectory, evaluation_batches: Sequence[TokenBatch], on_progress: Callable[[str, float], None]
) -> Summary:
    """Export the newest version to `adapter/`, evaluate it, and write `summary.json`."""
    spec = run.bundle.inspect_model()
    with contextlib.closing(run.open_ledger()) as ledger:
        status, weights = ledger.read_status(), torch.tensor(ledger.read_version().weights)
    export_adapter(spec, weights, run.path / "adapter")
    torch.set_num_threads(count_usable_cores())
    # float32, so that stock PEFT reproduces the figures.
    evaluator = Evaluator(spec, ComputeSettings(precision="float32"))
    on_progress("Evaluating", 0.0)
    base = evaluator.evaluate(None, evaluation_batches)
    on_progress("Evaluating", 0.5)
    final = evaluator.evaluate(weights, evaluation_batches)
    on_progress("Evaluating", 1.0)
    traffic = sum_histories(sorted(run.path.rglob(HISTORY_FILE_NAME)))
    summary = build_summary(run.bundle, spec, status, traffic, base, final)
    replace_file(
        run.path / "summary.json", (json.dumps(dataclasses.asdict(summary), indent=2) + "\n").encode()
    )
    return summary
