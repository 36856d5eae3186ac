"""Creates a deployment's log, and its first run."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from splittune.commitlog import LogLeader, LogPosition, StoreSet, create_log
from splittune.commitlog.creation import confirm_unused_prefix
from splittune.commitlog.restart import fence_lost_epochs, restart_log, resume_history
from splittune.commitlog.snapshots import write_snapshot
from splittune.config.differential_privacy import DifferentialPrivacySettings
from splittune.config.store import StoreSettings
from splittune.errors import (
    ConfigurationError,
    LedgerRollbackError,
    LogExistsError,
    LogNotFoundError,
    NotLeaderError,
    ObjectLostError,
)
from splittune.ledger import events
from splittune.ledger.client import Ledger
from splittune.ledger.encoding import encode_value
from splittune.ledger.opening import open_ledger, open_stores
from splittune.ledger.operations import deployment
from splittune.ledger.records import Stream
from splittune.ledger.state import LedgerState
from splittune.ledger.writer import StateWriter

MAX_RESTART_COUNT = 5


@contextlib.asynccontextmanager
async def begin_log(stores: StoreSet) -> AsyncIterator[StateWriter]:
    """Yield the writer of a deployment without runs, which others see only after the block.

    Raises LogExistsError. An interrupted call leaves no log, and can be repeated.
    """
    async with create_log(stores) as leader:
        writer = StateWriter(LedgerState(), leader)
        writer.apply(LedgerState.record_event, events.DeploymentCreated(events.FORMAT_VERSION))
        yield writer
        await leader.publish()
        if leader.is_snapshot_due:
            await leader.write_snapshot(writer.state.cut_snapshot())


def create_deployment(settings: StoreSettings, log_id: bytes, *, is_new_id: bool = False) -> None:
    """Create a log without runs, unless the store has that log.

    `is_new_id` states that no store has ever seen `log_id`. A majority of the members then suffices.
    """

    async def create_empty_log(stores: StoreSet) -> None:
        if is_new_id:
            await confirm_unused_prefix(stores)
        async with begin_log(stores):
            pass

    with contextlib.suppress(LogExistsError):
        _run_with_stores(settings, log_id, create_empty_log)


def restart_deployment(settings: StoreSettings, log_id: bytes, *, may_discard_entries: bool) -> None:
    """Fence the leaders of any lost history. A missing log, or one with a gap, is restarted and halted."""
    state = LedgerState()

    def create_record(is_empty: bool) -> bytes:
        if is_empty:
            state.record_event(events.DeploymentCreated(events.FORMAT_VERSION))
        # Until the operator's records are applied, the halt keeps shards from using the log's old secrets.
        deployment.halt_deployment(state, "its store was lost")
        return encode_value(state.changes.events)

    async def fence_or_restart(stores: StoreSet) -> None:
        try:
            loaded = LedgerState()
            await _close_with_snapshot(await fence_lost_epochs(stores, loaded), loaded)
            return
        except (LedgerRollbackError, ObjectLostError) as error:
            if not may_discard_entries:
                raise ConfigurationError(
                    f"the log is damaged ({error}). If `admin restore` cannot repair it, add "
                    "--discard-entries, which gives up all that follows the damage"
                ) from None
        except LogNotFoundError:
            pass
        await _close_with_snapshot(await restart_log(stores, state, create_record), state)

    for _ in range(MAX_RESTART_COUNT - 1):
        # A scrubber may fill the gap meanwhile, after which an aggregator can claim the log.
        with contextlib.suppress(NotLeaderError):
            _run_with_stores(settings, log_id, fence_or_restart)
            return
        state = LedgerState()
    _run_with_stores(settings, log_id, fence_or_restart)


async def resume_deployment(stores: StoreSet, watermarks: Collection[LogPosition]) -> bool:
    """Do `resume_history`, and return whether there was one."""
    state = LedgerState()
    if leader := await resume_history(stores, state, watermarks):
        await _close_with_snapshot(leader, state)
    return leader is not None


async def _close_with_snapshot(leader: LogLeader, state: LedgerState) -> None:
    """`state` is committed, so an aggregator may take over meanwhile."""
    await leader.close()
    await write_snapshot(leader.stores, leader.chain, state.cut_snapshot())


def _run_with_stores(
    settings: StoreSettings, log_id: bytes, use_stores: Callable[[StoreSet], Awaitable[object]]
) -> None:
    async def run_and_close() -> None:
        stores = open_stores(settings, log_id, create=True, is_command=True)
        try:
            await use_stores(stores)
        finally:
            await stores.close()

    # The caller's thread may have an event loop.
    with ThreadPoolExecutor(1) as executor:
        executor.submit(asyncio.run, run_and_close()).result()


def add_run(
    ledger: Ledger,
    manifest: bytes,
    *,
    phone_weights: np.ndarray,
    shard_weights: np.ndarray,
    phone_canonical: bytes,
    privacy: DifferentialPrivacySettings | None = None,
    **header_fields: Any,
) -> None:
    """Create the run of `ledger` at version 0. Repeating the call with the same manifest changes nothing."""
    is_private = privacy is not None and privacy.is_enabled
    header = events.RunHeader(
        manifest=manifest,
        value_counts={Stream.SHARD: shard_weights.size, Stream.PHONE: phone_weights.size},
        clip_norm=privacy.clip_norm if privacy and is_private else None,
        max_phone_token_count=privacy.max_phone_token_count if privacy and is_private else None,
        **header_fields,
    )
    ledger.add_run(header, {Stream.SHARD: shard_weights, Stream.PHONE: phone_weights}, phone_canonical)


def create_run(settings: StoreSettings, run_id: bytes, manifest: bytes, **options: Any) -> None:
    """Create a deployment with one run. `options` are those of `add_run`."""
    create_deployment(settings, run_id)
    with open_ledger(settings, run_id) as ledger:
        add_run(ledger, manifest, **options)
