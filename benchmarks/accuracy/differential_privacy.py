"""Perplexity under differential privacy, with the noise that a larger fleet would have: an extrapolation.

    python -m benchmarks.accuracy.differential_privacy --data train.jsonl --eval-data test.jsonl --epsilon 10

Each user is a phone. The product's ledger and aggregator clip, limit and add noise, without a cluster or
staleness. A fleet of `--fleet-phones` would have proportionally larger rounds with the same noise, so the
noise is multiplied by users / `--fleet-phones`. The trained adapter itself does not have the stated epsilon.
`benchmarks.accuracy.emulation` gives the result without differential privacy. The output is a JSON object.
"""

import argparse
import itertools
import json
import multiprocessing
import random
import tempfile
from concurrent.futures import Executor, ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import torch

from benchmarks.accuracy.arrivals import Step, plan_phone_steps
from benchmarks.accuracy.emulated_run import StepReply, StepRequest
from benchmarks.accuracy.emulation import StepWorker, build_batches, create_worker
from splittune.aggregator.service import Aggregator
from splittune.codec.interface import Reference
from splittune.config.data import DataFileSettings
from splittune.config.loading import build_settings
from splittune.config.model import ComputeSettings
from splittune.config.run import RunSettings
from splittune.config.store import StoreSettings
from splittune.errors import RefusalCode
from splittune.ledger.creation import create_run
from splittune.ledger.opening import open_ledger
from splittune.ledger.records import PhoneUpdate, ShardUpdate, Stream
from splittune.model.adapters import initialize_adapters
from splittune.phone.data.reader import Messages, read_messages
from splittune.report.evaluation import Evaluator
from splittune.training.round_plan import plan_rounds
from splittune.training.stream_optimizer import create_optimizers
from splittune.training.traffic_plan import TrafficPlan

RUN_ID = bytes(16)

_worker: StepWorker
"""Set before the processes are forked, so that they share the weights."""


def _serve_request(request: StepRequest) -> StepReply:
    return _worker.serve_request(request)


class PrivateRun:
    def __init__(
        self, settings: RunSettings, worker: StepWorker, store: StoreSettings, noise_scale: float
    ) -> None:
        spec = worker.shard_model.spec
        optimizers = create_optimizers(settings.training, spec)
        weights = np.split(initialize_adapters(spec, settings.seed).numpy(), [spec.phone_layout.value_count])
        phone_weights = optimizers.phone.project(weights[0])

        def quantize(weights: np.ndarray, previous: bytes | None) -> bytes:
            return worker.codec.adapters.quantize(weights, previous)

        create_run(
            store,
            RUN_ID,
            b"",
            epoch_count=settings.training.epochs,
            phone_weights=phone_weights,
            shard_weights=optimizers.shard.project(weights[1]),
            phone_canonical=quantize(phone_weights, None),
            privacy=settings.training.differential_privacy,
        )
        self.ledger = open_ledger(store, RUN_ID)
        stream_optimizers = {Stream.PHONE: optimizers.phone, Stream.SHARD: optimizers.shard}
        self._seconds = 0.0
        self._aggregator = Aggregator(
            self.ledger, settings.training, stream_optimizers, quantize, lambda: self._seconds
        )
        for stream in Stream:
            self._aggregator.noise_deviations[stream] *= noise_scale
        self._settings = settings
        self._worker = worker
        self._references: dict[tuple[int, int], tuple[Reference, ...]] = {}
        self._random_generator = np.random.default_rng(settings.seed)

    def train_adapters(self, pool: Executor) -> np.ndarray:
        pending_steps = dict(enumerate(self._order_steps()))
        step_count = len(pending_steps)
        while pending_steps:
            run_progress = 1 - len(pending_steps) / step_count
            steps = {index: pending_steps.pop(index) for index in self._select_round(pending_steps)}
            shard_version, phone_version = (self.ledger.read_version(stream) for stream in Stream)
            requests = [
                StepRequest(
                    step=step,
                    references=self._references.get((step.phone_index, step.batch_index), (Reference(),) * 2),
                    traffic_plan=TrafficPlan(run_progress=run_progress),
                    phone_canonical=phone_version.canonical,
                    shard_weights=shard_version.weights,
                )
                for step in steps.values()
            ]
            for (index, step), reply in zip(steps.items(), pool.map(_serve_request, requests), strict=True):
                self._commit_step(step, index, reply, shard_version.number)
            # A round that is not full closes on its timeout.
            while not self._aggregator.poll_ledger():
                self._seconds += self._settings.training.round_timeout_seconds
        return self.ledger.read_adapters().weights

    def _order_steps(self) -> list[Step]:
        """Enrol the phones, and spread the steps within each one's limit evenly over the run."""
        training = self._settings.training
        phones = self._worker.phones
        random_generator = random.Random(self._settings.seed)
        run_fractions = {}
        for plan in plan_phone_steps(list(map(len, phones)), training.epochs, random_generator):
            totals = np.cumsum(
                [phones[step.phone_index][step.batch_index].layout.token_count for step in plan]
            )
            step_count = int(np.sum(totals <= training.differential_privacy.max_phone_token_count))
            self.ledger.enrol_phone(get_phone_id(plan[0]), planned_token_count=int(totals[step_count - 1]))
            offset = random_generator.random()
            run_fractions |= {
                step: (index + offset) / step_count for index, step in enumerate(plan[:step_count])
            }
        return sorted(run_fractions, key=run_fractions.__getitem__)

    def _select_round(self, pending_steps: dict[int, Step]) -> list[int]:
        """Return the indices of the first steps of different phones that fill a round."""
        plan = plan_rounds(self._settings.training, self.ledger.peek_backlog().progress)
        missing_token_count = plan.shard_round_token_count
        indices_by_phone: dict[int, int] = {}
        for index, step in pending_steps.items():
            if missing_token_count > 0 and step.phone_index not in indices_by_phone:
                indices_by_phone[step.phone_index] = index
                missing_token_count -= self._worker.phones[step.phone_index][
                    step.batch_index
                ].layout.token_count
        return list(indices_by_phone.values())

    def _commit_step(self, step: Step, step_index: int, reply: StepReply, version_number: int) -> None:
        self._references[step.phone_index, step.batch_index] = reply.references
        layout = self._worker.phones[step.phone_index][step.batch_index].layout
        adapter_codec = self._worker.codec.adapters
        frame = adapter_codec.encode_gradient(reply.phone_gradient, self._random_generator)
        shared_fields: dict[str, Any] = {
            "phone_id": get_phone_id(step),
            "attempt_id": b"",
            "token_count": layout.token_count,
        }
        shard_update = ShardUpdate(
            **shared_fields,
            step_index=step_index,
            batch_id=step.batch_index.to_bytes(4),
            epoch_index=step.epoch_index,
            sample_count=layout.sample_count,
            loss_sum=None,
            version_number=version_number,
            gradient=reply.shard_gradient,
        )
        phone_update = PhoneUpdate(
            **shared_fields,
            step_indices=(step_index,),
            version_number=version_number,
            gradient=adapter_codec.decode_gradient(frame),
        )
        outcomes = self.ledger.commit_group("", [shard_update, phone_update])
        assert not any(isinstance(outcome, RefusalCode) for outcome in outcomes), outcomes


