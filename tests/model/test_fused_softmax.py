import numpy as np
import pytest
import torch

from splittune.model.fused_softmax import FusedSoftmax


def create_inputs(row_count, vocabulary_size, hidden_size):
    random_generator = np.random.default_rng(0)
    weights = random_generator.standard_normal((2, vocabulary_size, hidden_size), np.float32)
    hidden = random_generator.standard_normal((row_count, hidden_size), np.float32) / hidden_size**0.5
    return hidden, *(weights - weights.mean(1, keepdims=True))


@pytest.mark.parametrize("scale", [0, 1, 25, 1000])
@pytest.mark.parametrize("shape", [(1, 3, 4), (64, 128, 32), (131, 1001, 20), (70, 50304, 128)])
def test_results_match_float64(shape, scale):
    hidden, logit_weight, row_weight = create_inputs(*shape)
    hidden[::2] *= scale
    logits = torch.from_numpy(hidden.astype(np.float64) @ logit_weight.T)

    expected_rows, log_normalizers = FusedSoftmax(logit_weight, row_weight).reduce_vocabulary(hidden)

    tolerance = 1e-5 * max(scale, 1)
    np.testing.assert_allclose(expected_rows, logits.softmax(1).numpy() @ row_weight, atol=tolerance)
    np.testing.assert_allclose(log_normalizers, logits.logsumexp(1), atol=tolerance, rtol=1e-5)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 3e38, 1e6, 1e-42])
def test_no_value_of_one_row_changes_a_bit_of_another(value):
    hidden, *weights = create_inputs(100, 200, 8)
    softmax = FusedSoftmax(*weights)
    expected = np.column_stack(softmax.reduce_vocabulary(hidden))
    hidden[5, 2] = value

    actual = np.column_stack(softmax.reduce_vocabulary(hidden))

    np.testing.assert_array_equal(np.delete(actual, 5, 0), np.delete(expected, 5, 0))
    assert np.isfinite(value) or not np.isfinite(actual[5]).any()
