"""What docs/operating/monthly-cycle.md promises: runs come and go under load, and nothing crosses them."""

import collections
import math

from benchmarks.promises.checks.privacy import SERVER_ROLES
from benchmarks.promises.record import STREAMS, Comparisons, Record


def find_command_time(record: Record, run_name: str, command: list[str]) -> float:
    """Return when the first try of a command on that run began."""
    rows = (row for row in record.commands if row["run"] == run_name)
    return min((row["start_time"] for row in rows if row["command"] == command), default=math.inf)


def check_runs_under_load(record: Record) -> Comparisons:
    """Every run trained beside the first one, and had a phone that trained in two runs in one call."""
    runs = record.index_runs()
    yield len(runs) == len(record.deployment.runs), "a planned run is missing"
    receipts = [exchange for exchange, _ in record.list_replies("receipt")]
    first_run_times = [row["time"] for row in receipts if row["run_id"] == record.run_id]
    run_ids = collections.defaultdict(set)
    for exchange in receipts:
        run_ids[id(exchange["session"])].add(exchange["run_id"])
    for plan, run in runs.items():
        times = [row["time"] for row in receipts if row["run_id"] == run.run_id]
        yield bool(times) and any(times[0] <= time <= times[-1] for time in first_run_times), plan.name
        yield any(run.run_id in ids and len(ids) > 1 for ids in run_ids.values()), (plan.name, "no call")
        if plan.end_fraction < 1:
            yield run.list_rounds("shard")[-1]["committed_at"] < first_run_times[-1], (plan.name, "no end")


def check_audiences(record: Record) -> Comparisons:
    for plan, run in record.index_runs().items():
        for exchange in run.exchanges:
            locales = dict(
                zip(exchange["session"]["row_counts"], exchange["session"]["locales"], strict=True)
            )
            for offer in exchange["request"].get("admission", {}).get("offers", []):
                yield {locales.get(count) for count in offer["row_counts"]} == {plan.locale}, offer


def check_identifiers_in_one_run(record: Record) -> Comparisons:
    """No attempt, batch, reference key, group or version belongs to two runs."""
    run_ids = collections.defaultdict(set)
    for attempt in record.index_attempts().values():
        for name in ("attempt_id", "batch_id", "key_digest"):
            run_ids[name, attempt.offer[name]].add(attempt.admission["run_id"])
    for stream in STREAMS:
        for row in record.tables[f"{stream}_updates"]:
            for name in ("attempt_id", "group_id"):
                run_ids[name, row[name]].add(row["run_id"])
        for exchange, version in record.list_versions(stream):
            run_ids["digest", version["digest"]].add(exchange["run_id"])
    for identifier, ids in run_ids.items():
        yield len(ids) == 1, identifier


def check_run_states(record: Record) -> Comparisons:
    """Phones learn of a run's pause or end only after its own command. Until then, every list has the run."""
    listings = record.list_replies("runs")
    for plan, run in record.index_runs().items():
        finish_time = find_command_time(record, plan.name, ["admin", "finish"])
        pause_time = min(find_command_time(record, plan.name, ["admin", "pause"]), finish_time)
        earliest_times = {"open": 0, "run_paused": pause_time, "paused": pause_time}
        earliest_times |= dict.fromkeys(("run_closed", "closed", "unlisted"), finish_time)
        creations = (
            row for row in record.commands if row["run"] == plan.name and row["command"][0] == "init"
        )
        creation_time = max((row["time"] for row in creations), default=0)
        states = [(row, "closed") for row, is_closed in run.list_replies("is_run_closed") if is_closed]
        states += [(row, item["code"]) for row, item in run.list_refusals() if item["code"] in earliest_times]
        states += [
            (row, next((item["state"] for item in items if item["run_id"] == run.run_id), "unlisted"))
            for row, items in listings
            if row["start_time"] > creation_time
        ]
        for exchange, state in states:
            holds = exchange["reply_time"] > earliest_times.get(state, math.inf)
            yield holds, (plan.name, state, exchange["id"], exchange["shard"], exchange["time"])


def check_ended_run_released(record: Record) -> Comparisons:
    """Only a run with a successor is archived, and servers keep none of its references."""
    predecessors = {plan.predecessor for plan in record.deployment.runs}
    run_ids = {file["run_id"] for file in record.list_files(*SERVER_ROLES) if file.get("phone_id")}
    for plan, run in record.index_runs().items():
        is_replaced = plan.name in predecessors
        yield run.tables["runs"][0]["is_archived"] == is_replaced, plan.name
        if is_replaced:
            yield run.run_id not in run_ids, (plan.name, "references")
