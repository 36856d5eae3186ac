"""The entry points: import a run for good, or read it without changing its store."""

import asyncio
import contextlib
import dataclasses
import logging
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import TypeVar

from splittune.commitlog import LogPosition, LogTip, StoreSet, find_last_record, has_log, read_tip
from splittune.config.store import StoreSettings
from splittune.config.store_url import FILE_PREFIX, SQLITE_PREFIX, StoreKind, get_store_kind
from splittune.errors import (
    ConfigurationError,
    LedgerRollbackError,
    LogExistsError,
    LogNotFoundError,
    NotLeaderError,
    ObjectLostError,
    StoreUnavailableError,
)
from splittune.ledger.opening import open_stores
from splittune.upgrade.store.comparison import compare_ledgers
from splittune.upgrade.store.contents import read_run_contents
from splittune.upgrade.store.importing import import_run
from splittune.upgrade.store.member_source import MemberSource
from splittune.upgrade.store.snapshot import Snapshot
from splittune.upgrade.store.sql_source import SqlSource

logger = logging.getLogger(__name__)

STALLED_IMPORT_SECONDS = 30.0

Result = TypeVar("Result")


class DivergedStoreError(ConfigurationError):
    """The log and the tables of an earlier release each have commits that the other lacks."""


def upgrade_store(settings: StoreSettings, run_id: bytes, *, keeps_log: bool = False) -> None:
    """Import the run into its store's log, unless that was done, or no earlier release stored the run.

    A log proves no import: an operator may have returned to the earlier release, and trained on. With
    `keeps_log`, an existing log stays as it is, and all that only the old tables have is given up.

    Only commands that are meant to write call it. It may be interrupted, repeated and called concurrently.
    It blocks, and must not run on an event loop.
    """
    if not _may_be_old(settings.url):
        return
    had_log, source = _has_log(settings, run_id), _open_source(settings, run_id)
    if had_log and not source.has_pending_run():
        return
    if not (had_log and keeps_log):
        with tempfile.TemporaryDirectory(prefix="splittune-upgrade-") as directory:
            path = Path(directory, "snapshot")
            try:
                if not source.write_snapshot(path, is_final=True, has_log=had_log):
                    return
            except ObjectLostError:
                # A concurrent import has ended, and deleted the members' exports.
                if _has_log(settings, run_id) and not source.has_pending_run():
                    return
                raise
            logger.info("Importing run %s from the store of an earlier release", run_id.hex())
            if had_log:
                _update_log(path, settings, run_id, source)
            else:
                _create_log(path, settings, run_id)
    source.mark_imported()


@contextlib.contextmanager
def open_readable_store(settings: StoreSettings, run_id: bytes) -> Iterator[StoreSettings]:
    """Yield `settings`, or those of a temporary copy if an earlier release has the run's latest commits."""
    source, is_current = _open_source(settings, run_id), True
    # The caller's first read reports an error, and may be retried.
    with contextlib.suppress(StoreUnavailableError, LedgerRollbackError):
        had_log = not _may_be_old(settings.url) or _has_log(settings, run_id)
        is_current = had_log and not (_may_be_old(settings.url) and source.has_pending_run())
    if is_current:
        yield settings
        return
    with tempfile.TemporaryDirectory(prefix="splittune-upgrade-") as directory:
        path = Path(directory, "snapshot")
        if source.write_snapshot(path, is_final=False, has_log=had_log):
            copy = _import_temporarily(path, settings, run_id)
            if not had_log or _is_log_outdated(settings, copy, run_id):
                settings = copy
        yield settings


def _create_log(path: Path, settings: StoreSettings, run_id: bytes) -> None:
    while not _has_log(settings, run_id):
        try:
            with contextlib.suppress(LogExistsError):
                _import_snapshot(path, settings, run_id)
        except NotLeaderError:
            _wait_for_other_import(settings, run_id, lambda: _has_log(settings, run_id))


def _update_log(path: Path, settings: StoreSettings, run_id: bytes, source: SqlSource | MemberSource) -> None:
    copy = _import_temporarily(path, settings, run_id)
    while True:
        compared_position = _query_stores(settings, run_id, find_last_record)
        if not _is_log_outdated(settings, copy, run_id):
            return
        try:
            _import_snapshot(path, settings, run_id, compared_position)
            return
        except NotLeaderError:
            _wait_for_other_import(settings, run_id, lambda: not source.has_pending_run())


def _is_log_outdated(settings: StoreSettings, imported_tables: StoreSettings, run_id: bytes) -> bool:
    difference = compare_ledgers(settings, imported_tables, run_id)
    if difference.table_count and difference.log_count:
        raise DivergedStoreError(
            f"two releases have used this store since its upgrade: {difference.table_count} updates, "
            f"revocations and rotations are only in the earlier one's tables, and {difference.log_count} "
            "only in the log. To keep the log, run `splittune admin RUN recover`. To keep the tables, "
            f"delete the store's objects under {run_id.hex()}/, and the servers' watermarks"
        )
    return difference.table_count > 0


def _open_source(settings: StoreSettings, run_id: bytes) -> SqlSource | MemberSource:
    if get_store_kind(settings.url) is StoreKind.REPLICAS:
        return MemberSource(settings, run_id)
    return SqlSource(settings.url, run_id)


def _import_temporarily(path: Path, settings: StoreSettings, run_id: bytes) -> StoreSettings:
    copy = dataclasses.replace(settings, url=f"{FILE_PREFIX}{path.parent}/store")
    _import_snapshot(path, copy, run_id)
    return copy


def _import_snapshot(
    path: Path, settings: StoreSettings, run_id: bytes, replaced_position: LogPosition | None = None
) -> None:
    with Snapshot(path) as snapshot:
        import_run(settings, run_id, read_run_contents(snapshot), replaced_position)


def _may_be_old(url: str) -> bool:
    """Decide without any request. Earlier releases had no directories and no buckets."""
    if url.startswith(SQLITE_PREFIX):
        return Path(url.removeprefix(SQLITE_PREFIX)).is_file()
    return get_store_kind(url) in (StoreKind.POSTGRESQL, StoreKind.REPLICAS)


def _has_log(settings: StoreSettings, run_id: bytes) -> bool:
    """A log whose last entry is lost counts. Its reader reports that, and no import may replace it."""
    try:
        return _query_stores(settings, run_id, has_log)
    except ObjectLostError:
        return True


def _query_stores(
    settings: StoreSettings, run_id: bytes, query: Callable[[StoreSet], Awaitable[Result]]
) -> Result:
    async def run_query() -> Result:
        stores = open_stores(settings, run_id, is_command=True)
        try:
            return await query(stores)
        finally:
            await stores.close()

    return asyncio.run(run_query())


def _wait_for_other_import(settings: StoreSettings, run_id: bytes, has_ended: Callable[[], bool]) -> None:
    """Return once that has ended or stalled. Starting again at once would interrupt it in turn."""
    tip: LogTip | None = None
    change_time = time.monotonic()
    while not has_ended() and time.monotonic() < change_time + STALLED_IMPORT_SECONDS:
        time.sleep(0.2)
        with contextlib.suppress(LogNotFoundError):
            if (latest_tip := _query_stores(settings, run_id, read_tip)) != tip:
                tip, change_time = latest_tip, time.monotonic()
