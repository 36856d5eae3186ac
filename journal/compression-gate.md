# What compression costs pythia-1b, in paired emulations

## Problem
Two real pairs on eight languages had cost +1.20% and +1.12% of perplexity, and [half the noise was inconclusive](bugs/large-model-compression-cost.md). Three real `none` runs alone
spanned 33.10 to 33.87, or 2.3%. A real pair does not repeat the order of its steps, so it cannot resolve a limit of 1%. The emulation repeats it.

## Method
The corpus is that of the real pairs: `benchmarks.accuracy.corpora` with `--training-users 43 --held-out-messages 30`, which gives 430,812 tokens in 486 steps. A throwaway script called
`train_adapters` of `benchmarks.accuracy.emulation` with the default settings and order, and with `codec.name=none`. Stock PEFT measured the exported average in float32 on the original weights.
The base perplexity, 71.51, is from the real pairs. `benchmarks/results/emulation_pythia_1b_languages.jsonl` has the records.

The code was 0.4.0 with a draft of the [stateless update weights](update-weights.md), from before commit 7a98101: clipping at twice the probe's median (24.4 and 60.1), which also lowered the weight,
the fraction of unmarked rows, and the test for flipped gradients. It had neither the later changes of those rules nor the [shorter average](export-average.md). Both runs of a pair had the same code.

## Result
| Seed | `none` | Default | Change | Loss reduction kept | Frames of a phone, MB |
| --- | --- | --- | --- | --- | --- |
| 1 | 33.056 | 33.243 | +0.57% | 99.3% | 4.91 instead of 164.4 |
| 2 | 33.001 | 33.327 | +0.99% | 98.7% | 4.94 |
| 3 | 33.261 | 33.492 | +0.69% | 99.1% | 4.93 |

The mean is **+0.75%, with a standard error of 0.12%**, and 99.0% of the loss reduction is kept. That is within the gate, with the defaults' bytes. None of the 2,916 steps had the weight 0.

It does not settle the bug:

