import contextlib
import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.codec.adapters.lattice import LatticeAdapterCodec
from splittune.codec.calibrated.block_quantizer import dequantize_blocks, quantize_blocks
from splittune.codec.frames import AdapterKind, build_frame, open_frame
from splittune.errors import FrameError

SHAPES = ((4, 48), (100, 4))
VALUE_COUNT = 4 * 48 + 100 * 4
SEEDED = settings(derandomize=True, deadline=None, database=None)


def draw_vector(seed, length=VALUE_COUNT):
    return np.random.default_rng(seed).standard_normal(length, np.float32)


def assert_unbiased(draws, expected):
    """The mean's squared error is the noise divided by the draw count, and the gain along `expected` is 1."""
    errors = np.stack(draws).astype(float) - expected
    noise_energy = np.square(errors).sum(axis=1).mean()
    assert np.square(errors.mean(axis=0)).sum() < 1.4 * noise_energy / len(draws)
    assert abs(errors.mean(axis=0) @ expected.astype(float)) < 0.005 * np.square(expected).sum()


@pytest.mark.parametrize("noise_ratio", [0.2, 4])
@pytest.mark.parametrize("is_sparse", [False, True])
def test_vector_is_unbiased_with_the_requested_noise(noise_ratio, is_sparse):
    vector = draw_vector(0, 1024) * (np.arange(1024) < 2 if is_sparse else 1)
    rates = np.log2([1 + 1 / noise_ratio]) / 2
    random_generator = np.random.default_rng(1)
    codes = (quantize_blocks(vector[None], rates, True, random_generator) for _ in range(1000))
    draws = [dequantize_blocks(code)[0] for code in codes]
    assert_unbiased(draws, vector)
    noise_energy = np.square(np.stack(draws) - vector).sum(axis=1).mean()
    assert noise_energy / np.square(vector).sum() == pytest.approx(noise_ratio, rel=0.1)


