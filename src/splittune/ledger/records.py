"""Values that go into and come out of the ledger."""

import enum
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import ClassVar

import numpy as np

from splittune.config.audience import Audience
from splittune.errors import RefusalCode
from splittune.ledger.rotations import Rotation
from splittune.ledger.vectors import decode_vector
from splittune.training.optimizer_state import OptimizerState
from splittune.training.progress import RunProgress


class Stream(enum.StrEnum):
    """A part of the adapters with its own updates, rounds, versions and optimizer state."""

    SHARD = "shard"
    PHONE = "phone"


class RunState(enum.StrEnum):
    OPEN = "open"
    PAUSED = "paused"
    DRAINING = "draining"
    SEALED = "sealed"
    HALTED = "halted"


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
    lease_number: int | None = None
    """If set, a new step is saved only while this is its shard's value in `LedgerState.lease_numbers`."""
    checkpoint: bytes = b""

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


@dataclass(frozen=True, kw_only=True)
class PhoneResumption:
    missing_receipts: dict[Stream, StoredReceipt]
    """Those that the phone holds and the ledger lacks."""
    saved_steps: list[SavedStep]
    checkpoint: bytes
    version_digests: dict[Stream, bytes | None]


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
    is_draining: bool = False


@dataclass(frozen=True, kw_only=True)
class UsedToken:
    """An enrolment token, and the phone that it has enrolled."""

    token_id: bytes
    phone_id: bytes
    is_revoked: bool


@dataclass(frozen=True, kw_only=True)
class Revocation:
    """An order to all shards to delete a phone's references."""

    phone_id: bytes
    is_revoked: bool
    """False if the phone may continue to train."""


@dataclass(slots=True)
class UpdateRecord:
    """The row of an acknowledged update. It is not frozen, because `verify` creates millions."""

    phone_id: bytes
    step_index: int
    """Of a phone update, the lowest of its steps."""
    attempt_id: bytes
    sample_count: int
    token_count: int
    version_number: int
    weight: float
    group_id: bytes
    encoded_sketch: bytes

    @property
    def sketch(self) -> np.ndarray:
        """Of the gradient times `weight`."""
        return decode_vector(self.encoded_sketch)


@dataclass(slots=True)
class ShardUpdateRecord(UpdateRecord):
    """The row of a shard update. It has all fields of a `SavedStep`."""

    batch_id: bytes
    epoch_index: int
    phone_update_index: int | None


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
    number: int = 0
    digest: bytes
    """`compute_version_digest` of the previous round's digest and this round's `content_digest`."""
    content_digest: bytes
    committed_at: float
    """Unix time on the leader's clock, for reports only."""
    update_count: int = 0
    sample_count: int = 0
    token_count: int = 0
    weighted_token_count: float = 0.0
    total_update_count: int = 0
    total_sample_count: int = 0
    total_token_count: int = 0
    loss: float | None = None
    """Mean over the tokens whose loss was measured."""
    learning_rate: float = 0.0
    gradient_norm: float = 0.0
    """Norm of the mean gradient before clipping."""
    mean_staleness: float = 0.0
    """Mean number of rounds between an update's version and this round's parent."""
    progress: RunProgress | None = None
    """What the optimizer was given. None for round 0 and for rounds from schema version 1."""
    group_ids: tuple[bytes, ...] = ()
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
    has_reached_round_limit: bool = False
    is_archived: bool = False
    lost_object_count: int = 0
    """Of those that the run needs. It takes no update until they are back."""
    shards: tuple[ShardLease, ...] = ()
    """The leader's soft state, which the log does not hold."""


@dataclass(frozen=True, kw_only=True)
class ListedRun:
    run_id: bytes
    audience: Audience
    status: RunStatus


@dataclass(frozen=True, kw_only=True)
class RunView:
    """What every server follows of a run."""

    run_state: RunState
    progress: RunProgress
    version_numbers: Mapping[Stream, int]
    unclaimed_token_counts: Mapping[Stream, int]
    """Acknowledged tokens that await a round."""
    manifest_digest: bytes
    audience: Audience
    is_blocked: bool = False
    """Whether `run_state` is HALTED only until a lost object is restored."""


@dataclass(frozen=True, kw_only=True)
class DeploymentView:
    generation: int
    """After a recovery has changed it, `revocation_count` and `rotations` may be smaller than before."""
    halt_reason: str
    revocation_count: int
    """Number of entries in the list of phones that were revoked or had their references deleted."""
    next_run_url: str
    """Where phones find the deployment that replaces this one; empty if none is announced."""
    rotations: tuple[Rotation, ...]
    runs: Mapping[bytes, RunView]
    """Those that are not archived, oldest first."""


@dataclass(frozen=True, kw_only=True)
class Candidate:
    """A retained copy of the adapters that `export` would have written. Index 0 is the run's start."""

    candidate_index: int
    shard_version_number: int
    phone_version_number: int
    token_count: int
    """Acknowledged when the copy was made."""
    is_final: bool


@dataclass(frozen=True, kw_only=True)
class EvaluationReport:
    phone_id: bytes
    candidate_index: int
    batch_id: bytes
    sums: bytes
    """`EvaluationSums` in MessagePack."""


@dataclass(frozen=True, kw_only=True)
class PhoneTraffic:
    is_evaluating: bool
    uplink_bytes: int
    downlink_bytes: int


@dataclass(frozen=True, kw_only=True)
class RunActivity:
    phone_count: int
    """Phones that train, without the revoked and withdrawn ones."""
    evaluating_phone_count: int
    withdrawn_phone_count: int
    revoked_phone_count: int
    active_phone_count: int
    """Training phones with a request within `ACTIVE_WINDOW_SECONDS`, which the next field also covers."""
    tokens_per_second: float
    daily_tokens_per_second: float
    """The mean of the last day, since a fleet trains mostly at night."""


AnyUpdate = ShardUpdate | PhoneUpdate
Outcome = SavedStep | SavedPhoneUpdate | RefusalCode
