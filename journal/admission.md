# Admission and the keyframe budget

Unless a section names machines, figures come from discrete-event simulations of the real classes:
`python -m experiments.admission_policies`. Each is the worst of 3 seeds. The first design, in "Retry hints" and "Waits that
follow the step duration", is at commit a96909d with its experiment. "Queue positions" replaced it, and is at 925b52a.
"One queue" and the sections after it are the present design.

## Problem
At 10 times capacity, with every phone starting in one second, a shard must stay busy, hold no unbounded queue and
serve 3G phones too. A refusal is cheap, but its hint decides whether phones return as a burst, too early or too late.

The workload has capacity for 32 steps and 320 phones of 20 steps each. A step spends 0.6 s on the link, or 6 s for the
20% of phones on 3G. **Peak** is the same workload with an unbounded FIFO on the shard, which never leaves capacity idle.

## Retry hints
First design: a FIFO bounded by its expected wait, part of it reserved for phones that waited out a hint, and a virtual queue
that spaces refused steps at the completion rate. The virtual queue stores an amount of work and not a time, so a
corrected rate applies to all later hints.

Cells are whole-run goodput over peak / refusals per completed step / p99 step latency in seconds.

| Policy | Mixed | All 3G | Compute-bound | Capacity of 4 steps |
| --- | --- | --- | --- | --- |
| Peak | 1 / 0 / 18 | 1 / 0 / 54 | 1 / 0 / 86 | 1 / 0 / 21 |
| **Chosen** | 0.98 / 1.06 / 29 | 0.99 / 1.03 / 97 | 1.00 / 1.03 / 158 | 0.99 / 1.27 / 36 |
| Random hint, 0.5 to 1.5 s | 0.94 / 6.7 / 38 | 0.97 / 30 / 196 | 0.98 / 55 / 301 | 0.97 / 8.0 / 52 |
| Random hint, 0 to 60 s | 0.83 / 0.30 / 60 | 0.96 / 1.3 / 157 | 0.98 / 2.1 / 267 | 0.86 / 0.38 / 65 |
| Returns at 0.6 of the rate | 0.95 / 0.63 / 33 | 0.98 / 0.61 / 122 | 0.99 / 0.62 / 216 | 0.98 / 0.77 / 45 |
| Returns at 0.8 of the rate | 0.97 / 0.84 / 32 | 0.99 / 0.82 / 97 | 0.99 / 0.83 / 183 | 0.98 / 1.03 / 37 |
| Returns at 1.2 of the rate | 0.96 / 1.27 / 28 | 0.99 / 1.23 / 118 | 0.99 / 1.24 / 183 | 0.99 / 1.50 / 40 |
| No FIFO | 0.80 / 0.94 / 182 | 0.93 / 0.93 / 649 | 0.97 / 0.93 / 1,033 | 0.84 / 1.24 / 246 |

- The FIFO gives the fairness. Without it, a phone that commits takes its own capacity again, and p99 is about 6 times worse.
- The first version used 0.8, on the guess that returning phones need slack. 1.0 has equal or better goodput and p99.
- The bound has a price: p99 is 1.6 to 1.8 times that of the unbounded queue.
- At 1.5 times capacity the policy hardly matters (0.99), and short random hints refuse less (0.24 against 0.85).