def get_phone_id(step: Step) -> bytes:
    return step.phone_index.to_bytes(4)


def measure_private_run(
    settings: RunSettings,
    messages: Messages,
    held_out_messages: Messages,
    fleet_phone_count: int,
    worker_count: int,
) -> dict[str, Any]:
    global _worker
    _worker = create_worker(settings, messages)
    spec = _worker.shard_model.spec
    with tempfile.TemporaryDirectory() as directory:
        store = StoreSettings(url=f"sqlite:///{directory}/store.sqlite", timeout_seconds=600)
        run = PrivateRun(settings, _worker, store, len(_worker.phones) / fleet_phone_count)
        with run.ledger, ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork")) as pool:
            weights = run.train_adapters(pool)
            status = run.ledger.read_status()
    held_out = list(itertools.chain.from_iterable(build_batches(held_out_messages, spec, settings)))
    base, trained = Evaluator(spec, ComputeSettings()).evaluate_all(
        [None, torch.from_numpy(weights)], held_out
    )
    return {
        "perplexity": trained.perplexity,
        "base_perplexity": base.perplexity,
        "extrapolated_epsilon": settings.training.differential_privacy.epsilon,
        "fleet_phone_count": fleet_phone_count,
        "phone_count": status.phone_count,
        "acknowledged_token_count": status.token_count,
        "round_count": status.version_number,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--eval-data", type=Path, required=True)
    parser.add_argument("--epsilon", type=float, required=True)
    parser.add_argument("--fleet-phones", type=int, default=40_000)
    parser.add_argument("--workers", type=int, default=1, help="steps computed at once")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="any run setting")
    arguments = parser.parse_args()
    values = dict(assignment.split("=", 1) for assignment in arguments.set)
    result = measure_private_run(
        build_settings(values | {"training.differential_privacy.epsilon": arguments.epsilon}),
        read_messages(arguments.data, DataFileSettings()),
        read_messages(arguments.eval_data, DataFileSettings()),
        arguments.fleet_phones,
        arguments.workers,
    )
    print(json.dumps(result))


if __name__ == "__main__":
    main()
