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
- **Delay a step until the run has caught up with the phone** (at 925b52a). Chosen first. Step `i` of `n` is due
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

## Limit of that design

Pacing assumes that every phone is active for the whole run. Where phones replace each other it is off, since each
must finish long before the run does. The mix of users should then be steady until the last wave; that case was not
measured.

## Weighted fair queueing

The guess in the last paragraph was wrong. With 64 of 308 phones active, perplexity on SMS rose from 162.7 to 176.2 while the
last 4 phones trained. Options, of which only the last was built:

- **Least progress first.** A phone that joins late then trains alone until it has caught up. If phones replace each other,
  nearly all of them wait just before their end while one newcomer runs.
- **Hold phones at the run's progress plus a lead**, as before. It needs the run's length, and phones that never return stall it.
- **Hold phones at the slowest present phone.** It costs no duration, but one faulty phone stops the others.
- **Serve each phone at a rate proportional to its remaining tokens** (`shard/admission/phone_order.py`). All known phones finish
  together whenever they joined, no plan is needed, and a phone that falls behind gains weight. Unused capacity advances the
  virtual time, so slow and absent phones delay nobody. The largest 2% of the reports count as the next smaller one.

Discrete-event simulation (`python -m experiments.admission_policies`): 280 log-normal phones, 40 online, a fifth on 3G, no
pipelining. Effective phones are the inverse of the sum of squared shares, in the least diverse tenth of the run, which was the last.

| Policy | Effective phones | Tokens per second |
| --- | --- | --- |
| First come, first served | 7 | 1,947 |
| Weighted, and phones stay online until they are done | 8 | 1,932 |
| **Weighted, and phones go offline for hints over 10 s** | 40 | 2,408 |
| The same for hints over 5 s, before the change below | 48 | 2,466 |

A session costs a handshake, an adapter sync and a phone update, so a phone is served in bursts of a sixteenth of its plan, up to
8,192 tokens. The first version counted one step for each earlier phone, and gave hints in the middle of a burst: phones of 100
steps needed 0.70 sessions a step. Counting bursts, together with the 10 s threshold, gave 0.27.

A large phone whose link cannot carry its share still finishes late. Update weights and the exported average cover that case.

## Keeping shards busy to the end

With 32 users on 8 cores (distilgpt2, 185,000 tokens, no throttle), the cores were 60% busy for the first 60 s, and 17% for the
last 70 s. One phone had a third of the tokens and trained alone, one step at a time. The run averaged 1,184 tokens/s.

| Cause | Change |
| --- | --- |
| Phones were routed by count, and shards had equal shares of both limits. In another run, one of two shards had no phone left at 87%. | A shard's load is its phones' remaining tokens. Routing and both shares follow it. |
| One phone could hold a third of its shard's share, which was one step. | Two thirds, if it has a third of the shard's work. The first version gave that to a silent phone too, so it now needs one completed step. |
| The largest report counted as the second largest, so the large phone got 17% of the steps instead of 35%. | It counts up to three times as much. |
| A limit of 1,720 tokens in gradient passes allowed one pass of 1,024 on each shard, and `simulate` gave that pass one thread. | The limit is rounded to the nearest pass, and threads are divided by the passes. |
| A hint could reach to the estimated end of the run. Later visits are faster than first ones, so the run ended first: the last 3 of 19.5 minutes of one run served 4,000 tokens. | A hint is at most 0.6 of the remaining time, and a last step is due before the very end, so that it takes one more session at most. |
| Phones that had failed over counted as load for 60 s, so a recovered shard got no new phone. | Overdue phones are no load. The fault tests of a silent shard took 41 to 47 s instead of 94 to 153. |

The changes were not timed one by one. With all but the third, and int8 backward passes, the same run reached 1,954 tokens/s on 4G.

Not built: estimating the rate from the workers' service time. It overestimates wherever links are the limit, and each
early return costs a phone a handshake.

In the discrete-event simulation, the longest step with pacing is 0.99 to 1.33 times that of an unbounded queue. Under a keyframe
budget of 4 MB/s it is 2.1 times the median step, and under one of 0.4 MB/s 1.2 times.

## Returning early enough

