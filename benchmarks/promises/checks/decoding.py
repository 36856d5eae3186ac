"""No silent decoding, and bounded error."""

import hashlib

from benchmarks.promises.deployment import MAX_REFERENCE_AGE
from benchmarks.promises.record import Comparisons, Record, for_each_run

AUDIT_TOLERANCE = 0.0012


def compute_reference_digest(*parts: bytes) -> str:
    return hashlib.sha256(b"".join(len(part).to_bytes(4, "little") + part for part in parts)).hexdigest()[:32]


@for_each_run
def check_granted_references(record: Record) -> Comparisons:
    """A grant names the offered reference, or the batch's empty one."""
    manifest = record.manifest
    # The record that the tests store is from before dictionaries, which changed the tag.
    tag_version = 4 if "predicts_rows" in manifest["settings"]["codec"]["calibrated"] else 3
    tag = b"splittune reference v%d" % tag_version
    for attempt in record.index_attempts().values():
        offer = attempt.offer
        identifiers = (manifest["run_id"], manifest["profile_digest"], attempt.phone_id, offer["batch_id"])
        root_digest = compute_reference_digest(tag, *map(bytes.fromhex, identifiers))
        allowed = [(0, root_digest), (offer.get("reference_version"), offer.get("reference_digest"))]
        yield (attempt.grant["version"], attempt.grant["digest"]) in allowed, offer


def check_frame_references(record: Record) -> Comparisons:
    """A residual frame, in either direction, names the granted reference.

    Only the keyframes of a first visit name a dictionary: the same one, of pages that the phone offered.
    """
    for attempt in record.index_attempts().values():
        frames = [
            exchange[side].get("frame") for exchange in attempt.exchanges for side in ("request", "reply")
        ]
        expected = {"version": attempt.grant["version"], "digest": attempt.grant["digest"][:16]}
        for frame in filter(None, frames):
            is_matching = "version" not in frame or expected.items() <= frame.items()
            yield frame["is_intact"] and is_matching, (attempt.offer["attempt_id"], frame)
        if digests := {frame.get("dictionary_digest") for frame in frames if frame} - {None}:
            is_offered = "dictionary" in attempt.offer and not attempt.grant.get("page_mask", 0) & ~sum(
                1 << slot for slot in attempt.offer["dictionary"]["page_slots"]
            )
            yield is_offered and len(digests) == 1 and not attempt.grant["version"], attempt.offer


@for_each_run
def check_reference_origins(record: Record) -> Comparisons:
    """A shard built the reference in a saved step of the same samples, under the same key."""
    built_references = set()
    for attempt in record.list_saved_attempts():
        offer = attempt.offer
        location = (offer["batch_id"], offer["key_digest"], *offer["row_counts"])
        if version := attempt.grant["version"]:
            yield (location, version) in built_references, offer
        built_references.add((location, version + 1))


def check_reference_limits(record: Record) -> Comparisons:
    for attempt in record.index_attempts().values():
        yield attempt.grant["version"] < MAX_REFERENCE_AGE, attempt.offer
    for sample in record.list_samples():
        yield sample["reference_used_bytes"] <= sample["reference_budget_bytes"], sample["time"]


def check_step_errors(record: Record) -> Comparisons:
    bound = record.manifest["settings"]["codec"]["error_bound"]
    for session, result in record.list_results("activation_error"):
        yield result["activation_error"] <= bound, (session["phone"], result["activation_error"])


def check_audits(record: Record) -> Comparisons:
    bound = record.manifest["settings"]["codec"]["error_bound"] + AUDIT_TOLERANCE
    for sample in record.list_samples():
        if sample["audits_total"]:
            yield sample["audit_max_error"] <= bound and not sample["audit_violations_total"], sample["time"]
