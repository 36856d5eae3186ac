import functools
from unittest import mock

import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.codec.weights.repair import fit_repair
from splittune.codec.weights.shard_model import create_shard_model
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model import head
from splittune.model.batch import BatchLayout, PackedLayout
from splittune.model.spec import inspect_model
from tests.model.reference import compute_relative_error
from tests.tiny_models import create_tiny_model

CASES = [
    # Family, hidden size, precision, LoRA targets, and the tolerance against a step's own pass.
    ("gpt2", 32, "float32", "default", 1e-4),
    ("llama", 32, "float32", "all-linear", 1e-4),
    ("qwen3", 32, "float32", "default", 1e-4),
    ("gpt_neox", 256, "bfloat16", "all-linear", 0.03),
    ("gpt_neox", 768, "int8", "default", 0.1),
]
EXTREME_VALUES = [float("nan"), float("inf"), -float("inf"), 3e38, -1e20, 1e6, 1e-42, 0.0]
step_layouts = st.lists(st.integers(1, 40), min_size=1, max_size=4).map(
    lambda counts: BatchLayout(tuple(counts))
)
packed_layouts = st.lists(step_layouts, min_size=2, max_size=5).map(lambda steps: PackedLayout(tuple(steps)))


@pytest.fixture(scope="module", params=CASES, ids=lambda case: f"{case[0]}-{case[2]}")
def case(request, tmp_path_factory):
    family, hidden_size, precision, targets, tolerance = request.param
    # The head then has two tiles, both large enough for int8.
    with mock.patch("tests.tiny_models.VOCABULARY_SIZE", 4000):
        directory = create_tiny_model(family, tmp_path_factory.mktemp("model"), hidden_size=hidden_size)
    spec = inspect_model(ModelSettings(name=str(directory), cut_block=2, lora_targets=targets))
    torch.manual_seed(0)
    activation = torch.randn(200, hidden_size)
    repair = fit_repair([activation + 0.1 * torch.randn_like(activation)], [activation])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(head, "_MIN_SAMPLED_SIZE", 0)
        model = create_shard_model(spec, ComputeSettings(precision=precision), repair)
    return (
        functools.partial(run_pass, model, 0.02 * torch.randn(spec.shard_layout.value_count)),
        spec,
        tolerance,
    )


def run_pass(model, adapters, layout, activation, label_term, needs_cut_gradient=True):
    """Return each step's final hidden state, cancelled rows, cut gradient and adapter gradient."""
    forward_pass = model.forward(activation, layout, adapters, needs_cut_gradient)
    prediction = model.head.compute_prediction(forward_pass.output, layout.step_rows)
    cancelled_rows = model.head.compute_expected_rows(activation, layout.step_rows)
    cut_gradient, adapter_gradients = forward_pass.backward(prediction.expected_rows + label_term)
    return [
        (forward_pass.output[rows], cancelled_rows[rows], cut_gradient[rows], gradient)
        for rows, gradient in zip(layout.step_rows, adapter_gradients.chunk(len(layout.steps)), strict=True)
    ]


def create_inputs(layout, spec):
    return torch.randn(2, layout.row_count, spec.hidden_size, generator=torch.Generator().manual_seed(0))


@settings(max_examples=12)
@given(layout=packed_layouts)
def test_each_step_gets_the_results_of_its_own_pass(case, layout):
    run_steps, spec, tolerance = case
    inputs = create_inputs(layout, spec)

    results = run_steps(layout, *inputs)

    for step, rows, actual in zip(layout.steps, layout.step_rows, results, strict=True):
        [expected] = run_steps(PackedLayout((step,)), *inputs[:, rows])
        assert max(map(compute_relative_error, actual, expected)) < tolerance


@settings(max_examples=30)
@given(layout=packed_layouts, data=st.data())
def test_no_values_of_one_step_change_a_bit_of_another(case, layout, data):
    run_steps, spec, _ = case
    inputs = create_inputs(layout, spec)
    expected = run_steps(layout, *inputs)
    step_index = data.draw(st.integers(0, len(layout.steps) - 1))
    tensors = data.draw(st.sampled_from([0, 1, slice(None)]))
    rows = data.draw(st.sampled_from([0, -1, slice(None)]))
    columns = data.draw(st.sampled_from([3, slice(None)]))
    inputs[:, layout.step_rows[step_index]][tensors, rows, columns] *= data.draw(
        st.sampled_from(EXTREME_VALUES)
    )

    actual = run_steps(layout, *inputs)

    del actual[step_index], expected[step_index]
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def test_adapter_gradients_do_not_need_the_cut_gradient(case):
    run_steps, spec, _ = case
    layout = PackedLayout((BatchLayout((30, 4)), BatchLayout((50,))))
    inputs = create_inputs(layout, spec)

    for actual, expected in zip(run_steps(layout, *inputs, False), run_steps(layout, *inputs), strict=True):
        assert not len(actual[2])
        assert torch.equal(actual[3], expected[3])
