# The quantizer of the calibrated codec

## Problem
Most coefficients get less than 1 bit, and the gradients' coefficients must be coded without bias. Subtractive dither
is unbiased but wasteful at such rates: the first prototype needed 1.8 bits a value for the head gradient at 20% noise.

## Idea: make every block Gaussian
After a seeded random rotation a block is Gaussian whatever the data was. Its rate and noise are then known in advance,
so rate control needs no trial encoding. Any quantizer becomes unbiased by one gain, `|x|² / <x, q>` (DRIVE and EDEN,
Vargaftik et al.). The remaining question was which quantizer is best for a Gaussian.

Efficiency is the rate-distortion function at the measured noise, over the bits spent
(`python -m experiments.gaussian_quantizers`).

| Quantizer | 0.06 bit | 0.25 to 0.3 | 0.5 to 0.75 | 1 | 2 | 3.3 to 4 |
| --- | --- | --- | --- | --- | --- | --- |
| Dead zone with centroids, entropy-coded | 70% | 68% | 70% | 77% | 87% | 94% |
| Trellis-coded, 8 states, entropy-coded | | 74% | 82% | 88% | 96% | 97% |
| **Fixed-rate trellis, 128 states, in stages of 1/2 bit** | 88% | 90% | 90% | 90% | 90% | 90% |

The dead zone's thresholds were picked, not optimized. My first plan was the entropy-coded trellis, as in VVC, and I
expected it to win everywhere. It degenerates to the scalar quantizer below 0.5 bit, which is where the gradients are.
With 32 states it gained only 0.02 bit more. It would save about 6% in blocks above 2 bits, which did not justify a second
quantizer and trained tables in the profile.

The fixed-rate trellis needs no entropy coder, and its decoder is a table look-up. The entropy coder still carries the side
information, the low-rank factors and the profile.

## Labels and states
Efficiency at 1/2 bit and at 1/32 bit, with random labels:

| Labels | 64 states | 128 | 256 | 512 |
| --- | --- | --- | --- | --- |
| Gaussian | 80%, 81% | 85%, 84% | 87%, 86% | 90%, 89% |
| Gaussian, opposite on opposite branches | 86%, 86% | 89%, 88% | 90%, 90% | 92%, 92% |
| **±1, opposite on opposite branches** | 88%, 86% | 90%, 88% | 91%, 90% | 92%, 91% |

Training the labels by Lloyd's algorithm added under 1 point to the chosen ones. Each doubling of the states doubles
the search time and saves about 1.5% of the bits.

## On real tensors
At equal noise and after the same basis and row rotations (`python -m experiments.keyframe_ideas --pack` at commit 925b52a), the cut
activation takes 0.97 bit on distilgpt2 and 1.25 on SmolLM2-135M. A dead zone with the adaptive entropy coder takes 1.07
and 1.29. That gain, 9% and 3%, is smaller than the Gaussian table suggests, because the rotation throws away the heavy
tails that an entropy coder exploits. The larger gain is in the unbiased tensors, which must be rotated anyway.

## A mistake
At first the unbiased gain scaled every stage, and each scaled gain was rounded again. The rounding of the first gain then
exceeded everything that the later stages coded: noise was 10 times its target at high rates. Now the gains are rounded
inside the loop, and one separate factor removes the bias.

## A lattice above 0.42 bit
The premise above was wrong: most coefficients get under 1 bit, but most *bits* do not. Blocks above 1.5 bits held 76% of a pythia-1b activation at its final target, 64% of its head gradient, and
over 90% of both for distilgpt2. A tenth of 2.5 bits is no better than scalar rounding.

The first entropy-coded trellis had zero as a value of both quantizers, and a search that weighed the rate. This one takes the plain nearest point of Ungerboeck's lattice, shifted by one half. The two quantizers
are then mirror images, so one table codes the magnitudes, and the state gives the signs. Its error is 0.247 squared steps at every rate, and its gain is 1 within 0.3%, so one step size meets a noise target. Efficiency, by empirical entropy:

| States | 0.4 bit | 0.55 | 1 | 1.6 | 3 |
| --- | --- | --- | --- | --- | --- |
| 32 | 87% | 90% | 94.5% | 96.7% | 98.3% |
| **128** | 90% | 93% | 95.9% | 97.7% | 98.8% |
| 256 | 92% | 94% | 96.5% | 98.0% | 98.9% |

128 states share the sign code's butterflies. The stages and their boosts are gone. At about 2.3 bits on a busy core, a value takes 27 ns to encode (was 43) and 14 ns to decode (was 5).
Over five visits of four recorded pythia-1b batches, with the column bands, encoding took 12.8 s instead of 10.1 and decoding 5.4 s instead of 4.8 (one run each, under load).

The adapter gradient now uses this quantizer too, in place of a scalar one with its own rotation. On recorded gradients:

| Model | Bytes | Noise energy | After whitening the rank columns |
| --- | --- | --- | --- |
| pythia-1b, data-rich | 30,700 to 23,500 | 0.050 to 0.036 | 2.19 to 1.95 |
| distilgpt2 | 27,200 to 25,200 | 0.0020 both | 0.014 both |

The cut gradient of a data-rich run gains nothing, since it has 0.08 bit a value.
