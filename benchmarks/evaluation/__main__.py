"""Compare a simulated run's federated perplexities with stock PEFT's, and print the evaluation's cost.

python -m benchmarks.evaluation RUN
"""

import argparse
import json
import tempfile
from pathlib import Path
from typing import Any

import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM

from benchmarks.accuracy.centralized import compute_perplexity
from splittune.config.data import DataFileSettings
from splittune.evaluation.results import read_federated_results
from splittune.model.export import export_adapter
from splittune.model.spec import ModelSpec, load_tokenizer
from splittune.monitoring import METRICS_FILE_NAME
from splittune.phone.data.batches import Sample, join_messages, tokenize_messages
from splittune.phone.data.reader import read_messages
from splittune.phone.history import HISTORY_FILE_NAME, JoinEvent, read_history
from splittune.phone.session.evaluation import select_evaluated_samples
from splittune.report.comparison import read_run_result
from splittune.report.records import MetricsLog
from splittune.run.directory import RunDirectory
from splittune.simulation.output_directory import FLEET_DIRECTORY_NAME, SHARDS_DIRECTORY_NAME
from splittune.simulation.simulate import EVALUATING_TEXT_PATH
from splittune.simulation.simulated_phone import PhoneKey


def read_evaluated_samples(run: RunDirectory, spec: ModelSpec) -> dict[bytes, list[Sample]]:
    """Return each evaluating phone's batch, by phone ID."""
    settings = run.bundle.manifest.settings
    tokenizer = load_tokenizer(spec)
    batches = {}
    for index, texts in enumerate(
        read_messages(run.path / EVALUATING_TEXT_PATH, DataFileSettings()).values()
    ):
        directory = PhoneKey(index, is_evaluating=True).get_directory(run.path / FLEET_DIRECTORY_NAME)
        join = next(
            event for event in read_history(directory / HISTORY_FILE_NAME) if isinstance(event, JoinEvent)
        )
        samples = tokenize_messages(texts, tokenizer, spec, settings.samples)
        batches[bytes.fromhex(join.phone_id)] = select_evaluated_samples(
            join_messages(samples, spec), settings.evaluation_token_count
        )
    return batches


def compute_stock_perplexity(spec: ModelSpec, weights: torch.Tensor, samples: list[Sample]) -> float:
    with tempfile.TemporaryDirectory() as directory:
        export_adapter(spec, weights, Path(directory))
        base_model = AutoModelForCausalLM.from_pretrained(spec.directory, dtype=torch.float32)
        return compute_perplexity(PeftModel.from_pretrained(base_model, directory), samples)


def measure_run(run: RunDirectory) -> dict[str, Any]:
    spec = run.bundle.inspect_model()
    batches = read_evaluated_samples(run, spec)
    candidates = []
    with run.open_ledger() as ledger:
        reports = ledger.list_evaluation_reports()
        for result in read_federated_results(ledger, run.bundle.manifest.settings.evaluation).results:
            index = result.candidate.candidate_index
            phone_ids = [report.phone_id for report in reports if report.candidate_index == index]
            samples = [sample for phone_id in phone_ids for sample in batches[phone_id]]
            assert sum(len(sample) - 1 for sample in samples) == result.evaluation.token_count
            stock = compute_stock_perplexity(
                spec, torch.tensor(ledger.read_candidate_adapters(index).weights), samples
            )
            candidates.append(
                {
                    "version": result.candidate.shard_version_number,
                    "phone_count": result.phone_count,
                    "token_count": result.evaluation.token_count,
                    "federated_perplexity": result.evaluation.perplexity,
                    "stock_perplexity": stock,
                    "error": result.evaluation.perplexity / stock - 1,
                }
            )
    summary = read_run_result(run.path)
    paths = (run.path / SHARDS_DIRECTORY_NAME).glob(f"*/{METRICS_FILE_NAME}")
    increases = [sample.increases for path in paths for sample in MetricsLog(path).read_new_samples()]
    evaluation_seconds = sum(counters["evaluation_compute_seconds_total"] for counters in increases)
    return {
        "candidates": candidates,
        "traffic_share": summary["evaluation_bytes"] / (summary["uplink_bytes"] + summary["downlink_bytes"]),
        "shard_time_share": evaluation_seconds / sum(counters["cpu_seconds_total"] for counters in increases),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    print(json.dumps(measure_run(RunDirectory(parser.parse_args().run_directory)), indent=2))
