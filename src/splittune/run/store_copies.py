"""Backups of a deployment's log, and moves to another store after which only that store accepts updates."""

import asyncio
import contextlib
import dataclasses
import functools
import logging
import re
from collections.abc import Awaitable, Callable
from typing import TypeVar

from splittune.commitlog import (
    LogFollower,
    LogPosition,
    StoreSet,
    copy_log,
    find_last_record,
    read_back_log,
    repair_log,
)
from splittune.commitlog.format import LOG_PREFIX
from splittune.commitlog.quorum import list_quorum
from splittune.config.store import StoreSettings
from splittune.config.store_url import StoreKind, get_store_kind
from splittune.errors import (
    ConfigurationError,
    LedgerRollbackError,
    LogExistsError,
    LogNotFoundError,
    ObjectLostError,
    StoreUnavailableError,
)
from splittune.ledger.client import Ledger
from splittune.ledger.opening import open_stores
from splittune.ledger.records import RunState
from splittune.ledger.state import LedgerState
from splittune.objects.opening import clear_tombstones
from splittune.rpc.access import RunAccess
from splittune.rpc.commands import open_command_ledger
from splittune.upgrade.store.migration import open_readable_store, upgrade_store

MIN_COPY_TIMEOUT_SECONDS = 600.0
"""The requests of a copy share a link that may be slow, and nothing waits for their failure."""
_IDENTIFYING_OPTION_PATTERN = re.compile(
    r"([a-z_]+_)?(endpoint|(endpoint|base)_url|account_name)=|(host|hostaddr|port|dbname|service)=",
    re.IGNORECASE,
)
_SUPERSEDED_PREFIX = "a backup in "

logger = logging.getLogger(__name__)

Result = TypeVar("Result")


def back_up_run(access: RunAccess, backup: StoreSettings) -> LogPosition:
    """Copy all that was acknowledged before the call. Servers may run, and the store may be read-only."""
    exists_error = ConfigurationError(
        f"{describe_store(backup.url)} already has a log of this deployment; choose a new location"
    )
    if _has_whole_log(backup, access.log_id, must_be_finished=True):
        raise exists_error
    with open_readable_store(access.store, access.log_id) as source:
        with open_command_ledger(dataclasses.replace(access, store=source)) as ledger:
            # This raises for a store that `set-store` has closed, which lacks all later commits.
            ledger.list_rotations()
        try:
            return _copy_log(source, backup, access.log_id)
        except LogExistsError:
            raise exists_error from None


def restore_run(access: RunAccess, backup: StoreSettings) -> tuple[LogPosition | None, int]:
    """Copy a backup into `access.store`. A store with later commits only gets back the objects it has lost.

    Return the last position unless the store has later commits, and the number of objects that were lost.
    """
    if not _has_whole_log(backup, access.log_id):
        raise ConfigurationError(
            f"{describe_store(backup.url)} has no complete backup of run {access.run_id.hex()}"
        )
    # An older release's tables may have later commits, unless they are damaged.
    with contextlib.suppress(LedgerRollbackError, ObjectLostError):
        upgrade_store(access.store, access.log_id)
    position, repaired_count = None, _transfer_log(repair_log, backup, access.store, access.log_id)
    with contextlib.suppress(LogExistsError):
        position = _copy_log(backup, access.store, access.log_id)
    if not (position or repaired_count):
        raise ConfigurationError(
            f"{describe_store(access.store.url)} has commits that the backup lacks, and has lost none of the "
            "backup's objects, so it is unchanged; to copy the backup, name an empty store with --store"
        )
    try:
        upgrade_store(access.store, access.log_id)
    except LedgerRollbackError as error:
        logger.warning("the backup replaces the data of the earlier release: %s", error)
        upgrade_store(access.store, access.log_id, keeps_log=True)
    return position, repaired_count


def move_run(access: RunAccess, target: StoreSettings, *, is_source_lost: bool = False) -> str | None:
    """Close the run in its store, complete its copy in `target`, and open it there. Safe to repeat.

    `is_source_lost` is the operator's statement that no server can use the run's latest store. If the old
    store was neither compared with the target nor closed, return the reason.
    """
    source_error, target_name = None, describe_store(target.url)
    with (
        open_command_ledger(access) as source_ledger,
        open_command_ledger(dataclasses.replace(access, store=target)) as target_ledger,
    ):
        try:
            _hand_over_log(access, target, source_ledger, target_ledger, is_source_lost)
        except (LedgerRollbackError, LogNotFoundError, StoreUnavailableError) as error:
            if not is_source_lost:
                raise ConfigurationError(
                    f"the run has not moved ({error}). Make both stores reachable and writable, and repeat "
                    "the command. If the old one is lost, add --old-store-lost, which gives up all that the "
                    "new one lacks"
                ) from None
            source_error = str(error)
            upgrade_store(target, access.log_id)
            for name in sorted(_read_log(read_back_log, target, access.log_id)):
                logger.warning("the new store lacks the object %s", name)
        # The closing entry is copied with the rest, so only a copy that was made for this move names itself.
        if target_moved_to := target_ledger.read_moved_to():
            if target_moved_to != target_name and not is_source_lost:
                raise ConfigurationError(
                    f"the run has moved out of the new store to {target_moved_to}, and may be open there; "
                    "name that store. If it is lost, or no store has the run open, add --old-store-lost"
                )
            target_ledger.set_moved_to("")
    return source_error


