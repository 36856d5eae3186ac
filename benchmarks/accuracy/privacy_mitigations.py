"""Measure what a deeper cut, added noise and keeping the last block on the phone buy and cost.

    python -m benchmarks.accuracy.privacy_mitigations cut|noise|last-block|training --data MESSAGES.jsonl

None of the last three is a feature of the product. journal/privacy.md has the results.
"""

import argparse
import collections
import dataclasses
import json
import random
from pathlib import Path

import torch

from splittune.audit.privacy import (
    StepObserver,
    measure_row_recovery,
    measure_token_recovery,
    split_batches,
)
from splittune.audit.privacy_probes import load_head_prototypes
from splittune.codec.interface import TensorKind
from splittune.codec.registry import build_profile, create_codec
from splittune.config.codec import CodecSettings
from splittune.config.data import DataFileSettings, SampleSettings
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.config.training import TrainingSettings
from splittune.model.adapters import initialize_adapters
from splittune.model.batch import build_token_batch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.batches import group_samples, tokenize_messages
from splittune.phone.data.reader import hold_out_users, read_messages
from splittune.report.evaluation import Evaluator

NOISE_RATIOS = [(0, 0), (1, 1), (2, 4), (4, 8), (8, 16)]
"""Norm of the noise over the norm of the tensor, for the cut activation and for the head gradient."""
TRAINING_STEP_COUNT = 60
EVALUATION_BATCH_COUNT = 12


def add_noise(tensor, ratio):
    """The BOS row is the same for all text, so it gets no noise and does not set the scale."""
    noise = torch.randn_like(tensor) * ratio * tensor[1:].square().mean().sqrt()
    noise[0] = 0
    return tensor + noise


class NoisyCodec:
    """Adds Gaussian noise before encoding, and counts the bytes of each tensor's frames."""

    def __init__(self, codec, activation_ratio=0, gradient_ratio=0):
        self.adapters = codec.adapters
        self.frame_bytes = collections.Counter()
        self.value_counts = collections.Counter()
        self._codec = codec
        self._ratios = {TensorKind.CUT_ACTIVATION: activation_ratio, TensorKind.HEAD_GRADIENT: gradient_ratio}

    def open_step(self, context):
        coder = self._codec.open_step(context)
        encode = coder.encode

        def encode_with_noise(kind, tensor):
            frame = encode(kind, add_noise(torch.from_numpy(tensor), self._ratios.get(kind, 0)).numpy())
            self.frame_bytes[kind] += len(frame)
            self.value_counts[kind] += tensor.size
            return frame

        coder.encode = encode_with_noise
        return coder

    def get_bits_per_value(self):
        return [round(8 * self.frame_bytes[kind] / self.value_counts[kind], 2) for kind in self._ratios]


def print_result(**values):
    print(json.dumps(values), flush=True)


def summarize_recovery(result):
    shares = (result.token_share, result.control_share, result.sample_share)
    return [None if share is None else round(share, 3) for share in shares]


def build_observer(model, codec_name, ratios=(0, 0)):
    spec = inspect_model(model)
    settings = CodecSettings(name=codec_name)
    codec = create_codec(settings, spec, build_profile(settings, spec, lambda *_: None), TrainingSettings())
    noisy_codec = NoisyCodec(codec, *ratios)
    return StepObserver(spec, noisy_codec, ComputeSettings(), seed=0), noisy_codec


def measure_probes(messages, model, codec_name, ratios=(0, 0)):
    observer, codec = build_observer(model, codec_name, ratios)
    spec = observer.phone.spec
    results = measure_token_recovery(observer, *split_batches(messages, spec, SampleSettings(), seed=0))
    print_result(
        cut_block=model.cut_block,
        noise_ratios=ratios,
        phone_weight_bytes=spec.phone_weight_bytes,
        bits_per_value=codec.get_bits_per_value(),
        **{result.tensor: summarize_recovery(result) for result in results},
    )


