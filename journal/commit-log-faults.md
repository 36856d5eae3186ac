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
   rejected, since a false alarm should cost only a reload. **Still open:** the loss of an older entry, or of a few between two checks, shows only in `verify` or at a restart.
3. **`admin restore` could not put a lost object back,** although the error recommends it. It refused a store with later commits, and skipped damaged objects by name.
4. **A cold start took 57 s.** Three aggregators replayed 2,545 entries one by one while most copies were damaged. A later start of one alone took 14 s. A snapshot is now
   due after 2 MiB instead of 16, which is 512 entries. Its effect on the throughput at the 1B shape is not measured.
5. **An aggregator never started on a log whose last entry was lost** before the first snapshot. The check for an old store failed first, so it only warned of no contact.

## Mistakes of the campaign

- It waited up to 60 s for healthy replicas before it measured a failover, although no repair time is promised. The wait is gone, so failovers are measured during repairs
  too. The replica's author agreed that this is stricter. The limit for the final repair is 600 s.
- It expected an error after all blobs were zeroed under a running leader. One leader had the next round's inputs in memory, and rightly continued. That case now gets the full check.
- It used `admin pause` without a shard, which then needed one.

## Not tested

A blob whose upload itself takes over 10 s, the 1B shape, a load near the limit, a hung disk, several machines, replicated PostgreSQL and cloud buckets. No scenario aims at a LIST that shows a
name before its fsync: the directory had only three power losses.
