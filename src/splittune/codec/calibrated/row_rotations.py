"""An orthonormal transform across the rows of a batch, built from rotations of two rows each.

Many rows of a batch are nearly parallel. Rotating such a pair moves what they share into one row and leaves a
small difference in the other. The encoder repeats this greedily on the Gram matrix while a rotation saves
more bits than it costs. Being orthonormal, the transform keeps the size of the noise and its zero mean.
"""

import math

import numpy as np

from splittune.codec.calibrated.row_kernels import compute_column_variances
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.products import NUMPY_PRODUCTS, Products
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Float32Matrix, Float32Vector, Int32Matrix
from splittune.kernels.simd import (
    LANE_COUNT,
    add_unfused,
    broadcast_value,
    load_vector,
    multiply_unfused,
    store_vector,
)

ANGLE_COUNT = 32
ANGLE_STEP = math.pi / (2 * ANGLE_COUNT)
_ANGLES = (np.arange(ANGLE_COUNT) + 0.5 - ANGLE_COUNT / 2) * ANGLE_STEP
_COSINES, _SINES = np.cos(_ANGLES).astype(np.float32), np.sin(_ANGLES).astype(np.float32)
_MAX_ROTATIONS_PER_ROW = 4
_MAX_GROUP_ROW_COUNT = 4352
"""Rows are paired within groups, so that time and memory stay linear in the batch size."""
_MIN_SAVED_BITS = 24


def select_rotations(
    matrix: np.ndarray, noise_variance: float, products: Products = NUMPY_PRODUCTS
) -> np.ndarray:
    """Return int32 [rotation_count, 3]: two row indexes and an angle code, in order of application."""
    # With this weighting, the log-determinant of the Gram matrix's diagonal approximates the rate.
    weights = 1 / (compute_column_variances(matrix) + noise_variance)
    min_correlation = 1 - 2.0 ** (-2 * _MIN_SAVED_BITS / matrix.shape[1])
    parts, start = [], 0
    for group in np.array_split(matrix, math.ceil(len(matrix) / _MAX_GROUP_ROW_COUNT)):
        weighted = group * np.sqrt(weights)
        # In bfloat16 the product is indefinite at fine noise targets, which ends the search early.
        gram = products.compute_gram(weighted)
        energies = gram.diagonal() + np.float32(noise_variance * weights.sum())
        np.fill_diagonal(gram, 0)
        rotations = _search_rotations(gram, energies, min_correlation, _MAX_ROTATIONS_PER_ROW * len(group))
        rotations[:, :2] += start
        parts.append(rotations)
        start += len(group)
    return np.concatenate(parts)


def write_rotations(writer: SymbolWriter, rotations: np.ndarray, row_count: int) -> None:
    writer.write_uniform(len(rotations), _MAX_ROTATIONS_PER_ROW * row_count + 1)
    writer.write_uniform(rotations[:, :2], row_count)
    writer.write_uniform(rotations[:, 2], ANGLE_COUNT)


def read_rotations(reader: SymbolReader, row_count: int) -> np.ndarray:
    count = int(reader.read_uniform(1, _MAX_ROTATIONS_PER_ROW * row_count + 1)[0])
    pairs = reader.read_uniform(2 * count, row_count).reshape(count, 2)
    return np.column_stack([pairs, reader.read_uniform(count, ANGLE_COUNT)])


