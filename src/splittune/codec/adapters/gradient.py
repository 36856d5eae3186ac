"""Unbiased transform coding of the gradient of LoRA matrices.

Each matrix is taken as [length, rank]. Blocks of rows are scaled to equal energy, because the optimizer
rescales the gradient, and so needs noise that is proportional to it. Householder reflections then turn the
strongly correlated rank columns into principal components. The components of all matrices, sorted by
variance, form one vector for the block quantizer.
"""

import itertools
import math
from collections.abc import Sequence

import numpy as np

from splittune.codec.calibrated.allocation import BLOCK_SIZES, allocate_blocks
from splittune.codec.calibrated.block_quantizer import (
    dequantize_blocks,
    quantize_blocks,
    read_blocks,
    write_blocks,
)
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.errors import FrameError
from splittune.kernels.compilation import export_kernel
from splittune.kernels.signatures import Float64Matrix, Int32Vector

_BLOCK_ROW_COUNT = 32
_MAX_REFLECTION_COUNT = 4
_REFLECTION_MAGNITUDE = 31
_MAX_EXPONENT = 160
_VARIANCE_CLASS_COUNT = 16
"""Class `c` holds the components whose variance is near `rank * 2^-c`, with the mean variance at 1."""


def orient_matrices(vector: np.ndarray, shapes: Sequence[tuple[int, int]]) -> list[np.ndarray]:
    """Return a [length, rank] view of each matrix. A and B alternate."""
    ends = itertools.accumulate(map(math.prod, shapes))
    matrices = [
        vector[end - math.prod(shape) : end].reshape(shape) for end, shape in zip(ends, shapes, strict=True)
    ]
    return [matrix if index % 2 else matrix.T for index, matrix in enumerate(matrices)]


def _measure_block_exponents(matrix: np.ndarray) -> np.ndarray:
    """Return the rounded base-2 logarithm of each block's root mean square; -_MAX_EXPONENT if it is zero."""
    starts = np.arange(0, len(matrix), _BLOCK_ROW_COUNT)
    energies = np.add.reduceat(np.einsum("ij,ij->i", matrix, matrix), starts)
    energies /= matrix.shape[1] * np.minimum(len(matrix) - starts, _BLOCK_ROW_COUNT)
    return np.rint(np.log2(np.maximum(energies, 4.0**-_MAX_EXPONENT)) / 2).astype(np.int32)


def _expand_block_scales(exponents: np.ndarray, row_count: int) -> np.ndarray:
    return np.ldexp(1.0, exponents).repeat(_BLOCK_ROW_COUNT)[:row_count, None]


@export_kernel()
def _reflect_columns(matrix: Float64Matrix, codes: Int32Vector) -> None:
    """Reflect the last `len(codes) + 1` columns in place. The operation is its own inverse."""
    normal, energy = np.empty(len(codes) + 1), 0.0
    for index in range(len(normal)):
        normal[index] = codes[index - 1] - _REFLECTION_MAGNITUDE if index else _REFLECTION_MAGNITUDE
        energy += normal[index] * normal[index]
    for row in range(len(matrix)):
        columns, product = matrix[row, -len(normal) :], 0.0
        for index in range(len(normal)):
            product += columns[index] * normal[index]
        for index in range(len(normal)):
            columns[index] -= product * (normal[index] * (2 / energy))


def _find_reflection(gram: np.ndarray) -> np.ndarray:
    """Return the codes of a reflection that moves the principal axis to the first column."""
    normal = np.linalg.eigh(gram)[1][:, -1]
    normal[0] += math.copysign(1, normal[0])
    return np.rint(normal[1:] * _REFLECTION_MAGNITUDE / normal[0]).astype(np.int32) + _REFLECTION_MAGNITUDE


def _list_normal_lengths(rank: int) -> range:
    return range(rank, max(rank - _MAX_REFLECTION_COUNT, 1), -1)


def _sort_components(components: list[tuple[int, np.ndarray]]) -> list[np.ndarray]:
    """Return the columns of (variance class, column) pairs, in a stable order by class."""
    return [column for _, column in sorted(components, key=lambda component: component[0])]


