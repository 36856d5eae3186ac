# Where the time goes

## Questions, written before the runs

One machine of 32 cores would need over four hours for one of these runs.

1. With real pythia-1b and full-length phones on separate machines, how far is the run from the hardware's limit, and what do the machines wait for?
   Guess: the limit on tokens in gradient passes makes the run 800 serial passes and commits, so their latency decides the duration.
2. At full length, how many bytes does a phone transfer, and how accurate is the adapter beside that of `--codec none`?

## The job and its size

pythia-1b, cut 2, rank 8, 5 epochs. **32 phones, not 40,000**, each with 500 samples of 128 tokens: 10.2 million tokens in 10,080 steps.
Users are joined: 24 phones have English chat, and 8 the programming forum. These corpora fill 48 phones. The rented core-hours covered three runs of 32.

Each phone is one process on 2 virtual cores, downloads and decodes its own package, and has a throttled link: 13 Wi-Fi, 13 4G, 6 3G.
Shards have 8 virtual cores, two aggregators 4, and three store members 2, each on its own machine. The cores are shared Zen 4 with 220 to 380 G int8 operations a second,
against 744 on the Zen 5 of other entries. Traffic passes through tunnels on the same cores. The calibration and the codec's kernels were cached. The phones' other kernels
were compiled during the run. Each configuration ran once. `benchmarks/timeline` records a run and prints the figures.

## The table

Run 1: commit b153fb59, with row prediction, the compensated package of 66 MB, and the coding of its own size. It had 13 shards with `compute.threads_per_step = 8`, since the run
may have 12.6 gradient passes at once. No fault, no intervention.

