# Keeping a large fleet's shards busy

In the run of 40,000 phones at 72c04c1f, shards used 59% of their cores at the peak, and the last 1% of the tokens took 100 s. The aim was 85% at 25 steps a second on each of 60 shards.

    python -m experiments.fleet_scheduling commit_seconds=0.25

That runs the real admission, routing, shares and limits on a virtual clock, with a tenth of the fleet and of its limits. **Timers stand in for passes, commits and links,** and the phone's loop is a model.
With that run's costs and faults approximated, it took 1,418 s, against the real 1,598. It does not reproduce the real tail, which was never examined. All figures below are the model's, for one seed, unless they say otherwise.

| Seconds for the run | Processor time of a shard | f48a332c | Now |
| --- | --- | --- | --- |
| Commits of 0.05 s | 435 | 456 | 460 |
| 0.15 s, as in the rows from the fifth on | 438 | 509 | 476 |
| 0.25 s | 441 | 649 | 535 |
| 0.35 s | 445 | 838 | 657 |
| Commits take 1.5 s in the first 50 s | 436 | 593 | 520 |
| A third of the shards fail at 200 s | About 600 | 695 | 639 |
| Phones go offline for hints over 10 s | 436 | 934 | 481 |
| 20,000 phones at once | 437 | 513 | 472 |
| Very uneven phones, up to 100 times the mean | 434 | 533 | 531 |

In a real run of 644df249, which had these changes but the last guard on pacing, commits took 0.06 s and shards were 89 to 96% busy from 20 s on, except around the faults. That run had many other changes.

## The limit on computing tokens

Throughput is at most that limit over the time of a pass and a commit. The planned run has 417,000 tokens, or 7 steps on each shard, which allows 25 steps a second up to 0.28 s. But the limit followed
`estimate_run_length`, which counts the hint only up to the reported tokens plus those that remain. With 5,000 of 40,000 phones present, that gave 200,000 tokens, and about 140,000 as the first wave finished. A real run of
f48a332c agreed: shards held 2,600 tokens each, and were 42% busy while commits took 0.43 s.

| Change | Seconds with commits of 0.35 s | Cost |
| --- | --- | --- |
| None | 835 | |
| The bound of `16 x sqrt(T)` uses the hint | 753 | None: the limit is still at most 1/800 of the estimate. |
| Also, the remaining tokens count up to three times, by how far the hint exceeds 164 million tokens | 658 | If such a hint is far too high, the run has 370 serial passes instead of 555. [440 cost 0.7%](staleness.md) in smaller runs. |

A hint under 164 million tokens, which includes every run whose accuracy was measured, has the same limits as before. A correct hint still gives at least 800 passes.

**Rejected:** each shard takes up to half as much again while the fleet uses less than its limit. That gained 4 and 6% with commits of 0.2 and 0.3 s, but exceeded the limit by up to 27%.

## Hints outlast a slow period

A hint follows from the shard's rate at that moment, and a sleeping phone cannot be recalled. After 50 s of slow commits, one shard was 14 to 44% busy for another 40 s.

| Change | Gain by itself |
| --- | --- |
| A shard that had room for a step in 60% of the last 2 s paces no phone | 85 to 93% busy from 10 to 70 s after that period, against 48 to 65% (four seeds) |
| A hint ends within the time that the shard's remaining work takes at its peak rate | With the row above: 291 s against 749 for a run with a slow period near its end |
| A deferred phone returns in the second half of the backlog's time, which is counted at 0.7 | 489 and 474 s against 595 and 591, for a fifth to a quarter more deferrals |

Deferral hints were uniform from zero, so returns thinned out towards the end. Half of the backlog's time from zero gave 520 and 450 s with twice the deferrals. Strict order at the whole time gave 599 and 493 s.

**Wrong guess:** that an idle shard can always stop pacing unless one phone has a third of its work. In small runs with slow phones (220 phones, 28 active, 16 seeds), the last tenth then had 8.0 effective phones instead of 9.3,
and the run was 2% shorter. Pacing now stays while the largest phone would need over two of the steps in flight, which gives 8.9, and 21.4 against 22.1 with faster phones. No real run's accuracy was measured again.
The threshold of 60% was chosen on the tests' workloads: 70% recovers more slowly, and 50% refuses 11.6% of the steps in steady overload.

## A check-in's cost

