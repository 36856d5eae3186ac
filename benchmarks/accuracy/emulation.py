"""Train with the product's rules, step and codec, without a cluster, and count the frames' bytes.

    python -m benchmarks.accuracy.emulation --data train.jsonl --set codec.name=none --workers 8

Each user is a phone. The result does not depend on `--workers`. HTTP, TLS and audits are not counted. The
evaluation uses the original base weights. The output is a JSON object.
"""

import argparse
import itertools
import json
import math
import multiprocessing
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch

from benchmarks.accuracy.arrivals import ORDERS, plan_phone_steps
from benchmarks.accuracy.corpora import SPLIT_SEED, truncate_users
from benchmarks.accuracy.emulated_phone import EmulatedPhoneModel
from benchmarks.accuracy.emulated_run import Capacity, EmulatedRun, StepReply, StepRequest
from splittune.codec.interface import Codec, StepContext
from splittune.codec.registry import build_profile, create_codec
from splittune.codec.weights.builder import build_model_files
from splittune.codec.weights.package_files import write_package_files
from splittune.codec.weights.shard_model import create_shard_model
from splittune.codec.weights.torch_package import PackageWeights
from splittune.config.data import DataFileSettings
from splittune.config.loading import Settings, build_settings
from splittune.config.model import ComputeSettings
from splittune.config.run import RunSettings
from splittune.model.backend import select_shard_precision, use_threads
from splittune.model.batch import TokenBatch
from splittune.model.checkpoint import Checkpoint
from splittune.model.parts import ShardModel
from splittune.model.spec import ModelSpec, inspect_model, load_tokenizer
from splittune.phone.data.batches import group_samples, tokenize_messages
from splittune.phone.data.reader import Messages, hold_out_users, read_messages
from splittune.phone.data.repetition import RepetitionCounter
from splittune.processes import count_usable_cores
from splittune.references.chain import extend_reference
from splittune.report.evaluation import Evaluator
from splittune.training.progress import RunProgress
from splittune.training.repetition_limit import compute_copy_limit
from splittune.training.step import run_step

PHONES_PER_ACTIVE_PHONE = 8


@dataclass(frozen=True, kw_only=True)
class StepWorker:
    seed: int
    phones: list[list[TokenBatch]]
    codec: Codec
    phone_model: EmulatedPhoneModel
    shard_model: ShardModel

    def serve_request(self, request: StepRequest) -> StepReply:
        step = request.step
        batch = self.phones[step.phone_index][step.batch_index]
        step_seed = [self.seed, step.phone_index, step.batch_index, step.epoch_index]
        coders = [
            self.codec.open_step(
                StepContext(
                    layout=batch.layout,
                    reference=reference,
                    dictionary=request.dictionary,
                    epoch_index=step.epoch_index,
                    run_progress=request.traffic_plan.run_progress,
                    gradient_noise_factor=request.traffic_plan.gradient_noise_factor,
                    sends_cut_gradient=request.sends_cut_gradient,
                    random_generator=np.random.default_rng([*step_seed, side_index]),
                )
            )
            for side_index, reference in enumerate(request.references)
        ]
        result = run_step(
            batch,
            phone_model=self.phone_model,
            shard_model=self.shard_model,
            phone_coder=coders[0],
            shard_coder=coders[1],
            phone_adapters=torch.from_numpy(self.codec.adapters.dequantize(request.phone_canonical)),
            shard_adapters=torch.from_numpy(request.shard_weights),
        )
        return StepReply(
            phone_gradient=result.phone_gradient.numpy(),
            shard_gradient=result.shard_gradient.numpy(),
            weighted_token_count=result.weighted_token_count,
            references=tuple(
                extend_reference(reference, *link) if (link := coder.build_link()) else reference
                for reference, coder in zip(request.references, coders, strict=True)
            ),
            page=coders[0].build_page(),
            byte_counts={kind.name.lower(): len(frame) for kind, frame in result.frames.items()},
            activation_error=coders[0].max_activation_error,
        )


_worker: StepWorker
"""Set before the processes are forked, so that they share the weights."""


def _serve_request(request: StepRequest) -> StepReply:
    return _worker.serve_request(request)


