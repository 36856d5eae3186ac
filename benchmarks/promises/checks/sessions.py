"""What docs/embedding/python-api.md promises to a keyboard. A message is named by its row count."""

import collections
import math

from benchmarks.promises.checks.limits import find_revocation_times
from benchmarks.promises.deployment import EPOCH_COUNT
from benchmarks.promises.json_lines import Row
from benchmarks.promises.record import Attempt, Comparisons, Record, for_each_run

MAX_STOP_SECONDS = 1.0


def group_saved_attempts(record: Record) -> dict[str, list[Attempt]]:
    """By the keyboard's name of the phone, which outlasts the loss of its directory and its ID."""
    attempts = collections.defaultdict(list)
    for attempt in record.list_saved_attempts():
        attempts[attempt.admission["session"]["phone"]].append(attempt)
    return attempts


def overlaps_fault(faults: list[Row], machine: str, start_time: float, end_time: float) -> bool:
    return any(
        fault["machine"] == machine and fault["start_time"] < end_time and start_time < fault["end_time"]
        for fault in faults
    )


def check_only_current_text_offered(record: Record) -> Comparisons:
    for exchange in record.exchanges:
        for offer in exchange["request"].get("admission", {}).get("offers", []):
            yield set(offer["row_counts"]) <= set(exchange["session"]["row_counts"]), offer


def check_deleted_text_erased(record: Record) -> Comparisons:
    """A phone's directory has no deleted message at a session's first request, or after the session.

    The second search also finds all current messages, except those with IDs that a restored phone skips.
    """
    for session in record.sessions:
        if "first_request" in session:
            yield not session["first_request"]["undeleted_count"], (session["phone"], session["time"])
    for session, result in record.list_results("is_finished"):
        if not result["is_run_closed"]:
            missing = collections.Counter(session["row_counts"])
            missing -= collections.Counter(result["stored_row_counts"])
            skippable = set()
            if missing and session["has_ids"]:
                skippable = list_skippable_messages(record, session["phone"], result["time"])
            yield missing.keys() <= skippable and not result["undeleted_count"], (session["phone"], result)


def is_erased(result: Row) -> bool:
    return result["stored_count"] == result["undeleted_count"] == result["reference_count"] == 0


def check_closed_run_erased(record: Record) -> Comparisons:
    """A training phone that learns of the run's end reports it, and keeps no message and no reference."""
    for session, result in record.list_results("is_run_closed"):
        if result["is_run_closed"]:
            yield is_erased(result), (session["phone"], result)
    for exchange, is_run_closed in record.list_replies("is_run_closed"):
        session = exchange["session"]
        result = session.get("result", {})
        if is_run_closed and "stop" not in session and result.get("is_evaluating") is False:
            yield result["is_run_closed"], (session["phone"], result)


def check_withdrawal(record: Record) -> Comparisons:
    """A withdrawal erases the text, and succeeds only with a confirmation, after which no step is saved."""
    confirmations = [exchange for exchange, _ in record.list_replies("is_withdrawn")]
    confirmed_sessions = {id(exchange["session"]) for exchange in confirmations}
    for session, result in record.list_results("is_withdrawn"):
        holds = id(session) in confirmed_sessions or not result["is_withdrawn"]
        yield holds and is_erased(result), (session["phone"], result)
    confirmation_times = {
        exchange["phone_id"]: exchange["reply_time"] for exchange in reversed(confirmations)
    }
    last_round_time = max(row["committed_at"] for row in record.tables["rounds"])
    for phone in record.tables["phones"]:
        if confirmation_times.get(phone["phone_id"], math.inf) < last_round_time:
            yield phone["is_revoked"], phone
    for attempt in record.list_saved_attempts():
        if attempt.phone_id in confirmation_times:
            yield attempt.exchanges[-1]["time"] < confirmation_times[attempt.phone_id], attempt.offer


def check_history_batches(record: Record) -> Comparisons:
    """The changes in a history add up to the phone's current messages, also after it has lost events.

    A restored phone may lack whole messages that it can skip, unless the session offered them.
    """
    offered_row_counts = collections.defaultdict(set)
    for exchange in record.exchanges:
        for offer in exchange["request"].get("admission", {}).get("offers", []):
            offered_row_counts[id(exchange["session"])].update(offer["row_counts"])
    for session, result in record.list_results("history_token_count"):
        if not result["is_run_closed"]:
            skippable = list_skippable_messages(record, session["phone"], result["time"])
            token_counts = {sum(session["row_counts"]) + len(session["row_counts"])}
            for row_count in skippable.intersection(session["row_counts"]) - offered_row_counts[id(session)]:
                token_counts |= {token_count - row_count - 1 for token_count in token_counts}
            yield result["history_token_count"] in token_counts, (session["phone"], max(token_counts), result)


