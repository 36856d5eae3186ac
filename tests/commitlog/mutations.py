"""Removes one rule from the real code, for the duration of a test."""

import contextlib
import inspect
import textwrap

from splittune.commitlog import copying, follower, leader, quorum, store_set, tail
from splittune.replica.member import Member

Follower, Leader = follower.LogFollower, leader.LogLeader

# A function, then pairs of old and new text.
MUTATIONS = {
    "no fence": (
        quorum.commit_object,
        "_require_highest_epoch(name, _get_highest_epoch(listing))",
        "listing.names[:] = [other for other in listing.names if other <= name]",
    ),
    "no restart rule": (quorum.is_confirmed_quorum, "listing.is_confirmed", "True"),
    "no listing from memory": (
        Member.list_page,
        "tail.names[bisect.bisect_right(tail.names, start_after) :]",
        "self._read_names(prefix, max(start_after, floor))",
    ),
    "fence checked before the write": (
        quorum.commit_object,
        "listing = None if is_new else await member.list_objects(LOG_PREFIX, start_after)",
        "listing = await member.list_objects(LOG_PREFIX, start_after)\n"
        "        await member.put_object(name, sealed)\n"
        "        listing.names[:] = sorted({*listing.names, name})",
    ),
    "claim listed once": (
        quorum.commit_object,
        "start_after) if is_claim else",
        "start_after) if False else",
    ),
    "claim on an unconfirmed majority": (
        quorum.commit_object,
        "is_all(holders) if is_claim",
        "is_all(holders) if False",
    ),
    "boots not compared": (quorum.repeat_listings, "listings[member].boot_id != listing.boot_id", "False"),
    "all stores listed once": (
        quorum.commit_object,
        "view = await repeat_listings(stores, listings, start_after)",
        "view = QuorumView(listings, True)",
    ),
    "early confirmation": (
        Leader._attempt_commit,
        "self._confirmable_boot_ids = seen_boot_ids",
        "self._confirmable_boot_ids = dict(self._unconfirmed_boot_ids)",
    ),
    "confirmation without the entry": (Leader._attempt_commit, " and encoded.name in listing.names", ""),
    "longest log wins": (
        tail.find_tail,
        "reversed(view.list_names())",
        "sorted(view.list_names(), key=lambda name: name.split('-')[2], reverse=True)",
    ),
    "unreadable tail skipped": (
        tail.find_tail,
        "except ObjectLostError:",
        "except ObjectLostError.__base__:\n            continue",
    ),
    "abandoned tail never skipped": (tail._is_abandoned, "stores.is_majority(holders)", "True"),
    "majority's tail skipped": (tail._is_abandoned, "stores.is_majority(holders)", "False"),
    "tail skipped without the claim on all stores": (tail._is_abandoned, "if claim_name and", "if False and"),
    "no listing after the reads": (
        tail._is_abandoned,
        "describe_copies(listings) == describe_copies(view.listings)",
        "True",
    ),
    "tail not copied": (Follower.claim, "await self.stores.write_object(tail.name, tail.content)", "pass"),
    "uncommitted tail applied": (
        Follower._follow_log,
        "quorum.is_committed(self.stores, view, tail.name)",
        "True",
    ),
    "successor of another epoch proves a commit": (
        follower._infer_committed_index,
        "first_index < index",
        "True",
    ),
    "read without a leadership check": (Leader._commit_batch, "await self._commit_entry(self._head)", "pass"),
    "checksum ignored": (store_set.Member.get_content, " and is_intact(self._prefix + name, sealed)", ""),
    "snapshot includes later records": (Leader.write_snapshot, "self._batches.append(_Batch())", "pass"),
    "stale blob accepted": (Leader.check_blob, "index < self._submitted_blob_floor_index", "False"),
    "no blob floor": (
        Leader.collect_garbage,
        "if any(",
        "if False and any(",
        "parse_blob_index(name) < self._head.entry.blob_floor_index",
        "True",
    ),
    "blob floor not inherited": (
        leader.create_successor,
        "blob_changes={},",
        "blob_changes={}, **({} if epoch == parent.entry.epoch else {'blob_floor_index': 0}),",
    ),
    "uncommitted removal deletes a blob": (
        Leader.collect_garbage,
        "self.chain.live_blobs",
        "self._submitted_live_blobs",
    ),
    "backup omits deleted blobs": (copying._copy_live_blobs, "if not errors:", "if True:"),
}


@contextlib.contextmanager
def apply_mutation(name):
    function, *texts = MUTATIONS[name]
    source = textwrap.dedent(inspect.getsource(function))
    for old_text, new_text in zip(texts[::2], texts[1::2], strict=True):
        assert old_text in source, f"the mutation {name!r} no longer matches the source"
        source = source.replace(old_text, new_text)
    namespace = dict(function.__globals__)
    exec(source, namespace)
    original_code, function.__code__ = function.__code__, namespace[function.__name__].__code__
    try:
        yield
    finally:
        function.__code__ = original_code
