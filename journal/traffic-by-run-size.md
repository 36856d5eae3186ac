# Traffic that follows the run's size

## Problem
The noise targets were fitted to runs of 0.1 to 6 tokens an epoch for each adapter weight. The target fleet has 290 to 2,400. There, a pythia-1b phone
sent 82 MB or more, against a goal of 40 MB. The codec may spend about 0.45% of perplexity, since the package needs the rest of the 1%.

## Method
All sweeps are emulations of release 0.2.0 with throwaway patches: the three development corpora together, 1,446 phones, 3 epochs and 16-bit weights. To save time,
the text and the head were cut to the 4,352 most frequent tokens, which left 3.3 million. pythia-14m at rank 4 then has 268 tokens a weight. Its rows are means of seeds 1 to 4, with a
standard error of 0.2% to 0.4%. `none` has a perplexity of 81.80, at 2,943 bytes a token. [compression.md](../docs/reference/compression.md) has the final runs, on the whole vocabulary and other seeds.

## Noise
| Change from the old defaults | Bytes a token | Perplexity against `none` |
| --- | --- | --- |
| None | 158 | +0.0% |
| Head gradient from 0.08 to 0.28, with no floor on its rate | 143 | +0.3% |
| Cut gradient from 0.6 to 1.5, adapter gradient from 0.06 to 0.17 | 140 | +0.2% |
| Activation's final target from 0.0025 to 0.01 nats | 141 | -0.2% |
| All three, at rank 1 (1,070 tokens a weight) | 96 | **+0.9%** |
| All three with the head gradient at 0.2; distilgpt2 at rank 1 (183 tokens a weight, one seed) | 316, or 55x less | +0.5% |

I expected the cost to keep falling with the tokens for each weight. At rank 1 it did not. A likely reason is that these runs are limited by their number of rounds and not by overfitting,
so noise still slows them. The rule therefore stops at 180 tokens a weight, with the last row's values: 6 times the gradients' noise energy, and `6^0.75` times the activation's final target.
Between 30 and 180 the factor is proportional to the size. That shape is a choice; no size in between was measured.

The plan was to leave the activation alone, because its error has a bias. But it is 417 of the 625 bytes a token that the goal allows pythia-1b, and its row was the cheapest.

A wide model already had twice the noise energy. The larger of the two factors applies, not their product. The product would save pythia-1b about 6 MB, but its
head gradient of 0.28 is that of the row that cost 0.9%.

The adapter codec's interface did not change. It already gave a small update the absolute noise of a full one, so the phone passes it the tokens divided by the factor.

## Ending the phone's schedule early
The phone stream runs its whole schedule in a fraction of the run, and its last version is its running average. Later steps have no cut gradient. With `none`, to isolate the cost:

| Fraction | Phone rounds | Phone rate | Phone weight decay | Perplexity |
| --- | --- | --- | --- | --- |
| 1/3 | 98 | 1 | 1 | +2.0% |
| 1/3 | 98 | 2 | 1 | +1.8% |
| 1/3 | 281 | 1 | 1 | +1.4% |
| 1/3 | 281 | 2 | 1 | +0.8% |
| 1/3 | 281 | 2 | 0.2 | +0.4% |
| 0.6 | 290 | 1.5 | 1 | +0.2% |
| 1/3, at rank 1 | 281 | 1.5 | 1 | +0.5% |
| **1 (control)** | 575 | 1.6 | 0.5 | **-0.6%** |

Until the control, it looked as if a compressed schedule made this almost free. But the same changes help a run that never stops, and equal accuracy is measured against the best such run.
With the codec at a fraction of 0.5 and the control's settings:

| Head gradient, cut gradient | Bytes a token | Against `none` | Against the control |
| --- | --- | --- | --- |
| 0.23, 1.3 | 96 | +1.0% | +1.6% |
| 0.16, 0.93 | 104 | +0.6% | +1.2% |

