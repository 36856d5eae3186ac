# From a submission to its receipt

## Problem

A step counts against the limit on computing tokens until its commit, so a fleet's rate is that limit over a pass and a commit. On 60 shards, f48a332c committed in 0.17 to 0.43 s, and its shards were
42% busy at the worst. The target is 1,500 steps and 830 joins a second, on cores half as fast as these.

    python -m benchmarks.scale.ledger_load --store replicated --shards 60 --processes 3 --aggregators 6 --shape load-test \
        --steps-per-second 25 --steps-per-phone-update 2 --rounds-per-second 8 --check-ins-per-second 830 --seconds 15

Timers stand in for the passes, and the members' disks are memory. All twelve processes share four Xeon cores, so the latencies include waits for a core, most of all the old version's.

| Three alternating runs | A receipt: p50; p99, ms | A `join`: p50, ms | Rounds a second, of 8 | Mean staleness | Cores: leader; mean follower |
| --- | --- | --- | --- | --- | --- |
| f48a332c | 250, 415, 426; 429, 1,048, 861 | 122, 222, 225 | 6.3, 5.2, 5.4 | 1.7, 2.4, 2.4 | 0.45 to 0.52; 0.20 to 0.23 |
| Now, with that day's changes to the log and the store | 33, 32, 48; 134, 157, 319 | 11, 11, 16 | 7.3, 7.2, 7.2 | 0.3, 0.3, 0.5 | 0.41 to 0.48; 0.13 to 0.16 |

## Changes

Each row adds to the one above. They are single runs at 600 steps a second without joins, which the four cores carry in every version.

| Change | A receipt's p50, ms | Leader's cores |
| --- | --- | --- |
| f48a332c | 111 | 0.45 |
| [Frames in place of HTTP](multiplexed-requests.md) | 103 | 0.49 |
| The next four together, and the log's cheaper rows | 39 | 0.38 |

- **Fewer followers for small sums.** Five followers each committed every 100 ms, to spare the store. The same number of commits through two waits less than half as long. A follower now serves as many
  shards as have 2 MiB in one sum each, from 4 to 32, and the interval counts only the aggregators that commit. So does the write budget, of which idle followers used to take a share.
- **Small commits overlap sooner.** The 50 ms between them now shrink with the sums' size.
- **The leader gets small sums with their commit,** instead of reading each from the store.
- **A full round wakes its thread,** which polled up to 200 times a second.
- **Followers get the log in their renewals.** Each listed all members ten times a second, and read every entry. They now read it every 4 s, after [a regression](bugs/follower-without-store.md). A follower that does not commit fell from 0.09 to about 0.06 cores, while the steps doubled.
- **Idle renewals rest on the log's own check,** once a second. The reply states that age, and the shard subtracts it from its view's 4 s. Two idle aggregators and two shards sent a bucket 2.45 requests a second
  in their first 25 s, against the 33 that a review of 72c04c1f counted. The follower's later check adds 0.25. About 0.5 were for an entry every 10 s, which now thins out with the idle time. An idle leader that loses the store is replaced up to 1.25 s later.

Large sums are no slower. Two alternating runs of each, with the median receipt in ms and the leader's cores:

| | f48a332c | Now |
| --- | --- | --- |
| pythia-1b's shape, 8 shards, 16 steps a second | 42, 40; 0.43, 0.45 | 35, 33; 0.37, 0.34 |
| distilgpt2's, 2 shards, 30 steps a second | 16, 13; 0.48, 0.36 | 9, 9; 0.26, 0.26 |

## The limit

| The leader's second, at the target | Count | Each | Cores |
| --- | --- | --- | --- |
| Rows of the ledger | 2,250 | 15 µs, as measured for the log | 0.03 |
| Joins | 830 | 25 µs for the frames, and 30 µs for the rules | 0.05 |
| Renewals, group commits, followers' versions | About 250 | About 0.2 ms | 0.05 |
| Rounds | 9 | About 3 ms | 0.03 |
| One entry for each group commit | 70 | Three requests of 25 µs | 0.01 |
| All, an estimate | | | 0.17 |

It uses 2.5 times that. In its profile, the largest item was the log's requests to the members. The log starts an entry whenever anything waits, so that part shrinks on a slower core:
with a third of a core, the leader carried the same load with a median receipt of 82 to 107 ms.

A receipt needs two writes to the store in sequence, the sum's and the entry's, and two further round trips. Half an entry's time and 12 ms of the follower's interval are waits.

## What stands in the way

| Option | Why not |
| --- | --- |
| One follower for all shards | It would halve the interval's wait at the same load on the store. But two use 0.27 cores each, so one slow core would not do. |
| A shorter interval | Each commit is two more synced files on every member, and their deletion. |
| Small sums inside the entry | It saves one write, but the log is never erased, and private runs rely on the deletion of sums. |
| The group commit on the follower's event loop | Its hand-offs between threads are about 1 ms, by estimate. |

The rounds a second [at saturation with large sums](commit-pipeline.md#what-it-costs) were not measured again, since that needs 32 cores.
