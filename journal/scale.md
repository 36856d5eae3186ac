# Running 40,000 phones

The problem: one complete run at the target size, with phones as real processes, on about 200 virtual cores.
Current figures are in docs/operating/capacity.md. Machines differed in speed by up to 2.7 times, so a comparison below is
within one machine unless it says otherwise.

The sections up to [Two streams](#two-streams) are about 0.1.0, which had one stream of rounds.

## The runs of 0.1.0

Their result files, and a comparison of the simulated links with real caps (within 15%), are in `benchmarks/results/` and
`docs/operating/capacity.md` at 925b52a.

| Run | Commit | Result |
| --- | --- | --- |
| 40,000 phones | 5821acc | In the [table below](#the-full-run-beside-that-of-010) |
| 5,000 phones on 988 one-core machines, for two minutes | f8507d1 | 741,000 tokens/s, p99 25 s, no request without a reply, no violation |
| 4, 16 and 64 shards | | 11,200, 14,300 and 12,000 tokens/s a shard core, on different machines |
| 80 phones against 8 on one shard | b427228 | 81%, 136%, 89% and 92% of the goodput |

## Making the run affordable

The run is 675,000 steps. The first estimate, from a 64-wide model of 4 blocks, was 130 ms of shard time and 110 ms of
phone time a step, with 41 MB of private memory a phone.

| Change | Effect |
| --- | --- |
| A model 32 wide, of 3 blocks, with 2,048 tokens | 17 tokens a message instead of 20; shard 128 to 99 ms a step, phone 76 to 56 ms |
| The fleet's parent runs one step before it forks | 24 MB private a phone instead of 41 MB (not separated from the smaller model) |
| Each shard process pinned to one core | 148 to 114 ms a step |
| glibc trimming turned off in the shard | 148 to 137 ms alone, nothing once pinned. Not kept. |
| One malloc arena in the phones | 4% less memory, on another machine. Not kept. |
| Explicit backward passes (journal/model-implementation.md) and the sync frame cache, together | 85 to 65 ms a step. Encoding sync frames had been 9% of the profile. |

A shard has about ten threads that pass the GIL around. Unpinned, each handover wakes another virtual core, which is
the probable reason for the gain from pinning.

What remains is flat: the model is a quarter of a shard's time, and no codec or store function has more than a tenth.

## What broke

| Symptom | Cause | Fix |
| --- | --- | --- |
| 20 s after a wave of 400 phones, a shard was nearly idle for 25 s while phones slept on hints of up to 97 s | TLS handshakes and cold memory made the first steps take 8 s, and Little's law turned that into a tenth of the true rate | A hint is at most 8 s, or the age of the overload if that is longer. With 63 to 78 phones a shard, p99 fell from 52 s to 17 to 34 s (on a shard that had also become faster), and refusals stayed at 1.5 a step. |
| One fleet in three ignored SIGTERM | The signal arrived in an at-fork hook of `logging`, where Python discards exceptions | Signals are blocked around the fork. |
| A stopped fleet reported "No such process" | The signal arrived between reaping a child and forgetting it | A missing child is not an error. |

The discrete-event simulation in journal/admission.md could not show the first one, because its steps are as fast
in the first second as later.

## Wrong guesses

- The ledger's locks were expected to limit scaling. They did not: per shard, 64 shards were as fast as 4. The primary's
  processor time is the limit, at about 4 of 6 cores.
- `py-spy --native` pauses the process that it samples. On a shard under a wave it caused the collapse that it was
  meant to explain: 226 steps in 90 s, against 670 on the shard beside it. `--nonblocking` did not.
- A keyframe budget of 12 MB/s was chosen so that it would bind after the loss of a shard. It refused only 791 of
  675,000 steps: moved phones wait in the same queue as all others, so their keyframes cannot arrive as a burst.

## Goodput at 10 times the load

On the load-test model, 80 phones were compared with 8 four times. With 500 messages a phone in both, 80 phones kept 94% and,
on another machine and a later commit, 82%; but the 8-phone runs lasted under 9 s. With 2,500 messages for the 8 phones, they kept 84% and 86%.
The shard was fully busy in every run, so the loss is work and not idle time: refusals, joins, and the small last batches
of small phones. They were not separated.

## Left as it is

The first two were changed later ([admission.md](admission.md#queue-positions)).

- Under overload a step is refused 1.5 to 1.8 times. One refusal gives the step its turn; the rest are mostly attempts
  to pipeline a second step. Each costs under 400 bytes, which matters only on the load-test model.
- A phone whose shard is lost joins the back of another shard's queue. Giving it priority would shorten its wait under
  overload, but only at the cost of other phones, and a client could claim it falsely.
- The last 3 of the run's 17 minutes belong to a few large phones on 3G. `splittune admin finish` ends such a tail.

## Two streams

### Rehearsals at an eighth of the size

8 shards, 626 active phones and a store of 6-core machines.

| Fleet | Steps/s of a shard | Observation |
| --- | --- | --- |
| Steered, 5,000 phones | 3 to 9 | The first sessions saturated the phones' machines for two minutes; `mark_repetitions` was 42% of their profile. The shards were half idle for a minute afterwards, probably because of hints from that time. Then only 45 phones were in a session. |
| Unsteered with pacing, 1,200 phones, after the fixes below | 10 to 28 | Shards 85% busy, p99 8 s |

The full runs are unsteered, because only that keeps 5,000 phones active during the faults. A steered fleet has not run at full size,
nor again after the fixes, so their gain in throughput is not measured.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Threads that serve `join` held the GIL for 14% of a shard's samples, and the primary used 2.8 cores at under 60 steps/s | A steered phone joins about once a step. A join was five transactions: a lease renewal, two receipts, the plan and the saved steps. Each summed three tables for the run's totals. | One transaction. The renewal remains where a new shard could matter to the phone. Totals are read at first use. |
| Found by reading: a lost shard would cost a new phone 20 s for each file | The order of the download servers was fixed | A server that fails goes last. |
| 5% of a first session went to `_create_sources` | It built an opener for every shard, and loaded the public authorities without a static server | Both on demand |
| `fleet` never ended | The server made 2% of its phones evaluate, and they held training slots until the seal | The phones of `--data` train. |

### The default limit, at 960a969

Nothing in the rehearsal showed it: 8 shards share the limit on computing tokens so that each has several steps, and each commits every 16 ms.
With 64, the limit of 52,000 tokens gave each one step, and the commit interval was 128 ms. Every shard settled at 7.4 commits and 7 steps
a second, with half of its core idle: 400,000 tokens/s, 6 to 7 shard rounds and 2 phone rounds a second, and a mean staleness of 2.6.

| Guess | What happened |
| --- | --- |
| The share is rounded down | It was already rounded to the nearest step. The factor of the limit had gone from 8 to 4. |
| Slower rounds came from copying the shards' logs to the aggregators' machine every 8 s | Partly. Without it, rounds returned from 4.7 to 6.7 a second, and then fell to 2.1. |
| Table bloat | `unclaimed_groups` stayed at 30 MB, with no dead rows. |
| Throughput will double once 18,000 phones have reported and a share is two steps | It had fallen to 290,000 tokens/s at 16,000 phones, and rounds were no faster at 19,000. |

The primary's host began to withhold 1.1 of its 8 cores, and `SELECT 1` went from 2.1 to 6.8 ms. The aggregator serves both streams in one loop of about
50 round trips: 42% committing, 33% fetching sums, 25% polling, and 3% or less in the optimizer. The backlog then stood above twice the limit, and shards
refused steps with `aggregation_backlog`. The run could not end in the time for which we had the machines, and was stopped after 12 minutes, without faults or `verify`.

Not built, in the order of their expected gain:

- One aggregator thread for each stream, and the sums in the transaction that lists the groups.
- Fewer round trips in a transaction. `BEGIN`, the settings, the run's row and the confirmation take four of a commit's 14, and psycopg can pipeline them.
- Summing among neighbouring shards, since 64 shards at the default limit commit groups of one update.

### The full run beside that of 0.1.0

It ran from **0f661d2**, with `computing_token_count = 524288`, and with 400 messages a phone instead of 500 to fit the remaining time.

| | 0.1.0 (5821acc) | Two streams |
| --- | --- | --- |
| Store machines | 6 cores | 8 cores |
| Package downloads | None | 26 GB |
| Tokens, and duration | 651 million, 17.3 min | 521 million, 14.6 min |
| Tokens/s at peak | 789,000 | 629,000 (349,000 at the default limit) |
| Shard's processor time for a step | 63 ms | 75 ms |
| Rounds | 257 | 4,044 and 1,917 |
| Latency, p50 and p99 | 5.3 s and 32 s | 0.94 s and 11.6 s, without pacing sleeps |
| Lost shard, all its active phones: median and longest | 17 s and 60 s | 20 s and 54 s |
| The same for those that were waiting | | 10 s and 27 s |
| Lost primary: outage, and time to 90% of the throughput | 23 s and 34 s | 5.8 s and 15 s |
| Lost primary, all active phones: median, p99 and longest | 32 s, 55 s and 71 s | 13 s, 45 s and 362 s |
| The same for those that needed a step | | 13 s, 25 s and 78 s |
| `verify` | No violation | No violation |

The latencies are not comparable: the wait that 0.1.0 counted as latency is now mostly a sleep until the step is due. A phone needs a step from its
first request until a receipt, or until `ahead_of_run` refuses it before any grant.

**Both recovery targets are still missed**: 10 s for a lost shard by half of the waiting phones, and 30 s for a lost primary by 14 of 3,025. The histories of the slowest show why.
None of these causes is fixed.

| Fault | Cost | Cause |
| --- | --- | --- |
| Shard | Up to 8 s | The phone was sleeping on an `overloaded` hint. |
| | About 5.5 s | The request to the silent shard fails. |
| | 3 s, in all four histories that were read | The phone then sends `join` to the same shard, since only a failed probe marks it as unusable. |
| | 3 s | A fallback is on the same machine. |
| | 7 s | The new shard refuses it with a hint. Its priority requires one of the last 32 phone versions, which here is 15 s. |
| Primary | Up to 71 s | The queue advances a phone at admission, and does not undo that when the step fails. The retry gets `ahead_of_run`. |

After the seal, the evaluating phones still slept on hints from before `admin finish`, so the fleets were stopped, and the last version was not evaluated by all of them.

## Default limits, with commits through aggregators

The result files of the two runs above are in `benchmarks/results/` at b62daf0.

### Rehearsals

8 shards, 2 aggregators and 626 active phones. The first, at d1b229d, had no fault: 122,000 tokens/s at peak, shards 90% busy, and a p99 of 4.5 s.
The second had the first fix below, and paused a shard, an aggregator and the primary.

| Symptom | Cause | Fix | Gain by itself |
| --- | --- | --- | --- |
| 60 s after the start, throughput had fallen from 115,000 to 15,000 tokens/s, and phones slept on `overloaded` hints of up to 45 s | The first wave saturates the phones' machines, so steps take 10 s and the capacity grows. Then it shrinks at once, while the mean duration needs 64 steps. Little's law divided the new capacity by the old duration. | Average the tokens in flight over the same steps as the durations | The lowest rate after the wave was 81,000, of a steady 92,000. The full run still dips to 530,000 of 830,000 for 30 s. |
| A phone needed 20 s to leave the paused shard | The timeout of the `update` before its sleep was ignored, so `check` and a second `update` waited again | That timeout makes it join again | In a test, 2 unanswered requests instead of 4. Not timed alone. |
| After the failover, shards refused steps with `aggregation_backlog` for 4 s | The takeover delay is 4 times the last round's duration, which included the outage. A round of unknown outcome makes its own aggregator a standby. | An outage restarts that clock | 1,493 such refusals in the rehearsal, and none in the full run |

Wrong guess: a step cost 57 ms in the first rehearsal and 78 ms in the second, which looked like a regression. The model's own time had grown in proportion,
and one shard of the first rehearsal varied between 34 and 65 ms. It was the hosts.

### The full run

It started with the source of **2b738b0**. After about 200 s, three of the four aggregators were replaced, one at a time, by those of **2dd60ba**, which has the third fix.
The fourth was the first to be destroyed. It turned out not to commit rounds, so one that did was destroyed as well.

The shards' machines had a fifth core for the tunnel, the phones 16 machines instead of 13, and the aggregators 4 instead of 1. Part of the gain is that hardware.

| | Target | 0f661d2, raised limit | This run, default limit |
| --- | --- | --- | --- |
| Tokens, and duration | | 521 million, 14.6 min | 652 million, 14.8 min |
| Tokens/s at peak, with the faults | 800,000 | 629,000 (349,000 at the default limit) | **787,000: missed**. 832,000 while all 64 shards ran. |
| Busy shard cores | 90% | 49.7 | 56.2, or 92% |
| Rounds | | 4,044 and 1,917 | 6,782 and 2,133 |
| The primary's cores | | 6 | 3.5 |
| p99 without a fault | 5 s | 9.8 s in the minute before the first | 4.99 s, with no margin. The first 35 s, before the peak, reach 16 s. |
| Lost shards, waiting phones: p99 and longest | 10 s, 20 s | 23 s, 27 s | 9.9 s, 10.0 s. **The slowest step of the next 30 s took 33 s: missed.** |
| Lost aggregator, the worse of two | 10 s, 20 s | | 8.8 s, 10.5 s |
| Lost primary | 15 s, 30 s | 25 s, 78 s | **20.7 s, 41 s: missed**. 4 of 3,617 phones took over 30 s. |
| Its median, outage, and time to 90% of the throughput | | 13 s, 5.8 s, 15 s | 15 s, 7.2 s, 20 s: all worse |
| `verify` | No violation | No violation | No violation |

A step now waits on its shard only if it is due within 3 s, where it was 7.5 s, so part of the lower p99 is waiting that became sleep. The summary
therefore also has the time between receipts. The latency of a phone whose `check` fails starts at that failure.

### Not fixed in that run

[store-locks.md](store-locks.md) has the causes and fixes of the slow recoveries.

| Observation | What is known | To try |
| --- | --- | --- |
| The new primary was elected after 5.3 s, but throughput returned after 14 s | In between, commits took 2 to 5 s, and shards were half idle with all slots held. The primary had 3 idle cores. 3,600 phones joined again in those seconds, with a transaction each; that this slowed the commits is a guess. | Retry `admit` without `join` when the store was down for all shards. |
| 15 s for the primary is near the floor | An outage of 7 s, 3,600 steps at 820 a second, and a step of 1.5 s make 13 s. | Spare shards |
| A lost aggregator stops the commits of all shards for 4 s | Probably its open transaction holds a lock until the store ends it. | Send the locking statement and `COMMIT` in one round trip. |
| A later step of a displaced phone can be far slower than its first | In the rehearsal, a phone with four unsaved steps in flight had only the first served at once. The others were paced, and the last took 18 s. The 33 s step's history was not read. | Priority for as many steps as failed |
| The fleets were still running 25 s after the seal, and were stopped | The three evaluating phones whose histories were read had ended their sessions on hints from before `admin finish`, and only a phone in a session checks its shard. They did not evaluate the last version. | Shorter hints near the end of the plan |