## The completion rate
The rate is capacity over the mean step duration (Little's law), because a count of recent completions falls to zero in
an outage. Steps that span an outage still inflate the mean, and phones then sleep while the shard is idle.

| Goodput over peak | 30 s outage | 120 s outage |
| --- | --- | --- |
| Every duration counted | 0.93 | 0.67 |
| Durations clipped to 8 times the mean (first version, commit 189e1a4) | 0.93 | 0.80 |
| **A gap of 4 mean durations between completions is excluded** | 0.97 | 0.96 |

Clipping failed because each clipped sample raised the limit for the next one.

## The cap on active phones
Phones over the cap leave no record. They return at a multiple of the cap per mean age of the active phones, which
needs no completed phone to be measurable. With a cap of 32 and 320 phones:

| Multiple | 1 | 2 | 4 (first guess) | **8** | 16 |
| --- | --- | --- | --- | --- | --- |
| Occupancy of the cap | 0.75 | 0.68 | 0.86 | 0.98 | 1.00 |
| Refusals per phone | 2.7 | 3.6 | 5.7 | 11.4 | 21.6 |

These phones have no order among themselves: one gets in when it returns while the shard is under the cap.

## Keyframe budget
The requirement is on bytes in any 10 s window, and a step's bytes arrive at unknown times after it is admitted. A token
bucket cannot meet that. So a step reserves an upper estimate, and is admitted only if the window's bytes plus all
reservations fit. 200 phones send 10 keyframe steps each, at 400 to 450 bytes per token; the initial estimate is 6,144.

Cells are the largest window over the limit / utilization of the share / refusals per step.

| Policy | 4 MB/s, mixed | 4 MB/s, all 3G | 0.4 MB/s, mixed |
| --- | --- | --- | --- |
| **Chosen** | 0.99 / 0.88 / 1.00 | 0.71 / 0.61 / 1.36 | 0.98 / 0.74 / 1.65 |
| Chosen, initial estimate 700 | 0.98 / 0.88 / 0.99 | 0.93 / 0.65 / 1.31 | 0.98 / 0.76 / 1.27 |
| No learning | 0.54 / 0.25 / 0.47 | 0.13 / 0.10 / 1.32 | 0.12 / 0.08 / 10 |
| Each size class learns alone (first version) | 0.96 / 0.73 / 1.06 | 0.74 / 0.50 / 1.51 | 0.98 / 0.09 / 25 |
| Token bucket, 10 s burst, true mean cost | **1.97** / 1.05 / 0.89 | **1.86** / 1.03 / 0.86 | **1.89** / 1.01 / 0.99 |
| Token bucket, 2 s burst, true mean cost | **1.15** / 1.00 / 0.94 | **1.09** / 0.99 / 0.95 | **1.38** / 1.00 / 0.99 |

- A byte occupies the budget from its reservation until 10 s after it arrives, so slow links lower the utilization.
- The estimate is the largest cost seen, times 1.1 plus the reciprocal of the sample count. It is kept for each
  power of two of the token count, so that the fixed overhead of tiny steps does not inflate it. In the first version a rare
  size kept the initial estimate, and its refusal blocked every other step. Now any measured class bounds the others.
- A large step starved when small steps only had to see as many free bytes as it needs: they took those bytes first.
  Steps of at most half its size then left its bytes free, until positions replaced that rule.

**The first hints.** A new shard knows only the 16-bit cost, and spaced its hints by it. With a binding budget, the promise
check saw 56 phones told to wait 55 to 77 s after a shard's start, against 1 to 2 s later on. Until a cost is measured, hints now wrap
at one window plus three steps. In the table's three settings, with seed 0:

| Longest hint before a measurement | 4 MB/s, mixed | 4 MB/s, all 3G | 0.4 MB/s, mixed |
| --- | --- | --- | --- |
| 300 s | 0.97 / 0.88 / 0.99 | 0.71 / 0.62 / 1.34 | 0.97 / 0.74 / 1.65 |
| One window (first guess) | 0.97 / 0.87 / 1.05 | 0.86 / 0.64 / 1.42 | 0.98 / 0.75 / 2.31 |
| **One window and three steps** | 0.97 / 0.87 / 1.07 | 0.83 / 0.64 / 1.37 | 0.98 / 0.73 / 1.94 |

**Positions.** Up to 9b100b7 a refused phone had no position, so phones that had just finished a step took the freed bytes. The
promise check saw a step wait 346 s beside a median of 1.4 s. Refused phones now queue, and a hint is the time until the window has
freed the bytes of all earlier ones. Cells are utilization / refusals per step / median and longest wait in seconds, with seed 0.

| Policy | 4 MB/s, mixed | 4 MB/s, all 3G | 0.4 MB/s, mixed |
| --- | --- | --- | --- |
| No positions | 0.87 / 1.07 / 0, 211 | 0.64 / 1.37 / 7, 283 | 0.73 / 1.94 / 86, 2,406 |
| Strict order, hints from the share alone | 0.82 / 1.46 / 23, 26 | 0.63 / 3.45 / 26, 26 | 0.71 / 3.31 / 282, 289 |
| Strict order, hints from the window's contents | 0.80 / 1.12 / 24, 25 | 0.61 / 1.90 / 27, 29 | 0.76 / 2.60 / 263, 271 |
| The same, 1.2 times as long beyond one window | 0.72 / 1.03 / 26, 28 | 0.63 / 1.61 / 25, 27 | 0.69 / 1.72 / 286, 293 |
| **The same, and a first refusal holds bytes from 1 s before its end** | 0.84 / 1.13 / 24, 31 | 0.63 / 1.53 / 25, 30 | 0.76 / 1.65 / 276, 293 |

The median rises because the mean is set by the budget. Strict order leaves bytes idle whenever a hint is too long. The two constants
were chosen on this simulation: a factor of 1.1 or 1.3 gave 2.1 or 1.8 refusals a step at 0.4 MB/s, and a lead of 2 s a utilization of 0.80.

**Exact limit:** the bytes in any window are at most the larger of `share × 10 s` and one step's reservation, plus bytes that no
reservation covered (`unreserved_bytes`): those recorded without a ticket, and a step's excess over its estimate. A lowered
share applies to reservations made after the change. A raised one applies one window later, because a lost shard's lease
ends after 5 s, while its bytes stay in the window for 10 s. The margin has not been measured against real codec output.

## Waits that follow the step duration

On real machines with steps of about 10 s, one phone was refused 11 times and waited 517 s of a 580 s run. A 2 s wait
left room for about one waiting step, so a phone that had waited out its hint often went to the back again. The wait
is now one mean step duration, from 2 to 10 s. In the discrete-event simulation (6 slots, 10x load, 1.5 s of shard time
a step, 3 seeds) p99 latency fell from 277-286 s to 160-187 s and the median rose from 67-70 s to 82-83 s, at equal
goodput. It was not measured again on real machines.

## Queue positions

Three misses had one cause: the virtual queue did not know who was in it.

- A phone that returned from its hint to a full FIFO went to the back again, so single phones waited several cycles.
- A step got its turn only by being refused. The real phone also asked again as soon as its previous step ended, without
  waiting for the hint, which the simulation did not model: 1.8 refusals a step on machines, against 1.06.
- The phones of a lost shard queued like all others, after they had already waited there and for the detection.

Chosen: each active phone has at most one position, which it keeps while it sleeps. The cap on active phones bounds the
memory. A hint is 0.9 times the position's expected wait less 0.75 s, so an error in the rate changes how long a request
waits on the shard and not the order. While other steps wait, a grant queues the phone's next step and carries its hint.

A phone's first step on a shard has priority, in three of four admissions. The shard decides that by itself, so there is
no flag to claim. A phone that leaves and returns gets it again, which the fourth admission bounds.

Cells are whole-run goodput over peak / refusals per step / p99 latency in seconds. In the last column, 80 phones arrive
at a shard that has 320; it is the time until the last of them completes a step.

| Policy | Mixed | All 3G | Compute-bound | Capacity of 4 steps | Moved phones |
| --- | --- | --- | --- | --- | --- |
| Peak | 1 / 0 / 18 | 1 / 0 / 54 | 1 / 0 / 86 | 1 / 0 / 21 | |
| First design | 0.98 / 1.06 / 28 | 1.00 / 1.14 / 91 | 1.00 / 1.17 / 140 | 1.00 / 1.30 / 39 | 35 s |
| **Chosen** | 1.01 / 0.03 / 17 | 1.00 / 0.24 / 55 | 1.00 / 1.00 / 86 | 0.98 / 0.21 / 22 | 12 s |
| No hint in the grant | 1.00 / 0.96 / 18 | 1.00 / 1.09 / 54 | 1.00 / 1.75 / 86 | 0.99 / 0.97 / 21 | 11 s |
| No priority | 1.01 / 0.04 / 17 | 1.00 / 0.24 / 55 | 1.00 / 1.00 / 86 | 0.97 / 0.21 / 21 | 26 s |
| Hints of the whole expected wait | 0.94 / 0.15 / 21 | 0.98 / 0.29 / 60 | 1.00 / 0.34 / 92 | 0.98 / 0.19 / 23 | 11 s |

- A position taken at the grant gives slow and fast phones the same step rate. Where slots are the limit, 3G phones then
  hold them earlier: goodput over the first 90% of the mixed run's steps is 0.85 of the peak's, and the tail is shorter.
- A slow shard still refuses each phone several times after a simultaneous start, while the longest hint grows from 8 s.
- Not chosen: letting every request wait on the shard. A waiting phone sends a probe every 2 s, so the bytes would only
  move from refusals to probes.

On 10 virtual machines, with the load-test model, 240 phones on mixed links and 4 one-core shards. One run of each, with
the same faults; the second also has the shorter lease ([store-failover.md](store-failover.md)) and the rate limit below.

| | First design | Chosen |
| --- | --- | --- |
| Refusals for overload, per step | 1.80 | 0.05 |
| Steps a second, in the 10 s before each fault | 59, 46, 38 | 51, 46, 44 |
| p99 latency, in the same windows | 15, 17, 53 s | 10, 9, 8 s |
| A shard partitioned: median and last phone | 12.1, 23.6 s | 9.8, 14.9 s |
| The primary partitioned | 31.2, 61.4 s | 22.8, 30.9 s |
| Power loss on a second shard | 9.1, 45.9 s, and one phone not within the record | 5.0, 9.5 s |

What remains under overload is not admission. A phone that sleeps on a hint notices a silent shard only 5 s after it wakes.
After a store outage every phone needs a step, so no order can serve the last one before a whole cycle has passed.

The run near peak load in docs/operating/guarantees.md had 200 phones, but the histories of 150 were lost before they were analysed.
Its slowest 3G phone took 9.95 s, which left no margin. Two changes followed, each measured with `benchmarks/recovery.py`
or calculated:

| Change | Effect on a 3G phone |
| --- | --- |
| The shard that a rerouted phone asks keeps it, unless its load is 25% above another's | One handshake less: 0.6 s, calculated |
| A probe on an open connection times out after 3 s, like a handshake, instead of 4 s | Paused shard: from 10.1, 10.0, 10.6 s to 9.1, 8.5, 8.8 s |

Left as it is: a shard that returns after its phones have moved gets only new and rerouted phones. Moving the others
back would cost their references.

## Memory under overload

With distilgpt2 and 40 phones on one worker, the shard's resident memory had risen by 16% after the first quarter. It is
not a leak. Whenever no forward pass was held, glibc's `mallinfo2` showed 587 to 656 MiB in use, with no trend over 7 minutes,
while 2,320 to 2,550 MiB were resident. The rest is free heap, left over from the largest number of passes held at once.

That number came from an oscillation. The limit of three steps per worker counted only steps whose upload had arrived,
so whenever the workers' queue was short, the shard admitted three more every 50 ms until the first upload came. The steps in
flight went from 25 to 3 and back to 21. A leaky bucket now limits admission to 1.25 times the workers' peak rate.

| First 4 minutes, on one 3-core virtual machine each | Most passes held | Most resident MiB |
| --- | --- | --- |
| First design | 19 | 2,643 |
| **Queue positions and the leaky bucket** | 5 | 1,878 |
| The same, with `malloc_trim` every 30 s | 6 | 1,968 |

Queue positions alone held 17 passes and 2,550 MiB, on another machine. Trimming lowered the mean but not the peak, and
was not kept. The peak rate is that of the fastest recent job, because a mean would throttle a shard after slow first jobs.

## Goodput at 10 times the load

The earlier 84 to 86% compared different text: the 8 phones had five times as many messages, so their steps held 10% more
tokens. The benchmark now trains the same phones in both runs, and gave 89% and 92% (docs/operating/capacity.md). With 10 and 100
phones on virtual machines, one pair each, the first design kept 73% with 7.2% of the uplink refused, and queue positions
85% with 0.9%.

The shard is busy throughout. The phones' own processor time per step also rose by 11 to 15% in the overloaded runs, so
the remaining loss probably comes from 80 phone processes sharing the shard's cores. A shard on a machine of its own would
settle that, and was not measured.

## One queue

At 925b52a admission was seven modules, two queues and six hint formulas, and one limit on tokens served both accuracy and
concurrency. One phone could take 8 grants, claim a 16-fold timeout, and stop all others for minutes.

- **Two limits.** Admitted tokens cover the links. Tokens in gradient passes or being committed bound the shard stream's
  staleness, and are counted only from the moment that a worker starts the pass. Counting from the upload's arrival was
  rejected on paper: queued steps are not stale, yet they would double the measured load, and so the round size.
- **Capacity.** The leaky bucket is gone. Capacity is the mean of the tokens on phones and links, plus two steps for each
  worker and two more. The mean's time constant is two job durations, so a cold shard admits about as fast as it computes.
  A fixed 1 s would admit dozens of steps for each worker of a 1B shard before the first upload arrives.
- **One position and one hint formula** for all limits: the later of the phone's due time ([pacing.md](pacing.md)) and the
  time for every earlier phone's burst, at the rate of the tightest limit. A step that waits for keyframe bytes blocks only
  later keyframe steps. Phones over the cap on active phones now have a position too.
- **One phone** holds at most a third of the limit. The shard counts its expired attempts, and then admits one step at a time.

`python -m experiments.admission_policies`, seed 0. Cells are tokens per second / refusals per step / longest step in seconds.

| Policy | Mixed | All 3G | Compute-bound | Capacity of 4 steps | 120 s outage | Moved phones |
| --- | --- | --- | --- | --- | --- | --- |
| Unbounded queue | 18,803 / 0 / 19 | 5,327 / 0 / 55 | 3,444 / 0 / 88 | 2,037 / 0 / 22 | 13,370 / 0 / 138 | 20 s |
| Round-robin | 18,994 / 0.03 / 20 | 5,326 / 0.08 / 61 | 3,444 / 0.14 / 94 | 2,058 / 0.06 / 22 | 13,454 / 0.55 / 137 | 24 s |
| **Weighted** | 19,081 / 0.03 / 21 | 5,321 / 0.08 / 71 | 3,445 / 0.20 / 112 | 2,031 / 0.08 / 25 | 13,408 / 0.50 / 142 | 10 s |

Refusals on a compute-bound shard fell from 1.00 a step to 0.2. A long hint now ends at most 3.75 s before the turn, where
a tenth of a long wait was more than a request may wait on the shard.

The keyframe budget without its own queue, as utilization / refusals per step: 0.86 / 0.25 at 4 MB/s, 0.62 / 0.48 on 3G and
0.79 / 0.86 at 0.4 MB/s. With it they were 0.84 / 1.13, 0.63 / 1.53 and 0.76 / 1.65, on a slightly different workload (four
frames a step, not two).

## Hints in an outage

At b62daf0 every condition of unknown duration had a hint of 0.1 to 1 s, so a phone opened 92 sessions a minute in a paused run.
The shard now times the outage, and a hint is an eighth to a quarter of its age, up to 5 minutes. The upper end is at least 1 s, or
5 s for a pause, which ends the session. One phone in a pause of 60 s opened 12 sessions.

- A fixed long hint would delay every recovery from a failover of 6 s.
- A backoff on the phone would need state across sessions, and would not bind other clients.

## The slowest steps

The causes are those of [scale.md](scale.md). These changes were not timed one by one.

| Cause | Change |
| --- | --- |
| A failed step was paced as if it were saved | Its phone is due again, behind those that are due. Its old position would let a failing phone stay first. |
| Priority on a new shard required one of the last 32 phone versions | The phone says that it is displaced. Such phones get at most three of four admissions. |
| A phone asked a silent shard, or its machine, again | Any timeout puts both last for 10 s. Fallbacks are on different machines. |
| A sleeping phone learnt nothing | It sends `check` every 20 s, and 4 s before its step if it sleeps for 8 s or more. |
| After an outage all phones are due, and bursts lengthen the cycle | Virtual time advances while no step completes, and a burst ends when a waiting phone is late. |
| A step that was not due could wait 7.5 s on the shard | 3 s, or two step durations. This turns a wait into a sleep: it lowers the measured latency, and no step ends sooner. |
| An added shard got only new phones | A saturated shard moves a phone if the target's load is below 0.75 of its own, times the part of the phone's remaining tokens that have no reference. So no phone moves in the last of several epochs. |

## The limit on admitted tokens

Shares from different views could sum to more than the limit. A shard now writes a claim to its lease, and uses it only after the
next renewal has shown the others' claims. One renewal is not enough, because two concurrent ones can miss each other. A tenth of
the limit is divided equally, or else an idle shard's first step would wait for those renewals. Two exceptions remain: a step larger
than a shard's share runs alone, and an expired lease has no claim.

## Slow links

At b62daf0, 96 phones on `3g` reached 41% of the unthrottled rate on 32 cores. The first runs below approximate that
setup on 8-core virtual machines with links slowed by 4 in `simulation/link.py`: distilgpt2, 96 equal phones of 130 packed messages,
3 epochs, 519,000 tokens, seed 201. Each is one run on a machine of its own, and such machines differ in speed by up to a factor of 2.

| Link | Tokens/s | Mean admitted tokens | Grant to receipt | Training bytes | Perplexity |
| --- | --- | --- | --- | --- | --- |
| `none` | 2,050 | 11,300 | 6.0 s | 135 MB | 25.42 |
| `3g` | 2,120 | 20,400 | 9.7 s | 137 MB | 25.73 |
| `mixed` | 1,746 | 15,700 | 9.3 s | 136 MB | 25.55 |
| `3g`, steps of 384 tokens | 1,601 | 14,700 | 9.1 s | 175 MB | 25.63 |
| `3g`, a limit of 110,000 admitted tokens (stopped at 97%) | 1,373 | 19,100 | | | |

The ratios of 103% and 85% prove little, because **the unthrottled run was nearly idle for a minute**. Its steps took 20 s while the
phones started, and 1 s from the 80th second. Hints still had a median of 30 to 50 s then, with no step waiting, since the mean
duration covers 64 steps. Its best three tenths ran at about 2,950 tokens/s, of which `3g` is 72% and `mixed` 59%.

On `3g` the admitted tokens were near their limit of 25,900 for most of the run. That limit is a twentieth of the run, so no run
is shorter than 20 step durations. A higher limit admitted most phones at once, which made the first steps take 39 s and the idle
period longer. Smaller steps cost 28% more bytes, and were no faster.

### On 32 cores

    splittune simulate --data TRAINING.jsonl --eval-data HELD_OUT.jsonl --pack --seed 201 --link LINK

These runs used e04e965 with default settings and unmodified links, on 32 Zen 3 cores without bfloat16: distilgpt2, 96 equal phones of
99 consecutive messages of the Self-dialogue Corpus, 3 epochs, 394,557 tokens. Its last 200 messages were held out. Each link ran once,
in the table's order, on one machine, after a small warm-up run. `simulate` does not transfer the package, so the rates exclude its download.

| | `none` | `3g` | `mixed` |
| --- | --- | --- | --- |
| Acknowledged tokens/s | 1,798 | 1,858 (103%) | Unknown: the benchmark's timeout stopped it after 66% |
| Tokens/s by tenth of the duration, second half | 2,047 to 2,198 | 2,025 to 2,177 | |
| Tokens/s in four progress lines, 50% to 66% of the tokens | | | 1,981 to 2,161 |
| Mean tokens in gradient passes (limit on computing tokens: 1,885) | 1,646 | 1,639 | |
| Mean admitted tokens (limit: 19,700) | 15,561 | 17,186 | |
| Mean `worker_pending_tokens` | 14,262 | 13,012 | |
| Mean grant to receipt | 8.7 s | 9.4 s | |
| Mean busy cores, whole command | 13.8 | 14.1 | |
| Training bytes | 103 MB | 103 MB | |
| Perplexity | 34.19 | 34.62 | |

The difference of 3% is no gain: during `none`, the virtual processors waited 150 s in total for the host, against 2 s during `3g`.
The idle minute did not recur.

**The likely bottleneck is the limit on computing tokens, not the link.** It allows two or three gradient passes of the mean 743 tokens
at once. On both links the passes held 87% of it, most admitted tokens were pending at the shards' workers, and more than half of the
cores were idle. No run varied the limit to confirm this.

So `3g` exceeds the target of 80% here, but of a low unthrottled rate. Its admitted tokens were already at 87% of their limit, so faster
passes, as with bfloat16, may lower the ratio. b62daf0 was not timed on this machine or data, so its 41% is no paired baseline.
