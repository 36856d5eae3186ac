"""Saved means acknowledged."""

import bisect
import collections
import itertools

from benchmarks.promises.deployment import ROLES, Fault, get_role
from benchmarks.promises.record import STREAMS, Comparisons, Record, digest_tables, for_each_run

LOAD_WINDOW_SECONDS = 10.0
MAX_OUTAGE_SECONDS = 30.0
MIN_FAILOVER_FAULT_SECONDS = 14.0
FAILOVER_WINDOW_SECONDS = 4.0


def list_receipt_times(record: Record) -> list[float]:
    return sorted(exchange["reply_time"] for exchange, _ in record.list_replies("receipt"))


@for_each_run
def check_run_sealed(record: Record) -> Comparisons:
    (run,) = record.tables["runs"]
    yield run["state"] == "sealed" and not run["halt_reason"], (run["state"], run["halt_reason"])
    yield not record.tables["unclaimed_groups"], "unclaimed_groups"


def check_faults_under_load(record: Record) -> Comparisons:
    """Steps were acknowledged shortly before each episode and after the last, with no long outage."""
    times = list_receipt_times(record)
    for index in range(len(record.deployment.episodes)):
        start_time = record.get_episode_time(index)
        yield bisect.bisect(times, start_time - LOAD_WINDOW_SECONDS) < bisect.bisect(times, start_time), index
    yield times[-1] > max(fault.get("end_time", 0) for fault in record.faults), "no receipt after the faults"
    outage_seconds, start_time = max((later - time, time) for time, later in itertools.pairwise(times))
    yield outage_seconds <= MAX_OUTAGE_SECONDS, (start_time, outage_seconds)


def list_single_faults(record: Record) -> list[tuple[int, Fault]]:
    """Return the index and the fault of each episode that is one long fault of one server."""
    return [
        (index, fault)
        for index, (fault, *other_faults) in enumerate(record.deployment.episodes)
        if fault.end_seconds - fault.start_seconds >= MIN_FAILOVER_FAULT_SECONDS
        and not other_faults
        and len(fault.targets) == 1
        and fault.targets[0] not in ROLES
        and get_role(fault.targets[0]) != "phones"
    ]


def check_failover(record: Record) -> Comparisons:
    """Steps are acknowledged near the end of a long fault of one server. A failed primary is replaced."""
    times = list_receipt_times(record)
    primaries = collections.defaultdict(set)
    for row in record.list_faults("episode"):
        if "primary" in row["aliases"]:
            primaries[row["episode_index"]].add(row["machine"])
    for index, fault in list_single_faults(record):
        end_time = record.get_episode_time(index) + fault.end_seconds
        yield (
            bisect.bisect(times, end_time - FAILOVER_WINDOW_SECONDS) < bisect.bisect(times, end_time),
            (index, fault),
        )
        if fault.targets == ("primary",):
            yield len(primaries[index] - primaries[index + 1]) == 1, (index, primaries[index])


def check_rerouting(record: Record) -> Comparisons:
    """Before a long fault of one shard ends, another has answered each session that lost a request to it.

    A shard that acknowledged steps until the fault does not answer `store_unavailable` during it.
    """
    for index, fault in list_single_faults(record):
        (shard,) = fault.targets
        if get_role(shard) != "shard":
            continue
        start_time = record.get_episode_time(index)
        end_time = start_time + fault.end_seconds
        serving_shards = set()
        is_rerouted: dict[str, bool] = {}
        for exchange in record.exchanges:
            if not start_time - FAILOVER_WINDOW_SECONDS < exchange["time"] < end_time:
                continue
            session, reply = exchange["session"], exchange["reply"]
            parts = (reply, reply.get("admission", {}), reply.get("update", {}))
            is_refused = any(part.get("refusal", {}).get("code") == "store_unavailable" for part in parts)
            is_answered = exchange.get("reply_time", end_time) < end_time and not is_refused
            if exchange["time"] < start_time:
                if "receipt" in reply:
                    serving_shards.add(exchange["shard"])
            elif exchange["shard"] == shard:
                is_early = exchange["time"] < start_time + FAILOVER_WINDOW_SECONDS
                if is_early and not is_answered and session.get("result", {}).get("time", 0) > end_time:
                    is_rerouted.setdefault(session["phone"], False)
            else:
                if exchange["shard"] in serving_shards:
                    yield not is_refused, (index, exchange["shard"], exchange["time"] - start_time)
                if is_answered and session["phone"] in is_rerouted:
                    is_rerouted[session["phone"]] = True
        for phone, holds in is_rerouted.items():
            yield holds, (index, phone)


