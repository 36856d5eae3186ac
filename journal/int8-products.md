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

### Without VNNI

oneDNN then adds each pair of products in 16 bits. A first version with 7-bit weights was removed, because whole runs showed no gain. That was
a wrong conclusion: those runs were waiting for threads ([pass-processes.md](pass-processes.md)).

Both operands now have levels of at most 90 in magnitude, which cannot saturate. The error is 1.4 times that of 8 bits, where 7-bit weights give 1.6. With
oneDNN limited to AVX2, a distilgpt2 pass is 1.5 times as fast as in float32 at 491 rows, 1.17 times at 88, and no faster at 36. So forward
products of up to 64 rows stay in floating point. Against 8 bits, two emulated SmolLM2-135M runs of 53,000 tokens changed the perplexity by -0.07% and +0.06%.

### A pythia-1b shard against 925b52a

With the real checkpoint, three alternating pairs of 27 steps gave 1.61, 1.56 and 1.47 times the tokens per processor second. Two earlier pairs of 9 steps, side by side,
gave 1.48 and 1.53.

Products are 70% of a pass, at 520 to 620 GFLOP/s on a busy Zen 5 core and 680 on an idle one. Dividing them by rows or by outputs lost up to 30%, and huge pages
gained nothing. Moving the zero point into a bias gained 0 to 4%, and was not adopted. Prefetching the next row made the quantizer, 5% of a pass, a quarter faster.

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
