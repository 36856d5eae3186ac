"""The encoder's choice of predictors and clusters. It reads only the rows, and may round as it likes.

Columns are weighted so that a row's weighted energy predicts the bits of its residual. The first columns
propose candidates, and forward selection on all columns keeps those that save more bits than they cost.
"""

import math

import numpy as np

from splittune.codec.calibrated.dictionary import RowDictionary
from splittune.codec.calibrated.row_groups import group_rows
from splittune.codec.calibrated.row_kernels import compute_column_variances, compute_row_energies
from splittune.codec.calibrated.row_prediction import (
    MAX_GAIN_CODE,
    MAX_PREDICTOR_COUNT,
    RowPrediction,
    compute_gain_divisor,
)
from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Float32Matrix, Int8Matrix, Int64Matrix, Int64Vector
from splittune.kernels.simd import (
    LANE_COUNT,
    broadcast_value,
    compare_greater,
    compute_magnitudes,
    count_set_bits,
    count_trailing_zeros,
    load_vector,
    select_larger_magnitudes,
    store_vector,
)

_RESIDUAL_ENERGY_RATIO = 0.25
"""Typical of a residual, over its row."""
_KEY_COLUMN_COUNT = 256
_CANDIDATE_COUNT = 10
_PASS_PREDICTOR_LIMITS = (4, MAX_PREDICTOR_COUNT)
"""A later pass takes its candidates from what the earlier ones leave of a row."""
_PREDICTOR_OVERHEAD_BITS = 10
"""Beside its index: its gain, and a margin for what the weighted energy overstates."""
_MIN_CLUSTER_COSINE = 0.86
_MIN_GROUP_COSINE = 0.6
_CHUNK_ROW_COUNT = 128


