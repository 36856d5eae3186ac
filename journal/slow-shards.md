# Excluding a slow shard

## Problem
A shard's load was its phones' remaining tokens, so one that was twelve times slower kept half of its phones after 100 s. The goal was to lose them within 20 s, with at most twice the fleet's p99 step latency.

## Options
| Option | Why not (reasoned, not built) |
| --- | --- |
| Weight the load by speed | Among four shards, the slow one still gets 3% of the steps, and those set the p99 |
| Time a fixed input | At 1B it takes seconds of a core, so it cannot run every few seconds |
| Compare with the shard's own past | It misses a shard that starts slow |
| Compare the time of passes alone | A shard with many narrow workers has slow passes and a good throughput |
| **Compare seconds for each token and throughput with the peers' medians** | |

The leader lists an outlier as draining in its runs, so routing, fallbacks and refusals needed no new rule. The shard also ends its waits for workers. Otherwise a hung pass would hold its phones for good.
The time of a running pass counts as a lower bound. A pass costs as much as 128 further tokens for each worker, or else a shard with small steps would look slow.

The measurement first expired on every idle shard. A hung shard with all the phones then had no peer to be compared with, so now only an excluded shard's expires.

## Result
`python -m benchmarks.promises.slow_shard`: four shards, 12 phones on 4G, a tiny model whose passes a timer extends to 0.25 s, on two loaded cores. The busiest shard gets the fault. One run a row.

| Fault | Last phone's receipt elsewhere | p99 before | In the 100 s from the fault | From 20 s on |
| --- | --- | --- | --- | --- |
| Ten times slower, before the change | None of 4 in 100 s | 4.8 s | 32.5 s | 32.6 s |
| Ten times slower | 11.9 s | 5.0 s | 9.3 s | 4.7 s |
| | 10.4 s | 4.7 s | 5.6 s | 4.7 s |
| | 11.3 s | 5.1 s | 7.2 s | 4.7 s |
| Hung | 10.8 s | 4.9 s | 7.6 s | 4.7 s |
| | 10.9 s | 4.9 s | 8.5 s | 5.1 s |
| Every pass fails, so that the shard exits | 4.2 s | 4.7 s | 6.1 s | 4.7 s |

The steps that the detection catches take up to 16 s, so the p99 of a shorter window more than doubles. The shards were saturated, and most of the latency before the fault is queueing.

A slow pass shows only once it has lasted five times the usual one. With passes of 10 s, as at 1B on one core, that is after about a minute. A shard that hangs in its first five gradient passes has no measurement, and is not excluded.
