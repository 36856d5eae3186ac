"""Keeps a phone from starting, session after session, a step that cannot end within `max_bytes`."""

import contextlib
from collections.abc import Iterator, Sequence

from splittune.codec.half_precision import count_half_precision_bytes
from splittune.codec.interface import TensorKind
from splittune.errors import ByteLimitError
from splittune.phone.client.byte_budget import HANDSHAKE_BYTES
from splittune.phone.context import SessionContext
from splittune.phone.data.batches import Sample


@contextlib.contextmanager
def require_step_budget(context: SessionContext, samples: Sequence[Sample]) -> Iterator[None]:
    """Raise ByteLimitError if the body, which starts with a step on `samples`, is known not to fit.

    A compressed step's size is unknown in advance, so a budget that it has exceeded is recorded instead.
    """
    progress = context.state.progress
    budget_bytes = context.client.budget.step_bytes
    row_count = sum(len(sample) - 2 for sample in samples)
    min_bytes = 0
    if progress.exceeded_budget is not None:
        exceeded_bytes, exceeded_row_count = progress.exceeded_budget
        min_bytes = exceeded_bytes * min(row_count, exceeded_row_count) // exceeded_row_count
    if context.runtime.settings.codec.name == "none" and not progress.is_evaluating:
        tensor_bytes = count_half_precision_bytes(row_count, context.runtime.spec.hidden_size)
        min_bytes = max(min_bytes, len(TensorKind) * tensor_bytes)
    if budget_bytes < min_bytes:
        raise ByteLimitError(f"the next step needs at least {min_bytes} bytes")
    receipt_count = progress.saved_step_count + progress.replayed_step_count
    had_adapters = progress.highest_phone_version is not None
    try:
        yield
    except ByteLimitError:
        # The first sync is the largest, and the phone keeps it, so the same budget may suffice next time.
        if row_count and (had_adapters or progress.highest_phone_version is None):
            # The margin covers the variation in the bytes of `join`.
            progress.exceeded_budget = (budget_bytes + HANDSHAKE_BYTES, row_count)
        raise
    finally:
        if progress.saved_step_count + progress.replayed_step_count > receipt_count:
            progress.exceeded_budget = None
