"""Removes one rule from the real code, for the duration of a test."""

import contextlib
import inspect
import textwrap
from unittest import mock

from splittune.commitlog import (
    chain,
    copying,
    follower,
    foreign_epochs,
    garbage,
    leader,
    quorum,
    restart,
    scrubber,
    snapshots,
    store_set,
    tail,
)
from splittune.replica.member import Member, _LogTail

Follower, Leader, Collector = follower.LogFollower, leader.LogLeader, garbage.GarbageCollector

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
        Collector._collect_blobs,
        "if any(",
        "if False and any(",
        "parse_blob_index(name) < leader.blob_floor_index",
        "True",
    ),
    "blob floor not inherited": (
        leader.create_successor,
        "blob_changes={},",
        "blob_changes={}, **({} if epoch == parent.entry.epoch else {'blob_floor_index': 0}),",
    ),
    "uncommitted removal deletes a blob": (
        Collector._collect_blobs,
        "self._chain.live_blobs",
        "leader._submitted_live_blobs",
    ),
    "lost entry not written again": (
        scrubber.Scrubber._check_object,
        "await self._stores.write_object(name, content)",
        "pass",
    ),
    "lost snapshot not replaced": (
        scrubber.Scrubber._check_snapshot,
        "self._leader.request_snapshot()",
        "pass",
    ),
    "blobs and packs not read back": (scrubber.Scrubber._check_blobs, "sorted(self._chain.live_blobs)", "[]"),
    "loss never cleared": (
        scrubber.Scrubber._check_object,
        "(content is None) != (",
        "content is None and not (",
    ),
    "unpacked entry deleted": (Collector._collect_entries, "(packed_count - 1)", "(packed_count + 1)"),
    "highest entry unlisted by its deletion": (_LogTail.remove_names, " or name == highest_name", ""),
    "backup omits deleted blobs": (copying._visit_live_blobs, "if not errors:", "if True:"),
    "foreign tail followed": (foreign_epochs.remove_foreign_tail, "view = view.remove_epoch(epoch)", "pass"),
    "empty store scrubbed": (foreign_epochs.require_own_epoch, "is_foreign is None", "False"),
    "foreign snapshot restored": (snapshots.find_newest_manifest, "if not await", "if True or await"),
    "foreign pack read": (chain._read_first_entries, "is_newer and not await", "is_newer or False and await"),
    "leader continues in a replaced store": (Leader._require_same_store, "await require_own_epoch", ""),
    "claimant leads a replaced store": (Follower.claim, "await require_own_epoch", ""),
    "scrubber writes to a replaced store": (scrubber.Scrubber._check_object, "await require_own_epoch", ""),
    "claimant writes its entries to a replaced store": (
        scrubber.check_after_rollback,
        "await require_own_epoch",
        "",
    ),
    "collector deletes from a replaced store": (
        Collector._delete_garbage,
        ", required_name)",
        ")",
    ),
    "deletion conditional on the last entry": (
        Collector._delete_garbage,
        "self._leader.previous_name",
        "self._leader._head.name",
    ),
    "no partial pack": (
        scrubber.Scrubber._write_partial_pack,
        "await self._stores.write_object(name, content)",
        "pass",
    ),
    "only partial pack deleted": (
        Collector._collect_partial_packs,
        "obsolete = names - {",
        "obsolete = names | {",
    ),
    "cold load ignores partial packs": (Follower._follow_log, "self._has_loaded and tail", "tail"),
    "claimant ignores partial packs": (
        Follower.claim,
        "await self._find_packed_tail(view, listed_tail)",
        "None",
    ),
    "partial packs listed on an unconfirmed majority": (
        tail.list_packed_tails,
        "else stores.is_all",
        "else stores.is_majority",
    ),
    "partial pack without a claim is foreign": (
        foreign_epochs._has_own_partial_pack,
        "fork_index > last.index",
        "False",
    ),
    "partial pack with its blobs is foreign": (
        foreign_epochs._has_own_partial_pack,
        "bool(added_names)",
        "False",
    ),
    "blobs of an earlier deleted epoch ignored": (
        foreign_epochs._has_own_partial_pack,
        "(entries, fork_index)",
        "(entries, entries[-1].first_epoch_index)",
    ),
    "partial pack without its blobs is own": (
        foreign_epochs._has_own_partial_pack,
        "and added_names <=",
        "or set() >",
    ),
    "partial pack that adds no blob is own": (
        foreign_epochs._has_own_partial_pack,
        "bool(added_names)",
        "True",
    ),
    "blobs of both histories identify an epoch": (
        foreign_epochs._select_added_names,
        "parse_blob_index(name)",
        "first_index",
    ),
    "pack of both histories identifies an epoch": (
        foreign_epochs._select_added_names,
        "parse_pack_indices(name)[-1]",
        "first_index",
    ),
    "no marker": (scrubber.Scrubber._write_partial_pack, "if not self._has_marker", "if False"),
    "marker written after the commit": (
        scrubber.Scrubber._write_partial_pack,
        "await self._leader.commit()",
        "pass",
        "    if not self._has_marker:",
        "    await self._leader.commit()\n    if not self._has_marker:",
    ),
    "foreign partial pack followed": (tail.find_packed_tail, "if not await", "if True or await"),
    "history resumed without all watermarks": (restart.resume_history, "if all(is_in", "if any(is_in"),
    "history resumed with a majority's partial packs": (
        restart._add_packed_tails,
        "list_packed_tails(stores)",
        "list_packed_tails(stores, view)",
    ),
    "history resumed after a recovery": (
        restart.resume_history,
        "tail.entry.recovery_epoch > recovery_epoch",
        "False",
    ),
    "history resumed without its blobs": (
        restart.resume_history,
        "if blob_names.",
        "if False and blob_names.",
    ),
    "history resumed at the watermark": (
        restart.resume_history,
        "last_names[epoch])",
        "format_entry_name(newest.epoch, newest.index))",
    ),
}


def disable_partial_packs():
    """A sequence then has only the copies that it controls, as if all partial packs were lost."""
    return mock.patch.object(scrubber.Scrubber, "_write_partial_pack", mock.AsyncMock())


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
