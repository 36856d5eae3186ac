import dataclasses
import gc
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from safetensors.torch import load_file, save_file

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.errors import ConfigurationError, ModelError
from splittune.model import parts
from splittune.model.backend import select_backend
from splittune.model.batch import build_token_batch
from splittune.model.export import export_adapter
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import inspect_model
from tests.model.reference import (
    adapt_to_tensors,
    compute_relative_error,
    compute_stock_gradient,
    create_random_adapters,
    load_numpy_model,
    load_stock_model,
    run_split_step,
)
from tests.tiny_models import FAMILIES, LLAMA_VARIANTS, create_random_samples, create_tiny_model

FLOAT32 = ComputeSettings(precision="float32")
ROW_COUNTS = [(3, 1, 17, 9, 2, 40, 5, 1, 22), (127, 127), (1,), (30, 29, 20)]
WIDE_HIDDEN_SIZE = 144
"""Wide enough for attention to run in bfloat16."""
VARIANTS = [
    *((family, {}) for family in FAMILIES + LLAMA_VARIANTS),
    *((family, {"hidden_size": WIDE_HIDDEN_SIZE}) for family in FAMILIES + LLAMA_VARIANTS),
    ("gpt2", {"tie_word_embeddings": False, "activation_function": "gelu"}),
    ("gpt_neox", {"use_parallel_residual": False, "rotary_pct": 1.0, "rotary_emb_base": 50}),
    (
        "gpt_neox",
        {"rope_parameters": {"rope_type": "default", "rope_theta": 30, "partial_rotary_factor": 0.25}},
    ),
    ("llama", {"tie_word_embeddings": False, "head_dim": 12, "rope_theta": 70, "num_key_value_heads": 4}),
    ("gemma3_text", {"rope_scaling": {"rope_type": "linear", "factor": 8.0}, "rope_local_base_freq": 30}),
    (
        "gemma3_text",
        {
            "layer_types": ["full_attention", "sliding_attention", "sliding_attention", "full_attention"],
            "rope_parameters": {
                "full_attention": {"rope_theta": 900},
                "sliding_attention": {"rope_theta": 20},
            },
            "sliding_window": 128,
            "num_key_value_heads": 1,
        },
    ),
    ("mistral", {"sliding_window": 128, "head_dim": 12}),
    *((family, {"sliding_window": 5}) for family in ("mistral", "gemma3_text", "qwen2", "smollm3")),
    *(
        (family, {"sliding_window": 5, "use_sliding_window": True, "max_window_layers": 1})
        for family in ("qwen2", "qwen3", "smollm3")
    ),
    ("smollm3", {"sliding_window": 5, "layer_types": ["sliding_attention", "full_attention"] * 2}),
    ("smollm3", {"no_rope_layers": [0, 1, 0, 1]}),
    *((family, {"lora_targets": "all-linear"}) for family in FAMILIES + LLAMA_VARIANTS),
    ("gpt2", {"lora_targets": "mlp.c_proj"}),
    ("qwen3", {"lora_targets": ("up_proj", "k_proj"), "hidden_size": WIDE_HIDDEN_SIZE}),
]


@pytest.fixture(autouse=True)
def fill_uninitialized_tensors_with_nan():
    torch.use_deterministic_algorithms(True)
    yield
    torch.use_deterministic_algorithms(False)


def build_parts(family, directory, compute=FLOAT32, lora_targets="default", **config_overrides):
    model_directory = create_tiny_model(family, directory / "model", **config_overrides)
    spec = inspect_model(ModelSettings(name=str(model_directory), lora_targets=lora_targets))
    return PhoneModel(spec, compute), ShardModel(spec, compute), create_random_adapters(spec)


