"""The fewest bits with which Gaussian blocks of known variance meet a mean noise target."""

import math

import numpy as np

from splittune.codec.calibrated.row_kernels import compute_row_energies
from splittune.kernels.compilation import export_kernel
from splittune.kernels.signatures import Float64Vector

BLOCK_SIZES = (16384, 4096, 1024, 256)
_BLOCK_OVERHEAD_BITS = 8
"""The size code and the gain of a block, and the loss at the start of its path."""
_BISECTION_COUNT = 24
_LOG_WATER_LEVEL_RANGE = (-8.0, 24.0)
_MAX_PRODUCT = 2.0**500


def allocate_blocks(
    values: np.ndarray, value_count: int, is_unbiased: bool, min_rate: float = 0.0
) -> tuple[np.ndarray, np.ndarray]:
    """Return the blocks that need the fewest bits for a mean noise variance of 1, and their ideal rates.

    `values` is float32, with `BLOCK_SIZES[0]` zeros after its first `value_count` entries.
    """
    padded_count = -(-value_count // BLOCK_SIZES[0]) * BLOCK_SIZES[0]
    energies = compute_row_energies(values[:padded_count].reshape(-1, BLOCK_SIZES[-1]), None)
    block_size, rates = _select_block_size(energies, value_count, is_unbiased, float(min_rate))
    return values[: len(rates) * block_size].reshape(-1, block_size), rates


@export_kernel()
def _select_block_size(
    energies: Float64Vector, value_count: int, is_unbiased: bool, min_rate: float
) -> tuple[int, Float64Vector]:
    """`energies` are those of the smallest blocks. Return a block size and its ideal rates."""
    min_bit_count, best_size, best_rates = math.inf, 0, energies
    for block_size in BLOCK_SIZES:
        variances, part_count = np.zeros(-(-value_count // block_size)), block_size // BLOCK_SIZES[-1]
        for index in range(len(variances) * part_count):
            variances[index // part_count] += energies[index] / block_size
        fill_fraction = value_count / (len(variances) * block_size)
        rates = compute_ideal_rates(variances, fill_fraction, is_unbiased, 0.0)
        rate_sum, bit_count = 0.0, 0.0
        for rate in rates:
            rate_sum += rate
            bit_count += block_size * rate + _BLOCK_OVERHEAD_BITS * (rate != 0)
        if bit_count > min_bit_count:
            break
        if rate_sum / len(rates) < fill_fraction * min_rate:
            rates = compute_ideal_rates(variances, fill_fraction, is_unbiased, fill_fraction * min_rate)
        min_bit_count, best_size, best_rates = bit_count, block_size, rates
    return best_size, best_rates


def compute_noise_at_rate(blocks: np.ndarray, rates: np.ndarray, value_count: int) -> float:
    """Return the mean noise variance, at most 1, of an unbiased result of `allocate_blocks`."""
    errors = compute_row_energies(blocks, None) / np.maximum(4**rates - 1, 1e-30)
    return min(float(errors.sum()) / value_count, 1.0) or 1.0


@export_kernel(fastmath={"reassoc"})
def compute_ideal_rates(
    variances: Float64Vector, noise_variance: float, is_unbiased: bool, min_rate: float
) -> Float64Vector:
    """Return the bits a value of an ideal quantizer, for equally large blocks.

    Noise `d` on variance `v` costs `log2(v / d) / 2`, or `log2(1 + v / d) / 2` if it must have mean zero
    for every input. Minimizing the total gives `d = min(v, w)` (reverse water-filling) in the first case and
    `d * (d + v) = w * v` in the second, for one water level `w`. The level is then lowered, to at least
    `noise_variance / 256`, until the mean rate reaches `min_rate`.
    """
    count, ratio_sum = len(variances), 0.0
    ratios, noises, rates = np.empty(count), np.empty(count), np.zeros(count)
    for index in range(count):
        ratios[index] = max(variances[index] / noise_variance, 1e-30)
        ratio_sum += ratios[index]
    if not (is_unbiased or min_rate) and ratio_sum <= count:
        return rates
    low, high = _LOG_WATER_LEVEL_RANGE
    for _ in range(_BISECTION_COUNT):
        middle = (low + high) / 2
        water_level, noise_sum = 2.0**middle, 0.0
        for index in range(count):
            if is_unbiased:
                noises[index] = 2 * water_level / (1 + math.sqrt(1 + 4 * water_level / ratios[index]))
            else:
                noises[index] = min(ratios[index], water_level)
            noise_sum += noises[index]
        is_too_high = noise_sum > count
        if min_rate and not is_too_high:
            # One logarithm serves many blocks.
            log_sum, product = 0.0, 1.0
            for index in range(count):
                product *= ratios[index] / noises[index] + is_unbiased
                if product > _MAX_PRODUCT or index == count - 1:
                    log_sum, product = log_sum + math.log2(product), 1.0
            is_too_high = log_sum / 2 < min_rate * count
        low, high = (low, middle) if is_too_high else (middle, high)
    for index in range(count):
        rates[index] = math.log2(ratios[index] / noises[index] + is_unbiased) / 2
    return rates