def list_restore_periods(
    record: Record, session_kinds: tuple[str, ...] = ("old_disk", "withdraw")
) -> dict[str, list[tuple[float, float]]]:
    """Return, by phone, the start and end of each replacement or erasure of its directory."""
    periods = collections.defaultdict(list)
    for session in record.sessions:
        if session["phone"] not in periods:
            periods[session["phone"]] = [
                (fault["start_time"], fault["end_time"])
                for fault in record.list_faults("old_disk", "empty_disk")
                if fault["machine"] == session["machine"]
            ]
        if session["kind"] in session_kinds:
            periods[session["phone"]].append((session["time"], session["time"]))
    return periods


def overlaps_period(periods: list[tuple[float, float]], start_time: float, end_time: float) -> bool:
    return any(start < end_time and start_time < end for start, end in periods)


def check_message_saved_once(record: Record) -> Comparisons:
    """A message is saved once in an epoch, unless the phone lost its identity or withdrew in between."""
    restore_periods = list_restore_periods(record)
    for phone, attempts in group_saved_attempts(record).items():
        visits: dict[tuple[int, int], Attempt] = {}
        for attempt in attempts:
            for row_count in attempt.offer["row_counts"]:
                visit = (row_count, attempt.offer["epoch_index"])
                holds = True
                if previous := visits.get(visit):
                    times = (previous.admission["time"], attempt.admission["time"])
                    holds = overlaps_period(restore_periods[phone], *times)
                    holds &= previous.phone_id != attempt.phone_id
                visits[visit] = attempt
                yield holds, (phone, visit)


def list_skippable_messages(record: Record, phone: str, end_time: float) -> set[int]:
    """Return the messages first listed between a backup's last `join` and the last step that it lacks.

    Plain strings have no order, so the period lasts until the first `join` after the restore.
    """
    sessions = [row for row in record.sessions if row["phone"] == phone]
    joins = [row for row, _ in record.list_replies("shards") if row["session"]["phone"] == phone]
    # An admission shows that the phone has stored the reply to its `join`.
    admissions = [
        row for row in record.exchanges if row["session"]["phone"] == phone and "admission" in row["request"]
    ]
    skippable: set[int] = set()
    for backup_time, restore_time in list_restores(record, sessions):
        if restore_time < end_time:
            if sessions[0]["has_ids"]:
                times = (row["time"] for row in admissions if backup_time < row["time"] < restore_time)
                last_time = max(times, default=0)
            else:
                last_time = min(
                    (row["reply_time"] for row in joins if row["time"] > restore_time), default=end_time
                )
            listed = {count for row in sessions if row["time"] < last_time for count in row["row_counts"]}
            skippable |= listed.difference(
                *(row["session"]["row_counts"] for row in admissions if row["time"] < backup_time)
            )
    return skippable


def list_restores(record: Record, sessions: list[Row]) -> list[tuple[float, float]]:
    """Return the times of the backup and of the restore for each `old_disk` of the sessions' phone."""
    backup_times = [
        row["time"] for row in sessions if row["session_index"] == 1 and row["kind"] != "old_disk"
    ]
    restores = [
        (backup_time, row["time"])
        for backup_time in backup_times[:1]
        for row in sessions
        if row["kind"] == "old_disk" and row["time"] > backup_time
    ]
    faults = [
        row for row in record.list_faults("snapshot", "old_disk") if row["machine"] == sessions[0]["machine"]
    ]
    for fault in faults:
        if fault["kind"] == "old_disk":
            earlier = (row for row in faults if row["kind"] == "snapshot" and row["time"] < fault["time"])
            restores.append((max((row["start_time"] for row in earlier), default=0.0), fault["end_time"]))
    return restores


def check_finished_phones(record: Record) -> Comparisons:
    """In an open run, a phone reports that it is finished only once every epoch of every message is saved."""
    attempts = group_saved_attempts(record)
    enrolments = record.list_replies("enrolment", "is_evaluating")
    evaluating_phones = {
        exchange["session"]["phone"] for exchange, is_evaluating in enrolments if is_evaluating
    }
    for phone in evaluating_phones:
        phone_ids = {exchange["phone_id"] for exchange, flag in enrolments if flag}
        yield (
            all(attempt.phone_id not in phone_ids for attempt in attempts[phone]),
            f"{phone} evaluates and trains",
        )
    for session, result in record.list_results("is_finished"):
        if (
            result["is_finished"]
            and not result["is_run_closed"]
            and session["phone"] not in evaluating_phones
        ):
            saved = {
                (row_count, attempt.offer["epoch_index"])
                for attempt in attempts[session["phone"]]
                if attempt.admission["time"] < result["time"]
                for row_count in attempt.offer["row_counts"]
            }
            skippable = list_skippable_messages(record, session["phone"], result["time"])
            expected = {
                (row_count, epoch)
                for row_count in set(session["row_counts"]) - skippable
                for epoch in range(EPOCH_COUNT)
            }
            yield expected <= saved, (session["phone"], session["session_index"], sorted(expected - saved))


