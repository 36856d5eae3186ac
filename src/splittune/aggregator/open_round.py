"""A round of one stream while it collects groups. No I/O."""

import hashlib
import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from splittune.ledger.records import AdapterVersion, GroupRecord, RoundProposal, Stream, StreamHead
from splittune.ledger.vectors import compute_content_digest, compute_version_digest
from splittune.training.differential_privacy import add_noise, derive_noise
from splittune.training.optimizer_state import update_average
from splittune.training.progress import RunProgress
from splittune.training.stream_optimizer import OptimizerStep, RoundSum, StreamOptimizer

MAX_GROUP_COUNT = 20_000
"""Bounds the record of a round."""
MIN_PENDING_AVERAGE_VALUE_COUNT = 2**18
AVERAGE_INTERVAL_ROUND_COUNT = 4
"""A larger stream stores its average this often. It must be at most `RECENT_VERSION_COUNT`."""

Quantize = Callable[[np.ndarray, bytes], bytes]
"""Maps the phone stream's weights and its previous canonical form to the new canonical form."""


class RoundNoise(NamedTuple):
    """What differential privacy adds to a round."""

    deviation: float
    round_token_count: int
    """Of a full round."""


class OpenRound:
    """Sums groups as they arrive, so that closing the round costs one optimizer step."""

    def __init__(self, parent: StreamHead) -> None:
        self.parent = parent
        self.groups: dict[bytes, GroupRecord] = {}
        self._gradient_sum = np.zeros(parent.version.weights.size, np.float64)

    def select_groups(self, unclaimed: Iterable[GroupRecord]) -> list[GroupRecord]:
        """Return the groups of `unclaimed` that the round lacks and has capacity for."""
        missing = [group for group in unclaimed if group.group_id not in self.groups]
        return missing[: MAX_GROUP_COUNT - len(self.groups)]

    def add_group(self, group: GroupRecord, gradient_sum: np.ndarray) -> None:
        assert group.group_id not in self.groups
        self.groups[group.group_id] = group
        self._gradient_sum += gradient_sum

    def build_proposal(
        self, optimizer: StreamOptimizer, quantize: Quantize, progress: RunProgress, noise: RoundNoise | None
    ) -> RoundProposal:
        parent = self.parent.version
        groups = tuple(self.groups.values())
        update_count = sum(group.update_count for group in groups)
        total = RoundSum(
            gradient_sum=self._gradient_sum,
            token_count=sum(group.token_count for group in groups),
            weighted_token_count=math.fsum(group.weighted_token_count for group in groups),
            mean_staleness=parent.number - sum(group.version_sum for group in groups) / update_count,
        )
        if noise is not None:
            # The random group IDs keep the noise secret from all who cannot read the store. The sum's digest
            # also keeps it from those who read the store after the sums were deleted.
            seed = hashlib.sha256(self._gradient_sum.data).digest()
            values = derive_noise(seed, self.groups, self._gradient_sum.size)
            total = add_noise(total, noise.deviation * values, noise.round_token_count)
        step = optimizer.apply_round(parent.weights, self.parent.optimizer, total, progress)
        canonical = quantize(step.weights, parent.canonical) if parent.stream is Stream.PHONE else b""
        content_digest = compute_content_digest(step.weights, canonical)
        version = AdapterVersion(
            stream=parent.stream,
            number=parent.number + 1,
            digest=compute_version_digest(parent.digest, content_digest),
            weights=step.weights,
            canonical=canonical,
        )
        return RoundProposal(
            parent_digest=parent.digest,
            content_digest=content_digest,
            head=StreamHead(
                version=version,
                optimizer=step.state,
                pending_average_weights=self._list_pending_average_weights(step),
            ),
            groups=groups,
            gradient_sum=self._gradient_sum,
            learning_rate=step.learning_rate,
            gradient_norm=step.gradient_norm,
            mean_staleness=total.mean_staleness,
            progress=progress,
        )

    def _list_pending_average_weights(self, step: OptimizerStep) -> tuple[float, ...]:
        """Return none if the round must store the average, which doubles its bytes."""
        pending_weights = (*self.parent.pending_average_weights, step.average_weight)
        if (
            step.weights.size < MIN_PENDING_AVERAGE_VALUE_COUNT
            or self.parent.is_average_damaged
            or len(pending_weights) == AVERAGE_INTERVAL_ROUND_COUNT
        ):
            return ()
        # The average of a stream whose schedule has ended does not follow from its versions.
        replayed = update_average(self.parent.optimizer.average, step.weights, step.average_weight)
        return pending_weights if np.array_equal(replayed, step.state.average) else ()
