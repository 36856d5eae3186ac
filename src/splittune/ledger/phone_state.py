"""A run's phones. No I/O.

A phone's history has an archived part, in a segment blob, and a tail in memory. Archived parts are loaded on
demand into a cache. Both the tails and the cache are bounded, so memory follows the phones, not their steps.
"""

import bisect
import itertools
import operator
from collections import OrderedDict
from collections.abc import Collection, Iterable
from typing import Any

import msgspec

from splittune.ledger import events
from splittune.ledger.encoding import decode_value
from splittune.ledger.events import Participant
from splittune.ledger.history import History, join_histories, pack_phone_update, pack_step
from splittune.ledger.records import EvaluationReport, PhoneRecord, StoredReceipt, Stream
from splittune.ledger.tables import Table

ACTIVE_WINDOW_SECONDS = 300
CACHE_ENTRY_BYTES = 300
MAX_PROCESS_COUNT = 10_000
"""The shard processes whose last traffic report is remembered."""

_EMPTY_HISTORY = History()


class HistoriesNotLoadedError(Exception):
    """An operation needs archived histories. The node loads them, and repeats the operation."""

    def __init__(self, phones: "PhoneState", phone_ids: Collection[bytes]) -> None:
        self.phones = phones
        self.phone_ids = phone_ids


class Phone(msgspec.Struct, array_like=True, gc=False):
    participant: Participant = Participant()
    token_count: int = 0
    step_count: int = 0
    highest_step_index: int = -1
    last_step: tuple[int, bytes] | None = None
    """The step index and attempt ID of the receipt that the phone most likely holds. So is the next."""
    last_phone_update: tuple[int, bytes] | None = None
    traffic: tuple[int, int] | None = None
    segment_number: int | None = None

    @property
    def planned_token_count(self) -> int:
        return max(self.participant.planned_token_count, self.token_count)

    def build_record(self, phone_id: bytes) -> PhoneRecord:
        return PhoneRecord(
            phone_id=phone_id,
            is_revoked=self.participant.is_revoked,
            is_evaluating=self.participant.is_evaluating,
            planned_token_count=self.planned_token_count,
            acknowledged_token_count=self.token_count,
            step_count=self.step_count,
        )

    def is_last_receipt(self, stream: Stream, receipt: StoredReceipt) -> bool:
        last = self.last_step if stream is Stream.SHARD else self.last_phone_update
        return last == (receipt.step_index, receipt.attempt_id)


class Segment(msgspec.Struct, array_like=True, gc=False):
    blob_name: str
    phone_count: int
    live_count: int
    """Its phones that have no later segment."""


class PhoneSummary(msgspec.Struct):
    """All but the tables."""

    enrolled_count: int = 0
    """Phones that enrolled to train, including those that were revoked since."""
    training_count: int = 0
    evaluating_count: int = 0
    reported_token_count: int = 0
    max_token_count: int = 0
    report_count: int = 0
    tail_bytes: int = 0
    segments: dict[int, Segment] = {}
    next_segment_number: int = 0
    sequence_numbers: dict[bytes, int] = {}
    """Of each shard process's last traffic report."""
    expiry_time: float = 0.0
    """When the inactive phones were last removed from the request times."""


