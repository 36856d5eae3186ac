"""Estimates `softmax(logits) W` from a sample of each row's tokens (journal/head-sampling.md).

A token of probability `p` is selected with probability `min(1, n p)`, and weighted by the inverse. With
`n = SAMPLE_COUNT`, the estimate has less than `1 / n` of the variance that a row's label gives its gradient.
"""

import functools
import math
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
from torch.nn import functional

from splittune.kernels.compilation import compile_kernel
from splittune.kernels.simd import (
    LANE_COUNT,
    allocate_aligned,
    broadcast_value,
    compare_greater,
    count_trailing_zeros,
    find_max_lane,
    load_vector,
    select_maxima,
    split_exponents,
    sum_lanes,
)

SAMPLE_COUNT = 256
_BOS_SAMPLE_COUNT = 64 * SAMPLE_COUNT
"""Row 0 counts once for each sample of the batch."""
_NOISE_COUNT = 1 << 16
_LOG2_E = np.float32(math.log2(math.e))
_EXP2_COEFFICIENTS = (0.0135342, 0.0520114, 0.2414428, 0.6930038, 1.0000026)
"""The polynomial, highest degree first, is within 6e-6 of `2 ** x` for `x` from 0 to 1."""
_CANDIDATE = np.dtype([("row", "i4"), ("token_id", "i4"), ("logit", "f4"), ("noisy_logit", "f4")])


class TileSample(NamedTuple):
    log_normalizers: np.ndarray
    """float32 [row_count]: the logsumexp of the tile's logits."""
    candidates: np.ndarray
    """The tile's tokens that are selected under a lower bound of each row's whole logsumexp."""


@functools.cache
def _create_noise(tile_size: int) -> np.ndarray:
    """Return shuffled quantiles of `-log(uniform)`, followed by the first `tile_size` of them again."""
    quantiles = (np.random.default_rng(0).permutation(_NOISE_COUNT) + 0.5) / _NOISE_COUNT
    return np.resize(-np.log(quantiles).astype(np.float32), _NOISE_COUNT + tile_size)


@compile_kernel(inline="always")
def _compute_logsumexp(logits: np.ndarray) -> np.float32:
    """`len(logits)` is a multiple of LANE_COUNT. numba does not vectorize `math.exp`."""
    maxima = load_vector(logits, 0)
    for start in range(LANE_COUNT, len(logits), LANE_COUNT):
        maxima = select_maxima(maxima, load_vector(logits, start))
    maximum = find_max_lane(maxima)
    totals = broadcast_value(0)
    for start in range(0, len(logits), LANE_COUNT):
        exponents = (load_vector(logits, start) - broadcast_value(maximum)) * broadcast_value(_LOG2_E)
        biased_exponents = select_maxima(broadcast_value(1), exponents + broadcast_value(127))
        powers, fractions = split_exponents(biased_exponents)
        mantissas = broadcast_value(0)
        for coefficient in _EXP2_COEFFICIENTS:
            mantissas = mantissas * fractions + broadcast_value(coefficient)
        totals = totals + mantissas * powers
    return maximum + np.log(sum_lanes(totals))


