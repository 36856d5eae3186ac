# The model's share of a step, and a shard with one core

Figures are processor time on a virtual Xeon (Emerald Rapids: AVX-512 with bfloat16, no AMX) whose load average was 25 to 90 on 32 cores. One program's time varied by 30%
between runs. So, unless stated otherwise, both versions ran at once on one core, on passes that were recorded in a real run. The scripts were throwaways.

## Problem

In the run of 40,000 phones, a step cost a shard 78 ms, of which 29 were the model. Each shard had one core, which it shared with two child processes.
A study by a model also counted that 87% of first visits ran their forward pass twice.

## The roofline

The load-test model has one block of width 32 on the shard, and 2,048 tokens. A step has 965 rows, and half of the steps are first visits. A core does about 145 GFLOP/s in float32.
The weights and a pass's arrays take about 3 MB, so memory does not limit it.

| Pass | MFLOP | Roofline, ms | f48a332c | Now |
| --- | --- | --- | --- | --- |
| First pass | 30 | 0.2 | 2.0 | 1.7 |
| The cancelled term: two products with the head | 253 | 1.7 | 3.2 | 2.1 |
| Gradient pass: the head, and the block both ways | 320 | 2.2 | 8.9 | 6.2 |
| A mean step | 460 | 3.2 | 11.5 | 8.1 |
| The same inside a running shard, in separate runs | | | 16.3 | 8.4 to 9.4 |

The gradient pass's 6.2 is from a run alone. **Wrong guess:** that the repeated forward pass matters for this model. It is 0.03 of a step's 0.46 GFLOP, and the head is 82%.

| Change | Its own gain, ms |
| --- | --- |
| One kernel for a narrow head's products, exponentials and sums (`model/fused_softmax.py`) | 2.9 to 1.8 for each evaluation |
| The correction, the censored rows and the plausibility test in NumPy; best-fit instead of first-fit bins; MKL for matrices of up to 4,096 values | About 1.0 of a gradient pass and 0.3 of a first pass, together. MKL alone gave 0.3 to 0.7, and on AMD probably less. |
| No oneDNN call for a narrow head's few censored rows, which compiled a kernel for each row count | 0.6 of a gradient pass, in separate runs |

