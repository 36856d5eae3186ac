# Weights that cancel each other's errors

## Problem
pythia-1b's package has 68.8 MB, and the goal was 58 MB at no cost in accuracy. [smaller-package.md](smaller-package.md) has the design so far. **The goal was missed:**
`package.compensates_errors` gives 66.2 MB with 7% less divergence, which extrapolates to 65 MB at equal divergence.

## Method
All figures are for pythia-1b, from one calibration and throwaway scripts. No training run was made.

- **Proxy:** the cut activation's squared error in the mean gradient's metric, times each token's own gradient energy, in hundredths of a nat. It is the mean of 8,000 held-out
  tokens of `languages`, 4,000 of `forum` and 4,000 of chat, without the repair unless stated. The old package has 2.97: 1.37 from the embedding, 0.54 from the first MLP and 0.69 from the second.
  The parts' errors grow with their noise so that one unit is worth about 5.6 MB.
- **Probe:** the whole model with the repair, the shard in int8, and the adapters of a finished `none` run on `languages`. It has 20, 12 and 8 batches of 512 held-out tokens.
  The gradients are whitened with the exact ones' second moments. The bias is the mean product of different batches' errors, in percent of one batch's gradient energy.

## The coder is near its bound
MB of the old package, and of a Gaussian source with the same row and column variances and the same weighted error, for a decoder that knows the metric's axes. The tables' bounds get their
parents' predictions for free. The two matrices with 8,192 columns were left out.

| | Real | Bound |
| --- | --- | --- |
| Embedding | 17.66 | 15.31 |
| Head | 18.72 | 16.55 |
| Attention inputs | 7.02 | 6.56 |
| Attention outputs | 2.79 | 2.67 |
| MLP inputs | 9.02 | 8.46 |

The trellis accounts for 0.069 bit a value, or 2.6 MB of the package. The tables also pay about 0.5 MB each for their parents. So a better code for the same errors cannot reach 58 MB.

## What gained
With parallel residuals, the first MLP is a function of the token alone. So its inputs can be enumerated, and an embedding row has as many values as that token's error.

| First MLP, with the exact embedding | Expansion's noise factor | Its MB | Proxy |
| --- | --- | --- | --- |
| Only the expansion quantized | 1 | 4.92 | 0.34 |
| | 3 | 3.39 | 1.23 |
| The embedding's rows moved | 3 | 3.39 | 0.31 |
| The output matrix regressed on the vocabulary | 3 | 3.39 | 0.34 |
| Both | 3 | 3.39 | 0.11 |
| Both, with the inputs' moment from the vocabulary | 4 | 3.37 | 0.10 |
| | 8 | 2.48 | 0.20 |

At factor 3, with both, the rows moved by 0.6% of their energy. Twelve iterations of conjugate gradients left 12% less error than six, and the product takes four. With both matrices at factor 1, moving the rows alone lowered 0.54 to 0.20.

The rows also cancel each calibration token's mean error in the other matrices. That is 61% of the second MLP's error for repeated tokens, and 27% of the attention's. It was not measured by itself.

Rows of a matrix can compensate each other too, in up to six stages. At an almost equal proxy this saved 0.53 MB in the attention inputs, where the determinants promised 1.2 MB.
It gained 0.03 MB in the attention outputs and 0.05 MB in the second MLP's, which therefore do without.

## Result
The new package has 2.65 MB instead of 4.91 in the first expansion, 6.49 instead of 7.02 in the attention inputs, and 17.78 instead of 17.66 in the embedding. The first MLP's output matrix stays at 4.92 MB with twice the
noise factor, because its moment and its target both changed. A factor of 4 probably gains a further 0.4 MB.

