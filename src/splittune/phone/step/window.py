"""How many more steps a phone asks admission for (journal/phone-pipeline.md). No I/O."""

import math
from dataclasses import dataclass

NEGLIGIBLE_ADMISSION_RATIO = 0.05
"""Admission time over a step's compute time below which no step is admitted ahead of need."""
MAX_UNSENT_BYTES = 64 * 1024
"""Backlog of the uplink above which a further step would only wait, and hold a shard's slot meanwhile."""
OFFER_LIMIT_INCREASE = 0.25
"""For each admission without a refusal. A busy shard grants one offer at a time; others waste bytes."""


@dataclass(frozen=True, kw_only=True)
class PipelineLoad:
    step_count: int
    """Admitted steps that have not ended."""
    unencoded_step_count: int
    """Those whose cut activation is not encoded yet."""
    unsent_bytes: int
    budget_bytes: int | None = None
    """What `max_bytes` leaves for steps."""


class StepWindow:
    def __init__(self, max_depth: int) -> None:
        self.max_depth = self._configured_depth = max_depth
        self._has_extension = False
        """Whether a turn was extended since the last step ended."""
        self._offer_limit = float(max_depth)
        self.admission_seconds = 0.0
        """The shortest so far, since a wait in the shard's queue is no reason to hold more of its slots."""
        self._step_compute_seconds = 1.0
        self._activation_bytes = 1
        """The latest measurement, as is the field above."""
        self._max_step_bytes: int | None = None
        """Of the largest step of the session."""

    def count_startable_steps(self, load: PipelineLoad) -> int:
        """Return 0 while the processor and the uplink have enough work."""
        if load.unsent_bytes > MAX_UNSENT_BYTES:
            return 0
        depth = self.max_depth
        if load.budget_bytes is not None:
            depth = min(
                depth, 1 if self._max_step_bytes is None else load.budget_bytes // self._max_step_bytes
            )
        lookahead_count = self._compute_lookahead_count(load.unsent_bytes) - load.unencoded_step_count
        return max(min(depth - load.step_count, lookahead_count, int(self._offer_limit)), 0)

    def record_grants(self, grant_count: int, offer_count: int, *, ends_burst: bool = False) -> None:
        """`ends_burst` says that the shard delays the next step, and would have refused another offer."""
        if grant_count < offer_count or ends_burst:
            self._offer_limit = max(grant_count, 1)
        else:
            self._offer_limit += OFFER_LIMIT_INCREASE

    def record_admission(self, seconds: float) -> None:
        self.admission_seconds = min(self.admission_seconds or seconds, seconds)

    def record_activation(self, byte_count: int) -> None:
        self._activation_bytes = byte_count

    def record_extension(self) -> None:
        """Further steps would hold the shard's slots, and only wait for this phone's processor."""
        self._has_extension = True
        self.max_depth = 1

    def record_step(self, compute_seconds: float, byte_count: int) -> None:
        self.max_depth = 1 if self._has_extension else self._configured_depth
        self._has_extension = False
        self._step_compute_seconds = compute_seconds
        self._max_step_bytes = max(self._max_step_bytes or 0, byte_count)

    def _compute_lookahead_count(self, unsent_bytes: int) -> int:
        """Return the limit on steps that are not encoded yet. Half compute while the others are admitted."""
        ratio = self.admission_seconds / max(self._step_compute_seconds, 1e-3)
        if ratio < NEGLIGIBLE_ADMISSION_RATIO:
            return 1
        frame_count = (MAX_UNSENT_BYTES - unsent_bytes) // self._activation_bytes
        return max(min(math.ceil(2 * ratio), frame_count), 1 if unsent_bytes else 2)
