"""With differential privacy, refuses before its upload a step that the ledger would refuse after its pass."""

import random

from splittune.config.differential_privacy import DifferentialPrivacySettings
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.client import Ledger
from splittune.shard.run_tracker import RunTracker
from splittune.shard.store_client import StoreClient

MIN_HINT_SECONDS = 0.1
MAX_HINT_SECONDS = 600.0


async def is_step_saved(store: StoreClient, phone_id: bytes, step_index: int) -> bool:
    steps = await store.call_ledger(Ledger.list_saved_steps, phone_id, step_index, 1)
    return any(step.step_index == step_index for step in steps)


async def require_participation(
    settings: DifferentialPrivacySettings,
    tracker: RunTracker,
    phone_id: bytes,
    step_index: int,
    token_count: int,
    has_step_in_flight: bool,
) -> None:
    """Raise RefusalError unless the phone may add `token_count` tokens to the open round.

    This only saves traffic and computation. The guarantee rests on the same checks in the group commit.
    """
    if not settings.is_enabled:
        return
    store = tracker.store
    if not has_step_in_flight:
        participation = await store.call_ledger(Ledger.read_participation, phone_id)
        exceeds_limit = participation.token_count + token_count > settings.max_phone_token_count
        if not (exceeds_limit or participation.has_unclaimed_update):
            return
        if await is_step_saved(store, phone_id, step_index):
            # Another attempt of a saved step adds no tokens to the run or to its round.
            return
        if exceeds_limit:
            await store.call_ledger(Ledger.report_plan, phone_id, 0)
            detail = f"the step would exceed max_phone_token_count={settings.max_phone_token_count}"
            raise RefusalError(RefusalCode.RUN_CLOSED, detail)
    # A hint of a whole round would lengthen the rounds of a small fleet, and so itself.
    round_seconds = min(max(tracker.round_seconds, MIN_HINT_SECONDS), MAX_HINT_SECONDS)
    hint_seconds = random.uniform(0.25, 0.75) * round_seconds
    raise RefusalError(RefusalCode.AHEAD_OF_RUN, "a round holds one update of a phone", hint_seconds)
