"""No text leaves a phone, and servers keep only what docs/operating/security.md states."""

import collections

from benchmarks.promises.checks.limits import PROPAGATION_SECONDS
from benchmarks.promises.deployment import ROLES
from benchmarks.promises.record import Comparisons, Record, for_each_run

SERVER_ROLES = ("store", "shard", "aggregator")
REFERENCE_MAGIC_DIGITS = 8
REFERENCE_NONCE_DIGITS = 24
MIN_REFERENCE_COUNT = 10


def check_text_not_sent(record: Record) -> Comparisons:
    for exchange in record.exchanges:
        yield not exchange["has_text"], exchange["id"]
    for session in record.sessions:
        for request in session.get("unparsed_requests", []):
            yield not request["has_text"], request


def check_text_not_stored(record: Record) -> Comparisons:
    yield any(file["has_message"] for file in record.list_files("phones")), "no phone has the message"
    for file in record.list_files(*SERVER_ROLES):
        yield not file["has_message"], file["path"]


def check_phrase_key(record: Record) -> Comparisons:
    """No phone stores the key of its phrase counts, and no shard supplies it in a closed run."""
    for exchange, _ in record.list_replies("phrase_key"):
        yield not exchange["reply"]["is_run_closed"], exchange["id"]
        if result := exchange["session"].get("result"):
            yield not result["has_phrase_key"], exchange["session"]["phone"]


def check_log_secrets(record: Record) -> Comparisons:
    for file in record.list_files(*ROLES):
        if "has_secret" in file:
            yield not (file["has_secret"] or file["has_message"]), file["path"]


@for_each_run
def check_reference_deletion(record: Record) -> Comparisons:
    """No server keeps references of a phone that is revoked, or has finished or withdrawn since its steps."""
    leaves = {}
    for exchange in record.exchanges:
        if "admission" in exchange["request"]:
            leaves.pop(exchange["phone_id"], None)
        elif "is_withdrawn" in exchange["reply"]:
            leaves[exchange["phone_id"]] = exchange
        elif "update" in exchange["reply"] and exchange["request"].get("reason"):
            leaves.setdefault(exchange["phone_id"], exchange)
    for machine in (name for role in SERVER_ROLES for name in record.deployment.list_machines(role)):
        scan = record.disk_scans[machine]
        phone_ids = {
            file.get("phone_id") for file in scan["files"] if file.get("run_id") in (None, record.run_id)
        }
        for fault in record.list_faults("revoke-phone"):
            yield fault["phone_id"] not in phone_ids, (fault["phone_id"], machine)
        for phone_id, leave in leaves.items():
            if leave["reply_time"] + PROPAGATION_SECONDS < scan["time"]:
                yield phone_id not in phone_ids, (phone_id, machine)


def check_reference_encryption(record: Record) -> Comparisons:
    """Nonces are unique, and no byte of a ciphertext's start has one value in most files, as a header would.

    A file that a power loss left empty or zeroed is skipped.
    """
    prefixes = [
        prefix[REFERENCE_MAGIC_DIGITS:]
        for row in record.list_faults("episode")
        for prefix in row["reference_prefixes"]
    ]
    prefixes = sorted({prefix for prefix in prefixes if prefix.strip("0")})
    if len(prefixes) >= MIN_REFERENCE_COUNT:
        yield len({prefix[:REFERENCE_NONCE_DIGITS] for prefix in prefixes}) == len(prefixes), "nonces"
        for offset, values in enumerate(zip(*map(bytes.fromhex, prefixes), strict=True)):
            yield 2 * max(collections.Counter(values).values()) < len(values), offset
