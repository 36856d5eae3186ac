"""Removes the phrase counts of text that was deleted before it was trained on."""

import msgspec

from splittune.errors import DataError, RefusalCode
from splittune.phone.data.phrase_counts import PhraseCounts
from splittune.phone.history import HISTORY_FILE_NAME, CommitEvent, JoinEvent, RefusalEvent, read_history
from splittune.phone.state.directory import PhoneState


def subtract_untrained_counts(state: PhoneState) -> None:
    """If an untrained batch has lost messages, unmark all untrained batches. Call after `join`.

    The snapshot changes only in memory.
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
        return
    untrained_ids = snapshot.batch_counts.keys() - _list_sent_batch_ids(state)
    if not changed_ids & untrained_ids:
        return
    counts = PhraseCounts(content=snapshot.phrase_counts)
    counts.subtract_tables(snapshot.batch_counts.pop(batch_id).phrase_counts for batch_id in untrained_ids)
    snapshot.phrase_counts = counts.encode_table()
    snapshot.batches = [
        msgspec.structs.replace(batch, repetitions=None, omitted_label_indices=())
        if batch.batch_id in untrained_ids
        else batch
        for batch in snapshot.batches
    ]


def _list_sent_batch_ids(state: PhoneState) -> set[bytes]:
    """A delayed shard can save a step after `join` has omitted it, unless a paused run refused the step."""
    sent_ids: set[bytes] = set()
    recent_ids: set[bytes] = set()
    try:
        for event in read_history(state.directory / HISTORY_FILE_NAME):
            if isinstance(event, JoinEvent):
                sent_ids |= recent_ids
                recent_ids.clear()
            elif isinstance(event, CommitEvent):
                recent_ids.add(bytes.fromhex(event.batch_id))
            elif isinstance(event, RefusalEvent) and event.code == RefusalCode.RUN_PAUSED:
                recent_ids.clear()
    except (OSError, DataError, ValueError):
        return set(state.snapshot.batch_counts)
    return sent_ids | recent_ids
