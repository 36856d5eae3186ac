from dataclasses import replace

import numpy as np
import pytest
import scipy.stats

from splittune.codec.calibrated.allocation import compute_ideal_rates
from splittune.codec.calibrated.block_quantizer import dequantize_blocks, quantize_blocks
from splittune.codec.calibrated.matrix_code import (
    decode_matrix,
    encode_matrix,
    read_matrix_code,
    write_matrix_code,
)
from splittune.codec.calibrated.row_kernels import add_low_rank_matrix
from splittune.codec.calibrated.row_rotations import rotate_rows, select_rotations
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.levels import expand_levels, round_to_levels
from splittune.errors import FrameError


def transmit_matrix(matrix, seed=0, is_unbiased=False, rotates_rows=True):
    """Return the decoded matrix and the bits of each value."""
    writer = SymbolWriter()
    code = encode_matrix(
        matrix.astype(np.float32),
        np.random.default_rng(seed),
        is_unbiased=is_unbiased,
        rotates_rows=rotates_rows,
    )
    write_matrix_code(writer, code)
    stream = writer.finish()
    reader = SymbolReader(stream)
    decoded = decode_matrix(read_matrix_code(reader, *matrix.shape))
    reader.finish()
    return decoded, 8 * len(stream) / matrix.size


def test_levels_round_trip_and_round_without_bias():
    levels = np.arange(-100, 100)
    assert (round_to_levels(expand_levels(levels)) == levels).all()
    offsets = (np.arange(1000) + 0.5) / 1000
    for value in (0.3, 1.99, 77.7):
        assert expand_levels(round_to_levels(np.full(1000, value), offsets)).mean() == pytest.approx(
            value, 1e-4
        )


@pytest.mark.parametrize("rate", [1 / 16, 0.5, 1.25, 4, 12])
@pytest.mark.parametrize("distribution", ["standard_normal", "standard_cauchy"])
def test_block_quantizer_is_near_the_gaussian_limit_for_any_distribution(rate, distribution):
    random_generator = np.random.default_rng(0)
    blocks = getattr(random_generator, distribution)((16, 4096)).astype(np.float32)
    blocks /= blocks.std(axis=1, keepdims=True)
    quantized = quantize_blocks(blocks, np.full(16, float(rate)), False, random_generator)
    ideal_rate = -np.log2(np.square(dequantize_blocks(quantized) - blocks).mean()) / 2
    coded_rate = 8 * (len(quantized.paths) + len(quantized.magnitude_stream)) / blocks.size
    assert ideal_rate == pytest.approx(rate, abs=0.03)
    assert ideal_rate < coded_rate < min(ideal_rate / 0.86, ideal_rate + 0.05)


@pytest.mark.parametrize("kept_bytes", [slice(4, None), slice(None, -4)])
def test_truncated_magnitude_stream_is_refused(kept_bytes):
    random_generator = np.random.default_rng(0)
    blocks = random_generator.standard_normal((2, 256), np.float32)
    quantized = quantize_blocks(blocks, np.full(2, 2.0), False, random_generator)
    with pytest.raises(FrameError):
        dequantize_blocks(replace(quantized, magnitude_stream=quantized.magnitude_stream[kept_bytes]))


def test_rows_with_different_spectra_are_coded_near_their_own_limit():
    random_generator = np.random.default_rng(0)
    scales = np.full((200, 768), 2.0)
    scales[::2, :384] = scales[1::2, 384:] = 16
    matrix = scales * random_generator.standard_normal(scales.shape)
    decoded, rate = transmit_matrix(matrix)
    assert np.square(decoded - matrix).mean() < 1.05
    # The limit is 2.5 bits, and 3.5 with one variance for each row and column.
    assert rate < 2.65


@pytest.mark.parametrize("is_unbiased", [False, True])
def test_allocation_meets_the_noise_target_with_fewer_bits_than_equal_noise(is_unbiased):
    variances = np.geomspace(0.01, 100, 50)
    rates = compute_ideal_rates(variances, 2.0, is_unbiased, 0.0)
    assert (variances / (4**rates - is_unbiased)).mean() == pytest.approx(2.0, 1e-3)
    assert rates.sum() < np.log2(np.maximum(variances / 2 + is_unbiased, 1)).sum() / 2