@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 1e-4), ("bfloat16", 0.04)])
@pytest.mark.parametrize(("family", "config_overrides"), VARIANTS)
def test_split_step_matches_unsplit_peft(tmp_path, family, config_overrides, precision, tolerance):
    phone, shard, weights = build_parts(
        family, tmp_path, ComputeSettings(precision=precision), **config_overrides
    )
    layout = phone.spec.full_layout
    export_adapter(phone.spec, weights, tmp_path / "adapter")
    stock_model = load_stock_model(phone.spec.directory, tmp_path / "adapter")
    phones = [phone, adapt_to_tensors(load_numpy_model(phone.spec))] if precision == "float32" else [phone]
    for samples in map(create_random_samples, ROW_COUNTS):
        expected_loss, expected_gradient = compute_stock_gradient(stock_model, samples)
        for loss, gradient in (run_split_step(model, shard, weights, samples) for model in phones):
            assert loss == pytest.approx(expected_loss, rel=tolerance / 10)
            assert compute_relative_error(gradient, expected_gradient) < tolerance
            if precision == "float32":
                matrices = map(layout.split_matrices, (gradient, expected_gradient))
                assert max(map(compute_relative_error, *matrices)) < tolerance


@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 1e-5), ("bfloat16", 0.04)])
@pytest.mark.parametrize(
    "changes", [{"packs_weights": False}, {"packs_weights": False, "uses_onednn": False}]
)
def test_matrix_back_ends_agree(tmp_path, monkeypatch, changes, precision, tolerance):
    compute = ComputeSettings(precision=precision)
    samples = create_random_samples(ROW_COUNTS[0])
    _, expected = run_split_step(*build_parts("gpt2", tmp_path / "default", compute), samples)
    backend = dataclasses.replace(select_backend(compute), **changes)
    monkeypatch.setattr(parts, "select_backend", lambda *_, **__: backend)
    _, gradient = run_split_step(*build_parts("gpt2", tmp_path / "changed", compute), samples)
    assert compute_relative_error(gradient, expected) < tolerance


@pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")
@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 1e-4), ("bfloat16", 0.04)])
@pytest.mark.parametrize("family", [*FAMILIES, "gemma3_text", "olmo2"])
def test_cuda_matches_the_cpu(tmp_path, family, precision, tolerance):
    torch.use_deterministic_algorithms(False)
    phone, shard, weights = build_parts(family, tmp_path, hidden_size=WIDE_HIDDEN_SIZE)
    compute = ComputeSettings(device="cuda", precision=precision)
    cuda_phone = PhoneModel(phone.spec, compute)
    cuda_shard = ShardModel(phone.spec, compute)
    for samples in map(create_random_samples, ROW_COUNTS):
        expected_loss, expected_gradient = run_split_step(phone, shard, weights, samples)
        loss, gradient = run_split_step(cuda_phone, cuda_shard, weights, samples)
        assert loss == pytest.approx(expected_loss, rel=tolerance / 10)
        assert compute_relative_error(gradient, expected_gradient) < tolerance


@pytest.mark.parametrize("is_norm_bias", [False, True])
def test_large_key_bias_keeps_bfloat16_accurate(tmp_path, is_norm_bias):
    path = create_tiny_model("gpt2", tmp_path / "model", hidden_size=WIDE_HIDDEN_SIZE) / "model.safetensors"
    tensors = {name: tensor.clone() for name, tensor in load_file(path).items()}
    for index in range(4):
        prefix, keys = f"transformer.h.{index}", slice(WIDE_HIDDEN_SIZE, 2 * WIDE_HIDDEN_SIZE)
        if is_norm_bias:
            tensors[f"{prefix}.ln_1.weight"][0] = 0
            tensors[f"{prefix}.ln_1.bias"][0] = 1
            tensors[f"{prefix}.attn.c_attn.weight"][0, keys] = 60
        else:
            tensors[f"{prefix}.attn.c_attn.bias"][keys] = 60
    save_file(tensors, path)
    spec = inspect_model(ModelSettings(name=str(path.parent)))
    gradients = []
    for compute in (ComputeSettings(precision="bfloat16"), FLOAT32):
        models = PhoneModel(spec, compute), ShardModel(spec, compute)
        samples = create_random_samples(ROW_COUNTS[0])
        gradients.append(run_split_step(*models, create_random_adapters(spec), samples)[1])
    assert compute_relative_error(*gradients) < 0.02


