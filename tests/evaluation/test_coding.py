import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from splittune.errors import FrameError
from splittune.evaluation.coding import decode_activation, decode_adapters, encode_activation, encode_adapters
from splittune.model.spec import AdapterLayout


def create_matrix(*shape):
    return np.random.default_rng(0).standard_normal(shape, np.float32)


@pytest.mark.parametrize("row_count", [2, 3, 200])
@pytest.mark.parametrize("scale", [0, 1e-6, 1, 1e6])
def test_every_row_is_precise_despite_one_huge_value(row_count, scale):
    tensor = scale * create_matrix(row_count, 64)
    tensor[-1, 5] *= 3000
    decoded = decode_activation(encode_activation(tensor), row_count, 64)
    assert (np.linalg.norm(decoded - tensor, axis=1) <= 0.1 * np.linalg.norm(tensor, axis=1)).all()


def test_adapters_are_precise_and_zero_stays_zero():
    layout = AdapterLayout(((8, 64), (96, 8), (8, 64)))
    weights = np.concatenate([create_matrix(512), np.zeros(768, np.float32), 1e-4 * create_matrix(512)])
    decoded = decode_adapters(encode_adapters(weights, layout), layout)
    for actual, expected in zip(np.split(decoded, [512, 1280]), np.split(weights, [512, 1280]), strict=True):
        assert np.linalg.norm(actual - expected) <= 0.05 * np.linalg.norm(expected)


@given(st.integers(0, 200), st.binary(max_size=4), st.integers(0, 4))
def test_corrupt_frame_gives_a_finite_tensor_or_a_frame_error(offset, inserted, deleted_count):
    frame = encode_activation(create_matrix(12, 16))
    try:
        decoded = decode_activation(frame[:offset] + inserted + frame[offset + deleted_count :], 12, 16)
    except FrameError:
        return
    assert decoded.shape == (12, 16)
    assert np.isfinite(decoded).all()
