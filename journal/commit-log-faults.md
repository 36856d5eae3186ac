# The commit log under faults on real processes

## Question

The PostgreSQL store lost confirmed commits in every independent check. Does [the commit log](commit-log.md)? A model that wrote none of it built
`benchmarks/promises/store_faults` to find out, and then fixed four of the five problems that it found. So those fixes have no independent check yet.

**No run lost or repeated an update, or forked a version.** The runs that failed did so by a timeout or a refused command.

## Method

Three `splittune aggregator` processes and the store serve two clients, which are a shard's commit path with three phones each and synthetic gradients of a
tiny model. The clients retry with new attempt IDs, repeat a tenth of the acknowledged updates, read steps back, and record everything. They send no held
receipt and name version 0, so the ledger's own contradiction rules cannot hide a loss. At the end, all servers are killed, one aggregator seals the run, all are killed again,
and a new reader rebuilds the ledger. Each receipt and version must be in it, each update in one round, each round's sketch must equal that of the gradients
that the clients sent, and `verify` must pass. A halt, a permanent refusal, a crash, or 60 s without receipts after the faults have ended is a violation too.

| Fault | How |
| --- | --- |
| Kill, pause | Signals. Two to five faults overlap for up to 7 s, and a quarter of the episodes strike within 20 ms of a new claim. |
| Partition | nftables in a private network namespace drops packets silently: of one server, of single links, or only replies |
| Lost unsynced writes | Each disk is ext4 on a loop device, which is shut down without flushing its journal, and mounted again. The device itself loses nothing. |
| Full disk | A file takes every free block |
| Damage | Old, empty, zeroed, truncated, misdirected or bit-flipped files, or only the newest ones, on up to three replicas, running or not. With several, one intact copy of each object is spared. |

Everything ran on 3 cores of a machine with a load average near 110, with three or four scenarios at once. So the load is light: 5 to 10 receipts a second
including the outages. A seed fixes the faults, but not the processes' timing.

**Controls.** With all copies rolled back and no watermark, the check finds 77 to 80 lost receipts, 8 to 13 updates accepted twice and 6 to 12 forked versions, on
replicas, S3 and PostgreSQL. With `fsync` disabled in the replicas, one power loss destroys the log, and the scenario fails.

## Random faults

A fault that hits several servers at once counts once. The fixes are numbered below.

| Store | Seed | Fixes | Faults | Receipts | Longest wait after an episode | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Replicas | 1 | none | 92 | 1,222 | 8.1 s | Passed |
| Replicas | 2 | none | 93 | 2,851 | 25.1 s | Passed |
| Replicas | 3 | none | 186 of 500 | 5,204 | over 60 s | **Failed**: problem 4 |
| Replicas, small limits | 4 | 2, 3 | 80 of 250 | 2,549 | 6.9 s | **Failed**: a wrong precondition, see below |
| Replicas | 3 | 1 to 4 | about 92 of 500 | | | Stopped unchecked, since that precondition made it too slow |
| Replicas, small limits | 4 | 1 to 4 | 252 | 6,866 | 11.9 s | Passed |
| Replicas | 3 | 1 to 4 | 300 | 9,364 | 19.3 s | Passed |
| Replicas | 5 | all | 50 | 1,711 | 2.0 s | Passed |
| Directory | 1 | none | 62 | 1,870 | 6.5 s | Passed |
| MinIO | 1 | 2, in part | 102 | 1,471 | 7.9 s | Passed |
| PostgreSQL | 1 | 2, 3 | 102 | 2,218 | 9.6 s | Passed |

Small limits make the leader write snapshots and archive histories every few seconds. Two more starts of seed 3 were stopped within minutes to change the campaign, and a trial of 8 faults passed.

With fixes 1 to 4, replicas have thus passed 602 faults in three runs, and no single run has 500. Of those, 111 damaged a disk, 50 of them under a running replica.

The longest gap between two receipts after only the leader has failed, over all these runs and stores:

| Leader | Trials | Median | Longest |
| --- | --- | --- | --- |
| Killed | 18 | 1.7 s | 3.3 s |
| Paused | 21 | 3.0 s | 4.3 s |
| Cut off | 21 | 3.1 s | 3.9 s |

**Repair is slow on busy cores.** 2,800 damaged objects took over 60 s. A few damaged files are found only by the scrub, which pauses for up to 5 s after
each 100 files: with about 5,000 objects, the last copy was intact after 355 s. Commits did not wait for it.

## Scripted scenarios

