"""Removes the phrase counts of text that was deleted before it was trained on."""

import contextlib

import msgspec

from splittune.errors import DataError, RefusalCode
from splittune.phone.data.dataset import StoredBatch
from splittune.phone.data.phrase_counts import PhraseCounts
from splittune.phone.history import HISTORY_FILE_NAME, CommitEvent, JoinEvent, RefusalEvent, read_history
from splittune.phone.state.directory import PhoneState


def subtract_untrained_counts(state: PhoneState) -> list[StoredBatch]:
    """If an untrained batch has lost messages, unmark all untrained batches. Call after `join`.

    Return those batches with their previous marks. The snapshot changes only in memory.
    """
    snapshot = state.snapshot
    snapshot.batch_counts = {
        batch_id: entry
        for batch_id, entry in snapshot.batch_counts.items()
        if batch_id not in state.progress.saved_epoch_counts
    }
    segment_counts = {batch.batch_id: len(batch.segments) for batch in snapshot.batches}
    changed_ids = {
        batch_id
        for batch_id, entry in snapshot.batch_counts.items()
        if entry.segment_count != segment_counts.get(batch_id)
    }
    if not changed_ids:
        return []
    untrained_ids = snapshot.batch_counts.keys() - _list_sent_batch_ids(state)
    if not changed_ids & untrained_ids:
        return []
    counts = PhraseCounts(content=snapshot.phrase_counts)
    counts.subtract_tables(snapshot.batch_counts.pop(batch_id).phrase_counts for batch_id in untrained_ids)
    snapshot.phrase_counts = counts.encode_table()
    previous_batches = [batch for batch in snapshot.batches if batch.batch_id in untrained_ids]
    snapshot.batches = [
        msgspec.structs.replace(batch, repetitions=None, omitted_label_indices=())
        if batch.batch_id in untrained_ids
        else batch
        for batch in snapshot.batches
    ]
    return previous_batches


def mark_unanswered_batches_as_trained(state: PhoneState) -> None:
    """Call if no `join` will report whether the steps that were sent since the last one are saved."""
    with contextlib.suppress(OSError, DataError, ValueError):
        for batch_id in _group_sent_batch_ids(state)[-1]:
            state.progress.saved_epoch_counts.setdefault(batch_id, 0)


def _list_sent_batch_ids(state: PhoneState) -> set[bytes]:
    """A delayed shard can save a step after `join` has omitted it."""
    try:
        return set().union(*_group_sent_batch_ids(state))
    except (OSError, DataError, ValueError):
        return set(state.snapshot.batch_counts)


def _group_sent_batch_ids(state: PhoneState) -> list[set[bytes]]:
    """Each `join` starts a group. Steps that a paused run refused are excluded."""
    groups: list[set[bytes]] = [set()]
    for event in read_history(state.directory / HISTORY_FILE_NAME):
        if isinstance(event, JoinEvent):
            groups.append(set())
        elif isinstance(event, CommitEvent):
            groups[-1].add(bytes.fromhex(event.batch_id))
        elif isinstance(event, RefusalEvent) and event.code == RefusalCode.RUN_PAUSED:
            groups[-1].clear()
    return groups
