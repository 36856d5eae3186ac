# How far back the exported average reaches

## The problem

A study by a model found that `make demo` exported an adapter with 9% more perplexity than its last version. Release 0.4.0 gave 39.6 here.

A version's weight grows with a power of the tokens before it ([schedule.md](schedule.md#the-average)). That power was 6, and fell to 2
if phones replaced each other, **or if the run had many epochs for its text**. The demo has 10 epochs, so it got 2, on the theory that its late
versions overfit. They do not: its training loss still falls from 3.9 to 3.5 between rounds 39 and 50 of 59. A count of tokens cannot tell an
overfit run from one that still learns. The table shows a second cause: in 20 to 30 rounds, even a power of 8 lags by over 1%.

## Method

Each row is one emulated run of release 0.4.0 with exact gradients, one seed, 3 epochs unless stated, and every version kept. Each rule was
then applied to those versions. Figures are the change in held-out perplexity from the last version, in percent. "Whole" is distilgpt2 with its
whole head. The other rows have a head of about 4,096 frequent tokens. The data-rich runs have rank 1, and 449 tokens an epoch for each weight.
The rule was chosen on these same runs.

| Run (tokens of all epochs) | Arrivals | Last | 0.4.0 | Power 2 | 4 | 8 | 16 | **Chosen** |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Example, whole (10,000) | Steered | 43.78 | +3.8 | +14.4 | +6.5 | +2.4 | +0.8 | +0.4 |
| | Unsteered | 37.87 | +8.2 | +12.5 | +4.5 | +1.2 | +0.7 | +0.3 |
| Example, whole, 10 epochs (34,000) | Steered | 35.41 | +2.1 | +2.1 | -0.5 | -0.5 | 0.0 | -0.1 |
| | Unsteered | 42.47 | -8.8 | -8.8 | -10.5 | -7.5 | -3.2 | -5.8 |
| Example, distilgpt2, 10 epochs (34,000) | Steered | 29.52 | -9.8 | | | | | -0.7 |
| Example, pythia-14m (10,000) | Steered | 46.74 | +1.6 | +7.7 | +3.0 | +1.0 | +0.3 | +0.1 |
| | Unsteered | 45.93 | +4.1 | +7.5 | +3.0 | +1.1 | +0.5 | +0.3 |
| Forum, whole (78,000) | Unsteered | 63.02 | -8.7 | -8.8 | -7.3 | -4.7 | -2.3 | -6.9 |
| Languages, pythia-14m (76,000) | Unsteered | 94.04 | -1.3 | -1.3 | -1.7 | -1.1 | -0.2 | -1.7 |
| Chat, pythia-14m (141,000) | Unsteered | 42.21 | -2.9 | -2.9 | -2.4 | -1.5 | -0.7 | -2.8 |
| Languages, pythia-14m (437,000) | Steered | 81.10 | +0.4 | +1.2 | +0.6 | +0.3 | +0.2 | +0.1 |
| | Unsteered | 86.78 | -3.5 | -2.9 | -3.5 | -3.1 | -1.9 | -3.7 |
| Fleet: languages, pythia-14m (2.2 million) | Steered | 69.78 | +0.3 | +1.0 | +0.5 | +0.2 | +0.1 | 0.0 |
| | Unsteered | 78.60 | -8.8 | -8.9 | -8.3 | -6.7 | -4.5 | -8.9 |
| Data-rich: languages and forum, pythia-14m (4.1 million) | Steered | 76.54 | +0.1 | +0.6 | +0.2 | +0.1 | 0.0 | 0.0 |
| | Unsteered | 79.92 | -2.5 | -2.5 | -2.3 | -1.9 | -1.6 | -2.4 |

## The choice

With `f` as the overlap of the phones' plans over 2/3, at most 1, the power was the largest of `32 x f^3`, `300,000 / averaged tokens` and 2. The second term has since become [steeper](#a-steeper-lower-limit).
It needs no held-out text and no new state, and the epochs no longer enter it. Past 150,000 tokens it does not depend on the run's size.

- **Rejected: the last version.** It loses 2 to 9% whenever phones replace each other.
- **Rejected: one high power.** 16 loses half of that gain.
- **Tried first: `16 x f^2` and 200,000.** Four real demos ended 0.4%, 0.8%, 0.7% and 0.2% above their last version, which is too near the
  limit of 1%. With the chosen rule, seeds 0, 1 and 2 each ended 0.2 to 0.3% above it (36.92, 39.25 and 41.52).
- **The cost:** where a small run does overfit, the old average was an early stop. Three rows lose 2, 3 and 10% against 0.4.0. Only an evaluation can
  tell those runs from the demo.

