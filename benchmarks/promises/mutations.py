"""One small corruption of a record for each check, to show that the check can fail."""

from collections.abc import Callable

import msgspec

from benchmarks.promises.checks.durability import list_single_faults
from benchmarks.promises.checks.limits import HINTED_CODES, KEYFRAME_WINDOW_SECONDS
from benchmarks.promises.deployment import EPOCH_COUNT, MAX_REFERENCE_AGE, get_role
from benchmarks.promises.json_lines import Row
from benchmarks.promises.record import Attempt, Record


def find_residual_attempt(record: Record) -> Attempt:
    return next(attempt for attempt in record.list_saved_attempts() if attempt.grant["version"])


def find_finished_attempt(record: Record) -> Attempt:
    """Return an acknowledged attempt of a phone's first session, which ran until the phone had finished."""
    return next(
        attempt
        for attempt in record.list_saved_attempts()
        for session in [attempt.admission["session"]]
        if attempt.has_receipt
        and (session["kind"], session["session_index"]) == ("whole", 0)
        and session.get("result", {}).get("is_finished")
    )


def find_update(record: Record, stream: str, attempt_id: str) -> Row:
    return next(row for row in record.tables[f"{stream}_updates"] if row["attempt_id"] == attempt_id)


def find_largest_sample(record: Record, name: str) -> Row:
    return max(record.list_samples(), key=lambda sample: (sample[name], sample["time"]))


def find_result(record: Record, key: str) -> Row:
    return record.list_results(key)[0][1]


def delete_acknowledged_update(record: Record, stream: str, *path: str) -> None:
    _, receipt = record.list_replies(*path)[-1]
    record.tables[f"{stream}_updates"].remove(find_update(record, stream, receipt["attempt_id"]))


def omit_saved_steps(record: Record) -> None:
    exchange, _ = record.list_replies("receipt")[0]
    changes = {"name": "join", "start_time": exchange["reply_time"] + 1, "request": {}, "reply": {}}
    record.exchanges.append(exchange | changes)


def claim_group_twice(record: Record) -> None:
    rounds = record.list_rounds("phone")
    rounds[-1]["group_ids"] += rounds[1]["group_ids"][:32]


def zero_update_sketch(record: Record) -> None:
    update = record.tables["shard_updates"][-1]
    update["sketch"] = "0" * len(update["sketch"])


def reverse_versions(record: Record, stream: str) -> None:
    for _, version in record.list_versions(stream):
        version["number"] = -version["number"]


def exceed_error_bound(record: Record, row: Row, name: str) -> None:
    row[name] = 1.01 * record.manifest["settings"]["codec"]["error_bound"]


def delete_hint(record: Record) -> None:
    next(refusal for _, refusal in record.list_refusals() if refusal["code"] in HINTED_CODES)[
        "hint_milliseconds"
    ] = 0


def admit_all_steps_at_once(record: Record) -> None:
    for attempt in record.list_saved_attempts():
        attempt.admission["reply_time"] = 0.0


def enlarge_keyframe(record: Record) -> None:
    attempt = next(attempt for attempt in record.list_saved_attempts() if attempt.has_receipt)
    size = KEYFRAME_WINDOW_SECONDS * record.deployment.keyframe_bytes_per_second + 1
    attempt.exchanges[0]["request"]["frame"] = {"size": size}


def delay_rounds(record: Record) -> None:
    for row in record.list_rounds("shard")[1:]:
        row["committed_at"] += 60


def offer_deleted_message(record: Record) -> None:
    attempt = find_finished_attempt(record)
    attempt.admission["session"]["row_counts"].remove(attempt.offer["row_counts"][0])


def repeat_message(record: Record) -> None:
    find_finished_attempt(record).offer["row_counts"] *= 2


def drop_phone_gradient(record: Record) -> None:
    find_update(record, "shard", find_finished_attempt(record).offer["attempt_id"])["phone_update_index"] = (
        None
    )


def lower_byte_limit(record: Record) -> None:
    session = find_finished_attempt(record).admission["session"]
    session["max_bytes"] = session["result"]["uplink_bytes"] + session["result"]["downlink_bytes"] - 1


