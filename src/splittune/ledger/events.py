"""The stored format: a record of the log is a list of these events.

An event holds a decision's effect, not its request. So a replay applies no rule and reads no blob. Structs
are arrays of their fields: a later release may only append fields with defaults, and add tags.
"""

from collections.abc import Mapping

import msgspec

from splittune.config.audience import Audience
from splittune.ledger.records import (
    Candidate,
    EvaluationReport,
    GroupRecord,
    RoundRecord,
    RunState,
    Stream,
)
from splittune.ledger.rotations import Rotation

FORMAT_VERSION = 6
"""Versions 1 to 4 were SQL schemas. `format_5.py` reads version 5."""


class Row(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Base class of stored values."""


class RunHeader(Row, frozen=True):
    """What never changes in a run."""

    manifest: bytes
    epoch_count: int
    value_counts: Mapping[Stream, int]
    clip_norm: float | None = None
    """This and the next two are None without differential privacy."""
    max_phone_token_count: int | None = None
    max_round_count: int | None = None
    joint_version_count: int = 0
    """Versions below this number come from format 1. Their digests cover the weights of both streams."""
    audience: Audience = Audience()
    file_parts: Mapping[str, tuple[bytes, ...]] = {}
    """By the digest of each file that shards need, the digests of its stored parts."""
    repair_digest: str = ""
    """The file that is `server/repair.safetensors`, if the run has one."""


class Lifecycle(Row, frozen=True):
    state: RunState = RunState.OPEN
    halt_reason: str = ""
    cool_down_start_token_count: int | None = None
    is_cool_down_complete: bool = False
    has_reached_round_limit: bool = False
    is_archived: bool = False
    """The run no longer changes, no shard serves it, and its tables leave the memory."""


class DeploymentStatus(Row, frozen=True):
    generation: int = 0
    """A recovery raises it, so that the watermarks of earlier generations halt no later run."""
    halt_reason: str = ""
    moved_to: str = ""
    """Describes the store in which the log continues. While it is set, this one answers nothing else."""
    next_run_url: str = ""


class Member(Row, frozen=True):
    """A phone that the deployment knows."""

    token_id: bytes | None = None
    """The phone may join runs only while this token is still assigned to it."""
    is_revoked: bool = False
    is_withdrawn: bool = False
    """Whether the phone revoked itself, which does not exclude its user's next phone."""
    checkpoint: bytes = b""
    """The greatest of its saved steps. No `MemberChanged` lowers it."""


class Participant(Row, frozen=True):
    """What a phone has told the run."""

    is_evaluating: bool = False
    is_revoked: bool = False
    planned_token_count: int = 0
    finished_step_index: int | None = None
    """The highest saved step when the phone last had none left. The references up to it are obsolete."""


class UpdateRow(Row, frozen=True):
    """An acknowledged update. Only the log keeps all its fields."""

    phone_id: bytes
    step_indices: tuple[int, ...]
    attempt_id: bytes
    sample_count: int
    token_count: int
    version_number: int
    weight: float
    sketch: bytes
    batch_id: bytes = b""
    """This and the next two are set in the shard stream."""
    epoch_index: int = 0
    shard_id: str = ""
    group_id: bytes = b""
    """Set by an import, whose events each have one phone's rows of many groups."""


class StoredVersion(Row, frozen=True):
    number: int
    digest: bytes
    content_digest: bytes
    phone_version_number: int
    """The latest version of the phone stream when this version was committed."""
    blob_name: str
    """The weights, and then the canonical form."""


class StoredOptimizer(Row, frozen=True):
    """An empty blob name stands for empty vectors."""

    scalars: Mapping[str, float] = {}
    average_blob_name: str = ""
    pending_average_weights: tuple[float, ...] = ()
    """The averaging weights of the latest versions, which readers add to the stored average."""
    state_blob_name: str = ""
    """The momentum and the covariances."""


class Event(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Base class."""


class RunCreated(Event, tag=0, frozen=True):
    header: RunHeader
    log_index: int
    """No earlier entry has an event of the run."""


class LifecycleChanged(Event, tag=1, frozen=True):
    lifecycle: Lifecycle


class ParticipantChanged(Event, tag=2, frozen=True):
    phone_id: bytes
    participant: Participant
    is_enrolment: bool = False


class UpdatesSaved(Event, tag=3, frozen=True):
    stream: Stream
    group_id: bytes
    rows: list[UpdateRow]


class GroupSaved(Event, tag=4, frozen=True):
    """It precedes the group's `UpdatesSaved`."""

    group: GroupRecord
    blob_name: str


class RoundCommitted(Event, tag=5, frozen=True):
    record: RoundRecord


class VersionsChanged(Event, tag=6, frozen=True):
    stream: Stream
    added: StoredVersion
    pruned_numbers: tuple[int, ...] = ()


class OptimizerChanged(Event, tag=7, frozen=True):
    stream: Stream
    optimizer: StoredOptimizer


class CandidateAdded(Event, tag=8, frozen=True):
    candidate: Candidate
    blob_name: str


class ReportSaved(Event, tag=9, frozen=True):
    report: EvaluationReport


class TrafficAdded(Event, tag=10, frozen=True):
    process_id: bytes
    sequence_number: int
    time: float
    byte_counts: Mapping[bytes, tuple[int, int]]


class HistoriesArchived(Event, tag=11, frozen=True):
    """The blob has the whole history of these phones, but for the rest of their tails."""

    blob_name: str
    tail_lengths: Mapping[bytes, tuple[int, int]]
    """By phone ID, the `History.lengths` of the part of its tail that the blob includes."""


class RoundsArchived(Event, tag=12, frozen=True):
    stream: Stream
    round_count: int
    blob_name: str


class TablePartArchived(Event, tag=13, frozen=True):
    """Part 0 replaces those that an earlier leader left."""

    part_index: int
    blob_name: str
    is_last: bool


class RunDeleted(Event, tag=14, frozen=True):
    pass


class RunSelected(Event, tag=15, frozen=True):
    """The following events of the record that concern a run concern this one."""

    run_id: bytes


class MemberChanged(Event, tag=32, frozen=True):
    phone_id: bytes
    member: Member


class RevocationAdded(Event, tag=33, frozen=True):
    phone_id: bytes
    is_revoked: bool


class RotationAdded(Event, tag=34, frozen=True):
    rotation: Rotation


class StatusChanged(Event, tag=35, frozen=True):
    status: DeploymentStatus


class MetadataWritten(Event, tag=36, frozen=True):
    key: str
    value: bytes | None


class TokenAssigned(Event, tag=37, frozen=True):
    token_id: bytes
    phone_id: bytes


class FilePartSaved(Event, tag=38, frozen=True):
    digest: bytes
    blob_name: str | None
    """None gives up a lost part."""


class DeploymentCreated(Event, tag=39, frozen=True):
    """It also ends the records of format 5, and stops the release that wrote them."""

    format_version: int


RunEvent = (
    LifecycleChanged
    | ParticipantChanged
    | UpdatesSaved
    | GroupSaved
    | RoundCommitted
    | VersionsChanged
    | OptimizerChanged
    | CandidateAdded
    | ReportSaved
    | TrafficAdded
    | HistoriesArchived
    | RoundsArchived
    | TablePartArchived
)
DeploymentEvent = (
    MemberChanged
    | RevocationAdded
    | RotationAdded
    | StatusChanged
    | MetadataWritten
    | TokenAssigned
    | FilePartSaved
)
AcknowledgedEvent = UpdatesSaved | ReportSaved | MemberChanged | RevocationAdded | RotationAdded
AnyEvent = DeploymentCreated | RunSelected | RunCreated | RunDeleted | RunEvent | DeploymentEvent