A step now waits on the shard only if it is due within 3 s, where it was 7.5 s, because that wait counts as latency. With a hint that ended at most a
third of those 3 s early, small phones returned late, and the largest ones dominated a run's last tenth. Cells are the effective phones of the least diverse
tenth, over those of the whole run, for five simulated fleets (`tests/shard/admission/load_simulation.py`; the test has the second).

| Lead | Longest hint, of the remaining run | Diversity | Keyframe budget used |
| --- | --- | --- | --- |
| A third | 0.6 | 0.39, 0.48, 0.44, 0.44, 0.26 | 75% |
| A third | 0.5 | 0.48, 0.54, 0.53, 0.49, 0.29 | 75% |
| Half | 0.6 | 0.61, 0.71, 0.47, 0.69, 0.37 | 77% |
| Half | 0.5 | 0.61, 0.72, 0.53, 0.69, 0.51 | 77% |
| Half | 0.4 | 0.59, 0.71, 0.61, 0.69, 0.35 | 77% |
| **Half, with phases up to 1 instead of 0.8** | **0.6** | 0.69, 0.74, 0.50, 0.70, 0.52 | 77% |

The third and fourth rows refuse 10.5 and 11.6% of the steps in steady overload, where the test allows 10%. The last refuses 8.4%. These constants were
chosen on the tests' own workloads, neighbouring values fail one of them, and two of the five fleets stay under the test's 0.6.

## Pacing by steps

Those two ratios exceeded the tests' earlier bounds of 1.25 and 1.5. An interval followed the tokens of the step before it, which vary
by a fifth, and the estimated rate ignored the keyframe budget. All rows below include that budget in the rate. Cells are the worst
over the tests' workloads, with seeds 0 and 1, on which the design was chosen.

| Remaining steps of a phone | Longest step, over an unbounded queue's | Longest over median, under a keyframe budget |
| --- | --- | --- |
| Its remaining tokens over its mean step, rounded | 1.34 | 1.70 |
| The same, rounded mostly up (a wrong guess: the last interval then takes the error) | 1.77 | 1.81 |
| **Reported by the phone** | 1.13 | 1.37 |

Priority for every new phone, as at 925b52a, was tried and reverted: one keyframe case rose to 1.56, and the least diverse tenth of a
run had 40 effective phones against a bound of 66. That figure is unstable, though: small changes of other constants moved it between 43
and 79. A new phone now waits for the phones that are already due.

## The order of steps in real runs

Two `none` runs of pythia-1b on languages-small differed by 4.6% after fcfda1f, and three by 0.3% before it. **Wrong guess:** that this commit's order left
the largest phone alone at the end. That happens, and it happened before too.

These are real `simulate` runs with a tiny model, whose shard passes slept for seconds as a large model's do. The order is read from the ledger. One run each.

| Corpus, and the largest phone's share | Commit, seed | That phone's first step, and the last phone's, in the run | Last tenth: effective phones, that phone's share | Its mean update weight |
| --- | --- | --- | --- | --- |
| languages, 28 active, 5% | 320b59f, 1 | 2%, 10% | 37 (63 in the whole run), 5% | 1.00 |
| languages-small, 6 active, 24% | 320b59f, 1 | 47%, 47% | 2.8 (12), 58% | 0.39 |
| | 320b59f, 201 | 68%, 82% | 1.1, 97% | 0.36 |
| | af01ac4, before fcfda1f, 201 | 70%, 77% | 1.1, 96% | 0.32 |

With six active phones, a shard knows so few that each is due again before its steps in flight have ended. So large phones keep their slots, new ones arrive late, and
the run is nearly unsteered. The seed decides when the largest phone arrives, and the limit on one phone's share then removes two thirds of its weight. That probably
explains part of pythia-1b's gap to centralized training on this corpus. It does not explain why seed 201 gave 35.78 once and 37.31 once.

The discrete-event simulation agrees. Over 12 seeds, the last tenth of languages has a median of 40 effective phones before fcfda1f and 43 after it.

Not built:

- Serving the least recently served phone's gradient pass first. On languages only 1.6% of the steps share a round with an earlier step of their phone. A round has few phones because it has few steps.
- Pacing by `planned_token_count`, so that early phones leave room for later ones. A hint that is too high would then leave shards idle.
- Making simulated phones release their slots sooner. It would improve the benchmark, and no real fleet.
