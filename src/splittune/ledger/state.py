"""The state machine: a deployment and its runs. It applies events, and cuts snapshots. No I/O."""

import dataclasses
import hashlib
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from typing import Any

import msgspec

from splittune.commitlog.format import PACK_PREFIX
from splittune.errors import ConfigurationError, RunNotFoundError
from splittune.ledger import events, format_5
from splittune.ledger.deployment_state import DeploymentState, DeploymentSummary
from splittune.ledger.encoding import create_decoder, decode_value, encode_value
from splittune.ledger.events import FORMAT_VERSION, AnyEvent
from splittune.ledger.run_state import RunLedger, RunSummary
from splittune.ledger.tables import Table, split_rows

decode_record: Callable[[bytes], list[AnyEvent]] = create_decoder(list[AnyEvent]).decode


@dataclasses.dataclass
class Changes:
    """What one operation did. It becomes one record of the log, and so is atomic."""

    events: list[AnyEvent] = dataclasses.field(default_factory=list)
    added_blobs: list[str] = dataclasses.field(default_factory=list)
    removed_blobs: list[str] = dataclasses.field(default_factory=list)
    run_id: bytes = b""
    """Of the last `RunSelected`."""
    is_acknowledged: bool = False
    """Whether a store that loses the record must halt."""


