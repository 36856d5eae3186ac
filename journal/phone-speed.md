# A phone's processor time

## Problem
A study by a model put the reference job at 41 minutes of processor time in float32, with a roofline of 16 at 137 GFLOP/s. The goal is half.
The move to NumPy first made it worse: NumPy has only float32 products, where torch had used bfloat16.

All times are processor seconds on one Zen 4 core of a machine with a load of 60 to 110, where `sgemm` reached 83 GFLOP/s. They vary by about 20% between runs.

## Each change, for 1,024 real tokens of pythia-1b (one profile each)
| | Forward | Backward | Head |
| --- | --- | --- | --- |
| float32, in three parts, the whole forward pass repeated | 4.0 | 6.3 | 7.9 |
| 8-bit products | 1.8 | 2.9 | 2.7 |
| A forward pass in one part, and block 0's MLP once for each distinct token (428 of 1,024) | 1.1 | 2.5 | 2.5 |
| Keep each block's input, and repeat only what the gradient needs | 1.1 | 1.9 | |

Keeping the whole pass would save about 0.7 s more (estimated), but it has 137 MB, and two steps are in flight. The phone does not know before its forward pass whether a cut gradient will come.
A flag that dropped the state in that case was built and removed: the block inputs are only 8 MB.

## 8-bit products
The package's block weights are integers with a root mean square of 2 to 4, on a grid with a step for each row and column. They can be multiplied exactly. Only the rows are rounded.
The shard's Hadamard rotation was not tried, since rotated weights would need 8 bits each in storage, or a transform in every step.

Simulated rounding, on 192 real tokens. The package's own error is 0.0106 nats a token, and the codec's 0.02.

| Values that share a scale | Error of the cut activation | Nats, by the codec's basis | With the mean row subtracted |
| --- | --- | --- | --- |
| A whole row | 3.4% | 0.00136 | 0.00090 |
| 256 | | | 0.00012 |
| 128 | 0.94% | 0.00011 | 0.00007 |
| **64** | 0.72% | 0.00006 | 0.00004 |
| 32 | | | 0.00003 |

Those nats omit the BOS row. Centering was not worth its extra exact product. Gradients and probabilities are dithered, as on the shard.
A row whose multiples exceed int8 stays in float32: under 0.3% of a block's rows, 8% of pythia-1b's head and 16% of distilgpt2's.

The product, against float32, on 384 real tokens with the real shard's tensors:

| | Cut activation, nats | Head gradient, in the codec's norm | Adapter gradient |
| --- | --- | --- | --- |
| pythia-1b, 8 bits | 0.00014 | 0.11% | 1.1% |
| pythia-1b, torch's bfloat16 | 0.00004 | 0.55% | 0.6% |
| pythia-1b, the codec | 0.0205 | 10.6% | |
| distilgpt2, 8 bits | 0.0010 | 0.08% | 1.5% |
| distilgpt2, torch's bfloat16 | 0.0060 | 0.50% | 0.8% |
| distilgpt2, the codec | 0.0104 | 7.9% | |

No paired training run isolates this rounding. The emulation now uses the phone's model, so later gates include it.

No library with a mobile wheel has such a product. LLVM's partial reduction leaves the order of its lanes unspecified, so `kernels/byte_block.py` names the two instructions, `vpdpbusd` and `sdot`.
It reaches 261 GOP/s, or 79% of four times `sgemm`'s rate. Storing the results takes 12% of the time. The Arm version has no spills, and is checked under QEMU, but **its speed is unknown**.
x86 without AVX-512 VNNI, and Arm without the dot product, use float32, as does a 16-bit package.

## The whole job
One phone against a real pythia-1b shard: 932 tokens, 5 epochs, every step with a backward pass. The releases alternated. The job is extrapolated by tokens, with the session's fixed cost.

| | 0.4.0, bfloat16 | Now |
| --- | --- | --- |
| Job, minutes | 49.8, 47.7, 48.2 | 24.4, 23.3, 24.5 |
| Peak resident MB | 692, 690, 703 | 233, 236, 239 |
| Warm start, processor seconds | 11.4, 10.4, 10.2 | 1.44, 1.25, 1.29 |

With four batches of about 1,000 tokens, several steps in flight and row prediction, the peak was 299 MB, again with no margin. Trimming the heap after 24 MB of growth
instead of 64 gave 293 MB (one run each), and was not kept.

The job takes 0.49 to 0.51 of its former time: at the goal, with no margin. By the profile, a backward pass in one step of four would leave about 70% of it. That was not measured.
The roofline on this core, at 332 GOP/s for the model's 135 TOP and 83 GFLOP/s for about 8 TFLOP of the codec, is about 8.5 minutes. What remains is the repeated products, expanding and packing the weights
for each part (a sixth of a backward pass), the head's float32 rows, and the codec's other work.

