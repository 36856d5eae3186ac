"""Moves phones' histories and old rounds between the state and blobs, so that the state stays bounded."""

import contextlib
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

import msgspec

from splittune.commitlog import StoreSet, read_blob
from splittune.commitlog.chain import map_concurrently
from splittune.ledger import events
from splittune.ledger.encoding import encode_value
from splittune.ledger.history import History
from splittune.ledger.phone_state import HistoriesNotLoadedError
from splittune.ledger.records import RoundRecord
from splittune.ledger.state import LedgerState, PageNotLoadedError
from splittune.ledger.stream_state import RECENT_LOSS_ROUND_COUNT
from splittune.ledger.writer import StateWriter

MAX_TAIL_BYTES = 2**26
"""Above it, the phones that have been idle for the longest time are archived."""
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
    while True:
        try:
            result = run()
        except HistoriesNotLoadedError as error:
            await _load_histories(stores, state, error.phone_ids)
        except PageNotLoadedError as error:
            state.load_page(error.blob_name, await read_blob(stores, error.blob_name))
        else:
            state.phones.trim_cache()
            return result


async def _load_histories(stores: StoreSet, state: LedgerState, phone_ids: Iterable[bytes]) -> None:
    ids_by_name = defaultdict(list)
    for phone_id in phone_ids:
        if segment := state.phones.find_segment(phone_id):
            ids_by_name[segment.blob_name].append(phone_id)

    async def load_segment(name: str) -> None:
        state.phones.load_segment(name, await read_blob(stores, name), ids_by_name[name])

    async with contextlib.aclosing(map_concurrently(load_segment, ids_by_name, MAX_REQUEST_COUNT)) as loads:
        async for _ in loads:
            pass


async def archive_excess(writer: StateWriter) -> None:
    """Archive until the state is within its bounds. Calls on one state must not overlap."""
    state = writer.state
    for stream, stream_state in state.run.streams.items():
        while page := _select_page(stream_state.rounds):
            name = await writer.write_blob(encode_value(page))
            writer.apply(_record_archive, events.RoundsArchived(stream, len(page), name))
    while state.run.phones.tail_bytes > MAX_TAIL_BYTES:
        await _archive_histories(
            writer, list(itertools.islice(state.phones.tails.rows, ARCHIVED_PHONE_COUNT))
        )
        await _compact_segments(writer)


def _select_page(rounds: list[RoundRecord]) -> list[RoundRecord]:
    page = rounds[:-RECENT_LOSS_ROUND_COUNT][:PAGE_ROUND_COUNT]
    is_full = (
        len(page) == PAGE_ROUND_COUNT or sum(len(item.group_ids) for item in page) > MAX_PAGE_GROUP_COUNT
    )
    return page if is_full else []


async def _compact_segments(writer: StateWriter) -> None:
    phones = writer.state.phones
    segments = phones.summary.segments.values()
    sparse_names = [
        item.blob_name for item in segments if item.live_count < MIN_LIVE_FRACTION * item.phone_count
    ]
    # Four sparse segments fill at most one new one.
    if len(sparse_names) * MIN_LIVE_FRACTION >= 1:
        phone_ids = []
        for name in sparse_names[:MAX_REQUEST_COUNT]:
            phone_ids += phones.load_segment(name, await read_blob(writer.stores, name))
        await _archive_histories(writer, phone_ids)


async def _archive_histories(writer: StateWriter, phone_ids: list[bytes]) -> None:
    phones = writer.state.phones

    def collect_histories() -> dict[bytes, tuple[History, History]]:
        phones.require_histories(phone_ids)
        return {key: (phones.get_history(key), phones.tails.get(key) or History()) for key in phone_ids}

    histories = await run_with_loads(writer.stores, writer.state, collect_histories)

    async def write_segment(segment: dict[bytes, msgspec.Raw]) -> None:
        name = await writer.write_blob(encode_value(segment))
        tail_lengths = {key: histories[key][1].lengths for key in segment}
        writer.apply(_record_archive, events.HistoriesArchived(name, tail_lengths))

    segments = _split_segments((key, history) for key, (history, _) in histories.items())
    async with contextlib.aclosing(map_concurrently(write_segment, segments, MAX_REQUEST_COUNT)) as writes:
        async for _ in writes:
            pass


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


def _record_archive(state: LedgerState, event: events.HistoriesArchived | events.RoundsArchived) -> None:
    state.add_blobs(event.blob_name)
    state.record_event(event)