So half of the schedule costs about 1%. I had also expected it to shrink the activation's residuals. They took 26 bytes with it and 29 without, and on pythia-1b 243 and 245: they pay for precision, not for change.
It was an option up to 0.4.0, and [a selection of steps](phone-step-sampling.md) replaced it. pythia-14m keeps a third of its adapters on the phone and pythia-1b an eighth, so a data-rich 1B run may lose less. None could be afforded.

## The run of 161 MB
One earlier run of four pythia-1b phones spent 1,563 bytes a token on five cut gradients. **I did not reproduce it.** Four phones of chat took 253, and four of `forum`, at a learning rate of 0.003, took 269. No frame had more than 74.

A layer cannot cost that much: at that noise target even a white gradient takes at most 178 bytes a visit, or 892 in five. Only the fallback to 16 bits, at 4,096, can make up the rest.
Synthetic gradients with pythia-1b's profile reached it in two ways:

| Gradient | Bytes a token |
| --- | --- |
| Ordinary; 10 to 10^20 times smaller | 72; 49 to 77 |
| BOS row 10^2 to 10^6 times the others | 55 to 101 |
| BOS row 10^7 times the others | **4,097** |
| 10^30 times smaller | **4,097** |

The noise target is relative to the rows without BOS, and left the range of a layer. It now has a floor for each case, so neither falls back.

The `forum` run showed another way to a large total: at that rate the phone's adapters moved so fast that the activation took 1,043 bytes a token instead of 461. That rate has no cap, because the error bound and accuracy depend on it.

## Savings that would cost no accuracy
Keyframe bytes a token of one user's 4,000 tokens on the base model, activation plus head gradient:

| Tokens of a batch | 128 | 256 | 512 | 1,024 | 2,100 | 4,300 |
| --- | --- | --- | --- | --- | --- | --- |
| distilgpt2, `forum` | 328 | 304 | 273 | 246 | 244 | 231 |
| pythia-1b, packed chat | 498 | 451 | 418 | 370 | 342 | 342 |

Rotations pair rows within groups of at most 1,536, so the last two columns understate larger groups. Up to there, each doubling saves about 10%.

| Idea | Finding | Built |
| --- | --- | --- |
| Predict a batch from an earlier one | By the table, at most about 20% of a keyframe, or a tenth of a data-rich run. Each side would decode a second keyframe in every visit, and a deleted message or a lost reference would invalidate other batches. | no |
| A finer hidden state, so that the head gradient is smaller | The reverse: at 0.25 instead of 0.55, pythia-1b's head gradient takes 132 bytes instead of 123, and the state 68 instead of 5 | no |
| Shorter handshakes and headers for tiny phones | All overhead is 5% of such a phone's bytes | no |
| One sync and one adapter gradient for each burst of 8 steps | It would save pythia-1b about 5 MB, but adds staleness, so it needs its own sweep | no |

I first extrapolated as if a burst already had one of each. A real run showed otherwise, because new versions arrive during a burst: 549 steps had 199 syncs, and 534 had 167 adapter gradients.
That run had 32 pythia-14m phones of about 500 full samples on `mixed` links, and no limit on an update's tokens, as in a large fleet. It was stopped after 4 minutes. `benchmarks.traffic.extrapolation` uses its 2.75 steps a frame.

A tiny phone pays for what does not shrink with its text. In a run of 5,100 such phones, the first sync was 30 kB of 185, two later syncs 19 kB, and the adapter gradient 20 kB. Its batch is also too small for many rotations,
and since such phones replace each other, the run's progress stays near 1 and its first activation has the final precision.

## What is left
The final pythia-1b run extrapolates to 50 MB, not 40. The activation (20 MB) and the head gradient (12 MB) are the bottleneck, and both are at the precision that the gate allows.
That run enrolled its phones gradually, so its first visits were finer and its residuals smaller than in a fleet whose phones all join early.

In all final runs, simulated phones still sampled the head's second product, which real phones do not. That overstates the head gradient by about 5%.
Real data-rich runs of pythia-14m would have taken 47 minutes each on 8 cores, so the gate at that size is emulated.

