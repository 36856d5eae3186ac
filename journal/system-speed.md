# Speed of the whole system

## The problem

At `d3522ce` a small packed run reached 0.6 times a stock PEFT loop on 32 AVX2 cores (739 and 782 tokens/s against 1,206).
Accuracy limits the tokens in flight ([staleness.md](staleness.md)), so two to six steps run at once, and throughput is those
tokens divided by a step's latency. [docs/reference/performance.md](../docs/reference/performance.md) names the machines and has the final
figures. The earlier measurements of pipeline depth and of load are in this file at `d3522ce`;
[phone-pipeline.md](phone-pipeline.md) supersedes them.

## One step's timeline

Milliseconds between grant and receipt for a distilgpt2 step of 640 tokens, averaged over three epochs. The "trace run" has 12
phones and 32,592 packed tokens. It ran on AVX2 at `706a211`; each column is the run of median latency out of three.

| Part | 2.5 steps in flight, 15 threads | 5.1 in flight, 5 threads |
| --- | --- | --- |
| Blocks, forward, phone and shard | 320 | 470 |
| Head, phone and shard | 380 | 840 |
| Tensor codecs | about 200 | about 280 |
| Adapter codecs and commit | 60 | 100 |
| The rest: mostly the backward passes | about 380 | about 500 |
| Total | 1,340 | 2,190 |

The group commit takes 9 to 18 ms, and a request's transport under 10 ms, so poll intervals and pacing were left alone.

## What each change gains

| Change | Its own gain |
| --- | --- |
| The head in vocabulary tiles, each a single-threaded task | 1,024 rows on 6 Zen 5 threads: 173 to 213 ms became 145 to 167. On one thread, 747 to 816 became 704 to 753. The gradient's error stays 0.7%. |
| The loss estimate reuses that evaluation's entropies | 10 ms of the calling thread became 0.4 |
| The exact GELU instead of the tanh form, in bfloat16 only | The tanh form was 61 of 620 ms of a shard's blocks, and is four times slower. The gradient's error against float32 goes from 0.66% to 0.69%. |
| The fleet warms up every decoder before it forks, and a phone with several threads trims its heap once a step | Decoding the cut gradient: 1,573 page faults became 14 |
| Up to `hidden_size / 48` threads instead of 8, divided by the real step size | Not isolated in a whole run. The model's part of a step takes 1.5 to 1.9 s on 8 AVX2 threads, and 0.9 to 1.2 s on 16. |
| No OpenMP teams in a shard's helper threads | None in throughput. The forward pass's system time fell from 12 to 6 ms. |
| The fleet loads while the shards do; the curve's versions share one evaluation pool | Not isolated. Time outside training on 4 cores: 37 to 45 s became 27 to 38. |

Together with the faster codec ([codec-speed.md](codec-speed.md)), the small packed run on 4 Zen 5 cores went from 807, 856 and
768 tokens/s at `d3522ce` to 1,155, 999 and 961 at `706a211`, alternately. On 32 AVX2 cores a small packed run went from 0.6 to
1.0 times stock PEFT (different users, not alternated). No gain is shown for large runs there: 1,728 tokens/s on single
messages before, and 1,737 on packed ones after.

The head used to take chunks of 128 to 272 rows, each of which read the whole weight twice. Milliseconds on 4 threads:

| Head | bfloat16 | float32, AVX2 instructions |
| --- | --- | --- |
| Row chunks, OpenMP | 228 | 890 |
| Row chunks as tasks | 222 | 901 |
| Tiles of 1,024 tokens, OpenMP | 236 | 941 |
| Tiles of 1,024 tokens as tasks | 188 | 719 |

An online softmax over the tiles spent 12% of the time outside the products. Centered logits cannot underflow, so the maximum
is subtracted only after an overflow, which leaves 9%.

## Tried and dropped

| Idea | Result |
| --- | --- |
| Blocks as one task for each group of samples (`experiments/sample_tasks.py`) | Trace run on AVX2: 874, 973, 937 tokens/s against 1,246, 1,110, 1,176; with five in flight 1,037, 1,095, 1,090 against 1,465, 1,506, 1,498 (separate machines of one type). Products of 128 rows cost 20% more, and every other thread of the shard slowed too, probably waiting for the GIL. |
| `GOMP_SPINCOUNT` of 50,000 instead of 2,000 | One step alone gains 5 to 20%. The trace run gave 1,174, 1,226, 1,187 against 1,142, 1,185, 1,034 on 32 cores, but 1,273, 1,264, 1,335 against 1,305, 1,491, 1,496 on 6. A first reading of 75% was noise, and was briefly the default. |
| 8 threads instead of 5, with five steps in flight | 1,376, 1,390, 1,519 against 1,465, 1,506, 1,498 |
| A GIL switch interval of 0.3 ms | 1,062, 1,213, 1,224 against 1,246, 1,110, 1,176 |
| Large `malloc` thresholds, with or without huge pages | 0 to 9% for the model alone, and 754 against 721 tokens/s in one run. Hundreds of waiting phones cannot spare the memory. |
| Huge pages, or splitting products with 8,192 inputs, on a pythia-1b shard | Within 2% of 14.0 CPU seconds, with the variants sharing one core |

