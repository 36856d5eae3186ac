"""The rivals as published, and the variants that were tried to tune them.

In a name, four values that are separated by hyphens apply to the cut activation, the final hidden state, the
head gradient and the cut gradient.
"""

from benchmarks.rivals.codec import Rival
from benchmarks.rivals.schemes import FixedRank, Omitted, PerToken, QuantizedChange, SkipUnchanged


def _quantize_gradient(bit_count: int) -> PerToken:
    return PerToken(bit_count, is_stochastic=True)


def _build_per_token(*bit_counts: int) -> Rival:
    activation, hidden, head, cut = bit_counts
    schemes = (PerToken(activation), PerToken(hidden), _quantize_gradient(head), _quantize_gradient(cut))
    return Rival("per-token integers", schemes)


def _build_aq_sgd(first_bit_counts: tuple[int, int], *bit_counts: int) -> Rival:
    activation, hidden = (
        QuantizedChange(PerToken(first), PerToken(later))
        for first, later in zip(first_bit_counts, bit_counts[:2], strict=True)
    )
    return Rival("AQ-SGD", (activation, hidden, *map(_quantize_gradient, bit_counts[2:])))


def _build_skipping(thresholds: tuple[float, ...], *bit_counts: int) -> Rival:
    schemes = map(SkipUnchanged, thresholds, _build_per_token(*bit_counts).schemes)
    return Rival("skip unchanged samples", tuple(schemes))


def _build_fixed_ranks(ranks: tuple[int, ...], bit_counts: tuple[int, ...], first_bit_count: int) -> Rival:
    schemes = (
        FixedRank(rank, PerToken(bit_count), PerToken(first_bit_count))
        for rank, bit_count in zip(ranks, bit_counts, strict=True)
    )
    return Rival("fixed ranks", tuple(schemes))


def _build_frozen(*bit_counts: int) -> Rival:
    activation, hidden, head, _ = _build_per_token(*bit_counts, 16).schemes
    return Rival("frozen phone adapters", (SkipUnchanged(1, activation), hidden, head, Omitted()))


RIVALS = {
    "int8": _build_per_token(8, 8, 8, 8),
    "int4": _build_per_token(4, 4, 4, 4),
    "int-6-8-4-4": _build_per_token(6, 8, 4, 4),
    "int-6-10-4-3": _build_per_token(6, 10, 4, 3),
    "int-5-9-3-2": _build_per_token(5, 9, 3, 2),
    "int-4-8-3-2": _build_per_token(4, 8, 3, 2),
    "aq-4-4-8-8": _build_aq_sgd((16, 16), 4, 4, 8, 8),
    "aq-2-6-4-3-first-8-10": _build_aq_sgd((8, 10), 2, 6, 4, 3),
    "aq-2-6-3-2-first-6-9": _build_aq_sgd((6, 9), 2, 6, 3, 2),
    "aq-2-4-3-2-first-6-8": _build_aq_sgd((6, 8), 2, 4, 3, 2),
    "skip-0.2": _build_skipping((0.2, 0.2, 0.2, 0.2), 16, 16, 16, 16),
    "skip-0.1-0-0.2-0.5-int": _build_skipping((0.1, 0, 0.2, 0.5), 6, 10, 4, 3),
    "skip-0.2-0-0.1-0.3-int": _build_skipping((0.2, 0, 0.1, 0.3), 6, 9, 4, 3),
    "skip-0.1-0.03-0-0-int": _build_skipping((0.1, 0.03, 0, 0), 6, 9, 3, 2),
    "rank-16-16-32-32": _build_fixed_ranks((16, 16, 32, 32), (4, 4, 8, 8), 16),
    "rank-16-64-64-32-first-10": _build_fixed_ranks((16, 64, 64, 32), (4, 8, 4, 4), 10),
    "rank-16-128-128-64-first-10": _build_fixed_ranks((16, 128, 128, 64), (4, 6, 4, 4), 10),
    "frozen-16": _build_frozen(16, 16, 16),
    "frozen-6-9-3": _build_frozen(6, 9, 3),
}
