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

## Next
The seeds' `none` runs must be repeated on the final rules anyway. Run `package-alone` with them, and take the codec's cost as the rest. The [probe](bugs/large-model-compression-cost.md#the-error-of-the-adapter-gradient)
predicts that the package has most of it.