class LedgerState:
    """Operations read its attributes, and change it only through `record_event`."""

    def __init__(self) -> None:
        self._reset(DeploymentSummary(), [])
        self.check_blob: Callable[[str], None] = lambda _: None
        """Raises StaleBlobError if the blob may have been deleted."""
        self.lost_names: set[str] = set()
        """The leader's own set of the objects that the store has lost."""
        self.get_log_index: Callable[[], int] = int
        """On the leader, of the last committed entry."""
        self.lease_numbers: dict[str, int] = {}
        """By shard ID. The leader's host maintains it, and the log does not hold it."""
        self.changes = Changes()

    def _reset(self, deployment: DeploymentSummary, runs: Sequence[RunSummary]) -> None:
        self.deployment = DeploymentState(deployment)
        self.runs = {run.run_id: RunLedger(self, run) for run in runs}
        """Oldest first."""

    @property
    def live_runs(self) -> dict[bytes, RunLedger]:
        """Those that are not archived."""
        return {key: item for key, item in self.runs.items() if not item.run.lifecycle.is_archived}

    def get_run(self, run_id: bytes, *, is_live: bool = False) -> RunLedger:
        if (found := self.runs.get(run_id)) is None:
            raise RunNotFoundError(
                f"the store holds no run {run_id.hex()}: it was deleted, or the store is an old copy"
            )
        if is_live and found.run.lifecycle.is_archived:
            raise RunNotFoundError(f"run {run_id.hex()} is archived, and no longer changes")
        return found

    def list_lost_log_objects(self) -> set[str]:
        return {name for name in self.lost_names if name.startswith(PACK_PREFIX)}

    def add_blobs(self, *names: str) -> None:
        """Keep blobs from garbage collection. It may raise, so it must precede the operation's events."""
        for name in filter(None, names):
            self.check_blob(name)
        self.changes.added_blobs += filter(None, names)

    def record_event(self, event: AnyEvent, run_id: bytes = b"") -> None:
        self.end_format_5()
        changes = self.changes
        if run_id and run_id != changes.run_id:
            changes.run_id = run_id
            changes.events.append(events.RunSelected(run_id))
        changes.events.append(event)
        changes.is_acknowledged = changes.is_acknowledged or self._is_acknowledged(event, run_id)
        changes.removed_blobs += self._apply_event(event, run_id)

    def end_format_5(self) -> None:
        if self.deployment.summary.format_5_run_id:
            self.deployment.summary.format_5_run_id = b""
            self.record_event(events.DeploymentCreated(FORMAT_VERSION))

    def change_status(self, **fields: Any) -> None:
        status = msgspec.structs.replace(self.deployment.status, **fields)
        if status != self.deployment.status:
            self.record_event(events.StatusChanged(status))

    def clear_changes(self) -> None:
        self.changes = Changes()

    def apply_record(self, record: bytes) -> None:
        for run_id, event in iterate_events(record, self.deployment):
            self._apply_event(event, run_id)

    def cut_snapshot(self) -> Iterator[bytes]:
        """Return the parts of a snapshot of the present state. They are encoded as they are consumed."""
        runs = [item.run for item in self.runs.values()]
        summaries = encode_value((FORMAT_VERSION, self.deployment.summary, runs))
        copies = {key: table.rows.copy() for key, table in self._collect_tables().items()}

        def iterate_parts() -> Iterator[bytes]:
            yield summaries
            for key in list(copies):
                for rows in split_rows(copies.pop(key)):
                    yield encode_value((key, rows))

        return iterate_parts()

    async def restore_snapshot(self, parts: AsyncIterator[bytes]) -> None:
        self._reset(DeploymentSummary(), [])
        if (summaries := await anext(parts, None)) is None:
            return
        format_version, deployment, runs = decode_value(summaries, tuple[int, msgspec.Raw, msgspec.Raw])
        if format_version == 5:
            await self._restore_format_5(*format_5.convert_summaries(deployment, runs), parts)
            return
        _require_format(format_version)
        self._reset(decode_value(deployment, DeploymentSummary), decode_value(runs, list[RunSummary]))
        tables = self._collect_tables()
        async for part in parts:
            key, rows = decode_value(part, tuple[tuple[bytes, str], dict[bytes, bytes]])
            tables[key].rows.update(rows)

    async def _restore_format_5(
        self, deployment: DeploymentSummary, run: RunSummary, parts: AsyncIterator[bytes]
    ) -> None:
        self._reset(deployment, [run])
        tables = {name: table for (_, name), table in self._collect_tables().items()}
        async for part in parts:
            name, rows = decode_value(part, tuple[str, dict[bytes, bytes]])
            tables[name].rows.update(rows)
        format_5.convert_members(self.deployment)

    def _is_acknowledged(self, event: AnyEvent, run_id: bytes) -> bool:
        """Servers, phones or the operator can repeat all other events after a loss."""
        match event:
            case events.ParticipantChanged():
                return event.is_enrolment
            case events.RoundCommitted():
                # A second round with the same updates would spend their privacy budget again.
                return self.runs[run_id].run.header.clip_norm is not None
            case events.StatusChanged():
                return event.status.generation != self.deployment.status.generation
        return isinstance(event, events.AcknowledgedEvent)

    def _collect_tables(self) -> dict[tuple[bytes, str], Table[Any]]:
        """Return the tables of a snapshot, by run ID and name."""
        groups = {
            key: item.phones.tables for key, item in self.runs.items() if not item.run.are_tables_archived
        }
        groups[b""] = self.deployment.tables
        return {(key, name): table for key, tables in groups.items() for name, table in tables.items()}

    def _apply_event(self, event: AnyEvent, run_id: bytes) -> Sequence[str]:
        """Return the names of the blobs that the event makes obsolete."""
        if isinstance(event, events.MemberChanged):
            # Each step has one.
            self.deployment.change_member(event)
            return ()
        if isinstance(event, events.RunEvent):
            return self.runs[run_id].apply_event(event)
        match event:
            case events.DeploymentCreated(format_version):
                _require_format(format_version)
            case events.RunCreated(header, log_index):
                digest = hashlib.sha256(header.manifest).digest()
                summary = RunSummary(run_id, header, digest, log_index, self.deployment.status.generation)
                self.runs[run_id] = RunLedger(self, summary)
            case events.RunDeleted():
                return self.runs.pop(run_id).list_blob_names() + self._remove_unused_file_parts()
            case _:
                assert not isinstance(event, events.RunSelected)
                return self.deployment.apply_event(event)
        return ()

    def _remove_unused_file_parts(self) -> list[str]:
        files = (parts for item in self.runs.values() for parts in item.run.header.file_parts.values())
        names = self.deployment.summary.file_parts
        return [names.pop(digest) for digest in sorted(set(names).difference(*files))]


def iterate_events(record: bytes, deployment: DeploymentState) -> Iterator[tuple[bytes, AnyEvent]]:
    """Yield each event with the ID of the selected run. It maintains `format_5_run_id` of `deployment`."""
    run_id = deployment.summary.format_5_run_id
    if run_id and (converted := format_5.convert_record(record, deployment)):
        yield from ((run_id, event) for event in converted)
        return
    try:
        decoded = decode_record(record)
    except msgspec.ValidationError as error:
        if run_id or not (run_id := format_5.find_created_run(record)):
            raise _build_format_error(error) from None
        deployment.summary.format_5_run_id = run_id
        yield from iterate_events(record, deployment)
        return
    run_id = deployment.summary.format_5_run_id = b""
    for event in decoded:
        if isinstance(event, events.RunSelected):
            run_id = event.run_id
        else:
            yield run_id, event


def _require_format(format_version: int) -> None:
    if format_version != FORMAT_VERSION:
        raise _build_format_error(f"its format version is {format_version}")


def _build_format_error(reason: object) -> ConfigurationError:
    return ConfigurationError(
        f"this release reads ledger format {FORMAT_VERSION}, but not this store ({reason}); upgrade splittune"
    )
