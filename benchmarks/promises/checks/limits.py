"""Refuse rather than pile up."""

import bisect
import itertools
import math

from benchmarks.promises.record import Attempt, Comparisons, Record, Row, for_each_run

LOAD_CODES = {"overloaded", "too_many_phones", "keyframe_budget", "ahead_of_run", "aggregation_backlog"}
HINTED_CODES = LOAD_CODES | {"run_paused", "store_unavailable", "shard_draining"}
OTHER_EXPECTED_CODES = {"attempt_expired", "step_conflict", "run_closed"}
MAX_HINT_MILLISECONDS = 6 * 3_600_000
MAX_WAITING_STEPS = 256
MAX_RESIDENT_BYTES = 2**31
PROPAGATION_SECONDS = 5.0
"""The default `store.lease_seconds`: a shard that still grants steps has read the store within this time."""
KEYFRAME_WINDOW_SECONDS = 10.0


def list_acknowledged_attempts(record: Record) -> list[Attempt]:
    return [attempt for attempt in record.index_attempts().values() if attempt.has_receipt]


def find_revocation_times(record: Record) -> dict[str, float]:
    """Return when the revocation or withdrawal of each such phone was requested."""
    return {fault["phone_id"]: fault["start_time"] for fault in record.list_faults("revoke-phone")} | {
        exchange["phone_id"]: exchange["start_time"]
        for exchange in reversed(record.exchanges)
        if exchange["name"] == "withdraw"
    }


def find_retirement_times(record: Record) -> dict[str, float]:
    """Return, by the digest of each credential that a rotation retired, when that rotation began."""
    return {
        enrolment["token_digest"]: rotation["start_time"]
        for rotation in reversed(record.list_faults("rotate-key"))
        for exchange, enrolment in record.list_replies("enrolment") + record.list_replies("renewal")
        if exchange["time"] < rotation["effect_time"]
    }


def is_token_count_unknown(record: Record, session: Row, step: Row) -> bool:
    """Return whether `session` ran another session's saved step before a `join` had listed it."""
    attempts = record.index_attempts()
    listing_times = [
        join["reply_time"]
        for join, listed_steps in record.list_replies("saved_steps")
        for listed in listed_steps
        if join["session"] is session and listed["receipt"]["step_index"] == step["step_index"]
    ]
    return attempts[step["attempt_id"]].admission["session"] is not session and all(
        any(
            attempt.admission["session"] is session
            and attempt.offer["step_index"] == step["step_index"]
            and attempt.admission["start_time"] < listing_time
            for attempt in attempts.values()
        )
        for listing_time in listing_times
    )


def has_update_conflict(record: Record, exchange: Row) -> bool:
    """Return whether a request of another session contradicts the phone update of `exchange`.

    Either its update overlaps this one in part, or it saved one of the steps with another token count.
    """
    record = record.select_run(exchange.get("run_id", record.run_id))
    update = exchange["request"]["update"]
    step_indexes = set(update["step_indexes"])
    other_updates = {
        other["request"]["update"]["update_id"]: set(other["request"]["update"]["step_indexes"])
        for other in record.exchanges
        if other["request"].get("update") and other["session"] is not exchange["session"]
    }
    for row in record.tables["phone_updates"]:
        indexes = other_updates.get(row["attempt_id"], set())
        if row["phone_id"] == exchange["phone_id"] and indexes & step_indexes and indexes != step_indexes:
            return True
    steps = [
        step
        for step in record.tables["shard_updates"]
        if step["phone_id"] == exchange["phone_id"] and step["step_index"] in step_indexes
    ]
    return sum(step["token_count"] for step in steps) != update["token_count"] and any(
        is_token_count_unknown(record, exchange["session"], step) for step in steps
    )