## Small models lose
With expanded weights and one thread, against torch's bfloat16:

| | Blocks | Head |
| --- | --- | --- |
| distilgpt2, 714 rows | 0.35 to 0.43, against 0.28 to 0.31 | 0.72 to 0.77, against 0.70 to 0.73 |
| pythia-14m, 1,025 rows, in float32 | 0.06 to 0.08, against 0.07 to 0.08 | 0.59 to 0.74, against 0.35 |

8 bits at pythia-14m's width of 128 gave 0.54 to 0.58 for the head, so the limit stays at 256.

`simulate` with distilgpt2, 32 phones and 32 quiet cores, alternately:

| | 0.4.0 | Now |
| --- | --- | --- |
| Tokens a second | 2,375, 2,278, 2,174 | 2,380, 2,279, 2,193 |
| Whole command, s | 100, 104, 107 | 106, 109, 112 |
| First phone's start, s | 7.0, 6.9, 6.6 | 10.1, 9.4, 9.8 |
| First receipt, s | 11.9, 12.6, 11.8 | 12.8, 12.6, 12.0 |
| Phones and fleet at the peak, GB | 4.30, 4.18, 4.35 | 3.28, 2.94, 3.16 |
| Phones a GB | 7.4, 7.7, 7.4 | 9.7, 10.9, 10.1 |
| Processor seconds of the machine | 1,881, 1,867, 1,899 | 1,801, 1,792, 1,936 |
| `phone_compute_seconds` | 114, 113, 115 | 253, 251, 273 |

The two commits differ in much more than the phone's model, and the later start of the first phone was not profiled. The last row counts only a step's calling thread. OpenMP had divided every operation, whereas
a matrix of 768 rows was one tile for one thread. Tiles now follow the thread count; that change was not timed.

## 16-bit integer products

A profile of a distilgpt2 phone with 16-bit weights showed no overhead to remove: 25 of its 30 s were `sgemm`, at its roofline of 90 to 100 GFLOP/s, where release 0.4.0 had bfloat16.
The same products were a quarter of a quantized phone's time, for the head's finest rows and the codec's bases.

| Option | Outcome |
| --- | --- |
| Round those weights to 8 bits | Rejected on paper. `--codec none` is the exact baseline, and a weight's error is the same in every step. |
| A bfloat16 kernel | Not built. It has the same rate as the next row, with 8 bits of precision and a second way to pack. |
| **`vpdpwssd` in the existing block**, with 13 bits for the rows and 14 for the weights | Chosen. The relative error is below 0.05%. Only x86 with VNNI gains, so simulations do, and no real phone. |

Processor seconds of one session with 2,010 tokens and 3 epochs, with expanded weights, on a Zen 5 core of a machine with a load of about 100. Each column alternated with 0.4.0.

| distilgpt2 | 0.4.0 | With the 16-bit product | 0.4.0 | Also without a gather for consecutive columns |
| --- | --- | --- | --- | --- |
| `calibrated` | 3.5, 3.8, 4.2 | 4.4, 4.3, 4.9 | 4.4, 4.4, 4.6 | 4.7, 4.0, 3.9 |
| `none` | 5.8, 6.3, 6.2 | 7.5, 8.7, 7.8 | 5.8, 6.2, 6.0 | 6.4, 7.3, 7.5 |

By itself, the product took `none` with compact weights from 30.5 to 15.6 s, and `calibrated` from 7.8 to 7.4 (3,025 tokens, one run each). Without the gather, rounding 1,008 x 768 values takes 0.35 ms instead of 1.4.
Storing 128 columns together saves 12% of a product with 768 inner values. I first dropped that change, because at 2,048 its gain was within the noise.

`none` is still about a fifth slower than 0.4.0, since it must round its operands, and bfloat16 needs no scales.

The whole reference job took 18.0 minutes on that core, with its download and decoding (one run, against a stand-in shard of one block). Release 0.4.0 was not timed at 1B on this machine.

### What remains

`perf` on a pythia-1b phone, before the last column's changes:

| Part | Share |
| --- | --- |
| The dot products, at about 560 GOP/s | 36% |
| Rounding operands, storing results | 13% |
| Page faults and reads | 12% |
| `sgemm`: attention, LoRA, the codec's exact basis and Gram matrices | 10% |
| Expanding and packing weights | 7% |

A quarter of the dot products repeat the forward pass, which the memory limit forces. Not built: the decoded final hidden state has a rank of about 30, so a factorization would save two fifths of the head, or 4% of the job.