def group_complete_sessions(record: Record) -> dict[str, list[Row]]:
    """Return, by phone ID, the sessions that ran until their work was done in an open run."""
    close_time = min(
        (row["reply_time"] for row, refusal in record.list_refusals() if refusal["code"] == "run_closed"),
        default=math.inf,
    )
    revocation_times = find_revocation_times(record)
    phone_ids = {id(row["session"]): row["phone_id"] for row in record.exchanges if row["phone_id"]}
    sessions = collections.defaultdict(list)
    for session, call_result in record.list_results("time"):
        result = call_result | call_result.get("runs", {}).get(record.run_id, {})
        if "is_finished" not in result:
            continue
        phone_id = phone_ids.get(id(session), "")
        is_complete = result["is_finished"] or (
            session["kind"] in ("whole", "one_epoch") and result["retry_after_seconds"] is None
        )
        end_time = min(close_time, revocation_times.get(phone_id, math.inf))
        if is_complete and not result["is_run_closed"] and result["time"] < end_time:
            sessions[phone_id].append(session)
    return sessions


@for_each_run
def check_gradients_delivered(record: Record) -> Comparisons:
    """A step has a phone update if its cut gradient reached a session that ran until its work was done.

    With the default `data_rich_phone_fraction` of 1, every acknowledged step has a cut gradient.
    """
    updates = record.index_updates("shard")
    complete_sessions = group_complete_sessions(record)
    for attempt in record.list_saved_attempts():
        offer, session = attempt.offer, attempt.admission["session"]
        if attempt.has_receipt:
            yield (
                bool(attempt.exchanges[-1]["reply"].get("frame")),
                (session["phone"], "no cut gradient", offer),
            )
            if any(row is session for row in complete_sessions[attempt.phone_id]):
                update_index = updates[attempt.phone_id, offer["step_index"]]["phone_update_index"]
                yield update_index is not None, (session["phone"], offer)


def check_byte_limit(record: Record) -> Comparisons:
    """The reported bytes are within `max_bytes`, and cover the plaintext of the answered requests."""
    plaintext_bytes = collections.Counter[int]()
    for exchange in record.exchanges:
        if "reply_time" in exchange:
            plaintext_bytes[id(exchange["session"])] += exchange["size"] + exchange["reply_size"]
    for session, result in record.list_results("uplink_bytes"):
        byte_count = result["uplink_bytes"] + result["downlink_bytes"]
        holds = plaintext_bytes[id(session)] <= byte_count <= (session["max_bytes"] or byte_count)
        yield holds, (session["phone"], plaintext_bytes[id(session)], byte_count, session["max_bytes"])


def check_stop_time(record: Record) -> Comparisons:
    return compare_stop_times(record, [session for session, _ in record.list_results("is_finished")])


def compare_stop_times(record: Record, sessions: list[Row]) -> Comparisons:
    pauses = record.list_faults("pause", "snapshot")
    first_request_times = {
        id(exchange["session"]): exchange["time"] for exchange in reversed(record.exchanges)
    }
    for session in sessions:
        if "stop" in session and id(session) in first_request_times:
            times = (session["stop"]["time"], session["result"]["time"])
            if not overlaps_fault(pauses, session["machine"], *times):
                yield (
                    times[1] - times[0] <= MAX_STOP_SECONDS,
                    (session["phone"], times[0], times[1] - times[0]),
                )


def check_session_errors(record: Record) -> Comparisons:
    """Only a revoked phone's session raises, and no program logs a traceback."""
    revoked_ids = find_revocation_times(record)
    revoked_phones = {row["session"]["phone"] for row in record.exchanges if row["phone_id"] in revoked_ids}
    for session, result in record.list_results("time"):
        yield "error" not in result or session["phone"] in revoked_phones, (session["phone"], result)
    for scan in record.disk_scans.values():
        for file in scan["files"]:
            if "has_traceback" in file:
                yield not file["has_traceback"], file["path"]
