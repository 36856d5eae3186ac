"""Codes a matrix with a mean noise variance of 1. The caller scales the rows to set the precision.

After the row rotations, sorting the entries by their variance classes gives blocks of nearly equal variance.
Each block's bits follow from its measured variance, so the rate takes nothing from the calibration.
"""

from dataclasses import dataclass

import numpy as np

from splittune.codec.calibrated.allocation import BLOCK_SIZES, allocate_blocks, compute_noise_at_rate
from splittune.codec.calibrated.block_quantizer import (
    QuantizedBlocks,
    dequantize_blocks,
    quantize_blocks,
    read_blocks,
    write_blocks,
)
from splittune.codec.calibrated.entry_order import add_entries, sort_entries
from splittune.codec.calibrated.row_rotations import (
    read_rotations,
    rotate_rows,
    select_rotations,
    write_rotations,
)
from splittune.codec.calibrated.variance_classes import (
    VarianceClasses,
    classify_variances,
    read_classes,
    write_classes,
)
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.products import NUMPY_PRODUCTS, Products

MAX_MAGNITUDE = 2.0**24
"""Larger entries exceed the precision of float32 at a noise variance of 1."""


@dataclass(frozen=True)
class RowStructure:
    rotations: np.ndarray
    classes: VarianceClasses
    """Of the rotated rows."""


@dataclass(frozen=True)
class MatrixCode(RowStructure):
    blocks: QuantizedBlocks


def encode_matrix(
    matrix: np.ndarray,
    random_generator: np.random.Generator,
    *,
    is_unbiased: bool,
    rotates_rows: bool,
    min_rate: float = 0.0,
    products: Products = NUMPY_PRODUCTS,
) -> MatrixCode:
    """Encode a float32 matrix whose entries are below `MAX_MAGNITUDE`. `matrix` is overwritten.

    The noise is lower than 1 where an ideal quantizer would need fewer than `min_rate` bits a value.
    """
    structure, values = _sort_values(matrix, rotates_rows, products)
    blocks, rates = allocate_blocks(values, matrix.size, is_unbiased, min_rate)
    quantized = quantize_blocks(blocks, rates, is_unbiased, random_generator)
    return MatrixCode(structure.rotations, structure.classes, quantized)


def measure_noise_variance(matrix: np.ndarray, min_rate: float, products: Products) -> float:
    """Return the noise of an unbiased `encode_matrix` with rotations, at most 1. `matrix` is overwritten."""
    values = _sort_values(matrix, True, products)[1]
    return compute_noise_at_rate(*allocate_blocks(values, matrix.size, True, min_rate), matrix.size)


def _sort_values(
    matrix: np.ndarray, rotates_rows: bool, products: Products
) -> tuple[RowStructure, np.ndarray]:
    rotations = select_rotations(matrix, 1.0, products) if rotates_rows else np.zeros((0, 3), np.int32)
    rotate_rows(matrix, rotations, False)
    classes = classify_variances(matrix, uses_bands=rotates_rows)
    values = np.empty(matrix.size + BLOCK_SIZES[0], np.float32)
    values[matrix.size :] = 0
    sort_entries(matrix, classes, values)
    return RowStructure(rotations, classes), values


def add_decoded_matrix(
    code: MatrixCode, scales: np.ndarray, rows: np.ndarray, destination: np.ndarray
) -> None:
    """`destination[rows] += decode_matrix(code) * scales[:, None]`."""
    values = dequantize_blocks(code.blocks, spare_count=1).ravel()
    add_entries(values, code.classes, code.rotations, scales, rows, destination)


def decode_matrix(code: MatrixCode) -> np.ndarray:
    matrix = np.zeros(code.classes.shape, np.float32)
    add_decoded_matrix(code, np.ones(len(matrix), np.float32), np.arange(len(matrix)), matrix)
    return matrix


def write_row_structure(writer: SymbolWriter, structure: RowStructure) -> None:
    write_rotations(writer, structure.rotations, structure.classes.shape[0])
    write_classes(writer, structure.classes)


def read_row_structure(reader: SymbolReader, row_count: int, column_count: int) -> RowStructure:
    return RowStructure(read_rotations(reader, row_count), read_classes(reader, row_count, column_count))


def write_matrix_code(writer: SymbolWriter, code: MatrixCode) -> None:
    write_row_structure(writer, code)
    write_blocks(writer, code.blocks)


def read_matrix_code(reader: SymbolReader, row_count: int, column_count: int) -> MatrixCode:
    structure = read_row_structure(reader, row_count, column_count)
    return MatrixCode(structure.rotations, structure.classes, read_blocks(reader, row_count * column_count))
