"""A run in the exports of the members of `splittune store`.

Each confirmed commit was on two members. So of any two intact exports, the newer has every commit. No single
export can be trusted: it may be from a deposed primary, a lagging standby, or an old or damaged disk.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from splittune.commitlog import StoreSet
from splittune.config.store import StoreSettings
from splittune.errors import LedgerRollbackError, StoreUnavailableError
from splittune.objects.opening import open_object_stores
from splittune.upgrade.store.member_exports import (
    FORCED_NAME,
    IMPORTED_NAME,
    IMPORTED_SUFFIX,
    SUMMARY_SUFFIX,
    UPGRADE_PREFIX,
    ExportSummary,
    get_run_prefix,
)

MIN_INTACT_COUNT = 2


class MemberSource:
    def __init__(self, settings: StoreSettings, run_id: bytes) -> None:
        self._settings = settings
        self._prefix = get_run_prefix(run_id)

    def has_pending_run(self) -> bool:
        """Return whether the members have exported the run since its last import. A majority suffices."""

        async def read_pending_flag() -> bool:
            async with _open_members(self._settings) as stores:
                names = await _list_names(stores, self._prefix, is_majority_sufficient=True)
                # One member alone has returned with an old disk.
                return len(await _read_summaries(stores, names)) >= MIN_INTACT_COUNT

        return asyncio.run(read_pending_flag())

    def write_snapshot(self, path: Path, *, is_final: bool, has_log: bool) -> bool:
        """Return False if there is no run to import. No old server can use members that have exported."""
        return asyncio.run(self._download_snapshot(path, has_log))

    def mark_imported(self) -> None:
        asyncio.run(self._replace_exports())

    async def _download_snapshot(self, path: Path, has_log: bool) -> bool:
        async with _open_members(self._settings) as stores:
            names = await _list_names(stores, self._prefix)
            summaries = await _read_summaries(stores, names)
            if not summaries or (self._prefix + IMPORTED_NAME in names and not has_log):
                return False
            if (doubt := _find_doubt(summaries)) and self._prefix + FORCED_NAME not in names:
                raise LedgerRollbackError(f"{doubt}. `splittune store recover` imports the best data anyway")
            with path.open("wb") as file:
                for name in max(summaries, key=_rank_export).part_names:
                    file.write(await stores.read_object(name))
            return True

    async def _replace_exports(self) -> None:
        async with _open_members(self._settings) as stores:
            await stores.write_object(self._prefix + IMPORTED_NAME, b"")
            names = await _list_names(stores, self._prefix)
            for name in _select_summary_names(names):
                await stores.write_object(name.removesuffix(SUMMARY_SUFFIX) + IMPORTED_SUFFIX, b"")
            names = {name for name in names if not name.endswith(IMPORTED_NAME)}
            await stores.gather_results(lambda member: member.delete_objects(names), stores.is_majority)


def recover_exports(settings: StoreSettings, *, accepts_data_loss: bool) -> list[str]:
    """Describe each run whose import may lose commits. With `accepts_data_loss`, allow that import."""

    async def recover_runs() -> list[str]:
        descriptions = []
        async with _open_members(settings) as stores:
            for run_name in sorted(
                {name.split("/")[1] for name in await _list_names(stores, UPGRADE_PREFIX)}
            ):
                prefix = get_run_prefix(bytes.fromhex(run_name))
                summaries = await _read_summaries(stores, names := await _list_names(stores, prefix))
                min_count = MIN_INTACT_COUNT if prefix + IMPORTED_NAME in names else 1
                if len(summaries) >= min_count and (doubt := _find_doubt(summaries)):
                    member = max(summaries, key=_rank_export).member
                    descriptions.append(f"Run {run_name}: {doubt}. The best data is on {member}.")
                    if accepts_data_loss:
                        await stores.write_object(prefix + FORCED_NAME, b"")
        return descriptions

    return asyncio.run(recover_runs())


@contextlib.asynccontextmanager
async def _open_members(settings: StoreSettings) -> AsyncIterator[StoreSet]:
    stores = StoreSet(open_object_stores(settings))
    try:
        yield stores
    finally:
        await stores.close()


async def _list_names(stores: StoreSet, prefix: str, *, is_majority_sufficient: bool = False) -> set[str]:
    try:
        listings = await stores.gather_results(
            lambda member: member.store.list_objects(prefix),
            stores.is_majority if is_majority_sufficient else stores.is_all,
        )
    except StoreUnavailableError as error:
        if is_majority_sufficient:
            raise
        raise StoreUnavailableError(
            f"the store has no log of this run, and an upgrade needs all its members: {error}"
        ) from None
    return {name for listing in listings.values() for name in listing.names}


def _select_summary_names(names: set[str]) -> list[str]:
    """Return those that were not imported."""
    stems = (name.removesuffix(SUMMARY_SUFFIX) for name in names if name.endswith(SUMMARY_SUFFIX))
    return [stem + SUMMARY_SUFFIX for stem in stems if stem + IMPORTED_SUFFIX not in names]


async def _read_summaries(stores: StoreSet, names: set[str]) -> list[ExportSummary]:
    """Return each member's best export that was not imported."""
    summaries = [
        msgspec.msgpack.decode(await stores.read_object(name), type=ExportSummary)
        for name in _select_summary_names(names)
    ]
    return list({summary.member: summary for summary in sorted(summaries, key=_rank_export)}.values())


def _rank_export(summary: ExportSummary) -> tuple[object, ...]:
    # At equal positions, a difference in rows is damage that no other table reveals.
    return not summary.inconsistency, summary.position, summary.row_count


def _find_doubt(summaries: list[ExportSummary]) -> str:
    intact_members = [summary.member for summary in summaries if not summary.inconsistency]
    if len(intact_members) >= MIN_INTACT_COUNT:
        best = max(summaries, key=_rank_export)
        for each in summaries:
            # The other copy of these commits may have been on a disk that was replaced by an old one.
            if each.position > best.position and each.saved_count > best.saved_count:
                return (
                    f"the data on {each.member} is damaged ({each.inconsistency}), and has "
                    f"{each.saved_count - best.saved_count} more steps and revocations than any intact data"
                )
        return ""
    causes = "".join(f"; on {each.member}, {each.inconsistency}" for each in summaries if each.inconsistency)
    return (
        f"{len(intact_members)} of the store's members have intact data of the earlier release, and "
        f"{MIN_INTACT_COUNT} are needed to be sure of every commit (see their logs{causes})"
    )
