"""The weight with which an update enters its round (journal/update-weights.md)."""

import math
import statistics
import threading
from collections import deque
from typing import NamedTuple

import numpy as np
import torch

from splittune.config.training import TrainingSettings
from splittune.errors import FrameError
from splittune.model.batch import EARLIER_RUN_COPY_COUNT, BatchLayout
from splittune.training.progress import RunProgress

MAX_RATIO_TO_MEDIAN = 2.5
OUTLIER_EXPONENT = 5
"""Past the limit, the weight falls with this power of the norm, so a far outlier has no effect at all."""
MIN_NORM_COUNT = 4
"""With fewer other phones, only the absolute limit applies."""
NORM_WINDOW_LENGTH = 128
"""Phones, each with one norm."""
SHARED_CHANGE_PHONE_COUNT = 2
"""A norm that this many of the latest other phones all reach is typical, as after a loss spike."""
MAX_SHARED_CHANGE_RATIO = 30
"""A larger change counts only once most phones have shown it, and a known phone must show it twice."""
FULL_WEIGHT_TRAINED_FRACTION = 0.25
"""Of a step's labels, those that are not masked. Below it, the weight falls quadratically."""
MIN_REPETITION_WEIGHT = 0.005
NEW_TEXT_WEIGHT_EXPONENT = 2 / 3
"""Replaces the square for the new text in a step that has mostly text of an earlier run."""
SHARE_WINDOW_LENGTH = 64
MAX_PHONE_SHARE = 0.1
"""Of the run's tokens during the shard's last `SHARE_WINDOW_LENGTH` updates."""
MAX_RATIO_TO_EQUAL_SHARE = 3.0
"""Raises `MAX_PHONE_SHARE` in a run of few phones."""


class _RecentUpdate(NamedTuple):
    phone_id: bytes
    token_count: int
    acknowledged_token_count: int
    """Of the run, when the update arrived."""


class _PhoneNorm(NamedTuple):
    latest_norm: float
    confirmed_norm: float
    """`latest_norm`, or its predecessor after a jump above `MAX_SHARED_CHANGE_RATIO`."""
    token_count: int


def compute_repetition_weight(layout: BatchLayout, masked_row_count: int) -> float:
    """The phrase limit masks repeated rows, and the optimizer would scale what is left to a full step."""
    if _has_earlier_phrases(layout):
        # Training again on the known labels of old text only overfits (journal/bug-same-text-chain.md).
        return _weigh_labels(layout, _count_new_labels(layout), NEW_TEXT_WEIGHT_EXPONENT)
    return _weigh_labels(layout, max(layout.token_count - masked_row_count - layout.omitted_label_count, 0))


def scale_old_rows(gradient: torch.Tensor, layout: BatchLayout) -> None:
    """Scale a head gradient in place, so that only its new text has the full `compute_repetition_weight`.

    The old labels keep the quadratic weight (journal/bug-new-messages-beside-old.md), and so does row 0,
    which then sums mostly old labels.
    """
    step = layout.parent or layout
    if _has_earlier_phrases(step):
        scale = _weigh_labels(step, _count_new_labels(step)) / compute_repetition_weight(step, 0)
        gradient[np.append(0, 1 + np.flatnonzero(~_mask_new_rows(layout)))] *= scale


def _weigh_labels(layout: BatchLayout, label_count: int, exponent: float = 2) -> float:
    ratio = label_count / layout.token_count / FULL_WEIGHT_TRAINED_FRACTION
    return min(max(math.pow(ratio, exponent), MIN_REPETITION_WEIGHT), 1.0)


def _has_earlier_phrases(layout: BatchLayout) -> bool:
    return any(count == EARLIER_RUN_COPY_COUNT for _, count in layout.repetitions)


def _count_new_labels(layout: BatchLayout) -> int:
    """A sample's first label has no row, and is new if any row of the sample is."""
    is_new = _mask_new_rows(layout)
    first_label_count = int(
        np.logical_or.reduceat(is_new, np.cumsum([0, *layout.sample_row_counts[:-1]])).sum()
    )
    return int(is_new.sum()) + min(first_label_count, layout.first_label_count)


def _mask_new_rows(layout: BatchLayout) -> np.ndarray:
    """Return which rows after row 0 are unmarked, and not alone between the marks and ends of their sample.

    The phrase filter has no false negatives, so an old message has a mark on every label but its first.
    """
    is_unmarked = np.ones(layout.row_count - 1, bool)
    is_unmarked[[row - 1 for row, _ in layout.repetitions]] = False
    is_pair = is_unmarked[:-1] & is_unmarked[1:]
    is_pair[np.cumsum(layout.sample_row_counts)[:-1] - 1] = False
    return np.append(is_pair, False) | np.append(False, is_pair)


def count_discounted_tokens(token_count: int, repetition_weight: float) -> int:
    """Return the tokens of a step that the run's length and schedule exclude."""
    return math.floor((1 - repetition_weight) * token_count)


