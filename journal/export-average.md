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

With `f` as the overlap of the phones' plans over 2/3, at most 1, the power is the largest of `32 x f^3`, `300,000 / averaged tokens` and 2.
It needs no held-out text and no new state, and the epochs no longer enter it. Past 150,000 tokens it does not depend on the run's size.

- **Rejected: the last version.** It loses 2 to 9% whenever phones replace each other.
- **Rejected: one high power.** 16 loses half of that gain.
- **Tried first: `16 x f^2` and 200,000.** Four real demos ended 0.4%, 0.8%, 0.7% and 0.2% above their last version, which is too near the
  limit of 1%. With the chosen rule, seeds 0, 1 and 2 each ended 0.2 to 0.3% above it (36.92, 39.25 and 41.52).
- **The cost:** where a small run does overfit, the old average was an early stop. Three rows lose 2, 3 and 10% against 0.4.0. Only an evaluation can
  tell those runs from the demo.

**Wrong guess:** that the restricted head would reproduce the demo. With it, the same run overfits, and the old average *gains* 9.8%.
Even the whole head shows only 2.1% of the real run's 9%. Real demos also vary: the last version of seed 0 had 36.8 and 39.7 in two runs with the same training rules.

## Not measured

Private runs, runs from an initial adapter, the 1B model, and a data-rich run whose phone stream ends early at its average. The emulations
have the update weights of 0.4.0; only the last six demos have the stateless ones. The limit of 1% is measured, not guaranteed.
