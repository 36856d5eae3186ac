"""Ordered, exactly-once aggregation, in both streams."""

import collections
import hashlib
import itertools
import math
from collections.abc import Iterator

import numpy as np

from benchmarks.promises.deployment import EPOCH_COUNT
from benchmarks.promises.json_lines import Row
from benchmarks.promises.record import STREAMS, Comparisons, Record, for_each_run

GROUP_ID_DIGITS = 32
SKETCH_TOLERANCE = 1e-5
MIN_WEIGHT = 1e-4
"""An update with a lower weight has no effect on the adapters, and counts as lost."""
MIN_MEAN_WEIGHT = 0.5
"""Of a stream's tokens. No phone of the fleet is harmful."""


def list_group_ids(row: Row) -> list[str]:
    digits = row["group_ids"]
    return [digits[start : start + GROUP_ID_DIGITS] for start in range(0, len(digits), GROUP_ID_DIGITS)]


def iterate_rounds(record: Record) -> Iterator[tuple[Row, list[Row]]]:
    """Yield each round of each stream, with the updates that it claims."""
    for stream in STREAMS:
        groups = collections.defaultdict(list)
        for update in record.tables[f"{stream}_updates"]:
            groups[update["group_id"]].append(update)
        for row in record.list_rounds(stream)[1:]:
            yield row, [update for group_id in list_group_ids(row) for update in groups[group_id]]


def decode_vector(digits: str) -> np.ndarray:
    return np.frombuffer(bytes.fromhex(digits), "<f4").astype(np.float64)


@for_each_run
def check_steps_sent(record: Record) -> Comparisons:
    """Each saved step is an attempt that its phone offered and uploaded."""
    attempts = record.index_attempts()
    for update in record.tables["shard_updates"]:
        attempt = attempts.get(update["attempt_id"])
        if attempt is None or not attempt.exchanges:
            yield False, update["attempt_id"]
            continue
        expected = {name: attempt.offer[name] for name in ("step_index", "epoch_index", "batch_id")}
        expected |= {"phone_id": attempt.phone_id, "token_count": attempt.token_count}
        expected["sample_count"] = len(attempt.offer["row_counts"])
        if version := attempt.exchanges[-1]["reply"].get("shard_version"):
            expected["version_number"] = version["number"]
        yield expected.items() <= update.items(), expected


@for_each_run
def check_phone_updates_sent(record: Record) -> Comparisons:
    """Each saved phone update was sent, and covers exactly its steps, which no other update covers."""
    sent = {
        (exchange["phone_id"], update["update_id"]): update
        for exchange in record.exchanges
        if (update := exchange["request"].get("update"))
    }
    covered_steps = collections.defaultdict(list)
    for step in record.tables["shard_updates"]:
        if step["phone_update_index"] is not None:
            covered_steps[step["phone_id"], step["phone_update_index"]].append(step)
    updates = record.index_updates("phone")
    yield covered_steps.keys() == updates.keys(), "a step names no saved phone update"
    for key, update in updates.items():
        request = sent.get((update["phone_id"], update["attempt_id"]), {})
        steps = covered_steps[key]
        holds = request.get("step_indexes") == sorted(step["step_index"] for step in steps)
        token_count = sum(step["token_count"] for step in steps)
        yield holds and request["token_count"] == update["token_count"] == token_count, key


@for_each_run
def check_single_visit(record: Record) -> Comparisons:
    visits = collections.Counter(
        (row["phone_id"], row["batch_id"], row["epoch_index"]) for row in record.tables["shard_updates"]
    )
    for visit, count in visits.items():
        yield count == 1 and visit[2] < EPOCH_COUNT, visit


@for_each_run
def check_single_round(record: Record) -> Comparisons:
    for stream in STREAMS:
        claims = collections.Counter(itertools.chain(*map(list_group_ids, record.list_rounds(stream))))
        updates = record.tables[f"{stream}_updates"]
        yield set(claims) == {update["group_id"] for update in updates}, f"group IDs of {stream}"
        for update in updates:
            yield claims[update["group_id"]] == 1, (stream, update["attempt_id"])