Not built: evaluating the shard's head while the phone evaluates its own (an estimated 6%), and sampling the tail of the
head's second product, which would make the head gradient inexact.

## The runs at `655ce12`

On Zen 5, everything was about a quarter slower in the second round than in the first, with the machine otherwise idle. Time ran
out before the third large run. The first baseline run (1,724 tokens/s) overlapped other jobs and is not used. The one run on
single messages (1,194 tokens/s) was far slower than the packed runs around it (2,822 and 1,739), although the two are equal on
AVX2. On AVX2 the large packed run reached 1,737 tokens/s (1,726 to 1,746), against 1,105 for stock PEFT, and the small
run of single messages 1,224 against 436. Stock PEFT was faster on the machine of the later runs, which lowers their ratios.

## Single messages are not slower than packed samples

The gap of that one run did not come back. The small run on 32 cores, alternately, in tokens/s:

| Machine | Single messages | Packed |
| --- | --- | --- |
| Zen 5, lightly loaded, under `perf` | 2,071 | 2,205 |
| Zen 5, load average 50 to 83 | 1,073, 1,116, 1,164 | 932, 801, 1,121 |
| AVX2, idle | 1,092, 1,190, 1,104 | 1,083, 1,100, 1,185 |

Both guesses were wrong. Milliseconds for a step's blocks on one Zen 5 thread, from `ONEDNN_VERBOSE=profile` in the first epoch:

| Guess | Single messages | Packed |
| --- | --- | --- |
| Kernel compilation, phone / shard | 8 / 3 | 10 / 4 |
| The attention plan: bfloat16 products of attention and LoRA, phone / shard | 6 / 16 | 15 / 25 |

A shard compiles nothing by the third epoch, and a whole step takes 700 ms. Competing load gives the slow run's speed with either
sample form, since 16 threads wait for the slowest after every operation. That is the probable cause; the load was not recorded.

On the idle AVX2 machine, `GOMP_SPINCOUNT=30000` gave 1,236, 1,081, 1,210, 1,346, 1,466 and 1,264 against 1,092, 1,078, 1,190, 1,157,
1,104 and 1,097. The default stays, because a long spin lost in the earlier trial above and was not timed under load.

## Remaining distance

The model alone, as 16 steps of 2 threads, reaches about 1,300 GFLOP/s on the AVX2 machine. Three epochs average 427 MFLOP a
token, so the limit is about 3,000 tokens/s. The large run is at 57% of it and the small one at 38%; twice stock PEFT would need
73%. Most of the loss is in the blocks, whose forward pass is only 1.5 times as fast on 15 threads as on 5. More steps in flight would
help most, and cost accuracy.

A pythia-1b shard spends 89% of its blocks' time in oneDNN products, and 6 to 9% of its CPU time outside the model. Whole runs
reached 74 to 82% of the median matrix rate and 60 to 62% of the peak. On a busy machine the median is itself only 73 to 84% of
the peak, and no change found here closes that gap. On an idle AVX2 machine the median is 95 to 96% of the peak, and the shard
reaches 81 to 82% of the peak in float32.

## With two streams of rounds

The sections above describe 925b52a and earlier. [pacing.md](pacing.md) and [int8-products.md](int8-products.md) have the larger later changes.

| Change | Its own gain |
| --- | --- |
| The shard evaluates the cancelled head term while the phone evaluates its own | It moves 0.45 s out of a first visit's gradient pass of about 1.3 s (distilgpt2, one thread, from a profile). Not timed in a whole run. The first version failed to store that term until the second visit, and the figures in docs/reference/performance.md include that extra evaluation. |
| A shard may commit three groups before the write budget paces it | Not measured. Before it, 1% of the commits of 16 shards took over 1 s, at a fifth of the budget. |
| Suggestions are computed during the final evaluation, and ranks from the few higher logits | Not isolated |

