"""A phone's record of its requests and replies: identifiers, digests and sizes, never tensors or text.

One JSON object per line. Identifiers and digests are hexadecimal. Times are Unix seconds.
"""

import contextlib
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from splittune.errors import DataError, RefusalError
from splittune.files import DECODE_ERRORS
from splittune.phone.client.transport import Link
from splittune.upgrade.phone_history import HistoryConverter

HISTORY_FORMAT_VERSION = 3
HISTORY_FILE_NAME = "history.jsonl"
FORMER_HISTORIES_DIRECTORY_NAME = "former-histories"
"""Holds the histories of a phone's earlier identities, each of which ended with the loss of its snapshot."""


class Event(msgspec.Struct, tag_field="event", kw_only=True, omit_defaults=True):
    time: float = 0.0
    uplink_bytes: int = 0
    """Counted at the socket since the previous event, as is `downlink_bytes`."""
    downlink_bytes: int = 0
    follows_gap: bool = False
    """The write of the previous event failed."""


class StartEvent(Event, tag="start"):
    """A session started."""

    format_version: int
    """Of the events up to the next `start`."""
    run_id: str | None = None
    """Absent up to release 0.3.0."""


class DatasetEvent(Event, tag="dataset"):
    """The session's batches. A batch keeps its ID when messages are deleted from it."""

    batch_sizes: dict[str, tuple[int, int]]
    """Sample count and token count, by batch ID."""
    excluded_sample_count: int
    added_message_count: int
    deleted_message_count: int
    repeated_token_count: int = 0
    removed_batch_ids: list[str] | None = None
    """If set, `batch_sizes` holds only the changes since the previous event. `read_history` applies them."""


class RepetitionEvent(Event, tag="repetition"):
    """The phone marked the repeated phrases of new batches. The count replaces that of `dataset`."""

    repeated_token_count: int


class JoinEvent(Event, tag="join"):
    """The server reported the phone's progress."""

    phone_id: str
    batch_count: int
    sample_count: int
    saved_step_count: int
    """All saved steps that the phone now knows of."""
    saved_steps: list[tuple[int, str]]
    """Step index and attempt ID of those that this reply listed."""
    is_evaluating: bool = False
    attempt_key: str | None = None
    """Of the MACs in the attempt IDs of all steps from `first_proven_step_index` on, and of their updates."""
    first_proven_step_index: int = 0


class GrantEvent(Event, tag="grant"):
    step_index: int
    attempt_id: str
    shard_id: str
    version_number: int
    """Of the phone's adapters."""
    version_digest: str
    sync_bytes: int
    offered_reference_version: int
    shard_reference_version: int
    shard_reference_digest: str
    offered_page_count: int = 0
    shard_page_count: int = 0
    """Of the dictionary, in a grant that asks for keyframes."""
    """The reference that the shard decodes against."""


class CommitEvent(Event, tag="commit", kw_only=True):
    """Written before the first request that can save the step's shard update is sent."""

    step_index: int
    attempt_id: str
    epoch_index: int
    batch_id: str
    sample_count: int
    token_count: int
    row_count: int
    reference_version: int
    reference_digest: str
    """The reference that the phone encoded against."""
    frame_bytes: list[int]
    """Indexed by `TensorKind`; 0 for a tensor that has not crossed the link."""
    keyframe_bytes: int
    """Uplink only."""
    activation_error: float
    compute_seconds: float
    """Processor time, the codec included."""
    codec_seconds: float


class ReceiptEvent(Event, tag="receipt"):
    """A step's shard update was acknowledged."""

    step_index: int
    attempt_id: str
    """The attempt that was saved, which may be an earlier one."""
    latency_seconds: float
    """From the step's first attempt."""
    shard_version_number: int | None = None
    shard_version_digest: str | None = None


class StepEndEvent(Event, tag="step_end"):
    """The bytes and processor time of an attempt that its `commit` event does not count."""

    attempt_id: str
    epoch_index: int
    cut_gradient_bytes: int
    audit_bytes: int
    compute_seconds: float
    codec_seconds: float


class PhoneUpdateEvent(Event, tag="phone_update"):
    """Written before a phone update is first sent."""

    update_id: str
    step_indexes: list[int]
    token_count: int
    version_number: int
    frame_bytes: int
    epoch_index: int
    """Of its last step."""


class PhoneReceiptEvent(Event, tag="phone_receipt"):
    """A phone update was acknowledged."""

    update_id: str


class RefusalEvent(Event, tag="refusal"):
    request: str
    code: str
    retry_after_seconds: float
    request_bytes: int


class FailureEvent(Event, tag="failure"):
    """A request got no reply."""

    request: str
    url: str


class ExitEvent(Event, tag="exit"):
    is_finished: bool
    """Whether every epoch of every batch of the session is saved."""
    unsent_attempt_ids: list[str] = []
    """Those that the session offered, and for which it sent no request that could save them."""


