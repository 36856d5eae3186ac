"""The elementwise functions that NumPy lacks, or for which it needs many passes over an array."""

import math

import numpy as np

from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Float32Cube, Float32Matrix, Float32Vector

ACTIVATION_NAMES = ("gelu", "gelu_tanh", "silu")
_F = np.float32
_MIN_EXPONENT = _F(-50)
"""Smaller ones give 0. NumPy cannot flush the denormals that their products would be, which are slow."""
_TANH_LINEAR, _TANH_CUBIC = _F(math.sqrt(8 / math.pi)), _F(0.044715 * math.sqrt(8 / math.pi))


@compile_kernel(inline="always")
def _compute_exponential(exponent: np.float32) -> np.float32:
    """For `exponent <= 0`, within 3e-7 near 0. numba does not vectorize `math.exp`."""
    power = np.rint((exponent if exponent > _MIN_EXPONENT else _MIN_EXPONENT) * _F(1 / math.log(2)))
    rest = exponent - power * _F(math.log(2))
    series = _F(1 / 24) + rest * (_F(1 / 120) + rest * _F(1 / 720))
    series = _F(1) + rest * (_F(1) + rest * (_F(1 / 2) + rest * (_F(1 / 6) + rest * series)))
    scale = np.int32((np.int32(power) + 127) << 23).view(np.float32)
    return _F(0) if exponent < _MIN_EXPONENT else series * scale


@compile_kernel(inline="always")
def _compute_normal_distribution(value: np.float32) -> tuple[np.float32, np.float32]:
    """Return the cumulative probability and the density. This is 26.2.17 of Abramowitz and Stegun."""
    density = _F(1 / math.sqrt(math.tau)) * _compute_exponential(_F(-0.5) * value * value)
    ratio = _F(1) / (_F(1) + _F(0.2316419) * abs(value))
    series = _F(1.781477937) + ratio * (_F(-1.821255978) + ratio * _F(1.330274429))
    tail = density * ratio * (_F(0.319381530) + ratio * (_F(-0.356563782) + ratio * series))
    return (tail if value < 0 else _F(1) - tail), density


@compile_kernel(inline="always")
def _compute_logistic_distribution(
    value: np.float32, linear: np.float32, cubic: np.float32
) -> tuple[np.float32, np.float32]:
    """Return `sigmoid(linear * value + cubic * value ** 3)` and its derivative."""
    square = value * value
    exponential = _compute_exponential(-abs(value) * (linear + cubic * square))
    larger = _F(1) / (_F(1) + exponential)
    smaller = exponential * larger
    return (smaller if value < 0 else larger), smaller * larger * (linear + _F(3) * cubic * square)


@compile_kernel()
def _store_activation(
    values: np.ndarray, gradient: np.ndarray | None, index: int, gate: np.float32, slope: np.float32
) -> None:
    if gradient is None:
        values[index] *= gate
    else:
        gradient[index] *= gate + values[index] * slope


@export_kernel(fastmath={"contract"})
def apply_activation(kind: int, values: Float32Vector, gradient: Float32Vector | None) -> None:
    """Replace `values` by their activation, or else multiply `gradient` by its derivative.

    `kind` is an index into ACTIVATION_NAMES. Each activation is a value times a cumulative probability.
    """
    linear, cubic = (_TANH_LINEAR, _TANH_CUBIC) if kind == 1 else (_F(1), _F(0))
    if kind == 0:
        for index in range(len(values)):
            gate, slope = _compute_normal_distribution(values[index])
            _store_activation(values, gradient, index, gate, slope)
    else:
        for index in range(len(values)):
            gate, slope = _compute_logistic_distribution(values[index], linear, cubic)
            _store_activation(values, gradient, index, gate, slope)


@compile_kernel(inline="always")
def _order_bits(bits: np.int32) -> np.int32:
    """Map a float's bits to an integer of the same order, or back."""
    return np.int32(bits ^ ((bits >> 31) & 0x7FFFFFFF))


@compile_kernel(inline="always")
def _find_maximum(values: np.ndarray, initial: np.float32) -> np.float32:
    """Compare integers, since LLVM vectorizes no maximum of floats that may be NaN."""
    maximum = _order_bits(_F(initial).view(np.int32))
    for index in range(len(values)):
        maximum = np.int32(max(maximum, _order_bits(_F(values[index]).view(np.int32))))
    return _order_bits(maximum).view(np.float32)


