"""Values that go into and come out of the ledger."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import ClassVar

import numpy as np

from splittune.ledger.records import RunState as RunState
from splittune.ledger.records import Stream as Stream
from splittune.store.rotations import Rotation
from splittune.training.optimizer_state import OptimizerState
from splittune.training.progress import RunProgress


@dataclass(frozen=True, kw_only=True)
class StoredReceipt:
    """The attempt whose shard update was saved for a step."""

    step_index: int
    attempt_id: bytes


@dataclass(frozen=True, kw_only=True)
class Update:
    """A validated gradient of one stream's adapters, before its acknowledgement."""

    stream: ClassVar[Stream]
    phone_id: bytes
    attempt_id: bytes
    token_count: int
    version_number: int
    """The version of the update's stream on which the gradient was computed; the oldest, if several."""
    gradient: np.ndarray
    """float32. Gradient of the loss summed over the tokens, before `weight` is applied."""
    weight: float = 1.0
    """Factor in [0, 1] with which `gradient` enters its round."""


@dataclass(frozen=True, kw_only=True)
class ShardUpdate(Update):
    """One step's gradient of the shard's adapters."""

    stream: ClassVar[Stream] = Stream.SHARD
    step_index: int
    batch_id: bytes
    epoch_index: int
    sample_count: int
    loss_sum: float | None
    """Summed over the step's tokens; None if the step did not measure it."""
    held_receipt: StoredReceipt | None = None
    """A receipt of the phone whose signature the shard verified. If the store lacks it, the run halts."""
    discounted_token_count: int = 0
    """The part of `token_count` that the repetition weight removes."""
    lease_expiry_count: int | None = None
    """If set, the step is saved only while its shard has a lease with this `ShardClaim.expiry_count`."""

    @property
    def step_indices(self) -> tuple[int, ...]:
        return (self.step_index,)


@dataclass(frozen=True, kw_only=True)
class PhoneUpdate(Update):
    """The gradient of the phone's adapters, summed over saved steps with `token_count` tokens in total."""

    stream: ClassVar[Stream] = Stream.PHONE
    step_indices: tuple[int, ...]


@dataclass(frozen=True, kw_only=True)
class SavedStep(StoredReceipt):
    """An acknowledged shard update."""

    batch_id: bytes
    epoch_index: int
    sample_count: int
    token_count: int
    phone_update_index: int | None = None
    """Lowest step index of the phone update that covers this step, or None if none does."""


@dataclass(frozen=True, kw_only=True)
class SavedPhoneUpdate:
    """An acknowledged phone update."""

    attempt_id: bytes
    step_indices: tuple[int, ...]
    """In ascending order."""


@dataclass(frozen=True, kw_only=True)
class PhoneRecord:
    phone_id: bytes
    is_revoked: bool
    is_evaluating: bool
    """An evaluating phone never trains."""
    planned_token_count: int
    """As last reported, and never below `acknowledged_token_count`."""
    acknowledged_token_count: int
    step_count: int
    """Number of saved steps."""
    discounted_token_count: int | None = None
    """Sum over the saved steps. None stands for 0."""
    estimated_discounted_token_count: int | None = None
    """The phone's estimate at its plan's last change, scaled to the whole plan. Its first step clears it."""


@dataclass(frozen=True, kw_only=True)
class PhoneResumption:
    missing_receipts: dict[Stream, StoredReceipt]
    """Those that the phone holds and the ledger lacks."""
    saved_steps: list[SavedStep]


@dataclass(frozen=True, kw_only=True)
class Participation:
    """What limits a phone's next step in a run with differential privacy."""

    token_count: int
    """Of its saved steps."""
    has_unclaimed_update: bool
    """Whether an update of the phone awaits a round in either stream."""


@dataclass(frozen=True, kw_only=True)
class AdapterVersion:
    stream: Stream
    number: int
    digest: bytes
    """Hash chain over this version and all before it in its stream."""
    weights: np.ndarray
    """float32: the adapters of this stream only."""
    canonical: bytes
    """The form in which phones receive the weights. Empty in the shard stream."""