def stop_sessions_early(record: Record) -> None:
    for session, result in record.list_results("time"):
        session["stop"] = {"time": result["time"] - 1.1}


def shift_fault_to_start(record: Record, kind: str) -> None:
    record.list_faults(kind)[0].update(start_time=0.0, effect_time=0.0)


def keep_revoked_reference(record: Record) -> None:
    record.disk_scans["store0"]["files"].append(
        {"phone_id": record.list_faults("revoke-phone")[0]["phone_id"]}
    )


def add_plaintext_header(record: Record) -> None:
    for row in record.list_faults("episode"):
        row["reference_prefixes"] = [prefix[:32] + "93" + prefix[34:] for prefix in row["reference_prefixes"]]


def update_results(record: Record, **values: object) -> None:
    for _, result in record.list_results("time"):
        result.update(values)


def delete_withdrawal_confirmations(record: Record) -> None:
    for exchange, _ in record.list_replies("is_withdrawn"):
        exchange["reply"] = {}


def log_secret(record: Record) -> None:
    next(file for file in record.list_files("shard") if "has_secret" in file)["has_secret"] = True


def delay_schedule(record: Record) -> None:
    record.deployment = msgspec.structs.replace(record.deployment, warm_up_seconds=3600)


def fail_all_shards(record: Record) -> None:
    """Begin with the first fault of a single shard."""
    index = next(
        index for index, fault in list_single_faults(record) if get_role(fault.targets[0]) == "shard"
    )
    start_time = record.get_episode_time(index)
    for exchange in record.exchanges:
        if exchange["time"] > start_time:
            exchange["reply"] = {"refusal": {"code": "store_unavailable"}}


def list_app_attempts(record: Record) -> list[Attempt]:
    return [attempt for attempt in record.list_saved_attempts() if attempt.admission["session"]["is_app"]]


def move_attempt_to_other_run(record: Record) -> None:
    """Its batch has an earlier visit."""
    admission = next(attempt for attempt in list_app_attempts(record) if attempt.grant["version"]).admission
    other_runs = (run for run in record.index_runs().values() if run.run_id != admission["run_id"])
    admission["run_id"] = next(other_runs).run_id


def omit_listed_run(record: Record) -> None:
    record.list_replies("runs")[0][1].pop(0)


def delete_last_epoch(record: Record) -> None:
    for attempt in list_app_attempts(record):
        attempt.offer["epoch_index"] = min(attempt.offer["epoch_index"], EPOCH_COUNT - 2)


def keep_text_of_ended_runs(record: Record) -> None:
    for session, result in record.list_results("runs"):
        result["stored_row_counts"] = session["row_counts"]


def keep_references_of_all_runs(record: Record) -> None:
    record.disk_scans["store0"]["files"] += [
        {"phone_id": "00", "run_id": run.run_id} for run in record.index_runs().values()
    ]


def lower_app_byte_limits(record: Record) -> None:
    for session, _ in record.list_results("runs"):
        session["max_bytes"] = 1000


def delete_most_receipts(record: Record) -> None:
    """Keep those of one second in seven."""
    for exchange, _ in record.list_replies("receipt"):
        if exchange["reply_time"] % 7 > 1:
            del exchange["reply"]["receipt"]


def swap_adapters(record: Record) -> None:
    first, second = (record.adapters[plan.name] for plan in record.deployment.runs[:2])
    for name in ("perplexities", "last_version_digest"):
        first[name], second[name] = second[name], first[name]


def improve_control(record: Record) -> None:
    for name, row in record.control_adapters.items():
        row["perplexities"] = {
            key: value / 1.03 for key, value in record.adapters[name]["perplexities"].items()
        }