def check_members_equal(record: Record) -> Comparisons:
    """Every member has the whole ledger, also one that returned with an old or empty disk."""
    yield len(record.member_digests) == len(record.deployment.list_machines("store")), "a member was not read"
    for name, digest in digest_tables(record.tables).items():
        yield all(digests[name] == digest for digests in record.member_digests), name


def _compare_receipts(record: Record, stream: str, *path: str) -> Comparisons:
    updates = record.index_updates(stream)
    for exchange, receipt in record.list_replies(*path):
        update = updates.get((exchange["phone_id"], receipt["step_index"]), {})
        yield update.get("attempt_id") == receipt["attempt_id"], (exchange["phone_id"], receipt)


@for_each_run
def check_step_receipts_saved(record: Record) -> Comparisons:
    yield from _compare_receipts(record, "shard", "receipt")
    updates = record.index_updates("shard")
    for attempt in record.index_attempts().values():
        if attempt.has_receipt:
            update = updates.get((attempt.phone_id, attempt.offer["step_index"]), {})
            yield (
                all(update.get(name) == attempt.offer[name] for name in ("batch_id", "epoch_index")),
                attempt.offer,
            )


@for_each_run
def check_phone_receipts_saved(record: Record) -> Comparisons:
    return _compare_receipts(record, "phone", "update", "receipt")


@for_each_run
def check_resumption(record: Record) -> Comparisons:
    """`join` lists only saved steps, and every step that was acknowledged before it."""
    updates = record.index_updates("shard")
    receipts = collections.defaultdict(list)
    for exchange, receipt in record.list_replies("receipt"):
        receipts[exchange["phone_id"]].append((exchange["reply_time"], receipt["step_index"]))
    for join in record.exchanges:
        if join["name"] != "join" or "reply_time" not in join or "refusal" in join["reply"]:
            continue
        steps = [step | step["receipt"] for step in join["reply"].get("saved_steps", [])]
        for step in steps:
            update = updates.get((join["phone_id"], step["step_index"]), {})
            yield (
                all(update.get(name) == step[name] for name in ("attempt_id", "batch_id", "epoch_index")),
                step,
            )
        first_index = join["request"].get("first_step_index", 0)
        expected = {
            index
            for time, index in receipts[join["phone_id"]]
            if time < join["start_time"] and index >= first_index
        }
        yield expected <= {step["step_index"] for step in steps}, (join["phone_id"], join["time"])


@for_each_run
def check_rollback_halt(record: Record) -> Comparisons:
    """A store whose disks are all old halts the run, tells phones so, and acknowledges nothing.

    The old disks may lack the run, or have it archived.
    """
    if not record.restored_tables["runs"] or record.restored_tables["runs"][0].get("is_archived"):
        yield all("receipt" not in exchange["reply"] for exchange in record.restored_exchanges), record.run_id
        return
    (run,) = record.restored_tables["runs"]
    yield run["state"] == "halted" and bool(run["halt_reason"]), run["state"]
    if record.run_id == record.manifest.get("deployment_id", record.run_id):
        # Only the first run is certain to have phones that return, and to outlast the last snapshot.
        yield (
            len(record.restored_tables["rounds"]) < len(record.tables["rounds"]),
            "the old disks lack no round",
        )
        codes = {exchange["reply"].get("refusal", {}).get("code") for exchange in record.restored_exchanges}
        yield "ledger_rollback" in codes, codes
    for stream in STREAMS:
        last_number = max(
            row["number"] for row in record.restored_tables["rounds"] if row["stream"] == stream
        )
        witnesses = {
            exchange["phone_id"]
            for exchange, version in record.list_versions(stream)
            if version["number"] > last_number
        }
        for exchange in record.restored_exchanges:
            if exchange["phone_id"] in witnesses:
                yield "receipt" not in exchange["reply"], exchange["phone_id"]