`simulate` with 32 phones on 4G is 1.5 times as fast as at 925b52a on 32 Zen 3 cores, where 3 times was the aim. Three threads a pass gave
1,413 tokens/s for 1,140 processor seconds, and six with `GOMP_SPINCOUNT=30000` gave 1,570 for 1,580 (one run each, with 7-bit products). So further
threads mostly wait. The head is 52% of a distilgpt2 step's time over three epochs, the blocks 35% and the codec 10%. Dividing a
pass among processes, or smaller batches in short runs, are the untested leads.

## Start-up, and threads that wait

A warm `simulate` of six phones on 4 cores spent 23 s before its first step and 16 s after its last. [head-sampling.md](head-sampling.md) has the largest change to a step.

| Change | Its own gain |
| --- | --- |
| Children import their modules while the parent does (`cli/standby.py`) | It overlaps 3.7 s for a shard and 6.3 s for the fleet, from a profile. They hold 1.6 GB during a calibration. |
| The head and the blocks load on several threads | Not isolated. With the row above, the first step came after 14 to 16 s on 8 or 32 cores. |
| Suggestions, the curve and the final evaluation run at once; no garbage collection at exit | Not isolated. The end still takes 9 to 13 s. It evaluates 14,000 tokens in float32 for the curve alone. |
| Decoding precedes the gradient pass, and encoding overlaps the commit | On 8 cores a gradient pass went from 0.60 to 0.56 s, with other thread counts and the long spin below. The run's rate did not rise: 2,727 before and 2,557 tokens/s after, one run each. |

A run of 185,000 tokens may have 1,290 tokens in gradient passes, which is one step on each of two shards. Its rate is therefore two steps over a pass's duration, however many
cores it has. Two ways to shorten that pass failed.

**A long OpenMP spin.** Alone, the blocks' forward pass of 787 rows took 174 ms on one thread and 163 ms on eight, because the threads slept between operations. With
`GOMP_SPINCOUNT=100000` it took 64 ms. That looked decisive, was briefly the default (411db3c), and did not carry over to whole runs:

| Spin count | 8 Zen 5 cores, tokens/s | User seconds | 32 cores on a busy host |
| --- | --- | --- | --- |
| 2,000 | 1,409, 1,514 | 242, 236 | 1,306 tokens/s on 4G, for 580 user seconds |
| 20,000 | 1,424 | 259 | |
| 100,000 | 1,463, 1,601 | 282, 273 | 1,366 unthrottled, for 980. Three runs on 4G, with 5 to 12 threads, passed a timeout that the short spin met. |

**Steps of 256 tokens**, so that more passes run at once. They gave 1,244 tokens/s against 1,945 on 32 cores, and 1,561 against 2,727 on 8. A pass with 0.33 s of processor time
lasted 0.98 s while three of the 8 cores were idle, and each shard process used under two cores. The likely cause is the GIL: a pass makes about 3,000 calls, and a thread that has to wait
for the lock is slow to wake on a virtual machine. Four shards instead of two gave 1,564 against 863 tokens/s, one run each. Phones with three messages have the same limit.

[pass-processes.md](pass-processes.md) follows from this. Not built: one pass for several waiting steps, which is the lead for a GPU. No GPU was available.

On 16 machines, commits were slower than in the run of b62daf0: 74% took under 1 s, against 99%. The runs differ in the commit path, and this one had shards of half the size and one-core store members. The primary
cancelled at least four writes of the optimizer's state for their duration. The causes were not separated.

The side-by-side run of a pythia-1b shard against 925b52a gave no usable ratio. On one machine of 32 GB, 925b52a finished one of four repeats, at 57 tokens per processor second. The new
code gave 33, 109, 79 and 75, and its first repeat had a step of 301 s. Memory had nearly run out before they started to train, which is the probable cause. Relative to each run's own
matrix peak, the new code alone reached 83, 108 and 89% of the bfloat16 roofline, where 925b52a had 61 to 64% and b62daf0 79 to 82% in earlier runs.

With 1,000 phones of three messages, each shard used 1.4 cores, half of the machine was idle, and 2,961 requests were refused with `store_unavailable`. In a profile, joins, commits and leases
waited for SQLite's write lock. b62daf0 was not run on that corpus.
Six threads with steps of 36 rows completed 10 to 12 passes a second, and 8 at b62daf0. Skipping int8 up to 64 rows instead of 32 gave 13 to 15. That
was not tried in a whole run, and is not adopted.

Side by side on the 32-wide load-test model, 600 phones of three messages trained at 639 tokens/s, and at 627 on b62daf0, with similar refusals (90 s each, 8 busy cores).
A GIL switch interval of 0.2 ms gave 681, and a store in memory 589, so neither the switch interval nor fsync is the limit.