| Corpus | Package | Divergence | Loss | Phone: error | Bias | Shard: error | Bias |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `languages` | 68.8 MB | 2.45 | +1.79 ± 0.29 | 68.5 | 0.34 | 30.3 | 0.116 |
| | 66.2 MB | 2.32 | +1.37 ± 0.28 | 69.0 | +0.02 ± 0.08 | 28.3 | -0.003 ± 0.015 |
| `forum` | 68.8 MB | 3.60 | +2.38 ± 0.44 | 94.9 | 5.83 | 39.8 | 0.544 |
| | 66.2 MB | 3.22 | +2.99 ± 0.29 | 86.6 | -1.44 ± 1.40 | 37.0 | -0.091 ± 0.083 |
| Chat | 68.8 MB | 1.89 | +1.48 ± 0.39 | 64.4 | 1.61 | 23.0 | 0.187 |
| | 66.2 MB | 1.79 | +1.30 ± 0.40 | 55.4 | +0.21 ± 0.23 | 22.2 | -0.014 ± 0.024 |

Divergence and loss are in hundredths of a nat. Signed biases are paired changes, and none is significant. The new package's statistics came from an int8 shard, where `init` uses bfloat16.

**I expected 6 MB.** The proxy omits the repair, which already removes much of the first MLP's error. `init`'s own check misleads too: its divergence fell from 2.65 to 2.12, because its held-out text
shares its tokens with the calibration.

**The calibration takes longer.** The regression, the tokens' mean errors and the rows' fit took about 150, 70 and 350 s of processor time on a loaded machine, and the embedding is now quantized last.
No whole calibration was timed.

**It is now always on**, in a package with [30% less noise](compression-gate.md#finer-frames-and-a-finer-package). No pair of training runs measured it by itself. The moved rows are the input of the first block's adapters, which the probe tests for one set of adapters only.

## A coarser head: not decided
With twice its noise the head has 13.4 MB instead of 18.7, and the package **60.9 MB**. The divergence and the loss do not depend on the head. Paired changes of the bias:

| Against | `languages`: phone | Shard | `forum`: phone | Shard |
| --- | --- | --- | --- | --- |
| The 66.2 MB package | +0.00 ± 0.03 | +0.019 ± 0.017 | -0.15 ± 0.10 | +0.069 ± 0.024 |
| The 68.8 MB package | +0.02 ± 0.10 | +0.016 ± 0.019 | -1.60 ± 1.46 | -0.023 ± 0.074 |

So the probe cannot tell it from the old package. But a coarse head once [cost 0.6% on `forum`](smaller-package.md#result-for-pythia-1b), and it adds bytes to the head gradient, which were not measured.
No setting selects it. It is the first candidate for a paired training run.

## What lost
| Idea | Gain | Why not |
| --- | --- | --- |
| Rounding each embedding row in its own token's metric, in 8 column blocks with conjugate gradients between them | 17.4 to 15.6 MB at 14% more proxy: 0.9 MB net | About 1,900 s of processor time (extrapolated from 7,200 rows). The MLP's path alone promised 1.2 bits a value, but the attention's path has no such structure. |
| Regressing the second MLP's output matrix on 33,000 calibration tokens | 2.5% of the proxy after the repair | 8% before it: the repair finds the same linear part |
| A dense linear prediction of the head from the embedding, or the reverse | 0.076 and 0.104 bit beyond four parents, or 1.0 and 1.3 MB | The matrix would take about 0.7 MB, and a product on the phone |
| Parents that the other table implies | 0.03 bit | A search on the phone |
| 8 or 16 parents | 0.035 and 0.061 bit | Their indices take 0.04 and 0.12 |
| The covariance of the tables' residuals | 0.03 and 0.05 bit | A basis |
| The spectra of the blocks' matrices | At most 0.01 to 0.21 bit, or 1.1 MB | Before the factors' own bytes |
| A trellis of 256 or 512 states | 0.013 and 0.016 bit, or 0.5 MB | A new format, and 6 to 14 times the search. Paths of 128 values are too short. |
| Word frequencies of 24 languages from `wordfreq` in the prior | 2% of the tables' weighted error | 7% on `languages`, but a loss on `forum`. The corpora's own counts would give 59%. |
| The tokenizer without its vocabulary, which the merges imply | 0.25 MB | A parser for one kind of tokenizer |
| A coarser codec profile | About 1.5 MB | Extrapolated from [codec-profile.md](codec-profile.md), it adds at least 0.8 MB of training traffic to every run |
