"""Compare quantizers of a unit Gaussian: python -m experiments.gaussian_quantizers

Efficiency is the rate-distortion function at the measured noise, over the bits spent. The two entropy-coded
quantizers are charged their empirical entropy.
"""

import numba
import numpy as np
import scipy.stats

from splittune.codec.calibrated.block_quantizer import dequantize_blocks, quantize_blocks

LEVEL_COUNT = 24
NEXT_STATES = np.array(
    [[(state >> 1) ^ 5 * (state & 1) ^ 2 * parity for parity in (0, 1)] for state in range(8)]
)
"""Ungerboeck's 8-state trellis. The state's low bit selects one of two quantizers."""


def measure_dead_zone(threshold: float, step: float) -> tuple[float, float]:
    """Return the rate and noise of a scalar quantizer that reconstructs at centroids."""
    positive_edges = threshold + step * np.arange(LEVEL_COUNT)
    edges = np.concatenate([-positive_edges[::-1], positive_edges])
    probabilities = np.maximum(np.diff(scipy.stats.norm.cdf(edges)), 1e-12)
    centroids = -np.diff(scipy.stats.norm.pdf(edges)) / probabilities
    return scipy.stats.entropy(probabilities, base=2), 1 - probabilities @ centroids**2


@numba.njit
def search_levels(magnitudes: np.ndarray, levels: np.ndarray, costs: np.ndarray) -> np.ndarray:
    """Return each value's flat index into the [2, LEVEL_COUNT] `levels`, on the path of least cost."""
    choices = np.empty((len(magnitudes), 8, 2), np.int64)
    totals = np.full(8, 1e9)
    totals[0] = 0
    for position, magnitude in enumerate(magnitudes):
        next_totals = np.full(8, np.inf)
        for state in range(8):
            quantizer = state & 1
            for level in range(LEVEL_COUNT):
                total = totals[state] + (magnitude - levels[quantizer, level]) ** 2 + costs[quantizer, level]
                next_state = NEXT_STATES[state, level & 1]
                if total < next_totals[next_state]:
                    next_totals[next_state] = total
                    choices[position, next_state] = state, quantizer * LEVEL_COUNT + level
        totals = next_totals
    indexes = np.empty(len(magnitudes), np.int64)
    state = np.argmin(totals)
    for position in range(len(magnitudes) - 1, -1, -1):
        state, indexes[position] = choices[position, state]
    return indexes


def measure_entropy_coded_trellis(values: np.ndarray, bit_cost: float) -> tuple[float, float]:
    """Train trellis-coded quantization for `noise + bit_cost * rate`, and return its rate and noise."""
    magnitudes = np.abs(values)
    multiples = 2 * np.arange(LEVEL_COUNT)
    levels = 1.3 * np.sqrt(bit_cost) * np.stack([multiples, np.maximum(multiples - 1, 0)])
    counts = np.exp(-(levels**2) / 2) + 1e-9
    for _ in range(20):
        bits = -np.log2(counts / counts.sum(axis=1, keepdims=True)) + (multiples > 0)
        indexes = search_levels(magnitudes, levels, bit_cost * bits)
        counts = np.bincount(indexes, minlength=levels.size).reshape(levels.shape) + 0.01
        sums = np.bincount(indexes, magnitudes, levels.size).reshape(levels.shape)
        levels = (sums + 0.01 * levels) / counts * (multiples > 0)
    return bits.take(indexes).mean(), np.square(magnitudes - levels.take(indexes)).mean()


def measure_block_quantizer(values: np.ndarray, rate: float) -> tuple[float, float]:
    blocks = values.reshape(-1, 4096)
    quantized = quantize_blocks(blocks, np.full(len(blocks), float(rate)), False, np.random.default_rng(0))
    bit_count = 8 * (len(quantized.paths) + len(quantized.magnitude_stream))
    return bit_count / values.size, np.square(dequantize_blocks(quantized) - blocks).mean()


def main() -> None:
    values = np.random.default_rng(0).standard_normal(32 * 4096, np.float32)
    values /= values.std()
    thresholds_and_steps = [(2.7, 3), (2.1, 2.9), (1.65, 2.7), (1.15, 2.1), (0.56, 1.08), (0.13, 0.26)]
    results = {
        "dead zone": [measure_dead_zone(*arguments) for arguments in thresholds_and_steps],
        "entropy-coded trellis": [
            measure_entropy_coded_trellis(values, cost) for cost in (0.8, 0.6, 0.4, 0.1, 0.02)
        ],
        "block quantizer": [measure_block_quantizer(values, rate) for rate in (1 / 16, 0.25, 0.5, 1, 2, 4)],
    }
    for name, points in results.items():
        print(
            name, *(f"{rate:.2f} bit: {-np.log2(noise) / 2 / rate:.0%}" for rate, noise in points), sep=" | "
        )


if __name__ == "__main__":
    main()
