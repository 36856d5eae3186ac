"""Compares what the clients recorded with the ledger that a new reader rebuilds from the stores."""

from collections import Counter, defaultdict
from collections.abc import Sequence

import numpy as np

from benchmarks.promises.store_faults.client import Event, create_gradient
from splittune.ledger.client import Ledger
from splittune.ledger.records import Stream, UpdateRecord
from splittune.ledger.sketch import SKETCH_SIZE, compute_sketch

Violations = defaultdict[str, list[str]]
"""The details of each kind of violation."""
UpdateKey = tuple[str, str, int]
EXPECTED_REFUSAL_CODES = {"store_unavailable", "run_closed"}


def get_update_key(event: Event) -> UpdateKey:
    return event.get("stream", Stream.SHARD), event["phone_id"], event["step_index"]


def check_record(events: Sequence[Event], violations: Violations) -> None:
    """Find the contradictions that need no ledger, so that they are also found if it is unreadable."""
    attempt_ids: dict[tuple[int, UpdateKey], str] = {}
    digests: dict[tuple[int, str, int], str] = {}
    for event in sorted(events, key=lambda event: event["time"]):
        if event["kind"] in ("receipt", "read"):
            key = event["run"], get_update_key(event)
            if attempt_ids.setdefault(key, event["attempt_id"]) != event["attempt_id"]:
                violations["accepted_twice" if event["kind"] == "receipt" else "stale_read"].append(
                    str(event)
                )
        elif event["kind"] == "version":
            first_digest = digests.setdefault(
                (event["run"], event["stream"], event["number"]), event["digest"]
            )
            if first_digest != event["digest"]:
                violations["forked_version"].append(str(event))


def check_refusals(events: Sequence[Event], violations: Violations) -> None:
    """While one intact copy of each object remains, no client may see a halt or a permanent refusal."""
    for event in events:
        if event["kind"] == "halt":
            violations["false_halt"].append(str(event))
        elif event["kind"] == "refusal" and event["code"] not in EXPECTED_REFUSAL_CODES:
            violations["false_refusal"].append(str(event))


def check_updates(events: Sequence[Event], ledger: Ledger, violations: Violations) -> None:
    for stream, rows in _read_rows(ledger).items():
        _check_updates(stream, [event for event in events if event.get("stream") == stream], rows, violations)


def check_ledger(events: Sequence[Event], ledger: Ledger, violations: Violations) -> None:
    """The run must be sealed, so that rounds have claimed all updates."""
    for stream, rows in _read_rows(ledger).items():
        stream_events = [event for event in events if event.get("stream") == stream]
        _check_updates(stream, stream_events, rows, violations)
        _check_rounds(stream, stream_events, rows, ledger, violations)


def _read_rows(ledger: Ledger) -> dict[Stream, list[UpdateRecord]]:
    phones = list(ledger.iterate_phone_rows())
    return {
        Stream.SHARD: [row for phone in phones for row in phone.steps],
        Stream.PHONE: [row for phone in phones for row in phone.phone_updates],
    }


def _check_updates(
    stream: Stream, events: Sequence[Event], rows: Sequence[UpdateRecord], violations: Violations
) -> None:
    attempts = {
        (get_update_key(event), event["attempt_id"]) for event in events if event["kind"] == "attempt"
    }
    saved_ids: dict[UpdateKey, str] = {}
    for row in rows:
        key = (stream, row.phone_id.hex(), row.step_index)
        if key in saved_ids:
            violations["accepted_twice"].append(f"{key} has two rows")
        saved_ids[key] = row.attempt_id.hex()
        if (key, saved_ids[key]) not in attempts:
            violations["never_sent"].append(str(key))
    for event in events:
        if event["kind"] == "receipt" and saved_ids.get(get_update_key(event)) != event["attempt_id"]:
            violations["lost_receipt"].append(str(event))


def _check_rounds(
    stream: Stream,
    events: Sequence[Event],
    rows: Sequence[UpdateRecord],
    ledger: Ledger,
    violations: Violations,
) -> None:
    rounds = list(ledger.iterate_rounds(stream))
    digests = {record.number: record.digest.hex() for record in rounds}
    for event in events:
        if event["kind"] == "version" and digests.get(event["number"]) != event["digest"]:
            violations["lost_version"].append(str(event))
    claim_counts = Counter(group_id for record in rounds for group_id in record.group_ids)
    group_rows = defaultdict(list)
    for row in rows:
        group_rows[row.group_id].append(row)
        if claim_counts[row.group_id] != 1:
            violations["round_count"].append(f"{row} is in {claim_counts[row.group_id]} rounds")
    value_count = ledger.read_version(stream).weights.size
    for record in rounds:
        # The gradients are those that the clients sent, and not the sketches in the rows.
        expected = np.zeros(SKETCH_SIZE)
        for row in (row for group_id in record.group_ids for row in group_rows[group_id]):
            expected += compute_sketch(create_gradient(row.attempt_id, value_count), ledger.run_id)
        if not np.allclose(record.sketch, expected, atol=0.05):
            violations["wrong_sum"].append(f"{stream} round {record.number}")
