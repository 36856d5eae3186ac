# Admission and the keyframe budget

All figures come from discrete-event simulations of the real classes, not from a cluster:
`python -m experiments.admission_policies`. Each is the worst of 3 seeds.

## Problem
At 10 times capacity, with every phone starting in one second, a shard must stay busy, hold no unbounded queue and
serve 3G phones too. A refusal is cheap, but its hint decides whether phones return as a burst, too early or too late.

The workload has capacity for 32 steps and 320 phones of 20 steps each. A step spends 0.6 s on the link, or 6 s for the
20% of phones on 3G. **Peak** is the same workload with an unbounded FIFO on the shard, which never leaves capacity idle.

## Retry hints
Chosen: a FIFO bounded by its expected wait, part of it reserved for phones that waited out a hint, and a virtual queue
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
  Steps of at most half its size now leave its bytes free.

**Exact limit:** the bytes in any window are at most the larger of `share × 10 s` and one step's reservation, plus bytes that no
reservation covered (`unreserved_bytes`): those recorded without a ticket, and a step's excess over its estimate. A lowered
share applies to reservations made after the change. The margin has not been measured against real codec output.

## Waits that follow the step duration

On real machines with steps of about 10 s, one phone was refused 11 times and waited 517 s of a 580 s run. A 2 s wait
left room for about one waiting step, so a phone that had waited out its hint often went to the back again. The wait
is now one mean step duration, from 2 to 10 s. In the discrete-event simulation (6 slots, 10x load, 1.5 s of shard time
a step, 3 seeds) p99 latency fell from 277-286 s to 160-187 s and the median rose from 67-70 s to 82-83 s, at equal
goodput. It was not measured again on real machines.
