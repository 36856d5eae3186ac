"""The result of a run: `summary.json` and `report.html`."""

import dataclasses
import json
from collections.abc import Callable, Sequence
from pathlib import Path

from splittune.config.model import ComputeSettings
from splittune.evaluation.sums import Evaluation
from splittune.files import replace_file
from splittune.ledger.records import Stream
from splittune.model.spec import ModelSpec
from splittune.model.task_pool import open_task_pool
from splittune.monitoring import METRICS_FILE_NAME
from splittune.phone.history import HISTORY_FILE_NAME
from splittune.report.comparison import SUMMARY_FILE_NAME
from splittune.report.evaluation import Evaluator
from splittune.report.held_out import (
    HeldOutText,
    Suggestion,
    build_evaluation_batches,
    build_suggestions,
    evaluate_versions,
)
from splittune.report.page import ReportData, render_page
from splittune.report.quality import get_federated_quality
from splittune.report.records import group_record_copies, is_foreign_history, read_history_run_id
from splittune.report.rounds import summarize_rounds
from splittune.report.subjects import evaluate_subjects, read_run_subjects
from splittune.report.summary import Summary, build_summary
from splittune.report.timeline import build_timeline
from splittune.report.traffic import TrafficTotals
from splittune.report.user_sums import write_user_sums
from splittune.run.directory import RunDirectory
from splittune.run.privacy_guarantee import read_privacy_guarantee

REPORT_FILE_NAME = "report.html"


def write_report(
    run: RunDirectory,
    spec: ModelSpec,
    held_out: HeldOutText | None,
    *,
    record_directories: Sequence[Path],
    output_directory: Path,
    device: str = "cpu",
    on_progress: Callable[[str, float], None],
) -> Summary:
    """Evaluate the adapters that `export` writes, and summarize the records under `record_directories`."""
    with run.open_ledger() as ledger:
        record_copies = group_record_copies(record_directories, ledger)
    output_directory.mkdir(parents=True, exist_ok=True)
    suggestions: list[Suggestion] = []
    curve: dict[int, Evaluation] = {}
    on_progress("Evaluating", 0.0)
    with run.open_ledger() as ledger:
        status = ledger.read_status()
        shard_counts = ledger.read_traffic()
        subjects = read_run_subjects(run, ledger, spec)
        selection = subjects.selection
        rounds = {stream: summarize_rounds(ledger.iterate_rounds(stream)) for stream in Stream}
        if held_out is None:
            quality = get_federated_quality(selection, run.has_initial_adapter())
        else:
            evaluator = Evaluator(spec, ComputeSettings(device=device))
            text = build_evaluation_batches(held_out, spec)
            compared_weights = (subjects.starts[-1].weights, subjects.selected.weights)
            with open_task_pool(2) as pool:
                pending_suggestions = pool.submit(
                    build_suggestions, evaluator, *compared_weights, held_out.messages
                )
                pending_curve = pool.submit(
                    evaluate_versions, evaluator, ledger, status.version_number, text.batches
                )
                sums = evaluate_subjects([*subjects.starts, subjects.selected], text, lambda _: evaluator)
                write_user_sums(output_directory, held_out.compute_digest(), sums[-1])
                quality, _ = subjects.record_quality(sums, held_out)
                on_progress("Evaluating", 0.7)
            curve = pending_curve.result()
            suggestions = pending_suggestions.result()
        history_copies = [
            [
                path
                for path in copies
                if path.name == HISTORY_FILE_NAME
                and read_history_run_id(path) in (None, ledger.run_id)
                and not is_foreign_history(path, ledger)
            ]
            for copies in record_copies
        ]
    traffic = TrafficTotals()
    for copies in filter(None, history_copies):
        traffic.add_history(*copies)
    traffic.apply_shard_counts(shard_counts)
    summary = build_summary(
        run.bundle, spec, status, traffic, rounds, selection, quality, read_privacy_guarantee(run)
    )
    if held_out is not None:
        summary = dataclasses.replace(summary, evaluation_text_digest=held_out.compute_digest())
    summary_json = json.dumps(dataclasses.asdict(summary), indent=2) + "\n"
    replace_file(output_directory / SUMMARY_FILE_NAME, summary_json.encode())
    data = ReportData(
        manifest=run.bundle.manifest,
        spec=spec,
        status=status,
        summary=summary,
        selection=selection,
        curve=curve,
        training_losses=rounds[Stream.SHARD].losses,
        suggestions=suggestions,
        traffic=traffic,
        timeline=build_timeline(
            [path for path, *_ in record_copies if path.name == METRICS_FILE_NAME], run.bundle.run_id
        ),
    )
    replace_file(output_directory / REPORT_FILE_NAME, render_page(data).encode())
    on_progress("Evaluating", 1.0)
    return summary