Run 2: commit aa8e0c87, which divides a pass among processes, with the package of 75 MB and the coding of 40,000 phones (`assumed_tokens_per_weight = 2400`). It had 16 shards with default settings.
**It is not a clean run.** It had [experimental rules for rebalancing](#why-the-last-ones-were-last), and every shard was restarted twice, for about 45 s each time. Their records were concatenated.
Four shards shared their machines with idle ones of run 1.

| | Run 1 | Run 2 |
| --- | --- | --- |
| **Duration**, from the stores' start to the export | **4,426 s** | **3,105 s** |
| **Limit** | **1,075 s**, so the run took 4.1 times as long | **870 s**: 3.6 times |
| How it is counted | 3,236 MFLOP a token (one forward pass, one backward pass, the head) over the sum of the shards' measured int8 rates. The slowest phone's link alone needs 1,053 s, and the median phone 237 s. | The same. Slowest phone 767 s, median 230 s. |
| **Phases**: seconds until 50%, 90% and all had finished | | |
| Start-up: stores; `init`; aggregators | 2, 2, 2; 15; 24, 28, 28 | 1, 2, 2; 16; 31, 31, 31 |
| Start-up: shards | 51, 61, 63 | 64, 75, 101 |
| Download | 92, 400, 401 | 134, 483, 485 |
| Package decoding | 114, 420, 424 | 158, 503, 519 |
| Epoch 1 | 1,051, 1,550, 1,774 | 1,045, 1,272, 1,519 |
| Epoch 2 | 1,638, 2,443, 2,649 | 1,448, 1,620, 2,026 |
| Epoch 3 | 2,314, 3,090, 3,201 | 1,771, 2,000, 2,416 |
| Epoch 4 | 3,045, 3,726, 3,868 | 2,113, 2,349, 2,743 |
| Epoch 5 | 3,660, 4,342, 4,407: a tail of 66 s | 2,471, 2,653, 3,075: a tail of 422 s |
| The shards' last steps | 3,659, 4,351, 4,405. The first shard was done at 2,621. | 2,539, 2,780, 3,073. The first at 2,472. |
| Drain; export | 4,412; 4,426 | 3,095; 3,105 |
| **Requests**, at the phone: median, p99 | | |
| A step, from its first attempt to the receipt | 15.5 s, 47.4 s | 9.1 s, 40.7 s |
| `forward`, which after epoch 1 is the whole step | 11.6 s, 31.7 s | 6.3 s, 29.0 s |
| `backward` | 7.5 s, 23.5 s | 5.0 s, 19.7 s |
| `admit` | 0.12 s, 9.1 s. Another 5% were refused after 10 s. | 0.10 s, 0.83 s |
| `update`; `join` | 0.21 s, 1.1 s; 0.22 s, 1.2 s | 0.20 s, 1.5 s; 0.21 s, 1.2 s |
| **Shares up to the 90% mark**: computing, sending, disk; waiting | | |
| Shards | 40.5%, 0.3%, 0.1%; **37.8% idle threads within a pass**, **19.1% without a phone**, 1.2% for phones, links and coders, 0.9% for a commit | 59.4%, 0.8%, 0.1%; 13.2% without a phone, 11.8% for phones, links and coders, 7.5% idle within a pass, 3.7% for the hypervisor, 3.6% at the limit on passes |
| Phones | 18.3%, 8.1%, 0.1%; 44.8% for the shard's reply, 20.0% finished, 6.4% idle thread within a computation, 2.2% for admission | 30.4%, 9.4%, 0.1%; 39.6% for the shard's reply, 8.2% finished, 7.0% within a computation, 3.6% for the hypervisor, 1.4% for admission |
| Leading aggregator | 11.5%, 14.9%, 0.2%; 67.3% for updates, 6.2% within a commit | 15.2%, 14.0%, 0.2%; 57.6% for updates, 10.7% within a commit, 2.3% for the hypervisor |
| Other aggregator | 2.8%, 8.5%, 0.3%; 81.1% for updates and versions, 7.4% within a commit | 3.8%, 7.8%, 0.2%; 73.3%, 10.8%, and 4.2% for the hypervisor |
| Store members | 12.0%, 12.1%, 1.8%; 74.1% for requests | 15.3%, 11.7%, 2.6%; 65.6% for requests, 4.8% for the hypervisor |
| **Why the last were last** | Download: 3G. Training: their shards had more work or less speed, and kept them while others were idle. | The last two had 3G, so they started 350 s late and spent 900 s on their links. The very last was also on the slowest shard. |

Computing is processor time. Disk is the threads in uninterruptible sleep, sampled twice a second. A server is sending while a socket has unacknowledged bytes, which counts as one core
and includes delayed acknowledgements. The shards' and aggregators' gauges divide the rest. A phone's states come from its own log of computations, link delays and requests.
In run 1, "within a pass" includes time that the hypervisor took: 1 to 32% of a shard, in one sample of 40 s.

## Why the last ones were last

The first phone finished after 2,334 s, and the last after 4,410 s. The last four had Wi-Fi or 4G and no failed request. They waited 2,400 to 2,900 s for replies, against 1,270 s for the first.
Two shared a shard with three phones, and two the slowest shard (45 tokens a processor second, against 50 to 62). Three shards were idle for the last 40% of the run.
The short tail from 90% hides this: the loss starts at the first idle shard.

Phones moved 5 times. A shard moves only a phone with no step in flight, and on a saturated shard a pipelining phone always has one.

Run 2 tried three changes in turn, with 16 shards. The second and third each needed a restart of all shards. The source has all three, with the differences below.

| Rule | Moves | Phones on a shard | Tokens/s |
| --- | --- | --- | --- |
| Also refuse a phone with steps in flight, which finishes them and then moves. Saturated: jobs wait, and all workers are busy. | 48 in 5 minutes | 1 to 4. A pass on 7 of 8 workers left its shard unsaturated, so that one collected phones. | About 2,700, in epoch 1 |
| Saturated: more than half of the workers are busy | 500 in 9 minutes | 0 to 7, without converging | 3,300 to 3,400, in epochs 1 and 2 |
| The target is one random shard, if it qualifies, and a shard moves one phone in 15 s | 27 in the first 5 minutes, then none for 8 | 2 on each | 5,800, in epochs 3 and 4 |

The rates are not comparable, since a step of epoch 1 takes about 1.5 times as long. The oscillation has a cause: a phone needs up to 30 s to finish its steps, a referral is forgotten
within seconds, and all shards choose the same least loaded target. The source applies the last rule only to phones with a step in flight, after 30 s above the mean load in which the shard has moved no phone.
Other phones move as before, so a shard with hundreds of phones is not limited to that pace. A leaving phone stays in the queue until it is overdue. In a model of 16 shards with 0 to 4 phones
(`tests/shard/test_routing.py`), each ends with 2. That form has not run with pythia-1b.

Without any of this, the divided passes had turned rebalancing off, because saturation compared the number of passes with the number of workers.

## Bytes and accuracy

The baseline has `--codec none`, weights in 16 bits and unthrottled links. It ran beside run 1 on other machines, with the same commit, text and seed, for 5,419 s. Its shards were restarted
to try other thread counts. `verify` found no violation in any run. Stock PEFT scored 40 held-out users, with 35,539 tokens, on the original weights. The base model has a perplexity of 46.16.

| Mean of a phone | Baseline | Run 1 | Run 2 |
| --- | --- | --- | --- |
| **All bytes at the sockets**, MB | 5,976 | 143.4 | **123.2** |
| Download | 615 | 66.1 | 74.7 |
| **Training** | 5,362 | 77.3 | **48.5**, at most 54.4 |
| Of that: activation; final hidden state; head gradient | 1,306; 1,306; 1,306 | 35.6; 0.4; 7.6 | 23.7; 0.4; 5.0 |
| Cut gradient; phone updates; syncs; audits | 1,302; 38; 66; 26 | 19.3; 8.1; 5.1; 0.5 | 8.8; 5.4; 3.7; 0.8 |
| Processor seconds | 4,553 | 1,573 | 1,570 |
| **Perplexity** | 22.10 | 22.61: **+2.3%** | 22.55: **+2.0%** |
| On chat; on the forum | 14.77; 25.50 | +1.9%; +2.4% | +2.5%; +1.9% |
| Share of the baseline's loss reduction | | 96.9% | 97.3% |

**Both runs fail the gate** of 1% and 98%, and run 2 misses the goals of 80 MB and 20 MB. Each is one pair, with the same baseline. The standard error over users is 0.4 to 0.5%, and the order of steps adds an unknown amount.

- Run 1 precedes today's defaults, which have half the gradient noise at this size and a finer package ([compression-gate.md](compression-gate.md)). No real pair has both.
- Run 2 gives the bytes of 40,000 phones' coding to a run with under 1/1,000 of their text, so its perplexity is not that fleet's. It also had 16 passes at once instead of 13.
- With six times the gradient noise and the finer package, run 2 was no worse than run 1. So gradient noise is probably not the main cost. The package, the activation's error and the order of steps were not separated.
- Run 2's bytes include 692 moves between shards and the restarts. Only 2 steps of later epochs needed keyframes, against 167 after run 1's 5 moves, before the references were in the store.

## What stands in the way

The aim is twice the limit. For ten minutes of later epochs with two phones on each shard, run 2 acknowledged 5,800 tokens/s, where the limit is 11,750. That is 2.0 times, without start-up, first visits or tail.
The shards then computed for 76.7% of the time, had idle workers within a pass for 11.8%, and waited at the limit on passes for 5.5%.

| Obstacle | Measurement |
| --- | --- |
| Phones are not rebalanced, and the source still has that bug | 19% of run 1's shard time had no phone |
| A first visit runs the forward pass twice | The median phone's epoch 1 took 896 s in run 1, and the others 539 to 619 s |
| A pass is above its roofline | A shard acknowledged 40 to 62 tokens a processor second, of 71 to 112. Dividing passes among processes did not raise that. It cut the idle time within passes from 38% to between 8 and 12%. |
| Slow links start late, and are not given priority to catch up | Run 2's tail of 422 s. A 3G phone's link alone needs 767 s. |
| The run has 800 serial passes, so more machines do not shorten it | At 2.0 to 3.7 s a pass on 8 cores, that is 1,600 s or more. Only faster passes, or a higher limit, get below it. |

The guess about commits was wrong: they took 0.1 s, and the store, the aggregators and all disks were mostly idle. Threads were the first obstacle. In run 1, a pass's main thread ran for 68% of the time
and its seven others for 49%. `GOMP_SPINCOUNT=100000000` shortened a step with both passes from 4.9 to 6.3 s to between 3.9 and 4.7 s, in short samples on different machines.
