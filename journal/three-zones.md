# Three zones at the nightly peak

[fleet-at-twice-the-speed.md](fleet-at-twice-the-speed.md) has later runs.

## The question for a cluster

Do 10,000 training phones, of 1,000,000 enrolled, keep their guarantees and their rate while 50,000 phones check in within a minute, and while the leader's zone is
cut off or destroyed? One machine cannot answer it. The phones alone need over 200 GB and about 100 cores, and with 200 phones on shared cores the
servers' timeouts already measure the scheduler.

## The machines

394 virtual cores, each about 2.4 times slower than our own. Each zone had a store member, two aggregators and 28 shards. Another 28 shards started 10 s after each fault, as an autoscaler's would. A phone needs 50 to 70 MB, so
10,000 took 25 machines of 32 GB. `benchmarks/results/scale_three_zones_first.json` has the results: 21% of the check-ins within 2 s, a gap of 20 s and under 3% of the rate
for 200 s after the partition, and 13 s and 44% after the destruction. [The second run](#the-second-run) replaces them.

The first attempt [collapsed by itself](connection-storm.md). The second had the fixes up to "Give relayed calls at most half of the leader's time", and kept references on each shard machine's disk, in place of a bucket.

## What held

- No violation in 341,008 steps and all histories, through the second collapse. `verify` ran on 25 machines at once, and on two it timed out on the store's two remaining members. It passed there when repeated.
- With a large run's limits, distance costs latency but no throughput. The rate rose throughout these minutes, so each 30 ms period is compared with the mean of its neighbours.

| Round trip, ms | 2 | 30 | 2 | 30 | 2 |
| --- | --- | --- | --- | --- | --- |
| Tokens/s, in 15 to 24 s | 793,000 | 853,000 | 948,000 | 1,071,000 | 1,150,000 |
| From grant to receipt, median, s | 1.20 | 1.52 | 0.88 | 1.20 | 1.48 |

Small limits were not measured again. Their throughput is the limit over a pass and a commit, and a commit is about five round trips in sequence.

## The burst

| Median and p99, s | `runs` | Up to the end of `join` | Up to the grant or hint |
| --- | --- | --- | --- |
| | 0.72, 1.9 | 2.9, 8.8 | 2.9, 7.7 |

The hint itself takes 40 ms. The time is the leader's, which held the GIL in 78% of the samples: 12% of those in relayed calls, 9% in commits' rules, 6% in renewals, 6% in snapshots, and 38% outside its event loop.
Batches then started one at a time with a pause after each, so 15 senders waited for each other however small their batches were. They now share one pause, which has not run at this size.

The 38% was a misreading. [check-ins.md](check-ins.md#answers-without-the-leader) has the cause and the fixes.

## The partition

The election took 3.4 s, and chose a machine whose host withheld about 60% of its time. For 50 s commits took over 5 s, so the ledger saved up to 190,000 tokens a second of which few were acknowledged. All phones joined again.

Then commits were fast again, but throughput stayed at 5,000 tokens/s with the leader at full load, also after the partition had ended. My fix of the first collapse had caused this one. A batch outlived its callers,
so up to 84 x 2 x 64 calls were in progress, and each was answered after its phone had been refused. The phones recorded 355,000 `store_unavailable`. This cause is inferred from the counters, without a profile.

A model of that queue (`tests/rpc/test_batching.py`) shows the same state: 448 of 2,400 phones join in a minute at a leader that could serve 6,000. With batches that shrink, and the newest calls first, all do.

## The destroyed zone

It hit the stalled leader 20 s into a second burst, so it says little about a loss at peak. A faster machine took over, and one election was repeated. Receipts resumed after 13 s, and throughput was
504,000 tokens/s from 30 s on, with the joins of 10,000 phones and the stand-ins still draining. The stand-ins' own machines fell up to 45 s behind in that burst.

## The second question

Do the same 10,000 phones get their check-ins answered, and recover from a zone's loss, once a batch of calls commits once, a full shard defers a slow `join`, and shards shed the
joins that the leader cannot answer? And do references in the replicated store leave its commits alone at that size? The rejoining phones and their handshakes are what one machine cannot hold.
Half the cores must do, so steps have 512 tokens and two shards share a core. The leader still sees 84 shards.

## The second run

One run at 22b2e6a3, on 211 virtual cores for 45 core-hours, with 10,010 training phones and 2 ms between the zones. The 84 shards shared 42 cores, and the 28 replacements 14. Hosts withheld up to 45% of a shard machine's
time, and half of the first leader's. The rate was 186,000 tokens/s, or about 380 steps a second, which is half of the first run's or less. `benchmarks/results/scale_three_zones.json` has the summary.

| | Goal | First run | Second run |
| --- | --- | --- | --- |
| Check-ins answered within 2 s | 99% | 21% | **93%.** Median 1.0 s, p99 4.0 s. |
| Most hints that end in one second | | 144 | 37 |
| Training during the burst | 90% | 90% | **63%** |
| Longest gap between receipts: partition; destruction | 10 s | 20 s; 13 s | 0.2 s; 2.4 s. Both elections took 2.5 s, and slow phones' receipts filled the first. |
| Back at 90% of the rate | 60 s | Never | 37 s; 35 s, once the replacements had started. Until then 57 to 77%, on two thirds of the shards. |
| Waits of over 20 s for a step | None | Nearly all | **1,524 of 9,639; 1,611 of 10,045.** Without a fault, 755 to 936 of about 12,000 steps. |
| `store_unavailable` at the training phones | | 354,870 | 109 |
| `verify`, with all histories | No violation | None | None, in 151,421 steps |

- **The faults did not exercise the shedding of joins.** Each election ended before the shards' views expired, so the surviving shards' phones did not join again. Both new leaders had better hosts than the first run's.
- **The late check-ins** were slow in `runs`, by up to 15 s. A tenth of the stand-ins are new phones, whose `runs` asked the leader for a credential. That is inferred: the rows do not name them. It now needs
  no leader with a current enrolment secret, which has not run at this size. The ledger enrolled 4,934 of about 5,000 new phones, although most joins were deferred.
- **Training during the burst** probably lost its cores to 100,000 handshakes. The shards' cores were full before and during it, and half as many as in the first run.
- **The store's throttle held:** no commit timed out outside the faults. But it refuses nearly all references at this size. The one shard that I read had 623 writes and 30,163 failed ones.
  So such a fleet needs a bucket for its references to outlive a shard.
- The round trips of 30 ms, and a fault during a burst, were not repeated.

## What stands in the way

| Obstacle | Evidence |
| --- | --- |
| One Python process does the ledger, leases, snapshots and rounds | With 84 shards and a fifth of a Zen 5 core, it [often does not recover from an election](connection-storm.md#a-slow-leader). |
| The election ignores a candidate's speed | The first run's 200 s |
| A saturated fleet queues a lost zone's phones behind each other | The waits of over 20 s |
| A shard pays two TLS handshakes for each check-in | The 63% |

## 500 shards

    python -m benchmarks.scale.ledger_load --store replicated --shards 500 --processes 14 --aggregators 6 --shape pythia-14m \
        --pass-seconds 5 --workers 1 --computing-tokens 1600000 --seconds 20

On 32 otherwise idle Zen 5 cores at 4dd45403, one run acknowledged 102,554 tokens/s, which is all that the timers allow. It had one leader, no failed commit, and no gap over 0.19 s.
A receipt took 74 ms at the median and 192 ms at p99. The leader used 55 processor seconds of the command's 77 s, and each follower 22. The shards are stand-ins without phones, and no fault was injected.

None of three earlier attempts had ended within two minutes. All shared 18 cores with other work, at load averages of 90 to 180, so they cannot separate the design from the machine.

| Attempt | What the log shows |
| --- | --- |
| All shards start at once, before any leader; four aggregators | Each read the store up to eight times a second, and no leader lasted. A client now waits five times its last read. |
| The same with that change | Abandoned writes of the shards' challenges counted against the log's own requests. Those are now exempt. |
| 25 shards start each second, with the storm's first fixes | Renewals began to time out about 25 s in, and later the store's requests did. |

Every shard renews its lease at the leader once a second, and nothing batches renewals. By the 6% above for 200 a second, 500 would take about a sixth of a slow core, without their HTTP.
The rounds a second at saturation, which [overlapping commits halved](commit-pipeline.md#what-it-costs), were not measured again either. From three aggregators on, the leader now takes no submissions, which should help.

## `verify`

With 1,000,000 phones and 7.7 million updates, it took 192 processor-seconds, and now 101. Each change was timed once at a tenth of that size, on a loaded core.

| Cumulative | Seconds |
| --- | --- |
| Before | 21.2 |
| NumPy sums for 512 updates at a time, instead of each phone's | 17.4 |
| Records that are not frozen, sketches decoded in batches, and rows encoded in lists of 256 | 12.0 |
| Rows encoded at once again, since 65,000 waiting objects probably missed the cache | 8.7 |
