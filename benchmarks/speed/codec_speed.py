"""Time every call of the default codec over the five visits of one batch, on one core.

    python -m benchmarks.speed.codec_speed --model MODEL --corpus MESSAGES.jsonl --recording FILE [--pack]

If `--recording` does not exist, a short uncompressed training first writes one batch's tensors to it.
Times are the medians of `--repeats` replays. Errors are relative, in the model's coordinates.
"""

import argparse
import collections
import itertools
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import torch
from safetensors.numpy import load_file
from safetensors.torch import save_file

from splittune.codec.interface import Codec, LabelTerm, Reference, StepContext, TensorKind
from splittune.codec.registry import build_profile, create_codec
from splittune.config.data import DataFileSettings
from splittune.config.loading import build_settings
from splittune.config.model import ComputeSettings
from splittune.config.run import RunSettings
from splittune.model.adapters import initialize_adapters
from splittune.model.batch import BatchLayout, build_token_batch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import ModelSpec, inspect_model, load_tokenizer
from splittune.phone.data.batches import group_samples, tokenize_messages
from splittune.phone.data.reader import read_messages
from splittune.references.chain import extend_reference

EPOCH_COUNT = 5
BATCH_COUNT = 4
LEARNING_RATE = 3e-3
ACTIVATION, HIDDEN, HEAD_GRADIENT, CUT_GRADIENT = TensorKind


def record_tensors(spec: ModelSpec, settings: RunSettings, corpus: Path) -> dict[str, torch.Tensor]:
    """Return the first batch's tensors, by `epoch/name`."""
    messages = itertools.chain.from_iterable(read_messages(corpus, DataFileSettings()).values())
    samples = tokenize_messages(list(messages)[:1000], load_tokenizer(spec), spec, settings.samples)
    batches = [build_token_batch(batch) for batch in group_samples(samples, settings.samples)]
    phone = PhoneModel(spec, ComputeSettings())
    shard = ShardModel(spec, ComputeSettings(), head=phone.head)
    weights = initialize_adapters(spec, 0)
    phone_weights, shard_weights = weights.tensor_split([spec.phone_layout.value_count])
    optimizer = torch.optim.Adam([weights], LEARNING_RATE)
    recording = {"sample_row_counts": torch.tensor(batches[0].layout.sample_row_counts)}
    for step_index in range((EPOCH_COUNT - 1) * BATCH_COUNT + 1):
        epoch_index, batch_index = divmod(step_index, BATCH_COUNT)
        batch = batches[batch_index]
        phone_pass = phone.forward(batch, phone_weights)
        shard_pass = shard.forward(phone_pass.output, batch.layout, shard_weights)
        head_gradient = phone.head.compute_loss_gradient(shard_pass.output, batch)[1]
        cut_gradient, shard_gradient = shard_pass.backward(head_gradient)
        phone_gradient = phone_pass.backward(cut_gradient)
        if batch_index == 0:
            tensors = {
                ACTIVATION.name: phone_pass.output,
                HIDDEN.name: shard_pass.output,
                HEAD_GRADIENT.name: head_gradient,
                CUT_GRADIENT.name: cut_gradient,
                "expected_rows": phone.head.compute_expected_rows(shard_pass.output),
                "ADAPTER_GRADIENT": phone_gradient,
                "ADAPTER_SYNC": phone_weights,
            }
            recording |= {f"{epoch_index}/{name}": tensor.clone() for name, tensor in tensors.items()}
        weights.grad = torch.cat([phone_gradient, shard_gradient])
        optimizer.step()
    return recording