@dataclass(frozen=True, kw_only=True)
class FullAdapters:
    """The adapters of both streams, as they are exported and evaluated."""

    weights: np.ndarray
    """float32: phone adapters, then shard adapters."""
    shard_version_number: int
    phone_version_number: int
    is_average: bool
    """Whether `weights` are the running averages up to those versions, and not the versions themselves."""


@dataclass(frozen=True, kw_only=True)
class ShardLease:
    shard_id: str
    url: str
    load: float
    """Remaining tokens of the queued phones, divided by the shard's worker count."""
    computing_token_count: int = 0
    """Recent mean of the tokens that are in gradient passes or being committed."""
    admitted_token_count: int = 0
    """Recent mean of the tokens of admitted steps."""
    claimed_token_count: int | None = None
    """The shard's claim on the fleet's limit on admitted tokens."""
    claimed_phone_count: int | None = None
    claimed_keyframe_bytes: float | None = None
    keyframe_budget_bytes: float | None = None
    """The fleet's budget for one window, by this shard's setting."""
    demanded_phone_count: int | None = None
    """Recent peak of the phones with an admitted or waiting step."""
    is_draining: bool = False


@dataclass(frozen=True)
class ShardClaim:
    """The claims in a shard's last renewal."""

    shard_id: str
    is_expired: bool
    expiry_count: int
    """The number of renewals that found the lease expired."""
    claimed_token_count: int
    claimed_phone_count: int
    claimed_keyframe_bytes: int
    keyframe_budget_bytes: int = 0


@dataclass(frozen=True, kw_only=True)
class AggregatorLease:
    """Where shards reach an aggregator, and how the two sides authenticate each other."""

    url: str
    certificate_digest: bytes
    access_token: str = field(repr=False)


@dataclass(frozen=True, kw_only=True)
class AggregatorContact:
    """A renewal that the store has confirmed to an aggregator."""

    renewed_at: float
    """On the store's clock."""
    backoff_seconds: float
    """From `renewed_at`, the time for which phones may still obey a retry hint of an earlier outage."""


@dataclass(frozen=True, kw_only=True)
class RunView:
    """What a shard learns from renewing its lease. Confirmed by a replicated write."""

    run_state: RunState
    progress: RunProgress
    version_numbers: Mapping[Stream, int]
    unclaimed_token_counts: Mapping[Stream, int]
    """Acknowledged tokens that await a round."""
    shards: tuple[ShardLease, ...]
    """Shards with a current lease, the caller included."""
    claims: tuple[ShardClaim, ...] = ()
    """Of all shards that have ever had a lease."""
    aggregators: tuple[AggregatorLease, ...] = ()
    lease_urls: Mapping[bytes, str] = field(default_factory=dict, compare=False)
    """The URLs of `shards` and `aggregators`, by the ID of their latest renewal."""
    revocation_count: int
    """Number of entries in the run's list of phones that were revoked or had their references deleted."""
    next_run_url: str
    """Where phones find the run that follows this one; empty if none is announced."""
    rotations: tuple[Rotation, ...]


@dataclass(frozen=True, kw_only=True)
class UsedToken:
    """An enrolment token, and the phone that it has enrolled."""

    token_id: bytes
    phone_id: bytes
    is_revoked: bool


@dataclass(frozen=True, kw_only=True)
class Revocation:
    """An order to delete a phone's references."""

    phone_id: bytes
    is_revoked: bool
    """False if the phone may continue to train."""
    shard_id: str | None = None
    """The shard that must obey the order, or None for all."""


@dataclass(frozen=True, kw_only=True)
class UpdateRecord:
    """The row that an acknowledged update of either stream leaves in the ledger."""

    phone_id: bytes
    step_index: int
    """Of a phone update, the lowest of its steps."""
    attempt_id: bytes
    sample_count: int
    token_count: int
    version_number: int
    weight: float
    group_id: bytes
    sketch: np.ndarray
    """Of the gradient times `weight`."""