def describe_store(url: str) -> str:
    """Return `url` without its credentials."""
    if get_store_kind(url) is StoreKind.DIRECTORY:
        return url
    location, _, query = re.sub("://[^/]*@", "://", url, count=1).partition("?")
    options = [option for option in query.split("&") if _IDENTIFYING_OPTION_PATTERN.match(option)]
    return "?".join(filter(None, [location, "&".join(options)]))


def _hand_over_log(
    access: RunAccess,
    target: StoreSettings,
    source_ledger: Ledger,
    target_ledger: Ledger,
    is_source_lost: bool,
) -> None:
    """Close the source. Unless `is_source_lost`, return only if the target has all its records."""
    target_name, log_id = describe_store(target.url), access.log_id
    upgrade_store(access.store, log_id)
    moved_to = source_ledger.read_moved_to() or _close_source(
        access, target, source_ledger, target_ledger, is_source_lost
    )
    if not is_source_lost and moved_to != target_name:
        raise ConfigurationError(
            f"the run has moved to {moved_to}, and may be open there, so the new store may be an old copy; "
            "name that store. If it is lost, or the run has moved on to the new store, add --old-store-lost"
        )
    if not (is_source_lost or _has_whole_log(target, log_id)):
        # The source was closed only after a first copy, so this is not the store that has the run.
        raise ConfigurationError(
            f"the run has moved to {moved_to}, but that store has no log now; make it available. If it is "
            "lost, add --old-store-lost, which continues from the old store"
        )
    if moved_to.startswith(_SUPERSEDED_PREFIX):
        return
    try:
        _copy_for_move(access, target)
    except LogExistsError:
        # An earlier attempt has opened the target, or servers have used it without the last copy.
        position = _read_log(find_last_record, access.store, log_id)
        _read_log(functools.partial(read_back_log, position=position), target, log_id)


def _close_source(
    access: RunAccess,
    target: StoreSettings,
    source_ledger: Ledger,
    target_ledger: Ledger,
    is_source_lost: bool,
) -> str:
    """Return the description of the target that the source now has."""
    view, moved_to = source_ledger.read_deployment_view(), describe_store(target.url)
    is_halted = bool(view.halt_reason) or {run.run_state for run in view.runs.values()} == {RunState.HALTED}
    # A store that has rolled back may give way to a newer backup, and a halted one to any.
    is_superseded = (
        (is_halted or is_source_lost)
        and _has_whole_log(target, access.log_id)
        and not target_ledger.read_moved_to()
        and (is_halted or _count_tokens(target_ledger) > _count_tokens(source_ledger))
    )
    if is_superseded and not is_source_lost:
        raise ConfigurationError(
            "the run is halted in the old store; to use the backup in the new one, add --old-store-lost"
        )
    if not is_superseded:
        # Most is copied while the run is still open. This also proves that the target is usable.
        try:
            _copy_for_move(access, target)
        except LogExistsError:
            hint = ". If the old store has rolled back, stop all servers and add --old-store-lost"
            raise ConfigurationError(
                "the new store has commits that the old one lacks; use an empty store"
                + ("" if is_source_lost else hint)
            ) from None
        except ObjectLostError:
            if not (is_source_lost and _has_whole_log(target, access.log_id)):
                raise
            is_superseded = True
    if is_superseded:
        _read_log(_require_needed_objects, target, access.log_id)
        moved_to = _SUPERSEDED_PREFIX + moved_to
    source_ledger.set_moved_to(moved_to)
    return moved_to


def _copy_for_move(access: RunAccess, target: StoreSettings) -> None:
    """The source has just been read, so an outage is no reason to give up its commits."""
    try:
        _copy_log(access.store, target, access.log_id)
    except ObjectLostError:
        raise
    except StoreUnavailableError as error:
        raise ConfigurationError(f"the copy was interrupted ({error}); repeat the command") from None


async def _require_needed_objects(stores: StoreSet) -> None:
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


def _count_tokens(ledger: Ledger) -> int:
    return sum(run.status.token_count for run in ledger.list_runs())


def _open_for_copy(settings: StoreSettings, log_id: bytes, *, create: bool = False) -> StoreSet:
    timeout_seconds = max(settings.timeout_seconds, MIN_COPY_TIMEOUT_SECONDS)
    return open_stores(
        dataclasses.replace(settings, timeout_seconds=timeout_seconds), log_id, create=create, is_command=True
    )


def _copy_log(source: StoreSettings, destination: StoreSettings, log_id: bytes) -> LogPosition:
    return _transfer_log(functools.partial(copy_log, check_losses=_check_losses), source, destination, log_id)


def _transfer_log(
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
    return _read_log(transfer_and_close, source, log_id)


def _read_log(
    read: Callable[[StoreSet], Awaitable[Result]], settings: StoreSettings, log_id: bytes
) -> Result:
    _require_response(settings, log_id)
    return _run_and_close(read, _open_for_copy(settings, log_id))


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


def _has_whole_log(settings: StoreSettings, log_id: bytes, *, must_be_finished: bool = False) -> bool:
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

    return _read_log(replay_log, settings, log_id)
