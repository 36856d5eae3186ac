"""Seeded runs of the emulation, which uses the product's step, codecs and training rules."""

import math
from pathlib import Path

from benchmarks.accuracy.emulation import emulate_run
from splittune import example
from splittune.config.data import DataFileSettings
from splittune.config.loading import build_settings
from splittune.model.backend import use_single_thread
from splittune.phone.data.reader import read_messages

MIN_KEPT_FRACTION = 0.95
"""Of the loss reduction. Rounds of 256 tokens average out less noise than those of a real run."""


def train_example(model_directory, overrides):
    """Return the reduction of the held-out loss."""
    messages, held_out_messages = (
        read_messages(Path(example.__file__).with_name(name), DataFileSettings())
        for name in ("train.jsonl", "held_out.jsonl")
    )
    settings = build_settings(
        {"model.name": str(model_directory), "samples.batch_token_count": 256} | overrides
    )
    result = emulate_run(settings, messages, held_out_messages)
    return math.log(result["base_perplexity"] / result["perplexity"])


def test_default_codec_keeps_the_loss_reduction_of_none_and_a_coarse_one_does_not(pretrained_model):
    with use_single_thread():
        uncompressed = train_example(pretrained_model, {"codec.name": "none"})
        default = train_example(pretrained_model, {})
        coarse = train_example(pretrained_model, {"codec.calibrated.cut_gradient_noise": 3})
    assert uncompressed > 0.5
    assert coarse < MIN_KEPT_FRACTION * uncompressed <= default
