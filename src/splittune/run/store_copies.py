"""Backups of a deployment's log, and moves to another store after which only that store accepts updates."""

import contextlib
import dataclasses
import functools
import logging
import re

from splittune.commitlog import (
    LogPosition,
    find_last_record,
    read_back_log,
    repair_log,
)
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
from splittune.ledger.records import RunState
from splittune.rpc.access import RunAccess
from splittune.rpc.commands import decide_last_entry, open_command_ledger
from splittune.run.log_transfers import (
    copy_deployment,
    has_whole_log,
    read_log,
    require_needed_objects,
    transfer_log,
)
from splittune.upgrade.store.migration import open_readable_store, upgrade_store

_IDENTIFYING_OPTION_PATTERN = re.compile(
    r"([a-z_]+_)?(endpoint|(endpoint|base)_url|account_name)=|(host|hostaddr|port|dbname|service)=",
    re.IGNORECASE,
)
_SUPERSEDED_PREFIX = "a backup in "

logger = logging.getLogger(__name__)


def back_up_run(access: RunAccess, backup: StoreSettings) -> LogPosition:
    """Copy all that was acknowledged before the call. Servers may run, and the store may be read-only."""
    exists_error = ConfigurationError(
        f"{describe_store(backup.url)} already has a log of this deployment; choose a new location"
    )
    if has_whole_log(backup, access.log_id, must_be_finished=True):
        raise exists_error
    with open_readable_store(access.store, access.log_id) as source:
        with open_command_ledger(dataclasses.replace(access, store=source)) as ledger:
            # This raises for a store that `set-store` has closed, which lacks all later commits.
            ledger.list_rotations()
        try:
            return copy_deployment(source, backup, access.log_id)
        except LogExistsError:
            raise exists_error from None


def restore_run(access: RunAccess, backup: StoreSettings) -> tuple[LogPosition | None, int]:
    """Copy a backup into `access.store`. A store with later commits only gets back the objects it has lost.

    Return the last position unless the store has later commits, and the number of objects that were lost.
    """
    if not has_whole_log(backup, access.log_id):
        raise ConfigurationError(
            f"{describe_store(backup.url)} has no complete backup of run {access.run_id.hex()}"
        )
    # An older release's tables may have later commits, unless they are damaged.
    with contextlib.suppress(LedgerRollbackError, ObjectLostError):
        upgrade_store(access.store, access.log_id)
    position, repaired_count = None, transfer_log(repair_log, backup, access.store, access.log_id)
    with contextlib.suppress(LogExistsError):
        position = copy_deployment(backup, access.store, access.log_id)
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
    target_access = dataclasses.replace(access, store=target)
    with open_command_ledger(access) as source_ledger, open_command_ledger(target_access) as target_ledger:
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
            for name in sorted(read_log(read_back_log, target, access.log_id)):
                logger.warning("the new store lacks the object %s", name)
    # The copy may have replaced entries that the first client has read.
    with open_command_ledger(target_access) as target_ledger:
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
    if not (is_source_lost or has_whole_log(target, log_id)):
        # The source was closed only after a first copy, so this is not the store that has the run.
        raise ConfigurationError(
            f"the run has moved to {moved_to}, but that store has no log now; make it available. If it is "
            "lost, add --old-store-lost, which continues from the old store"
        )
    if moved_to.startswith(_SUPERSEDED_PREFIX):
        return
    if not is_source_lost:
        decide_last_entry(dataclasses.replace(access, store=target))
    try:
        _copy_for_move(access, target)
    except LogExistsError:
        # An earlier attempt has opened the target, or servers have used it without the last copy.
        # The closing record is the last that names the target.
        position = read_log(
            functools.partial(find_last_record, content=moved_to.encode()), access.store, log_id
        )
        read_log(functools.partial(read_back_log, position=position), target, log_id)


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
    has_target_log = has_whole_log(target, access.log_id)
    is_target_closed = has_target_log and bool(target_ledger.read_moved_to())
    # A store that has rolled back may give way to a newer backup, and a halted one to any.
    is_superseded = (
        (is_halted or is_source_lost)
        and has_target_log
        and not is_target_closed
        and (is_halted or _count_tokens(target_ledger) > _count_tokens(source_ledger))
    )
    if is_superseded and not is_source_lost:
        raise ConfigurationError(
            "the run is halted in the old store; to use the backup in the new one, add --old-store-lost"
        )
    if not is_superseded:
        # Most is copied while the run is still open. This also proves that the target is usable.
        # Outdated directories and servers name a former store, so that must stay closed meanwhile.
        try:
            _copy_for_move(access, target, keeps_position=is_target_closed)
        except LogExistsError:
            hint = ". If the old store has rolled back, stop all servers and add --old-store-lost"
            raise ConfigurationError(
                "the new store has commits that the old one lacks; use an empty store"
                + ("" if is_source_lost else hint)
            ) from None
        except ObjectLostError:
            if not (is_source_lost and has_target_log):
                raise
            is_superseded = True
    if is_superseded:
        read_log(require_needed_objects, target, access.log_id)
        moved_to = _SUPERSEDED_PREFIX + moved_to
    source_ledger.set_moved_to(moved_to)
    return moved_to


def _copy_for_move(access: RunAccess, target: StoreSettings, *, keeps_position: bool = False) -> None:
    """The source has just been read, so an outage is no reason to give up its commits."""
    try:
        copy_deployment(access.store, target, access.log_id, keeps_position=keeps_position)
    except ObjectLostError:
        raise
    except StoreUnavailableError as error:
        raise ConfigurationError(f"the copy was interrupted ({error}); repeat the command") from None


def _count_tokens(ledger: Ledger) -> int:
    return sum(run.status.token_count for run in ledger.list_runs())
