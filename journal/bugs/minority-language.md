# A phone with another language than the others was locked out

This describes releases up to 0.4.0. [Stateless rules](../update-weights.md) have replaced the mechanism, and its tests.

Found by a developer (a model), who followed a find of an independent tester (a model).

## Symptom and cause

Training on English makes distilgpt2 worse at Arabic. An Arabic phone's gradient then has 10 to 70 times the median norm, so its weight was about 0.
Only its own updates could have lowered that norm, so all its later steps were discarded too. This also happened with interleaved phones, and in
runs on eight languages.

## The fix

[Plain clipping was rejected](../update-weights.md) for scaled gradients and garbage. But the shard computes its own gradient from the head gradient,
which it can check without statistics. An outlier of the shard stream is now only clipped, unless one of these holds:

- The head gradient's rows have a root mean square above twice the largest centered row of the head. No label can cause that. Honest steps reached
  0.31 of this bound (0.20 for pythia-14m with `svd` and `calibrated`), and steps scaled by 100 had over 16 times the bound.
- The loss exceeds 2/3 of the logarithm of the vocabulary size, which is 7.2 for distilgpt2. Random tokens had 14, and random letters 6.5 to 7.7.
  Honest text rarely passed 6.6. The ratio was chosen after seeing these values.
- The norm exceeds `max_update_norm`.
- The head gradient's [sign is flipped](flipped-outlier.md).

Those steps, and all of the phone stream, keep the fifth power. Private runs use neither rule.

## Measurements

Held-out perplexity with distilgpt2 and the codec `none`, before / after, one pair for each seed. The first two rows are real runs. The others are
emulated runs of 20 phones, steered unless stated, with 40 messages on each English phone.

| Case | The minority's language, or all | English |
| --- | --- | --- |
| 5 English phones, then an Arabic one | 36.3 / 21.4 | 41.6 / 45.0 |
| The same, with random letters | | 41.6 / 41.6 |
| `languages`, 14 messages a phone | 134.7 / 118.0, 105.8 / 106.4, 116.1 / 115.5, 146.2 / 123.8, 81.5 / 80.4 | |
| One Arabic phone, 30 messages | 24.2 / 24.6, 23.9 / 22.1, 25.7 / 20.8, 21.4 / 21.8 | -0.2% to +0.6% |
| The same, unsteered | 27.8 / 29.3, 25.6 / 23.5 | -0.6%, +1.2% |
| One Arabic phone, 12 messages | 24.2 / 29.0, 23.4 / 22.7, 90.2 / 96.3, 25.7 / 28.0 | -1.0% to +0.8% |
| The same, unsteered | 29.5 / 27.0, 25.7 / 25.3 | +1.4%, -0.5% |
| One German phone | 558 / 442, 348 / 342 | +0.7%, 0.0% |
| Only English | | 36.30 / 36.33 |
| One phone with random tokens | | 31.81 / 31.86 |
| With random letters | | 31.57 / 31.59, 36.40 / 36.41 |
| With its head gradient times 100, and -100 | | 36.52 / 36.56, 31.94 / 31.94 |
| Times -4 | | 36.82 / 36.91 |

Some emulated pairs ran with a loss limit of the whole logarithm. None of their steps had a loss between the two limits.
With pythia-14m, `svd` and `calibrated`, a pair on `languages` and a pair with a factor of -100 did not change.

## Cost, and what stays open

- A head gradient scaled by up to about 4, and garbage with an ordinary loss, are clipped instead of discarded.
- An honest outlier with a loss above the limit is still discarded, as is any outlier of the phone stream. In 24 default runs of the bundled example,
  2 of 576 steps passed that limit, with losses of 8.3 and 8.9. One got a weight of 0.005, and its run ended at 48.8, where the others had 39.8 to 50.8.
- A phone with only three steps did not gain: its language varies more between seeds than between the rules. In one seed it ended at 90 or more
  under both, where the base model has about 26.

## Tests

`tests/end_to_end/test_minority_language.py`. `test_honest_outlier_without_a_plausible_head_gradient_keeps_an_effect` is expected to fail.