MUTATIONS: dict[str, Callable[[Record], object]] = {
    "run_sealed": lambda record: record.tables["runs"][0].update(state="halted"),
    "faults_under_load": delay_schedule,
    "failover": delay_schedule,
    "rerouting": fail_all_shards,
    "members_equal": lambda record: record.tables["phone_updates"].pop(),
    "step_receipts_saved": lambda record: delete_acknowledged_update(record, "shard", "receipt"),
    "phone_receipts_saved": lambda record: delete_acknowledged_update(record, "phone", "update", "receipt"),
    "resumption": omit_saved_steps,
    "rollback_halt": lambda record: record.restored_tables["runs"][0].update(state="open"),
    "steps_sent": lambda record: record.tables["shard_updates"][-1].update(token_count=1),
    "phone_updates_sent": drop_phone_gradient,
    "single_visit": lambda record: record.tables["shard_updates"].append(record.tables["shard_updates"][0]),
    "single_round": claim_group_twice,
    "round_counts": lambda record: record.tables["phone_updates"][-1].update(weight=0.123),
    "round_sketches": zero_update_sketch,
    "shard_version_order": lambda record: reverse_versions(record, "shard"),
    "phone_version_order": lambda record: reverse_versions(record, "phone"),
    "served_version_order": lambda record: find_largest_sample(record, "version").update(version=1),
    "version_digests": lambda record: record.list_versions("phone")[-1][1].update(digest="00"),
    "hash_chain": lambda record: record.tables["versions"][-1].update(canonical="00"),
    "granted_references": lambda record: find_residual_attempt(record).grant.update(digest="00"),
    "frame_references": lambda record: (
        find_residual_attempt(record).exchanges[0]["request"]["frame"].update(version=9)
    ),
    "reference_origins": lambda record: find_residual_attempt(record).offer.update(key_digest="another key"),
    "reference_limits": lambda record: find_residual_attempt(record).grant.update(version=MAX_REFERENCE_AGE),
    "step_errors": lambda record: exceed_error_bound(
        record, find_result(record, "activation_error"), "activation_error"
    ),
    "audits": lambda record: exceed_error_bound(
        record, find_largest_sample(record, "audits_total"), "audit_max_error"
    ),
    "refusals": delete_hint,
    "shard_limits": lambda record: record.list_samples()[-1].update(waiting_steps=257),
    "fleet_in_flight": admit_all_steps_at_once,
    "keyframe_budget": enlarge_keyframe,
    "backlog": delay_rounds,
    "only_current_text_offered": offer_deleted_message,
    "deleted_text_erased": lambda record: find_result(record, "is_finished").update(undeleted_count=1),
    "closed_run_erased": lambda record: update_results(record, reference_count=1),
    "withdrawal": delete_withdrawal_confirmations,
    "history_batches": lambda record: find_result(record, "is_finished").update(history_token_count=0),
    "message_saved_once": repeat_message,
    "finished_phones": lambda record: find_finished_attempt(record).offer["row_counts"].pop(),
    "gradients_delivered": drop_phone_gradient,
    "byte_limit": lower_byte_limit,
    "stop_time": stop_sessions_early,
    "session_errors": lambda record: record.list_files("shard")[0].update(has_traceback=True),
    "pause": lambda record: shift_fault_to_start(record, "pause-run"),
    "revocation": lambda record: shift_fault_to_start(record, "revoke-phone"),
    "drain": lambda record: shift_fault_to_start(record, "drain-shard"),
    "text_not_sent": lambda record: record.exchanges[0].update(has_text=True),
    "text_not_stored": lambda record: record.list_files("store")[0].update(has_message=True),
    "phrase_key": lambda record: update_results(record, has_phrase_key=True),
    "log_secrets": log_secret,
    "reference_deletion": keep_revoked_reference,
    "reference_encryption": add_plaintext_header,
}
EXTENDED_MUTATIONS: dict[str, Callable[[Record], object]] = {
    "runs_under_load": lambda record: record.tables["runs"].pop(),
    "audiences": move_attempt_to_other_run,
    "identifiers_in_one_run": move_attempt_to_other_run,
    "run_states": omit_listed_run,
    "ended_run_released": keep_references_of_all_runs,
    "message_in_one_run": move_attempt_to_other_run,
    "finished_apps": delete_last_epoch,
    "app_text_erased": keep_text_of_ended_runs,
    "app_byte_limit": lower_app_byte_limits,
    "app_stop_time": stop_sessions_early,
    "exported_weights": swap_adapters,
    "exported_perplexity": swap_adapters,
    "control_perplexity": improve_control,
    "leader_outage": delete_most_receipts,
    "verify_agrees": lambda record: record.commands.append(
        {"command": ["verify"], "run": "run", "exit_code": 1, "output": ""}
    ),
}