@dataclass(frozen=True, kw_only=True)
class ShardUpdateRecord(UpdateRecord, SavedStep):
    """The row of a shard update."""


@dataclass(frozen=True, kw_only=True)
class GroupRecord:
    """One stream's updates of one group commit, which no round has claimed yet."""

    stream: Stream
    group_id: bytes
    shard_id: str
    """The IDs of the shards that submitted the updates, separated by commas."""
    update_count: int
    sample_count: int
    token_count: int
    weighted_token_count: float
    """Sum of each update's `weight` times its `token_count`."""
    loss_sum: float
    loss_token_count: int
    """Tokens of the updates that measured their loss."""
    version_sum: int
    """Sum of the updates' version numbers, each at most `MAX_COUNTED_STALENESS` below the latest."""
    rounding_sketch: np.ndarray = field(compare=False)
    """Sketch of the stored gradient sum, which may be rounded to 16 bits, minus the exact one."""


@dataclass(frozen=True, kw_only=True)
class StreamHead:
    """Everything from which a stream's next round is computed."""

    version: AdapterVersion
    optimizer: OptimizerState
    noise_seed: bytes = field(repr=False)
    """Secret source of the next round's noise, with differential privacy. That round replaces it."""
    pending_average_weights: tuple[float, ...] = ()
    """The averaging weights of the latest versions, which readers add to the stored average."""
    is_average_damaged: bool = False
    """If so, `optimizer.average` is empty, and the next round must replace the stored one."""


@dataclass(frozen=True, kw_only=True)
class RoundProposal:
    """A computed round. It commits only if its parent is the latest and its groups are unclaimed."""

    parent_digest: bytes
    content_digest: bytes
    head: StreamHead
    groups: tuple[GroupRecord, ...]
    gradient_sum: np.ndarray
    learning_rate: float
    gradient_norm: float
    mean_staleness: float
    progress: RunProgress


@dataclass(frozen=True, kw_only=True)
class RoundRecord:
    """The round that produced version `number`. Round 0 is the initial version and has no updates."""

    stream: Stream
    number: int
    digest: bytes
    """`compute_version_digest` of the previous round's digest and this round's `content_digest`."""
    content_digest: bytes
    committed_at: float
    """Unix time on the store's clock, for reports only."""
    update_count: int
    sample_count: int
    token_count: int
    weighted_token_count: float
    total_update_count: int
    total_sample_count: int
    total_token_count: int
    loss: float | None
    """Mean over the tokens whose loss was measured."""
    learning_rate: float
    gradient_norm: float
    """Norm of the mean gradient before clipping."""
    mean_staleness: float
    """Mean number of rounds between an update's version and this round's parent."""
    progress: RunProgress | None
    """What the optimizer was given. None for round 0 and for rounds from schema version 1."""
    group_ids: tuple[bytes, ...]
    sketch: np.ndarray
    """Sketch of the gradient sum that the round applied, without noise and its groups' `rounding_sketch`."""


@dataclass(frozen=True, kw_only=True)
class Backlog:
    """An unconfirmed snapshot of the work that awaits a round."""

    run_state: RunState
    progress: RunProgress
    version_numbers: Mapping[Stream, int]
    groups: Mapping[Stream, tuple[GroupRecord, ...]]


@dataclass(frozen=True, kw_only=True)
class StreamStatus:
    """Counts cover all acknowledged updates of a stream, claimed or not."""

    version_number: int
    update_count: int
    sample_count: int
    token_count: int
    unclaimed_token_count: int


@dataclass(frozen=True, kw_only=True)
class RunStatus(StreamStatus):
    """The inherited fields describe the shard stream, which has one update for each step."""

    state: RunState
    halt_reason: str
    phone_count: int
    """Enrolled phones that train."""
    progress: RunProgress
    phone_stream: StreamStatus
    recent_loss: float | None
    shards: tuple[ShardLease, ...]
