# Watermarks choose between two histories, and entries get a second copy

## Problem

[The last campaigns](many-runs-faults.md) left four ways to lose data, and one test failed intermittently.

| Case | Cause | Change |
| --- | --- | --- |
| A deployment stayed halted after `admin recover` | The recovery ran before any server had compared its watermark. It found no halt, and kept the generation. The first server then halted the deployment for good, with the new run. | A recovery always fences first, and raises the generation. A late watermark halts only the runs of its generation or earlier ones. |
| Replicas return from old to intact disks one at a time | Repair merges both histories, and the higher epoch wins | An aggregator continues the history that has all watermarks |
| A DELETE in flight reaches the intact store | The check and the DELETE were two requests | The DELETE names an object that must exist |
| An aggregator without a watermark takes one from an old copy | It recorded its own takeover | After a start, it records none until it has served a shard or a command |
| Updates are acknowledged after a lost entry | A pass over the entries took up to 4.3 minutes | A partial pack copies all of them in one request |
| A recovery forgets withdrawals | Only the store had them | Each shard saves the revoked phones beside its watermark, and repeats the missing ones |

With the leader paused during the recovery, the first case fails each time: 476 refusals in 40 s, and no end. It passes with the change.

## One mechanism for a replaced store?

The aim was to replace the rule for [foreign epochs](bugs/old-copy-replaces-intact-store.md) too. No option could. None of the rejected ones was built.

| Option | Why not, or why |
| --- | --- |
| Write the missing watermark into the store, instead of a halt | It is true in every copy, so late writes are harmless. But an aggregator without a watermark, or a command, still forks the log, and `status`, `export` and `recover` read the halt from the ledger. |
| Make every PUT conditional on the claim | Then no epoch is foreign. A bucket has no such condition. |
| Rank histories by their last update, and not by epoch | An uncommitted update on one replica would replace entries that followers have applied |
| A leader deletes nothing before it has served a client | It also delays the erasure of deleted runs for as long as no shard returns |
| Watermarks alone, without foreign epochs | A stray entry whose epoch's predecessors are absent looks like a later history with lost entries. Skipping it could roll the log back silently. It would also need a watermark where none is needed today. |
| **Watermarks for merged stores, and foreign epochs for replaced ones** | Chosen. Readers keep one rule, the highest epoch. The choice is one more takeover, on a view of the store that hides the other history's epochs, followed by a snapshot. |

The earlier objection to an automatic choice was that one forgotten disk could roll back weeks of training. It cannot: the servers' watermarks are in the newer history, and the chosen one must have all of them.
A recovery is recorded in each later entry, so an old watermark cannot undo it. The history must also have all its blobs. Otherwise a deposed leader that writes its entries again would end a rightful halt.

The DELETE's condition is the object before the leader's last entry. The last entry itself fails, since a read writes it again, also into the replacement. The claim would stop all deletions after its loss.
A replica accepts either: with only the entry, a fault test showed that a full disk, which stores no entries, never deleted its garbage.
A directory checks and unlinks through one descriptor, PostgreSQL in one statement, and a replica on its own disk. A bucket needs two requests.

## Lost entries

| Option | Cost | Window |
| --- | --- | --- |
| Read all entries that a cold start needs, every 2 s | An estimated 128 GETs a second, on the leader's event loop | 2 s |
| Each commit reads 16 earlier entries | The slowest of 16 reads in each receipt | 256 entries |
| Each entry contains its parent | Twice the log | None for one entry, and minutes for two adjacent ones |
| **A partial pack** | One PUT a second at most, and under 1 MiB a second | 1 to 5 s |

Only the last two also survive a loss after all servers have stopped. No option has no window, since a loss just after the last check equals one after the stop.

A partial pack can be longer than the full pack that replaces it. The first reader then yielded entries twice, which the simulation reported as a broken hash chain.
Partial packs also rescued the tail in three scripted sequences, and so hid their mutations. Those now run with and without them. Tests that destroy every copy of an entry now delete the partial packs too.

### Deleted last entries

Readers found the tail only among the names under `log/`, so a partial pack replaced a damaged last entry, but not a deleted one. A partial pack has only committed entries.
Its name is thus a watermark inside the store, and its last entry is the tail unless a higher one is listed.

| Question | Choice | Why |
| --- | --- | --- |
| When to list `packs/` | At a follower's first load, after each claim, and when an applied entry or a watermark is not listed | A LIST in each poll would double an idle follower's requests. A takeover costs one more. |
| On how many replicas | A majority, or all if the listing of `log/` needed all | Deleted names disappear only at a restart, and that replica may have lost the pack too |
| Full packs too? | No | An interrupted copy has its packs before its entries, and would open at an older position |
| The epoch's claim is deleted too | The pack counts if its chain has the store's last entry | Otherwise the leader of an old copy could have written it. Without this rule, deleting the newest few files loses the epoch. |
| The pack is listed, but damaged | `ObjectLostError`, until `admin recover --discard-entries` | Its name proves that committed entries are missing |