def encode_adapter_gradient(
    gradient: np.ndarray,
    shapes: Sequence[tuple[int, int]],
    noise_ratio: float,
    random_generator: np.random.Generator,
) -> bytes:
    """Return a payload that decodes to `gradient` plus zero-mean noise of `noise_ratio` times its energy."""
    writer = SymbolWriter()
    components: list[tuple[int, np.ndarray]] = []
    for matrix in orient_matrices(gradient.astype(np.float64), shapes):
        is_nonzero = matrix.any()  # The gradient of A is zero while B is.
        writer.write_uniform(int(is_nonzero), 2)
        if not is_nonzero:
            continue
        exponents = _measure_block_exponents(matrix)
        max_exponent = exponents.max()
        writer.write_uniform(max_exponent + _MAX_EXPONENT, 2 * _MAX_EXPONENT)
        writer.write_differences(exponents - max_exponent)
        matrix = matrix / _expand_block_scales(exponents, len(matrix))
        rank = matrix.shape[1]
        gram = matrix.T @ matrix
        reflections = np.eye(rank)
        for length in _list_normal_lengths(rank):
            codes = _find_reflection((reflections.T @ gram @ reflections)[-length:, -length:])
            writer.write_uniform(codes, 2 * _REFLECTION_MAGNITUDE + 1)
            _reflect_columns(reflections, codes)
        columns = reflections.T @ matrix.T
        classes = np.rint(-np.log2(np.maximum(np.square(columns).mean(axis=1) / rank, 1e-30)))
        classes = classes.clip(0, _VARIANCE_CLASS_COUNT - 1).astype(np.int32)
        writer.write_uniform(classes, _VARIANCE_CLASS_COUNT)
        components += zip(classes.tolist(), columns, strict=True)

    if components:
        values = np.concatenate(_sort_components(components))
        deviation = math.sqrt(noise_ratio * np.square(values).mean())
        padded = np.zeros(len(values) + BLOCK_SIZES[0], np.float32)
        padded[: len(values)] = values / deviation
        blocks, rates = allocate_blocks(padded, len(values), is_unbiased=True)
        write_blocks(writer, quantize_blocks(deviation * blocks, rates, True, random_generator))
    return writer.finish()


def decode_adapter_gradient(payload: bytes, shapes: Sequence[tuple[int, int]]) -> np.ndarray:
    reader = SymbolReader(payload)
    gradient = np.zeros(sum(math.prod(shape) for shape in shapes))
    components: list[tuple[int, np.ndarray]] = []
    transforms = []
    for matrix in orient_matrices(gradient, shapes):
        if not reader.read_uniform(1, 2)[0]:
            continue
        row_count, rank = matrix.shape
        max_exponent = reader.read_uniform(1, 2 * _MAX_EXPONENT) - _MAX_EXPONENT
        exponents = max_exponent + reader.read_differences(math.ceil(row_count / _BLOCK_ROW_COUNT))
        if np.abs(exponents).max() > _MAX_EXPONENT:
            raise FrameError(f"adapter gradient has a block exponent beyond {_MAX_EXPONENT}")
        normals = [
            reader.read_uniform(length - 1, 2 * _REFLECTION_MAGNITUDE + 1)
            for length in _list_normal_lengths(rank)
        ]
        transforms.append((matrix, exponents.astype(np.int32), normals))
        classes = reader.read_uniform(rank, _VARIANCE_CLASS_COUNT)
        components += zip(classes.tolist(), matrix.T, strict=True)

    if columns := _sort_components(components):
        ends = list(itertools.accumulate(map(len, columns)))
        vector = dequantize_blocks(read_blocks(reader, ends[-1])).ravel()
        if not np.isfinite(vector).all():
            raise FrameError("the decoded adapter gradient contains NaN or infinity")
        for column, end in zip(columns, ends, strict=True):
            column[:] = vector[end - len(column) : end]
    reader.finish()
    for matrix, exponents, normals in transforms:
        reflections = np.eye(matrix.shape[1])
        for codes in reversed(normals):
            _reflect_columns(reflections, codes)
        matrix[:] = matrix @ reflections * _expand_block_scales(exponents, len(matrix))
    with np.errstate(over="ignore"):  # The caller refuses infinity.
        return gradient.astype(np.float32)
