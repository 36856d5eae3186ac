"""Measures the norms to which a run clips its updates, without any user's text (journal/clip-norms.md).

The norms of a new adapter's gradients are no guide, since B starts at zero: distilgpt2's grow eightfold in a
few rounds. So the probe trains on the bundled calibration text, and measures its later gradients.
"""

import hashlib
import math
import random
from dataclasses import replace

import msgspec
import numpy as np
import torch

from splittune.codec.blas_threads import use_single_blas_thread
from splittune.codec.calibration_cache import load_or_calibrate
from splittune.codec.weights.calibration_text import read_message_groups
from splittune.config.model import ComputeSettings
from splittune.config.training import ClipNorms, TrainingSettings
from splittune.errors import ModelError
from splittune.model.adapters import initialize_adapters
from splittune.model.batch import TokenBatch, build_token_batch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import ModelSpec, load_tokenizer
from splittune.training.optimizer_state import OptimizerState
from splittune.training.progress import RunProgress
from splittune.training.schedule import FULL_RATE_ROUND_TOKEN_COUNT
from splittune.training.stream_optimizer import RoundSum, create_optimizers
from splittune.training.update_weight import compute_norm

RATIO_TO_MEDIAN = 2.5
PROBE_ROUND_COUNT = 16
MEASURED_ROUND_COUNT = 8
"""The last rounds of the probe."""
_BATCH_TOKEN_COUNT = 96
_MAX_SAMPLE_TOKEN_COUNT = 24
_PROBE_VERSION = 2
"""Part of the cache key. It changes whenever the same inputs would give other medians."""


def measure_clip_norms(
    spec: ModelSpec, settings: TrainingSettings, initial_weights: np.ndarray | None = None
) -> ClipNorms:
    """`initial_weights` are the trained adapters from which the run starts, if any."""
    weights = initialize_adapters(spec, 0).numpy() if initial_weights is None else initial_weights
    probe_settings = TrainingSettings(epochs=1, learning_rate=settings.learning_rate, weight_decay=0)
    key = (
        _PROBE_VERSION,
        spec.digest,
        spec.eos_token_id,
        replace(spec.settings, name="model", revision=None),
        probe_settings.learning_rate,
        hashlib.sha256(weights.tobytes()).digest(),
    )

    def encode_medians() -> bytes:
        norms = train_probe(spec, probe_settings, weights)[-MEASURED_ROUND_COUNT:]
        phone_norm, shard_norm = np.median(norms, axis=0).tolist()
        if not math.isfinite(phone_norm + shard_norm):
            raise ModelError(
                f"the gradients of {spec.settings.name} are not finite on sample text; "
                "check its weights, those of the initial adapter, and learning_rate"
            )
        return msgspec.json.encode([phone_norm, shard_norm])

    phone_median, shard_median = msgspec.json.decode(load_or_calibrate("clip_norms", key, encode_medians))
    return ClipNorms(phone=RATIO_TO_MEDIAN * phone_median, shard=RATIO_TO_MEDIAN * shard_median)


@use_single_blas_thread()
def train_probe(spec: ModelSpec, settings: TrainingSettings, initial_weights: np.ndarray) -> np.ndarray:
    """Return [round_count, 2]: each stream's gradient norms over the square root of the tokens."""
    phone_model = PhoneModel(spec, ComputeSettings())
    shard_model = ShardModel(spec, ComputeSettings(), phone_model.head)
    optimizers = create_optimizers(settings, spec)
    weights = np.split(initial_weights, [spec.phone_layout.value_count])
    states = [OptimizerState(), OptimizerState()]
    # Each round counts as a large one at the start of a long run, so it has the peak learning rate.
    progress = RunProgress(reported_token_count=spec.full_layout.value_count)
    norms = []
    for batch in _build_probe_batches(spec):
        phone_pass = phone_model.forward(batch, torch.tensor(weights[0]))
        shard_pass = shard_model.forward(phone_pass.output, batch.layout, torch.tensor(weights[1]))
        _, head_gradient = phone_model.head.compute_loss_gradient(shard_pass.output, batch)
        cut_gradient, shard_gradient = shard_pass.backward(head_gradient)
        gradients = [phone_pass.backward(cut_gradient).numpy(), shard_gradient.numpy()]
        token_count = batch.layout.token_count
        norms.append([compute_norm(gradient) / math.sqrt(token_count) for gradient in gradients])
        if not math.isfinite(sum(norms[-1])):
            return np.array(norms[-1:])
        for index, optimizer in enumerate(optimizers):
            round_sum = RoundSum(
                gradient_sum=gradients[index] * math.sqrt(FULL_RATE_ROUND_TOKEN_COUNT / token_count),
                token_count=FULL_RATE_ROUND_TOKEN_COUNT,
                weighted_token_count=FULL_RATE_ROUND_TOKEN_COUNT,
            )
            step = optimizer.apply_round(weights[index], states[index], round_sum, progress)
            weights[index], states[index] = step.weights, step.state
    return np.array(norms)


def _build_probe_batches(spec: ModelSpec) -> list[TokenBatch]:
    """Each batch has messages of one language, as a phone's has."""
    tokenizer = load_tokenizer(spec)
    max_length = min(_MAX_SAMPLE_TOKEN_COUNT, spec.max_position_count - 1)
    batches = []
    for messages in random.Random(0).sample(read_message_groups(), PROBE_ROUND_COUNT):
        samples: list[list[int]] = []
        for message in messages:
            token_ids = tokenizer.encode(message, add_special_tokens=False).ids[:max_length]
            if sum(map(len, samples)) < _BATCH_TOKEN_COUNT:
                # A tokenizer without the message's characters may return no token.
                samples.append([spec.bos_token_id, *(token_ids or [spec.eos_token_id]), spec.eos_token_id])
        batches.append(build_token_batch(samples))
    return batches
