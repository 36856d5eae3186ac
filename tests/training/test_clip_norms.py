import math

import numpy as np
import pytest

from benchmarks.accuracy.emulated_run import Capacity
from benchmarks.accuracy.emulation import create_worker, train_adapters
from splittune import example
from splittune.config.loading import build_settings
from splittune.config.model import ModelSettings
from splittune.config.training import ClipNorms, TrainingSettings
from splittune.errors import ModelError
from splittune.model.adapters import initialize_adapters
from splittune.model.spec import inspect_model
from splittune.phone.data.reader import read_messages
from splittune.training import clip_norms
from splittune.training.clip_norms import measure_clip_norms
from tests.tiny_models import create_tiny_model


def test_most_updates_of_an_honest_run_are_not_clipped(pretrained_model):
    values = {"model.name": str(pretrained_model), "codec.name": "none", "samples.batch_token_count": 256}
    settings = build_settings(values | {"samples.max_phrase_repetitions": 0})
    worker = create_worker(settings, read_messages(example.TRAIN_PATH, settings.data))
    _, run = train_adapters(settings, worker, Capacity(), "steered", None, 1)
    for stream in (run.phone_stream, run.shard_stream):
        assert stream.clipped_update_count < 0.25 * len(stream.update_weights)


def test_norms_follow_the_adapters_scale_and_the_initial_adapter(tmp_path):
    """All three measurements share one cache."""
    name = str(create_tiny_model("gpt2", tmp_path))
    spec = inspect_model(ModelSettings(name=name))
    norms = measure_clip_norms(spec, TrainingSettings())
    scaled_spec = inspect_model(ModelSettings(name=name, lora_alpha=8 * spec.lora_scale * 8))
    initial_weights = 10 * initialize_adapters(spec, 0).numpy()
    for larger_norms in (
        measure_clip_norms(scaled_spec, TrainingSettings()),
        measure_clip_norms(spec, TrainingSettings(), initial_weights),
    ):
        assert larger_norms.phone > 2 * norms.phone > 0
        assert larger_norms.shard > 2 * norms.shard > 0


def test_cached_probe_serves_any_ratio_to_the_median(tmp_path, monkeypatch):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    norms = measure_clip_norms(spec, TrainingSettings())
    monkeypatch.setattr(clip_norms, "RATIO_TO_MEDIAN", 2 * clip_norms.RATIO_TO_MEDIAN)
    monkeypatch.delattr(clip_norms, "train_probe")
    assert measure_clip_norms(spec, TrainingSettings()) == ClipNorms(
        phone=2 * norms.phone, shard=2 * norms.shard
    )


def test_initial_adapter_that_is_not_finite_is_refused(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    weights = np.full(spec.full_layout.value_count, math.nan, np.float32)
    with pytest.raises(ModelError, match="not finite on sample text"):
        measure_clip_norms(spec, TrainingSettings(), weights)
