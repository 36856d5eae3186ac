"""Backups of a deployment's log, and moves to another store after which only that store accepts updates."""

import asyncio
import contextlib
import dataclasses
import re
from collections.abc import Awaitable, Callable
from typing import TypeVar

from splittune.commitlog import LogFollower, LogPosition, StoreSet, copy_log, repair_log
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
from splittune.objects.opening import clear_tombstones
from splittune.rpc.access import RunAccess
from splittune.rpc.commands import open_command_ledger
from splittune.upgrade.store.migration import open_readable_store, upgrade_store

MIN_COPY_TIMEOUT_SECONDS = 60.0
"""A copy has many requests in progress, and nothing waits for its failure."""

Result = TypeVar("Result")


def back_up_run(access: RunAccess, backup: StoreSettings) -> LogPosition:
    """Copy all that was acknowledged before the call. Servers may run, and the store is not written."""
    if _has_whole_log(backup, access.log_id, must_be_finished=True):
        raise ConfigurationError(
            f"{describe_store(backup.url)} already has a log of this deployment; choose a new location"
        )
    with open_readable_store(access.store, access.log_id) as source:
        with open_command_ledger(dataclasses.replace(access, store=source)) as ledger:
            # This raises for a store that `set-store` has closed, which lacks all later commits.
            ledger.list_rotations()
        return _copy_log(source, backup, access.log_id)


def restore_run(access: RunAccess, backup: StoreSettings) -> tuple[LogPosition | None, int]:
    """Copy a backup into `access.store`. A store with later commits only gets back the objects it has lost.

    Return the last position unless the store has later commits, and the number of objects that were lost.
    """
    if not _has_whole_log(backup, access.log_id):
        raise ConfigurationError(
            f"{describe_store(backup.url)} has no complete backup of run {access.run_id.hex()}"
        )
    # A log would hide an older release's tables, which may have later commits unless they are damaged.
    with contextlib.suppress(LedgerRollbackError):
        upgrade_store(access.store, access.log_id)
    repaired_count = _transfer_log(repair_log, backup, access.store, access.log_id)
    try:
        return _copy_log(backup, access.store, access.log_id), repaired_count
    except LogExistsError:
        if repaired_count:
            return None, repaired_count
        raise ConfigurationError(
            f"{describe_store(access.store.url)} has commits that the backup lacks; "
            "restore into an empty store with --store"
        ) from None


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
            upgrade_store(access.store, access.log_id)
            moved_to = source_ledger.read_moved_to()
        except (LedgerRollbackError, StoreUnavailableError) as error:
            # A store without the run, such as a directory that was renamed, has nothing to close.
            if not (is_source_lost or isinstance(error.__context__, LogNotFoundError)):
                raise ConfigurationError(
                    f"the old store can be neither copied nor closed ({error}). Make it reachable and "
                    "writable. If it is lost, add --old-store-lost, which gives up all that the new one lacks"
                ) from None
            source_error, moved_to = str(error), None
            upgrade_store(target, access.log_id)
        if moved_to == "":
            moved_to = _close_source(access, target, source_ledger, target_ledger, is_source_lost)
        if moved_to == target_name:
            # A target that is ahead was opened by an earlier attempt.
            with contextlib.suppress(LogExistsError):
                _copy_log(access.store, target, access.log_id)
        # The closing entry is copied with the rest, so only a copy that was made for this move names itself.
        if target_moved_to := target_ledger.read_moved_to():
            if target_moved_to != target_name and not is_source_lost:
                raise ConfigurationError(
                    f"the run has moved out of the new store to {target_moved_to}, and may be open there; "
                    "name that store. If it is lost, or no store has the run open, add --old-store-lost"
                )
            target_ledger.set_moved_to("")
        elif moved_to and not (moved_to.endswith(target_name) or is_source_lost):
            raise ConfigurationError(
                f"the run has moved to {moved_to}, so the new store may be an old copy; name that store. If "
                "it is lost, or the run has moved on to the new store, add --old-store-lost"
            )
    return source_error


def describe_store(url: str) -> str:
    """Return `url` without its credentials."""
    if get_store_kind(url) is StoreKind.DIRECTORY:
        return url
    location, _, query = re.sub("://[^/]*@", "://", url, count=1).partition("?")
    options = [option for option in query.split("&") if re.match("(endpoint|host|port|dbname)=", option)]
    return "?".join(filter(None, [location, "&".join(options)]))


def _close_source(
    access: RunAccess,
    target: StoreSettings,
    source_ledger: Ledger,
    target_ledger: Ledger,
    is_source_lost: bool,
) -> str | None:
    """Return the name of the target if it is to get all of the source, and None if it stays as it is."""
    view, target_name = source_ledger.read_deployment_view(), describe_store(target.url)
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
            _copy_log(access.store, target, access.log_id)
        except LogExistsError:
            raise ConfigurationError(
                "the new store has commits that the old one lacks; use an empty store. If the old store has "
                "rolled back, stop all servers and add --old-store-lost"
            ) from None
    source_ledger.set_moved_to(f"a backup in {target_name}" if is_superseded else target_name)
    return None if is_superseded else target_name


def _count_tokens(ledger: Ledger) -> int:
    return sum(run.status.token_count for run in ledger.list_runs())


def _extend_timeout(settings: StoreSettings) -> StoreSettings:
    timeout_seconds = max(settings.timeout_seconds, MIN_COPY_TIMEOUT_SECONDS)
    return dataclasses.replace(settings, timeout_seconds=timeout_seconds)


def _open_for_copy(settings: StoreSettings, log_id: bytes, *, create: bool = False) -> StoreSet:
    return open_stores(_extend_timeout(settings), log_id, create=create)


def _copy_log(source: StoreSettings, destination: StoreSettings, log_id: bytes) -> LogPosition:
    return _transfer_log(copy_log, source, destination, log_id)


def _transfer_log(
    transfer: Callable[[StoreSet, StoreSet], Awaitable[Result]],
    source: StoreSettings,
    destination: StoreSettings,
    log_id: bytes,
) -> Result:
    async def transfer_and_close() -> Result:
        # A later part of the history, which the destination has lost, may have deleted the source's objects.
        await clear_tombstones(_extend_timeout(destination))
        stores = [_open_for_copy(source, log_id), _open_for_copy(destination, log_id, create=True)]
        try:
            return await transfer(stores[0], stores[1])
        finally:
            await asyncio.gather(*(each.close() for each in stores))

    return asyncio.run(transfer_and_close())


def _has_whole_log(settings: StoreSettings, log_id: bytes, *, must_be_finished: bool = False) -> bool:
    """A copy is whole once it has its partial pack, and finished once it also has its last entry."""

    async def replay_log() -> bool:
        stores = _open_for_copy(settings, log_id)
        try:
            follower = LogFollower(stores)
            await follower.catch_up()
            if must_be_finished:
                await stores.read_object(follower.chain.get_entry_name(follower.position.index))
        except (LogNotFoundError, ObjectLostError):
            return False
        finally:
            await stores.close()
        return True

    return asyncio.run(replay_log())
