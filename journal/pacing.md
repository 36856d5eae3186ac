# Pacing phones by their progress

## The problem

Users are heavy-tailed. When every phone gets the same step rate, the small ones finish all their epochs in the
first few sweeps, and a handful of large ones train alone for the rest of the run. The adapter then drifts towards
those users, and the decay of the learning rate does not undo it.

It showed in a synchronous emulation, where staleness plays no part (distilgpt2, 75 users, 120,000 tokens, 3 epochs,
rounds of 2,048 tokens, learning rate 6e-3, one seed):

| Order of the same batches | Held-out perplexity |
| --- | --- |
| Phones take turns (`accuracy_emulation.py --schedule round-robin`) | 38.51 |
| Shuffled across phones in each epoch (`--schedule shuffled`) | 37.57 |

That 2.5% alone exceeds the 1% allowed against centralized training.

## Options

- **Serve the waiting step with the least progress first.** Not built. A phone with one batch would wait in the
  shard's queue for a third of the run, and that wait would count as step latency.
- **Weight large users down.** Not built. It changes the objective, which then differs from centralized training.
- **Delay a step until the run has caught up with the phone** (`server/pacing.py`). Chosen. Step `i` of `n` is due
  when `(i + u) / n` is at most the run's acknowledged share of its plan, plus a lead; `u` is a random offset per
  phone. The phone waits before its first attempt and holds nothing on the shard.

## Result

Real runs of `benchmarks/accuracy.py simulate --phones 200` (distilgpt2, 322,000 tokens, 3 epochs, codec `none`,
8-core virtual machines):

| `pace_phones` | Perplexity | Training time |
| --- | --- | --- |
| off, seed 0 | 37.72 | 241 s |
| on, seeds 0 and 1 | 37.23, 37.24 | 262 s, 261 s |

Pacing gains 1.3% of perplexity and costs 8% of the time. The same messages on 8 phones of similar size reach 36.93
and 36.95. The remaining 0.8% was not isolated: those runs also have smaller rounds (4,096 against 4,831 tokens).

## Limit

Pacing assumes that every phone is active for the whole run. Where phones replace each other it is off, since each
must finish long before the run does. The mix of users should then be steady until the last wave; that case was not
measured.
