"""What docs/embedding/python-api.md promises of `run_phone_session`. A message is named by its row count."""

import collections

from benchmarks.promises.checks.sessions import (
    compare_stop_times,
    group_saved_attempts,
    list_restore_periods,
    list_restores,
    overlaps_period,
)
from benchmarks.promises.deployment import EPOCH_COUNT
from benchmarks.promises.record import Attempt, Comparisons, Record


def get_owner(attempt: Attempt) -> tuple[str, str]:
    return attempt.admission["run_id"], attempt.phone_id


def check_message_in_one_run(record: Record) -> Comparisons:
    """One run and one phone ID save a message, also across a withdrawal, unless the state is lost."""
    restore_periods = list_restore_periods(record, ("old_disk",))
    for phone, attempts in group_saved_attempts(record).items():
        visits: dict[int, Attempt] = {}
        for attempt in attempts if attempts[0].admission["session"]["is_app"] else []:
            for row_count in attempt.offer["row_counts"]:
                previous, visits[row_count] = visits.get(row_count, attempt), attempt
                times = (previous.admission["time"], attempt.admission["time"])
                is_lost = previous.phone_id != attempt.phone_id and overlaps_period(
                    restore_periods[phone], *times
                )
                yield get_owner(previous) == get_owner(attempt) or is_lost, (phone, row_count)


def check_finished_apps(record: Record) -> Comparisons:
    """An open run is finished only once it has every epoch of every message of its locale.

    It may lack a message that was sent in another run or by a former phone ID, and one that an old copy had
    listed before its restore, but had not sent before its backup.
    """
    locales = {run.run_id: plan.locale for plan, run in record.index_runs().items()}
    saved_attempts, sent_attempts = group_saved_attempts(record), collections.defaultdict(list)
    for attempt in record.index_attempts().values():
        if attempt.exchanges:
            sent_attempts[attempt.admission["session"]["phone"]].append(attempt)
    phone_ids = {id(row["session"]): row["phone_id"] for row in record.exchanges if row["phone_id"]}
    for session, result in record.list_results("runs"):
        phone = session["phone"]
        sessions = [row for row in record.sessions if row["phone"] == phone]
        skippable: set[int] = set()
        for backup_time, restore_time in list_restores(record, sessions):
            if restore_time <= session["time"] or restore_time < result["time"]:
                listed = {
                    count for row in sessions if row["time"] < restore_time for count in row["row_counts"]
                }
                skippable |= listed.difference(
                    *(
                        item.offer["row_counts"]
                        for item in sent_attempts[phone]
                        if item.exchanges[0]["time"] < backup_time
                    )
                )
        for run_id, run_result in result["runs"].items():
            if not run_result["is_finished"] or run_result["is_run_closed"] or run_result["is_evaluating"]:
                continue
            owner = (run_id, phone_ids.get(id(session)))
            messages = zip(session["row_counts"], session["locales"], strict=True)
            row_counts = {count for count, locale in messages if locale == locales[run_id]}.difference(
                skippable,
                *(item.offer["row_counts"] for item in sent_attempts[phone] if get_owner(item) != owner),
            )
            missing = {(count, epoch) for count in row_counts for epoch in range(EPOCH_COUNT)} - {
                (count, attempt.offer["epoch_index"])
                for attempt in saved_attempts[phone]
                if attempt.admission["time"] < result["time"]
                for count in attempt.offer["row_counts"]
            }
            yield not missing, (phone, session["session_index"], locales[run_id], sorted(missing))


def check_app_text_erased(record: Record) -> Comparisons:
    """A call leaves no deleted message, and none that was saved in a run whose end the phone knows.

    The same search finds the messages that the call has trained on in other runs.
    """
    listings = {id(exchange["session"]): runs for exchange, runs in record.list_replies("runs")}
    saved_attempts = group_saved_attempts(record)
    for session, result in record.list_results("runs"):
        yield not result["undeleted_count"], (session["phone"], result["time"])
        attempts = [
            item for item in saved_attempts[session["phone"]] if item.admission["time"] < result["time"]
        ]
        # A phone that lost its state has given its messages to other runs.
        attempts = [item for item in attempts if item.phone_id == attempts[-1].phone_id]
        listed_ids = {run["run_id"] for run in listings.get(id(session), [])}
        for attempt in attempts if result["runs"] else []:
            run_id, row_counts = attempt.admission["run_id"], set(attempt.offer["row_counts"])
            stored = row_counts.intersection(result["stored_row_counts"])
            if run_id not in listed_ids or result["runs"].get(run_id, {}).get("is_run_closed"):
                yield not stored, (session["phone"], session["session_index"], run_id, stored)
            elif attempt.admission["session"] is session:
                yield stored == row_counts, (session["phone"], session["session_index"], "not found", stored)


def check_app_byte_limit(record: Record) -> Comparisons:
    """`max_bytes` covers the plaintext of the answered requests of all runs, and the package's content."""
    byte_counts = collections.Counter[int]()
    for exchange in record.exchanges:
        if "reply_time" in exchange:
            byte_counts[id(exchange["session"])] += exchange["size"] + exchange["reply_size"]
    for session, _ in record.list_results("runs"):
        if session["max_bytes"]:
            byte_count = byte_counts[id(session)] + sum(
                row["size"] for row in session.get("unparsed_replies", [])
            )
            yield byte_count <= session["max_bytes"], (session["phone"], byte_count, session["max_bytes"])


def check_app_stop_time(record: Record) -> Comparisons:
    """A call that completes the package's download then decodes it, and ignores `stop_event` meanwhile."""
    sessions = [
        session
        for session, _ in record.list_results("runs")
        if all(request["name"] != "files" for request in session.get("unparsed_requests", []))
    ]
    return compare_stop_times(record, sessions)
