# Stale gradients, round size and the learning rate

The present limits are under [Two streams](#two-streams). The sections before it used one stream and Adam, and their scripts are
in commit 925b52a. [optimizer.md](optimizer.md) covers Adam's replacement.

## The wrong guess

The first defaults allowed 8 rounds in flight, on the assumption that Adam on LoRA tolerates a delay of a few steps.
Real runs had gradient spikes, and two runs with one seed differed by 4%. An emulation with exact staleness
(`benchmarks/accuracy_emulation.py`) showed that the assumption was wrong by an order of magnitude.

Unless stated otherwise: distilgpt2, single messages, 120,000 tokens of 75 users, 3 epochs, rounds of 2,048 tokens,
one seed, held-out perplexity. Three seeds of one setting gave 37.99, 38.17 and 37.96.

Phones taking turns, betas 0.9 and 0.99, 3% warm-up:

| Tokens in flight | 1.5e-3 | 3e-3 | 6e-3 | 1.2e-2 |
| --- | --- | --- | --- | --- |
| Synchronous | 38.96 | 38.39 | 38.51 | 39.07 |
| Synchronous, rounds of 8,192 | | | 39.57 | 39.39 |
| 16,384 | | | 547 | |
| 32,768 | 51.6 | 789 | 1,051 | |
| 32,768, rounds of 8,192 | | | 83.2 | 799 |

## What was tried

| Change | Tokens in flight | Result |
| --- | --- | --- |
| First beta 0.5 or 0 | 16,384 and 32,768 | Diverges as before (70 to 800) |
| Serving weights extrapolated along the last step | 16,384 and 32,768 | Diverges (425 to 800): it amplifies the oscillation |
| 15% warm-up, clipping at 0.25, first beta 0.5 to 0.7, lower rate | 4,096 / 8,192 / 16,384 / 32,768 | 38.77 / 39.39 / 41.59 / 44.30, at 4e-3 / 1.5e-3 / 1.5e-3 / 7e-4 |

With a stable learning rate, F tokens in flight cost about as much as synchronous rounds of F tokens. What counts is
the number of serial feedback loops, planned tokens divided by F.

The rest uses shuffled batches, first beta 0.7, 10% warm-up and clipping at 0.5, each at its best tried rate.
The variants are in `experiments/stale_gradient_optimizers.py` of commit e0b333e.

| Optimizer | Synchronous | 4,096 | 8,192 | 16,384 |
| --- | --- | --- | --- | --- |
| Adam, second beta 0.99 | 37.62 | 37.97 | 39.47 | |
| Adam, second beta 0.9 (**chosen**) | | 37.99 | 38.93 | |
| A learns at 5% of B's rate | 37.76 | 38.26 | 38.72 | 41.14 |
| Adam on gradients whitened along 32 leading axes | 37.83 | 37.94 | 37.93 | 40.15 |
| The same with half the exponent | | 37.52 | 38.17 | |
| The update whitened a second time | 44.9 to 53.8 | | 45.2 to 54.0 | 46.4 to 54.7 |

The last row was meant as a Newton step. It fails because the leading axes hold the signal, not only the curvature.

**Whitening is the best lead.** It doubles the tokens that may be in flight, removes most spikes (largest gradient
norm 1.9 against 10.9), and was also the best stale variant on SmolLM2 (29.45 against 29.71). It was not adopted: its
state is four times the adapter's size in every round, and it amplifies the directions in which the codecs put their
noise, so every codec setting would need to be measured again.

## The chosen defaults

- **In flight: 1% of the plan**, and at least two steps. This is the smallest share that gives each of 5,000 phones
  a step at 20 million messages with some margin. The original goal of 32 busy single-threaded cores on a
  million-token run needs 3%, and was given up: `simulate` gives each step several threads instead.
- **A round is half of that**, so gradients are 1.5 to 1.7 rounds stale in real runs. Rounds of a quarter at 2e-3 gave
  37.37 against 37.23, and a rate of 5e-3 gave 37.30 (real runs, 200 phones, 966,000 tokens).
- **The limit misses the 1% goal against centralized training** with Adam. The emulation had
  suggested 1% at this limit; against tuned PEFT on shuffled samples it is 3.5 to 4.3%. A quarter of the limit
  reaches 1.02%, takes 65% longer on 8 cores, and at 20 million messages leaves a step in flight on only 2,000 of
  5,000 phones. The default keeps the concurrency, and the miss is documented.
- **Damping.** Past 2.5 rounds of staleness the rate falls in proportion. It follows the rates that were stable above,
  and covers a backlog after an outage and a raised limit.

## The learning rate by model

| Model and plan | Synchronous | 4,096 tokens in flight | Default |
| --- | --- | --- | --- |
| distilgpt2, 360,000 tokens | flat from 3e-3 to 6e-3 | 38.32, 37.99, 38.00 at 2e-3, 3e-3, 5e-3 | 3e-3 |
| SmolLM2-135M, 240,000 and 180,000 tokens | 29.74, 29.60, 30.03, 33.86 at 1.5e-3, 3e-3, 6e-3, 1.2e-2 | 30.00, **37.2**, 29.71 at 1.5e-3, 2.2e-3, 3e-3 | 2.3e-3 |
| pythia-1b, packed, 80,000 tokens | 19.11, 18.98, 21.44 at 1e-3, 2.5e-3, 6e-3 | 19.38, 22.53 at 1.2e-3, 3e-3 | 0.8e-3 |

The rule `3e-3 x (768 / width) x (6 / blocks)^(1/3)` is a fit to these three models, set on the stable side. The
default for pythia-1b is below the lowest rate in the table.

With two steps in flight instead of four, eight SmolLM2 runs of 180,000 tokens gave 29.22 to 29.37.

## The collapse on SmolLM2: the BOS row

The 37.2 in the table was not noise. It recurred in a real run (+22%), and without any codec. During the spikes only
the loss of each message's first token rose, from 6 to 12 or more: that token is predicted from the BOS row, which
block 11 amplifies into the attention sink.

SmolLM2-135M, 180,000 tokens, 4,096 in flight, rate 2.3e-3:

| Change | Perplexity (seed 0, seed 1) | Largest gradient norm |
| --- | --- | --- |
| None | 30.34 | 163 |
| Blocks 0 and 1 learn at a fifth of the rate | 29.68, **42.96** | 17, 20 |
| The rate falls with the square root of the gradient norm | 29.87, **46.33** | 40, 42 |
| A is orthogonal to the BOS row's input in blocks 0 and 1 | 29.79 | 23 |
| The same in blocks 0 to 11 (**chosen**) | 30.06 | 0.58 |
| The same in blocks 0 to 26 | 30.38 | 0.66 |

Both kinds of damping were wrong guesses. With the constraint (`model/bos_constraint.py`), the row reaches the
amplifying block exactly as in the base model, and the later blocks still learn the first token. It costs about 1%
against an unconstrained run that happens to survive.

The three paired seeds of real SmolLM2 runs were then repeated, and none collapsed (docs/reference/compression.md).

The constraint does not help distilgpt2, where it covers blocks 0 and 1: 38.77 against 37.99 at 4,096 tokens in
flight, and 40.12 at 8,192, with the spikes still there. It therefore applies to the Llama family only. It was not
tried on pythia-1b, whose gradient norms also spike, or on any other Llama model.

## What Adam missed

With 512 active phones the defaults end 2.9% above synchronous training with the same round size (36.25 against
35.24), so staleness itself costs more than the 1% that the short emulations showed. Whitening with half the exponent
is the first thing to try: in the emulation it matched synchronous Adam at the default staleness.

## Two streams

One stream gave every run about 200 optimizer steps, and ended 6 to 21% above centralized training on six corpora under fleet conditions. A
study of 925b52a with shuffled batches showed the remedy on languages: 53.16 with 48,000 tokens in flight, 43.33 with 6,000, and 43.76
with 48,000 of which only 6,000 delay the shard's adapters.

The limits were then measured with steered arrivals (distilgpt2; the method is that of [schedule.md](schedule.md)). Each line is one series.

| Corpus | Varied | Perplexity |
| --- | --- | --- |
| Small languages | 2,048 / 6,600 / 12,288 tokens in gradient passes | 80.94 / 82.47 / 86.48 |
| Small chat | 2,048 / 6,200 / 12,288 | 35.68 / 35.91 / 36.49 |
| Full languages | 6,144 / 12,288 | 69.30 / 71.50 |
| Full languages, whole head | Synchronous rounds of 6,000 / 12,288 in gradient passes | 67.79 / 73.18 |
| Full chat | Synchronous rounds of 3,000 / 6,144 in gradient passes | 34.98 / 35.35 |
| Full languages | 65,536 / 110,000 admitted tokens | 69.30 / 69.91 |
| Full languages, 64 axes | 30,000 / 65,536 admitted | 66.96 / 67.94 |
| Small chat | 12,000 / 30,000 admitted | 35.87 / 35.91 |

**Wrong guess:** that `8 x sqrt(tokens)` in gradient passes would be free. It gives a 2-million-token run a dozen passes, enough for 30
cores at one or two threads each, and costs 3% on languages. The limit is `4 x sqrt(tokens)`, and a large machine gives each pass more threads.
The root follows the usual growth of the critical batch size. It is an extrapolation beyond 2.4 million tokens.

A low limit also keeps comparisons fair. Under the higher one, `none` was link-bound, so it had 623 rounds against the default codec's 482, and
that was counted as the codec's cost (71.4 against 74.0, real runs).

The phone stream's staleness is not free either, at 1 to 1.5% for each doubling on languages. Its limit stays at 5% of the run, because
shards admit only what the links need: about 25,000 tokens in those real runs.

Gained nothing at equal tokens in flight (small languages and chat, against 82.47 and 35.91):

- Shard rounds of a third of the size: 82.57, 36.03. Phone rounds of less than half the size: 82.43, 35.94.
- Batches of 256 tokens: 82.93, 36.11. They allow four times as many single-threaded passes, and the default stays at 1,024.

The emulation first hid one fault. Real phones summed several steps whatever their age, so an unsteered run's phone stream was 4.7 rounds
stale, and its rate was halved. A sum now closes when it spans two versions.

### What remains

**Wrong guess:** that beating centralized Adam at batches of 4,096 tokens and a rate of 0.004 (44.22 on languages) would be enough. At 1,024 tokens and
0.0045 it reaches 41.64, with 2,355 fresh steps that each mix all languages. A real run takes about 730 steps, 1.7 rounds stale, each from about
three phones, and ends at 43.9. pythia-1b, whose rate was not swept again, ends at 38.8 against 34.1. The causes were not separated. Leads: that
rate; Nesterov momentum; smaller batches with a lower limit; and a share limit that spares a phone with a quarter of a small run's tokens.

A hint of ten times the truth raises the limit by 41% for the whole run, which gave 13 to 19% fewer rounds and cost 0.4 and 1.4%.

## Phones in a round, and the limit for large runs

**Wrong guess:** that the remaining gap on languages comes from rounds of only three phones. An earlier emulation gained 4% from dealing the
messages out at random, but served each phone in 6 bursts, where a shard uses 16. With 16, staleness costs twice as much as the mix.

distilgpt2 on languages, 2.25 million tokens, exact gradients, one seed, other training users as the held-out set, and the head restricted to
6,528 tokens. Three seeds of pythia-14m span 0.9%. Each row is one change from 6,000 tokens in passes and steps of 1,024 (43.52).

| Change | Perplexity |
| --- | --- |
| Centralized Adam, last version; this optimizer under the same conditions | 42.98; 41.35 |
| No staleness | 42.44 |
| 3,000 tokens in passes | 42.71 |
| 4,500 tokens in passes, with the schedule of [schedule.md](schedule.md#each-plan-decays) (**chosen**; 6,000 then gives 43.55) | 43.31 |
| Messages dealt out at random | 42.99 |
| No limit on repeated phrases | 43.03 |
| Steps of 256 tokens, so about twelve a round; the same with 3,000 in passes | 43.99; 43.11 |
| Steps of 512 and 48 bursts; steps of 512 and 3,000 in passes | 43.36; 42.91 |
| Rounds of half the size; phone rounds of a quarter; a third of the admitted tokens | 43.67; 43.75; 43.65 |
| Nesterov momentum 0.85; 0.93; momentum 0.93 with 15% of the fresh gradient | 43.53; 44.42; 43.68 |
| A second, slow momentum; the same with 160 axes | 43.38; 43.11 |
| 160 axes; 384 axes | 43.19; 43.42 |
| Three steps ahead; an averaged Gram matrix; whitening across the last 32 rounds' gradients | 44.20; 43.85; 43.54 |
| 0.7 and 1.4 times the rate | 43.66, 44.19 |

Small steps lost. Their mean update weight fell to 0.92, probably because the share limit's window counts updates, and they cost 23% more
bytes on first visits. Momentum 0.93 gained 1.5% on pythia-14m, nothing here, and cost 2 to 3% in runs of 27 rounds. So only the limit changed: a small
run gets `3 x sqrt(T)`. Factor 2 would gain another 1.4%, but leaves a 2-million-token run two passes at a time.

Data-rich runs, on all three corpora together:

| Model, tokens of an epoch for each weight, epochs | `T` over the limit: perplexity |
| --- | --- |
| pythia-14m, 150, 3 (mean of two seeds) | 870: 103.95; 440: 104.72; 220: 105.40 (one seed) |
| distilgpt2 at rank 1, 210, 1 | 490: 62.08; 250: 62.75; 120: 63.93 |
| pythia-14m at rank 4, 310, 10 (seeds 1, 201, 202) | 1,540, the old limit: 107.46, 107.95, 107.44; 800: 107.29, 108.28, 108.66 |

**Wrong guess:** that `T / 450`, or 900 rounds, is free. It costs 0.7%. The limit is `T / 800`, up to `16 x sqrt(T)`. That bound applies from
164 million tokens on, where no run was measured, and only gives a run more serial passes than the measured 800.

The choice rested on seed 1 of the last row. With the two later seeds, the new limit costs 0.4% on average, and 0.7% in those two alone. No
real run of that size was completed.

Real runs on languages then ended 3.6% above centralized training without compression, down from 5.4%. The restricted emulation shows only
0.8%, so it understates the gap, for a cause that was not found. pythia-1b ends 4.6% above on languages, no better than the 4 to 8% of an earlier
study's runs with other held-out text, so its emulated gain from less whitening is not confirmed.

Raising the limit on admitted tokens was rejected: on pythia-14m with momentum 0.93, `T / 20` already costs 4.7% against `T / 80`.

## The limit for runs of a few million tokens

`3 x sqrt(T)` gave a run of 2 million tokens 470 serial passes, where larger runs get 800. That floor now stops at two passes, or 2,048 tokens. Runs under 466,000 tokens
and over 5.8 million are unchanged. Lowering the factor to 2 was rejected: the smallest runs already have one pass on each shard, so it would only have shrunk their backlog.

Real `none` runs of distilgpt2 on languages, where the best centralized run has 41.64. Links and other code differ between the rows too.

| Tokens in gradient passes | Links, seeds | Rounds | Staleness | Perplexity |
| --- | --- | --- | --- | --- |
| 4,656 | `mixed`, 201 to 203 | 1,049 to 1,107 | 1.4 | 42.93, 43.21, 43.25 |
| 4,656 | Unthrottled, 1 | 975 | 1.5 | 43.09 |
| **3,011** | Unthrottled, 301 to 303 | 2,096 to 2,179 | 1.0 | 42.49, 42.47, 42.77 |

The gap fell from 3.6 to 2.3%, and the goal was 1%. About 1.1% of the rest is the limit on repeated phrases, which centralized training does not have
([memorization.md](memorization.md#why-the-limit-costs-most-on-languages)). The price is 35% fewer tokens in passes here, and at most 47%, at 1.6 million tokens. Throughput can
fall by as much where this limit sets it, and the aggregator commits twice the rounds. Neither was timed.

Controls on languages, with seed 301:

- **Unsteered** `none` on `mixed` links ends at 44.55, which is 7.0% above centralized training. The goal was 3%. Its last tenth has 9 effective phones, against 63 in the whole run.
- **Four phones that multiply their gradients by 100** got mean update weights under 1e-9. The run ends at 42.85, against 42.81 without them.
- **A hint of a tenth of the truth** has no effect once the reported plans exceed it, which they did by the second round. From there it equals no hint. That run was stopped at 9%.

The emulated synchronous control for 512 active phones on forum was stopped after 40 core-minutes, so that comparison is still missing.
