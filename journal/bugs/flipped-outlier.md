# A flipped outlier was only clipped

This describes releases up to 0.4.0. [Stateless rules](../update-weights.md) have replaced the mechanism, and its tests.

Found by an independent tester (a model). It was a regression of [the fix for minority languages](minority-language.md).

## Symptom and cause

With pythia-14m and the default codec, 8 honest phones with 60 messages each finished. Then one with 120 messages multiplied its head gradient by -1.
Its rows and its estimated loss pass `is_gradient_plausible`, so its outliers were clipped instead of discarded.

## The fix

For an honest row `g`, `e(h) - g` is the head's row of the label, up to coding error. For a flipped one, `e(h) + g` is near that row.
The shard finds the nearest row of the head for both points, in every 16th row of a pass, and in at least 8. The gradient is implausible if the flipped points are
nearer in at least 3 rows more than the others. The test runs only if over 1% of the rows have an estimated loss below -1 nat.

The flipped point was nearer in at most 3% of 64 random rows of an honest step, and in at least 78% of a flipped one. Those were real runs of pythia-14m
and distilgpt2 with `calibrated` and `svd`, and of SmolLM2-135M with `svd`. The rule was chosen after seeing them.

Real runs of the original case, one for each cell:

| | Before the regression | With it | Fixed |
| --- | --- | --- | --- |
| The flipped phone's weights | 0.04 to 0.2 | 0.6 to 1 | 0.04 to 0.2 |
| Held-out perplexity, four seeds | 81.7, 78.2, 71.0, 73.4 | 98.9, 93.8, 73.5, 86.2 | 86.5, 78.7, 70.7, 81.3 |

The order of the phones varies between runs, so the perplexities are noisy. No step of an Arabic phone failed the test in four runs, nor did any of 576 steps
in 24 default runs of the bundled example, whole or in parts of 64 rows.

## Rejected

- A lower bound on the step's loss. The flipped steps of this case had a higher estimated loss than the honest ones.
- [Negative losses of single rows](../update-weights.md) alone. With `svd`, honest rows have as many.

## Cost, and what stays open

- Where the precondition holds, as with `svd` on distilgpt2, a pass computes the logits of an eighth as many rows again, and of at least 16.
- Only an outlier of the shard stream is discarded. A flipped gradient of normal size keeps its weight: discarding every step that fails the test
  would make a false positive cost an honest phone's step, and no model above 135M parameters was measured.

## Tests

`tests/training/test_flipped_outlier.py`.
