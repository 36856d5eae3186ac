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

from splittune.commitlog import LogTip, StoreSet, has_log, read_tip
from splittune.config.store import StoreSettings
from splittune.config.store_url import FILE_PREFIX, SQLITE_PREFIX, StoreKind, get_store_kind
from splittune.errors import (
    LedgerRollbackError,
    LogExistsError,
    LogNotFoundError,
    NotLeaderError,
    ObjectLostError,
    StoreUnavailableError,
)
from splittune.ledger.opening import open_stores
from splittune.upgrade.store.contents import read_run_contents
from splittune.upgrade.store.importing import import_run
from splittune.upgrade.store.member_source import MemberSource
from splittune.upgrade.store.snapshot import Snapshot
from splittune.upgrade.store.sql_source import SqlSource

logger = logging.getLogger(__name__)

STALLED_IMPORT_SECONDS = 30.0

Result = TypeVar("Result")


def upgrade_store(settings: StoreSettings, run_id: bytes) -> None:
    """Import the run into its store's log, unless that exists or no earlier release stored the run.

    Only commands that are meant to write call it. It may be interrupted, repeated and called concurrently.
    It blocks, and must not run on an event loop.
    """
    if not _may_be_old(settings.url) or _has_log(settings, run_id):
        return
    source = _open_source(settings, run_id)
    with tempfile.TemporaryDirectory(prefix="splittune-upgrade-") as directory:
        path = Path(directory, "snapshot")
        try:
            if not source.write_snapshot(path, is_final=True):
                return
        except ObjectLostError:
            # A concurrent import has ended, and deleted the members' exports.
            if _has_log(settings, run_id):
                return
            raise
        logger.info("Importing run %s from the store of an earlier release", run_id.hex())
        while not _has_log(settings, run_id):
            try:
                with contextlib.suppress(LogExistsError):
                    _import_snapshot(path, settings, run_id)
            except NotLeaderError:
                _query_stores(settings, run_id, _wait_for_other_import)
    source.mark_imported()


@contextlib.contextmanager
def open_readable_store(settings: StoreSettings, run_id: bytes) -> Iterator[StoreSettings]:
    """Yield `settings`, or those of a temporary copy if only an earlier release has stored the run."""
    try:
        is_current = not _may_be_old(settings.url) or _has_log(settings, run_id)
    except (StoreUnavailableError, LedgerRollbackError):
        # The caller's first read reports it, and may be retried.
        is_current = True
    if is_current:
        yield settings
        return
    with tempfile.TemporaryDirectory(prefix="splittune-upgrade-") as directory:
        path = Path(directory, "snapshot")
        if _open_source(settings, run_id).write_snapshot(path, is_final=False):
            settings = dataclasses.replace(settings, url=f"{FILE_PREFIX}{directory}/store")
            _import_snapshot(path, settings, run_id)
        yield settings


def _open_source(settings: StoreSettings, run_id: bytes) -> SqlSource | MemberSource:
    if get_store_kind(settings.url) is StoreKind.REPLICAS:
        return MemberSource(settings, run_id)
    return SqlSource(settings.url, run_id)


def _import_snapshot(path: Path, settings: StoreSettings, run_id: bytes) -> None:
    with Snapshot(path) as snapshot:
        import_run(settings, run_id, read_run_contents(snapshot))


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
        stores = open_stores(settings, run_id)
        try:
            return await query(stores)
        finally:
            await stores.close()

    return asyncio.run(run_query())


async def _wait_for_other_import(stores: StoreSet) -> None:
    """Return once that has ended or stalled. Starting again at once would interrupt it in turn."""
    tip: LogTip | None = None
    change_time = time.monotonic()
    while not await has_log(stores) and time.monotonic() < change_time + STALLED_IMPORT_SECONDS:
        await asyncio.sleep(0.2)
        with contextlib.suppress(LogNotFoundError):
            if (latest_tip := await read_tip(stores)) != tip:
                tip, change_time = latest_tip, time.monotonic()