def build_batches(messages: Messages, spec: ModelSpec, settings: RunSettings) -> list[list[TokenBatch]]:
    """Return each user's batches. They keep the repeated messages that a real phone would leave out."""
    tokenizer = load_tokenizer(spec)
    users = []
    for texts in messages.values():
        counter = RepetitionCounter(
            tokenizer, settings.samples.max_phrase_repetitions, eos_token_id=spec.eos_token_id
        )
        samples = tokenize_messages(texts, tokenizer, spec, settings.samples)
        users.append(list(map(counter.mark_batch, group_samples(samples, settings.samples))))
    token_count = sum(batch.layout.token_count for batches in users for batch in batches)
    progress = RunProgress(reported_token_count=settings.training.epochs * token_count)
    copy_limit = compute_copy_limit(
        settings, progress, spec.full_layout.value_count, hidden_size=spec.hidden_size
    )
    return [
        [replace(batch, layout=batch.layout.allow_copies(copy_limit)) for batch in batches]
        for batches in users
    ]


def create_worker(
    settings: RunSettings,
    messages: Messages,
    codec: Codec | None = None,
    phone_model: EmulatedPhoneModel | None = None,
    shard_model: ShardModel | None = None,
    thread_count: int = 1,
) -> StepWorker:
    """`thread_count` is that of the phone's products."""
    torch.set_num_threads(1)
    spec = inspect_model(settings.model)
    if codec is None:
        profile = build_profile(settings.codec, spec, lambda stage, fraction: None)
        codec = create_codec(settings.codec, spec, profile, settings.training, ComputeSettings())
    phone_model, repair = (
        (phone_model, None) if phone_model else load_phone_model(settings, spec, thread_count)
    )
    shard_head = phone_model.head.replace_logit_weights(Checkpoint(spec.directory, spec.architecture))
    compute = select_shard_precision(
        settings.compute if isinstance(settings, Settings) else ComputeSettings()
    )
    return StepWorker(
        seed=settings.seed,
        phones=build_batches(messages, spec, settings),
        codec=codec,
        phone_model=phone_model,
        shard_model=shard_model or create_shard_model(spec, compute, repair, shard_head),
    )


def train_adapters(
    settings: RunSettings,
    worker: StepWorker,
    capacity: Capacity,
    order: str,
    active_phone_count: int | None,
    worker_count: int,
    initial_weights: np.ndarray | None = None,
    thread_count: int = 1,
) -> tuple[np.ndarray, EmulatedRun]:
    """Return the exported adapters, and the finished run. Each worker has `thread_count` torch threads."""
    global _worker
    _worker = worker
    random_generator = random.Random(settings.seed)
    plans = plan_phone_steps(list(map(len, worker.phones)), settings.training.epochs, random_generator)
    active_phone_count = active_phone_count or math.ceil(len(plans) / PHONES_PER_ACTIVE_PHONE)
    steps = ORDERS[order](plans, active_phone_count, random_generator)
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(worker_count, context, torch.set_num_threads, (thread_count,)) as pool:
        submit_step = partial(pool.submit, _serve_request)
        spec = worker.shard_model.spec
        run = EmulatedRun(
            settings, spec, worker.codec.adapters, worker.phones, capacity, submit_step, initial_weights
        )
        for phone_index in list(dict.fromkeys(step.phone_index for step in steps))[:active_phone_count]:
            run.join_phone(phone_index)
        for step in steps:
            run.admit_step(step)
        return run.finish_run(), run


def load_phone_model(
    settings: RunSettings, spec: ModelSpec, thread_count: int = 1
) -> tuple[EmulatedPhoneModel, bytes | None]:
    """Return the model with the package's weights, and the shard's repair if those are quantized."""
    compute = ComputeSettings(threads_per_step=thread_count)
    if not settings.quantizes_weights:
        return EmulatedPhoneModel(spec, Checkpoint(spec.directory, spec.architecture), compute), None
    with use_threads(count_usable_cores()), tempfile.TemporaryDirectory() as directory:
        model_files = build_model_files(spec, settings)
        weights = PackageWeights(
            write_package_files(model_files.contents, Path(directory)), spec.architecture
        )
        return EmulatedPhoneModel(spec, weights, compute), model_files.repair


