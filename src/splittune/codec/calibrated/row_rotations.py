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
    allocate_aligned,
    broadcast_value,
    compare_greater,
    count_trailing_zeros,
    find_max_lane,
    load_vector,
    multiply_unfused,
    select_larger_magnitudes,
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
        weighted = np.zeros((-(-len(group) // LANE_COUNT) * LANE_COUNT, group.shape[1]), np.float32)
        np.multiply(group, np.sqrt(weights), out=weighted[: len(group)])
        # In bfloat16 the product is indefinite at fine noise targets, which ends the search early.
        gram = products.compute_gram(weighted)
        energies = gram.diagonal()[: len(group)] + np.float32(noise_variance * weights.sum())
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


@compile_kernel(forceinline=True)
def _find_index(values: np.ndarray, maximum: np.float32) -> int:
    """Return the first index of `maximum` in `values`, whose length is a multiple of `LANE_COUNT`."""
    for start in range(0, len(values), LANE_COUNT):
        mask = np.uint16(~compare_greater(broadcast_value(maximum), load_vector(values, start)))
        if mask:
            return start + count_trailing_zeros(mask)
    return 0


@compile_kernel()
def _find_maximum(values: np.ndarray) -> int:
    maxima = broadcast_value(np.float32(0))
    for start in range(0, len(values), LANE_COUNT):
        maxima = select_larger_magnitudes(load_vector(values, start), maxima)
    return _find_index(values, find_max_lane(maxima))


@compile_kernel()
def _score_partners(entries: np.ndarray, row: int, inverse_energies: np.ndarray, scores: np.ndarray) -> float:
    """Fill `scores` with the squared correlations with `row`, times its energy. Return the largest."""
    maxima = broadcast_value(np.float32(0))
    for start in range(0, len(scores), LANE_COUNT):
        products = load_vector(entries, row * len(scores) + start)
        vector = products * products * load_vector(inverse_energies, start)
        store_vector(scores, start, vector)
        maxima = select_larger_magnitudes(vector, maxima)
    return find_max_lane(maxima)


@compile_kernel()
def _update_row(gram: np.ndarray, row: int, rotations: np.ndarray, start: int, end: int) -> None:
    """Apply `rotations[start:end]` to the columns of one row."""
    for index in range(np.uint64(start), np.uint64(end)):
        first, second = np.uint32(rotations[index, 0]), np.uint32(rotations[index, 1])
        cosine, sine = _COSINES[np.uint32(rotations[index, 2])], _SINES[np.uint32(rotations[index, 2])]
        left, right = gram[np.uint64(row), first], gram[np.uint64(row), second]
        gram[np.uint64(row), first] = cosine * left + sine * right
        gram[np.uint64(row), second] = cosine * right - sine * left


@export_kernel()
def _search_rotations(
    gram: Float32Matrix, energies: Float32Vector, min_correlation: float, max_count: int
) -> Int32Matrix:
    """`gram` is padded with zeros to a multiple of `LANE_COUNT`. It and `energies` are overwritten.

    A rotation changes two rows and two columns. A column has a cache line for each entry, so a row takes
    those changes only when it is next read. `update_counts` holds the rotations that each row has taken.
    """
    entries, update_counts = gram.reshape(-1), np.zeros(len(gram), np.int64)
    scores, inverse_energies = allocate_aligned(len(gram)), allocate_aligned(len(gram))
    correlations = allocate_aligned(len(gram))
    min_energy = np.float32(np.inf)
    for row in range(len(gram)):
        gram[row, row] = correlations[row] = 0
        inverse_energies[row] = 1 / energies[row] if row < len(energies) else 0
    for row, energy in enumerate(energies):
        correlations[row] = _score_partners(entries, row, inverse_energies, scores) / energy
        min_energy = min(min_energy, energy * np.float32(1e-6))
    rotations, count = np.empty((max_count, 3), np.int32), np.int64(0)
    while count < max_count:
        first = _find_maximum(correlations)
        if not (correlations[first] >= min_correlation and first < len(energies)):
            break
        # An entry of `correlations` is stale if its partner was rotated since.
        _update_row(gram, first, rotations, update_counts[first], count)
        update_counts[first] = count
        score = _score_partners(entries, first, inverse_energies, scores)
        if not score / energies[first] >= 0.999 * correlations[first]:
            correlations[first] = score / energies[first]
            continue
        second = _find_index(scores, score)
        if second >= len(energies):  # Only a NaN leads here.
            break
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
        inverse_energies[first], inverse_energies[second] = 1 / first_energy, 1 / second_energy
        _update_row(gram, second, rotations, update_counts[second], count)
        rotations[count, 0], rotations[count, 1], rotations[count, 2] = first, second, angle_code
        rotate_rows(gram, rotations[count : count + 1], np.bool_(False))
        gram[first, first] = gram[second, second] = 0
        remaining_product = math.cos(2 * angle) * product - math.sin(2 * angle) * difference / 2
        gram[first, second] = gram[second, first] = remaining_product
        count += 1
        for row in (first, second):
            update_counts[row] = count
            correlations[row] = _score_partners(entries, row, inverse_energies, scores) / energies[row]
    return rotations[:count]