| Scenario | Stores | Result |
| --- | --- | --- |
| 20 sequences: the store issues of 0.4.0, restarts during a takeover with a full disk, and a leader paused for 35 s | Replicas | 19 passed before any fix. The other is problem 1, and passes now. A second run of all 20, after the fixes, was stopped unchecked in the 16th for lack of time. |
| 6 kinds of loss, each with running processes, only the aggregators' watermarks, or only the shards' | All 18 on a directory, 8 each on replicas, MinIO and PostgreSQL | Nothing accepted twice, and `verify` fails. All stop, but see problem 2. Lost blobs stop the rounds, and not the receipts. |
| `status`, `verify`, `admin backup` and `admin rotate` with no aggregator, killed during commits or right after a claim | All four | Passed |
| Backups during garbage collection: paused for 35 s, killed and repeated, or across a failover. Each is restored and verified. | All four | Passed |
| `admin restore` after one entry is lost | All four | Problem 3, and passes now |

Two sequences stop commits by design until the third replica answers: one of two failed replicas restarts, or one hangs while another returns.

## Problems

1. **A full disk still stopped commits after a restart of all replicas.** Entries used up the reserve, and the claim then needed space on all three. Half of the
   reserve is now for claims only.
2. **Running aggregators continued on a log with a hole.** After a rollback of all three disks, the replicas listed the lost entries from memory, and the leader gave 75
   to 112 receipts in 10 s that no restarted aggregator could load. Each aggregator now reads back one recent entry a second, and reloads if it is lost: 0 receipts.
   The first fix read the last entry, and a test with two aggregators failed, because an idle leader writes that one again. It now reads its parent. A halt for good was
   rejected, since a false alarm should cost only a reload. That missed older entries, and [the leader's scrubber](commit-log-scrubbing.md) has replaced it.
3. **`admin restore` could not put a lost object back,** although the error recommends it. It refused a store with later commits, and skipped damaged objects by name.
4. **A cold start took 57 s.** Three aggregators replayed 2,545 entries one by one while most copies were damaged. A later start of one alone took 14 s. A snapshot is now
   due after 2 MiB instead of 16, which is 512 entries. Its effect on the throughput at the 1B shape is not measured.
5. **An aggregator never started on a log whose last entry was lost** before the first snapshot. The check for an old store failed first, so it only warned of no contact.

## Mistakes of the campaign

- It waited up to 60 s for healthy replicas before it measured a failover, although no repair time is promised. The wait is gone, so failovers are measured during repairs
  too. The replica's author agreed that this is stricter. The limit for the final repair is 600 s.
- It expected an error after all blobs were zeroed under a running leader. One leader had the next round's inputs in memory, and rightly continued. That case now gets the full check.
- It used `admin pause` without a shard, which then needed one.

## Partial packs, merged stores and the new election

A model that wrote none of [those changes](commit-log-histories.md) ran each scenario once, with new seeds (301 to 316). Up to nine shared 6 cores at a load average of 90 to 170.
**None lost or repeated an update.** The controls found their losses. In 26 failures of the leader alone, receipts stopped for at most 3.9 s.

| Store | Commit | Random faults (damaged disks) | Receipts | Scenarios that passed too |
| --- | --- | --- | --- | --- |
| Replicas, four runs | 63bcbfb8 | 525 (110) | 20,790 | All sequences, `merging-store`, `returning-store`, `recovery-rolled_back-isolate`, `restoration` |
| Replicas, two runs | 4fa3165b, with fix 1 | 303 (50) | 13,434 | All sequences, `merging-store`, the 6 losses under running processes |
| MinIO | 63bcbfb8 | 52 | 1,182 | `merging-store`, the same 6 losses, a rollback with only the shards' watermarks |
| PostgreSQL | 63bcbfb8 | 50 | 1,642 | The same |

Reading the code found three problems that no campaign reaches:

1. **Fixed in 096e843d: the leader of an old copy deleted the blobs of a merged intact store,** before it had served any client. After six collections the run stayed halted, and with none it resumed.
2. **[Fixed](commit-log-histories.md#deleted-last-entries): a partial pack did not replace deleted last entries,** since the tail was found only among the entries' names. The tests that destroy an entry delete the partial packs too, so they missed it.
3. **Open: successive pauses of the leader exceed 5 s.** Of 7 pauses, the last two took 5.1 s. Of 12 on busier cores, 7 took over 5 s, and three of those 17.3 to 17.8 s.

Of the three losses in the guarantees, those without any watermark and in a bucket's DELETE are unavoidable. So is a window for a lost entry, but it can take only one lost object:
the newest entries have no second copy yet, nor have those of a command that ran without an aggregator. Batched calls, recovery and repeated withdrawals were read without a finding.

| Changed test | Verdict |
| --- | --- |
| `test_update_that_follows_a_lost_entry_survives_a_restart` | Weaker: it waits for the partial pack. An update is still acknowledged after the loss and before that copy. |
| `test_hung_disk.py` | Weaker: its waits can be cancelled and block no thread. A variant with blocked threads passed once. |
| `wait_until_served` | Slightly weaker: a permanent refusal still fails, but a temporary `ledger_rollback` now passes in tests without a recovery too. |
| `wipe_shard` | As strict on a directory. With replicas it no longer loses references. |
| One replica at a time | A narrower contract, since it needs a watermark. It has more histories, and mutations. |
| Deleting partial packs; every watermark lost | As strict for the documented contract, but see problem 2 |
| The late entry in a recovery, `has_stopped`, `test_reference_faults.py`, `test_reference_deletion.py`, `test_limits.py` | As strict |
| `privacy.py`, `decoding.py`, `wire.py` (read, not run) | The first is stricter. The others follow the new protocol, but compare a dictionary's digest only between frames. |

## The last check: tails in partial packs, and repair

A model that wrote none of [that change](commit-log-histories.md#deleted-last-entries) read the log, the stores and the leader, and then made the fixes below. So those have no independent check.
No campaign reaches any of these problems. Each has a test that fails without its fix.

| Problem | Change |
| --- | --- |
| **Repair deleted restored objects.** Running members had tombstones for what the lost history had collected. Once one lacked a restored object, the others deleted theirs: all three copies were gone within seconds. | A copy into `splittune store` first clears all tombstones. Files that are put back by hand still need a restart of the members. |
| A merged store resumed without the entries of a partial pack on one replica, if the watermark was older. The old copy's leader had confirmed the other two. | Resumptions and recoveries list the packs of all replicas |
| A damaged pack hid an intact one with the same entry. After `recover --discard-entries`, the pack that it had given up could stop a cold start. | Readers try each pack |
| A shard kept its count of a halted old copy's revocations. It skipped as many of the intact store's, which never got the old copy's. | It reads all again when a halt ends |
| A paused collector retained every partial pack. An aggregator that restarts without a shard commits every 10 s, and each pack is 490 bytes longer than the last. That extrapolates to 9 GB a day. | It still deletes the objects of its own epoch: after 100 s, 3 partial packs remained instead of 9 |

Two options for the tombstones were rejected without a trial. Comparing their age with a file's would keep garbage that repair has copied. A PUT that clears only its own member's tombstone leaves that of a member which misses it.

**[Fixed later](deleted-epochs.md): a partial pack counts as foreign if its epoch's claim and entries are deleted from every replica, and an abandoned entry or an old copy's entries remain.** A watermark halts the run, and a recovery gives those commits up.
A prototype trusted the epochs that watermarks name, and resumed 116 of 120 merged single stores with such deletions. It was dropped: if an old copy has given watermarks, its stray entry could replace the intact history, where today the run halts.
The two stores can have the same objects.

**What held.** No reading found a way to apply an uncommitted entry from a pack, or to stop a healthy deployment at a damaged one, which is read only if its last entry is not listed.
After the fixes and with only entries deleted, 240 random merged stores resumed with every record. A withdrawal needs no collection: the sweep of references ignores a halt, and a halted shard tells the phone to repeat it.
`admin delete` does: its blobs stay while all other live runs are halted, or until an aggregator has served a shard or a command. A new leader copies its predecessor's last entries only with its own next commit.

| Changed test | Why |
| --- | --- |
| The simulation's bound on entries | The check was wrong for seed 1103: each epoch can leave one abandoned entry until the next pack. It now allows exactly those, and each seed's own pack size instead of the largest. Seeds from 5000 passed: 150, 150 and 40 with 1, 3 and 5 stores. |
| `test_real_stores.py` | It hung once under load. Two more entries, such as raised blob floors, hang the old version every time. It now stops packing before it deletes the entry. |

The campaigns shared 2 cores, up to three at once, at a load average of 90 to 140. **None lost or repeated an update.**

| Store | Fixes | Seeds | Random faults (damaged disks) | Receipts | Longest wait after an episode |
| --- | --- | --- | --- | --- | --- |
| Replicas | No, f35a7455 | 401, 402 | 503 (88) | 18,080 | 32 s, for a cold start with three damaged disks |
| MinIO | No | 403 | 53 | 967 | 7.2 s |
| PostgreSQL | No | 404 | 50 | 1,477 | 5.1 s |
| Replicas | All but the shard's | 405 | 200 (36) | 7,715 | 21 s |

With those fixes, replicas also passed `restoration`, `merging-store`, `returning-store`, `packs-restore`, `packs-recover`, `recovery-newest_zeroed-pause` and `backups`. A directory passed `merging-store`, 8 losses and the control.
A first start of `packs-restore` lacked `--small-limits`, and was stopped before its first loss.

Before the fixes, 26 of 27 failures of the leader alone stopped receipts for at most 4.6 s. One took 6.9 s, although the election ended after 3.0 s. With the fixes, the longest of 11 took 4.2 s.

## Not tested

A blob whose upload itself takes over 10 s, the 1B shape, a load near the limit, a hung disk, several machines, replicated PostgreSQL and cloud buckets. No scenario aims at a LIST that shows a
name before its fsync: the directory had only three power losses.