def emulate_run(
    settings: RunSettings,
    messages: Messages,
    held_out_messages: Messages,
    *,
    capacity: Capacity | None = None,
    order: str = "steered",
    active_phone_count: int | None = None,
    worker_count: int = 1,
    codec: Codec | None = None,
    phone_model: EmulatedPhoneModel | None = None,
    shard_model: ShardModel | None = None,
) -> dict[str, Any]:
    """Train and evaluate. `codec` and the two models replace those that `settings` names."""
    worker = create_worker(settings, messages, codec, phone_model, shard_model)
    spec = worker.shard_model.spec
    start_time = time.perf_counter()
    weights, run = train_adapters(
        settings, worker, capacity or Capacity(), order, active_phone_count, worker_count
    )
    training_seconds = time.perf_counter() - start_time
    held_out = list(itertools.chain.from_iterable(build_batches(held_out_messages, spec, settings)))
    evaluator = Evaluator(spec, ComputeSettings())
    last_weights = np.concatenate([run.phone_stream.weights, run.shard_stream.weights])
    base, trained, last = evaluator.evaluate_all(
        [None, *map(torch.from_numpy, (weights, last_weights))], held_out
    )
    return summarize_run(worker, run) | {
        "perplexity": trained.perplexity,
        "last_version_perplexity": last.perplexity,
        "base_perplexity": base.perplexity,
        "training_seconds": round(training_seconds, 1),
    }


def summarize_run(worker: StepWorker, run: EmulatedRun) -> dict[str, Any]:
    layouts = [batch.layout for batches in worker.phones for batch in batches]
    return {
        "phone_count": len(worker.phones),
        "token_count": sum(layout.token_count for layout in layouts),
        "shard_stream": run.shard_stream.summarize_rounds(),
        "phone_stream": run.phone_stream.summarize_rounds(),
        "total_bytes": sum(map(sum, run.byte_counts.values())),
        "bytes_by_epoch": dict(run.byte_counts),
        "values_per_tensor": worker.shard_model.spec.hidden_size
        * sum(layout.row_count for layout in layouts),
        "shard_reference_bytes": sum(
            sum(map(len, reference.links)) + len(reference.derived)
            for _, reference in run.references.values()
        ),
        "dictionary_bytes": sum(
            len(part)
            for table in run.page_tables.values()
            for page in table.pages.values()
            for part in page.links
        ),
        "max_activation_error": run.max_activation_error,
    }


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--eval-data", type=Path, help="default: a tenth of the users of --data")
    parser.add_argument("--order", choices=ORDERS, default="steered")
    parser.add_argument("--active-phones", type=int, help="default: one phone in eight")
    parser.add_argument("--computing-tokens", type=int, default=Capacity.computing_token_count)
    parser.add_argument("--admitted-tokens", type=int, default=Capacity.admitted_token_count)
    parser.add_argument("--synchronous", action="store_true")
    parser.add_argument("--lost-updates", type=float, default=0.0, help="fraction of the phone updates")
    parser.add_argument("--workers", type=int, default=1, help="steps computed at once")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="any run setting")
    return parser


def main() -> None:
    arguments = build_parser().parse_args()
    messages = read_messages(arguments.data, DataFileSettings())
    if arguments.eval_data:
        held_out = read_messages(arguments.eval_data, DataFileSettings())
    else:
        messages, held_out = hold_out_users(messages, SPLIT_SEED)
        held_out = truncate_users(held_out)
    result = emulate_run(
        build_settings(dict(assignment.split("=", 1) for assignment in arguments.set)),
        messages,
        held_out,
        capacity=Capacity(
            computing_token_count=arguments.computing_tokens,
            admitted_token_count=arguments.admitted_tokens,
            is_synchronous=arguments.synchronous,
            lost_update_fraction=arguments.lost_updates,
        ),
        order=arguments.order,
        active_phone_count=arguments.active_phones,
        worker_count=arguments.workers,
    )
    print(json.dumps(result))


if __name__ == "__main__":
    main()