@pytest.mark.parametrize("is_unbiased", [False, True])
@pytest.mark.parametrize("scale", [1, 30])
def test_noise_meets_the_target_when_rows_and_columns_differ_in_scale(is_unbiased, scale):
    random_generator = np.random.default_rng(0)
    scales = scale * np.outer(random_generator.lognormal(size=300), random_generator.lognormal(size=200))
    matrix = scales * random_generator.standard_normal(scales.shape)
    decoded, rate = transmit_matrix(matrix, is_unbiased=is_unbiased, rotates_rows=False)
    assert 0.8 < np.square(decoded - matrix).mean() < 1.25
    assert rate < 1.2 * compute_ideal_rates(scales.ravel() ** 2, 1.0, is_unbiased, 0.0).mean() + 0.05


def test_rotations_remove_the_cost_of_repeated_rows():
    random_generator = np.random.default_rng(0)
    matrix = 8 * random_generator.standard_normal((20, 256))[random_generator.integers(20, size=200)]
    (decoded, rate), (_, plain_rate) = (transmit_matrix(matrix, rotates_rows=flag) for flag in (True, False))
    assert np.square(decoded - matrix).mean() < 1.2
    assert rate < plain_rate / 4


def test_rotations_are_orthonormal_across_row_groups():
    random_generator = np.random.default_rng(0)
    matrix = random_generator.standard_normal((50, 64), np.float32)[random_generator.integers(50, size=4500)]
    rotations = select_rotations(matrix, 0.01)
    rotated = matrix.copy()
    rotate_rows(rotated, rotations, False)
    assert rotations[:, :2].max() > 4400
    assert np.linalg.norm(rotated) == pytest.approx(np.linalg.norm(matrix), 1e-4)
    rotate_rows(rotated, rotations, True)
    np.testing.assert_allclose(rotated, matrix, atol=1e-4)


@pytest.mark.parametrize("scale", [0.3, 4])
@pytest.mark.parametrize("pattern", ["dense", "sparse", "constant"])
def test_only_the_unbiased_mode_has_errors_of_mean_zero(scale, pattern):
    random_generator = np.random.default_rng(0)
    matrix = random_generator.standard_normal((24, 64)) * np.geomspace(3, 0.1, 64)
    if pattern == "sparse":
        matrix *= 7 * (random_generator.random(matrix.shape) < 0.02)
    elif pattern == "constant":
        matrix = np.tile(matrix[0], (24, 1))
    matrix = (scale * matrix).astype(np.float32)
    draw_count = 400
    for is_unbiased in (True, False):
        errors = (
            np.stack([transmit_matrix(matrix, seed, is_unbiased)[0] for seed in range(draw_count)]) - matrix
        )
        # Without bias, the energy of the mean error is that of one error divided by the number of draws.
        bias_ratio = draw_count * np.square(errors.mean(axis=0)).sum() / np.square(errors).mean(axis=0).sum()
        assert (bias_ratio < 1.5) == is_unbiased
        if is_unbiased:
            gains = np.einsum("dij,ij->d", errors, matrix) / np.square(matrix).sum()
            assert scipy.stats.ttest_1samp(gains, 0).pvalue > 1e-3


@pytest.mark.parametrize(("row_count", "rank", "width"), [(1, 1, 5), (3, 0, 64), (19, 7, 200)])
def test_low_rank_sum_rounds_each_product_and_each_addition(row_count, rank, width):
    random_generator = np.random.default_rng(0)
    matrix, left, right = (
        random_generator.standard_normal(shape, np.float32)
        for shape in ((row_count, width), (row_count, rank), (rank, width))
    )
    expected = sum(map(np.outer, left.T, right), matrix.copy())
    add_low_rank_matrix(matrix, left, right)
    assert matrix.tobytes() == expected.tobytes()
