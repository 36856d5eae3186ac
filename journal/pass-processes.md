# Dividing a pass among processes

Unless stated otherwise, each figure is one run on 32 virtual Zen 3 cores (AVX2, no bfloat16) with distilgpt2. The "short run" has 32 phones
on 4G and 185,000 tokens. [performance.md](../docs/reference/performance.md) has the final figures.

## Problem

The short run may have 1,290 tokens in gradient passes, so its rate is that number over the duration of a pass and its commit. A pass took
0.84 s on 8 threads and 0.87 s on 5, and its commit 0.02 s. Steps waited 2.3 s for it, while two thirds of the cores were idle. A pass has about
3,000 short operations. Threads sleep between them, and wait for the GIL ([system-speed.md](system-speed.md)).

The run needs 66 TFLOP: 43 on the shards, 20 on the phones and 3 in the codec. The machine sustains about 1.4 TFLOP/s in float32, so training
cannot take under 47 s. With the shards' products in int8, the bound is about 38 s.

## Design

A shard forks workers after it has loaded its weights. A pass is divided by samples, and each part runs the blocks, the head and the backward
pass in one call. Every part has its own copy of the BOS row, with a share of that row's label term, so the parts' gradients add up to the
whole pass's. Only a repeated phrase that ends a sample, beside one that starts the next, can be judged separately where the two were judged together.

- Workers that keep the first pass's state were rejected on paper. They need three barriers a pass, and only 5 of 79 first passes were reused.
- A dead worker ends its shard, because a process with threads cannot fork another safely.
- Each part reads all weights, which costs about 0.11 s. So a part has at least 64 rows, and a model wider than 1,024 keeps its threads.

## What each change gains

| Change, each on top of the last | Whole command, s | Gradient pass, s |
| --- | --- | --- |
| Threads, with batched scoring and suggestions, and no garbage collection during imports | 134 | 0.84 |
| 8 processes a pass (5 gave 111 s and 0.68 s) | 101 | 0.60 |
| 12 for a gradient pass, and 4 threads for everything else. The codec's payload format changed too. | **110** | 0.54 |
| [int8 without VNNI](int8-products.md#without-vnni) | 94 | 0.41 |
| One kernel call for all blocks of a payload, and up to three computations at once on a large phone | 89, 85, 85 | |

The first row's evaluation and report take 5.6 s, where 9 to 13 s were measured before. Its first step starts after 7.6 s. Forking adds about 0.5 s.

**Wrong guess:** that unequal shards caused the slow last third of the run, at 1,500 tokens/s against 2,800. It kept that rate however
fast the passes became. One phone has 27% of the messages, and needed 0.64 s for each step on its one compute thread.

The third row also had a regression. The new payload format made one kernel call for each block, up to 2,700 a step, and each released the GIL.
Decoding took 0.4 to 1.5 s instead of 0.16 s, although it needs only 0.1 s alone.

**Memory.** At first, every pass of a narrow model went to a worker. Workers that ran whole steps grew to 0.5 to 0.75 GB each, with their own
heaps and kernel caches, and gained no time. Large undivided passes now stay on threads, and an idle worker trims its heap.

## What remains

925b52a took 224, 233 and 245 s alternately, so the gain is 2.5 to 2.9 times, where 3 was the aim. These are the users on which the changes were tuned, with
new seeds. Perplexity is 1.3% better on 70 held-out users, and 0.6 to 2.4% worse on the two users that earlier timings evaluated.

| Part of a run | Seconds |
| --- | --- |
| Imports and `init`, with cached calibrations | 3.6 |
| Loading, forking and the shards' leases. `simulate` transfers no package. | 4.8 |
| The first steps, at about 1,400 tokens/s | 5 |
| Both shards busy, at 2,400 to 3,850 tokens/s | about 44 |
| The end of training, at 1,600 to 2,300 tokens/s | about 20 |
| Sealing, export, evaluation and report | 6.8 |

One shard got 60 to 71% of the model's time in each run, and each shard runs one pass whatever its share of the limit. So the end now probably does run on one shard. The
lead is to move phones when their shard waits for that limit, and not only when it waits for a worker. It costs keyframes, and was not tried.
The last row of the table above also includes floating-point logits for the cancelled term, which are slower.

With 96 equal phones, the links cost nothing: steps wait about 4 s for a gradient pass, and 3G only shortens that wait.

## Tiny phones

Phones have three messages, so a step has 45 tokens. Runs of 400 or 1,000 phones were stopped after 40 to 60 s of training.

| | Tokens/s | Gradient pass, s | Commit, s | `store_unavailable` |
| --- | --- | --- | --- | --- |
| 2 shards with threads (400 phones) | 210 | 2.34 | 0.67 | 914 |
| Worker processes (400) | 420 | 0.34 | 1.04 | 505 |
| One thread codes all small steps; the new payload format (1,000) | 410 | 0.25 | 0.17 | 3 |
| 8 shards, and int8 (1,000) | 1,670 | 0.26 | 0.23 | 0 |

A whole run of 2,500 phones then reached 2,122 tokens/s with 26 busy cores, which is 70% of the rate of 96 packed phones. 925b52a reached 234 tokens/s in its first 40 s.

**Wrong guess:** that SQLite's write lock was the limit. Its holder was waiting for the GIL behind 30 threads. A shard spends about 50 ms
of Python on a step whatever its size, over half of it in the codec, so only more processes help.

**Not built: one pass for several steps.** In float32 the model took 335 ms for a tiny step, and 280 ms for as many tokens of a large one. Phones
used about half of the processor time, and the shards' Python a fifth. Batching would gain an estimated 10%, and needs a BOS row and an
adapter gradient for each step.
