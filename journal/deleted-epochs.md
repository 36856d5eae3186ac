# A deleted epoch, overlapping backups, and recoveries beside aggregators

## A partial pack without its epoch's claim

If every copy of an epoch's claim and entries was deleted beside an abandoned entry or an old copy's entries, its partial pack [counted as foreign](commit-log-faults.md#the-last-check-tails-in-partial-packs-and-repair).
The run halted, and `recover` gave up commits of which an intact copy remained.

### Why a watermark cannot decide

Let epoch D end at entry i - 1 in the chain of epoch E, and let the store have D's entry i and one partial pack of E.

- **Deletion.** D's leader was deposed, and entry i is abandoned. E committed here, and its claim and entries were deleted.
- **Replacement.** Entry i was committed and acknowledged. E was elected on a copy that lacks it, and served a client. Its pack was in flight when the intact store returned.

Both have the same objects and the same watermark of E, whose hash chain verifies in both. They need opposite choices. Only a watermark of entry i tells them apart, and no server can know that none exists.
So the proof must be a second object of E that cannot be in flight together with the pack.

| Option | Why not, or why |
| --- | --- |
| Trust the epochs that watermarks name | See above |
| Write the claim again when a pack is followed | That PUT can reach a replacement |
| Two partial packs of one epoch | The collector keeps one, and an idle epoch writes one. Not built. |
| A second copy of the claim at the takeover | One more PUT in each failover. Not built. |
| **The blobs and full packs that the pack's entries add after the fork** | Chosen. They are stored before their entries commit. All must be present, and at least one must exist. |
| **An empty object `markers/EPOCH`** | Chosen, for epochs without blobs. The leader writes it, then commits, which fails in a replacement, and then writes its first partial pack. It costs one PUT for each epoch, outside the failover, and is never deleted. |

Neither needs a watermark, so a cold start, a backup and a recovery all follow the pack, and no halt is recorded. A follower that has applied the abandoned entry gets `LedgerRollbackError` at its claim, and loads again.

**What remains.** If the marker is deleted too, and the epoch added no blob after the fork, the two cases above are again equal. A watermark then halts the run, and `recover` gives up that epoch's commits without naming the pack.
They include no update, apart from one whose sum was named after an index before the fork and that no round has claimed. `recover` and the shards repeat revocations, rotations and withdrawals, but not enrolments.

**What deletes such a pack** (from reading the code). The scrubber and `recover` delete nothing. The collector of a halted deployment deletes only its own epoch's objects. After the recovery, it deletes the pack in the second pass after writing its own.

### Mistakes

- The first version took the fork from the last listed entry in the pack. It missed an epoch without blobs that follows a deleted one with a full pack. Both chains are now traced to their common entry, which replaced the separate rule for a pack that continues the store.
- It counted every blob that an entry after the fork adds. An independent check showed that a request which is in flight during the copy adds the same blob to both histories. The blob's name must now have an index from the fork on.
- Seeds 20005 and 20400 on three replicas failed in the simulation's new phase, which had deleted the only copy of an entry that the collector had just committed. It now waits for that entry's partial pack.

### Checks

Each seed of the simulation now ends by deleting one or two epochs beside an abandoned entry. With the final rule, 700, 450 and 120 seeds from 30000 passed on 1, 3 and 5 stores.
Eight new mutations of the code and four of `histories.pml` are each detected. That model covers only safety: an old copy's pack never wins in a replaced store.

A model that wrote none of this swapped disks under delayed PUTs, in 300 seeds for each order:

| Swap | Before | After |
| --- | --- | --- |
| All disks at once: the old copy wins | 0 | 0 |
| One at a time, without repair: the old copy wins until a watermark resumes the intact history | 29 | 53 |

So "the marker or the pack, not both" holds only for an atomic swap. Otherwise the store is a merged one, in which nothing was lost.
In one seed, also before the change, three resumptions were too few: each claims only the next epoch, which can be below a hidden epoch that has entries but no claim.
The sixth restored the intact history, and an aggregator repeats them without limit, so that seed costs only time.

In a merged store, a deleted epoch's snapshot becomes foreign once its partial pack is collected. If the old copy's snapshot is then the newest, a cold start fails until a resumption replaces it.

## Overlapping backups

A copy wrote its last entry first, so that an interrupted one had a gap. That gap also broke a backup that had finished in the same location meanwhile.

| Option | Why not, or why |
| --- | --- |
| A lock, or a later check of the destination | A bucket has no lock, and a check only narrows the race |
| Entries in ascending order | The copy could end at a position whose blobs were never copied |
| **One partial pack before the entries** | Chosen. One PUT moves the copy to its new position, after all blobs. The last entry follows last, and tells `backup` that the location is finished. |

The test crashes the second backup at each write. An independent fuzzer found no failure in 150 seeds with 538 crashed or overlapping copies, and 5 of 12 seeds failed before the change.

## `init` on a full disk

A leader retries a commit forever, since a name must never get a second content. The leader of an unpublished log now stops instead, because a creation is repeated in a new epoch. An import therefore also ends at a short outage, as it did for a blob.

## Recoveries beside running aggregators

`test_rollback_and_recovery.py` was suspected of failing rarely when the scrubber writes entries again before `recover`. That test never failed here: 30 runs with 0 to 2.1 s before `recover` passed before the changes, and 30 after the first.
Its in-process counterpart in `test_runs.py` showed three faults of the system. It ran 30 seeds for each of three stores, and delayed each request of the recovery by up to 0, 20, 100 or 300 ms.

| Fault, in 90 runs | Before | After | Change |
| --- | --- | --- | --- |
| The entries are back but their blobs are not, and the run stays open | 23 | 0 | The recovery lists the blobs, and records the missing ones in its entry. The test no longer repeats `recover`. |
| The scrubber fills the gap, an aggregator replaces the recovery's claim, and the command fails | 1 | 0, before its fix | Up to five attempts, with a deterministic test |
| Aggregators replace each claim of the recovery, which has not ended after 25 s | 4 | 1 | **Open** |

An aggregator replaces a claimant without an address after 0.5 s, and a claim takes about seven sequential requests. My first fix searched for the blobs in that window, one read at a time.
That made 8 of those runs time out, and an independent check found the same with 60 lost blobs at 20 ms a read. The search now precedes the claim.
On a virtual clock, with one store and a constant delay, the recovery ends at 200 ms a request, and has not ended after 120 s at 250 ms. `test_recovery_election.py` has the strict xfail.
