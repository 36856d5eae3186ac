"""Marks the repeated phrases of new batches, which needs the key from the server's reply to `join`."""

from dataclasses import replace

from splittune.errors import FrameError
from splittune.phone.context import SessionContext
from splittune.phone.data.dataset import mark_repetitions
from splittune.phone.data.phrase_counts import PhraseCounts
from splittune.phone.data.repetition import RepetitionCounter
from splittune.phone.history import RepetitionEvent
from splittune.phone.session.lifecycle import report_storage_errors
from splittune.phone.step.plan import StepPlan


async def mark_new_batches(context: SessionContext, plan: StepPlan, phrase_key: bytes | None) -> None:
    """One write saves the marks with the counts, so every batch is counted once before it is trained on."""
    runtime = context.runtime
    settings = runtime.settings.samples
    snapshot = context.state.snapshot
    # A snapshot without counts may still have marks, if an earlier release wrote it.
    batches = [batch for batch in snapshot.batches if batch.repetitions is None or not snapshot.phrase_counts]
    if not (batches and settings.max_phrase_repetitions):
        return
    if phrase_key is None:
        raise FrameError("the reply to `join` has no phrase_key")
    counts = PhraseCounts(phrase_key, snapshot.phrase_counts)
    counter = RepetitionCounter(
        runtime.tokenizer,
        settings.max_phrase_repetitions,
        counts,
        eos_token_id=runtime.spec.eos_token_id,
        has_uncounted_messages=snapshot.has_deleted_messages,
    )
    marked = await context.workers.run_computation(
        lambda: {
            batch.batch_id: batch for batch in mark_repetitions(batches, counter, runtime.spec, settings)
        }
    )
    snapshot.batches = [marked.get(batch.batch_id, batch) for batch in snapshot.batches]
    snapshot.phrase_counts = counts.encode_table()
    with report_storage_errors(context.state.directory):
        context.state.write_snapshot()
    for batch_id in marked.keys() & plan.batches.keys():
        plan.batches[batch_id] = replace(plan.batches[batch_id], stored=marked[batch_id])
    token_count = sum(len(batch.repetitions or ()) for batch in snapshot.batches)
    context.history.record_event(RepetitionEvent(repeated_token_count=token_count))
