import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from splittune.codec.error_bound import compute_sample_errors
from splittune.codec.frames import build_frame, get_max_frame_bytes
from splittune.codec.half_precision import decode_half_precision, encode_half_precision
from splittune.codec.interface import Reference, StepContext, TensorKind
from splittune.codec.uncompressed import HalfPrecisionAdapterCodec, UncompressedCodec
from splittune.errors import FrameError
from splittune.model.batch import BatchLayout

LAYOUT = BatchLayout((1, 2))


def open_step():
    context = StepContext(
        layout=LAYOUT, reference=Reference(), epoch_index=0, random_generator=np.random.default_rng(0)
    )
    return UncompressedCodec(8, HalfPrecisionAdapterCodec(4)).open_step(context)


@settings(derandomize=True, deadline=None, database=None, max_examples=300)
@given(arrays(np.float32, (3, 4), elements=st.floats(width=32, allow_nan=False, allow_infinity=False)))
def test_every_finite_row_keeps_11_bits(values):
    decoded = decode_half_precision(encode_half_precision(values), 3, 4).astype(float)
    row_norms = np.linalg.norm(values.astype(np.float64), axis=1)
    assert (np.linalg.norm(decoded - values, axis=1) <= 2**-11 * row_norms).all()


def test_step_reports_the_activation_error_and_keeps_no_reference():
    tensor = np.random.default_rng(0).standard_normal((4, 8), np.float32)
    encoder = open_step()
    frame = encoder.encode(TensorKind.CUT_ACTIVATION, tensor)
    errors = compute_sample_errors(open_step().decode(TensorKind.CUT_ACTIVATION, frame), tensor, LAYOUT)
    assert 0 < errors.max() == encoder.max_activation_error
    assert len(frame) == 5 + 4 + 2 * 4 * 8 <= get_max_frame_bytes(4, 8)
    assert encoder.build_link() is None


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf])
def test_non_finite_values_are_refused_on_both_sides(value):
    tensor = np.ones((4, 8), np.float32)
    tensor[2, 3] = value
    with pytest.raises(FrameError):
        open_step().encode(TensorKind.CUT_GRADIENT, tensor)
    frame = build_frame(TensorKind.CUT_GRADIENT, bytes(4) + tensor.astype(np.float16).tobytes())
    with pytest.raises(FrameError):
        open_step().decode(TensorKind.CUT_GRADIENT, frame)


def test_payload_of_another_shape_is_refused():
    frame = build_frame(TensorKind.CUT_GRADIENT, encode_half_precision(np.ones((5, 8), np.float32)))
    with pytest.raises(FrameError, match=r"shape \[4, 8\]"):
        open_step().decode(TensorKind.CUT_GRADIENT, frame)


def test_sample_errors_exclude_bos_and_handle_zero_samples():
    original = np.float32([[1000.0], [0.0], [3.0], [4.0]])
    assert compute_sample_errors(np.float32([[0.0], [0.0], [3.0], [5.0]]), original, LAYOUT).tolist() == [
        0,
        0.2,
    ]
    decoded = np.float32([[0.0], [1e-30], [math.nan], [4.0]])
    assert compute_sample_errors(decoded, original, LAYOUT).tolist() == [math.inf, math.inf]


def test_adapter_sync_is_empty_only_for_an_unchanged_version():
    codec = HalfPrecisionAdapterCodec(100)
    old = codec.quantize(np.ones(100, np.float32), None)
    new = codec.quantize(np.arange(100, dtype=np.float32), None)
    assert codec.dequantize(codec.decode_sync(codec.encode_sync(new, old), old)).tolist() == list(range(100))
    empty_frame = codec.encode_sync(new, new)
    assert len(empty_frame) == 5
    assert codec.decode_sync(empty_frame, new) == new
    with pytest.raises(FrameError):
        codec.decode_sync(empty_frame, None)


def test_large_payload_rounds_every_value_as_float16_does():
    values = np.arange(0x7800, dtype=np.uint16).view(np.float16).astype(np.float32)
    midpoints = (values[1:] + values[:-1]) / 2
    row = np.concatenate([values, midpoints, np.nextafter(midpoints, 0), np.nextafter(midpoints, 1e9)])
    exponents, rows = np.int8([0, -60, 100]), np.stack([row, -row, row])
    payload = encode_half_precision(np.ldexp(rows, exponents[:, None]))
    expected = rows.astype(np.float16)
    assert payload == exponents.tobytes() + expected.tobytes()
    decoded = decode_half_precision(payload, *rows.shape)
    assert decoded.tobytes() == np.ldexp(expected.astype(np.float32), exponents[:, None]).tobytes()
    for value in (math.inf, math.nan):
        with pytest.raises(FrameError, match="NaN or infinity"):
            decode_half_precision(payload[:-2] + np.float16(value).tobytes(), *rows.shape)