@for_each_run
def check_round_counts(record: Record) -> Comparisons:
    totals = {stream: collections.Counter[str]() for stream in STREAMS}
    for row, updates in iterate_rounds(record):
        counts = {name: sum(update[name] for update in updates) for name in ("sample_count", "token_count")}
        counts["update_count"] = len(updates)
        total = totals[row["stream"]]
        total.update(counts)
        holds = all((row[name], row[f"total_{name}"]) == (counts[name], total[name]) for name in counts)
        weighted_token_count = sum(update["weight"] * update["token_count"] for update in updates)
        holds &= math.isclose(row["weighted_token_count"], weighted_token_count)
        holds &= all(
            MIN_WEIGHT <= update["weight"] <= 1 and update["version_number"] < row["number"]
            for update in updates
        )
        total["weighted_token_count"] += round(weighted_token_count)
        yield holds, (row["stream"], row["number"])
    for stream, total in totals.items():
        if total:
            yield (
                total["weighted_token_count"] >= MIN_MEAN_WEIGHT * total["token_count"],
                (stream, dict(total)),
            )


@for_each_run
def check_round_sketches(record: Record) -> Comparisons:
    for row, updates in iterate_rounds(record):
        sketches = [decode_vector(update["sketch"]) for update in updates]
        distance = np.linalg.norm(sum(sketches) - decode_vector(row["sketch"]))
        tolerance = SKETCH_TOLERANCE * sum(map(np.linalg.norm, sketches))
        yield bool(distance <= tolerance), (row["stream"], row["number"])


def _compare_versions(record: Record, stream: str) -> Comparisons:
    """A version is no older than any that the phone had received when it began to send the step's offer."""
    attempts = record.index_attempts()
    received = collections.defaultdict(list)
    for exchange, version in record.list_versions(stream):
        received[exchange["phone_id"]].append((exchange["reply_time"], version["number"]))
    for exchange, version in record.list_versions(stream):
        admission = attempts[exchange["attempt_id"]].admission if stream == "shard" else exchange
        earlier = [
            number for time, number in received[exchange["phone_id"]] if time < admission["start_time"]
        ]
        yield version["number"] >= max(earlier, default=0), (exchange["id"], version["number"], earlier[-8:])


@for_each_run
def check_shard_version_order(record: Record) -> Comparisons:
    return _compare_versions(record, "shard")


@for_each_run
def check_phone_version_order(record: Record) -> Comparisons:
    return _compare_versions(record, "phone")


@for_each_run
def check_served_version_order(record: Record) -> Comparisons:
    """A shard's versions never decrease, also across restarts. It reports 0 until it has read the store."""
    for (shard, samples), name in itertools.product(record.metrics.items(), ("version", "phone_version")):
        for previous, sample in itertools.pairwise(sample for sample in samples if sample[name]):
            yield sample[name] >= previous[name], (shard, name, sample["time"])


@for_each_run
def check_version_digests(record: Record) -> Comparisons:
    for stream in STREAMS:
        digests = {row["number"]: row["digest"] for row in record.list_rounds(stream)}
        for _, version in record.list_versions(stream):
            yield digests.get(version["number"]) == version["digest"], (stream, version)


@for_each_run
def check_hash_chain(record: Record) -> Comparisons:
    heads = {row["stream"]: row for row in record.tables["stream_heads"]}
    for stream in STREAMS:
        parent_digest = record.manifest["run_id"]
        rounds = record.list_rounds(stream)
        for number, row in enumerate(rounds):
            content = b"splittune version 1" + bytes.fromhex(row["content_digest"] + parent_digest)
            yield (
                (row["number"], row["digest"]) == (number, hashlib.sha256(content).hexdigest()),
                (stream, number),
            )
            parent_digest = row["digest"]
        yield heads[stream]["version_digest"] == parent_digest, f"head of {stream}"
        for version in (row for row in record.tables["versions"] if row["stream"] == stream):
            digest = hashlib.sha256(bytes.fromhex(version["weights"] + version["canonical"])).hexdigest()
            is_finite = bool(np.isfinite(decode_vector(version["weights"])).all())
            yield (
                is_finite and digest == rounds[version["number"]]["content_digest"],
                (stream, version["number"]),
            )