def select_prediction(
    coefficients: np.ndarray, noise_variance: float, dictionary: RowDictionary, *, groups_rows: bool
) -> RowPrediction:
    row_count, width = coefficients.shape
    variances = compute_column_variances(coefficients[1:]).astype(np.float64)
    column_scales = np.sqrt(_RESIDUAL_ENERGY_RATIO * variances + noise_variance).astype(np.float32)
    unit_rows = _normalize_rows(coefficients[:, :_KEY_COLUMN_COUNT] / column_scales[:_KEY_COLUMN_COUNT])
    counts, joins = np.zeros(row_count, np.int64), np.zeros(row_count, bool)
    indexes = np.zeros((row_count, MAX_PREDICTOR_COUNT), np.int64)
    gains = np.zeros(indexes.shape, np.float32)
    if len(dictionary):
        clusters = dictionary.quantize_rows(len(dictionary), column_scales)
        keys = np.zeros((-(-len(dictionary) // LANE_COUNT) * LANE_COUNT, unit_rows.shape[1]), np.float32)
        keys[: len(dictionary)] = clusters.values[:, :_KEY_COLUMN_COUNT]
        _normalize_rows(keys)
        key_columns = keys.T.copy()
        del keys
        noise_energy = float(np.sum(noise_variance / np.square(column_scales, dtype=np.float64)))
        min_saved_fraction = 1 - 4 ** (-(math.log2(len(dictionary)) + _PREDICTOR_OVERHEAD_BITS) / width)
        for start in range(0, row_count, _CHUNK_ROW_COUNT):
            targets = residuals = coefficients[start : start + _CHUNK_ROW_COUNT] / column_scales
            rows = np.arange(start, start + len(targets))
            for pass_index, max_count in enumerate(_PASS_PREDICTOR_LIMITS):
                # No predictor saves more than a row's residual, and an unchanged row has no new candidates.
                energies = compute_row_energies(residuals, None)
                is_open = energies > min_saved_fraction * (energies + noise_energy)
                if pass_index:
                    is_open &= counts[rows] > 0
                rows, targets = rows[is_open], targets[is_open]
                residuals = _select_predictors(
                    targets,
                    rows,
                    clusters.values,
                    _find_candidates(residuals[is_open, :_KEY_COLUMN_COUNT] @ key_columns, _CANDIDATE_COUNT),
                    max_count,
                    noise_energy,
                    min_saved_fraction,
                    counts,
                    indexes,
                    gains,
                )
        gains /= clusters.row_scales[indexes]
        joins = (counts > 0) & (np.vecdot(unit_rows, key_columns.T[indexes[:, 0]]) > _MIN_CLUSTER_COSINE)
    is_used = np.arange(MAX_PREDICTOR_COUNT) < counts[:, None]
    gain_codes = np.rint(np.nan_to_num(gains[is_used] * compute_gain_divisor(width)))
    return RowPrediction(
        predictor_counts=counts,
        indexes=indexes[is_used],
        gain_codes=gain_codes.clip(-MAX_GAIN_CODE, MAX_GAIN_CODE).astype(np.int64),
        joins_first_predictor=joins,
        new_labels=group_rows(unit_rows[~joins], _MIN_CLUSTER_COSINE),
        group_labels=group_rows(unit_rows, _MIN_GROUP_COSINE) if groups_rows and counts.any() else None,
    )


def _normalize_rows(rows: np.ndarray) -> np.ndarray:
    rows /= np.sqrt(np.maximum(compute_row_energies(rows, None), 1e-30)).astype(np.float32)[:, None]
    return rows


@export_kernel()
def _find_candidates(scores: Float32Matrix, count: int) -> Int64Matrix:
    """Return the columns of the `count` largest magnitudes in each row, padded with column 0.

    `count` is at most `LANE_COUNT`, of which the width is a multiple.
    """
    candidates, magnitudes = np.zeros((len(scores), count), np.int64), np.empty(count, np.float32)
    entries, width, lane_maxima = scores.reshape(-1), scores.shape[1], np.empty(LANE_COUNT, np.float32)
    columns, masks = np.empty(width // LANE_COUNT + 1, np.int64), np.empty(width // LANE_COUNT + 1, np.uint16)
    for row in range(len(scores)):
        # `count` entries reach the `count`th largest of the lanes' maxima, and few others do.
        maxima = broadcast_value(np.float32(0))
        for start in range(row * width, (row + 1) * width, LANE_COUNT):
            maxima = select_larger_magnitudes(compute_magnitudes(load_vector(entries, start)), maxima)
        store_vector(lane_maxima, 0, maxima)
        threshold = np.float32(np.inf)
        for value in lane_maxima:
            is_selected = count_set_bits(compare_greater(maxima, broadcast_value(value))) < count
            threshold = min(threshold, value if is_selected else threshold)
        thresholds, mask_count = broadcast_value(threshold), np.uint64(0)
        for start in range(0, width, LANE_COUNT):
            vector = compute_magnitudes(load_vector(entries, row * width + start))
            mask = np.uint16(~compare_greater(thresholds, vector))
            columns[mask_count], masks[mask_count] = start, mask
            mask_count += np.uint64(mask != 0)
        magnitudes[:] = 0
        for index in range(mask_count):
            mask = masks[index]
            while mask:
                column = columns[index] + count_trailing_zeros(mask)
                mask, magnitude = np.uint16(mask & (mask - 1)), abs(scores[row, column])
                if magnitude > magnitudes[count - 1]:
                    rank = count - 1
                    while rank > 0 and magnitudes[rank - 1] < magnitude:
                        magnitudes[rank], candidates[row, rank] = (
                            magnitudes[rank - 1],
                            candidates[row, rank - 1],
                        )
                        rank -= 1
                    magnitudes[rank], candidates[row, rank] = magnitude, column
    return candidates


@compile_kernel(fastmath={"reassoc", "contract"})
def _compute_dot_product(left: np.ndarray, right: np.ndarray) -> float:
    total = np.float32(0)
    for column in range(len(left)):
        total += left[column] * right[column]
    return np.float64(total)


@export_kernel()
def _select_predictors(
    targets: Float32Matrix,
    rows: Int64Vector,
    clusters: Int8Matrix,
    candidates: Int64Matrix,
    max_count: int,
    noise_energy: float,
    min_saved_fraction: float,
    counts: Int64Vector,
    indexes: Int64Matrix,
    gains: Float32Matrix,
) -> Float32Matrix:
    """Extend `counts` and `indexes` of `rows` from their candidates, refit `gains`, and return the residuals.

    `factors` is the Cholesky factor of the selected clusters' Gram matrix, continued to all others. `norms`
    and `products` are those of the clusters' parts that are orthogonal to the selected ones.
    """
    width, capacity = targets.shape[1], indexes.shape[1] + candidates.shape[1]
    vectors, residuals = np.empty((capacity, width), np.float32), np.empty(targets.shape, np.float32)
    options, selected = np.empty(capacity, np.int64), np.empty(capacity, np.int64)
    factors, projections = np.empty((capacity, capacity)), np.empty(capacity)
    norms, min_norms, products = np.empty(capacity), np.empty(capacity), np.empty(capacity)
    for index, row in enumerate(rows):
        target, residual, kept_count = targets[index], residuals[index], counts[row]
        option_count = kept_count + candidates.shape[1]
        for option in range(option_count):
            options[option] = (
                indexes[row, option] if option < kept_count else candidates[index, option - kept_count]
            )
            source, vector = clusters[options[option]], vectors[option]
            for column in range(width):
                vector[column] = source[column]
            norms[option] = _compute_dot_product(vector, vector)
            min_norms[option] = 1e-3 * norms[option]
            products[option] = _compute_dot_product(vector, target)
        energy, count = noise_energy + _compute_dot_product(target, target), 0
        while count < max_count:
            best, best_saving = count if count < kept_count else -1, min_saved_fraction * energy
            for option in range(kept_count, option_count if best < 0 else 0):
                if norms[option] > min_norms[option] and products[option] ** 2 > best_saving * norms[option]:
                    best, best_saving = option, products[option] ** 2 / norms[option]
            if best < 0:
                break
            length = math.sqrt(norms[best])
            selected[count], projections[count] = best, products[best] / length
            energy -= projections[count] ** 2
            for option in range(option_count):
                product = _compute_dot_product(vectors[option], vectors[best])
                for earlier in range(count):
                    product -= factors[earlier, option] * factors[earlier, best]
                factors[count, option] = product / length
                norms[option] -= factors[count, option] ** 2
                products[option] -= factors[count, option] * projections[count]
            count += 1
        counts[row] = count
        for column in range(width):
            residual[column] = target[column]
        for rank in range(count - 1, -1, -1):
            total = projections[rank]
            for later in range(rank + 1, count):
                total -= factors[rank, selected[later]] * gains[row, later]
            gain, vector = np.float32(total / factors[rank, selected[rank]]), vectors[selected[rank]]
            gains[row, rank], indexes[row, rank] = gain, options[selected[rank]]
            for column in range(width):
                residual[column] -= gain * vector[column]
    return residuals
