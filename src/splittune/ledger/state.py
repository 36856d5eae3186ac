"""The state machine: it applies events, and writes and restores snapshots. No I/O."""

import dataclasses
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from typing import Any

import msgspec

from splittune.errors import ConfigurationError
from splittune.ledger import events
from splittune.ledger.deployment_state import DeploymentState, DeploymentSummary
from splittune.ledger.encoding import create_decoder, decode_value, encode_value
from splittune.ledger.events import FORMAT_VERSION, AnyEvent, Lifecycle, RunHeader
from splittune.ledger.phone_state import PhoneState, PhoneSummary
from splittune.ledger.records import Candidate, Stream
from splittune.ledger.stream_state import StreamState
from splittune.ledger.tables import Table, split_rows
from splittune.training.progress import RunProgress

MAX_CACHED_PAGE_COUNT = 1024

decode_record: Callable[[bytes], list[AnyEvent]] = create_decoder(list[AnyEvent]).decode


class PageNotLoadedError(Exception):
    """An operation needs archived rounds. The node loads them, and repeats the operation."""

    def __init__(self, blob_name: str) -> None:
        self.blob_name = blob_name


class _RoundDigest(msgspec.Struct, gc=False):
    """The field of a `RoundRecord` that a phone's version stamp is checked against."""

    digest: bytes


class RunSummary(msgspec.Struct):
    """A run's state, but for its tables."""

    run_id: bytes = b""
    header: RunHeader = RunHeader(b"", 0, {})
    lifecycle: Lifecycle = Lifecycle()
    streams: dict[Stream, StreamState] = msgspec.field(
        default_factory=lambda: {stream: StreamState() for stream in Stream}
    )
    candidates: dict[int, tuple[Candidate, str]] = {}
    """By index, each with the name of its blob."""
    phones: PhoneSummary = msgspec.field(default_factory=PhoneSummary)


@dataclasses.dataclass
class Changes:
    """What one operation did. It becomes one record of the log, and so is atomic."""

    events: list[AnyEvent] = dataclasses.field(default_factory=list)
    added_blobs: list[str] = dataclasses.field(default_factory=list)
    removed_blobs: list[str] = dataclasses.field(default_factory=list)


class LedgerState:
    """Operations read its attributes, and change it only through `record_event`."""

    def __init__(self) -> None:
        self._reset(DeploymentSummary(), RunSummary())
        self.check_blob: Callable[[str], None] = lambda _: None
        """Raises StaleBlobError if the blob may have been deleted."""
        self.lease_numbers: dict[str, int] = {}
        """By shard ID. The leader's host maintains it, and the log does not hold it."""
        self.changes = Changes()

    def _reset(self, deployment: DeploymentSummary, run: RunSummary) -> None:
        self.deployment = DeploymentState(deployment)
        self.run = run
        self.phones = PhoneState(run.phones)
        self._page_digests: dict[str, list[bytes]] = {}
        self._tables: dict[str, Table[Any]] = self.deployment.tables | self.phones.tables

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
            raise PageNotLoadedError(page.blob_name)
        return self._page_digests[page.blob_name][number - page.start_number]

    def load_page(self, blob_name: str, blob: bytes) -> None:
        self._page_digests[blob_name] = [item.digest for item in decode_value(blob, list[_RoundDigest])]
        if len(self._page_digests) > MAX_CACHED_PAGE_COUNT:
            del self._page_digests[next(iter(self._page_digests))]

    def add_blobs(self, *names: str) -> None:
        """Keep blobs from garbage collection. It may raise, so it must precede the operation's events."""
        for name in filter(None, names):
            self.check_blob(name)
        self.changes.added_blobs += filter(None, names)

    def record_event(self, event: AnyEvent) -> None:
        self.changes.events.append(event)
        self.changes.removed_blobs += self._apply_event(event)

    def change_lifecycle(self, **fields: Any) -> None:
        lifecycle = msgspec.structs.replace(self.run.lifecycle, **fields)
        if lifecycle != self.run.lifecycle:
            self.record_event(events.LifecycleChanged(lifecycle))

    def clear_changes(self) -> None:
        self.changes = Changes()

    def apply_record(self, record: bytes) -> None:
        try:
            decoded = decode_record(record)
        except msgspec.ValidationError as error:
            raise _build_format_error(error) from None
        for event in decoded:
            self._apply_event(event)

    def cut_snapshot(self) -> Iterator[bytes]:
        """Return the parts of a snapshot of the present state. They are encoded as they are consumed."""
        summaries = encode_value((FORMAT_VERSION, self.deployment.summary, self.run))
        copies = {name: table.rows.copy() for name, table in self._tables.items()}

        def iterate_parts() -> Iterator[bytes]:
            yield summaries
            for name in list(copies):
                for rows in split_rows(copies.pop(name)):
                    yield encode_value((name, rows))

        return iterate_parts()

    async def restore_snapshot(self, parts: AsyncIterator[bytes]) -> None:
        self._reset(DeploymentSummary(), RunSummary())
        if (summaries := await anext(parts, None)) is None:
            return
        format_version, deployment, run = decode_value(summaries, tuple[int, msgspec.Raw, msgspec.Raw])
        _require_format(format_version)
        self._reset(decode_value(deployment, DeploymentSummary), decode_value(run, RunSummary))
        async for part in parts:
            name, rows = decode_value(part, tuple[str, dict[bytes, bytes]])
            self._tables[name].rows.update(rows)

    def _apply_event(self, event: AnyEvent) -> Sequence[str]:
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
            case events.RunCreated():
                _require_format(event.format_version)
                run.run_id, run.header = event.run_id, event.header
            case _:
                self.deployment.apply_event(event)
        return ()

    def _add_updates(self, event: events.UpdatesSaved) -> None:
        add_row = self.phones.add_step if event.stream is Stream.SHARD else self.phones.add_phone_update
        for row in event.rows:
            add_row(row)
        stream = self.run.streams[event.stream]
        if self.run.header.max_phone_token_count is not None and event.group_id in stream.groups:
            phone_ids = [row.phone_id for row in event.rows]
            stream.groups[event.group_id].phone_ids += phone_ids
            stream.unclaimed_phone_ids.update(phone_ids)


def _require_format(format_version: int) -> None:
    if format_version != FORMAT_VERSION:
        raise _build_format_error(f"its format version is {format_version}")


def _build_format_error(reason: object) -> ConfigurationError:
    return ConfigurationError(
        f"this release reads ledger format {FORMAT_VERSION}, but not this store ({reason}); upgrade splittune"
    )
