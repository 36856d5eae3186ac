import dataclasses

import numpy as np
import pytest
import torch

from splittune.config.model import ComputeSettings
from splittune.model.backend import select_backend
from splittune.model.batch import build_token_batch
from splittune.model.head import OutputHead
from splittune.model.linear import FrozenLinear
from splittune.model.loss import list_labels
from splittune.model.low_rank import factor_rows
from splittune.model.phone.head import PhoneHead
from splittune.model.phone.matrices import MatrixOptions
from splittune.model.softmax_sampling import SAMPLE_COUNT
from tests.model.test_softmax_sampling import HIDDEN_SIZE, VOCABULARY_SIZE, create_checkpoint


def draw_rows(row_count, rank, mean_scale=1.0):
    generator = np.random.default_rng(rank)
    coefficients = generator.standard_normal((row_count, rank), np.float32) / np.arange(
        1, rank + 1, dtype="f"
    )
    coefficients[:, 0] = mean_scale
    return coefficients @ generator.standard_normal((rank, HIDDEN_SIZE), np.float32)


@pytest.fixture(scope="module")
def checkpoint_and_weight(tmp_path_factory):
    return create_checkpoint(tmp_path_factory.mktemp("model"), seed=0)


@pytest.mark.parametrize(("row_count", "rank", "mean_scale"), [(1000, 30, 1), (1000, 60, 10), (128, 30, 10)])
def test_factors_reproduce_the_rows_with_few_axes(row_count, rank, mean_scale):
    rows = draw_rows(row_count, rank, mean_scale)
    coefficients, basis = factor_rows(rows)
    assert rank <= len(basis) <= rank + 2
    np.testing.assert_allclose(coefficients @ basis, rows, atol=1e-5 * abs(rows).max())


def test_wide_rows_may_have_a_higher_rank():
    generator = np.random.default_rng(0)
    coefficients, basis = (
        generator.standard_normal(shape, np.float32) for shape in ((500, 130), (130, 2048))
    )
    assert len(factor_rows(coefficients @ basis).basis) == 130


def test_other_rows_have_no_factors():
    short_row, not_finite = draw_rows(300, 10), draw_rows(300, 10)
    short_row[7] = 1e-9 * np.random.default_rng(0).standard_normal(HIDDEN_SIZE)
    not_finite[7, 7] = np.inf
    for rows in (draw_rows(300, 200), draw_rows(20, 2), 0 * short_row, short_row, not_finite):
        assert factor_rows(rows) is None


@pytest.mark.parametrize("thread_count", [1, 3])
def test_phone_head_is_exact_for_factored_rows(checkpoint_and_weight, thread_count):
    checkpoint, weight = checkpoint_and_weight
    batch = build_token_batch([np.random.default_rng(0).integers(VOCABULARY_SIZE, size=201).tolist()])
    rows = 3 * draw_rows(batch.layout.row_count, 20)
    assert factor_rows(rows)
    hidden = torch.tensor(rows, requires_grad=True)
    labels = torch.from_numpy(list_labels(batch)).long()
    expected_loss = torch.nn.functional.cross_entropy(hidden @ weight.T, labels, reduction="sum")
    expected_loss.backward()
    head = PhoneHead(checkpoint.open_tensor("embed_out.weight"), MatrixOptions(thread_count=thread_count))

    loss, gradient = head.compute_loss_gradient(rows, batch)

    assert loss == pytest.approx(expected_loss.item(), rel=1e-5)
    np.testing.assert_allclose(gradient, hidden.grad, atol=1e-4 * abs(gradient).max())


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
def test_sampled_head_estimates_the_expected_rows_of_factored_rows(
    checkpoint_and_weight, monkeypatch, precision
):
    checkpoint, weight = checkpoint_and_weight
    backend = dataclasses.replace(select_backend(ComputeSettings(precision=precision)), samples_softmax=True)
    hidden = torch.from_numpy(8 * draw_rows(200, 20))
    assert factor_rows(hidden.numpy())

    head = OutputHead(checkpoint, backend)
    row_counts, forward = [], FrozenLinear.forward

    def record_product(linear, inputs):
        outputs = forward(linear, inputs)
        row_counts.extend([min(outputs.shape)] if inputs.shape[1] == HIDDEN_SIZE else [])
        return outputs

    monkeypatch.setattr(FrozenLinear, "forward", record_product)

    rows = head.compute_expected_rows(hidden)

    assert max(row_counts) < 30, "the weight was multiplied by more than the basis"
    expected = (hidden @ weight.T).softmax(1) @ weight
    variance_bound = weight.square().sum(1).mean() / SAMPLE_COUNT
    assert (rows - expected).square().sum(1).mean() < variance_bound < 0.1 * expected.var(0).sum()