@compile_kernel(fastmath={"contract", "reassoc"})
def _exponentiate_row(row: np.ndarray, maximum: np.float32) -> np.float32:
    """Replace `row` by `exp(row - maximum)`, and return its sum."""
    total = _F(0)
    for index in range(len(row)):
        exponential = _compute_exponential(row[index] - maximum)
        row[index] = exponential
        total += exponential
    return total


@compile_kernel()
def exponentiate_rows(rows: np.ndarray, maxima: np.ndarray) -> np.ndarray:
    """Replace each row by `exp(row - maximum)`, and return the rows' sums."""
    totals = np.empty(len(rows), np.float32)
    for row_index in range(len(rows)):
        totals[row_index] = _exponentiate_row(rows[row_index], maxima[row_index])
    return totals


@export_kernel()
def extend_softmax(
    logits: Float32Matrix, maxima: Float32Vector, totals: Float32Vector, row_sums: Float32Matrix
) -> None:
    """Replace each row of `logits` by `exp(row - maximum)`, and add its sum to `totals`.

    Where `logits` raise a row's maximum, its entries of `totals` and `row_sums` are rescaled first.
    """
    for row_index in range(len(logits)):
        maximum = _find_maximum(logits[row_index], maxima[row_index])
        if maximum != maxima[row_index]:
            factor = _compute_exponential(maxima[row_index] - maximum)
            maxima[row_index] = maximum
            totals[row_index] *= factor
            for index in range(row_sums.shape[1]):
                row_sums[row_index, index] *= factor
        totals[row_index] += _exponentiate_row(logits[row_index], maximum)


@export_kernel()
def apply_masked_softmax(scores: Float32Cube, mask: Float32Cube, scale: float) -> None:
    """In place. `scores` is [bin, head * slot, slot], and `mask`, which is added, is [bin, slot, slot]."""
    bin_count, row_count, width = scores.shape
    for bin_index in range(bin_count):
        for row_index in range(row_count):
            row, mask_row = scores[bin_index, row_index], mask[bin_index, row_index % width]
            for index in range(width):
                row[index] = row[index] * _F(scale) + mask_row[index]
            factor = _F(1) / _exponentiate_row(row, _find_maximum(row, _F(-np.inf)))
            for index in range(width):
                row[index] *= factor


@compile_kernel(fastmath={"contract", "reassoc"})
def _compute_mean_product(left: np.ndarray, right: np.ndarray | None) -> np.float32:
    total = _F(0)
    for index in range(len(left)):
        total += left[index] if right is None else left[index] * right[index]
    return total / _F(len(left))


@export_kernel()
def normalize_rows(
    rows: Float32Matrix, weight: Float32Vector, bias: Float32Vector, is_centered: bool, epsilon: float
) -> tuple[Float32Matrix, Float32Matrix, Float32Vector]:
    """Return a norm's output, its rows before `weight` and `bias`, and the scale of each row."""
    output, normalized = np.empty_like(rows), np.empty_like(rows)
    scales = np.empty(len(rows), np.float32)
    for row_index in range(len(rows)):
        row, result = rows[row_index], normalized[row_index]
        mean = _compute_mean_product(row, None) if is_centered else _F(0)
        for index in range(len(row)):
            result[index] = row[index] - mean
        scale = scales[row_index] = _F(1) / np.sqrt(_compute_mean_product(result, result) + _F(epsilon))
        for index in range(len(row)):
            result[index] *= scale
            output[row_index, index] = result[index] * weight[index] + bias[index]
    return output, normalized, scales


@export_kernel()
def backpropagate_norm(
    gradient: Float32Matrix,
    weight: Float32Vector,
    is_centered: bool,
    normalized: Float32Matrix,
    scales: Float32Vector,
) -> Float32Matrix:
    """Return the gradient at the input of `normalize_rows`, given its last two results."""
    results = np.empty_like(gradient)
    for row_index in range(len(gradient)):
        row, result, scale = normalized[row_index], results[row_index], scales[row_index]
        for index in range(len(row)):
            result[index] = gradient[row_index, index] * weight[index]
        mean = _compute_mean_product(result, None) if is_centered else _F(0)
        for index in range(len(row)):
            result[index] -= mean
        projection = _compute_mean_product(result, row)
        for index in range(len(row)):
            result[index] = (result[index] - row[index] * projection) * scale
    return results