def check_refusals(record: Record) -> Comparisons:
    """A refusal for load has a hint and precedes the upload. A correct phone's request is never invalid."""
    revocation_times = find_revocation_times(record)
    revoked_phones = {
        row["session"]["phone"] for row in record.exchanges if row["phone_id"] in revocation_times
    }
    retirement_times = find_retirement_times(record)
    for exchange, refusal in record.list_refusals():
        code = refusal["code"]
        is_retired = exchange["reply_time"] > retirement_times.get(exchange["token_digest"], math.inf)
        if is_retired and code in ("unauthorized", "malformed"):
            holds = True
        elif code == "unauthorized" and exchange["phone_id"]:
            holds = exchange["reply_time"] > revocation_times.get(exchange["phone_id"], math.inf)
        elif code == "unauthorized":
            holds = exchange["session"]["phone"] in revoked_phones
        elif code == "step_conflict" and refusal is exchange["reply"].get("update", {}).get("refusal"):
            holds = has_update_conflict(record, exchange)
        elif code == "rebalanced":
            url, shard = refusal["detail"].split()
            holds = shard != exchange["shard"] and url == f"https://{record.deployment.addresses[shard]}"
            holds &= exchange["name"] == "admit" or "refusal" not in exchange["reply"]
        else:
            follows_upload = exchange["name"] in ("forward", "backward") and "refusal" in exchange["reply"]
            has_hint = code in HINTED_CODES and 0 < refusal["hint_milliseconds"] <= MAX_HINT_MILLISECONDS
            holds = code in OTHER_EXPECTED_CODES or (has_hint and not (code in LOAD_CODES and follows_upload))
        yield holds, (exchange["id"], exchange["name"], refusal)


def check_shard_limits(record: Record) -> Comparisons:
    limits = {
        "waiting_steps": MAX_WAITING_STEPS,
        "in_flight_tokens": record.deployment.in_flight_token_count,
        "resident_bytes": MAX_RESIDENT_BYTES,
    }
    for sample, (name, limit) in itertools.product(record.list_samples(), limits.items()):
        yield sample[name] <= limit, (sample["time"], name, sample[name])


def list_admitted_token_counts(record: Record) -> list[tuple[float, int]]:
    """An acknowledged attempt held its slot at least from its grant's arrival to its last request."""
    changes = []
    for attempt in list_acknowledged_attempts(record):
        changes.append((attempt.admission["reply_time"], attempt.token_count))
        changes.append((attempt.exchanges[-1]["time"], -attempt.token_count))
    times, amounts = zip(*sorted(changes), strict=True)
    return list(zip(times, itertools.accumulate(amounts), strict=True))


@for_each_run
def check_fleet_in_flight(record: Record) -> Comparisons:
    """The limit also holds while shards fail and return."""
    for time, token_count in list_admitted_token_counts(record):
        yield token_count <= record.deployment.in_flight_token_count, (time, token_count)


def list_keyframe_windows(record: Record) -> list[tuple[float, int]]:
    """A request's keyframe arrived in every window that contains its last byte's sending and its reply."""
    uploads = sorted(
        (exchange["time"], exchange["reply_time"], frame["size"])
        for attempt in list_acknowledged_attempts(record)
        for exchange in attempt.exchanges
        if (frame := exchange["request"]["frame"]) and "version" not in frame
    )
    windows = []
    for index, (start_time, _, _) in enumerate(uploads):
        end_time = start_time + KEYFRAME_WINDOW_SECONDS
        window = uploads[index : bisect.bisect(uploads, (end_time,))]
        windows.append((start_time, sum(size for _, reply_time, size in window if reply_time <= end_time)))
    return windows


def check_keyframe_budget(record: Record) -> Comparisons:
    limit_bytes = KEYFRAME_WINDOW_SECONDS * record.deployment.keyframe_bytes_per_second
    for start_time, byte_count in list_keyframe_windows(record):
        yield byte_count <= limit_bytes, (start_time, byte_count)


@for_each_run
def check_backlog(record: Record) -> Comparisons:
    """A grant's backlog is the tokens acknowledged `PROPAGATION_SECONDS` earlier, minus those in rounds."""
    receipts = sorted(
        (attempt.exchanges[-1]["reply_time"], attempt.token_count)
        for attempt in record.list_saved_attempts()
        if attempt.has_receipt
    )
    acknowledged_totals = [0, *itertools.accumulate(token_count for _, token_count in receipts)]
    rounds = record.list_rounds("shard")
    for attempt in record.index_attempts().values():
        admission = attempt.admission
        receipt_count = bisect.bisect(receipts, (admission["time"] - PROPAGATION_SECONDS, 0))
        round_count = bisect.bisect(rounds, admission["reply_time"], key=lambda row: row["committed_at"])
        backlog = acknowledged_totals[receipt_count] - rounds[round_count - 1]["total_token_count"]
        yield backlog <= 4 * record.deployment.round_token_count, (admission["time"], backlog)
