import json
import subprocess
import sys
from pathlib import Path

import pytest
import torch

import splittune
from splittune.audit.privacy import StepObserver, measure_token_recovery, split_batches
from splittune.codec.uncompressed import HalfPrecisionAdapterCodec, UncompressedCodec
from splittune.config.data import SampleSettings
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.errors import DataError
from splittune.model.batch import build_token_batch
from splittune.model.spec import inspect_model
from tests.tiny_models import FAMILIES, create_random_samples, create_tiny_model


def create_observer(family, directory, observer_class=StepObserver):
    model_directory = create_tiny_model(family, directory, hidden_size=64)
    spec = inspect_model(ModelSettings(name=str(model_directory), cut_block=1))
    codec = UncompressedCodec(spec.hidden_size, HalfPrecisionAdapterCodec(spec.phone_layout.value_count))
    return observer_class(spec, codec, ComputeSettings(precision="float32"), seed=0)


def measure_random_text(observer):
    fit_batches = [build_token_batch(create_random_samples([8] * 60, seed)) for seed in range(4)]
    test_batches = [build_token_batch(create_random_samples([4] * 2, seed)) for seed in range(4, 24)]
    return measure_token_recovery(observer, fit_batches, test_batches)


@pytest.mark.parametrize("family", FAMILIES)
def test_probes_recover_tokens_far_above_the_control(tmp_path, family):
    activation, head_gradient, adapter_gradient = measure_random_text(create_observer(family, tmp_path))
    assert head_gradient.token_share == head_gradient.sample_share == 1
    assert activation.token_share > 0.5
    assert adapter_gradient.token_share > 0.25
    assert max(result.control_share for result in (activation, head_gradient, adapter_gradient)) < 0.2


def test_probes_recover_nothing_from_tensors_that_do_not_depend_on_the_text(tmp_path):
    class NoiseObserver(StepObserver):
        def observe_step(self, batch):
            uplink = super().observe_step(batch)
            for tensor in (uplink.cut_activation, uplink.label_rows, uplink.adapter_gradient):
                tensor.normal_(std=0.01)
            return uplink

    torch.manual_seed(0)
    for result in measure_random_text(create_observer("llama", tmp_path, NoiseObserver)):
        assert result.token_share == pytest.approx(result.control_share, abs=0.06)


def test_fit_and_test_batches_are_disjoint_and_need_enough_text(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    messages = {str(index): [f"message {index}"] for index in range(40)}
    fit_batches, test_batches = split_batches(messages, spec, SampleSettings(batch_token_count=64), seed=0)
    samples = [
        tuple(batch.input_ids[batch.layout.get_sample_rows(index)].tolist())
        for batch in fit_batches + test_batches
        for index in range(batch.layout.sample_count)
    ]
    assert len(samples) == len(set(samples)) == 40
    with pytest.raises(DataError, match="at least 4"):
        split_batches(messages, spec, SampleSettings(), seed=0)


def test_command_reports_each_uplink_tensor_of_the_bundled_example(tmp_path):
    options = ["--model", create_tiny_model("gpt2", tmp_path), "--codec", "svd", "--json"]
    command = [sys.executable, "-m", "splittune", "audit-privacy", *options]
    results = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert [result["tensor"] for result in results] == ["cut activation", "head gradient", "adapter gradient"]
    assert results[1]["token_share"] > 0.95


def test_only_the_command_imports_the_probe():
    package = Path(splittune.__file__).parent
    importers = {path.name for path in package.rglob("*.py") if "audit.privacy" in path.read_text()}
    assert importers == {"privacy.py", "audit_privacy.py"}


def test_privacy_audit_supports_the_mlp_output_as_lora_target(tmp_path):
    name = str(create_tiny_model("llama", tmp_path))
    spec = inspect_model(ModelSettings(name=name, cut_block=1, lora_targets="down_proj"))
    codec = UncompressedCodec(spec.hidden_size, HalfPrecisionAdapterCodec(spec.phone_layout.value_count))
    assert measure_random_text(StepObserver(spec, codec, ComputeSettings(precision="float32"), seed=0))
