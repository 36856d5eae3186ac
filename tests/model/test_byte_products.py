"""8-bit products with a package's matrices. phone_program.py runs them in the phone's library too."""

from types import SimpleNamespace

import numpy as np
import pytest

from splittune.codec.weights.matrix_format import MatrixGrid, encode_matrix
from splittune.codec.weights.packed_matrix import PackedMatrix
from splittune.codec.weights.trellis import round_column
from splittune.kernels.byte_layout import HAS_WIDE_PRODUCT, has_byte_product
from splittune.model.batch import build_token_batch
from splittune.model.phone import matrices
from splittune.model.phone.head import PhoneHead
from splittune.model.phone.matrices import MatrixOptions, TiledMatrix

pytestmark = pytest.mark.skipif(not has_byte_product(), reason="the processor has no 8-bit dot product")


def create_matrix(row_count, column_count, seed):
    """Every tenth row has multiples beyond int8, and a few other entries are outliers."""
    random_generator = np.random.default_rng(seed)
    scales = np.where(np.arange(row_count) % 10, 3, 100)
    values = random_generator.standard_normal((column_count, row_count)) * scales
    values[random_generator.random(values.shape) < 0.003] = -110
    grid = MatrixGrid(
        mean_row=random_generator.standard_normal(column_count, np.float32) / 200,
        row_step_indices=random_generator.integers(-64, -56, row_count) - 40 * (scales > 3),
        column_step_indices=random_generator.integers(-8, 8, column_count),
        tile_row_count=64,
        row_stages=np.zeros(row_count, np.int32),
        parents=np.zeros((row_count, 0), np.int32),
        coefficients=np.zeros((row_count, 0), np.int32),
    )
    symbols = np.stack([round_column(column, 64) for column in values.astype(np.float32)], 1)
    return PackedMatrix(encode_matrix(grid, symbols))


@pytest.fixture(scope="module")
def sources():
    return [create_matrix(301, 275, 0), create_matrix(256, 275, 1)]


def compute_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("options", [{}, {"retains_tiles": True, "thread_count": 2}])
@pytest.mark.parametrize("row_count", [1, 48, 101])
def test_both_products_are_accurate_in_each_row_for_any_shape_and_order(
    monkeypatch, sources, row_count, options
):
    monkeypatch.setattr(matrices, "_MAX_TILE_ROW_COUNT", 100)
    random_generator = np.random.default_rng(0)
    order = random_generator.permutation(301 + 256)
    weight = np.concatenate([source.read_rows(np.arange(source.shape[0])) for source in sources])[order]
    matrix = TiledMatrix(sources, MatrixOptions(uses_bytes=True, **options), order)
    for multiply, right in ((matrix.multiply_transposed, weight.T), (matrix.multiply_rows, weight)):
        rows = random_generator.standard_normal((row_count, len(right)), np.float32)
        rows *= np.logspace(-12, 12, row_count, dtype=np.float32)[:, None]
        errors = list(map(compute_error, multiply(rows), rows @ right))
        assert min(errors) > 1e-3 and max(errors) < 0.015


@pytest.mark.skipif(not HAS_WIDE_PRODUCT, reason="the processor has no 16-bit dot product")
@pytest.mark.parametrize("is_constant", [False, True])
def test_matrix_without_a_grid_is_multiplied_in_16_bits_without_overflow(is_constant):
    random_generator = np.random.default_rng(0)
    draw_values = np.ones if is_constant else random_generator.standard_normal
    weight = draw_values((301, 275), np.float32) * np.logspace(-1, 1, 301, dtype=np.float32)[:, None]
    source = SimpleNamespace(shape=weight.shape, read_rows=weight.__getitem__)
    matrix = TiledMatrix([source], MatrixOptions(uses_bytes=True))
    for multiply, right in ((matrix.multiply_transposed, weight.T), (matrix.multiply_rows, weight)):
        for sign in (1, -1):
            rows = sign * draw_values((50, len(right)), np.float32)
            error = compute_error(multiply(rows), rows @ right)
            assert error < 5e-4 and (is_constant or error > 1e-5)


def test_zero_stays_zero_and_a_value_that_is_not_finite_spoils_only_its_row(sources):
    matrix = TiledMatrix(sources[:1], MatrixOptions(uses_bytes=True))
    for multiply, size in ((matrix.multiply_transposed, 275), (matrix.multiply_rows, 301)):
        rows = np.zeros((3, size), np.float32)
        rows[1:, 1] = np.nan, np.inf
        outputs = multiply(rows)
        assert not outputs[0].any() and not np.isfinite(outputs[1:]).any()


def test_small_probabilities_beside_a_large_one_are_kept_on_average(sources):
    coefficients = np.full((2000, 301), 0.002, np.float32)
    coefficients[:, 1::32] = 1
    weight = sources[0].read_rows(np.arange(301))
    outputs = TiledMatrix(sources[:1], MatrixOptions(uses_bytes=True)).multiply_rows(coefficients)
    large_term = np.rint(coefficients[0]) @ weight
    assert compute_error(outputs.mean(0) - large_term, coefficients[0] @ weight - large_term) < 0.1


def test_head_matches_float32(sources):
    random_generator = np.random.default_rng(0)
    batch = build_token_batch(random_generator.integers(301, size=(3, 20)).tolist())
    hidden = 5 * random_generator.standard_normal((batch.layout.row_count, 275), np.float32)
    (loss, gradient), (expected_loss, expected_gradient) = (
        PhoneHead(sources[0], MatrixOptions(uses_bytes=uses_bytes)).compute_loss_gradient(hidden, batch)
        for uses_bytes in (True, False)
    )
    assert loss == pytest.approx(expected_loss, rel=1e-3)
    assert 0 < compute_error(gradient, expected_gradient) < 0.02
