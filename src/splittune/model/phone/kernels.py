"""The elementwise functions that NumPy lacks, or for which it needs many passes over an array."""

import math

import numpy as np

from splittune.kernels.compilation import compile_kernel, export_kernel
from splittune.kernels.signatures import Float32Matrix, Float32Vector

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


@export_kernel(fastmath={"contract", "reassoc"})
def exponentiate_rows(rows: Float32Matrix, maxima: Float32Vector) -> Float32Vector:
    """Replace each row by `exp(row - maximum)`, and return the rows' sums."""
    totals = np.empty(len(rows), np.float32)
    for row_index in range(len(rows)):
        row, maximum, total = rows[row_index], maxima[row_index], _F(0)
        for index in range(len(row)):
            exponential = _compute_exponential(row[index] - maximum)
            row[index] = exponential
            total += exponential
        totals[row_index] = total
    return totals