## Half the noise in small runs
With the package, small distilgpt2 runs lost 1.4% on `languages`. Commit 36b4d1f halved the noise energy of the three gradients and of the activation's final target, and doubled the data-rich factor to 12.
In real runs it gained nothing:

| Run | Before | Halved | `none` |
| --- | --- | --- | --- |
| `languages`, perplexity by seed | 43.85, 43.59, 43.77 (`mixed` links) | 43.68, 43.86 | 42.82; on `mixed` links 42.93, 43.21, 43.25 |
| `forum` with 16-bit weights, perplexity | 46.08 | 46.11 | 45.73 |
| The same, bytes a token | 816 | 978 | 18,552 |

So these four targets are not the cause, and commit 7e52a5c restored them. [gradient-bias.md](gradient-bias.md) has the cause.

The halving had stayed for a while because of pythia-1b. There, `forum` ended at 26.79, 26.94 and 26.84, or 0.9% above `none`, where the one earlier run had
27.09. That was weak evidence: the `none` runs themselves spread by 1.5% on `forum` and 4.6% on `languages`.

## One sync and one adapter gradient for a burst
A shard now skips the sync if the phone's version is at most 1/250 of a data-rich run old. That needs no knowledge of bursts: one lasts about 1/300 of the target fleet's run, and the next comes 1/39 later. The phone's sum stays open, since its version does not change.

Emulation with `none`: pythia-14m at rank 4 and its 2,048 most frequent tokens, 62 phones of 48 full steps, 3 epochs, and no limit on an update's tokens. A throwaway patch held the version for each burst.

| Variant | Phone updates | Phone rounds | Perplexity, seeds 1 to 3 |
| --- | --- | --- | --- |
| A sync for every version | about 2,700 | about 775 | 61.27, 60.95, 60.84 |
| **One for each burst** | 1,116 | 558 | 61.25, 61.31, 60.67: +0.1% |

The larger updates made the rounds larger, so the staleness stayed near 2. In the target fleet I estimate 6, which halves the phone's rate over 1,700 rounds. That case is not measured.
A real pythia-14m run had 53 syncs in 426 grants, and was too small for its updates to span steps. The extrapolation therefore still assumes 2.75 steps a frame, which I estimate to be 3 MB too much.

## Where the activation's residuals go
One recorded pythia-1b batch takes 344 bytes a token in five visits. With frozen adapters it takes 300, and as one keyframe at the last precision 275. So the adapters' change costs 44 and the refinement in layers 25.
Thresholds of 1.8 to 20 for a low-rank component, and steps of 8 to 40 for its factors, saved at most 0.5%. Beyond rank 10, successive changes have cosines from -0.5 to 0.4, so extrapolating them cannot help.

Letting only some tiny phones train their adapters was not built. I estimate that their syncs, two keyframes and overhead take 107 kB, which exceeds the 94 kB that 30 times less traffic allows.

## The same phones, before and after
Real pythia-1b runs of 8 phones with 4,096 tokens each, all enrolled from the start, with data-rich settings, 16-bit weights and seed 301. One run each, extrapolated to 500 full samples:

| MB | 320b59f | 1542e91 | The same with batches of 4,096 tokens |
| --- | --- | --- | --- |
| Cut activation | 23.1 | 23.4 | 18.2 |
| Head gradient and hidden state | 11.4 | 9.9 | 7.3 |
| Cut gradient | 7.1 | 7.1 | 5.6 |
| Adapter gradient | 3.4 | 2.7 | 2.9 |
| Adapter sync | 4.2 | 4.2 | 4.6 |
| Audits and overhead | 3.2 | 2.9 | 3.1 |
| **Total** | **52.4** | **50.4** | **41.8** |

I had estimated 46 and 37. The code saves 5% of the activation, but its first target was halved in between for accuracy, which costs 9% in a replay. The last row is probably too high:
each run drew one audit, twice its mean or more, and the phones probed a shard whose steps took a minute or two. These runs have too few rounds for a version lag.

Tiny phones took 239 kB with 24 of them active, where an earlier run with 64 took 205. All three syncs were nearly whole, at 22 to 30 kB. The runs are not paired, so the cause is not established.
