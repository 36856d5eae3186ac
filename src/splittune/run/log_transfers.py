"""Blocking copies and reads of a deployment's log, with the checks that need the ledger's state."""

import asyncio
import dataclasses
import functools
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from splittune.commitlog import (
    LogFollower,
    LogPosition,
    StoreSet,
    copy_log,
    find_last_record,
    read_back_log,
)
from splittune.commitlog.copying import find_last_acknowledgement
from splittune.commitlog.format import LOG_PREFIX
from splittune.commitlog.quorum import list_quorum
from splittune.config.store import StoreSettings
from splittune.errors import (
    ConfigurationError,
    LogExistsError,
    LogNotFoundError,
    ObjectLostError,
)
from splittune.ledger.creation import resume_deployment
from splittune.ledger.opening import open_stores
from splittune.ledger.state import LedgerState
from splittune.objects.opening import clear_tombstones

MIN_COPY_TIMEOUT_SECONDS = 600.0
"""The requests of a copy share a link that may be slow, and nothing waits for their failure."""

logger = logging.getLogger(__name__)

Result = TypeVar("Result")


def copy_deployment(
    source: StoreSettings, destination: StoreSettings, log_id: bytes, *, keeps_position: bool = False
) -> LogPosition:
    """Do `copy_log`. Raises LogExistsError if the destination has later entries that must be kept."""

    async def copy_or_merge(source_stores: StoreSet, destination_stores: StoreSet) -> LogPosition:
        copy = functools.partial(
            copy_log, source_stores, destination_stores, (), _check_losses, keeps_position=keeps_position
        )
        try:
            return await copy()
        except LogExistsError:
            if not await _has_obsolete_tail(destination_stores, source_stores):
                raise
        return await copy(resume_history=resume_deployment)

    return transfer_log(copy_or_merge, source, destination, log_id)


def transfer_log(
    transfer: Callable[[StoreSet, StoreSet], Awaitable[Result]],
    source: StoreSettings,
    destination: StoreSettings,
    log_id: bytes,
) -> Result:
    async def transfer_and_close(source_stores: StoreSet) -> Result:
        # A later part of the history, which the destination has lost, may have deleted the source's objects.
        await clear_tombstones(destination)
        stores = _open_for_copy(destination, log_id, create=True)
        try:
            return await transfer(source_stores, stores)
        finally:
            await stores.close()

    _require_response(destination, log_id)
    return read_log(transfer_and_close, source, log_id)


def read_log(read: Callable[[StoreSet], Awaitable[Result]], settings: StoreSettings, log_id: bytes) -> Result:
    _require_response(settings, log_id)
    return _run_and_close(read, _open_for_copy(settings, log_id))


def has_whole_log(settings: StoreSettings, log_id: bytes, *, must_be_finished: bool = False) -> bool:
    """A copy is whole once it has its partial pack, and finished once it also has its last entry."""

    async def replay_log(stores: StoreSet) -> bool:
        try:
            follower = LogFollower(stores)
            await follower.catch_up()
            if must_be_finished:
                await stores.read_object(follower.chain.get_entry_name(follower.position.index))
        except (LogNotFoundError, ObjectLostError):
            return False
        return True

    return read_log(replay_log, settings, log_id)


async def require_needed_objects(stores: StoreSet) -> None:
    if lost_names := await read_back_log(stores):
        try:
            await _check_losses(stores, lost_names)
        except ObjectLostError as error:
            raise ConfigurationError(f"the new store cannot replace the old one: {error}") from None


async def _check_losses(stores: StoreSet, lost_names: set[str]) -> None:
    """Raise if an unfinished run takes no update without one of the objects."""
    state = LedgerState()
    await LogFollower(stores, state).catch_up()
    state.lost_names = lost_names
    for run in state.live_runs.values():
        if not run.has_ended and (names := run.list_blocking_objects()):
            raise stores.create_loss_error(min(names))
    for name in sorted(lost_names):
        logger.warning(
            "the object %s%s is lost, so the copy lacks it; training does not need it", stores.prefix, name
        )


async def _has_obsolete_tail(destination: StoreSet, source: StoreSet) -> bool:
    """Whether the destination is closed or halted, and the source has all that it confirmed, and more.

    Servers still append entries to such a log: those of elections, and the halt itself.
    """
    state = LedgerState()
    own, other = LogFollower(destination, state), LogFollower(source)
    await asyncio.gather(own.catch_up(), other.catch_up())
    if moved_to := state.deployment.status.moved_to:
        own_position = await find_last_record(destination, moved_to.encode())
        other_position = await find_last_record(source)
    elif state.deployment.status.halt_reason:
        own_position = await find_last_acknowledgement(destination)
        other_position = await find_last_acknowledgement(source)
    else:
        return False
    return other.contains_position(own_position) and not own.contains_position(other_position)


def _open_for_copy(settings: StoreSettings, log_id: bytes, *, create: bool = False) -> StoreSet:
    timeout_seconds = max(settings.timeout_seconds, MIN_COPY_TIMEOUT_SECONDS)
    return open_stores(
        dataclasses.replace(settings, timeout_seconds=timeout_seconds), log_id, create=create, is_command=True
    )


def _require_response(settings: StoreSettings, log_id: bytes) -> None:
    """Report a silent store after its own timeout, instead of that of a copy."""
    _run_and_close(
        lambda stores: list_quorum(stores, f"{LOG_PREFIX}z"), open_stores(settings, log_id, is_command=True)
    )


def _run_and_close(use_stores: Callable[[StoreSet], Awaitable[Result]], stores: StoreSet) -> Result:
    async def run_and_close() -> Result:
        try:
            return await use_stores(stores)
        finally:
            await stores.close()

    return asyncio.run(run_and_close())
