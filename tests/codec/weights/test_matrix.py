import contextlib
import errno
import math

import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.codec.weights import packed_matrix, trellis
from splittune.codec.weights.matrix_format import decode_matrix, encode_matrix
from splittune.codec.weights.packed_matrix import PackedMatrix
from splittune.codec.weights.quantizer import Sensitivity, quantize_matrix
from splittune.errors import FrameError, PhoneStorageError
from tests.codec.weights.test_golden_matrix import CONTENT as GOLDEN_CONTENT


def create_matrix(*shape, seed=0):
    return torch.randn(shape, generator=torch.Generator().manual_seed(seed))


def create_uniform_sensitivity(matrix):
    return Sensitivity(torch.ones(len(matrix)), torch.eye(matrix.shape[1]))


def round_trip_matrix(matrix, sensitivity, nats_per_value, predicts_rows=False):
    """Return the error, and the bits of one value."""
    data = encode_matrix(*quantize_matrix(matrix, sensitivity, nats_per_value, predicts_rows))
    return torch.from_numpy(PackedMatrix(data).read_rows(np.arange(len(matrix)))) - matrix, 8 * len(
        data
    ) / matrix.numel()


@pytest.mark.parametrize("error_energy", [0.5, 0.2, 0.03, 0.001])
def test_gaussian_matrix_keeps_its_energy_and_is_smaller_than_with_any_scalar_quantizer(error_energy):
    matrix = create_matrix(4000, 256)
    error, bit_count = round_trip_matrix(matrix, create_uniform_sensitivity(matrix), error_energy / 2)
    decoded = matrix + error
    unexplained_energy = 1 - (decoded * matrix).mean() ** 2 / decoded.square().mean() / matrix.square().mean()
    assert unexplained_energy == pytest.approx(error_energy * math.sqrt(1 - unexplained_energy), rel=0.15)
    assert decoded.square().mean() == pytest.approx(1, abs=0.01 + 0.1 * error_energy)
    # A scalar quantizer exceeds this bound by up to 0.25 bit, before any side information.
    assert bit_count < -math.log2(unexplained_energy) / 2 + 0.13


def test_axes_below_the_water_level_get_few_bits():
    matrix = create_matrix(4000, 256)
    axes = torch.linalg.qr(create_matrix(256, 256, seed=1)).Q
    eigenvalues = torch.tensor([1.0] * 64 + [0.002] * 192)
    sensitivity = Sensitivity(torch.ones(len(matrix)), axes * eigenvalues @ axes.T)
    error, bit_count = round_trip_matrix(matrix, sensitivity, 0.005)
    assert (error @ axes[:, :64]).square().mean() == pytest.approx(0.01, rel=0.2)
    # A decoder that knew the axes would need 0.83 bit a value.
    assert bit_count < 1.15


def test_rows_that_resemble_more_frequent_ones_take_fewer_bits():
    rows = create_matrix(3000, 384)
    matrix = torch.cat([rows, rows - rows.roll(1, 0) / 2 + create_matrix(3000, 384, seed=1) / 4]).flip(0)
    sensitivity = Sensitivity(torch.linspace(1, 1.01, len(matrix)), torch.eye(384))
    plain_error, plain_bit_count = round_trip_matrix(matrix, sensitivity, 0.002)
    error, bit_count = round_trip_matrix(matrix, sensitivity, 0.002, predicts_rows=True)
    assert error.square().mean(1).max() < 1.1 * plain_error.square().mean(1).max()
    assert bit_count < plain_bit_count - 0.85


def test_loss_meets_its_target_with_correlated_inputs_and_uneven_rows():
    matrix = create_matrix(3000, 96)
    mixing = create_matrix(8, 96, seed=1)
    moment = mixing.T @ mixing + 0.5 * torch.eye(96)
    row_weights = torch.logspace(-1, 2, len(matrix))
    error, _ = round_trip_matrix(matrix, Sensitivity(row_weights, moment), 1e-3)
    row_losses = row_weights * ((error @ moment) * error).mean(1) / 2
    assert [float(part.mean()) for part in row_losses.chunk(3)] == pytest.approx([1e-3] * 3, rel=0.15)
    uncompensated_losses = row_weights * (error.square() * moment.diag()).mean(1) / 2
    assert uncompensated_losses.mean() > 5 * row_losses.mean()


@settings(max_examples=40)
@given(st.integers(1, 700), st.integers(1, 70), st.sampled_from([0, 1e-6, 1, 1e4]), st.data())
def test_any_rows_of_any_shape_decode_to_their_symbols(row_count, column_count, scale, data):
    matrix = scale * create_matrix(row_count, column_count) ** 3
    grid, symbols = quantize_matrix(matrix, create_uniform_sensitivity(matrix), 0.01)
    expected = symbols * grid.row_steps[:, None] * grid.column_steps + grid.mean_row
    indices = data.draw(st.lists(st.integers(0, row_count - 1), min_size=1)) + list(range(row_count))
    rows = PackedMatrix(encode_matrix(grid, symbols)).read_rows(np.array(indices))
    np.testing.assert_array_equal(rows, expected[indices])
    assert np.linalg.norm(expected - matrix.numpy()) <= matrix.norm() + 1e-12


@given(st.data())
def test_truncated_or_corrupt_file_raises_only_frame_errors(data):
    content = bytearray(GOLDEN_CONTENT)
    index = data.draw(st.integers(0, len(content) - 1))
    with pytest.raises(FrameError):
        PackedMatrix(bytes(content[:index]))
    content[index] ^= data.draw(st.integers(1, 255))
    # The file's digest, not the format, protects the mean row.
    with contextlib.suppress(FrameError):
        assert PackedMatrix(bytes(content)).shape == (15, 5)


def test_parent_in_the_same_stage_is_refused():
    grid, _ = decode_matrix(GOLDEN_CONTENT)
    row = grid.row_stages.argmax()
    grid.parents[row] = row
    with pytest.raises(FrameError, match="earlier stage"):
        decode_matrix(encode_matrix(grid, np.zeros(grid.shape, np.float32)))


def test_full_disk_during_decoding_is_retryable(tmp_path, monkeypatch):
    def write_partial_records(data, file):
        file.append_record(bytes(100))
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch, pytest.raises(PhoneStorageError, match="No space left") as raised:
        patch.setattr(packed_matrix, "_write_records", write_partial_records)
        PackedMatrix(GOLDEN_CONTENT, tmp_path / "matrix")
    assert raised.value.is_retryable and not list(tmp_path.iterdir())
    assert PackedMatrix(GOLDEN_CONTENT, tmp_path / "matrix").shape == (15, 5)


def test_later_rows_compensate_the_errors_of_correlated_rows(monkeypatch):
    monkeypatch.setattr(trellis, "_MIN_TILE_VALUE_COUNT", 512)
    matrix = create_matrix(2048, 256)
    mixing = create_matrix(32, 64, 16, seed=1)
    blocks = mixing @ mixing.mT + torch.eye(64)
    row_weights = blocks.diagonal(0, 1, 2).flatten()
    losses, bit_counts = [], []
    for row_blocks in (None, blocks):
        error, bit_count = round_trip_matrix(
            matrix, Sensitivity(row_weights, torch.eye(256), row_blocks), 0.01
        )
        losses.append(float(((blocks @ error.view(32, 64, 256)).view_as(error) * error).mean()) / 2)
        bit_counts.append(bit_count)
    assert losses == pytest.approx([0.01, 0.01], rel=0.15)
    # Feedback between all single rows would save 1.27 bits.
    assert bit_counts[1] < bit_counts[0] - 0.9
