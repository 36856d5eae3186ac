"""Code one phone's uplink tensors with and without row prediction, at a data-rich run's noise.

    python -m benchmarks.traffic.prediction --data messages.jsonl --set samples.pack=true --batches 63

The phone has the file's text in order. The adapters are frozen, so later visits only refine the activation.
Each output line is a JSON object with bytes a token, noise, the codec's processor time and stored bytes.
"""

import argparse
import collections
import itertools
import json
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import torch

from benchmarks.accuracy.emulation import StepWorker, create_worker
from splittune.codec.error_bound import compute_sample_errors
from splittune.codec.interface import Codec, Reference, StepContext, TensorKind
from splittune.config.calibrated import CalibratedSettings
from splittune.config.data import DataFileSettings
from splittune.config.loading import build_settings
from splittune.model.batch import TokenBatch
from splittune.model.batch_layout import BatchLayout
from splittune.phone.data.reader import read_messages
from splittune.references.chain import extend_reference
from splittune.references.pages import PageTable, build_dictionary, create_page

ACTIVATION, _, HEAD_GRADIENT, CUT_GRADIENT = TensorKind


@dataclass
class Visit:
    decoded: dict[TensorKind, np.ndarray] = field(default_factory=dict)
    byte_counts: dict[TensorKind, int] = field(default_factory=dict)


class CodedPhone:
    """Both sides' coders of one phone, whose steps do not overlap."""

    def __init__(self, codec: Codec, epoch_count: int, seed: int, *, predicts_rows: bool) -> None:
        self.table = PageTable()
        self.references: dict[int, Reference] = {}
        self.seconds: dict[str, float] = collections.defaultdict(float)
        self._codec, self._epoch_count, self._predicts_rows = codec, epoch_count, predicts_rows
        self._random_generator = np.random.default_rng(seed)

    def visit_batch(
        self, batch_index: int, layout: BatchLayout, epoch_index: int, tensors: dict[TensorKind, np.ndarray]
    ) -> Visit:
        plan = self.table.plan_page(None) if self._predicts_rows and not epoch_index else None
        context = StepContext(
            layout=layout,
            reference=self.references.get(batch_index, Reference()),
            dictionary=build_dictionary(b"", plan.pages.values(), plan.merges_pages) if plan else None,
            epoch_index=epoch_index,
            run_progress=(epoch_index + 0.5) / self._epoch_count,
            gradient_noise_factor=CalibratedSettings.data_rich_noise_factor,
            random_generator=self._random_generator,
        )
        coders = {side: self._call_timed(side, self._codec.open_step, context) for side in ("phone", "shard")}
        visit = Visit()
        for kind in sorted(tensors.keys() - ({HEAD_GRADIENT} if epoch_index else set())):
            sender, receiver = ("shard", "phone") if kind == CUT_GRADIENT else ("phone", "shard")
            frame = self._call_timed(sender, coders[sender].encode, kind, tensors[kind])
            visit.decoded[kind] = self._call_timed(receiver, coders[receiver].decode, kind, frame)
            visit.byte_counts[kind] = len(frame)
        self.references[batch_index] = extend_reference(context.reference, *coders["phone"].build_link())
        if plan:
            pages = [self._call_timed(side, coder.build_page) for side, coder in coders.items()]
            self.table.add_page(plan, create_page(b"", pages[0]))
        return visit

    def _call_timed(self, side: str, function: Callable[..., Any], *arguments: Any) -> Any:
        start_seconds = time.process_time()
        result = function(*arguments)
        self.seconds[side] += time.process_time() - start_seconds
        return result


def compute_tensors(worker: StepWorker, batch: TokenBatch) -> dict[TensorKind, np.ndarray]:
    spec = worker.shard_model.spec
    activation = worker.phone_model.forward(batch, torch.zeros(spec.phone_layout.value_count)).output
    hidden = worker.shard_model.compute_output(
        activation, batch.layout, torch.zeros(spec.shard_layout.value_count)
    )
    gradient = worker.phone_model.head.compute_loss_gradient(hidden, batch)[1]
    return {ACTIVATION: activation.numpy(), HEAD_GRADIENT: gradient.numpy()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--batches", type=int, default=63)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="any run setting")
    arguments = parser.parse_args()
    settings = build_settings(dict(assignment.split("=", 1) for assignment in arguments.set))
    texts = itertools.chain.from_iterable(read_messages(arguments.data, DataFileSettings()).values())
    max_text_count = arguments.batches * settings.samples.batch_token_count
    worker = create_worker(settings, {"": list(dict.fromkeys(texts))[:max_text_count]})
    batches, epoch_count = worker.phones[0][: arguments.batches], settings.training.epochs
    token_count = sum(batch.layout.token_count for batch in batches)
    phones = {item: CodedPhone(worker.codec, epoch_count, 0, predicts_rows=item) for item in (False, True)}
    totals: dict[bool, dict[str, float]] = {item: collections.defaultdict(float) for item in phones}
    for index, batch in enumerate(batches):
        tensors = compute_tensors(worker, batch)
        for (predicts_rows, phone), epoch_index in itertools.product(phones.items(), range(epoch_count)):
            visit, total = phone.visit_batch(index, batch.layout, epoch_index, tensors), totals[predicts_rows]
            for kind, decoded in visit.decoded.items():
                total[f"{kind.name.lower()}_bytes"] += visit.byte_counts[kind] / token_count
                error = compute_sample_errors(decoded, tensors[kind], batch.layout).mean()
                total[f"{kind.name.lower()}_error_{epoch_index + 1}"] += error / len(batches)
    for predicts_rows, phone in phones.items():
        result = totals[predicts_rows] | {f"{side}_seconds": value for side, value in phone.seconds.items()}
        result["link_bytes"] = sum(len(link) for item in phone.references.values() for link in item.links)
        result["page_bytes"] = sum(len(part) for page in phone.table.pages.values() for part in page.links)
        print(
            json.dumps(
                {"predicts_rows": predicts_rows} | {key: round(value, 3) for key, value in result.items()}
            )
        )


if __name__ == "__main__":
    main()
