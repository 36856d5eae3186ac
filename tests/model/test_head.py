import statistics

import pytest
import torch
from safetensors.torch import load_file, save_file

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model import head as head_module
from splittune.model.batch import build_token_batch
from splittune.model.parts import PhoneModel
from splittune.model.spec import inspect_model
from tests.model.reference import compute_relative_error, list_labels
from tests.tiny_models import create_random_samples, create_tiny_model


@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 1e-4), ("bfloat16", 0.01)])
def test_chunked_head_matches_autograd_when_logits_share_a_large_offset(
    tmp_path, monkeypatch, precision, tolerance
):
    monkeypatch.setitem(head_module._CHUNK_LOGIT_BYTES, "cpu", 2000)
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
    assert compute_relative_error(head.expect_rows(hidden) + 3, expected_rows + 3) < tolerance
    estimates = [head.estimate_loss_sum(hidden, expected_gradient, batch.layout) for _ in range(50)]
    assert statistics.mean(estimates) == pytest.approx(expected_loss.item(), rel=0.01)
