"""Second decoders, written from docs/reference/calibrated-codec.md, fix the formats."""

import hashlib
import math

import numpy as np
import pytest
import scipy.linalg
import torch

from splittune.codec.calibrated.matrix_code import decode_matrix, encode_matrix, write_matrix_code
from splittune.codec.calibrated.reflections import fit_reflections
from splittune.codec.calibrated.stored_axes import ReflectedAxes
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter


def expand_level(level):
    return (1 + level % 16 / 16) * 2.0 ** (level // 16)


def generate_signs(seed, row_count, column_count):
    digest = hashlib.shake_128(seed).digest(row_count * column_count)
    return np.array([-1 if byte & 0x80 else 1 for byte in digest]).reshape(row_count, column_count)


def expand_codeword(path, block_size):
    labels = generate_signs(b"splittune trellis", 64, 64)
    codeword = np.zeros(block_size)
    state = 0
    for step, bit in enumerate(path.tolist()):
        for position in range(step * block_size // len(path), (step + 1) * block_size // len(path)):
            codeword[position] = labels[position % 64][state % 64] * (1 if bit == state // 64 else -1)
        state = 2 * (state % 64) + bit
    return codeword


def decode_documented_matrix(reader, row_count, column_count):
    def read_deltas(count):
        return np.cumsum(reader.read((count,))).tolist()

    value_count = row_count * column_count
    block_size = next((size for size in (4096, 1024) if value_count >= 24 * size), 256)
    rotation_count = reader.read_uniform(1, 4 * row_count + 1)[0]
    pairs = reader.read_uniform(2 * rotation_count, row_count).reshape(-1, 2)
    angle_codes = reader.read_uniform(rotation_count, 32)
    row_classes = reader.read((row_count,))
    column_classes = read_deltas(column_count)
    seed = bytes(reader.read_uniform(8, 256).tolist())
    size_codes = read_deltas(math.ceil(value_count / block_size))
    bit_counts = [code and (8 + (code - 1) % 8) << ((code - 1) // 8) for code in size_codes]
    stage_counts = [math.ceil(2 * bit_count / block_size) for bit_count in bit_counts]
    keys = sorted((stage, block) for block, count in enumerate(stage_counts) for stage in range(count))
    gain_levels = dict(zip(keys, read_deltas(len(keys)), strict=True))
    boosted = (
        [block for block, count in enumerate(stage_counts) if count > 1]
        if reader.read_uniform(1, 2)[0]
        else []
    )
    boosts = dict(zip(boosted, map(expand_level, read_deltas(len(boosted))), strict=True))
    bits = np.unpackbits(
        reader.read_uniform(math.ceil(sum(bit_counts) / 16), 65536).astype(">u2").view(np.uint8)
    )
    reader.finish()

    signs = generate_signs(seed, max(stage_counts) + 1, block_size)
    hadamard = scipy.linalg.hadamard(block_size) / math.sqrt(block_size)
    values = []
    for block_index, (bit_count, stage_count) in enumerate(zip(bit_counts, stage_counts, strict=True)):
        block = np.zeros(block_size)
        for stage in reversed(range(stage_count)):
            path = bits[stage * bit_count // stage_count : (stage + 1) * bit_count // stage_count]
            gain = expand_level(gain_levels[stage, block_index]) * (1 + boosts.get(block_index, 0))
            block = hadamard @ (block + gain * expand_codeword(path, block_size)) * signs[stage + 1]
        values.extend(hadamard @ block * signs[0])
        bits = bits[bit_count:]

    matrix = np.zeros((row_count, column_count))
    entries = sorted(
        (-row_classes[row] - column_classes[column], column, row) for row, column in np.ndindex(matrix.shape)
    )
    for (_, column, row), value in zip(entries, values, strict=False):
        matrix[row, column] = value
    for pair, angle_code in zip(pairs[::-1], angle_codes[::-1], strict=True):
        angle = (angle_code - 15.5) * math.pi / 64
        matrix[pair] = [[math.cos(angle), -math.sin(angle)], [math.sin(angle), math.cos(angle)]] @ matrix[
            pair
        ]
    return matrix


@pytest.mark.parametrize("is_unbiased", [False, True])
@pytest.mark.parametrize("shape", [(15, 70), (201, 128), (37, 600)])
def test_documented_decoder_agrees(shape, is_unbiased):
    random_generator = np.random.default_rng(0)
    rows = random_generator.standard_normal((8, shape[1]))[random_generator.integers(8, size=shape[0])]
    matrix = (rows + 0.3 * random_generator.standard_normal(shape)) * np.geomspace(20, 0.2, shape[1])
    code = encode_matrix(
        matrix.astype(np.float32), random_generator, is_unbiased=is_unbiased, rotates_rows=True
    )
    assert len(code.rotations) > 0
    writer = SymbolWriter()
    write_matrix_code(writer, code)
    decoded = decode_documented_matrix(SymbolReader(writer.finish()), *shape)
    np.testing.assert_allclose(decoded, decode_matrix(code), atol=1e-3)


def decode_documented_reflections(reader, size):
    matrix = np.eye(size)
    count = reader.read_uniform(1, 65536)[0]
    for start in range(0, count, 64):
        diagonal = reader.read((min(64, count - start),))
        normals = reader.read_matrix((len(diagonal), size - start)).astype(float)
        np.fill_diagonal(normals, diagonal)
        for normal in np.pad(normals, ((0, 0), (start, 0))):
            matrix = matrix @ (np.eye(size) - 2 * np.outer(normal, normal) / (normal @ normal))
    return matrix


def test_documented_profile_axes_agree():
    size = 100
    samples = torch.randn(2, size, 300, generator=torch.Generator().manual_seed(0)).double()
    first, second = (fit_reflections(rows.cov(), 10_000) for rows in samples)
    assert len(first.groups) == 2
    scales = np.linspace(3, 1, size)
    stored = ReflectedAxes.from_factors(first, scales, second)
    reader = SymbolReader(stored.stream)
    first_matrix, second_matrix = (decode_documented_reflections(reader, size) for _ in range(2))
    expected_axes = second_matrix.T @ np.diag(1 / scales) @ first_matrix.T
    np.testing.assert_allclose(stored.build_axes(), expected_axes, atol=1e-5)
