"""The NumPy model against the torch one. test_parts.py compares both with PEFT, for every family."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from safetensors.torch import load_file, save_file
from torch.nn import functional

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.errors import ModelError
from splittune.model.batch import build_token_batch
from splittune.model.parts import PhoneModel
from splittune.model.phone import kernels, matrices, model
from splittune.model.spec import inspect_model
from tests.model.reference import (
    adapt_to_tensors,
    compute_relative_error,
    create_random_adapters,
    load_numpy_model,
)
from tests.tiny_models import FAMILIES, create_random_samples, create_tiny_model

FLOAT32 = ComputeSettings(precision="float32")
BATCH = build_token_batch(create_random_samples([6, 1, 30, 17, 40]), omitted_label_indices=(1, 3))


def create_spec(family, directory, **settings):
    return inspect_model(ModelSettings(name=str(create_tiny_model(family, directory)), **settings))


def compute_step(phone, hidden_scale=1):
    adapters = create_random_adapters(phone.spec)[: phone.spec.phone_layout.value_count]
    phone_pass = phone.forward(BATCH, adapters)
    adapters.zero_()
    loss, head_gradient = phone.head.compute_loss_gradient(hidden_scale * phone_pass.output, BATCH)
    return phone_pass.output, torch.tensor(loss), head_gradient, phone_pass.backward(head_gradient)


def compute_largest_error(spec, hidden_scale=1, **options):
    actual = compute_step(adapt_to_tensors(load_numpy_model(spec, **options)), hidden_scale)
    return max(map(compute_relative_error, actual, compute_step(PhoneModel(spec, FLOAT32), hidden_scale)))


@pytest.mark.parametrize("options", [{}, {"retains_tiles": True}, {"thread_count": 3}])
@pytest.mark.parametrize("settings", [{}, {"cut_block": 1}, {"cut_block": 3, "lora_targets": "all-linear"}])
@pytest.mark.parametrize("family", [*FAMILIES, "gemma3_text", "olmo2"])
def test_tiles_parts_and_threads_do_not_change_the_result(tmp_path, monkeypatch, family, settings, options):
    monkeypatch.setattr(matrices, "_MAX_TILE_ROW_COUNT", 24)
    monkeypatch.setattr(model, "_MAX_STATE_BYTES", 0)
    monkeypatch.setattr(model, "_MAX_FORWARD_PART_VALUE_COUNT", 10_000)
    monkeypatch.setattr(model, "_MAX_BACKWARD_PART_VALUE_COUNT", 5_000)
    spec = create_spec(family, tmp_path, **settings)
    assert compute_largest_error(spec, **options) < 1e-5
    assert compute_largest_error(spec, hidden_scale=100, **options) < 1e-3


def test_sliding_window_equals_that_of_the_torch_model(tmp_path):
    create_tiny_model("gemma3_text", tmp_path, sliding_window=5)
    assert compute_largest_error(inspect_model(ModelSettings(name=str(tmp_path)))) < 1e-5


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.float64])
@pytest.mark.parametrize("family", ["gpt2", "llama"])
def test_every_stored_type_is_read(tmp_path, family, dtype):
    path = create_tiny_model(family, tmp_path) / "model.safetensors"
    save_file({name: tensor.to(dtype) for name, tensor in load_file(path).items()}, path)
    assert compute_largest_error(inspect_model(ModelSettings(name=str(tmp_path)))) < 1e-5


@pytest.mark.parametrize("size", [0, 5, 100, -1])
def test_truncated_weight_file_is_refused_by_name(tmp_path, size):
    spec = create_spec("gpt2", tmp_path)
    path = tmp_path / "model.safetensors"
    path.write_bytes(path.read_bytes()[:size])
    with pytest.raises(ModelError, match=r"model\.safetensors"):
        load_numpy_model(spec)


@pytest.mark.parametrize("max_state_bytes", [0, 1 << 30])
def test_threads_share_a_model(tmp_path, monkeypatch, max_state_bytes):
    monkeypatch.setattr(model, "_MAX_STATE_BYTES", max_state_bytes)
    phone = adapt_to_tensors(load_numpy_model(create_spec("gpt_neox", tmp_path)))
    with ThreadPoolExecutor(4) as executor:
        torch.testing.assert_close(list(executor.map(compute_step, [phone] * 16)), [compute_step(phone)] * 16)


@pytest.mark.parametrize("name", kernels.ACTIVATION_NAMES)
def test_activation_and_its_derivative_are_exact_to_float32(name):
    values = np.r_[np.linspace(-30, 30, 20001), -1e4, 1e4, np.nan].astype(np.float32)
    inputs = torch.from_numpy(values).double().requires_grad_()
    approximation = "tanh" if name == "gelu_tanh" else "none"
    expected = (
        functional.silu(inputs) if name == "silu" else functional.gelu(inputs, approximate=approximation)
    )
    (derivatives,) = torch.autograd.grad(expected.sum(), inputs)
    kind, gradient = kernels.ACTIVATION_NAMES.index(name), np.ones_like(values)
    kernels.apply_activation(kind, values, gradient)
    kernels.apply_activation(kind, values, None)
    np.testing.assert_allclose([values, gradient], [expected.detach(), derivatives], rtol=1e-6, atol=1e-6)
