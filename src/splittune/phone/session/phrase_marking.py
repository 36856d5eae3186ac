"""Marks the repeated phrases of new batches, which needs the key from the server's reply to `join`."""

import functools
from dataclasses import replace

import msgspec

from splittune.errors import FrameError
from splittune.phone.context import SessionContext
from splittune.phone.data.batches import build_samples
from splittune.phone.data.dataset import StoredBatch, count_marked_copies, keep_lower_marks, mark_repetitions
from splittune.phone.data.phrase_counts import PhraseCounts
from splittune.phone.data.phrase_filter import PhraseFilter, create_filter_content
from splittune.phone.data.repetition import RepetitionCounter
from splittune.phone.history import RepetitionEvent
from splittune.phone.session.lifecycle import report_storage_errors
from splittune.phone.state.records import BatchCounts
from splittune.phone.state.untrained_counts import subtract_untrained_counts
from splittune.phone.step.plan import StepPlan


async def mark_new_batches(
    context: SessionContext, plan: StepPlan, phrase_key: bytes | None, filter_key: bytes | None
) -> None:
    """One write saves the marks with the counts, so every batch is counted once before it is trained on."""
    runtime = context.runtime
    settings = runtime.settings.samples
    snapshot = context.state.snapshot
    previous_batches = subtract_untrained_counts(context.state)
    # A snapshot without counts may still have marks, if an earlier release wrote it.
    batches = [batch for batch in snapshot.batches if batch.repetitions is None or not snapshot.phrase_counts]
    creates_filter = bool(filter_key and snapshot.batches and not snapshot.phrase_filter)
    if not ((batches or creates_filter) and settings.max_phrase_repetitions):
        return
    if phrase_key is None:
        raise FrameError("the reply to `join` has no phrase_key")
    counts = PhraseCounts(phrase_key, snapshot.phrase_counts)
    content = snapshot.phrase_filter
    if creates_filter:
        content = create_filter_content(
            sum(len(segment) for batch in snapshot.batches for segment in batch.segments)
        )
    create_counter = functools.partial(
        RepetitionCounter,
        runtime.tokenizer,
        settings.max_phrase_repetitions,
        eos_token_id=runtime.spec.eos_token_id,
        phrase_filter=PhraseFilter(filter_key, content) if filter_key else None,
    )

    def mark_batches() -> dict[bytes, StoredBatch]:
        hashed = {}
        if creates_filter and snapshot.phrase_counts:
            # Release 0.3.0 counted these batches, and had no filter.
            recounted = mark_repetitions(snapshot.batches, create_counter(), runtime.spec, settings)
            hashed = {
                batch.batch_id: msgspec.structs.replace(batch, filter_hashes=other.filter_hashes)
                for batch, other in zip(snapshot.batches, recounted, strict=True)
            }
        marked_counts = None
        if snapshot.has_subtracted_counts:
            marked_counts = PhraseCounts(phrase_key)
            counter = create_counter(marked_counts, phrase_filter=None)
            count_marked_copies(snapshot.batches, counter, runtime.spec, settings)
        counter = create_counter(
            counts,
            marked_counts=marked_counts,
            has_uncounted_messages=snapshot.has_deleted_messages,
            has_earlier_runs=snapshot.has_earlier_phrases,
        )
        return hashed | {
            batch.batch_id: batch for batch in mark_repetitions(batches, counter, runtime.spec, settings)
        }

    def count_batch(batch: StoredBatch) -> BatchCounts:
        table = PhraseCounts(phrase_key)
        samples = build_samples(batch.segments, runtime.spec, settings)
        create_counter(table, phrase_filter=None).count_copies(samples)
        return BatchCounts(segment_count=len(batch.segments), phrase_counts=table.encode_table())

    marked, batch_counts = await context.workers.run_computation(
        lambda: (mark_batches(), {batch.batch_id: count_batch(batch) for batch in batches})
    )
    for batch in previous_batches:
        marked[batch.batch_id] = keep_lower_marks(marked[batch.batch_id], batch, runtime.spec, settings)
    snapshot.batch_counts |= batch_counts
    snapshot.phrase_filter = content
    snapshot.batches = [marked.get(batch.batch_id, batch) for batch in snapshot.batches]
    snapshot.phrase_counts = counts.encode_table()
    with report_storage_errors(context.state.directory):
        context.state.write_snapshot()
    for batch_id in marked.keys() & plan.batches.keys():
        plan.batches[batch_id] = replace(plan.batches[batch_id], stored=marked[batch_id])
    token_count = sum(len(batch.repetitions or ()) for batch in snapshot.batches)
    context.history.record_event(RepetitionEvent(repeated_token_count=token_count))
