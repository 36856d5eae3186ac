"""Removes the phrase counts of text that was deleted before it was trained on."""

import msgspec

from splittune.phone.data.dataset import StoredBatch
from splittune.phone.data.phrase_counts import PhraseCounts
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
    sent = state.sent_batches.record
    untrained_ids = snapshot.batch_counts.keys() - sent.batch_ids - sent.omitted_batch_ids
    if not changed_ids & untrained_ids:
        return []
    counts = PhraseCounts(content=snapshot.phrase_counts)
    counts.subtract_tables(snapshot.batch_counts.pop(batch_id).phrase_counts for batch_id in untrained_ids)
    snapshot.phrase_counts = counts.encode_table()
    snapshot.has_subtracted_counts = True
    previous_batches = [batch for batch in snapshot.batches if batch.batch_id in untrained_ids]
    snapshot.batches = [
        msgspec.structs.replace(batch, repetitions=None, omitted_label_indices=())
        if batch.batch_id in untrained_ids
        else batch
        for batch in snapshot.batches
    ]
    return previous_batches
