# Adapter traffic

## Problem
A distilgpt2 phone has 49,152 adapter values. At 16 bits, their gradient and their sync are 197 kB a step, whatever the
batch's size. At 50 times less traffic, the four tensors of a full step are 126 kB.

Rates below are from the gradients and weights of 96 Adam steps of 1,024 packed tokens. The noise ratio is the energy of the
coding noise over that of the gradient.

## Gradient
**Unbiased quantizer.** Subtractive dither is exactly unbiased, but wasteful below one bit. A random rotation, plain rounding
and a gain that undoes the shrinkage (the idea of DRIVE, Vargaftik et al. 2021) is better there:

| Noise ratio | Limit for a Gaussian, bits | Rotation and rounding (computed) | Dither (measured) |
| --- | --- | --- | --- |
| 1 | 0.50 | 0.70 | about 0.8 |
| 3 | 0.21 | 0.31 | 0.41 |
| 28 | 0.025 | 0.035 | 0.15 |

A dead zone wider than plain rounding gained nothing at any ratio. A trellis quantizer would save about 0.2 bits at a ratio
of 1, which is under 1% of a run's traffic, so it is not used here.

**Transform**, at a noise ratio of 0.15. The last column weights each value's noise as Adam does, by its own mean square.

| Scales | Reflections of the rank columns | Bits a value | Noise ratio under Adam |
| --- | --- | --- | --- |
| Blocks of 32 rows | 0 | 1.69 | 0.45 |
| Blocks of 32 rows | 1 | 1.42 | 0.45 |
| Blocks of 32 rows | 2 | 1.28 | 0.44 |
| **Blocks of 32 rows** | **4** | **1.19** | **0.43** |
| Blocks of 32 rows | 7 | 1.18 | 0.43 |
| Blocks of 8 rows | 4 | 1.23 | 0.42 |
| One for each matrix | 4 | 1.00 | 18.6 (859 on single messages) |

One scale for each matrix looks best by the plain norm, and buries the rows with small gradients, which Adam amplifies.

## Sync
A version is a point on a lattice, with a step for each matrix that follows its root mean square. The difference between
any two versions is then exact, so nothing drifts and a shard needs no state for each phone.

| Bits a value, by rounds since the phone's version | 1 | 4 | 16 | No base |
| --- | --- | --- | --- | --- |
| Weight error 0.1, nearest point | 0.44 | 1.08 | 2.29 | 3.82 |
| **Hysteresis of 0.6 steps** | 0.38 | 1.01 | 2.26 | 3.81 |
| Hysteresis of 0.75 steps (the error rises by a fifth) | 0.33 | 0.90 | 2.19 | 3.79 |
| Weight error 0.2, hysteresis 0.6 | 0.21 | 0.60 | 1.50 | 2.81 |

The rank columns of a change are correlated, like those of the gradient. Predicting each column from the earlier ones and
from the base is lossless. On the second half of the run, at a weight error of 0.1:

| Rounds behind | 4 | 16 | 40 | No base |
| --- | --- | --- | --- | --- |
| One table for each matrix | 0.83 | 1.91 | 2.85 | 3.76 |
| Row and column classes | 0.83 | 1.91 | 2.85 | 3.76 |
| Prediction, rounded | 0.86 | 1.71 | 2.39 | 3.37 |
| **Prediction, with its fraction as the table's centre** | 0.80 | 1.59 | 2.29 | 3.30 |

It costs the shard 12 to 30 ms a sync on a busy machine.

Not built: a free first download from the seed of A. A is a quarter of the values, 4 kB once, and only phones that join in
the first rounds would gain.

## Accuracy
`benchmarks/in_process.py` with 16-bit tensors: distilgpt2, packed, 58,000 tokens, 5 epochs, seed 0. Uncompressed, gradient
and sync are 39 MB each. Differences below 0.2% are noise.

| Noise ratio | Weight error | Gradient, MB | Sync, MB | Perplexity against `none` |
| --- | --- | --- | --- | --- |
| 0.15 | 0.1 | 2.7 | 3.0 | -0.2% (seed 1: +0.2%) |
| 0.5 | 0.01 | 1.5 | 8.3 | -0.1% |
| 2 | 0.01 | 0.6 | 8.6 | 0.0% |
| 0.01 | 0.2 | 6.6 | 2.0 | 0.0% |
| 0.01 | 0.4 | 6.7 | 1.3 | +1.2% |
| 1 | 0.2 | 1.0 | 2.5 | +0.3% |
| 1 | 0.28 | 1.0 | 2.0 | +0.5% |
| 4 | 0.2 | 0.4 | 2.7 | +0.1% |

The first guess, 0.15 and 0.1, was far too careful with the gradient. Gradient noise makes the weights wander, so the sync
takes back a third of what a ratio of 4 saves. The default ratio is 1, because the cut gradient's noise adds to it. The
default weight error is 0.14, half the noise energy of 0.2, because the whole codec has more traffic to spare than accuracy.
