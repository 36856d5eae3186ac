# Why compression cost 1.4% on eight languages

## Problem
Five real default runs of distilgpt2 on `languages` averaged a perplexity of 43.75, and five `none` runs 43.06. Release 0.2.0 had lost 0.7%.
[Halving four noise targets](traffic-by-run-size.md#half-the-noise-in-small-runs) changed nothing. My first suspect was the smaller package, and above all the shard's repair,
which is fitted without adapters. That was wrong. All probes below were throwaway scripts.

## A factorial emulation that told little
Twelve runs of a Plackett-Burman design made each of ten lossy parts either default or almost exact. To fit the compute, they had half of the users and a head of the 6,144 most frequent labels.
They ended between -0.5% and +0.7% of `none`, and the run with every part at its default had +0.3%. So the gap did not appear at that size, and a run's noise of about 0.3% hid the rest.

Only the quantized head stood out, at +0.4%, and that was probably an artefact. I had mapped all other labels to one rare token, whose coarse row then served 4% of the text.

## The error of the adapter gradient
This took four minutes, and should have come first. It uses the adapters and the optimizer's covariances from about 40% of a real run, and 24 batches. One part is lossy at a time, and
the error is whitened as the optimizer does it. Cells are energies, in percent of one batch's exact gradient. The bias is the mean product of different batches' errors.

| Lossy part | Phone: error | Bias | Shard: error | Bias |
| --- | --- | --- | --- | --- |
| *The exact gradient, and its mean* | 100 | 1.90 | 100 | 1.41 |
| **Cut activation at 0.04 nats, the start of a run** | 30.0 | **2.08** | 24.4 | **0.61** |
| At 0.01 | 4.2 | 0.070 | 5.0 | 0.021 |
| At 0.0025, the end | 0.9 | 0.004 | 1.2 | 0.002 |
| The package's embedding and blocks, with the repair | 3.4 | 0.073 | 1.1 | 0.022 |
| Its head | 0.1 | 0.001 | 0.2 | 0.003 |
| **The shard's sampled head with int8 logits** | 0.4 | 0.011 | 0.7 | **0.050** |
| Only in the cancelled term | 0.3 | 0.008 | 0.5 | 0.046 |
| Only in the shard's own prediction | 0.1 | 0.003 | 0.2 | 0.005 |
| Sampled in both, with bfloat16 logits | 0.3 | 0.000 | 0.4 | 0.001 |
| The coarse hidden state, with dense heads | 0.0 | 0.000 | 0.0 | 0.000 |
| The shard's int8 blocks | 0.2 | 0.005 | 0.2 | 0.003 |
| Head gradient at 0.057 | 0.4 | 0.009 | 0.6 | 0.012 |
| Cut gradient at 0.42 | 6.1 | 0.00 | | |
| Adapter gradient at 0.042 | 1.0 | 0.001 | | |
| Adapter sync at 4% | 0.3 | 0.016 | 0.1 | 0.005 |

Early in a run, the phone's gradient had as much bias as signal. The schedule had assumed that later training corrects this. But on eight languages the loss
still falls at the end of the run, so a slow start is probably never made up. The bias grows faster than the square of the target, so a slightly finer start removes most of it.

The second bias was new in this release, and lasts the whole run. Under `none`, the cancelled term and the shard's prediction have almost the same hidden state, so their int8 errors cancel.
With the codec's coarse hidden state they do not. Emulations cannot show this, since they compute both terms with the phone's dense head.

## The package is not what changed
Kullback-Leibler divergence from the exact model with trained adapters, in hundredths of a nat, on 18,000 tokens and the reduced head:

| Lossy part | All text | Arabic |
| --- | --- | --- |
| Embedding | 0.10 | 0.07 |
| Blocks | 0.23 | 0.20 |
| Both | 0.29 | 0.21 |
| Both, with the repair | 0.27 | 0.19 |
| Cut activation at 0.04, 0.01 and 0.0025 nats | 6.76, 1.50, 0.35 | 8.50, 1.59, 0.34 |

For the head, I computed the loss that a free linear layer before it would add by fitting the rows' error, to second order. LoRA can fit only a part of that.
It is 1.2% for this package, 0.9% for that of 0.2.0, and 0.3% at a quarter of the noise, which takes about 6.5 MB more. Most of it comes from tokens of rank 300 to 3,000 in the corpus, such as
names and topics, which no prior knows. The package is unchanged.

## Real runs
Seed 1, unthrottled, with the halved targets and int8 in the cancelled term:

| Run | Perplexity |
| --- | --- |
| `none` (an earlier commit) | 43.09 |
| Default (seeds 201 and 202) | 43.68, 43.86 |
| The codec alone | 43.58 |
| Package and codec, with a first activation at 0.005 nats, the hidden state at 0.15 and the sync at 1% | 43.32 |

## Choice
- `first_epoch_noise_nats` is 0.01 instead of 0.04. A run's size now scales the whole schedule, so a narrow model's data-rich run still starts at 0.038. pythia-1b's does too, where it had 0.08.
  That costs such a phone about 2 MB.
- The cancelled term uses bfloat16 logits. That costs no traffic, and about 90 microseconds a row on distilgpt2's first visits.
- The four halved targets are restored. Their errors have next to no bias.

No training run isolates the second change.

## Result
Real unthrottled runs of commit d3c6751, six at once on 18 cores. It also has a lower limit on tokens in gradient passes, which helps both cases.

| Case | Seed 301 | 302 | 303 | Training MB a phone |
| --- | --- | --- | --- | --- |
| `none` | 42.49 | 42.47 | 42.77 | 68.7 |
| Default | 42.81 | 42.81 | 42.45 | 3.2 |
| Change | +0.74% | +0.80% | -0.75% | |

The mean is +0.27%, with a standard error of 0.5%. It rests on one favourable pair, and the other two suggest 0.8%. The finer start costs about 60 bytes a token (estimated from the emulations), and
the restored targets save about 160. pythia-1b was not run again.
