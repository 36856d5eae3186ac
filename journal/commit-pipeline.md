# Overlapping group commits

## Problem

The first comparison of the commit log with the PostgreSQL store of 0.4.0 was a loss at cloud latencies. With 60 ms added to each store request, a receipt took twice as long.

A commit needs three requests in sequence: the sum's PUT, the entry's PUT, and the LIST that confirms it. It also waits about 60 ms for the log's previous entry. So the floor is 240 ms, where PostgreSQL
needed two round trips. But a shard had one submission in flight, and so had an aggregator, so an update waited for up to one commit at each. The shard also summed only between its commits.

## Changes, each by itself

pythia-14m's shape, 8 shards, 20 steps a second, a directory in memory with 60 ms a request, 3 loaded cores. A receipt's latency in ms, for each run:

| | Median | p99 | Hedged submissions |
| --- | --- | --- | --- |
| Serial commits, new estimate of the latency | 463, 434 | 863, 878 | 0, 0 |
| Overlapping commits, old estimate | 290 | 557 | 9 |
| Both | 293, 291 | 415, 414 | 0, 0 |

- **Overlap.** Up to 3 commits on a shard and 6 on an aggregator, spaced by the last commit's duration over that number, and by at least 50 ms. It replaced the aggregator's rule of waiting for busy shards.
  I tried no other limits.
- **The estimate.** A shard hedges after four times its mean latency. The mean began at 62 ms and took 16 commits to learn, so a quiet shard hedged its first commits, and each hedge is a duplicate that makes a group be summed again.
  It now starts at 250 ms, and the first answer replaces it.

## Against 0.4.0

The method is that of [the ledger's entry](ledger-state-machine.md#commits-under-load). Each series alternated 0.4.0 with one new version, three times, on a machine that ran nothing else. All values are in the order of the runs.

| | 0.4.0, first series | Serial (first series) | 0.4.0, second series | Overlapping (second series) |
| --- | --- | --- | --- | --- |
| 0 ms, saturated: keys a second | 2,388, 2,425, 2,319 | 3,295, 2,518, 3,146 | 922, 2,252, 2,587 | 2,614, 2,985, 3,341 |
| 0 ms, saturated: rounds a second | 1.4, 1.8, 1.7 | 1.9, 1.5, 1.9 | 0.7, 1.7, 1.9 | 0.8, 0.9, 1.1 |
| 0 ms, 20 steps a second: p99, ms | 331, 289, 365 | 279, 337, 241 | 615, 313, 283 | 219, 293, 236 |
| 60 ms, saturated: keys a second | 2,500, 2,352, 2,491 | 2,140, 1,795, 1,759 | 1,988, 2,119, 2,400 | 3,143, 2,837, 3,061 |
| 60 ms, 20 steps a second: median, ms | 386, 437, 407 | 775, 827, 755 | 412, 413, 392 | 345, 365, 348 |
| 60 ms, 20 steps a second: p99, ms | 1,090, 1,299, 1,236 | 1,654, 2,039, 1,623 | 1,134, 1,114, 1,128 | 663, 663, 617 |

The host withheld 290 processor-seconds from the first run of the second series, so its 922 says nothing about 0.4.0. The shards of 0.4.0 also compute their weights with more state, which is part of the difference.
At 20 steps a second, a p99 rests on about 240 receipts. Both series preceded the shorter interval between the snapshots of a small state.

## What it costs

Without added latency, overlap gains no throughput, and **halves the rounds a second at saturation**: there are twice as many sums, and the leader's process adds them all. It used 12 processor-seconds in those runs, so it is probably the limit. The
ledger's rules need 0.15 s for 3,000 keys. Rounds grow instead, so the mean staleness fell from 2.1 to 1.2 rounds, while a step's version came 2.1 s after it instead of 1.4 s. The effect on accuracy was not measured.
That load is 2.4 million tokens a second, about 10,000 phones at 240 tokens a second each.

The next step would be to sum the rounds outside the leader's process, or to overlap only the time that a commit spends waiting for the store.
