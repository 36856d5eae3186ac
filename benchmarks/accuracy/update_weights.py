"""Measure in emulated runs what faulty or unusual phones cost, and which weights their updates get.

    python -m benchmarks.accuracy.update_weights --corpus languages --case honest flipped --results runs.jsonl

Each run takes one core, and is appended to `--results` as a JSON line. The table of all runs is printed.
"""

import argparse
import collections
import hashlib
import itertools
import json
import random
import statistics
import tempfile
from collections.abc import Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import torch

from benchmarks.accuracy.emulated_run import Capacity, EmulatedRun, EmulatedStream, StepReply, StepRequest
from benchmarks.accuracy.emulation import StepWorker, build_batches, create_worker
from benchmarks.accuracy.unusual_phones import CASES, GRADIENT_FACTORS, build_fleet, order_steps
from splittune.codec.weights.builder import build_model_files
from splittune.codec.weights.package_files import write_package_files
from splittune.codec.weights.shard_model import load_shard_model
from splittune.config.loading import build_settings
from splittune.config.model import ComputeSettings
from splittune.config.run import RunSettings
from splittune.model.batch import TokenBatch, build_token_batch
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.batches import tokenize_messages
from splittune.phone.data.reader import Messages
from splittune.report.evaluation import Evaluator

CURRENT_RELEASE = "current"
Record = dict[str, Any]


def create_fast_worker(settings: RunSettings, messages: Messages) -> StepWorker:
    """The shard has its own copy of the phones' head, as a real one has, and samples both heads' softmax."""
    spec = inspect_model(settings.model)
    model_files = build_model_files(spec, settings)
    with tempfile.TemporaryDirectory() as directory:
        files = write_package_files(model_files.contents, Path(directory, "files"))
        repair_path = Path(directory, "repair")
        repair_path.write_bytes(model_files.repair or b"")
        shard_model, phone_head = load_shard_model(spec, ComputeSettings(), files, repair_path)
        worker = create_worker(settings, messages, shard_model=shard_model)
    worker.phone_model.head.compute_expected_rows = phone_head.compute_expected_rows  # type: ignore[method-assign]
    return worker


def randomize_tokens(batch: TokenBatch, vocabulary_size: int, generator: random.Random) -> TokenBatch:
    bos_token_id = int(batch.input_ids[0])
    return build_token_batch(
        [
            [bos_token_id, *generator.choices(range(vocabulary_size), k=row_count + 1)]
            for row_count in batch.layout.sample_row_counts
        ]
    )


def serve_request(worker: StepWorker, request: StepRequest, factor: float) -> Future[StepReply]:
    """Compute a step in which the phone multiplies its head gradient by `factor`."""
    head = worker.phone_model.head
    compute_loss_gradient = head.compute_loss_gradient

    def compute_scaled_gradient(hidden: torch.Tensor, batch: TokenBatch) -> tuple[float, torch.Tensor]:
        loss_sum, gradient = compute_loss_gradient(hidden, batch)
        return loss_sum, factor * gradient

    future = Future[StepReply]()
    with mock.patch.object(head, "compute_loss_gradient", compute_scaled_gradient):
        future.set_result(worker.serve_request(request))
    return future


def record_updates(stream: EmulatedStream) -> list[tuple[int, float]]:
    """Return a list that receives each update's phone, and its norm over the square root of its tokens."""
    updates = []
    add_update = stream.add_update

    def add_recorded_update(update: Any, *arguments: Any) -> None:
        updates.append((update.phone_index, np.linalg.norm(update.gradient) / update.token_count**0.5))
        add_update(update, *arguments)

    stream.add_update = add_recorded_update  # type: ignore[method-assign,assignment]
    return updates


def summarize_updates(weights: list[float], norms: list[float]) -> Record:
    return {
        "count": len(weights),
        "mean_weight": round(statistics.fmean(weights), 4),
        "min_weight": round(min(weights), 4),
        "median_norms_by_third": [
            round(float(np.median(part)), 2) for part in np.array_split(norms, 3) if len(part)
        ],
    }


def hash_request(request: StepRequest, batch: TokenBatch, factor: float) -> bytes:
    """Return a digest of all that determines a step's reply, given the run's settings."""
    references = [reference.digest for reference in request.references]
    tokens = [tensor.tolist() for tensor in (batch.input_ids, batch.first_labels, batch.labels)]
    description = repr((request.step, request.traffic_plan, references, batch.layout, tokens, factor))
    return hashlib.sha256(
        description.encode() + request.phone_canonical + request.shard_weights.tobytes()
    ).digest()


