import numpy as np
import pytest

from splittune.ledger.sketch import SKETCH_SIZE, compute_sketch


@pytest.mark.parametrize("value_count", [3, 16, 1001])
def test_sketch_is_linear_and_depends_on_every_value(value_count):
    first, second = np.random.default_rng(0).standard_normal((2, value_count), np.float32)
    expected = compute_sketch(first, b"seed") + compute_sketch(second, b"seed")
    assert expected.shape == (SKETCH_SIZE,)
    np.testing.assert_allclose(compute_sketch(first + second, b"seed"), expected, atol=1e-4)
    for unit_vector in np.eye(value_count, dtype=np.float32):
        assert np.linalg.norm(compute_sketch(unit_vector, b"seed")) == 1


def test_sketch_preserves_the_squared_norm_on_average_over_seeds():
    gradient = np.ones(4096, np.float32)
    squared_norms = [np.sum(compute_sketch(gradient, bytes([seed])) ** 2) for seed in range(200)]
    assert np.mean(squared_norms) == pytest.approx(gradient.size, rel=0.1)
