"""Values that go into and come out of the ledger."""

import enum
from dataclasses import dataclass

import numpy as np


class RunState(enum.StrEnum):
    OPEN = "open"
    PAUSED = "paused"
    DRAINING = "draining"
    SEALED = "sealed"
    HALTED = "halted"


@dataclass(frozen=True, kw_only=True)
class Update:
    """One step's validated and clipped gradient, before its acknowledgement."""

    phone_id: bytes
    step_index: int
    attempt_id: bytes
    previous_attempt_id: bytes
    """Attempt named by the phone's signed receipt for `step_index - 1`; empty for step 0."""
    batch_id: bytes
    epoch_index: int
    sample_count: int
    token_count: int
    loss_sum: float | None
    """Summed over the step's tokens; None if the step did not measure it."""
    phone_version: int
    shard_version: int
    gradient: np.ndarray
    """float32: phone adapters, then shard adapters. Gradient of the loss summed over the step's tokens."""


@dataclass(frozen=True, kw_only=True)
class StoredReceipt:
    """The attempt that won a step."""

    step_index: int
    attempt_id: bytes


@dataclass(frozen=True, kw_only=True)
class PhoneRecord:
    is_revoked: bool
    last_receipt: StoredReceipt | None


@dataclass(frozen=True, kw_only=True)
class AdapterVersion:
    number: int
    digest: bytes
    """Hash chain over this version and all before it."""
    weights: np.ndarray
    """float32: phone adapters, then shard adapters."""
    phone_canonical: bytes


@dataclass(frozen=True, kw_only=True)
class ShardLease:
    shard_id: str
    url: str
    load: float
    """Active phones divided by the shard's worker count."""
    is_draining: bool = False


@dataclass(frozen=True, kw_only=True)
class ClusterView:
    """What a shard learns from renewing its lease. Confirmed by a replicated write."""

    run_state: RunState
    version_number: int
    unclaimed_token_count: int
    shards: tuple[ShardLease, ...]
    """Shards with a current lease, the caller included."""
    revocation_count: int
    """Number of entries in the run's list of phones that were revoked or had their references deleted."""
