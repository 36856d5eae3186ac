"""Second decoders, written from docs/reference/calibrated-codec.md, fix the formats."""

import hashlib
import math

import numpy as np
import pytest
import scipy.linalg
import torch

from splittune.codec.calibrated.matrix_code import decode_matrix, encode_matrix, write_matrix_code
from splittune.codec.calibrated.reflection_fit import fit_reflections
from splittune.codec.calibrated.stored_axes import ReflectedAxes
from splittune.codec.entropy.ans import AnsStack, pop_tokens, pop_uniform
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


def expand_lattice_codeword(stack, table_index, block_size):
    shift = max(table_index - 44, 0) // 8
    scale = (4 + table_index % 4) * 2.0 ** (table_index // 4 - 6 - 2 * shift)
    weights, ratio, total = [], 1.0, 0.0
    for _ in range(256):
        weights.append(ratio * weights[-1] if weights else 1.0)
        ratio *= scale / (scale + 1)
        total += weights[-1]
    frequencies = np.array([1 + int(weight / total * (2**24 - 256)) for weight in weights])
    frequencies[0] += 2**24 - frequencies.sum()
    tokens = np.empty(block_size, np.uint8)
    pop_tokens(stack.registers, stack.words, tokens, np.cumsum([0, *frequencies]).astype(np.uint32))
    magnitudes = tokens.astype(int) << shift
    if shift:
        magnitudes += pop_uniform(stack.registers, stack.words, block_size, 2**shift)
    codeword, state = [], 0
    for magnitude in magnitudes.tolist():
        integer = magnitude if magnitude % 2 == state % 2 else -1 - magnitude
        codeword.append(integer + 0.5)
        state = (state ^ 157 * (state % 2) ^ 86 * (integer // 2 % 2)) // 2
    return np.array(codeword)


def decode_documented_matrix(reader, row_count, column_count):
    def read_deltas(count):
        return np.cumsum(reader.read((count,))).tolist()

    def read_bytes(count):
        return reader.read_uniform(math.ceil(count / 2), 65536).astype(">u2").tobytes()[:count]

    rotation_count = reader.read_uniform(1, 4 * row_count + 1)[0]
    pairs = reader.read_uniform(2 * rotation_count, row_count).reshape(-1, 2)
    angle_codes = reader.read_uniform(rotation_count, 32)
    shifts = (4, 3, 2, 1) if reader.read_uniform(1, 2)[0] else ()
    classes = np.zeros((row_count, column_count), int)
    for start in [0, *(column_count >> shift for shift in shifts if column_count >> shift >= 96)]:
        classes[:, start:] += reader.read((row_count,))[:, None]
    starts = [0]
    while (start := starts[-1] + 1 + min(starts[-1] // 8, 128 // row_count)) < column_count:
        starts.append(start)
    for start, symbol in zip(starts, reader.read((len(starts),)), strict=True):
        classes[:, start:] += symbol
    block_size = 16384 // 4 ** int(reader.read_uniform(1, 4)[0])
    seed = bytes(reader.read_uniform(8, 256).tolist())
    size_codes = read_deltas(math.ceil(row_count * column_count / block_size))
    gain_levels = iter(read_deltas(np.count_nonzero(size_codes)))
    first_lattice_code = 8 * round(math.log2(block_size)) - 30
    bit_counts = [
        (8 + (code - 1) % 8) << ((code - 1) // 8) if 0 < code < first_lattice_code else 0
        for code in size_codes
    ]
    bits = np.unpackbits(np.frombuffer(read_bytes(math.ceil(sum(bit_counts) / 8)), np.uint8))
    stack = AnsStack(read_bytes(int.from_bytes(read_bytes(4), "little")))
    reader.finish()

    signs = generate_signs(seed, 2, block_size)
    # The Sylvester matrix is the Kronecker square of this one.
    hadamard = scipy.linalg.hadamard(math.isqrt(block_size)) / block_size**0.25
    values = []
    for code, bit_count in zip(size_codes, bit_counts, strict=True):
        block = np.zeros(block_size)
        if bit_count:
            block = expand_level(next(gain_levels)) * expand_codeword(bits[:bit_count], block_size)
        elif code:
            block = expand_lattice_codeword(stack, code - first_lattice_code, block_size)
            block *= expand_level(next(gain_levels))
        for row_signs in signs[::-1]:
            block = (hadamard @ block.reshape(hadamard.shape) @ hadamard).ravel() * row_signs
        values.extend(block)
        bits = bits[bit_count:]
    assert int.from_bytes(stack.serialize(), "little") == 2**24 - 1

    matrix = np.zeros((row_count, column_count))
    entries = sorted((-classes[row, column], column, row) for row, column in np.ndindex(matrix.shape))
    for (_, column, row), value in zip(entries, values, strict=False):
        matrix[row, column] = value
    for pair, angle_code in zip(pairs[::-1], angle_codes[::-1], strict=True):
        angle = (angle_code - 15.5) * math.pi / 64
        matrix[pair] = [[math.cos(angle), -math.sin(angle)], [math.sin(angle), math.cos(angle)]] @ matrix[
            pair
        ]
    return matrix


@pytest.mark.parametrize("is_unbiased", [False, True])
@pytest.mark.parametrize("shape", [(15, 70), (201, 128), (37, 600), (9, 2100)])
@pytest.mark.parametrize("max_scale", [20, 2000])
def test_documented_decoder_agrees(shape, is_unbiased, max_scale):
    random_generator = np.random.default_rng(0)
    rows = random_generator.standard_normal((8, shape[1]))[random_generator.integers(8, size=shape[0])]
    matrix = (rows + 0.3 * random_generator.standard_normal(shape)) * np.geomspace(max_scale, 0.2, shape[1])
    code = encode_matrix(
        matrix.astype(np.float32), random_generator, is_unbiased=is_unbiased, rotates_rows=True
    )
    assert len(code.rotations) > 0
    writer = SymbolWriter()
    write_matrix_code(writer, code)
    decoded = decode_documented_matrix(SymbolReader(writer.finish()), *shape)
    np.testing.assert_allclose(decoded, decode_matrix(code), rtol=1e-6, atol=1e-3)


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
