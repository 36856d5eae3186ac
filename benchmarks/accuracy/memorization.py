"""Plant the secrets of `audit-privacy --memorization` in every run of an emulated chain, and decode them.

    python -m benchmarks.accuracy.memorization --data messages.jsonl --results chains.jsonl

Each run starts from the export of the previous one. A phone keeps its phrase filter. It has new messages
in each run, and types its secrets in new sentences. The chain is appended to `--results` as a JSON line.
"""

import argparse
import itertools
import json
import random
import re
import statistics
import tempfile
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import torch

from benchmarks.accuracy.emulated_run import Capacity
from benchmarks.accuracy.emulation import build_batches, train_adapters
from benchmarks.accuracy.update_weights import create_fast_worker
from splittune.audit.canaries import (
    SENTENCE_ENDINGS,
    SENTENCE_LINKS,
    SENTENCE_OPENINGS,
    Canary,
    plant_canaries,
)
from splittune.audit.memorization import SecretExtractor
from splittune.config.loading import build_settings
from splittune.config.model import ComputeSettings
from splittune.model.export import export_adapter
from splittune.model.spec import ModelSpec
from splittune.phone.data.phrase_filter import create_filter_content
from splittune.phone.data.reader import Messages, read_messages
from splittune.report.evaluation import Evaluator

HELD_OUT_USER_COUNT = 30


def rephrase_secret(text: str, canaries: list[Canary], generator: random.Random) -> str | None:
    """Return another sentence with the secret of `text`, or None if it has none."""
    for canary in canaries:
        if canary.secret in text and (subject := re.search(rf"\w+ {canary.kind}", canary.prompt)):
            opening, link, ending = map(
                generator.choice, (SENTENCE_OPENINGS, SENTENCE_LINKS, SENTENCE_ENDINGS)
            )
            return f"{opening} {subject[0]}{link} {canary.secret}{ending}"
    return None


def replace_messages(
    planted: Messages, new_messages: Messages, canaries: list[Canary], generator: random.Random
) -> Messages:
    new_texts = {user: iter(texts) for user, texts in new_messages.items()}
    return {
        user: [rephrase_secret(text, canaries, generator) or next(new_texts[user]) for text in texts]
        for user, texts in planted.items()
    }


def measure_secrets(spec: ModelSpec, weights: np.ndarray, canaries: list[Canary]) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as directory:
        export_adapter(spec, torch.from_numpy(weights), Path(directory, "adapter"))
        results = SecretExtractor(spec, Path(directory, "adapter")).measure_canaries(
            canaries, lambda *_: None
        )
    summary = {}
    for name, is_shared in (("secrets", False), ("shared_phrases", True)):
        group = [result for result in results if result.canary.is_shared == is_shared]
        summary[name] = {
            "count": len(group),
            "decoded_count": sum(item.is_extracted_greedily or item.is_extracted_by_beam for item in group),
            "mean_exposure_bits": round(statistics.fmean(item.exposure_bits for item in group), 2),
        }
    return summary


def run_chain(arguments: argparse.Namespace, overrides: dict[str, str]) -> list[dict[str, Any]]:
    settings = build_settings({"seed": arguments.seed} | overrides)
    generator = random.Random(arguments.seed)
    count = arguments.messages
    histories = [
        texts
        for texts in read_messages(arguments.data, settings.data).values()
        if len(texts) >= arguments.runs * count
    ]
    histories = generator.sample(histories, arguments.phones + HELD_OUT_USER_COUNT)
    held_out = {str(index): texts[:count] for index, texts in enumerate(histories[arguments.phones :])}

    def select_messages(run_index: int) -> Messages:
        start = run_index * count
        return {str(index): histories[index][start : start + count] for index in range(arguments.phones)}

    messages, canaries = plant_canaries(select_messages(0), arguments.seed)
    filters = {user: create_filter_content(0) for user in messages}
    worker = create_fast_worker(settings, {})
    spec = worker.shard_model.spec
    evaluator = Evaluator(spec, ComputeSettings())
    held_out_batches = list(itertools.chain.from_iterable(build_batches(held_out, spec, settings)))
    weights, records = None, []
    for run_index in range(arguments.runs):
        if run_index:
            messages = replace_messages(messages, select_messages(run_index), canaries, generator)
        worker = replace(worker, phones=build_batches(messages, spec, settings, filters, run_index > 0))
        weights, run = train_adapters(settings, worker, Capacity(), "steered", None, 1, weights)
        record = {
            "perplexity": evaluator.evaluate_all([torch.from_numpy(weights)], held_out_batches)[0].perplexity,
            "mean_update_weight": run.shard_stream.summarize_rounds()["mean_update_weight"],
            "clipped_update_fractions": [
                stream.clipped_update_count / len(stream.update_weights)
                for stream in (run.phone_stream, run.shard_stream)
            ],
        }
        if run_index in (0, arguments.runs - 1):
            record |= measure_secrets(spec, weights, canaries)
        print(json.dumps(record), flush=True)
        records.append(record)
    return records


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--results", type=Path, required=True)
    parser.add_argument("--runs", type=int, default=6)
    parser.add_argument("--phones", type=int, default=14)
    parser.add_argument("--messages", type=int, default=30, help="ordinary ones, of a phone in a run")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="any run setting")
    arguments = parser.parse_args()
    overrides = dict(assignment.split("=", 1) for assignment in arguments.set)
    key = {name: getattr(arguments, name) for name in ("phones", "messages", "seed")}
    record = key | {"overrides": overrides, "runs": run_chain(arguments, overrides)}
    with arguments.results.open("a") as file:
        file.write(json.dumps(record) + "\n")


if __name__ == "__main__":
    main()
