# Memory of a simulation's processes

## Problem

`simulate` with SmolLM2-135M and 110 phones ran out of memory on a machine with 16 GiB. The first guess was that forked phones
grow. It was mostly wrong: when the case was reproduced in float32, the phones held 4.5 GB and the two shards 16.8 GB.
A shard's pass of 1,024 tokens through 28 blocks holds about 1.1 GB, and the run has 8,700 tokens in flight.

## What each change gains

Peak PSS in GB during the first four minutes (half an epoch) of that run: 5 epochs planned, float32, 4 Zen 5 cores, one run each.

| Variant | Shards | Phones | All processes | Tokens/s at the end, busy machine |
| --- | --- | --- | --- | --- |
| Before | 16.8 | 4.5 | 22.2 | 514 |
| One `malloc` arena (`c51cd23`) | 12.4 | 4.4 | 17.7 | 503 |
| + the gated MLP recomputes its gates (`9b100b7`, chosen) | 10.5 | 4.4 | 15.8 | 508 |
| One arena, and `graph_budget_bytes` of 1 GiB instead of 8 | 11.6 | 4.4 | 16.9 | 340 |

glibc gives each thread an arena, whose free memory no other thread reuses, so each worker kept the peak of all passes that it had
ever held at once. A graph budget that follows the machine's memory was not built: the six workers' own passes dominate.

## A phone

`malloc_trim` skips the top of a thread's arena, and each of a phone's up to eight pipeline threads kept 1 to 9 MB.
Private memory (USS) in MB of the median phone, as a median over one whole run with bfloat16:

| Variant | distilgpt2, 6 phones | SmolLM2-135M, 12 phones |
| --- | --- | --- |
| Before | 42 | 41 |
| One arena (chosen) | 33 | 36 |
| + `MKL_DISABLE_FAST_MM` | 32 | |
| + a kernel cache of 1 instead of 32 | 21 | |

A phone has 4 MB after the fork, 11 MB once it has joined and 30 MB after its first step. Of that, 10 MB are oneDNN kernels. They
stay, since without them every block and every tile of the head would compile its kernels again.

## One trimming policy

A lone phone used to trim after each computation once its resident set exceeded 1.1 GB. A fleet's phone trimmed after each computation,
or after each step if it had several threads. Now every phone trims when no step is in flight ([later](phone-step-cost.md) only after 16 MiB of growth), or when it has grown by 64 MiB since it last did.
A pythia-1b phone then peaked at 1.32 GB, against 1.31 GB before (one run, before the changes in [phone-memory.md](phone-memory.md)).

## Cost

The small distilgpt2 run on 32 idle AVX2 cores, alternately, in tokens/s:

| Samples | Before (`3f79d48`) | One arena and one policy (`c51cd23`) |
| --- | --- | --- |
| Single messages | 1,092, 1,190, 1,104 | 1,078, 1,157, 1,097 |
| Packed | 1,083, 1,100, 1,185 | 1,074, 974, 1,128 |

The medians are 1% and 2% lower. That is about the spread of the runs, but all six pairs point the same way. Each step had 16 threads.
With 5,079 tokens in flight (16 users, packed), `3f79d48` gave 1,323, 1,347 and 1,420, and `1934864`, which has other changes too, 1,387, 1,545 and 1,328.
All threads now share one `malloc` lock, and a shard with more than three workers has not been timed before and after.

## The calibration's heap

A first `simulate` of pythia-1b exhausted a machine with 32 GB. Its own process peaks at 26 GB during the calibration, and still held 18.8 GB
when two shards of 7 GB started. With one `malloc_trim` after the calibration it holds 1.7 GB, and the first minute of training takes 18 GB in all.
