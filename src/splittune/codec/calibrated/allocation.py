"""The fewest bits with which Gaussian blocks of known variance meet a mean noise target."""

import math

import numpy as np

from splittune.codec.calibrated.row_kernels import compute_row_energies

BLOCK_SIZES = (16384, 4096, 1024, 256)
_BLOCK_OVERHEAD_BITS = 8
"""The size code and the gain of a block, and the loss at the start of its path."""
_BISECTION_COUNT = 24
_LOG_WATER_LEVEL_RANGE = (-8.0, 24.0)


def allocate_blocks(
    values: np.ndarray, value_count: int, is_unbiased: bool, min_rate: float = 0.0
) -> tuple[np.ndarray, np.ndarray]:
    """Return the blocks that need the fewest bits for a mean noise variance of 1, and their ideal rates.

    `values` is float32, with `BLOCK_SIZES[0]` zeros after its first `value_count` entries.
    """
    min_bit_count = math.inf
    for block_size in BLOCK_SIZES:
        blocks = values[: -(-value_count // block_size) * block_size].reshape(-1, block_size)
        variances = compute_row_energies(blocks, None) / block_size
        fill_fraction = value_count / blocks.size
        rates = compute_ideal_rates(variances, fill_fraction, is_unbiased)
        bit_count = block_size * rates.sum() + _BLOCK_OVERHEAD_BITS * np.count_nonzero(rates)
        if bit_count > min_bit_count:
            break
        if rates.mean() < fill_fraction * min_rate:
            rates = compute_ideal_rates(variances, fill_fraction, is_unbiased, fill_fraction * min_rate)
        min_bit_count, allocation = bit_count, (blocks, rates)
    return allocation


def compute_noise_at_rate(blocks: np.ndarray, rates: np.ndarray, value_count: int) -> float:
    """Return the mean noise variance, at most 1, of an unbiased result of `allocate_blocks`."""
    errors = compute_row_energies(blocks, None) / np.maximum(4**rates - 1, 1e-30)
    return min(float(errors.sum()) / value_count, 1.0) or 1.0


def compute_ideal_rates(
    variances: np.ndarray, noise_variance: float, is_unbiased: bool, min_rate: float = 0.0
) -> np.ndarray:
    """Return the bits a value of an ideal quantizer, for equally large blocks.

    Noise `d` on variance `v` costs `log2(v / d) / 2`, or `log2(1 + v / d) / 2` if it must have mean zero
    for every input. Minimizing the total gives `d = min(v, w)` (reverse water-filling) in the first case and
    `d * (d + v) = w * v` in the second, for one water level `w`. The level is then lowered, to at least
    `noise_variance / 256`, until the mean rate reaches `min_rate`.
    """
    ratios = np.maximum(variances / noise_variance, 1e-30)
    if not (is_unbiased or min_rate) and ratios.mean() <= 1:
        return np.zeros(len(ratios))
    low, high = _LOG_WATER_LEVEL_RANGE
    for _ in range(_BISECTION_COUNT):
        middle = (low + high) / 2
        water_level = 2.0**middle
        if is_unbiased:
            noise = 2 * water_level / (1 + np.sqrt(1 + 4 * water_level / ratios))
        else:
            noise = np.minimum(ratios, water_level)
        rates = np.log2(ratios / noise + is_unbiased) / 2
        low, high = (low, middle) if noise.mean() > 1 or rates.mean() < min_rate else (middle, high)
    return rates