Each seed of the simulation now ends by deleting the highest names of `log/` on all replicas, and the partial packs on all but one. A backup and a lagging claimant must have every record.
Five mutations cover these rules. `commit_log.pml` has the loss with `PARTIAL_PACKS=1`, checked without further disk faults, and with every listing showing the pack.

In a campaign from seed 1000, with 150, 150 and 40 seeds for 1, 3 and 5 stores, none lost a record. Seed 1103 with one store fails the check for garbage, which allows 21 entries:
19 were unpacked, one was the last packed one, and two were uncommitted ones of deposed leaders, which are deleted only after the next pack. [The check now names them](commit-log-faults.md#the-last-check-tails-in-partial-packs-and-repair).

The collector kept only the partial pack with the highest epoch. If that was foreign, it deleted the log's own. It now also keeps the newest one of its chain.

The window remains: entries that are newer than the last partial pack have one copy. So `test_update_that_follows_a_lost_entry_survives_a_restart` still waits for that pack.

Watermarks and garbage collection had two predicates for an old copy. They differed when a phone's receipt had halted the only live run: the leader gave no watermark, but kept deleting.
Both now use `LedgerNode.may_be_old_copy`. The price is that, after a recovery, no blob is deleted until a new run exists or the halted one is archived or deleted.

## Why a rollback need not stop the run

`store_faults/losses.py` accepts a run that continues after a rollback under running processes. It cannot require a stop: a rollback of the last entries is a loss of those entries, which the leader or
a follower writes again with the same bytes. Requiring a stop would mean discarding the last intact copy. Such a run must instead pass the whole check after a restart of all servers, with every receipt and nothing twice.
With restarted servers, the scenario still requires the stop.

## Models

`histories.pml` has one store, the leader of an old copy, and a replacement, merge or recovery at any moment. It is far more abstract than `commit_log.pml`: the rules are conditions on a few bits. Its search has no violation, and
each of its 8 mutations has one. `test_merged_store.py` runs the real code on 30 random pairs of histories for each of four rules, on one store and on three replicas.

`commit_log.pml` now deletes entries, with `DELETION=1 ENTRIES=2`. Without the rule that a replica keeps listing its highest entry, it finds a deposed leader's commit after 9.5 million states and 130 s, which is too slow for the test suite.
With the rule, a complete hashed search (`-DHC4`, one disk fault) has no violation in 71 million states and 862 s.

## Checks on real processes

The author of the changes ran these once each, on one or two cores of a host at load 65 to 100.

| Store | Scenarios | Result |
| --- | --- | --- |
| Replicas, before the claim was accepted as a DELETE's condition | `merging-store`, `returning-store`, the 6 losses under running processes | Passed. Five of the losses were healed with every receipt, and the zeroed blobs stopped the run. |
| Directory | `merging-store`, `restoration`, `control`, all 18 losses, `packs-recover`, `packs-restore`, two `recovery-*-pause` | Passed. A third recovery was stopped unchecked. |

Six repetitions of 33 tests of rollbacks and recoveries had one failure. The leader's scrubber had filled the gap of a replaced store, and the run had stopped at a lost version, but the test read the lost names from its own idle node.
It now reads the leader's status. The throughput with partial packs is not measured.

## The rules for a replaced store

A leader that was elected on an old copy has a higher epoch than the intact store. If that returns, the requests in flight reach it, but the leader's claim does not.
So an epoch is *foreign* in a store that has no claim of it, at most two of its entries, and a last entry of its own after which that epoch did not begin. Only all replicas can prove that.

- Readers ignore the entries, snapshots and packs of a foreign epoch.
- A leader or claimant checks its epoch before it writes lost entries again, and after a commit whose listing lacks the epoch's previous object.
  If that is foreign, it stops with `LedgerRollbackError`. A store with a prefix of its chain counts as having lost entries.
- Each DELETE is conditional on that previous object, for which a replica may have the claim instead. The leader of a halted deployment deletes only its own epoch's garbage until `admin recover`.

Repair or a copy can instead *merge* both histories, with their claims. Watermarks then decide. An aggregator that leads a halted log, or cannot load one, looks for the highest entry whose chain has all
watermarks that it knows, and all its blobs. It continues that chain in a new epoch, unless a recovery has given it up. A halted log gives no watermarks, nor does a newly started aggregator before it has served a shard or a command.