def measure_live_tensor_bytes():
    tensors = [item for item in gc.get_objects() if type(item) is torch.Tensor and not item.is_mkldnn]
    return sum(
        {(storage := tensor.untyped_storage()).data_ptr(): storage.nbytes() for tensor in tensors}.values()
    )


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
@pytest.mark.parametrize("family", [*FAMILIES, "gemma3_text", "olmo2"])
def test_pass_holds_at_most_its_estimate(tmp_path, family, precision):
    compute = ComputeSettings(precision=precision)
    phone, shard, weights = build_parts(family, tmp_path, compute, hidden_size=WIDE_HIDDEN_SIZE)
    phone_adapters, adapters = weights.tensor_split([shard.spec.phone_layout.value_count])
    for row_counts in [(127,) * 8, (3, 11, 40, 9, 8) * 14]:
        batch = build_token_batch(create_random_samples(row_counts))
        layout = batch.layout
        cut_activation = torch.ones(layout.row_count, WIDE_HIDDEN_SIZE)
        gc.collect()
        initial_bytes = measure_live_tensor_bytes()
        shard_pass = shard.forward(cut_activation, layout, adapters)
        assert 0.7 < (measure_live_tensor_bytes() - initial_bytes) / shard.estimate_pass_bytes(layout) <= 1
        del shard_pass
        phone_pass = phone.forward(batch, phone_adapters)
        assert 0.7 < (measure_live_tensor_bytes() - initial_bytes) / phone.estimate_pass_bytes(layout) <= 1
        del phone_pass


@pytest.mark.parametrize("family", [*FAMILIES, "gemma3_text", "olmo2"])
def test_concurrent_steps_match_sequential_steps(tmp_path, family):
    phone, shard, weights = build_parts(family, tmp_path, ComputeSettings())
    batches = [create_random_samples(row_counts) for row_counts in ROW_COUNTS * 4]
    expected = [run_split_step(phone, shard, weights, samples) for samples in batches]
    with ThreadPoolExecutor(4) as executor:
        actual = list(executor.map(lambda samples: run_split_step(phone, shard, weights, samples), batches))
    torch.testing.assert_close(actual, expected)


def test_backward_on_another_thread_uses_the_adapters_of_forward(tmp_path):
    phone, _, weights = build_parts("gpt_neox", tmp_path)
    adapters = weights[: phone.spec.phone_layout.value_count]
    batch = build_token_batch(create_random_samples(ROW_COUNTS[0]))
    first_pass = phone.forward(batch, adapters)
    second_pass = phone.forward(batch, adapters)
    cut_gradient = first_pass.output.clone()
    expected = first_pass.backward(cut_gradient)
    adapters.zero_()
    with ThreadPoolExecutor(1) as executor:
        torch.testing.assert_close(executor.submit(second_pass.backward, cut_gradient).result(), expected)


def test_sample_longer_than_the_context_is_refused(tmp_path):
    phone, shard, weights = build_parts("gpt2", tmp_path)
    with pytest.raises(ModelError, match="257 input tokens"):
        run_split_step(phone, shard, weights, create_random_samples([256]))


def test_missing_cuda_device_is_refused(tmp_path):
    with pytest.raises(ConfigurationError, match="cuda:99"):
        build_parts("gpt2", tmp_path, ComputeSettings(device="cuda:99"))


FORK_SCRIPT = """
import os, signal, sys, torch
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model.adapters import initialize_adapters
from splittune.model.batch import build_token_batch
from splittune.model.parts import PhoneModel
from splittune.model.spec import inspect_model

spec = inspect_model(ModelSettings(name=sys.argv[1]))
phone = PhoneModel(spec, ComputeSettings())
adapters = initialize_adapters(spec, 0)[: spec.phone_layout.value_count]
assert not {"transformers", "peft", "huggingface_hub"} & sys.modules.keys()
if os.fork() == 0:
    signal.alarm(120)
    assert phone.forward(build_token_batch([list(range(200))] * 4), adapters).output.isfinite().all()
    os._exit(0)
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


@pytest.mark.parametrize("hidden_size", [128, 256])
def test_child_forked_after_loading_can_use_several_threads(tmp_path, hidden_size):
    directory = create_tiny_model("gpt2", tmp_path, hidden_size=hidden_size)
    environment = os.environ | {"OMP_NUM_THREADS": "2"}
    assert subprocess.run([sys.executable, "-c", FORK_SCRIPT, directory], env=environment).returncode == 0
