"""One run's part of the ledger. No I/O."""

from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any

import msgspec

from splittune.errors import LedgerRollbackError
from splittune.ledger import events
from splittune.ledger.encoding import decode_value
from splittune.ledger.events import Lifecycle, RunHeader
from splittune.ledger.phone_state import PhoneState, PhoneSummary
from splittune.ledger.records import Candidate, RunState, Stream
from splittune.ledger.stream_state import StreamState
from splittune.training.progress import RunProgress

if TYPE_CHECKING:
    from splittune.ledger.state import LedgerState

MAX_CACHED_PAGE_COUNT = 1024


class BlobsNotLoadedError(Exception):
    """An operation needs archived data. The node passes the blobs to `load`, and repeats the operation."""

    def __init__(self, blob_names: Sequence[str], load: Callable[[list[bytes]], None]) -> None:
        self.blob_names = blob_names
        self.load = load


class _RoundDigest(msgspec.Struct, gc=False):
    """The field of a `RoundRecord` that a phone's version stamp is checked against."""

    digest: bytes


class RunSummary(msgspec.Struct):
    """A run's state, but for its tables."""

    run_id: bytes
    header: RunHeader
    manifest_digest: bytes
    first_log_index: int
    generation: int = 0
    """Of the deployment, when the run was created."""
    lifecycle: Lifecycle = Lifecycle()
    streams: dict[Stream, StreamState] = msgspec.field(
        default_factory=lambda: {stream: StreamState() for stream in Stream}
    )
    candidates: dict[int, tuple[Candidate, str]] = {}
    """By index, each with the name of its blob."""
    phones: PhoneSummary = msgspec.field(default_factory=PhoneSummary)
    table_blob_names: list[str] = []
    are_tables_archived: bool = False


class RunLedger:
    """Operations read its attributes, and change it only through `record_event`."""

    def __init__(self, ledger: "LedgerState", run: RunSummary) -> None:
        self.ledger = ledger
        self.run = run
        self.loaded_phones = None if run.are_tables_archived else PhoneState(run.phones)
        self._page_digests: dict[str, list[bytes]] = {}

    @property
    def phones(self) -> PhoneState:
        if self.loaded_phones is None:
            raise BlobsNotLoadedError(self.run.table_blob_names, self._load_tables)
        return self.loaded_phones

    @property
    def has_ended(self) -> bool:
        return self.run.lifecycle.state in (RunState.SEALED, RunState.HALTED)

    @property
    def version_numbers(self) -> dict[Stream, int]:
        return {stream: state.version_number for stream, state in self.run.streams.items()}

    @property
    def progress(self) -> RunProgress:
        run = self.run
        return RunProgress(
            reported_token_count=run.phones.reported_token_count,
            acknowledged_token_count=run.streams[Stream.SHARD].token_count,
            phone_count=run.phones.enrolled_count,
            cool_down_start_token_count=run.lifecycle.cool_down_start_token_count,
            is_cool_down_complete=run.lifecycle.is_cool_down_complete,
        )

    def find_version_digest(self, stream: Stream, number: int) -> bytes | None:
        state = self.run.streams[stream]
        if not 0 <= number <= state.version_number:
            return None
        if number >= state.rounds[0].number:
            return state.rounds[number - state.rounds[0].number].digest
        page = state.round_pages[state.find_page_index(number)]
        if page.blob_name not in self._page_digests:
            raise BlobsNotLoadedError([page.blob_name], lambda blobs: self._load_page(page.blob_name, *blobs))
        return self._page_digests[page.blob_name][number - page.start_number]

    def list_blob_names(self) -> list[str]:
        run = self.run
        return [
            *(name for stream in run.streams.values() for name in stream.list_blob_names()),
            *(name for _, name in run.candidates.values()),
            *(segment.blob_name for segment in run.phones.segments.values()),
            *run.table_blob_names,
        ]

    def list_lost_essential_blobs(self) -> set[str]:
        """Return the lost blobs that later rounds or `verify` need."""
        names = self.ledger.lost_names.intersection(self.list_blob_names())
        names -= {name for _, name in self.run.candidates.values()}
        return names.difference(*(stream.list_dispensable_blobs() for stream in self.run.streams.values()))

    def list_blocking_objects(self) -> set[str]:
        """Return the lost objects without which the run takes no update."""
        ledger = self.ledger
        return (
            self.list_lost_essential_blobs() | ledger.list_lost_log_objects() if ledger.lost_names else set()
        )

    def require_essential_objects(self) -> None:
        if names := self.list_blocking_objects():
            raise LedgerRollbackError(
                f"no update is accepted, because the store has lost {len(names)} objects, among them "
                f"{min(names)}; put them back with `splittune admin restore`, or give them up with `recover`"
            )

    def add_blobs(self, *names: str) -> None:
        self.ledger.add_blobs(*names)

    def record_event(self, event: events.AnyEvent) -> None:
        self.ledger.record_event(event, self.run.run_id)

    def change_lifecycle(self, **fields: Any) -> None:
        lifecycle = msgspec.structs.replace(self.run.lifecycle, **fields)
        if lifecycle != self.run.lifecycle:
            self.record_event(events.LifecycleChanged(lifecycle))

    def apply_event(self, event: events.RunEvent) -> Sequence[str]:
        """Return the names of the blobs that the event makes obsolete."""
        run = self.run
        match event:
            case events.UpdatesSaved():
                self._add_updates(event)
            case events.ParticipantChanged():
                self.phones.change_participant(event)
            case events.GroupSaved():
                run.streams[event.group.stream].add_group(event)
            case events.RoundCommitted():
                return run.streams[event.record.stream].add_round(event.record)
            case events.VersionsChanged():
                return run.streams[event.stream].change_versions(event)
            case events.OptimizerChanged():
                return run.streams[event.stream].replace_optimizer(event.optimizer)
            case events.TrafficAdded():
                self.phones.add_traffic(event)
            case events.ReportSaved():
                self.phones.add_report(event)
            case events.HistoriesArchived():
                return self.phones.archive_histories(event)
            case events.RoundsArchived():
                run.streams[event.stream].archive_rounds(event)
            case events.CandidateAdded():
                run.candidates[event.candidate.candidate_index] = (event.candidate, event.blob_name)
            case events.LifecycleChanged():
                run.lifecycle = event.lifecycle
            case events.TablePartArchived():
                obsolete_names = run.table_blob_names[event.part_index :]
                run.table_blob_names[event.part_index :] = [event.blob_name]
                if event.is_last:
                    run.are_tables_archived, self.loaded_phones = True, None
                return obsolete_names
        return ()

    def _add_updates(self, event: events.UpdatesSaved) -> None:
        self.phones.add_rows(event.stream, event.rows)
        stream = self.run.streams[event.stream]
        for row in event.rows if self.run.header.max_phone_token_count is not None else ():
            if group := stream.groups.get(row.group_id or event.group_id):
                group.phone_ids.append(row.phone_id)
                stream.unclaimed_phone_ids.add(row.phone_id)

    def _load_page(self, blob_name: str, blob: bytes) -> None:
        self._page_digests[blob_name] = [item.digest for item in decode_value(blob, list[_RoundDigest])]
        if len(self._page_digests) > MAX_CACHED_PAGE_COUNT:
            del self._page_digests[next(iter(self._page_digests))]

    def _load_tables(self, blobs: list[bytes]) -> None:
        self.loaded_phones = PhoneState(self.run.phones)
        while blobs:
            name, rows = decode_value(blobs.pop(0), tuple[str, dict[bytes, bytes]])
            self.loaded_phones.tables[name].rows.update(rows)
