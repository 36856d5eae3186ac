# What the log and the ledger cost the leader and the store

## Problem

In the run of 40,000 phones, a commit took a mean of 0.35 s, and shards waited for it. At twice the speed, one Python process must record 2,400 updates and up to 830 joins a second, on a core half as fast as the
one below. An idle deployment sent 42 requests a second to a bucket, and at 72c04c1f a commit on MinIO slowed down with the log's length.

All times are from 4 cores of a shared machine at a load of 25 to 75, with f48a332c as the old version.

## Roofline

| | Limit | How it was counted |
| --- | --- | --- |
| A commit's latency | 2.5 durable writes and two calls | The sum's blob, half of the entry in progress, the own entry; the shard's call, and that to the leader. A durable write is one round trip and two fsyncs. With 2 ms between zones and an assumed 2 ms an fsync, that is 19 ms. |
| A row on the leader | About 4 µs | An estimate: decoding and encoding it, and reading and writing three table rows, at 0.3 to 0.7 µs each |
| An entry on the leader | Three requests, and 0.13 to 0.19 ms | Measured with three stores in memory |

So the log's protocol was not what took 0.35 s. Saturated members and the aggregators' pacing did. A profile of the leader under `ledger_load` gave its requests to the store about a quarter of its time, and the ledger's rules an eighth.

## Changes, each by itself

| Change | Before | After | How it was measured |
| --- | --- | --- | --- |
| The shard builds the row, and a saved group's reply is one value: the leader's µs a row | 43, 51, 49 | 21, 15, 26 | Alternately, 3,000 phones, groups of 30 steps and their phone updates; decoding, rules and reply |
| The same: an aggregator's µs a row for its call | 4.8, 5.7, 5.3 | 0.7, 0.4, 0.9 | The same, without building the receipts, which moved there |
| A shorter path for a step's checkpoint: a follower's µs a row | 12, 14, 14 | 10, 7, 12 | The same. The machine's noise is as large as this gain. |
| PUT and LIST in one request to a member: ms a commit | 2.40, 2.19, 1.98 | 2.06, 1.89, 1.71 | Alternately, three members on the loopback interface. Between zones, it also saves a round trip. |
| The same: the leader's processor ms a commit | 0.73, 0.73, 0.69 | 0.51, 0.51, 0.51 | |
| A snapshot below 64 MiB is due after half of its size in entries, not an eighth | 8 MB/s | 2 MB/s | **Computed** for that run's end: a state of 55 MB and entries of 1 MB/s. A snapshot costs the leader a measured 10 ms a MB. A cold start replays up to 32 MiB, about 1.5 s. |
| Followers get entries from the leader (`apply_entries`) | 1 GET an entry and follower | None | Counted |
| A batch of calls creates no task for each, and waiters share an event | | | Not timed. Removing each waiter's callback from the leader's task was quadratic in an outage. |

## A million phones

One process enrolled 1,000,000 phones with two steps each, wrote a snapshot of 220 MB, and was replaced. The event loop's longest stall was 307 ms of processor time while it loaded the phones, and 165 ms during the snapshot, which copies the tables.
A cold start took 1.9 s, and a current follower's claim 14 ms. No run of Python's garbage collector took more than 1 ms, since the tables are dictionaries of bytes, which it does not track. None of that is near the 2 s after which a leader is deposed, so it stayed.

The probe did show that [a deposed leader kept its former state](bugs/deposed-leader-keeps-its-state.md).

## A long log

`python -m benchmarks.scale.log_length`, the median of 400 commits in each log, in ms:

| Store | 1,000 entries | 1,000,000 | Ratio |
| --- | --- | --- | --- |
| Directory | 1.89 | 1.90 | 1.00 |
| `splittune store` | 2.07 | 1.91 | 0.92 |
| PostgreSQL | 1.88 | 1.87 | 0.99 |
| MinIO | 4.04 | 3.89 | 0.96 |

The long history is generated, since a million commits take hours on MinIO. So it has no dead rows or tombstones. Packs had already bounded the names in `log/`. With packing turned off, the benchmark shows 3.0 at 30,000 entries on MinIO, or 0.3 ms for each 1,000 names.
With packs of 4,096 entries, two runs on MinIO gave 1.00 and 1.15, so packs now have at most 1,024. A packed entry keeps its object for 10 to 20 s, which the benchmark omits: at 100 commits a second, that adds an estimated 0.3 to 0.6 ms on MinIO, whatever the log's length.

## An idle bucket

Two aggregators and two shards on MinIO sent 42.3 requests a second. They now send 1.8 after a minute, and 3.0 in the first 25 s, while the retry hints still write entries. Most of that gain is the aggregators': idle renewals use the last confirmation (`confirmed_time`), and followers do not poll. The log's part:

| Sender | Before, a second | Now, while the log does not grow |
| --- | --- | --- |
| The leader's check for a successor | 1 | 1 |
| The scrubber | Up to 48 GETs | One GET in 20 s from each of three loops |
| The collector | 0.3 or 0.4, and 0.1 more for each 1,000 live objects | 0.4 to 0.6, however many there are |
| The reference sweep | 1, or 2 if there are references | A fifteenth of that, after one complete pass |

**The cost:** an idle bucket is read back 320 times more slowly, so a damaged object is noticed late, or once the log grows. A missing one is still found by the collector's listing. Other stores bill no request, and keep the full rate.

## Options that lost

| Option | Why not |
| --- | --- |
| Idle renewals wait for the leader's next check | It was built (e124fc8c), and keeps every reply linearizable. But a reply takes up to 1 s, which a follower's timeouts would have to allow for. |
| A least interval between entries | It would save the leader's time, but the limit on computing tokens turns each 10 ms of latency into idle shards |
| Pipelined entries | They save half a write, but a successor would no longer prove its predecessor's commit |
| Small sums inside the entry | They save a write only for tiny models, and sums must be erasable |
| The group commit on the event loop instead of a thread | An estimated 1 ms |
| PUT and LIST together on a directory or PostgreSQL | A directory has no round trip. PostgreSQL needs two transactions, each of which waits for its standby. |

Wrong guess: that the rules were the leader's largest cost. At 2,400 rows a second they took about a tenth of a core.

## What stands in the way

The rules' profile is flat: no function has more than 9% of their time, and they now need about 5% of a core at the target. A commit takes the leader six turns of its event loop, of which one could go. The rest of the latency is the store's two fsyncs for each of 2.5 writes.

`verify` was profiled on a run of 1,341 steps, and left unchanged. Its time is spread over reading and checking six events a step, and its largest single function has a tenth. Only checking the phones in several processes would change its 118 s much.