- The real pairs are still outside, and none was repeated. The difference may be their noise, the update weights, or the heads: the emulation computes both terms of the head correction with the phone's dense head, and
  [a real shard's heads once added a bias](gradient-bias.md).
- `forum` was not run.
- The cost is real, at six standard errors. It leaves about 0.25% for levers that trade accuracy for bytes.

## What failed
**The package's cost was not separated from the codec's.** I started a `package-alone` and a `codec-alone` run beside the six, and stopped them early because they could not finish.

I had expected 14 ms of processor time a token. It was about 25 ms with four threads for each step, or 3 core-hours a run, and about 60% of that is the shard's pass. More workers do not help:
the limit on computing tokens admits one or two steps, so a run with single-threaded workers advanced by 55 tokens a second. With three threads for each of two workers, on a machine that other jobs
overloaded, each run took 101 to 106 minutes.

## On the final update weights
The same script ran at 72c04c1, with clip norms of 30.4 and 75.2. `forum` had 67 training users, 363,729 tokens and 812 held-out messages, and a base perplexity of 51.24.
`benchmarks/results/emulation_pythia_1b.jsonl` has the records. No step had the weight 0.

| Corpus | Seed | `none` | Default | Change | Loss reduction kept |
| --- | --- | --- | --- | --- | --- |
| `forum` | 1 | 27.506 | 27.855 | +1.27% | 98.0% |
| `forum` | 2 | 27.425 | 27.858 | +1.58% | 97.5% |
| `forum` | 3 | 27.374 | 27.709 | +1.22% | 98.1% |
| `languages` | 1 | 33.341 | 33.545 | +0.61% | 99.2% |
| `languages` | 2 | 33.328 | 33.710 | +1.15% | 98.5% |
| `languages` | 3 | 33.471 | 33.763 | +0.87% | 98.9% |

| Corpus | Phones, tokens | Mean change | Standard error | Kept |
| --- | --- | --- | --- | --- |
| forum | 67, 364,000 | +1.36% | 0.11% | 97.84% |
| languages | 43, 431,000 | +0.88% | 0.15% | 98.85% |

**`forum` fails the gate**, at three standard errors. I had expected it to be the easier corpus, since three real pairs of 0.3.0 had +0.8%. A phone's frames were 2.4 MB there, instead of 89 MB.
So [row prediction](row-prediction.md), [step sampling](phone-step-sampling.md) and the [package's compensation](package-compensation.md) stay off by default.

The package's cost is still not separated from the codec's. Twelve runs took 28 ms of processor time a token with three threads each, and 110 to 137 minutes on a shared machine. I stopped
three `package-alone` runs after two minutes, so that the default could run on both corpora. Without `OMP_NUM_THREADS=1`, each run's 32 BLAS threads made all of them four times slower.

## Finer frames and a finer package
The width rule doubled the noise energy of pythia-1b's small runs, although a `forum` phone's frames were 2.4 MB beside a package of 69. So those runs now have half of a narrow model's noise energy
instead of twice it: a quarter of the earlier one in the head and cut gradients, and 0.3 of it in the activation. The data-rich coding is unchanged. Row prediction and the package's compensation became the default with it.

`benchmarks.accuracy.emulated_pairs` replaces the throwaway script. These runs had the source of 766c187c, before its rebase and without later changes by others. All are in the same results file.

| Corpus | Package | Changes by seed | Mean | Standard error | Kept | Frames of a phone |
| --- | --- | --- | --- | --- | --- | --- |
| `forum` | 66.0 MB | +1.05%, +0.89%, +1.34% | **+1.09%** | 0.13% | 98.3% | 3.7 MB |
| `forum` | 74.6 MB: 0.7 times the noise, and now the default | +0.74%, +1.07%, +0.70% | **+0.84%** | 0.12% | 98.7% | 3.7 MB |
| `languages` | 66.0 MB | +0.19%, +0.69%, +0.37% | **+0.42%** | 0.14% | 99.5% | 7.2 MB |

`languages` was not repeated with the finer package. The default's 157 million unscaled values give 0.7003 times the noise, where the runs had 0.7.

| Bytes a token on `forum`, 3 epochs | Activation | Head gradient | Cut gradient | Adapters | Sum |
| --- | --- | --- | --- | --- | --- |
| 72c04c1 | 573 | 258 | 206 | 294 | 1,337 |
| Now | 966 | 264 | 538 | 297 | 2,071 |

**Wrong guess.** I expected +0.7% to +0.9% from the finer frames alone, since the probe's error falls to a fifth. They gained only 0.27% on `forum`, and 0.46% on `languages`, together with prediction and compensation.
That took 55% more frame bytes, which is 1.3 MB for these phones, but tens of MB for a full phone in a small fleet. The finer package gained 0.25% (standard error 0.24%) for 8.6 MB.

**The package probably has most of the cost on `forum`.** If costs are proportional to the noise, the two changes put it at 0.8% to 1.0% of the 1.36%. That is an inference:
`package-alone` was still not run, because its cores went to the second `forum` row. That row was chosen after the first had failed, on the same seeds and held-out text.

### The baselines are those of 72c04c1
`none` is not bit-identical at the two commits. On pythia-14m both had the same steps, rounds and bytes, and perplexities of 103.97 then, 103.67 now with the same torch phone, and 103.82 with the NumPy phone.
In a shorter float32 run the last weights differed by 10.5%, and by 11.2% between today's two phones, which differ only in rounding. So I found no difference beyond amplified rounding.
The 1B clip norms are now 29.8 and 75.0. A new 1B `none` run was stopped after a quarter, when memory ran out: a run holds 8 to 10 GB.

A run took about 11 ms of processor time a token, and 35 minutes with two workers of four threads. Stock PEFT took a further 15 to 19 core-minutes for each perplexity.

### A long run loses more
One real pair of 32 phones with 500 full samples, 10.2 million tokens in all, had **+2.3%** and kept 96.9%. It had prediction, the 66 MB package and the earlier width rule, and took 77 MB of training traffic a phone.
So the short emulations do not show that the reference job passes, and the bug stays open.

## The package's cost and the codec's
`package-alone` ran on `forum` at b6116c56, with the default package of 74.6 MB and 16-bit frames. Each run took 48 minutes, and about 65 core-minutes without its evaluation.

| Seed | `none` (72c04c1) | Package alone | Package and codec (766c187c) |
| --- | --- | --- | --- |
| 1 | 27.506 | 27.595 | 27.711 |
| 2 | 27.425 | 27.620 | 27.718 |
| 3 | 27.374 | 27.542 | 27.565 |

| Part | Mean change | Standard error |
| --- | --- | --- |
| **The package**, against `none` | **+0.55%** | 0.12% |
| **The codec**, against the package alone | **+0.29%** | 0.10% |
| Both | +0.84% | 0.12% |

The package has two thirds of the cost, for 95% of these small phones' bytes. The inference above predicted 0.56% to 0.70% for this package. The three columns are from three commits.
New `none` runs were started again, and stopped after a tenth because they could not finish. `codec-alone` was not run, nor was either case on `languages`.

## A quarter of the noise
Two long real runs had lost 2.0% and 2.3%, and no part had been singled out. Costs had been about proportional to the noise's energy, so every large source now has at most a quarter of that of the second run:

| Source | Before | Now |
| --- | --- | --- |
| The package's noise for each value | Grows with the root of the values past 157 million: 1.40 | Falls with the values past 100 million: 0.33 |
| The factor on a wide model's data-rich gradients | 6 | 1.5 |
| A further factor on its adapter gradient | 2 | 1 |

The activation's noise follows the gradients' factor to the power 0.75, so it falls only to 0.35. The package grows from 74.6 to 111.6 MB. distilgpt2 is unchanged.

Both sides of each pair ran on fd8741ba with only this change, which became eb228eb9. So they precede the stricter limit on copies. The compressed runs had `assumed_tokens_per_weight = 2400`.
`benchmarks/results/emulation_pythia_1b_fine.jsonl` has the records.

| Seed on `forum` | `none` | Compressed | Change | Frames of a phone |
| --- | --- | --- | --- | --- |
| 1 | 27.483 | 27.592 | +0.40% | 2.7 MB |
| 2 | 27.376 | 27.509 | +0.49% | 2.7 MB |
| 3 | 27.376 | 27.546 | +0.62% | 2.7 MB |

The mean is **+0.50%, with a standard error of 0.07%**, and 99.2% of the loss reduction is kept. It was the only setting tried. Each run took 67 to 78 minutes on two overloaded cores.

**Wrong guess:** about +0.25%. These frames have three times the noise energy of the earlier `forum` rows, which may explain the rest. The parts were not separated.

- **The reference job's 183 MB are not measured.** Its training traffic was 77.3 MB at a factor of 1, and 48.5 MB at 6. Interpolation in the logarithm gives 71 MB at 1.5, without the finer adapter gradient.
- **Not run:** `languages`, a real pair, and a long run. If long runs still lose 2.5 times as much as short ones, as they did, this setting would end at 1.2% and fail.

## The data-rich size
pythia-14m at rank 1 with one block on the phone, all of `forum`, 3 epochs: 214 tokens an epoch for each weight. `benchmarks/results/emulation_data_rich.jsonl` has the records.

| Coding | Changes by seed | Mean | Standard error | Frames of all phones |
| --- | --- | --- | --- | --- |
| Default | -1.72%, +0.14%, +0.23%, +0.88%, +0.53%, +0.20%, +0.53%, -0.33%, +1.87% | +0.26% | 0.32% | 44 MB, instead of 1,967 |
| Half of the steps train the phone | -0.78%, +0.97%, +0.38% | +0.19% | 0.51% | 41 MB |

The default's standard error is just above the gate's 0.3%. Against the default of the same seeds, half of the steps cost +0.95%, +0.83% and +0.15%. `assumed_tokens_per_weight` forced that fraction
at a quarter of the size from which the rule would select it, so this overstates its cost. With no margin at 1B, the fraction stays 1.

## Typed messages
`benchmarks.traffic.reference_job --typed` with distilgpt2, chat and `forum`, 3 epochs, 16-bit weights and data-rich settings. One real run each, on a loaded machine:

| Phones | Release | Training bytes a phone | Perplexity | With `none` | Phone's codec seconds |
| --- | --- | --- | --- | --- | --- |
| 4 of 500 messages | 0.4.0 | 6.49 MB | 58.78 | not measured | 13.5 |
| | Now | 6.17 MB | 58.87 | 58.52 | 9.6 |
| 16 of 10 messages | 0.4.0 | 227 kB | 76.08 | 74.87 | 0.17 |
| | Now | 230 kB | 75.72 | 74.56 | 0.13 |

The goals of a third less, and no more, are both missed. Prediction saved 38% of the head gradient, but only 6% of the activation, and the adapters' frames grew by 0.28 MB.
The [earlier rise in perplexity](row-prediction.md#typed-messages-at-the-sockets) of 0.7% to 0.9% did not recur. The phone's other processor time doubled with these 16-bit weights.

## Next
- Separate the package's cost from the codec's in a **long** 1B run. Only [a stand-in, and one epoch of 900,000 tokens](long-run-cost.md), have done so.
- Spend the package's extra 8.6 MB on the embedding and the blocks alone. The head took 2.9 MB of it, and has no part in the divergence.
- The last epoch's dense layer is no free saving: it costs the ordinary half bit for each halving of the noise. A basis for prediction's residuals was not built.
