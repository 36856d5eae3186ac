# Detecting a head gradient that no labels can cause

## The problem

A phone that flips the sign of its head gradient cost 2.6% of perplexity with 6% of the tokens (pythia-14m, in a study by a model). Release 0.4.0 had a test
for it, but dared to use it only on updates whose norm was an outlier, and it caught 55 of 100 flipped steps. The test must now decide alone, so it must never
discard an honest step: with any codec, step size or visit.

## Options

| Test | Flipped steps caught | Honest steps discarded | Why it lost |
| --- | --- | --- | --- |
| 0.4.0: the nearest row of the head for both signs, after a precondition on negative losses | 55 of 100 | 0 | See below |
| The skewness of the rows' estimated losses (the study) | 0 to 5% with `calibrated` | up to 13% | It does not separate them |
| A regression of the corrected gradient on the hidden state's coding error (the study) | 100 of 100 at 256 tokens | 1 of 100 at 32 tokens; 17 of 40 with `svd` | It needs coding error, so `svd` and `none` have no signal |
| **The best cosine to a row of the head, for both signs** | All | None | Chosen |

The design named the regression. It was not built, because reading the old test showed why that one was weak. It flipped the *corrected* gradient, at the shard's
current hidden state `h`. But the phone flips the gradient at the coarse `h'` that it received, whose error is 55% by design. So the flipped point missed the
label's row by `2 (e(h) - e(h'))`, which is as large as the signal. The regression lives on that same error.

The shard already has `e(h')`, since it cancels it. A row of what the phone sent is exactly `e(h') - w`, plus 8% of noise. So `-g` points from `e(h')` straight at a row
of the head, and `+g` points at none. Using the angle and not the distance makes the test independent of the gradient's scale: -0.1 and -3 are caught like -1.

## Measurements

The statistic is the mean squared sine to the best row under the sent sign, over that under the opposite sign. A step is discarded above 2. A flip inverts the ratio,
so a flipped step is caught if the honest ratio is below 0.5.

First visits with the quantized package, 8 rows a step, on 22 phones: 10 of `languages`, 10 of `forum`, and 2 that repeat short phrases. Each cell is the largest honest
ratio of 66 steps, or of 22 at 256 tokens.

| Model | Step's target tokens | `calibrated` | With a data-rich run's noise | `svd` |
| --- | --- | --- | --- | --- |
| pythia-14m | 4 | 0.011 | 0.066 | under 0.001 |
| pythia-14m | 32 | 0.008 | 0.051 | under 0.001 |
| pythia-14m | 256 | 0.006 | 0.040 | under 0.001 |
| distilgpt2 | 4 | 0.011 | 0.062 | under 0.001 |
| distilgpt2 | 32 | 0.013 | 0.075 | under 0.001 |
| distilgpt2 | 256 | 0.009 | 0.053 | under 0.001 |

The worst honest step is 27 times below the threshold. So the product tests only the 4 longest rows. [update-weights.md](update-weights.md) has whole training runs, with later visits.

## A wrong guess

The bound on the rows' length, twice the longest centered row of the head, looked exact. A property test with confident, wrong predictions and noise as large as the
signal exceeded it. The bound now has a margin of 2. A gradient scaled by 100 is still 8 times above it, and one scaled by less than about 10 is clipped instead.

## Cost and limits

- The test reads the head once more, for 8 rows. With 16 rows it took 21 ms of CPU time for distilgpt2 and 8 ms for pythia-14m, on a loaded machine. That is about 1% of a full step,
  but it does not shrink with the step. It runs outside the gradient pass, so it adds no staleness.
- The shard finds which row of the head is nearest, which is the label. It keeps only the cosine, as 0.4.0 kept only a distance.
- It does not see a phone's adapter gradient. Flipping only that cost nothing in the study (110.5 against 110.5), and clipping bounds it.
- An attacker can send honest gradients of harmful text, or flip only its short rows. The test is against faults.

`experiments/sign_detection.py` at cb0ce1d has three earlier statistics.
