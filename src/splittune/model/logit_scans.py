"""Selects tokens from a few rows of logits. It uses NumPy, whose calls cost less than torch's."""

import numpy as np

from splittune.kernels.compilation import compile_kernel
from splittune.model.phone.kernels import exponentiate_rows

QUANTILE_COUNT = 32
_MIN_DISTANCE_RATIO = 0.2


@compile_kernel()
def _select_quantiles(token_weights: np.ndarray, totals: np.ndarray) -> np.ndarray:
    """Return [row_count, QUANTILE_COUNT] token IDs at evenly spaced quantiles of each row."""
    token_ids = np.empty((len(token_weights), QUANTILE_COUNT), np.int64)
    for row in range(len(token_weights)):
        token_id, partial_sum = 0, np.float64(token_weights[row, 0])
        for index in range(QUANTILE_COUNT):
            quantile = totals[row] * (index + 0.5) / QUANTILE_COUNT
            while partial_sum < quantile and token_id + 1 < token_weights.shape[1]:
                token_id += 1
                partial_sum += token_weights[row, token_id]
            token_ids[row, index] = token_id
    return token_ids


@np.errstate(all="ignore")
def sample_censored_tokens(logits: np.ndarray, min_losses: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Divide each row's tokens into likely ones, whose loss is at most `min_loss`, and the others.

    Return the total probability of the likely ones, and [likely|other, row, QUANTILE_COUNT] token IDs at
    evenly spaced quantiles of each group's distribution. `logits` is overwritten.
    """
    likely = logits.copy()
    totals = exponentiate_rows(likely, likely.max(1))
    is_likely = likely >= (totals * np.exp(-min_losses, dtype=np.float32))[:, None]
    likely *= is_likely
    likely_totals = likely.sum(1)
    logits[is_likely] = np.finfo(np.float32).min
    other_ids = _select_quantiles(logits, exponentiate_rows(logits, logits.max(1)))
    return likely_totals / totals, np.array([_select_quantiles(likely, likely_totals), other_ids])


@np.errstate(all="ignore")
def find_aligned_tokens(
    origins: np.ndarray, directions: np.ndarray, logits: np.ndarray, row_norms: np.ndarray
) -> np.ndarray:
    """Return [2, row_count] IDs of the tokens whose rows lie most nearly along and against each direction.

    `logits` are the products of the head with `origins`, followed by those with `directions`.
    """
    origin_logits, scores = logits[: len(origins)], logits[len(origins) :]
    energies = row_norms * row_norms + np.vecdot(origins, origins)[:, None]
    # Rounding dominates the distance to a row that nearly equals the origin.
    distances = np.sqrt(np.maximum(energies - 2 * origin_logits, _MIN_DISTANCE_RATIO**2 * energies))
    scores = (scores - np.vecdot(origins, directions)[:, None]) / distances
    return np.array([scores.argmax(1), scores.argmin(1)])
