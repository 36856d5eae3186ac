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

    A compressed step's size is unknown in advance, so a budget that it has exceeded is recorded instead. An
    audit, a large sync or a reconnection can cause an overrun too. So the first overrun is retried at once,
    and overrun number n > 1 of the same budget after 2**n sessions.
    """
    overrun = context.run.progress.overrun
    budget_bytes = context.client.budget.step_bytes
    row_count = sum(len(sample) - 2 for sample in samples)
    if context.runtime.settings.codec.name == "none" and not context.run.progress.is_evaluating:
        min_bytes = len(TensorKind) * count_half_precision_bytes(row_count, context.runtime.spec.hidden_size)
        if budget_bytes < min_bytes:
            raise ByteLimitError(f"the next step needs at least {min_bytes} bytes")
    exceeded_bytes = 0
    if overrun.exceeded_budget is not None:
        recorded_bytes, recorded_row_count = overrun.exceeded_budget
        exceeded_bytes = recorded_bytes * min(row_count, recorded_row_count) // recorded_row_count
    is_retry = budget_bytes < exceeded_bytes
    if is_retry and overrun.overrun_count > 1 and overrun.skipped_session_count < 2**overrun.overrun_count:
        overrun.skipped_session_count += 1
        raise ByteLimitError(f"the next step needs at least {exceeded_bytes} bytes")
    success_time = context.retries.success_time
    try:
        yield
    except ByteLimitError:
        if row_count and not is_retry:
            # The margin covers the variation in the bytes of `join`.
            overrun.exceeded_budget = (budget_bytes + HANDSHAKE_BYTES, row_count)
        overrun.overrun_count = overrun.overrun_count + 1 if is_retry else 1
        overrun.skipped_session_count = 0
        raise
    finally:
        if context.retries.success_time != success_time:
            overrun.exceeded_budget = None