@export_kernel()
def rotate_rows(matrix: Float32Matrix, rotations: Int32Matrix, is_inverse: bool) -> None:
    """Apply `rotations` to float32 `matrix` in place, or undo them."""
    entries, width = matrix.reshape(-1), matrix.shape[1]
    vector_width = width - width % LANE_COUNT
    for step in range(len(rotations)):
        index = len(rotations) - 1 - step if is_inverse else step
        first, second, angle_code = (
            rotations[index, 0] * width,
            rotations[index, 1] * width,
            rotations[index, 2],
        )
        cosine, sine = _COSINES[angle_code], -_SINES[angle_code] if is_inverse else _SINES[angle_code]
        cosines, sines, negated_sines = broadcast_value(cosine), broadcast_value(sine), broadcast_value(-sine)
        for column in range(0, vector_width, LANE_COUNT):
            lefts, rights = load_vector(entries, first + column), load_vector(entries, second + column)
            new_lefts = add_unfused(multiply_unfused(cosines, lefts), multiply_unfused(sines, rights))
            new_rights = add_unfused(
                multiply_unfused(cosines, rights), multiply_unfused(negated_sines, lefts)
            )
            store_vector(entries, first + column, new_lefts)
            store_vector(entries, second + column, new_rights)
        for column in range(vector_width, width):
            left, right = entries[first + column], entries[second + column]
            entries[first + column] = cosine * left + sine * right
            entries[second + column] = cosine * right - sine * left


@compile_kernel(fastmath=True)
def _find_maximum(values: np.ndarray) -> int:
    """`argmax` of non-negative float32 values. They order as their bit patterns do, which vectorizes."""
    patterns = values.view(np.int32)
    maximum = 0
    for index in range(len(patterns)):
        maximum = max(maximum, patterns[index] << 32 | len(patterns) - 1 - index)
    return len(patterns) - 1 - (maximum & 0xFFFFFFFF)


@compile_kernel(fastmath=True)
def _find_partner(gram: np.ndarray, energies: np.ndarray, row: int, scratch: np.ndarray) -> tuple[int, float]:
    """Return the row that has the largest squared correlation with `row`, and that value."""
    for index in range(len(energies)):
        scratch[index] = gram[row, index] * gram[row, index] / energies[index]
    partner = _find_maximum(scratch)
    return partner, scratch[partner] / energies[row]


@export_kernel()
def _search_rotations(
    gram: Float32Matrix, energies: Float32Vector, min_correlation: float, max_count: int
) -> Int32Matrix:
    """`gram` has a zero diagonal and `energies` holds the diagonal. Both are overwritten."""
    row_count = len(energies)
    scratch, correlations = np.empty(row_count, np.float32), np.empty(row_count, np.float32)
    for row in range(row_count):
        correlations[row] = _find_partner(gram, energies, row, scratch)[1]
    rotations, count = np.empty((max_count, 3), np.int32), 0
    min_energy = energies.min() * np.float32(1e-6)
    while count < max_count:
        first = _find_maximum(correlations)
        if not correlations[first] >= min_correlation:
            break
        # An entry of `correlations` is stale if its partner was rotated since.
        second, correlation = _find_partner(gram, energies, first, scratch)
        if not correlation >= 0.999 * correlations[first]:
            correlations[first] = correlation
            continue
        product, difference = gram[first, second], energies[first] - energies[second]
        ideal_angle = math.atan2(2 * product * math.copysign(1, difference), abs(difference)) / 2
        angle_code = min(max(int(ideal_angle / ANGLE_STEP + ANGLE_COUNT / 2), 0), ANGLE_COUNT - 1)
        angle = _ANGLES[angle_code]
        shift = math.sin(2 * angle) * product - math.sin(angle) ** 2 * difference
        first_energy = max(energies[first] + shift, min_energy)
        second_energy = max(energies[second] - shift, min_energy)
        if first_energy / energies[first] * second_energy / energies[second] > 1 - min_correlation:
            # The rounding of the angle takes away the gain.
            correlations[first] = 0
            continue
        energies[first], energies[second] = first_energy, second_energy
        rotations[count, 0], rotations[count, 1], rotations[count, 2] = first, second, angle_code
        rotate_rows(gram, rotations[count : count + 1], np.bool_(False))
        gram[first, first] = gram[second, second] = 0
        remaining_product = math.cos(2 * angle) * product - math.sin(2 * angle) * difference / 2
        gram[first, second] = gram[second, first] = remaining_product
        for row in (first, second):
            for index in range(row_count):
                gram[index, row] = gram[row, index]
            correlations[row] = _find_partner(gram, energies, row, scratch)[1]
        count += 1
    return rotations[:count]