def measure_last_block(messages, model):
    """The uplink gradient is then the one at the last block's input. No codec exists for it."""
    model = dataclasses.replace(model, cut_block=inspect_model(model).block_count - 1)
    observer, _ = build_observer(model, "none")
    head = observer.phone.head
    prototypes = load_head_prototypes(observer.phone.spec)

    def observe_last_block(batch):
        uplink = observer.observe_step(batch)
        hidden = observer.phone.compute_output(batch, observer.phone_adapters)
        # The operator knows the block's input and weights, and so the part that does not depend on labels.
        last_pass = observer.shard.forward(hidden, batch.layout, observer.shard_adapters)
        label_rows = (
            head.compute_expected_rows(last_pass.output)
            - head.compute_loss_gradient(last_pass.output, batch)[1]
        )
        rows = torch.nn.functional.normalize(last_pass.backward(label_rows)[0][1:])
        return dataclasses.replace(uplink, label_rows=rows)

    batch_lists = split_batches(messages, observer.phone.spec, SampleSettings(), seed=0)
    fit_uplinks, test_uplinks = ([observe_last_block(batch) for batch in batches] for batches in batch_lists)
    label_prototypes = prototypes[
        torch.cat([torch.from_numpy(uplink.batch.labels) for uplink in fit_uplinks])
    ]
    fit_rows = torch.cat([uplink.label_rows for uplink in fit_uplinks])
    linear_map = torch.linalg.lstsq(label_prototypes.double(), fit_rows.double()).solution.float()
    result = measure_row_recovery(
        "last block's input gradient",
        prototypes @ linear_map,
        fit_uplinks,
        test_uplinks,
        lambda uplink: (uplink.label_rows, torch.from_numpy(uplink.batch.labels)),
    )
    print_result(**{result.tensor: summarize_recovery(result)})


def build_batches(messages, spec, batch_count):
    texts = random.Random(0).sample(
        [text for texts in messages.values() for text in texts], 100 * batch_count
    )
    samples = tokenize_messages(texts, load_tokenizer(spec), spec, SampleSettings())
    return [build_token_batch(group) for group in group_samples(samples, SampleSettings())[:batch_count]]


def measure_training(messages, model):
    """Synchronous Adam with noise and no codec. Evaluation has no noise."""
    spec = inspect_model(model)
    compute = ComputeSettings()
    phone = PhoneModel(spec, compute)
    shard = ShardModel(spec, compute)
    evaluator = Evaluator(spec, compute)
    train, held_out = hold_out_users(messages, seed=0)
    batches = build_batches(train, spec, TRAINING_STEP_COUNT)
    held_out_batches = build_batches(held_out, spec, EVALUATION_BATCH_COUNT)
    print_result(base_perplexity=evaluator.evaluate(None, held_out_batches).perplexity)
    for activation_ratio, gradient_ratio in NOISE_RATIOS:
        weights = initialize_adapters(spec, seed=0)
        phone_adapters, shard_adapters = weights.tensor_split([spec.phone_layout.value_count])
        optimizer = torch.optim.Adam([weights], lr=3e-3)
        for batch in batches:
            phone_pass = phone.forward(batch, phone_adapters)
            activation = add_noise(phone_pass.output, activation_ratio)
            shard_pass = shard.forward(activation, batch.layout, shard_adapters)
            head_gradient = phone.head.compute_loss_gradient(shard_pass.output, batch)[1]
            cut_gradient, shard_gradient = shard_pass.backward(add_noise(head_gradient, gradient_ratio))
            gradient = torch.cat([phone_pass.backward(cut_gradient), shard_gradient])
            weights.grad = gradient / batch.layout.token_count
            torch.nn.utils.clip_grad_norm_(weights, TrainingSettings().max_gradient_norm)
            optimizer.step()
        perplexity = evaluator.evaluate(weights, held_out_batches).perplexity
        print_result(noise_ratios=(activation_ratio, gradient_ratio), perplexity=perplexity)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("measurement", choices=["cut", "noise", "last-block", "training"])
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--model", default=ModelSettings().name)
    parser.add_argument("--codec", default=CodecSettings().name)
    arguments = parser.parse_args()
    torch.manual_seed(0)
    messages = read_messages(arguments.data, DataFileSettings())
    model = ModelSettings(name=arguments.model)
    match arguments.measurement:
        case "cut":
            for cut_block in range(1, inspect_model(model).block_count):
                measure_probes(messages, dataclasses.replace(model, cut_block=cut_block), arguments.codec)
        case "noise":
            for ratios in NOISE_RATIOS:
                measure_probes(messages, model, arguments.codec, ratios)
        case "last-block":
            measure_last_block(messages, model)
        case "training":
            measure_training(messages, model)


if __name__ == "__main__":
    main()
