"""Emulates more tokens in gradient passes, and changes that might offset them (journal/small-run.md).

    python -m experiments.staleness_tolerance train.jsonl held_out.jsonl limit=4096 lookahead=2 seed=1

For speed, both sides compute in int8, the head's softmax is sampled, and nothing is coded.
"""

import json
import math
import sys
from concurrent.futures import Future
from dataclasses import asdict, dataclass
from pathlib import Path
from random import Random

import numpy as np
import torch

from benchmarks.accuracy.arrivals import order_steered, plan_phone_steps
from benchmarks.accuracy.emulated_run import Capacity, EmulatedRun, StepReply, StepRequest
from benchmarks.accuracy.emulation import build_batches
from splittune.codec.interface import Reference
from splittune.codec.registry import create_adapter_codec
from splittune.config.data import DataFileSettings
from splittune.config.loading import build_settings
from splittune.config.model import ComputeSettings
from splittune.model.checkpoint import Checkpoint
from splittune.model.loss import list_labels
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import inspect_model
from splittune.phone.data.reader import read_messages
from splittune.training import preconditioner, schedule, stream_optimizer
from splittune.training.clip_norms import measure_clip_norms
from splittune.training.head_correction import add_prediction_term
from splittune.training.preconditioner import compute_orthogonalizer
from splittune.training.update_weight import count_weighted_tokens


@dataclass(frozen=True)
class Variant:
    model: str = "distilbert/distilgpt2"
    seed: int = 0
    user_seed: int = 2
    limit: int = 2048
    """Tokens in gradient passes."""
    round_tokens: int = 0
    """Default: half of `limit`."""
    phone_round_tokens: int = 0
    lookahead: float = 1.0
    """Steps by which a version lies ahead."""
    momentum: float = 0.6
    slow_gain: float = 0.0
    """Of a second momentum."""
    slow_decay: float = 0.95
    rate_factor: float = 1.0
    up_gain: float = 1.0
    warm_up: int = 6
    axes: int = 64
    covariance_decay: float = 0.98
    max_staleness: float = 3.0


def install_variant(variant: Variant) -> None:
    stream_optimizer.MOMENTUM_DECAY = variant.momentum
    stream_optimizer.COVARIANCE_DECAY = variant.covariance_decay
    stream_optimizer.REFERENCE_LEARNING_RATE *= variant.rate_factor
    stream_optimizer.MAX_LEARNING_RATE_BY_FAMILY["gpt_neox"] *= variant.rate_factor
    stream_optimizer.REFERENCE_LORA_SCALE *= variant.up_gain
    schedule.WARM_UP_ROUND_COUNT = variant.warm_up
    schedule.MAX_UNDAMPED_STALENESS = variant.max_staleness
    preconditioner.MAX_AXIS_COUNT = variant.axes
    # A matrix is identified by the size of its stream's vector and by its offset in that vector.
    states: dict[tuple[int, int], tuple[np.ndarray, np.ndarray]] = {}

    def update_matrix(
        exponent, weight, previous_covariance, deviation, previous_momentum, momentum, origin, direction
    ):
        key = (direction.base.size, direction.ctypes.data - direction.base.ctypes.data)
        slow, previous_direction = states.get(key, (np.zeros_like(momentum), np.zeros_like(momentum)))
        slow = slow + (1 - variant.slow_decay) * (deviation + weight * (previous_momentum - slow))
        samples = compute_orthogonalizer(previous_covariance.whiten_rows(deviation)) @ deviation
        covariance = previous_covariance.add_rows(samples, weight * (1 - variant.covariance_decay))
        whitened = covariance.whiten_rows(momentum + variant.slow_gain * slow, exponent)
        current = (compute_orthogonalizer(whitened) @ whitened).astype(np.float32)
        # The optimizer moves by `2 * direction - origin`.
        origin[:] = current - variant.lookahead * (current - previous_direction)
        direction[:] = current
        states[key] = (slow, current)
        return covariance

    stream_optimizer._update_matrix = update_matrix