def run_case(
    case_name: str,
    corpus: Path,
    seed: int,
    overrides: dict[str, str],
    uses_all_text: bool,
    replies: dict[bytes, Future[StepReply]],
) -> Record:
    """`replies` is a cache for one seed, since a case repeats `honest` until its added phones join."""
    case = CASES[case_name]
    settings = build_settings({"seed": seed} | overrides)
    spec = inspect_model(settings.model)
    tokenizer = load_tokenizer(spec)

    def count_tokens(texts: list[str]) -> int:
        return sum(len(sample) - 1 for sample in tokenize_messages(texts, tokenizer, spec, settings.samples))

    fleet = build_fleet(case, corpus, seed, count_tokens, uses_all_text)
    kinds = [group.kind if group else "honest" for group in fleet.groups]
    worker = create_fast_worker(settings, {str(index): texts for index, texts in enumerate(fleet.users)})
    generator = random.Random(seed)
    for kind, batches in zip(kinds, worker.phones, strict=True):
        if kind == "garbage":
            batches[:] = [randomize_tokens(batch, spec.vocabulary_size, generator) for batch in batches]

    def submit_step(request: StepRequest) -> Future[StepReply]:
        step = request.step
        factor = GRADIENT_FACTORS.get(kinds[step.phone_index], 1)
        key = hash_request(request, worker.phones[step.phone_index][step.batch_index], factor)
        if key not in replies:
            replies[key] = serve_request(worker, request, factor)
        return replies[key]

    run = EmulatedRun(
        settings, spec, worker.codec.adapters, worker.phones, Capacity(**case.capacity), submit_step
    )
    streams = {"phone": run.phone_stream, "shard": run.shard_stream}
    updates = {name: record_updates(stream) for name, stream in streams.items()}
    steps, joined_count = order_steps(
        case, fleet, list(map(len, worker.phones)), settings.training.epochs, seed
    )
    restart_steps = {
        statistics.median_low(
            index for index, step in enumerate(steps) if kinds[step.phone_index] == group.kind
        )
        for group in case.groups
        if case.restarts_shard
    }
    for phone_index in list(dict.fromkeys(step.phone_index for step in steps))[:joined_count]:
        run.join_phone(phone_index)
    for index, step in enumerate(steps):
        if index in restart_steps:
            run.references.clear()
        run.admit_step(step)
    weights = torch.from_numpy(run.finish_run())

    record: Record = {"token_count": sum(map(count_tokens, fleet.users)), "perplexity": {}, "updates": {}}
    evaluator = Evaluator(spec, ComputeSettings())
    for name, messages in fleet.held_out.items():
        batches = list(itertools.chain.from_iterable(build_batches(messages, spec, settings)))
        record["perplexity"][name] = evaluator.evaluate_all([weights], batches)[0].perplexity
        if case.has_minority:
            record["perplexity"][f"base {name}"] = evaluator.evaluate_all([None], batches)[0].perplexity
    for name, stream in streams.items():
        groups = collections.defaultdict(list)
        for weight, (phone_index, norm) in zip(stream.update_weights, updates[name], strict=True):
            groups[f"{kinds[phone_index]} {name}"].append((weight, norm))
        for group_name, pairs in groups.items():
            record["updates"][group_name] = summarize_updates(*map(list, zip(*pairs, strict=True)))
    return record


def find_baseline(record: Record, records: list[Record]) -> Record | None:
    """Return the same run without its added phones, or else that of an earlier release."""
    case = CASES[record["case"]]
    is_harmful = (bool(case.groups) and not case.has_minority) or bool(case.capacity)
    honest_name = "honest-four-phones" if case.honest_phone_count else "honest"
    for other in records:
        is_paired = all(other[key] == record[key] for key in ("corpus", "seed", "overrides"))
        if is_harmful:
            is_paired &= other["case"] == honest_name and other["release"] == record["release"]
        else:
            is_paired &= other["case"] == record["case"]
            is_paired &= record["release"] == CURRENT_RELEASE != other["release"]
        if is_paired:
            return other
    return None


def iterate_rows(records: list[Record]) -> Iterator[list[str]]:
    def get_key(record: Record) -> tuple[str, str, int, str]:
        return (
            record["corpus"],
            str(record["overrides"]),
            list(CASES).index(record["case"]),
            record["release"],
        )

    for _, iterator in itertools.groupby(sorted(records, key=get_key), get_key):
        group = sorted(iterator, key=lambda record: record["seed"])
        first = group[0]
        pairs = [(record, baseline) for record in group if (baseline := find_baseline(record, records))]
        perplexities, changes = [], []
        for name in first["perplexity"]:
            values = [record["perplexity"][name] for record in group]
            values = values[:1] if name.startswith("base") else values
            perplexities.append(f"{name} " + ", ".join(f"{value:.2f}" for value in values))
            ratios = [run["perplexity"][name] / base["perplexity"][name] - 1 for run, base in pairs]
            if ratios and not name.startswith("base"):
                changes.append(f"{name} {statistics.fmean(ratios):+.2%} (worst {max(ratios):+.2%})")
        weights = [
            f"{name} {statistics.fmean(record['updates'][name]['mean_weight'] for record in group):.2f} "
            f"({min(record['updates'][name]['min_weight'] for record in group):.2f})"
            for name in sorted(first["updates"])
        ]
        title = " ".join([first["corpus"], first["case"], *first["overrides"].values()])
        yield [title, first["release"], "; ".join(perplexities), "; ".join(changes), "; ".join(weights)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--results", type=Path, required=True)
    parser.add_argument("--corpus", type=Path, help="a directory with train.jsonl and held_out.jsonl")
    parser.add_argument("--case", choices=CASES, nargs="+", default=[])
    parser.add_argument("--seed", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--all-text", action="store_true", help="train on all of the corpus, not a twelfth")
    parser.add_argument("--release", default=CURRENT_RELEASE, help="a label for the results")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="any run setting")
    arguments = parser.parse_args()
    if arguments.case and not arguments.corpus:
        parser.error("--case needs --corpus")
    overrides = dict(assignment.split("=", 1) for assignment in arguments.set)
    for seed, case_name in itertools.product(arguments.seed, arguments.case):
        if case_name == arguments.case[0]:
            replies: dict[bytes, Future[StepReply]] = {}
        corpus_name = arguments.corpus.name + " (all text)" * arguments.all_text
        record = {"release": arguments.release, "corpus": corpus_name, "case": case_name, "seed": seed}
        record["overrides"] = overrides
        record |= run_case(case_name, arguments.corpus, seed, overrides, arguments.all_text, replies)
        with arguments.results.open("a") as file:
            file.write(json.dumps(record) + "\n")
    records = list(map(json.loads, arguments.results.read_text().splitlines()))
    headers = ["Case", "Release", "Perplexity by seed", "Change", "Mean weight (lowest)"]
    for row in [headers, ["---"] * len(headers), *iterate_rows(records)]:
        print(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    main()