def test_gradient_is_unbiased():
    codec = LatticeAdapterCodec(SHAPES, gradient_noise_ratio=1)
    random_generator = np.random.default_rng(0)
    gradient = draw_vector(0) + 2 * draw_vector(1, VALUE_COUNT // 4).repeat(4)
    draws = [codec.decode_gradient(codec.encode_gradient(gradient, random_generator)) for _ in range(400)]
    assert_unbiased(draws, gradient)


def test_gradient_noise_ratio_is_inverse_to_the_token_count_within_limits():
    codec = LatticeAdapterCodec(SHAPES, gradient_noise_ratio=0.01)
    gradient = draw_vector(0)
    frames = [
        codec.encode_gradient(gradient, np.random.default_rng(0), count) for count in (4096, 1024, 128, 1)
    ]
    ratios = [float(np.square(codec.decode_gradient(frame) - gradient).mean()) for frame in frames]
    assert ratios == pytest.approx([0.01, 0.01, 0.08, 0.08], rel=0.25)


def test_gradient_noise_follows_each_block_and_correlation_saves_bits():
    codec = LatticeAdapterCodec(((8, 64), (2048, 8)), 0.2)
    random_generator = np.random.default_rng(0)
    up_matrix = draw_vector(0, (2048, 2)) @ draw_vector(1, (2, 8)) + 0.1 * draw_vector(2, (2048, 8))
    up_matrix[:1024] *= 1e-6
    frame = codec.encode_gradient(
        np.concatenate([np.zeros(512, np.float32), up_matrix.flatten()]), random_generator
    )
    decoded = codec.decode_gradient(frame)
    assert not decoded[:512].any()
    assert np.linalg.norm((decoded[512:].reshape(2048, 8) - up_matrix)[:1024]) < 0.6 * np.linalg.norm(
        up_matrix[:1024]
    )
    assert 8 * len(frame) / up_matrix.size < 0.8


@SEEDED
@given(
    rank=st.sampled_from([1, 2, 8]),
    length=st.sampled_from([1, 5, 70]),
    scale=st.sampled_from([0, 1e-30, 1, 1e30]),
    density=st.sampled_from([0.02, 1]),
)
def test_gradient_of_any_shape_and_scale_keeps_its_direction(rank, length, scale, density):
    codec = LatticeAdapterCodec(((rank, length), (length, rank)), 0.1)
    random_generator = np.random.default_rng(0)
    mask = random_generator.random(2 * rank * length) < density
    gradient = draw_vector(0, 2 * rank * length) * scale * mask
    decoded = codec.decode_gradient(codec.encode_gradient(gradient, random_generator))
    assert np.linalg.norm((decoded - gradient).astype(float)) <= np.linalg.norm(gradient.astype(float))


@SEEDED
@given(st.lists(st.sampled_from([0, 1e-12, 1e-3, 0.7, 1, 1.1, 3, 1e9]), min_size=1, max_size=5))
def test_sync_is_exact_from_every_older_version(scales):
    codec = LatticeAdapterCodec(SHAPES, weight_error=0.1)
    versions = [None]
    for index, scale in enumerate(scales):
        weights = scale * (draw_vector(0) + 0.2 * draw_vector(index + 1))
        canonical = codec.quantize(weights, versions[-1])
        assert np.linalg.norm(codec.dequantize(canonical) - weights) <= 0.2 * np.linalg.norm(weights)
        versions.append(canonical)
        for base in versions:
            assert codec.decode_sync(codec.encode_sync(canonical, base), base) == canonical


def test_changes_below_one_step_accumulate_and_sync_cheaply():
    codec = LatticeAdapterCodec(SHAPES, weight_error=0.1)
    weights = draw_vector(0)
    canonical = codec.quantize(weights, None)
    for _ in range(100):
        weights = weights + 0.005 * draw_vector(1)
        previous = canonical
        canonical = codec.quantize(weights, canonical)
    assert np.linalg.norm(codec.dequantize(canonical) - weights) < 0.17 * np.linalg.norm(weights)
    assert len(codec.encode_sync(canonical, previous)) < len(codec.encode_sync(canonical, None)) / 5


def test_sync_against_another_base_is_refused():
    codec = LatticeAdapterCodec(SHAPES)
    first, second, third = (codec.quantize(draw_vector(seed), None) for seed in range(3))
    with pytest.raises(FrameError):
        codec.decode_sync(codec.encode_sync(third, second), first)


def test_non_finite_input_is_refused():
    codec = LatticeAdapterCodec(SHAPES)
    vector = np.full(VALUE_COUNT, math.nan, np.float32)
    with pytest.raises(FrameError):
        codec.encode_gradient(vector, np.random.default_rng(0))
    with pytest.raises(FrameError):
        codec.quantize(vector, None)


def test_corrupted_payloads_give_a_finite_vector_or_a_frame_error():
    codec = LatticeAdapterCodec(SHAPES)
    gradient_frame = codec.encode_gradient(draw_vector(0), np.random.default_rng(0))
    sync_frame = codec.encode_sync(codec.quantize(draw_vector(0), None), None)
    for kind, frame, decode in [
        (AdapterKind.ADAPTER_GRADIENT, gradient_frame, codec.decode_gradient),
        (
            AdapterKind.ADAPTER_SYNC,
            sync_frame,
            lambda frame: codec.dequantize(codec.decode_sync(frame, None)),
        ),
    ]:
        payload = open_frame(frame, kind)[1]
        for index in range(len(payload)):
            with pytest.raises(FrameError):
                decode(build_frame(kind, payload[:index]))
            flipped = payload[:index] + bytes([payload[index] ^ 0x40]) + payload[index + 1 :]
            with contextlib.suppress(FrameError):
                assert np.isfinite(decode(build_frame(kind, flipped))).all()


@pytest.mark.parametrize("rank", [8, 11])
def test_correlated_rank_columns_sync_exactly_in_fewer_bytes(rank):
    codec = LatticeAdapterCodec(((rank, 512), (512, rank)), weight_error=0.1)
    frame_sizes = []
    for correlated_rank in (1, 100):
        matrix = draw_vector(0, (512, correlated_rank)) @ draw_vector(1, (correlated_rank, rank))
        canonical = codec.quantize(np.concatenate([matrix.T.flatten(), matrix.flatten()]), None)
        frame = codec.encode_sync(canonical, None)
        assert codec.decode_sync(frame, None) == canonical
        frame_sizes.append(len(frame))
    assert frame_sizes[0] < 0.6 * frame_sizes[1]
