# A repetitive phone's masked tokens weakened the training of all others (K29, second part)

This describes releases up to 0.4.0. [Stateless rules](../update-weights.md) have replaced the mechanism, and its tests.

Found by an independent tester (a model): one more user with 600 near-identical automatic replies raised the bundled example's held-out
perplexity from 81 and 89 to 548 and 259.

## Causes

1. Masked tokens counted in the run's length. The run looked 6 times as long, so the others got larger rounds, shorter steps and the wrong part of
   the decay. They also raised the copy limit and the coding noise. This was the main cause.
2. A round with a weight near 0 erased the momentum, and entered the covariances, like a full one.
3. That phone's steps kept a weight of 0.12 with 3% of their labels, so 57 of them counted as 7 full ones.
4. If only the BOS row of a cut gradient was not zero, the codec gave every row noise in proportion to that one, in all 47 times the signal. Such phone
   updates were discarded as outliers, and `verify` failed the run.
5. The rate stayed 0 until a round had a mean weight of 0.05.

## The fix

The ledger sums the tokens that repetition weights remove, and extrapolates them to each phone's plan. The plans of rounds, traffic and
regularization, the schedule and the copy limit exclude them. A private run stores no such count, since it has no noise.

Momentum and covariances advance by a round's mean weight, except in a private run. The repetition weight falls quadratically. The codec spreads the
BOS row's noise over all rows. The warm-up starts at its first step.

## Measurements

Held-out perplexity with pythia-14m, one figure for each run:

| The repetitive phone | Before | With the ledger's discount |
| --- | --- | --- |
| Absent, `simulate` | 97, 88, 90 | 87, 96, 98, with the last failed attempt below |
| Absent, emulated with the same seeds | 85, 82, 91, 76 | 85, 82, 91, 76 |
| Trains first | 184 | 85 |
| Trains between two halves of the others (100 without it) | 146 | 116 |
| Trains last | 92, 81, and `verify` fails | 82 |
| Joins with the others, `simulate` | 186, 182, 169 | 138, 118, 125 |
| The same with distilgpt2 (45 without it) | 80 | 76, 82, 60 |
| Joins with 24 phones of real chat (72.6 and 71.6 without it) | 72.3 | 72.7 |

Ten phones with only short everyday messages gave a mean of 8.25 before and 8.34 after, over 8 seeds that range from 6.4 to 9.7.

## Failed attempts

Emulated, with the phone's steps spread over the run, or all in its middle. Without the phone, these runs give 76 to 91.

| Rules | Spread | Middle |
| --- | --- | --- |
| Before | 235, 230 | 151, 136 |
| Only the quadratic weight | 417, 429 | 139, 122 |
| Only the shorter length | 95, 92 | 162, 118 |
| Both, but the old round sizes | 138, 128 | 192, 122 |
| Both | 91, 102 | 118, 94 |
| The fix | 81, 83, 80 | 106, 81, 85 |

Keeping the decay from falling when a discount appears should have made up for the short steps before it. It gained 10% in emulation, but
`simulate` gave 170, 143 and 112: the jump of the rate was followed by gradient spikes.

## Cost

- Three nullable columns. A step with a repetition weight also writes a row of `phone_totals`.
- A run whose text is mostly masked, such as a second run on the same text, gets the lower limits on tokens in flight of a short run.
- A step that keeps at least a quarter of its labels counts in full.

## Before the phone's first step

A plan still counted in full until its first step was saved, and the bundled example's other phones train about half of their tokens before that.
So a phone now counts its repetitions before `join`, and sends the discount that it expects. The ledger uses it until the phone's first step.

With `simulate`, pythia-14m gave 88.3, 87.9 and 88.8, where the ledger's discount alone gave 124 in one more run. distilgpt2 gave 47.6.

That costs a field of `join`, a nullable column, and a second count of a new phone's text. The estimate is too high for phrases that the model
knows. It lacks the phrases of earlier runs, since the filter's key arrives with the reply.

## Tests

`tests/training/test_discounted_tokens.py`, `tests/end_to_end/test_repetitive_phone.py`, `test_noise_of_masked_rows_is_bounded_by_the_bos_gradient`
and `test_run_of_only_low_weights_has_a_positive_rate`.