class Replay:
    """Both sides of a batch's visits, with the phone's codec and the shard's. Results are lists by epoch."""

    def __init__(self, codecs: list[Codec], recording: dict[str, np.ndarray], seed: int) -> None:
        self.milliseconds, self.byte_counts, self.errors = (
            collections.defaultdict(lambda: np.zeros(EPOCH_COUNT)) for _ in range(3)
        )
        self._codecs = codecs
        self._recording = recording
        self._random_generator = np.random.default_rng(seed)
        self._references = [Reference(), Reference()]
        self._canonical = None
        for epoch_index in range(EPOCH_COUNT):
            self._run_visit(epoch_index)

    def _run_visit(self, epoch_index: int) -> None:
        def get_tensor(name: str) -> np.ndarray:
            return self._recording[f"{epoch_index}/{name}"]

        def call_timed(side: str, name: str, function: Callable, *arguments: Any) -> Any:
            start_seconds = time.thread_time()
            result = function(*arguments)
            milliseconds = 1000 * (time.thread_time() - start_seconds)
            self.milliseconds[f"{side} {name}"][epoch_index] += milliseconds
            self.milliseconds[f"{side} total"][epoch_index] += milliseconds
            if isinstance(result, np.ndarray):
                original = get_tensor(name)[1:]
                self.errors[name][epoch_index] = np.linalg.norm(result[1:] - original) / np.linalg.norm(
                    original
                )
            elif result is not None:
                self.byte_counts[name][epoch_index] = len(result)
            return result

        def code_tensor(side: str, method: Callable, kind: TensorKind, frame: bytes | None = None) -> Any:
            return call_timed(side, kind.name, method, kind, frame or get_tensor(kind.name))

        def receive_adapters(frame: bytes) -> np.ndarray:
            return adapters.dequantize(adapters.decode_sync(frame, self._canonical))

        adapters = self._codecs[0].adapters
        canonical = adapters.quantize(get_tensor("ADAPTER_SYNC"), self._canonical)
        frame = call_timed("shard", "ADAPTER_SYNC", adapters.encode_sync, canonical, self._canonical)
        call_timed("phone", "ADAPTER_SYNC", receive_adapters, frame)
        self._canonical = canonical
        phone, shard = coders = [
            codec.open_step(
                StepContext(
                    layout=BatchLayout(tuple(self._recording["sample_row_counts"].tolist())),
                    reference=reference,
                    epoch_index=epoch_index,
                    run_progress=(epoch_index + 0.5) / EPOCH_COUNT,
                    random_generator=self._random_generator,
                )
            )
            for codec, reference in zip(self._codecs, self._references, strict=True)
        ]
        code_tensor("shard", shard.decode, ACTIVATION, code_tensor("phone", phone.encode, ACTIVATION))
        if phone.exchanges_head_tensors:
            code_tensor("phone", phone.decode, HIDDEN, code_tensor("shard", shard.encode, HIDDEN))
            frame = code_tensor("phone", phone.encode, HEAD_GRADIENT)
            code_tensor("shard", shard.decode, HEAD_GRADIENT, frame)
            label_term = LabelTerm(get_tensor(HEAD_GRADIENT.name) - get_tensor("expected_rows"), True)
            call_timed("shard", "label_term", shard.store_label_term, label_term)
        else:
            call_timed("shard", "label_term", shard.load_label_term)
        code_tensor("phone", phone.decode, CUT_GRADIENT, code_tensor("shard", shard.encode, CUT_GRADIENT))
        arguments = get_tensor("ADAPTER_GRADIENT"), self._random_generator
        frame = call_timed("phone", "ADAPTER_GRADIENT", adapters.encode_gradient, *arguments)
        call_timed("shard", "ADAPTER_GRADIENT", adapters.decode_gradient, frame)
        for index, (side, coder) in enumerate(zip(("phone", "shard"), coders, strict=True)):
            reference = self._references[index] = extend_reference(
                self._references[index], *coder.build_link()
            )
            byte_count = sum(map(len, reference.links)) + len(reference.derived)
            self.byte_counts[f"{side} reference"][epoch_index] = byte_count


def print_table(title: str, tables: list[dict[str, np.ndarray]], decimal_count: int) -> None:
    print(
        f"{title:28}" + "".join(f"{f'epoch {index + 1}':>10}" for index in range(EPOCH_COUNT)) + "       sum"
    )
    for name in sorted(tables[0]):
        values = np.median([table[name] for table in tables], axis=0)
        print(
            f"{name.lower():28}"
            + "".join(f"{value:10.{decimal_count}f}" for value in (*values, values.sum()))
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--model", required=True)
    parser.add_argument("--corpus", type=Path, required=True)
    parser.add_argument("--recording", type=Path, required=True)
    parser.add_argument("--pack", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    settings = build_settings(
        {"model.name": arguments.model, "samples.pack": arguments.pack, "training.epochs": EPOCH_COUNT}
    )
    spec = inspect_model(settings.model)
    if not arguments.recording.exists():
        save_file(record_tensors(spec, settings, arguments.corpus), arguments.recording)
    profile = build_profile(settings.codec, spec, lambda stage, fraction: None)
    codecs = [
        create_codec(settings.codec, spec, profile, settings.training, compute)
        for compute in (None, ComputeSettings())
    ]
    recording = load_file(arguments.recording)
    replays = [Replay(codecs, recording, seed) for seed in range(arguments.repeats)]
    print_table("CPU milliseconds", [replay.milliseconds for replay in replays], 1)
    print_table("Bytes", [replay.byte_counts for replay in replays], 0)
    print_table("Error", [replay.errors for replay in replays], 4)


if __name__ == "__main__":
    main()
