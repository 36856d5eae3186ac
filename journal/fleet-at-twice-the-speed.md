# 40,000 phones at twice the speed

## Questions, written before the runs

Release 0.5.0 needed 1,598 s for 40,000 phones in three zones. That layout has 221 cores and over 200 GB of phones, so one machine cannot hold it.

1. Where does the time go in 0.6.0 on that layout: in the first wave, at the peak, and after the loss of the leader's zone?
2. Do the changes that one machine has measured add up to twice the tokens a second of 0.5.0, on the same machines?
3. Do 50,000 check-ins in a minute get their answers, and at what load does the system break?

## Method

The commands are [those of the first such run](earlier-measurements.md#40000-phones), with seed 607, no evaluating phones, and the replicated store: 40,000 phones, 5,008 at once, mixed links, 2 epochs, default limits.
The model is the tiny load-test model, pretrained on the same text, so the runs say nothing about accuracy or a 1B model's speed.

| Role | In each of three zones, 2 ms apart |
| --- | --- |
| One store member and two aggregators | 1 machine of 6 cores |
| 20 shards, each pinned to a core | 5 machines of 5 cores |
| Phones, outside the zones | 16 machines of 8 cores in all |

The machines are shared virtual AMD EPYC, and their network is a tunnel that uses their own cores. Each read `/proc/stat` and its servers' processor times every 2.5 s, and their metrics at least every 10 s.
Latencies come from the phones' histories, through `benchmarks.scale.timeline`. Each configuration ran once, and all runs together took 270 core-hours.

The faults come at about the same shares of the tokens as in the run of 0.5.0. The leader's zone is cut off from the other zones, but not from the phones, for 60 s instead of 120. The next leader's zone is destroyed at half of the tokens,
and only its member is replaced.

## The table

The first column is a review's run of 72c04c1f, on other machines and another day. The second is e2aaaebc. The first may count the sent bytes at another interface.

| | 0.5.0 | 0.7.0 |
| --- | --- | --- |
| **Duration** of 652 million tokens | **1,598 s** | **714 s** |
| Limit at the cost of a step, on the shards that could commit at each moment | 980 s, at 78 ms | 583 s, at 41 ms |
| Limit of the model's own time on 60 cores. It is measured, and no roofline. | 324 s, at 29 ms: 4.9 times | 180 s, at 16 ms: 4.0 times |
| **Seconds until 50%, 90% and all** | | |
| The first 5,000 phones had a receipt | 90, 154 | 8, 13 |
| Tokens were acknowledged | 815, 1,326, 1,598 | 275, 570, 714 |
| Phones had their last receipt | 905, 1,439, 1,598 | 315, 610, 714 |
| Machines of phones had finished | 1,575, 1,583, 1,598 | 657, 679, 714 |
| **Tokens/s; a step's median and p99; longest gap between receipts** | | |
| First wave | 1,700 for 70 s; 54 s, 61 s; 12.9 s | 890,000 for 20 s; 4 s, 10 s; 0.3 s |
| Peak | 438,000; 1.6 s, 10 s; under 1.5 s | 1,327,000; **2.6 s**, 10 s; 0.1 s |
| The leader's zone is cut off | 304,000; 1.9 s, 30 s; 7.5 s | 839,000; **3.2 s**, 14 s; 2.5 s |
| Healed | 600,000; 1.5 s, 9 s | 1,320,000; **2.7 s**, 10.5 s |
| A zone is destroyed, and 40 shards remain | 507,000; 1.7 s, 11 s; 2.6 s | 887,000; **3.1 s**, 10.5 s; 2.1 s |
| **At the peak: computing, disk, other tenants, idle; MB/s sent** | | |
| Shards' machines, with their fifth core | 51%, 1%, 5%, 43%; 76 | 76%, 0%, 4%, 20%; 133 |
| A shard's own core | 59% | 88% |
| Store and aggregators | 35%, 4%, 9%, 52%; 48 | 37%, 8%, 11%, 44%; 24 |
| Phones | 39%, 1%, 6%, 54%; 32 | 63%, 2%, 2%, 33%; 10 |
| Mean commit | 0.35 s | 0.06 s in most periods of 10 s, and up to 0.26 s |
| Elections without a fault; for the two faults | 11; 2 for the first | 0; 1 each |
| A replaced member was complete | Not in 9 minutes | In 8 s, at entry 28,000 |
| Most blobs on a member | 34,600 | 8,300 |

`verify` found no violation with the histories of each of the 16 machines: 675,831 steps and 316,761 phone updates. It did not get the shards' audits. A member answered 503 only while it was cut off or catching up.

- **The median step is slower.** Saturated shards queue the steps that they have admitted: 2.0 s from grant to receipt at the peak, against 1.0.
- **After either fault**, the remaining shards were over 95% busy within 20 s. They reached 90% of their later rate within 30 s, since moved phones first send keyframes.
- **The peak has one dip.** From 40 to 60 s, commits took 0.25 s, shards fell to 55% busy, and refused 1,385 steps with `aggregation_backlog`. The leader logged a slow member then. The cause was not isolated. Without the dip, shards were 96% busy.
- **The last ones.** 99% of the tokens were done at 635 s, and the last 30 s were one phone. One machine of phones lost 26% of its time to other tenants, and a fleet's parts do not share work.

## Both versions on the same machines

0.5.0 ran for 210 s, directly before the run above. The cells cover the first 140 s, which had no fault.

| | 0.5.0 | 0.7.0 |
| --- | --- | --- |
| Tokens/s | 350,000 | 1,264,000 |
| The best 20 s, of all 210 for 0.5.0 | 688,000 | 1,600,000 |
| A shard's busy share; ms a step; of that the model | 53%; 88; 31 | 87%; 40; 16 |
| 90% of the first wave had a receipt | 66 s | 13 s |
| Elections without a fault | 3 | 0 |

## The runs in between

| Commit | Run | Result |
| --- | --- | --- |
| f48a332c (0.6.0) | 316 s, with the partition | 430,000 tokens/s. The first wave needed 18 s and no election, so that was already fixed, and the cause of 0.5.0's elections remains [an inference](connection-storm.md). A step cost 93 ms, more than in 0.5.0: a third each in the shard and its two child processes. Members were unhealthy for half of the time, and 99% of one shard's writes of references failed. Whenever commits took 0.4 s, shards were 42 to 57% busy. The partition's gap was 6.1 s. |
| 644df249 | Whole, with both faults | **1,016 s.** 99% of the tokens took 869 s, and the median machine of phones finished at 707 s. One such machine lost 29% of its time to other tenants, and its steps took over 10 s. Its phones were alone for the last 5 minutes. Both gaps were 2.8 s. |

So the whole run's duration depends on the slowest machine of simulated phones, and one of two whole runs missed 800 s for that reason.

What each change gains alone was measured on one machine:
[passes](narrow-passes.md), [the codec](codec-kernels.md), [the rest of a step](step-overhead.md), [the phone](phone-step-cost.md), [scheduling](fleet-scheduling.md),
[the aggregators' transport](multiplexed-requests.md), [receipts](receipt-latency.md), [the ledger](ledger-cost.md) and [the members](store-members.md).

## Pushing further

One run of de6ce360 had 1,000,000 enrolled phones, and 10,000 training ones with three times the text. Stand-ins on five more machines made the check-ins (`benchmarks.scale.peak.check_ins`). `verify` was not run.

| Load | Check-ins answered in 2 s; p99 | Tokens/s, and before | What happened |
| --- | --- | --- | --- |
| 10,000 phones | | 1,160,000 in first visits, and 1,650,000 later | Shards 97% busy |
| 50,000 check-ins in 60 s | 100%; 0.6 s | 859,000 of 1,163,000: **74%** | A check-in costs a shard about 17 ms. [The handshake is the largest part](fleet-scheduling.md#where-a-deferred-check-ins-time-goes). |
| 100,000 in 40 s | Over 99.9%; 0.9 s | 562,000 of 1,203,000 | The leader used 0.94 of a core, so about 2,500 a second is its limit. Training was back within 10 s. |
| 50,000 in 60 s, and the leader's zone is cut off for 45 s | **93%**; 4.2 s | 563,000 of 1,643,000 | One election, and a gap of 3.8 s. The rate was 200,000 for 20 s, while check-ins and moved phones shared 40 cores. |
| 52 of the 60 shards are killed for 70 s | | 33,000 at worst, and 190,000 after 30 s | The other 8 refused with hints, and stayed 97% busy. The rate was 1,480,000 within 20 s of the restart. Some deferred phones waited 8 minutes for a step. |

Nothing collapsed, and nothing needed an operator. More than 60 shards, more than 10,000 training phones, and very uneven phones did not run on separate machines.

## What stands in the way

The run takes 2.2 times the model's time of 0.5.0, and 4.0 times today's.

| Obstacle | Measurement |
| --- | --- |
| A step is still mostly not the model | 25 of 41 ms. The codec is [about 3,200 small calls](codec-kernels.md), and the event loop's profile is flat. |
| The model is 2.5 times above its roofline, and a first visit still runs the forward pass twice | [narrow-passes.md](narrow-passes.md) |
| The faults take a third of the shards for most of the run | 583 s instead of 462 |
| The limit on computing tokens | It allows 417,000 tokens over the time of a pass and a commit, so commits over 0.25 s idle the shards, as in the dip. |
| The leader is one process | 0.65 to 0.8 of a core at the peak |
| The tail | 79 s for the last 1% of the tokens |

## A possible cost in accuracy

A round's size follows the tokens in flight, and saturated shards hold more of them. After 85 million tokens, the phone stream had 100 rounds, against 302 with 0.6.0. The whole run had 802, against 2,133 with 0.3.0.
The mean training loss from 10 to 85 million tokens was 4.516 and 4.514 in two runs, against 4.504 in one of 0.6.0. From 85 to 135 million it was 4.509 and 4.505, against 4.497. That is about 1% of perplexity.
The runs differ in the order of their steps, and this model has almost nothing to learn, so it is a lead only. No held-out text was scored.

## The small main job

    CHECKOUT/.venv/bin/python -m benchmarks.speed.main_job --data forum/train.jsonl --eval-data forum/held_out.jsonl --users 48 --user-seed SEED --seed SEED

72c04c1f and e17a3034 ran alternately on one idle machine of 32 cores. Each cell has 0.5.0, and then 0.7.0. The first pair had cold caches.

| Seed | Perplexity | Training kB a phone | Training, s | Step's p99, s |
| --- | --- | --- | --- | --- |
| 11 | 59.93, 58.98 | 1,533, 1,478 | 99.7, 95.0 | 18.7, 15.8 |
| 12 | 58.36, **58.98** | 1,805, 1,708 | 115.3, 108.4 | 13.5, **15.1** |
| 13 | 61.43, 60.29 | 1,036, **1,043** | 73.1, 71.1 | 13.5, 12.2 |
| 14 | 60.11, **60.47** | 1,476, 1,446 | 111.9, 89.5 | 13.9, 12.3 |
| 15 | 58.09, 57.85 | 2,255, 2,092 | 147.8, 140.6 | 15.0, 13.2 |

[Ten other fleets](cost-of-0.6.0.md) had trained 20% faster with 0.6.0 than with 0.5.0, and these train 8% faster. The fleets differ, so that comparison does not show whether 0.7.0 lost anything.