**Wrong guess:** that the restricted head would reproduce the demo. With it, the same run overfits, and the old average *gains* 9.8%.
Even the whole head shows only 2.1% of the real run's 9%. Real demos also vary: the last version of seed 0 had 36.8 and 39.7 in two runs with the same training rules.

## A steeper lower limit

Two of the three rows that lost against 0.4.0 are unsteered runs of 34,000 and 78,000 tokens, whose power came from the second term. Only the example's 10,000 tokens need that term.
Ten more unsteered runs, with whole heads, no codec and one seed each. The held-out text is at most 5,000 tokens. Change from the last version, in percent:

| Run (tokens of all epochs) | Last | 0.4.0: power 2 | `300,000 / t` | **`(100,000 / t)^1.5`** | `(60,000 / t)^2` |
| --- | --- | --- | --- | --- | --- |
| Forum, pythia-14m (5,900) | 187.8 | -12.2 | +0.1 | +0.1 | +0.1 |
| Example, pythia-14m (10,500) | 92.0 | -2.0 | +1.6 | +1.5 | +1.3 |
| Forum, pythia-14m (12,300) | 169.2 | -9.4 | +0.3 | +0.2 | +0.3 |
| Forum, distilgpt2 (17,000) | 81.2 | -15.0 | -4.0 | -5.1 | -5.8 |
| Languages, pythia-14m (18,300) | 223.3 | -7.8 | -2.9 | -3.7 | -4.1 |
| Forum, pythia-14m (21,800) | 151.0 | -7.9 | -2.5 | -3.2 | -3.8 |
| Languages, pythia-14m (23,500) | 253.0 | -10.7 | -4.0 | -5.3 | -6.2 |
| Forum, distilgpt2 (31,000) | 77.0 | -15.0 | -8.7 | -10.9 | -12.1 |
| Example, distilgpt2, 10 epochs (34,400) | 50.8 | -16.7 | -20.6 | -22.2 | -21.5 |
| Languages, pythia-14m (41,600) | 196.7 | -1.9 | -2.2 | -2.7 | -2.5 |

The new term is never worse than the old one, and from 63,000 tokens on, an unsteered run has the power of 0.4.0 again. The square gains a little more, but has the power 4 at 30,000 tokens,
and no unsteered run of that size that still improves was measured. One real demo, whose phones all join early, ended 0.4% above its last version (35.94 and 35.78).

**This does not close the gap.** Below about 30,000 tokens, unsteered runs on real text are 3 to 14% worse than with the power 2, which costs the example up to 12% in the first table. One run was 1.5% above its last version.
The steered run that overfits also keeps its loss. Counts cannot separate these cases. The remedy is to keep a long and a short average, and to let an evaluation choose; it needs a second vector in the store, and was not built.

## More short runs

Could a run export its last version below some number of tokens? No earlier run of under 13,000 tokens had gained from the average. A throwaway loop called `emulate_run` at b6116c56 for 66 runs of pythia-14m with no codec:
3 seeds, both orders, the example with 3 and 6 epochs, and subsets of chat, `forum` and `languages`. Mean change from the last version, in percent, with the range:

| Tokens of all epochs | Text | Runs of each order | Steered | Unsteered |
| --- | --- | --- | --- | --- |
| 6,000 to 12,000 | Real | 8 | -0.02 (-0.13 to +0.09) | -0.15 (-0.43 to +0.15) |
| 10,500 | Example | 3 | +0.17 (+0.10 to +0.27) | +0.49 (+0.26 to +0.68) |
| 12,000 to 30,000 | Real | 16 | +0.04 (-0.05 to +0.15) | -1.66 (-6.03 to +0.25) |
| 21,000 | Example | 3 | +0.15 (+0.10 to +0.23) | +0.01 (-1.17 to **+1.19**) |
| 30,000 to 40,000 | Real | 3 | +0.02 (0.00 to +0.08) | -2.95 (-5.08 to -0.33) |

One run of 66 missed the limit of 1%, at a size at which the others gain up to 6%. **So no threshold fixes it**, and the rule is unchanged.

The limit cannot hold for all text. If only the last phone writes like the held-out users, any average is worse than the last version: by 14 to 37% in six seeds of the tests' small model, with 23,000 tokens.
`test_short_run_exports_an_average_within_one_percent_of_its_last_version` is that case, and is expected to fail. Only an evaluation of both can choose.

## Not measured

Private runs, runs from an initial adapter, and the 1B model. The emulations
have the update weights of 0.4.0; only the last six demos have the stateless ones. The limit of 1% is measured, not guaranteed.
