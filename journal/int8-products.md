# 8-bit products on shards

## Problem

Frozen products are 89% of a pythia-1b shard's time in the blocks, and already run near the bfloat16 rate. Late binding added a second
forward pass to every first visit, which is 14% more arithmetic over three epochs. Only cheaper products could help.

## Kernels

GFLOP/s on one core of a busy Zen 5, with 1,024 rows and prepacked weights:

| Inputs x outputs | bfloat16 | `onednn.qlinear_pointwise`, unsigned operand |
| --- | --- | --- |
| 2,048 x 8,192 | 246 | 429 |
| 8,192 x 2,048 | 228 | 488 |
| 768 x 3,072 | 240 | 444 |

With a signed operand, the first shape had not finished after 7 minutes. Quantizing the operand and scaling the result add 10 to 25%, with
one numba kernel for the rotation, the row maximum and the rounding. A pythia-1b pass of 1,024 tokens went from 3.5 to 2.2 s
forward, and from 3.9 to 2.5 s backward.

Without VNNI, weights must have 7 bits. That was 1.7 times as fast as float32 with oneDNN limited to AVX2, but whole runs on a slower
machine showed no gain, and its accuracy was not checked. It was removed.

## Error of one step

Relative error of the shard's adapter gradient against float32, for one batch of chat with random adapters. All int8 columns rotate
both operands by Hadamard blocks of 64 to 1,024 values. bfloat16's own error varies by a third between draws.

| Model | bfloat16 | int8 blocks | With the mean row and the BOS row in bfloat16 (chosen) | And the BOS row's gradient too |
| --- | --- | --- | --- | --- |
| distilgpt2 | 0.7% | 2.2% | 1.8% | 1.8% |
| pythia-1b | 0.6% | 2.8% | 2.0% | 2.0% |
| SmolLM2-135M | 4.5% | **70%** | 6.7% | 5.1% |
| pythia-70m | 3.1% | 17% | 9.8% | 9.8% |

pythia-70m is 512 wide and gained little time, so it stays in floating point.

## Paired runs

`python -m benchmarks.accuracy.emulation --set compute.precision=...`, on users split from the training files. Cells are the change of
held-out perplexity against bfloat16 with the same seed. The codec is `none`, except on `forum`.

| int8 for | SmolLM2-135M, 111,000 tokens | pythia-1b, 109,000 tokens | distilgpt2, `languages` and `forum`, 600,000 to 690,000 tokens |
| --- | --- | --- | --- |
| Everything, on phones too | +1.5% | +0.7% | +0.09, +0.14, 0.00, +0.05, +0.01% |
| The shard's blocks and head | +1.7, +1.8% | | |
| Only their backward products | +1.6, +2.0% | | |
| Blocks and head, with the BOS row's gradient exact | +1.6, +1.9% | | |
| **The shard's blocks** | **-0.1, -0.1%** | **+0.01%** | |
| The same, with the BOS row's gradient exact | -0.2, +0.1% | | |

Two guesses were wrong. The first was that adapters fit the rounding of the forward weights; a whole variant that kept the loss's forward
pass exact was built before the third row came in. The second blamed the BOS row. The cost is in the head's second product, although the head
gradient's error is only 1.2%. The likely reason is that this gradient is a difference of expected rows and label rows, and only the former were rounded, so the
error is a fixed bias where the blocks' error is noise. A step's error did not predict this, and distilgpt2 alone would have hidden it.

int8 on simulated phones also added 0.3 to 0.7% to the traffic, and real phones do not use it.

## Not built

- int8 in the head's second product. [head-sampling.md](head-sampling.md) replaced that product instead.
- A first pass without some blocks, or a phone's softmax over part of the vocabulary. Both are free of bias, since the shard
  cancels them, but they enlarge the head gradient, which is a large part of the traffic.
- Batching steps. At 1,024 rows the products are already at their peak rate on a CPU, and update weights need each step's gradient.