@compile_kernel()
def _sample_tile(
    logit_bits: np.ndarray,
    token_count: int,
    first_token_id: int,
    lower_bounds: np.ndarray,
    log_sample_counts: np.ndarray,
    noise: np.ndarray,
    noise_starts: np.ndarray,
) -> tuple[np.ndarray, np.ndarray]:
    """`logit_bits` is an unsigned view of bfloat16 or float32 logits, which may have padding on both axes."""
    row_count = len(lower_bounds)
    shift = np.uint32(32 - 8 * logit_bits.itemsize)
    logits = allocate_aligned(-(-token_count // LANE_COUNT) * LANE_COUNT)
    logits[:] = -1e30
    log_normalizers = np.empty(row_count, np.float32)
    candidates = np.empty(4 * len(logits), _CANDIDATE)
    candidate_count = 0
    for row in range(row_count):
        if candidate_count + len(logits) > len(candidates):
            candidates = np.concatenate((candidates, candidates))
        for index in range(token_count):
            logits[index] = np.uint32(np.uint32(logit_bits[row, index]) << shift).view(np.float32)
        log_normalizers[row] = _compute_logsumexp(logits)
        threshold = broadcast_value(max(log_normalizers[row], lower_bounds[row]) - log_sample_counts[row])
        noise_start = (noise_starts[row] + first_token_id) % _NOISE_COUNT
        for start in range(0, token_count, LANE_COUNT):
            noisy_logits = load_vector(logits, start) + load_vector(noise, noise_start + start)
            mask = compare_greater(noisy_logits, threshold)
            while mask:
                index = start + count_trailing_zeros(mask)
                mask = np.uint16(mask & (mask - 1))
                candidate = candidates[candidate_count]
                candidate.row, candidate.token_id = row, first_token_id + index
                candidate.logit = logits[index]
                candidate.noisy_logit = logits[index] + noise[noise_start + index]
                candidate_count += index < token_count
    return log_normalizers, candidates[:candidate_count]


@compile_kernel()
def _select_candidates(
    candidates: np.ndarray, thresholds: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the selected token IDs in the order of their rows, each row's start, and normalized weights."""
    starts = np.zeros(len(thresholds), np.int64)
    weight_sums = np.zeros(len(thresholds))
    for candidate in candidates:
        if candidate.noisy_logit > thresholds[candidate.row]:
            starts[candidate.row] += 1
            weight_sums[candidate.row] += math.exp(max(candidate.logit - thresholds[candidate.row], 0))
    for row in range(1, len(starts)):
        starts[row] += starts[row - 1]
    token_ids = np.empty(starts[-1], np.int64)
    weights = np.empty(starts[-1])
    for candidate in candidates:
        row = candidate.row
        if candidate.noisy_logit > thresholds[row]:
            starts[row] -= 1
            token_ids[starts[row]] = candidate.token_id
            weights[starts[row]] = math.exp(max(candidate.logit - thresholds[row], 0)) / weight_sums[row]
    return token_ids, starts, weights


class SoftmaxSampler:
    """Samples the tokens of one evaluation of the head, on the CPU.

    A step's seed is a checksum of its last row. With a fixed seed, some rare tokens would never be selected.
    """

    def __init__(self, hidden: torch.Tensor, vocabulary_size: int, step_rows: Sequence[slice] = ()) -> None:
        self._noise_starts = np.empty(len(hidden), np.int64)
        self._vocabulary_size = vocabulary_size
        self._log_sample_counts = np.full(len(hidden), math.log(SAMPLE_COUNT), np.float32)
        for rows in step_rows or [slice(0, len(hidden))]:
            random_generator = np.random.default_rng(zlib.crc32(hidden[rows.stop - 1].numpy().tobytes()))
            self._noise_starts[rows] = random_generator.integers(_NOISE_COUNT, size=rows.stop - rows.start)
            self._log_sample_counts[rows.start] = math.log(_BOS_SAMPLE_COUNT)
        self._lower_bounds = np.full(len(hidden), -np.inf, np.float32)

    def sample_tile(self, logits: torch.Tensor, first_token_id: int) -> TileSample:
        """Thread-safe after the tile of token 0, whose frequent tokens exclude most others as candidates."""
        sample = TileSample(
            *_sample_tile(
                logits.view(torch.uint16 if logits.dtype is torch.bfloat16 else torch.uint32).numpy(),
                min(logits.shape[1], self._vocabulary_size - first_token_id),
                first_token_id,
                self._lower_bounds,
                self._log_sample_counts,
                _create_noise(logits.shape[1] + LANE_COUNT),
                self._noise_starts,
            )
        )
        if first_token_id == 0:
            self._lower_bounds = sample.log_normalizers
        return sample

    def estimate_expected_rows(
        self, samples: Sequence[TileSample], weight: torch.Tensor
    ) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the estimate and the exact logsumexp of each row, in float32, from all tiles' samples."""
        log_normalizers = torch.from_numpy(np.stack([tile.log_normalizers for tile in samples])).logsumexp(0)
        candidates = np.concatenate([tile.candidates.view(np.uint8) for tile in samples]).view(_CANDIDATE)
        thresholds = log_normalizers.numpy() - self._log_sample_counts
        token_ids, starts, weights = map(torch.from_numpy, _select_candidates(candidates, thresholds))
        expected_rows = functional.embedding_bag(
            token_ids, weight, starts, mode="sum", per_sample_weights=weights.to(weight.dtype)
        )
        # No token is selected in a row that is not finite.
        return expected_rows.float().where(log_normalizers.isfinite()[:, None], torch.nan), log_normalizers
