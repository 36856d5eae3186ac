# A log of immutable objects replaces the replicated PostgreSQL store

## Problem

Release 0.4.0 listed 17 known issues of its store, after many patches to 3,900 lines of election and repair. Every independent check had found lost commits.
PostgreSQL takes a zeroed page for an empty one and replicates it, and no supervisor can see that.

## Evidence of a study by a model

Measured at 0.4.0 on 4 cores of a loaded host, mostly with one trial a cell. "The sequence": a minority misses acknowledged writes, the members that have
them die, and one of those returns with a faulty disk beside the lagging ones.

| Option | Result |
| --- | --- |
| PostgreSQL 15 with checksums | After one zeroed block, 37 of 200 retried steps were accepted twice, without an error |
| etcd 3.4 or MongoDB 8.3, 3 or 5 members | The sequence lost 50 of 50 writes, with an old or an empty disk |
| The same with 4 members | Waited, and lost nothing. This was the fallback: it needs an operator after damage, and a ledger server as well. |
| MySQL Group Replication | No primary 90 s after all three members ran again; failover took 22 s |
| Conditional create on MinIO, 4 nodes | After the sequence, a second create overwrote 20 of 20 objects |
| SeaweedFS, 1 node | After a zeroed block, 7 of 20 reads returned wrong bytes without an error |
| PostgreSQL with an external journal | Not built. It needs both systems, and would journal the 37 duplicates. |
| A client-side quorum over plain object stores | A prototype of 268 lines lost nothing in about 20 scripted sequences and 324 random faults |

The prototype's simulation failed in 3 of 100 seeds with three replicas when a disk changed under a running replica, and never with four. It omitted
snapshots, blobs and collection, and missed the mutation "unreadable tail skipped" in 200 of 200 seeds. Its rule for restarted replicas had no proof, and
[turned out to be wrong](commit-log-model.md).

## What differs from the prototype, and why

| Decision | Alternative | Reason |
| --- | --- | --- |
| Claims and entries share one sorted directory | `epochs/` and `log/` | One LIST is the fence check, proves that this boot holds the entry, and serves followers. Any entry is also a fence, so a leader never rewrites its claim. |
| No heartbeats; a read repeats the last entry's listing | An empty entry every 0.25 s, and for each read | Entries stay forever for `verify`, and heartbeats would add 345,000 a day. A read costs 1 request instead of 2. |
| Readers apply the leader's own commit predicate | Only a successor proves a commit | Otherwise `verify` and backups miss the last acknowledged entry of a stopped run |
| A claim names its claimant's committed position | | A claimant that dies hides from readers whether the tail was committed |
| The log tracks the live blobs | The ledger reports its references | The leader's tables are ahead of the log, so their references are the wrong ones to collect by. Backups need no ledger. |
| A committed blob floor | Reservations at the leader | Saves a round trip for each blob. A deposed leader needs no barrier before it deletes. |
| Backups follow the log until they have one position's blobs | Pins | A reader writes nothing, and a crashed backup holds no garbage |
| A copy writes its last entry first | A marker object | A partial copy has a gap and cannot be opened. The price: a backup cannot be refreshed in place without a window in which it is unusable. |
| Snapshots are caches | Checkpoints in the log, with old entries deleted | `verify` needs the old entries anyway. Losing every snapshot then costs only time. |
| A flag in the entries publishes a new log | A header object | Concurrent and interrupted creations are decided by the same takeover |
| Replicas repair each other | The leader repairs | Works without a leader, and never lists the history on the commit path |

One choice trades detection for availability. A tail without an intact copy is skipped if only a minority lists it. Halting instead would detect "one copy
damaged and the other rolled back", but one damaged disk and a power failure would then stop a run for an entry that nobody had acknowledged. Watermarks cover the first case,
as they must for two rolled-back disks.

## Latency

The log alone: Poisson arrivals of 20 groups a second, each a blob write and a commit. One run each. The directory rows are 200 groups of 1.8 MB on a host at load 60.

| Store | p50 | p99 | Takeover by a current follower, without failure detection |
| --- | --- | --- | --- |
| Simulated, 1 store, 60 ms a request, 2,000 groups | 241 ms | 303 ms | 606 ms |
| Simulated, 3 replicas, the same | 240 ms | 303 ms | 598 ms |
| Directory | 21 ms | 50 ms | 26 ms |
| Directory, 60 ms added to each request | 266 ms | 345 ms | 640 ms |

The worst case is five requests: the blob, the commit in progress, and the record's own. Pipelined entries would save up to two, but then a successor no longer proves
its predecessor's commit. It was not needed for the 500 ms target.

## Simulation

`python -m tests.commitlog.simulation REPLICAS 1000 SEEDS`, with 100 fault events a seed. No seed broke a promise, or failed to recover.

| Stores | Seeds | Disk faults | Takeovers | Entries | Snapshots | Deleted objects | Checked backups |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 400 | 7,394 | 1,953 | 20,912 | 2,019 | 10,447 | 1,440 |
| 1 | 80 | none | 305 | 3,740 | 354 | 1,859 | 236 |
| 4 | 80 | 1,396 | 468 | 4,986 | 465 | 2,617 | 291 |
| 5 | 40 | 755 | 245 | 2,125 | 181 | 1,021 | 147 |

It runs the replica's own `Member` on a simulated disk. Repair is a stand-in, which copies random objects and ignores tombstones.

Random faults are poor at the protocol's subtle rules. With the first fault mix, 40 seeds detected none of the mutations "claim listed once", "all stores listed once",
"early confirmation", "confirmation without the entry", "fence checked before the write" or "tail not copied". Nor did 30 seeds each with three and four replicas find the two
real bugs that the model then found. Those sequences are scripted in `test_interleavings.py`. A separate fault mix for each seed and clients that only read made the other mutations show within 20 seeds.

Wrong guesses:

- The mutation "delete blobs above the floor" was never detected, because it changes nothing: a pass that would delete such a blob has just committed a higher floor.
  Removing the floor altogether, or not inheriting it, is detected at once.
- One seed lost the whole log. The fault had swapped a *newer* disk under a running replica, and counted its files as copies. A running replica does not list files
  that appear on its disk, so they count only after its restart.
- `NotLeaderError` is a `StoreUnavailableError`, and the first quorum loop took it for one replica's failure. A deposed leader of three replicas retried forever.
- Of concurrent creations, the loser's claim left the winner's last entry undecided for readers. The loser now completes its takeover.