One shard with a full queue got 100 check-ins a second, with the renewals of a fleet of 60. Cells are the shard's milliseconds for a returning phone, from one or two runs at load averages of 40 to 60, where equal runs differ by a quarter.

| | P-384 | X25519 |
| --- | --- | --- |
| A handshake alone, in memory | 2.25 | 0.24 |
| f48a332c: two connections, and `runs`, `join` and `admit` | 6.9, 7.4 | 3.8 |
| One connection, and `join` carries the deferral | 5.3, 5.4 | 2.0, 2.4 |

The two changes were not separated: with only the second, one run took 9.4 ms. These machines' OpenSSL configuration prefers P-384, and OpenSSL's own default is X25519. Fixing the group in the product was rejected, since it
would override an operator's policy and turn off ML-KEM on OpenSSL 3.5. So 14 check-ins a second take 7% of a core here, and about twice that on the cluster's.

A phone that got a vacancy could wait 7.5 s in the queue for its first answer. It now gets a hint if any step waits, and keeps its position. With one real shard, 83 training phones and 28 check-ins a second, all 840 were answered within 2 s
(p99 0.8 s). So were all 420 at 14 a second (p99 0.5 s).

**Training did not keep 90% of its rate there.** It had 19,000 tokens a second during the slower burst and 18,000 after it, against 42,000 and 38,000 in a run without one. The stand-ins filled the queue's 84 vacancies, and train
only first visits, of which the shard did about 31 a second. They also shared three saturated cores with the phones, aggregator and store. Those causes were not separated from the check-ins' own 7%.

## Where a deferred check-in's time goes

On the cluster, 833 check-ins a second on 60 saturated one-core shards left training 74% of its rate. That implies about 16 ms for each, and 90% needs 6.

The stand-in was one pinned shard without steps, patched to have a full queue and 59 more shards in its list. A tenth of the phones were new. `perf` divided 300 check-ins at 60 a second by library:

| Part | ms |
| --- | --- |
| libcrypto and libssl, nearly all in the P-384 handshake | 3.1 |
| Python: aiohttp, asyncio and the product, for two requests and the call to the leader | 1.7 |
| Kernel | 0.5 |
| libc, uvloop and the rest | 0.6 |
| Total, of which the idle shard takes 0.25 | 5.9 |

At the cluster's 14 a second, the total was 6.9 to 8.1 ms, of which the idle shard takes about 1. On cores that are 1.5 to 2 times slower, the rest is 9 to 14 ms, and **the handshake alone 4.6 to 6.2 ms**.
So 90% is out of reach on these machines with the tiny model, unless the operator's TLS policy prefers a cheaper group, or shards have spare cores. The remaining 2 to 7 ms are unexplained: the cluster's profiles sampled only the GIL's holder, which omits the handshake.

**Wrong guesses:** routing over 60 shards is about 1% of a check-in, and so are all its HMACs. A deferral does not scan the queue, 200 check-ins left 44 objects for the garbage collector, and the server already sends no session tickets.
None of the product's request handlers has over 2% of py-spy's samples.

| Change | Microseconds before | After |
| --- | --- | --- |
| A body that arrived with its head gets no timer | 7.4 | 3.6 |
| A token without retirement proofs needs no retirement signature | 2.7 | 0.1 |
| Connections are ranked only past the shared limit: one sweep of 200 (1% of the cluster's samples) | 119 | 21 |
| The same, with 3,000 | 1,635 | 1,619 |

Those are loops with warm caches. **Together they gain nothing measurable for a check-in:** 7.6 and 6.9 ms became 7.4 and 6.9 at 14 a second, and 6.2 and 4.8 became 6.2 and 4.7 at 60.
Beside 175 training phones, a check-in added 5.4 and 5.7 ms at 60 a second, and 16 ms in one window at 14. Five more such windows showed nothing, since a step without them varied from 20 to 34 ms at load averages near 70.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| Commits over about 0.2 s | Shards are 86% busy at 0.25 s, and 70% at 0.35 s. Only a higher `computing_token_count` helps, at an unmeasured cost in accuracy. |
| The first wave finishes together, so few reported tokens remain and the limit dips | 59% busy for 20 s with commits of 0.25 s, and 85% with 0.15 s |
| A huge phone that starts late needs its own time | The last 1% takes 35 s with very uneven phones, and 12 s otherwise. |
| A check-in's handshake and HTTP | The tables above |