class PhoneState:
    def __init__(self, summary: PhoneSummary) -> None:
        self.summary = summary
        self.phones = Table(Phone)
        self.tails = Table(History)
        """In the order of their last change."""
        self.reports = Table(list[EvaluationReport])
        self._request_times = Table(float)
        """Of the training phones that were active recently, in the order of their last traffic report."""
        self.tables: dict[str, Table[Any]] = {
            "phones": self.phones,
            "tails": self.tails,
            "reports": self.reports,
            "request_times": self._request_times,
        }
        self._cache: OrderedDict[bytes, History] = OrderedDict()
        self.cache_bytes = 0

    def require_histories(self, phone_ids: Iterable[bytes]) -> None:
        """Raise one HistoriesNotLoadedError for all these phones, so that they are loaded concurrently."""
        if self.summary.segments and (
            missing_ids := {key for key in phone_ids if key not in self._cache and self.find_segment(key)}
        ):
            raise HistoriesNotLoadedError(self, missing_ids)

    def get_history(self, phone_id: bytes) -> History:
        tail = self.tails.get(phone_id) or _EMPTY_HISTORY
        if (archived := self._cache.get(phone_id)) is None:
            self.require_histories([phone_id])
            return tail
        self._cache.move_to_end(phone_id)
        return archived + tail

    def find_segment(self, phone_id: bytes) -> Segment | None:
        number = phone.segment_number if (phone := self.phones.get(phone_id)) else None
        return None if number is None else self.summary.segments[number]

    def list_live_phones(self, blob_name: str, phone_ids: Iterable[bytes]) -> list[bytes]:
        """Return those of the phones whose archived history is in the segment `blob_name`."""
        return [
            key for key in phone_ids if (found := self.find_segment(key)) and found.blob_name == blob_name
        ]

    def load_segment(
        self, blob_name: str, blob: bytes, phone_ids: Iterable[bytes] | None = None
    ) -> list[bytes]:
        """Cache the histories of `phone_ids`, by default all, and return the IDs of the current ones."""
        histories = decode_value(blob, dict[bytes, msgspec.Raw])
        live_ids = self.list_live_phones(blob_name, histories if phone_ids is None else phone_ids)
        for phone_id in live_ids:
            self._replace_cached(phone_id, decode_value(histories[phone_id], History))
        return live_ids

    def trim_cache(self, max_bytes: int) -> None:
        while self.cache_bytes > max_bytes:
            self._replace_cached(next(iter(self._cache)), None)

    def count_active_phones(self, now: float) -> int:
        return len(self._request_times) - len(self._list_inactive_phones(now))

    def change_participant(self, event: events.ParticipantChanged) -> None:
        summary = self.summary
        if phone := self.phones.get(event.phone_id):
            self._count_phone(phone, -1)
        phone = msgspec.structs.replace(phone or Phone(), participant=event.participant)
        self._count_phone(phone, 1)
        summary.enrolled_count += event.is_enrolment and not event.participant.is_evaluating
        self.phones[event.phone_id] = phone
        if event.participant.is_revoked:
            self._request_times.pop(event.phone_id)

    def add_rows(self, stream: Stream, rows: Iterable[events.UpdateRow]) -> None:
        add_updates = self._add_steps if stream is Stream.SHARD else self._add_phone_updates
        for phone_id, phone_rows in itertools.groupby(rows, operator.attrgetter("phone_id")):
            phone = self.phones[phone_id]
            self._extend_tail(phone_id, join_histories(add_updates(phone, list(phone_rows))))
            self.phones[phone_id] = phone

    def _add_steps(self, phone: Phone, rows: list[events.UpdateRow]) -> list[History]:
        summary, additions = self.summary, []
        summary.reported_token_count -= phone.planned_token_count
        for row in rows:
            index, counts = row.step_indices[0], (row.sample_count, row.token_count)
            additions.append(pack_step(index, row.attempt_id, row.batch_id, row.epoch_index, *counts))
            phone.token_count += row.token_count
            phone.highest_step_index = max(phone.highest_step_index, index)
        summary.reported_token_count += phone.planned_token_count
        summary.max_token_count = max(summary.max_token_count, phone.token_count)
        phone.step_count += len(rows)
        phone.last_step = (rows[-1].step_indices[0], rows[-1].attempt_id)
        return additions

    def _add_phone_updates(self, phone: Phone, rows: list[events.UpdateRow]) -> list[History]:
        phone.last_phone_update = (rows[-1].step_indices[0], rows[-1].attempt_id)
        return [pack_phone_update(row.step_indices, row.attempt_id) for row in rows]

    def add_report(self, event: events.ReportSaved) -> None:
        self.summary.report_count += 1
        phone_id = event.report.phone_id
        self.reports[phone_id] = [*(self.reports.get(phone_id) or ()), event.report]

    def add_traffic(self, event: events.TrafficAdded) -> None:
        sequence_numbers = self.summary.sequence_numbers
        sequence_numbers.pop(event.process_id, None)
        sequence_numbers[event.process_id] = event.sequence_number
        if len(sequence_numbers) > MAX_PROCESS_COUNT:
            del sequence_numbers[next(iter(sequence_numbers))]
        for phone_id, (uplink_bytes, downlink_bytes) in event.byte_counts.items():
            phone = self.phones[phone_id]
            uplink_total, downlink_total = phone.traffic or (0, 0)
            phone.traffic = (uplink_total + uplink_bytes, downlink_total + downlink_bytes)
            self.phones[phone_id] = phone
            if event.time and not (phone.participant.is_evaluating or phone.participant.is_revoked):
                self._request_times.pop(phone_id)
                self._request_times[phone_id] = event.time
        if abs(event.time - self.summary.expiry_time) > ACTIVE_WINDOW_SECONDS:
            self.summary.expiry_time = event.time
            for phone_id in self._list_inactive_phones(event.time):
                self._request_times.pop(phone_id)

    def archive_histories(self, event: events.HistoriesArchived) -> list[str]:
        """Return the blob names of the segments that no phone needs any longer."""
        summary, number = self.summary, self.summary.next_segment_number
        summary.next_segment_number += 1
        summary.segments[number] = Segment(event.blob_name, len(event.tail_lengths), len(event.tail_lengths))
        obsolete_names = []
        for phone_id, lengths in event.tail_lengths.items():
            phone = self.phones[phone_id]
            if phone.segment_number is not None:
                segment = summary.segments[phone.segment_number]
                segment.live_count -= 1
                if not segment.live_count:
                    obsolete_names.append(summary.segments.pop(phone.segment_number).blob_name)
            phone.segment_number = number
            self.phones[phone_id] = phone
            self._replace_cached(phone_id, None)
            tail = self.tails.pop(phone_id) or _EMPTY_HISTORY
            summary.tail_bytes -= tail.byte_count
            if (rest := tail.remove_prefix(lengths)).byte_count:
                self._extend_tail(phone_id, rest)
        return obsolete_names

    def _list_inactive_phones(self, now: float) -> list[bytes]:
        phone_ids = list(self._request_times.rows)
        count = bisect.bisect(phone_ids, now - ACTIVE_WINDOW_SECONDS, key=self._request_times.__getitem__)
        return phone_ids[:count]

    def _count_phone(self, phone: Phone, sign: int) -> None:
        self.summary.reported_token_count += sign * phone.planned_token_count
        if not phone.participant.is_revoked:
            self.summary.evaluating_count += sign * phone.participant.is_evaluating
            self.summary.training_count += sign * (not phone.participant.is_evaluating)

    def _extend_tail(self, phone_id: bytes, addition: History) -> None:
        self.tails[phone_id] = (self.tails.pop(phone_id) or _EMPTY_HISTORY) + addition
        self.summary.tail_bytes += addition.byte_count

    def _replace_cached(self, phone_id: bytes, history: History | None) -> None:
        if (previous := self._cache.pop(phone_id, None)) is not None:
            self.cache_bytes -= previous.byte_count + CACHE_ENTRY_BYTES
        if history is not None:
            self._cache[phone_id] = history
            self.cache_bytes += history.byte_count + CACHE_ENTRY_BYTES
