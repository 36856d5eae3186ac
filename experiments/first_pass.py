"""A first visit's CPU time on a shard, with its first forward pass kept or recomputed.

    python -m experiments.first_pass --model distilbert/distilgpt2

One thread, the codec `none`, and random activations. The variants alternate (journal/step-protocol.md).
"""

import argparse
import statistics
import time
from collections import defaultdict

import numpy as np
import torch

from splittune.codec.interface import Reference, StepContext, TensorKind
from splittune.codec.registry import create_codec
from splittune.config.loading import build_settings
from splittune.ledger.records import AdapterVersion, Stream
from splittune.model.adapters import initialize_adapters
from splittune.model.batch import BatchLayout
from splittune.model.parts import ShardModel
from splittune.model.spec import inspect_model
from splittune.processes import configure_allocator
from splittune.shard.step.computation import ComputeResources, ShardComputation
from splittune.shard.step.passes import LocalPasses

LAYOUT = BatchLayout((15,) * 64)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--model", required=True)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    configure_allocator()
    torch.set_num_threads(1)
    settings = build_settings({"model.name": arguments.model, "codec.name": "none"})
    spec = inspect_model(settings.model)
    model = ShardModel(spec, settings.compute)
    codec = create_codec(settings.codec, spec, b"", settings.training)
    adapters = initialize_adapters(spec, 0)[spec.phone_layout.value_count :]
    version = AdapterVersion(
        stream=Stream.SHARD, number=0, digest=b"", weights=adapters.numpy(), canonical=b""
    )
    context = StepContext(
        layout=LAYOUT, reference=Reference(), epoch_index=0, random_generator=np.random.default_rng(0)
    )
    tensor = torch.randn(LAYOUT.row_count, spec.hidden_size).numpy()
    activation_frame = codec.open_step(context).encode(TensorKind.CUT_ACTIVATION, tensor)
    gradient_frame = codec.open_step(context).encode(TensorKind.HEAD_GRADIENT, tensor)

    def run_visit(budget_bytes: int) -> None:
        resources = ComputeResources(codec=codec, passes=LocalPasses(model, model.head, budget_bytes))
        computation = ShardComputation(resources, context, activation_frame)
        computation.encode_hidden(computation.run_first_pass(version))
        computation.decode_inputs(gradient_frame)
        computation.run_gradient_pass(version)
        computation.encode_reply()

    variants = {
        "visit, pass kept": lambda: run_visit(2**40),
        "visit, pass recomputed": lambda: run_visit(0),
        "forward pass with state": lambda: model.forward(tensor, LAYOUT, adapters),
        "forward pass without state": lambda: model.compute_output(tensor, LAYOUT, adapters),
    }
    durations = defaultdict(list)
    for name in list(variants) * (arguments.repeats + 1):
        start_seconds = time.thread_time()
        variants[name]()
        durations[name].append(time.thread_time() - start_seconds)
    for name, (_, *seconds) in durations.items():
        print(f"{name}: {statistics.median(seconds):.3f} s ({min(seconds):.3f} to {max(seconds):.3f})")
    print(f"kept pass: {model.estimate_pass_bytes(LAYOUT) / 1e6:.0f} MB")


if __name__ == "__main__":
    main()