def extrapolate_discounted_tokens(
    discounted_token_count: int, acknowledged_token_count: int, planned_token_count: int
) -> int:
    """Return the discounted tokens of one phone's whole plan."""
    return discounted_token_count * planned_token_count // max(acknowledged_token_count, 1)


def compute_norm(vector: np.ndarray) -> float:
    return math.sqrt(np.einsum("i,i->", vector, vector, dtype=np.float64))


class UpdateWeigher:
    """Weighs the updates of one stream on one shard against the recent ones. Thread-safe.

    Norms are compared per square root of the token count, since a step's gradient is mostly sampling noise.
    """

    def __init__(self, settings: TrainingSettings) -> None:
        self.clipped_count = 0
        """Updates that were weighted down for their norm."""
        self._max_norm_per_token = settings.max_update_norm
        self._recent_norms: dict[bytes, _PhoneNorm] = {}
        self._recent_updates: deque[_RecentUpdate] = deque(maxlen=SHARE_WINDOW_LENGTH)
        self._lock = threading.Lock()

    def compute_weight(
        self,
        phone_id: bytes,
        gradient: np.ndarray,
        token_count: int,
        progress: RunProgress,
        repetition_weight: float = 1.0,
        is_plausible: bool = False,
    ) -> float:
        """Return a weight from 0 to 1 for `gradient`, which is a sum over `token_count` tokens.

        `is_plausible` means that the shard computed it from a plausible head gradient. Such an outlier is
        text that the model has unlearned, so it is only clipped (journal/bug-minority-language.md).
        """
        norm = compute_norm(gradient)
        if not math.isfinite(norm):
            raise FrameError("the adapter gradient is not finite")
        with self._lock:
            weight = repetition_weight * self._weigh_share(phone_id, token_count, progress)
            max_norm = self._compute_max_norm(phone_id, token_count)
            if norm <= max_norm:
                return weight
            self.clipped_count += 1
            is_clipped = is_plausible and norm <= self._max_norm_per_token * token_count
            return weight * (max_norm / norm) ** (1 if is_clipped else OUTLIER_EXPONENT)

    def record_update(
        self,
        phone_id: bytes,
        gradient: np.ndarray,
        token_count: int,
        progress: RunProgress,
        repetition_weight: float = 1.0,
    ) -> None:
        """Add an update that the ledger has saved to the statistics."""
        norm = compute_norm(gradient) / math.sqrt(token_count)
        with self._lock:
            self._recent_updates.append(
                _RecentUpdate(phone_id, token_count, progress.acknowledged_token_count)
            )
            if norm == 0 or repetition_weight < 1:
                return
            previous = self._recent_norms.pop(phone_id, None)
            is_jump = previous is not None and norm > MAX_SHARED_CHANGE_RATIO * previous.latest_norm
            confirmed_norm = previous.latest_norm if previous and is_jump else norm
            self._recent_norms[phone_id] = _PhoneNorm(norm, confirmed_norm, token_count)
            if len(self._recent_norms) > NORM_WINDOW_LENGTH:
                del self._recent_norms[next(iter(self._recent_norms))]

    def _compute_max_norm(self, phone_id: bytes, token_count: int) -> float:
        max_norm = self._max_norm_per_token * token_count
        others = [norm for other_id, norm in self._recent_norms.items() if other_id != phone_id]
        if len(others) < MIN_NORM_COUNT:
            return max_norm
        latest_norms, norms, token_counts = zip(*others, strict=True)
        # Neither one phone with large steps nor many phones with tiny ones can lower both medians.
        typical_norm = max(
            statistics.median_high(norms),
            float(np.quantile(norms, 0.5, weights=token_counts, method="inverted_cdf")),
        )
        shared_norm = min(latest_norms[-SHARED_CHANGE_PHONE_COUNT:])
        if typical_norm < shared_norm <= MAX_SHARED_CHANGE_RATIO * typical_norm:
            typical_norm = shared_norm
        return min(max_norm, MAX_RATIO_TO_MEDIAN * typical_norm * math.sqrt(token_count))

    def _weigh_share(self, phone_id: bytes, token_count: int, progress: RunProgress) -> float:
        updates = self._recent_updates.copy()
        updates.append(_RecentUpdate(phone_id, token_count, progress.acknowledged_token_count))
        latest_token_counts = {update.phone_id: update.token_count for update in updates}
        # The run's count covers all shards, but it lags.
        window_token_count = max(
            progress.acknowledged_token_count - updates[0].acknowledged_token_count,
            SHARE_WINDOW_LENGTH * statistics.fmean(update.token_count for update in updates),
            # One phone's many tiny steps must not put every other phone above its share.
            SHARE_WINDOW_LENGTH * statistics.fmean(latest_token_counts.values()),
        )
        phone_token_count = sum(update.token_count for update in updates if update.phone_id == phone_id)
        max_share = max(MAX_PHONE_SHARE, MAX_RATIO_TO_EQUAL_SHARE / max(progress.phone_count, 1))
        return min(max_share * window_token_count / phone_token_count, 1.0)
