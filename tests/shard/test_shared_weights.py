import torch

from splittune.codec.weights import builder, calibration_text
from splittune.codec.weights.shard_model import ShardModelLoader, load_shard_model
from splittune.config.loading import build_settings
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model.batch import BatchLayout
from splittune.model.spec import inspect_model
from splittune.run.initialization import initialize_run
from tests.tiny_models import create_tiny_model

FLOAT32 = ComputeSettings(precision="float32")
LAYOUT = BatchLayout((5, 3))


def create_run(directory, model_directory, *, quantize):
    values = {"model.name": str(model_directory), "codec.name": "none", "package.quantize": quantize}
    settings = build_settings(values)
    return initialize_run(
        directory, settings.get_run_settings(), settings.store, shard_urls=["https://localhost:1"]
    )


def compute_results(model, phone_head):
    generator = torch.Generator().manual_seed(0)
    rows, gradient = torch.randn(2, LAYOUT.row_count, model.spec.hidden_size, generator=generator)
    adapters = 0.05 * torch.randn(model.spec.shard_layout.value_count, generator=generator)
    shard_pass = model.forward(rows, LAYOUT, adapters)
    heads = [head.compute_expected_rows(rows) for head in (model.head, phone_head)]
    return shard_pass.output, *shard_pass.backward(gradient), *heads


def test_models_on_shared_weights_equal_those_that_are_loaded_alone(tmp_path, monkeypatch):
    monkeypatch.setattr(builder, "MIN_COMPRESSED_VALUE_COUNT", 0)
    groups = calibration_text.read_message_groups()[::24]
    monkeypatch.setattr(builder, "read_message_groups", lambda codes: groups)
    model_directory = create_tiny_model("gpt_neox", tmp_path / "model")
    quantized, exact = (
        create_run(tmp_path / str(flag), model_directory, quantize=flag) for flag in (True, False)
    )
    variants = [
        (quantized, {}),
        (quantized, {"lora_rank": 2, "lora_targets": "all-linear"}),
        (exact, {"lora_alpha": 1.0}),
    ]
    arguments = [
        (inspect_model(ModelSettings(name=str(model_directory), **values)), run.bundle.files, run.repair_path)
        for run, values in variants
    ]
    loader = ShardModelLoader(FLOAT32)
    shared = [loader.load_model(*item) for item in arguments]
    for (spec, *package), models in zip(arguments, shared, strict=True):
        expected = compute_results(*load_shard_model(spec, FLOAT32, *package))
        torch.testing.assert_close(compute_results(*models), expected, rtol=0, atol=0)
    assert [phone_head is shared[0][1] for _, phone_head in shared] == [True, True, False]
