"""Moves histories, old rounds and archived runs between the state and blobs, to bound the state."""

import contextlib
import functools
import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from typing import Any, TypeVar

import msgspec

from splittune.commitlog import StoreSet, read_blob
from splittune.commitlog.chain import map_concurrently
from splittune.errors import RunNotFoundError
from splittune.ledger import events
from splittune.ledger.encoding import encode_value
from splittune.ledger.history import History
from splittune.ledger.phone_state import HistoriesNotLoadedError, PhoneState
from splittune.ledger.records import RoundRecord
from splittune.ledger.run_state import BlobsNotLoadedError, RunLedger
from splittune.ledger.state import LedgerState
from splittune.ledger.stream_state import RECENT_LOSS_ROUND_COUNT
from splittune.ledger.tables import split_rows
from splittune.ledger.writer import StateWriter

MAX_TAIL_BYTES = 2**26
"""Of all runs. Above it, the phones that have been idle for the longest time are archived."""
MAX_CACHE_BYTES = 2**28
"""Of all runs' loaded histories."""
SEGMENT_BYTES = 2**17
ARCHIVED_PHONE_COUNT = 512
"""The phones of one pass, which blocks the event loop for some milliseconds."""
MIN_LIVE_FRACTION = 0.25
"""The phones of a segment with fewer current histories are archived again, so that it can be deleted."""
PAGE_ROUND_COUNT = 512
MAX_PAGE_GROUP_COUNT = 2**17
MAX_REQUEST_COUNT = 32

Result = TypeVar("Result")


async def run_with_loads(stores: StoreSet, state: LedgerState, run: Callable[[], Result]) -> Result:
    """Call `run` until it needs nothing that is archived and not in a cache."""
    has_loaded = False
    while True:
        try:
            result = run()
        except HistoriesNotLoadedError as error:
            await _load_histories(stores, error.phones, error.phone_ids)
            has_loaded = True
        except BlobsNotLoadedError as error:
            error.load(await _gather_results(functools.partial(read_blob, stores), error.blob_names))
        else:
            if has_loaded:
                _trim_caches(state)
            return result


async def _gather_results(function: Callable[[Any], Awaitable[Result]], items: Iterable[Any]) -> list[Result]:
    async with contextlib.aclosing(map_concurrently(function, items, MAX_REQUEST_COUNT)) as results:
        return [result async for result in results]


def _trim_caches(state: LedgerState) -> None:
    used = [phones for run in state.runs.values() if (phones := run.loaded_phones) and phones.cache_bytes]
    for phones in used:
        phones.trim_cache(MAX_CACHE_BYTES // len(used))


async def _load_histories(stores: StoreSet, phones: PhoneState, phone_ids: Iterable[bytes]) -> None:
    ids_by_name = defaultdict(list)
    for phone_id in phone_ids:
        if segment := phones.find_segment(phone_id):
            ids_by_name[segment.blob_name].append(phone_id)

    async def load_segment(name: str) -> None:
        phones.load_segment(name, await read_blob(stores, name), ids_by_name[name])

    await _gather_results(load_segment, ids_by_name)


async def archive_excess(writer: StateWriter) -> None:
    """Archive until the state is within its bounds. Calls on one state must not overlap."""
    state = writer.state
    # The operator may archive or delete a run at any `await`.
    with contextlib.suppress(RunNotFoundError):
        for run in list(state.runs.values()):
            if run.run.lifecycle.is_archived and not run.run.are_tables_archived:
                await _archive_tables(writer, run)
        for run in state.live_runs.values():
            for stream, stream_state in run.run.streams.items():
                while page := _select_page(stream_state.rounds):
                    name = await writer.write_blob(encode_value(page))
                    _record_archive(writer, run, events.RoundsArchived(stream, len(page), name))
        while sum(map(_get_tail_bytes, state.live_runs.values())) > MAX_TAIL_BYTES:
            run = max(state.live_runs.values(), key=_get_tail_bytes)
            idle_ids = list(itertools.islice(run.phones.tails.rows, ARCHIVED_PHONE_COUNT))
            await _archive_histories(writer, run, idle_ids)
            await _compact_segments(writer, run)
            _trim_caches(state)


def _get_tail_bytes(run: RunLedger) -> int:
    return run.run.phones.tail_bytes


async def _archive_tables(writer: StateWriter, run: RunLedger) -> None:
    parts = [(name, rows) for name, table in run.phones.tables.items() for rows in split_rows(table.rows)]
    for index, part in enumerate(parts or [("phones", {})]):
        name = await writer.write_blob(encode_value(part))
        _record_archive(writer, run, events.TablePartArchived(index, name, index + 1 >= len(parts)))


def _select_page(rounds: list[RoundRecord]) -> list[RoundRecord]:
    page = rounds[:-RECENT_LOSS_ROUND_COUNT][:PAGE_ROUND_COUNT]
    is_full = (
        len(page) == PAGE_ROUND_COUNT or sum(len(item.group_ids) for item in page) > MAX_PAGE_GROUP_COUNT
    )
    return page if is_full else []


async def _compact_segments(writer: StateWriter, run: RunLedger) -> None:
    phones = run.phones
    segments = phones.summary.segments.values()
    sparse_names = [
        item.blob_name for item in segments if item.live_count < MIN_LIVE_FRACTION * item.phone_count
    ]
    # Four sparse segments fill at most one new one.
    if len(sparse_names) * MIN_LIVE_FRACTION >= 1:
        phone_ids = []
        for name in sparse_names[:MAX_REQUEST_COUNT]:
            phone_ids += phones.load_segment(name, await read_blob(writer.stores, name))
        await _archive_histories(writer, run, phone_ids)


async def _archive_histories(writer: StateWriter, run: RunLedger, phone_ids: list[bytes]) -> None:
    phones = run.phones

    def collect_histories() -> dict[bytes, tuple[History, History]]:
        phones.require_histories(phone_ids)
        return {key: (phones.get_history(key), phones.tails.get(key) or History()) for key in phone_ids}

    histories = await run_with_loads(writer.stores, writer.state, collect_histories)

    async def write_segment(segment: dict[bytes, msgspec.Raw]) -> None:
        name = await writer.write_blob(encode_value(segment))
        tail_lengths = {key: histories[key][1].lengths for key in segment}
        _record_archive(writer, run, events.HistoriesArchived(name, tail_lengths))

    segments = _split_segments((key, history) for key, (history, _) in histories.items())
    await _gather_results(write_segment, segments)


def _split_segments(histories: Iterable[tuple[bytes, History]]) -> Iterator[dict[bytes, msgspec.Raw]]:
    segment: dict[bytes, msgspec.Raw] = {}
    byte_count = 0
    for phone_id, history in histories:
        segment[phone_id] = msgspec.Raw(encode_value(history))
        byte_count += history.byte_count
        if byte_count >= SEGMENT_BYTES:
            yield segment
            segment, byte_count = {}, 0
    if segment:
        yield segment


def _record_archive(
    writer: StateWriter,
    run: RunLedger,
    event: events.HistoriesArchived | events.RoundsArchived | events.TablePartArchived,
) -> None:
    def record_event(state: RunLedger) -> None:
        state.add_blobs(event.blob_name)
        state.record_event(event)

    writer.apply(record_event, run_id=run.run.run_id)