AnyEvent = (
    StartEvent
    | DatasetEvent
    | RepetitionEvent
    | JoinEvent
    | GrantEvent
    | CommitEvent
    | ReceiptEvent
    | StepEndEvent
    | PhoneUpdateEvent
    | PhoneReceiptEvent
    | RefusalEvent
    | FailureEvent
    | ExitEvent
)


def build_refusal_event(request_name: str, refusal: RefusalError, request_bytes: int) -> RefusalEvent:
    return RefusalEvent(
        request=request_name,
        code=refusal.code,
        retry_after_seconds=refusal.retry_after_seconds,
        request_bytes=request_bytes,
    )


class HistoryWriter:
    """Appends events from any thread, and adds their time and byte counts."""

    def __init__(self, path: Path, link: Link, run_id: str | None = None) -> None:
        self._file = path.open("ab", buffering=0)
        self._path = path
        self._is_line_complete = False
        self._has_lost_event = False
        self._link = link
        self._recorded_bytes = (link.uplink_bytes, link.downlink_bytes)
        self._lock = threading.Lock()
        self._unsent_attempt_ids: set[str] = set()
        self.record_event(StartEvent(format_version=HISTORY_FORMAT_VERSION, run_id=run_id))

    def add_offer(self, attempt_id: bytes) -> None:
        """The session's `exit` event lists the attempt, unless it gets a `commit` event."""
        with self._lock:
            self._unsent_attempt_ids.add(attempt_id.hex())

    def record_event(self, event: Event) -> None:
        with self._lock:
            if isinstance(event, CommitEvent):
                self._unsent_attempt_ids.discard(event.attempt_id)
            elif isinstance(event, ExitEvent):
                event.unsent_attempt_ids = sorted(self._unsent_attempt_ids)
            total_bytes = (self._link.uplink_bytes, self._link.downlink_bytes)
            event.time = round(time.time(), 3)
            event.uplink_bytes = total_bytes[0] - self._recorded_bytes[0]
            event.downlink_bytes = total_bytes[1] - self._recorded_bytes[1]
            self._recorded_bytes = total_bytes
            event.follows_gap = self._has_lost_event
            # The first newline terminates a line that a crash or a failed write left incomplete.
            line = (b"" if self._is_line_complete else b"\n") + msgspec.json.encode(event) + b"\n"
            try:
                self._is_line_complete = self._file.write(line) == len(line)
            except OSError:
                # Full storage must not stop training. The event is lost.
                self._is_line_complete = False
            self._has_lost_event = not self._is_line_complete

    def record_dataset(self, event: DatasetEvent) -> None:
        """Record the changes from what the file already says, so that a lost event affects no later one."""
        recorded: dict[str, tuple[int, int]] = {}
        with contextlib.suppress(OSError, DataError):
            for previous in _iterate_events(self._path, b'{"event":"dataset"'):
                assert isinstance(previous, DatasetEvent)
                _apply_dataset_event(recorded, previous)
            event.removed_batch_ids = sorted(recorded.keys() - event.batch_sizes.keys())
            event.batch_sizes = {
                key: size for key, size in event.batch_sizes.items() if recorded.get(key) != size
            }
        self.record_event(event)

    def close(self) -> None:
        self._file.close()


_EVENT_DECODER = msgspec.json.Decoder(AnyEvent)


def _iterate_events(path: Path, line_prefix: bytes = b"") -> Iterator[AnyEvent]:
    converter = HistoryConverter()
    with path.open("rb") as file:
        for line_number, line in enumerate(file, start=1):
            try:
                if line.startswith(line_prefix):
                    yield from map(_EVENT_DECODER.decode, converter.convert_line(line))
            except (msgspec.ValidationError, RecursionError) as error:
                raise DataError(f"line {line_number} of {path} is not a phone's event: {error}") from None
            except DECODE_ERRORS:
                pass
            if not line.endswith(b"\n"):
                # A concurrent write may complete this line, and its remainder is not an event.
                return


def _apply_dataset_event(batch_sizes: dict[str, tuple[int, int]], event: DatasetEvent) -> None:
    for batch_id in list(batch_sizes) if event.removed_batch_ids is None else event.removed_batch_ids:
        batch_sizes.pop(batch_id, None)
    batch_sizes.update(event.batch_sizes)


def read_history(path: Path) -> Iterator[AnyEvent]:
    """Yield the events of a history of any format. A line that a crash left incomplete is skipped."""
    batch_sizes: dict[str, tuple[int, int]] = {}
    for event in _iterate_events(path):
        if isinstance(event, DatasetEvent):
            _apply_dataset_event(batch_sizes, event)
            event.batch_sizes = dict(batch_sizes)
            event.removed_batch_ids = None
        yield event
