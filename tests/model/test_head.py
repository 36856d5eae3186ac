import statistics
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from safetensors.torch import load_file, save_file

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model import head as head_module
from splittune.model import weights
from splittune.model.backend import Backend, use_threads
from splittune.model.batch import build_token_batch
from splittune.model.parts import PhoneModel
from splittune.model.spec import inspect_model
from tests.model.reference import compute_relative_error, create_random_adapters, list_labels
from tests.tiny_models import create_random_samples, create_tiny_model


@pytest.fixture(autouse=True, params=[False, True], ids=["tiled", "fused"])
def select_softmax(request, monkeypatch):
    is_fused = property(lambda backend: request.param and backend.matrix_dtype is torch.float32)
    monkeypatch.setattr(Backend, "fuses_softmax", is_fused)


@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 1e-4), ("bfloat16", 0.01)])
def test_tiled_head_matches_autograd_when_logits_share_a_large_offset(
    tmp_path, monkeypatch, precision, tolerance
):
    monkeypatch.setitem(head_module._TILE_TOKEN_COUNT, "cpu", 24)
    tensors = load_file(create_tiny_model("gpt_neox", tmp_path) / "model.safetensors")
    weight = tensors["embed_out.weight"] = tensors["embed_out.weight"] - 3
    save_file(tensors, tmp_path / "offset.safetensors")
    (tmp_path / "offset.safetensors").replace(tmp_path / "model.safetensors")
    head = PhoneModel(
        inspect_model(ModelSettings(name=str(tmp_path))), ComputeSettings(precision=precision)
    ).head
    samples = create_random_samples([6, 1, 30])
    batch = build_token_batch(samples)
    hidden = torch.randn(batch.layout.row_count, 32, generator=torch.Generator().manual_seed(0)) + 1
    hidden.requires_grad_()
    token_rows = [0, *range(1, 7), 0, 7, 0, *range(8, 38)]
    logits = hidden[token_rows] @ weight.T
    expected_loss = torch.nn.functional.cross_entropy(logits, list_labels(samples), reduction="sum")
    (expected_gradient,) = torch.autograd.grad(expected_loss, hidden)
    hidden = hidden.detach()

    loss, gradient = head.compute_loss_gradient(hidden, batch)

    assert loss == pytest.approx(expected_loss.item(), rel=tolerance)
    assert compute_relative_error(gradient, expected_gradient) < tolerance
    expected_rows = (hidden @ weight.T).softmax(1) @ weight
    assert compute_relative_error(head.compute_expected_rows(hidden) + 3, expected_rows + 3) < tolerance
    estimates = [head.estimate_loss_sum(hidden, expected_gradient, batch.layout) for _ in range(50)]
    assert statistics.mean(estimates) == pytest.approx(expected_loss.item(), rel=0.01)
    entropies = head.compute_prediction(hidden).entropies
    estimate = head.estimate_loss_sum(hidden, expected_gradient, batch.layout, entropies)
    assert estimate == pytest.approx(expected_loss.item(), rel=tolerance)


@pytest.mark.parametrize("hidden_scale", [1, 100])
@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
@pytest.mark.parametrize("stored_dtype", [torch.float32, torch.float16, torch.bfloat16])
def test_sectioned_lookups_give_identical_results(
    tmp_path, monkeypatch, stored_dtype, precision, hidden_scale
):
    monkeypatch.setitem(head_module._TILE_TOKEN_COUNT, "cpu", 64)
    path = create_tiny_model("llama", tmp_path) / "model.safetensors"
    save_file({name: tensor.to(stored_dtype, copy=True) for name, tensor in load_file(path).items()}, path)
    spec = inspect_model(ModelSettings(name=str(tmp_path)))
    compute = ComputeSettings(precision=precision)
    batch = build_token_batch(create_random_samples([6, 1, 30]))
    adapters = create_random_adapters(spec)

    def compute_results(phone):
        hidden = hidden_scale * phone.compute_output(batch, adapters[: spec.phone_layout.value_count])
        return hidden, phone.head.compute_loss_gradient(hidden, batch), phone.head.compute_logits(hidden)

    expected = compute_results(PhoneModel(spec, compute))
    monkeypatch.setattr(weights, "_MAX_MAPPED_BYTES", 1000)
    sectioned_phone = PhoneModel(spec, compute)
    torch.testing.assert_close(compute_results(sectioned_phone), expected, rtol=0, atol=0)


@pytest.mark.parametrize("largest_logit", [10, 85, 300])
def test_expected_rows_are_exact_for_any_logit_range_and_thread_count(tmp_path, monkeypatch, largest_logit):
    monkeypatch.setitem(head_module._TILE_TOKEN_COUNT, "cpu", 24)
    weight = load_file(create_tiny_model("gpt_neox", tmp_path) / "model.safetensors")["embed_out.weight"]
    spec = inspect_model(ModelSettings(name=str(tmp_path)))
    head = PhoneModel(spec, ComputeSettings(precision="float32")).head
    hidden = torch.randn(20, 32, generator=torch.Generator().manual_seed(0))
    hidden[:10] *= largest_logit / (hidden[:10] @ (weight - weight.mean(0)).T).max()

    with use_threads(1):
        expected_rows = head.compute_expected_rows(hidden)
    # A thread of its own keeps the thread pools out of the processes that other tests fork.
    with ThreadPoolExecutor(1) as executor:
        parallel_rows = executor.submit(use_threads(3)(head.compute_expected_rows), hidden).result()

    assert compute_relative_error(expected_rows, (hidden @ weight.T).softmax(1) @ weight) < 1e-4
    assert compute_relative_error(parallel_rows, expected_rows) < 1e-6
