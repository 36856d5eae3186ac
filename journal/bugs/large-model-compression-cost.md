# Compression costs pythia-1b over 1% of perplexity on eight languages (K17, open)

Found by the maintainers' [accuracy runs](../accuracy-of-0.4.0.md#eight-languages): +1.20% and +1.12%, where the limit is 1%.

**Cause.** Not established. Half the noise in both the package and the codec gave +0.8%, which three noisy pairs cannot tell from the default.

[Later pairs](../compression-gate.md#finer-frames-and-a-finer-package) pass in short emulations, and two long real runs do not. [A stand-in and longer emulations](../long-run-cost.md) exclude some causes.

**Test.** None: one pair of runs takes over two core-hours.

## The error of the adapter gradient

[The same probe](../gradient-bias.md#the-error-of-the-adapter-gradient) as for distilgpt2, on first visits of 10 batches, with the adapters from the middle of a `none` run.
Cells are energies, in percent of one batch's exact gradient. The codec's phone biases are within the estimate's noise.

| Lossy part | Phone: error | Bias | Shard: error | Bias |
| --- | --- | --- | --- | --- |
| *The exact gradient, and its mean* | 100 | 9.15 | 100 | 7.99 |
| The package, 69 MB | 36 | 3.06 | 12.1 | 0.174 |
| With `noise_factor = 0.5`, 86 MB | 20 | 1.44 | 6.9 | 0.066 |
| With 0.25, 104 MB | 10 | 0.61 | 3.5 | 0.029 |
| The four tensors, at the start of a run | 79 | 0.19 | 12.4 | 0.038 |
| With half the noise energy | 39 | -0.12 | 6.7 | 0.023 |
| The four tensors, at the end of a run | 63 | 0.34 | 4.8 | 0.010 |
| With half of it in the gradients | 34 | 0.19 | 3.9 | 0.008 |
| With a quarter in the gradients, and half in the activation | 17 | 0.14 | 2.4 | 0.011 |
| Adapter sync | 0.4 | 0.006 | 0.3 | 0.001 |

The package has most of the bias, and the codec most of the phone's noise.

## Inconclusive attempt: half the noise

Two rules each double pythia-1b's noise energy: the package's factor for its size, and the codec's for its width. A patch removed both for new runs.
The package grew from 68.8 to 85.9 MB, and the training traffic from 4.8 to 6.0 MB a phone. These are all its runs, with the options of the earlier ones:

| Seed | Commit under the patch | `none` | Default | Half the noise | Against `none` |
| --- | --- | --- | --- | --- | --- |
| 601 | 7172bcf | 33.56 | 33.96 | 34.14 | +1.75% |
| 602 | 7172bcf | 33.87 | 34.25 | 33.77 | -0.28% |
| 603 | 571d061, which clips plausible outliers | 33.10 | not run | 33.45 | +1.07% |

The mean is +0.84% with 98.9% of the loss reduction kept, which is within the limit. But its standard error is 0.6%, two of the three pairs are outside, and one is worse than the default.
The defaults are unchanged. `package.noise_factor = 0.5`, with half of both activation targets and 0.707 times the three gradient targets, gives almost the same coding.

`benchmarks/results/accuracy_pythia_1b_languages_half_noise.jsonl` has the four new records, in which the patched case is `default`.
They shared 11 cores, two or three at a time, whereas the earlier runs had 10 cores each. One `none` run was stopped after a minute to change its seed.
Stock PEFT measured the base perplexity of seed 603's records in an earlier run.

## Leads

Both adapters of seed 603, in bfloat16:

| Adapter | On the original weights | On the finer package's embedding and blocks |
| --- | --- | --- |
| `none` | 33.08 | 33.39 |
| Half the noise | 33.44 | 33.64 |

- The compressed run is 0.7% worse on the weights that it trained with, too. So a fit to those weights' error is at most a small part of its 1.1%.
- By held-out batch, its loss is from 0.05 nats lower to 0.06 higher. The largest rises are mostly Arabic, French and Hindi, and the largest falls Spanish.
  With 6 active phones, the order of the last steps may matter as much as compression. A real run does not repeat that order, but the emulation does.
- Not tried: `codec-alone`, `package-alone`, a finer final hidden state, and a quarter of the noise.