def emulate_variant(variant: Variant, data_path: Path, held_out_path: Path) -> dict[str, object]:
    settings = build_settings(
        {
            "model.name": variant.model,
            "codec.name": "none",
            "seed": variant.seed,
            "training.epochs": 2,
            "training.computing_token_count": variant.limit,
            "training.round_token_count": variant.round_tokens or variant.limit // 2,
        }
        | (
            {"training.phone_round_token_count": variant.phone_round_tokens}
            if variant.phone_round_tokens
            else {}
        )
        | {"training.in_flight_token_count": 25_000}
    )
    spec, compute = inspect_model(settings.model), ComputeSettings(precision="int8")
    messages = read_messages(data_path, DataFileSettings())
    users = Random(variant.user_seed).sample(sorted(messages), 48)
    phones = build_batches({user: messages[user] for user in users}, spec, settings)
    phone = PhoneModel(spec, compute)
    shard = ShardModel(spec, compute, phone.head)
    checkpoint = Checkpoint(spec.directory, spec.architecture)
    read_rows = checkpoint.create_row_reader(f"{checkpoint.get_head_module()}.weight")
    codec = create_adapter_codec(settings.codec, spec)

    def compute_label_term(batch):
        rows = read_rows(torch.from_numpy(list_labels(batch))).float()
        rows[list(batch.omitted_label_indices)] = 0
        rows[batch.layout.sample_count - 1] = rows[: batch.layout.sample_count].sum(0)
        return -rows[batch.layout.sample_count - 1 :]

    def submit_step(request: StepRequest) -> Future[StepReply]:
        batch = phones[request.step.phone_index][request.step.batch_index]
        phone_pass = phone.forward(batch, torch.from_numpy(codec.dequantize(request.phone_canonical)))
        shard_pass = shard.forward(phone_pass.output, batch.layout, torch.from_numpy(request.shard_weights))
        gradient, loss = add_prediction_term(
            compute_label_term(batch), shard_pass.output, phone.head, batch.layout
        )
        cut_gradient, shard_gradient = shard_pass.backward(gradient)
        future = Future[StepReply]()
        future.set_result(
            StepReply(
                phone_gradient=phone_pass.backward(cut_gradient).numpy(),
                shard_gradient=shard_gradient.numpy(),
                references=(Reference(), Reference()),
                byte_counts={},
                activation_error=0,
                weighted_token_count=count_weighted_tokens(batch.layout, loss, spec.vocabulary_size),
            )
        )
        return future

    generator = Random(variant.seed)
    steps = order_steered(plan_phone_steps(list(map(len, phones)), 2, generator), len(phones), generator)
    # The clip norms are those of the default optimizer, which this call caches.
    measure_clip_norms(spec, settings.training)
    install_variant(variant)
    run = EmulatedRun(settings, spec, codec, phones, Capacity(computing_token_count=1 << 20), submit_step)
    for index in range(len(phones)):
        run.join_phone(index)
    for step in steps:
        run.admit_step(step)
    phone_weights, shard_weights = torch.from_numpy(run.finish_run()).tensor_split(
        [spec.phone_layout.value_count]
    )

    texts = [text for texts in read_messages(held_out_path, DataFileSettings()).values() for text in texts]
    [batches] = build_batches({"all": texts[::2]}, spec, settings)
    loss_sum = 0.0
    for batch in batches:
        hidden = shard.compute_output(phone.compute_output(batch, phone_weights), batch.layout, shard_weights)
        loss_sum += phone.head.compute_loss_gradient(hidden, batch)[0]
    return {
        "perplexity": round(math.exp(loss_sum / sum(batch.layout.token_count for batch in batches)), 2),
        "shard_stream": run.shard_stream.summarize_rounds(),
        "phone_stream": run.phone_stream.summarize_rounds(),
    }


def main() -> None:
    torch.set_num_threads(1)
    data_path, held_out_path, *assignments = sys.argv[1:]
    defaults = asdict(Variant())
    changes = {name: type(defaults[name])(value) for name, value in (item.split("=") for item in assignments)}
    print(json.dumps(changes | emulate_variant(Variant(**changes), Path(data_path), Path(held_out_path))))


if __name__ == "__main__":
    main()
