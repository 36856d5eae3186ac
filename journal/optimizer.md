# The optimizer: whitened, orthogonalized momentum

The rates, the weight decay and the codec's step gain below are those of commit 925b52a. [schedule.md](schedule.md) has the present
rules, and [With two streams](#with-two-streams) the later changes to the optimizer.

## The problem

With Adam, real runs at default settings ended 3.5 to 4.3% above tuned centralized training. Adam's steps along a few
axes of high curvature oscillate when gradients are stale, so its rate had to stay low ([staleness.md](staleness.md)).
In distilgpt2, the leading axis of a block's input, and of its output's gradient, has 110 to 440 times the mean variance.

## How the options were compared

By emulation with exact staleness and paced phones, in a scratch variant of `benchmarks/accuracy_emulation.py`. Each
figure is one seed, and seeds differ by about 0.1 to 0.2. The short cases restrict the head to the tokens that occur in
the data, so their perplexities compare only within a case. Rates are the RMS of a round's change, except Adam's.

| Case | Model | Tokens x epochs | In flight |
| --- | --- | --- | --- |
| Repeated | distilgpt2 | 80,000 x 3 | 5,120 (twice the default share) |
| One epoch | distilgpt2 | 240,000 x 1 | 5,120 |
| Pythia | pythia-70m | 80,000 x 3 | 5,120 |
| Full | distilgpt2, whole head; centralized PEFT reaches 35.69 | 322,000 x 3 | 9,662 (the default) |

## Options

Each at its best tried rate, without weight decay. `experiments/stale_gradient_optimizers.py` of commit 925b52a has Adam, Muon, and the
diagonal and static variants; commit e0b333e has whitened Adam.

| Optimizer | Repeated | One epoch | Pythia | Full |
| --- | --- | --- | --- | --- |
| Synchronous Adam, rounds of 1,024 tokens | 32.81 | 33.80 | 38.51 | |
| Adam | 34.07 | | 41.91 | 37.23 (real run) |
| Adam, whitened along 16 tracked axes with half the exponent | 33.02 | | | |
| Adam, whitened statically along 64 axes from generated text | 33.57 | | | |
| Shampoo on the rank side, columns scaled by their RMS | 33.69 | | | |
| Muon (orthogonalized momentum) | 33.39 | | | |
| Muon, columns scaled by their RMS | 33.08 | 34.68 | 39.52 | 35.99 |
| Muon, whitened statically | 33.05 | 34.23 | 38.49 | |
| The same, half before and half after Muon | 33.13 | 34.50 | 38.45 | |
| The same, fully before and after (a natural gradient) | 33.98 | 35.53 | 39.81 | |
| Muon, the gradient's 24 tracked axes scaled down to the 24th | | 34.44 | | |
| Muon, 24 tracked axes of the orthogonalized deviations, scaled halfway to the rest | | 34.05 | 38.70 | |
| The same with 16 axes | | 34.14 | | |
| The same with 24 axes, scaled fully to the rest (**chosen**) | | 33.91 | 38.34 | 35.93 (real run) |

Tracked axes beat static ones, and need no text, no work in `init` and no file. They double the optimizer's state, to
four times the adapter. A step takes 41 ms for pythia-1b, 36 ms for SmolLM2-135M and 7 ms for distilgpt2 on one core.

Changes to the chosen one that gained nothing (one epoch, against 33.91):

| Change | Perplexity |
| --- | --- |
| Nesterov momentum 0.75 | 33.93 |
| Constant rate for the first half | 33.92 |
| 1.5 times the rate | 34.06 |
| A at half, or twice, the rate of B | 33.94, 34.15 |
| Whitening exponent 1.3 | 34.23 |
| Whitening again after Muon, exponent 0.25 | 34.22 |
| The phone's blocks at half the rate | 34.13 |

The last row moves the cut activation 25% less, which would save traffic, but costs 0.6%. On earlier variants, an initial
A of four times the scale lost 0.8 to 1.2%, and preconditioning B by `A C Aᵀ` lost 1.1%. Averaging the final weights
changed the full case by 0.03 at most.

White noise of three times the energy on the phone's gradient costs 1.0%.

## The wrong guess: that a faster optimizer is better everywhere

The first version was tuned on the cases above. On little data with 5 epochs it memorized the samples: 39.05 against
Adam's 33.21 (distilgpt2, packed, 38,000 tokens), and 26.49 against 18.54 on pythia-1b. Whitening speeds up the axes of
low variance, which are those that single samples determine. The "repeated" case had hinted at it: no variant got
below 33.0.

distilgpt2, packed, 5 epochs, restricted head. Decay is the exponent per epoch at the peak rate.

| Tokens | Adam | Rate / decay: perplexity |
| --- | --- | --- |
| 38,000 | 25.48 | 4e-3 / 1.0: 26.33; 4e-3 / 2.2: 25.56; 2.4e-3 / 1.1: 25.53; 1.4e-3 / 0.09: 25.67; 1.4e-3 / 0.35: 25.42; 1.4e-3 / 0.9: 25.72; 0.8e-3 / 0.2: 25.56 |
| 10,000 | 25.70 | 4e-3 / 0.5: 26.52; 4e-3 / 1.2: 26.50; 3e-3 / 0.18: 26.40; 2.4e-3 / 0.6: 26.22; 1.4e-3 / 0.09: 26.53; 1.4e-3 / 0.35: 28.15 |

Two rules followed:

- **Weight decay of 0.6 an epoch.** One value suits 10,000 to 322,000 tokens. In the full case the emulation gives 35.63
  with it, and 35.96 without it (with another momentum and schedule). It is capped for epochs under 33 rounds: with a cap
  at 10 rounds the bundled example ended at 64.3 instead of 43.1.
- **The rate falls with `sqrt(round tokens) / epochs`**, because a normalized step gives each sample a weight of
  `epochs x rate / sqrt(round tokens)`. A floor keeps plans of few rounds moving.

The final defaults against Adam's, with `accuracy_emulation.py --schedule shuffled`. All rows but the example were
measured with the cap at 10 rounds.

| Model and data | Adam | Now |
| --- | --- | --- |
| distilgpt2, packed, 38,000 x 5 | 33.21 | 32.94 |
| SmolLM2-135M, packed, 39,000 x 3 | 25.70 | 25.62 |
| pythia-70m, packed, 41,000 x 3 | 46.11 | 41.03 |
| 1,500 x 3: distilgpt2, SmolLM2-135M, pythia-70m | 53.59, 57.22, 63.76 | 50.57, 55.21, 62.21 |
| The bundled example, 3,400 x 10 | 61.13 | 43.06 |

At 10,000 tokens x 5 epochs Adam remains better, by 2.7%. The two rules also cost 4% on text in other languages
(distilgpt2, 58,000 x 5: 27.72 against 26.64 without them, and 27.90 with Adam).

## The rate by model

- pythia-1b, packed, 50,000 tokens x 1: 13.12, 12.83 and 13.42 at 0.64e-3, 1.1e-3 and 2e-3, with largest gradient norms
  of 1.5, 2.3 and 8.3. The rule `4.5e-3 x (768 / width) x (6 / blocks)^(1/3)` gives 1.2e-3.
- pythia-70m needs a lower rate than its size suggests, also with synchronous Adam (38.51 at 1.3e-3, 43.57 at 3e-3).
  Three variants of Muon gave 40.0 to 64.8 at 3.2e-3 to 4e-3. GPT-NeoX is therefore capped at 1.6e-3.
- SmolLM2-135M, 130,000 x 1, 3.2e-3: 25.22 with the BOS constraint, 24.97 without, and 25.07 for synchronous Adam. The
  constraint stays: without it the gradient norm still spikes (3.0 against 0.5), and one seed cannot rule out a collapse.

## Tokens in flight

Twice the default share costs 1.9% in a real run of the full case (36.60 against 35.93), so the share stays at 1%.

With 512 active phones the perplexity fell from Adam's 36.25 to 34.25, below synchronous Adam's 35.24. Synchronous
training gained almost as much (33.52), so the gap is still 2.2%. In the emulated full case it is 0.8% (35.63 against
35.35). Staleness was not separated from the order of the phones in the large run.

## Under the `calibrated` codec

The first real runs of the full case gave 36.27 to 36.36, which is 1.2 to 1.5% above `none`. Two remedies were measured, apart and together:

| Change | 200 phones, seed 0 | Largest gradient norm |
| --- | --- | --- |
| None | 36.36 | 3.8 |
| No longer step for the phone's adapters | 36.10 | 1.4 |
| Less coding noise in runs of under five epochs | 36.09 | 3.2 |
| Both (**chosen**) | 36.02 | 0.8 |

The longer step remains in plans with a reduced rate, where text in other languages needs it
([noise-targets.md](noise-targets.md)).

## With two streams

The step gain is gone: it made `none` a weaker baseline than the codec's run, and so hid the codec's cost. Text far from the base model's
is limited by optimization, not by data, so the optimizer was measured again, each change by itself (distilgpt2).

| Change | Full languages | Small: languages, chat |
| --- | --- | --- |
| 64 axes (full) or 96 (small) instead of 24 (**chosen**: 64) | -1.6% | -0.6%, 0.0% |
| Each version lies one step ahead (**chosen**) | -1.2% | -0.6%, 0.0% |
| Two smoothed steps ahead | | +0.2%, 0.0% |
| Nesterov momentum of 0.8 (full) or 0.85 (small) | -1.0% | -0.1%, -0.1% |
| Momentum 0.3 | | +1.7%, -0.2% |
| Momentum 0.8 | | +0.8%, +0.9% |
| Covariance decay 0.9 | +0.9% | +0.1%, +0.1% |

Extrapolation made Adam diverge. It works here because whitening has removed the oscillation that it amplified. On pythia-14m at 1.5
times its default rate it cost 0 to 1.3%. It needs no state, since the previous direction follows from the previous momentum. It was
not tried together with Nesterov momentum.

The axes cost time and state. On one core, 24, 64 and 160 axes took 6, 14 and 51 ms a round for distilgpt2's shard adapters, and 43, 112 and
321 ms for pythia-1b's, whose state grows from 11 to 29 and 73 MB.

## Further directions that were not adopted

distilgpt2 on 180 users of languages, one epoch of 431,000 tokens, a head of 6,144 tokens, and 40 other training users as the held-out set. Each row is one run of
one seed, and the shard's gradients were only 0.4 rounds stale. `experiments/optimizer_variants.py` has the changes to the direction, for A and B alike and with the whole head.

| Change | Perplexity |
| --- | --- |
| None | 61.01 |
| Each column is divided by its RMS before whitening, as in Adam | 61.05 |
| The step is doubled within each matrix's own row space | 61.29 |
| It is 3.5 times as long there, for B only | 61.97 |
| Whitening exponent 0.6 for B | 60.78 |
| No warm-up | 60.68 |
| No warm-up, momentum 0.3, plus twice a second momentum of 0.95 | 60.04 |

**Wrong guess:** that 64 axes leave the query and key columns undertrained. Scaling the columns gained nothing here, and cost 0.8% in three epochs of small forum.

**Wrong guess:** that the training loss of a run's first half can rank variants. Column scaling raised it by 0.02 nats with an equal result, and the doubled step lowered it and
ended worse. Probably it rewards following the phones of the moment. Variants that were stopped on that evidence therefore remain open: whitening by attention
head, whitening with the previous covariance, and no step within a matrix's own row space.

The second momentum is the best lead, at 1.1%. In three epochs with realistic staleness a similar one gained only 0.3%, and long momentum cost 2 to 3% in runs of
27 rounds ([staleness.md](staleness.md#phones-in-a-round-and-the-limit-for-large-runs)). It adds stored state, and was not tried on Llama or 1B models.
