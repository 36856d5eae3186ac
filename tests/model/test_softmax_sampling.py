from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
import torch
from safetensors.torch import load_file

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model.backend import select_backend, use_threads
from splittune.model.checkpoint import Checkpoint
from splittune.model.head import OutputHead
from splittune.model.softmax_sampling import SAMPLE_COUNT
from splittune.model.spec import inspect_model
from tests.model.reference import compute_relative_error
from tests.tiny_models import create_tiny_model

HIDDEN_SIZE = 576
VOCABULARY_SIZE = 7501
"""Three tiles, of which the last ends inside a vector."""


def create_checkpoint(directory, seed):
    with mock.patch("tests.tiny_models.VOCABULARY_SIZE", VOCABULARY_SIZE):
        create_tiny_model("gpt_neox", directory, hidden_size=HIDDEN_SIZE, block_count=3, seed=seed)
    checkpoint = Checkpoint(directory, inspect_model(ModelSettings(name=str(directory))).architecture)
    return checkpoint, load_file(directory / "model.safetensors")["embed_out.weight"]


@pytest.fixture(scope="module")
def checkpoint_and_weight(tmp_path_factory):
    return create_checkpoint(tmp_path_factory.mktemp("model"), seed=0)


def create_head(checkpoint, precision="int8"):
    return OutputHead(checkpoint, select_backend(ComputeSettings(precision=precision)))


def draw_hidden(row_count, scale=3.0, seed=0):
    return scale * torch.randn(row_count, HIDDEN_SIZE, generator=torch.Generator().manual_seed(seed))


def test_variance_is_below_the_labels_variance_over_the_sample_count(checkpoint_and_weight):
    checkpoint, weight = checkpoint_and_weight
    hidden = draw_hidden(100)
    log_probabilities = (hidden @ weight.T).log_softmax(1)

    prediction = create_head(checkpoint).compute_prediction(hidden)

    squared_errors = (prediction.expected_rows - log_probabilities.exp() @ weight).square().sum(1)
    variance_bound = weight.square().sum(1).mean() / SAMPLE_COUNT
    assert 0.1 * variance_bound < squared_errors[1:].mean() < variance_bound
    assert squared_errors[0] < variance_bound / 50
    entropies = -(log_probabilities.exp() * log_probabilities).sum(1)
    assert prediction.entropies.mean().item() == pytest.approx(entropies.mean().item(), rel=0.01)


def test_errors_of_the_same_row_in_different_steps_average_out(checkpoint_and_weight):
    checkpoint, weight = checkpoint_and_weight
    head = create_head(checkpoint)
    hidden = draw_hidden(8)
    expected_rows = (hidden[1:] @ weight.T).softmax(1) @ weight

    steps = (torch.cat([hidden, draw_hidden(1, seed=seed)]) for seed in range(200))
    estimates = torch.stack([head.compute_expected_rows(step)[1:-1] for step in steps])

    single_error = compute_relative_error(estimates[0], expected_rows)
    assert compute_relative_error(estimates.mean(0), expected_rows) < single_error / 8


@pytest.mark.parametrize("is_factored", [False, True])
def test_errors_of_equal_rows_in_one_step_average_out(checkpoint_and_weight, monkeypatch, is_factored):
    checkpoint, weight = checkpoint_and_weight
    if not is_factored:
        monkeypatch.setattr("splittune.model.head.factor_rows", lambda rows: None)
    # A large value, as GPT-2's hidden states have, would make the int8 step of its row coarse.
    distinct_rows = draw_hidden(2, scale=1).index_put_((torch.arange(2),) * 2, torch.tensor(150.0))
    hidden = distinct_rows.bfloat16().float().repeat_interleave(300, dim=0)

    rows = create_head(checkpoint).compute_expected_rows(hidden)

    expected_rows = create_head(checkpoint, "auto").compute_expected_rows(hidden)
    if is_factored:
        # Only the weight is rounded. The dense head also rounds its logits.
        dtype = select_backend(ComputeSettings()).matrix_dtype
        centered = (weight - weight.mean(0)).to(dtype).float()
        expected_rows = (hidden @ centered.T).softmax(1) @ centered + weight.mean(0)
    assert compute_relative_error(rows.mean(0), expected_rows.mean(0)) < 0.006


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
def test_explicit_floating_point_precision_does_not_sample(checkpoint_and_weight, precision):
    checkpoint, weight = checkpoint_and_weight
    hidden = draw_hidden(40)

    rows = create_head(checkpoint, precision).compute_expected_rows(hidden)

    assert compute_relative_error(rows, (hidden @ weight.T).softmax(1) @ weight) < 0.03


@pytest.mark.parametrize("token_id", [0, 3072, VOCABULARY_SIZE - 1])
def test_certain_prediction_with_a_huge_logit_gives_its_row(checkpoint_and_weight, token_id):
    checkpoint, weight = checkpoint_and_weight

    rows = create_head(checkpoint).compute_expected_rows(1000 * weight[[token_id] * 2])

    assert compute_relative_error(rows, weight[[token_id] * 2]) < 0.005


@pytest.mark.parametrize("value", [torch.nan, torch.inf])
def test_non_finite_row_gives_a_non_finite_result(checkpoint_and_weight, value):
    hidden = draw_hidden(4)
    hidden[2, 0] = value

    rows = create_head(checkpoint_and_weight[0]).compute_expected_rows(hidden)

    assert rows.isfinite().all(1).tolist() == [True, True, False, True]


def test_selection_does_not_depend_on_the_thread_count(checkpoint_and_weight):
    head = create_head(checkpoint_and_weight[0])
    hidden = draw_hidden(40)

    with ThreadPoolExecutor(1) as executor:
        parallel_rows = executor.submit(use_threads(3)(head.compute_expected_rows), hidden).result()

    assert compute_relative_error(parallel_rows, head.compute_expected_rows(hidden)) < 0.01


def test_replaced_logit_weights_select_rows_of_the_original_head(checkpoint_and_weight, tmp_path):
    checkpoint, weight = checkpoint_and_weight
    logit_checkpoint, logit_weight = create_checkpoint(tmp_path, seed=1)
    original_head = create_head(checkpoint)
    hidden = draw_hidden(100, scale=6)

    head = original_head.replace_logit_weights(logit_checkpoint)

    for tested_head, tested_weight in ((head, logit_weight), (original_head, weight)):
        logits = hidden @ tested_weight.T
        rows = tested_head.compute_expected_rows(hidden)
        assert compute_relative_error(rows, logits.softmax(1) @ weight) < 0.1
        logit_errors = tested_head.compute_logits(hidden) - logits
        assert logit_errors.std(1).mean() < 0.005 * logits.std()
