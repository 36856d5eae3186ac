"""The round transaction, the hash chain of versions and their retention."""

import hashlib

import numpy as np

from splittune.store import schema
from splittune.store.records import AdapterVersion, RoundProposal, RoundRecord, RunState
from splittune.store.sketch import compute_sketch
from splittune.store.transaction import RunTransaction

RECENT_VERSION_COUNT = 8
MAX_SPACED_VERSION_COUNT = 16


class RoundConflictError(Exception):
    """Rolls back a round whose parent or groups are no longer current. It never leaves the store package."""


def compute_content_digest(weights: np.ndarray, phone_canonical: bytes) -> bytes:
    digest = hashlib.sha256(np.ascontiguousarray(weights, "<f4").data)
    digest.update(phone_canonical)
    return digest.digest()


def compute_version_digest(parent_digest: bytes, content_digest: bytes) -> bytes:
    """Extend the hash chain. The parent digest of version 0 is the run's ID."""
    return hashlib.sha256(b"splittune version 1" + content_digest + parent_digest).digest()


def build_version(
    number: int, parent_digest: bytes, weights: np.ndarray, phone_canonical: bytes
) -> AdapterVersion:
    digest = compute_version_digest(parent_digest, compute_content_digest(weights, phone_canonical))
    return AdapterVersion(number=number, digest=digest, weights=weights, phone_canonical=phone_canonical)


def get_retention_stride(version_number: int) -> int:
    """Return the spacing of retained old versions. It only doubles, so no pruned version is needed again."""
    return 1 << (version_number // MAX_SPACED_VERSION_COUNT).bit_length()


def commit_round(transaction: RunTransaction, proposal: RoundProposal) -> None:
    """Claim the proposal's groups and insert its version, or raise RoundConflictError."""
    version, optimizer = proposal.checkpoint.version, proposal.checkpoint.optimizer
    states, groups = schema.optimizer_states, schema.unclaimed_groups
    # The compare-and-swap on the parent's digest orders rounds, also across a failover that lost the parent.
    if transaction.run_state is RunState.HALTED or not transaction.update_rows(
        states,
        states.c.version_digest == proposal.parent_digest,
        version_digest=version.digest,
        **vars(optimizer),
    ):
        raise RoundConflictError
    group_ids = [group.group_id for group in proposal.groups]
    if transaction.delete_rows(groups, groups.c.group_id.in_(group_ids)) != len(group_ids):
        raise RoundConflictError
    (parent,) = transaction.read_records(
        schema.rounds, RoundRecord, schema.rounds.c.number == version.number - 1
    )
    counts = {}
    for name in ("update_count", "sample_count", "token_count"):
        counts[name] = sum(getattr(group, name) for group in proposal.groups)
        counts[f"total_{name}"] = getattr(parent, f"total_{name}") + counts[name]
    loss_token_count = sum(group.loss_token_count for group in proposal.groups)
    transaction.insert_row(
        schema.rounds,
        number=version.number,
        digest=version.digest,
        content_digest=compute_content_digest(version.weights, version.phone_canonical),
        committed_at=transaction.database.current_time,
        loss=sum(group.loss_sum for group in proposal.groups) / loss_token_count
        if loss_token_count
        else None,
        learning_rate=proposal.learning_rate,
        gradient_norm=proposal.gradient_norm,
        mean_staleness=proposal.mean_staleness,
        sketch=compute_sketch(proposal.gradient_sum, transaction.run_id),
        group_ids=group_ids,
        **counts,
    )
    transaction.insert_row(schema.versions, **vars(version))
    transaction.delete_rows(
        schema.versions,
        schema.versions.c.number <= version.number - RECENT_VERSION_COUNT,
        schema.versions.c.number % get_retention_stride(version.number) != 0,
    )
