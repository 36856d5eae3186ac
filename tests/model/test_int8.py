import os
import subprocess
import sys

import pytest
import torch

from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model.backend import has_native_int8, select_backend, select_shard_precision
from splittune.model.batch import build_token_batch
from splittune.model.gelu_kernel import backpropagate_gelu
from splittune.model.linear import create_block_linear
from splittune.model.parts import ShardModel
from splittune.model.spec import inspect_model
from tests.model.reference import compute_relative_error
from tests.tiny_models import FAMILIES, create_random_samples, create_tiny_model

BACKEND = select_backend(ComputeSettings(precision="int8"))
ERROR_FACTOR = 1 if has_native_int8() else 126 / 89
pytestmark = pytest.mark.skipif(not BACKEND.uses_int8, reason="the processor has no int8 products")

# Each row is one column's outlier, which the rotation turns into the largest level in every column.
MULTIPLY_LARGEST_LEVELS = """
import torch
from splittune.model import int8_product

int8_product.has_native_int8 = lambda: False
rows = torch.eye(1024)[:128]
rows = torch.cat([rows, -rows])
for is_dithered in (False, True):
    result = int8_product.Int8Product(rows, is_dithered=is_dithered).multiply_rows(rows)
    torch.testing.assert_close(result, rows @ rows.T, rtol=0, atol=0.02)
"""


@pytest.fixture(autouse=True)
def seed_generator():
    torch.manual_seed(0)


def multiply_rows(multiply, rows):
    return multiply(rows.to(BACKEND.matrix_dtype)).float()


@pytest.mark.parametrize("row_count", [65, 256])
@pytest.mark.parametrize("shape", [(576, 768), (1088, 2048)])
def test_both_directions_match_float32(shape, row_count):
    weight = torch.randn(shape)
    bias = torch.randn(shape[0])
    linear = create_block_linear(weight, bias, BACKEND)
    inputs = torch.randn(row_count, shape[1])
    gradient = torch.randn(row_count, shape[0])
    assert (
        0.005
        < compute_relative_error(multiply_rows(linear.forward, inputs), inputs @ weight.T + bias)
        < 0.016 * ERROR_FACTOR
    )
    assert (
        0.005
        < compute_relative_error(multiply_rows(linear.backward, gradient), gradient @ weight)
        < 0.018 * ERROR_FACTOR
    )


def test_large_column_mean_and_large_bos_row_do_not_raise_the_error():
    weight = torch.randn(576, 768)
    weight[:, 5] *= 0.01
    inputs = torch.randn(128, 768)
    inputs[:, 5] += 200
    inputs[0, 5] = 5000
    outputs = multiply_rows(create_block_linear(weight, None, BACKEND).forward, inputs)
    expected = inputs @ weight.T
    assert ((outputs - expected).norm(dim=1) / expected.norm(dim=1)).max() < 0.02 * ERROR_FACTOR


def test_largest_levels_do_not_saturate_without_vnni():
    environment = os.environ | {"ONEDNN_MAX_CPU_ISA": "AVX2"}
    subprocess.run([sys.executable, "-c", MULTIPLY_LARGEST_LEVELS], env=environment, check=True)


def test_backward_keeps_entries_below_one_level_on_average():
    weight = torch.ones(1088, 576)
    weight[:64] = 0
    gradient = torch.full((512, 1088), 1e-4)
    gradient[:, 0] = 1
    result = multiply_rows(create_block_linear(weight, None, BACKEND).backward, gradient)
    assert float(result.mean()) == pytest.approx(1024e-4, rel=0.05 * ERROR_FACTOR)


def test_backward_keeps_zero_tiny_and_non_finite_rows_apart():
    weight = torch.randn(576, 576)
    gradient = torch.randn(64, 576)
    gradient[1] = 0
    gradient[2] *= 1e-15
    gradient[3, 7] = torch.nan
    gradient[4, 7] = torch.inf
    result = multiply_rows(create_block_linear(weight, None, BACKEND).backward, gradient)
    assert result[1].abs().max() < 1e-25
    assert compute_relative_error(result[2], gradient[2] @ weight) < 0.02 * ERROR_FACTOR
    assert result.isfinite().all(1).logical_not().nonzero().flatten().tolist() == [3, 4]


@pytest.mark.parametrize("family", FAMILIES)
def test_default_shard_uses_int8_for_its_blocks(tmp_path, family):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model(family, tmp_path, hidden_size=576))))
    layout = build_token_batch(create_random_samples([30, 29, 20])).layout
    arguments = (
        torch.randn(layout.row_count, 576),
        layout,
        0.02 * torch.randn(spec.shard_layout.value_count),
    )
    model = ShardModel(spec, select_shard_precision(ComputeSettings()))
    expected_model = ShardModel(spec, ComputeSettings())
    expected = expected_model.forward(*arguments)
    actual = model.forward(*arguments)

    assert 0 < compute_relative_error(actual.output, expected.output) < 0.03
    head_gradient = torch.randn_like(expected.output)
    for gradients in zip(actual.backward(head_gradient), expected.backward(head_gradient), strict=True):
        assert 0 < compute_relative_error(*gradients) < 0.05


def test_gelu_kernel_matches_torch_within_the_rounding_of_bfloat16():
    values = torch.cat([torch.linspace(-8, 8, 4094), torch.tensor([-1e30, 1e30])]).bfloat16().view(64, 64)
    gradient = torch.randn(64, 64).bfloat16()
    gradient[0, :3] = torch.tensor([torch.nan, torch.inf, -torch.nan])
    derivatives = torch.ops.aten.gelu_backward(torch.ones(64, 64), values.float().clamp(-100, 100))

    actual = backpropagate_gelu(gradient.clone(), values).float() / gradient

    assert actual[0, :3].isnan().all()
    torch.testing.assert_close(actual.view(-1)[3:], derivatives.view(-1)[3:], rtol=2**-8, atol=6e-4)