The kernel needs AVX-512 and float32. At width 128 it gains 20% (232 to 183 ms for pythia-14m's shape), and wider heads do not use it.

In float32, results differ from f48a332c's by 2e-6, except in censored rows: 2% of their quantile tokens move to a neighbour in the cumulative distribution. That changes a distilgpt2 step's
adapter gradient by up to 0.2%, where int8 has an error of 2.7%.

## The cancelled term of wide models

A float32 shard already [factored the decoded hidden state](small-run.md#the-decoded-hidden-state-has-about-30-dimensions). A bfloat16 shard could not, because its decoder rounded the rows to full rank.
This processor's bfloat16 products are slower than its float32 ones, so that term cost more than the whole gradient pass.

The decoder now synthesizes the hidden state in float32, and the head converts each tile to float32 for the basis. A bfloat16 product would have saved that conversion, but all rows would share its rounding errors.

| ms | Before | After |
| --- | --- | --- |
| distilgpt2, real first visits with ranks of 31 to 56 | 792 | 125 |
| Those visits' three passes together | 1,453 | 780 |
| pythia-1b, one real step of rank 79 | 2,540 | 414 to 452 |
| With its first pass (3,260) and gradient pass (7,350), which are unchanged | 13,150 | 11,050 |
| distilgpt2, 128 random rows of rank 40 | 145 | 72 |

Zen 4 and 5 have fast bfloat16, and will gain about a third of that. They were not measured. Parts of a divided pass with under 128 rows are not factored, nor are packed passes.

## A shard with one core

Milliseconds a step for the whole shard, with real phones, a replicated store and an aggregator.

| Passes and coders run | Three shards at once on one core | Later code, alone and saturated, alternately | Steps a second there |
| --- | --- | --- | --- |
| In two children | 50.3 | | |
| On two threads | 43.5 | 24.9, 23.6 | 35.9, 38.6 |
| On the event loop (**chosen** for short calls) | 39.5 | 23.6, 22.0 | 40.6, 42.9 |

Context switches fell from about 150 a step to 17. `CallRunner` keeps a call on a thread unless the last one of its kind, scaled up to its size, took under 25 ms. So a wide model never stalls the loop, and a
slower core falls back to threads. The loop gets eight iterations before each inline call; that number was not tuned.

A one-core shard no longer has children that return their free heap when idle, and a crash in a pass ends the shard.

**Wrong guess:** from runs in sequence, that threads cost 20% more than children (60 against 51), and the loop more than threads (49 against 39 and 43). Both were the machine's noise.

## A small real run

`simulate` with distilgpt2, 12 users of 200 messages, 3 epochs and `--link 4g`, on 4 shared cores, in sequence. The first two rows alternated, and so did the last two. The second and third have the same day's other changes too.

| Code | Perplexity, seeds 1 to 4 | Training seconds |
| --- | --- | --- |
| 72c04c1f | 37.37, 37.45, 37.50, 37.36 | 88, 80, 77, 83 |
| With these changes | 37.53, 37.59, 37.70, 37.79 | 54, 50, 48, 49 |
| The same without the factorization, seeds 3 and 4 | 37.69, 37.73 | 56, 56 |
| f48a332c, seeds 3 and 4 | 37.89, 37.61 | 69, 59 |

Perplexity is 0.6% above that of 72c04c1f, and higher with every seed. f48a332c already has that difference, so these changes did not cause it. Its cause was not looked for.

## What gained nothing, or was left

| Option | Result |
| --- | --- |
| `SCHED_BATCH` for the threads; one thread for passes and coders | 29.3 and 31.0 ms a step, against 29.7 |
| One `sendmsg` for a call to a child, and `poll` instead of a selector | 565 against 595 microseconds for a pass's round trip, and small calls 127 against 119. Reverted. |
| Packing 2 or 4 full steps into a pass | A gradient pass takes 5.4 and 5.2 ms a step instead of 6.4. But each step would count longer against the limit on computing tokens, which also limits that run. |
| The phone's NumPy blocks on the shard | 2.3 against 2.5 ms |
| A larger cache of oneDNN's descriptors; smaller tiles of the head | No change; 2.8 against 2.9 ms |
| float32 instead of bfloat16 beside int8 on this processor | distilgpt2's gradient pass takes 657 instead of 586 ms, and pythia-1b's the same time |
| Huge pages for the weights, by `MADV_COLLAPSE` before the fork | Parts of 128 rows gain 10% (pythia-1b: 1,215 against 1,366 ms), but it took 2.5 s at the start for distilgpt2, and 17 s for pythia-1b. |
| `THP_MEM_ALLOC_ENABLE=1` | Those parts gain 8%, and whole steps nothing. Its effect on the children's memory was not measured. **It is the best lead for divided passes.** |

## Why the forward pass stays repeated

The first pass serves the phone's loss, and the gradient pass must use the newest shard version. A large run has 3 to 13 versions a second, and a phone needs several tenths of a second to answer.
Since [packed passes](packed-passes.md), every first visit repeats it: 30% of that visit for pythia-1b, and 8% of five epochs.

| Option | Why not |
| --- | --- |
| Keep the pass while the version is unchanged | It served 0 of 40 and 28 of 539 first visits |
| Always keep it | The phone's round trip would count as staleness. Twice the computing tokens already [cost 1%](small-run.md#how-much-staleness-the-optimizer-tolerates), and a pass holds 600 MB at 1B. |
| Keep what does not depend on the adapters | That is part of the first block only: under 7% of a forward pass at 1B |
| A first pass with fewer blocks | The gradient stays unbiased, but the phone's loss and the head gradient's bytes change ([head-correction.md](head-correction.md)) |

No accuracy run was made for any of them.

## What stands in the way

The step's model is at 2.5 times its roofline. The head's kernel is within 20% of it. The other 5 ms are about 300 array operations of 10 to 190 microseconds, most of which is cold code: none exceeds 3% of a pass.
An attention kernel for samples of any length would save an estimated 1.2 ms, and one kernel for a whole block 3 ms. Both would be second implementations that only tiny models gain from.

For wide models, int8 products take 45% (distilgpt2) and 68% (pythia-1b) of a gradient pass. A part of 128 rows spends another 28% on reading bfloat16 weights for its exact and censored rows.
