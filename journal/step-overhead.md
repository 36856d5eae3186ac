# What a step costs a shard besides the model and the codec

## Problem
With 40,000 phones, 72c04c1f spent 78 ms of a shard's processor on a step, and its shards were 59% busy. The goal was a third of that time, and 85%.

## Method
An uncommitted driver ran one sixtieth of that run: three store members, an aggregator behind a proxy that delays its link, one shard pinned to a core, and
60 or 100 phones on three further cores, for both epochs. The limits were that run's divided by 60, and the coding was that of its size. A step has about 950 tokens.

The machine is an Intel Xeon virtual machine with a load average of 25 to 95 on 32 cores, and it has no instruction counters. The same code varied by up to a third between runs, all parts alike.
So the comparisons below divide by the model's time in the same run.

py-spy misleads on a pinned core. It counts a thread that has been preempted just after a wake-up as running, and gave 13% of the shard to the line that starts the event loop.
The profiles here are from a timer on the loop thread's own processor clock.

## Result
One run each, in ms of processor time a step, and **not paired**: the first two had twice the load.

| | Shard | Model | Event loop without passes and coders | Context switches | Phones | Store |
| --- | --- | --- | --- | --- | --- | --- |
| 72c04c1f | 37 | 15 | 6.2 | 96 | 64 | 24 |
| f48a332c | 52 | 16 | 10.1 | 174 | 78 | 31 |
| f19c4ced | 23 | 9 | about 6 | 16 | 46 | 19 |

Alternated, with a round trip of 0.1 s and a load average of 75 to 90, 72c04c1f took 50 and 45 ms, and de6ce360 took 30 and 35.
**That is two thirds, so the goal of a third is missed.** f48a332c was slower than the release, since it added child processes, row prediction and shared references. Most of the gain is from
[the passes](narrow-passes.md) and the codec's kernels. The two changes of this entry, in the order A B C C B A:

| | The shard's own process, ms | Over the model's time | Store over the model's time | Switches |
| --- | --- | --- | --- | --- |
| A: before | 13.2, 14.4 | 1.16, 1.16 | 1.99, 2.30 | 145, 144 |
| B: references in batches, and encrypted on the loop | 15.4, 14.0 | 1.09, 1.07 | 1.79, 1.80 | 128, 134 |
| C: also small sums, norms and checks on the loop, one round plan a view, one coder call fewer | 11.9, 12.7 | 1.00, 1.03 | 1.79, 1.82 | 116, 117 |

So each gains about 0.9 ms. I had expected twice that from the first. Calls above 256 kB still go to a thread, so a large model's steps do not stall the loop.

## References
A step made about 3.3 requests to the members: one upload of 45 kB on average, and each deletion on all three. That is 5,000 a second at the target, and on 60 shards 99% of the uploads failed.

| Option | Why not |
| --- | --- |
| Upload only when a session ends | The least work, but a killed shard would lose all its sessions' references, and their phones pay for the keyframes |
| Delete only on the phone's own member | After a failover the copy is on another, and a deleted message's rows would stay there |
| One request in progress for each store | A 1B model's pages of 7 MB would then wait for each other's round trips to a bucket |
| **One batch of all phones every 0.5 s, two in progress, and a phone in one at a time** | |

A batch leaves at once when a request waits for it, or when the phone is sent to another shard. **The cost:** a kill also loses the uploads of the last 0.5 s, which for a shard that lives for a minute is
0.4% of them on average (calculated, not measured). A directory gets no delay. My first version delayed it too, and a shard with a budget of 0 then served references from its memory.
Another first version marked the phones that a full batch had left as urgent, which would spin for ever on over 64 phones that may not upload.

With 40,000 phones at 644df249, the one shard that I read had 12,426 uploads and 4 failures, and 97.9% of all later-epoch steps found their reference, through two faults.

## Keeping the core busy
The computing limit of that run is 417,000 tokens, or 7 steps a shard, from the start of the gradient pass to the receipt. A shard therefore saves at most 7 steps in that time.

| Round trip to the aggregator | Overlapping commits | Steps a second | Busy |
| --- | --- | --- | --- |
| 0.1 s | 6 | 37 | 93% |
| 0.3 s | 6 | 19.4 | 54% |
| 0.3 s | **12** | 21.1 | 67% |
| 0.3 s | 24 | 21.3 | 61% |

These are the middle 60% of one run each. With 6 evenly spaced commits and 7 steps, each step waited for almost a whole interval. A shard now allows 12, measured later and under a higher load.
With 24, the aggregator took 15% more time for a step. **85% at 0.3 s is impossible within this limit.** It bounds the tokens between a version and its gradient's commit, on which
[accuracy depends](staleness.md), so I left it alone.

## What did not help
| Tried on one core | Shard over the model's time |
| --- | --- |
| With children: `SCHED_BATCH`, which cut the switches from 116 to 49 | 2.75 against 2.82 |
| Without children: one thread for passes and coders, instead of two | 2.61 against 2.62 |
| That thread with `SCHED_BATCH` | 2.64 |
| Passes and coders on the event loop | 2.58 |

I had blamed the context switches, because a signature took 17 µs in the shard and a few when repeated. But the ratio hardly moves without them. Presumably each pass evicts the interpreter's
code and data from the caches in any arrangement. The model's own time does fall without children, which this ratio hides. Python's garbage collector takes under 0.5%, and the handler of downloads under 0.2%.

## What stands in the way
The least that a step needs outside the model and the codec is 3.3 phone requests and a commit through TLS and the kernel, a tenth of a handshake, and about 200 kB of hashing and encryption. By `perf`, a sixth of the
loop, or about 1 ms, is in the kernel and OpenSSL, which I take as the roofline. The loop takes 6 ms, and its profile is flat:

| Part | Share of the loop |
| --- | --- |
| A step's own code, with references and weights | 27% |
| aiohttp, and TLS records | 21% |
| Admission | 19% |
| Commits, renewals and versions | 15% |
| Handshakes | 5% |

No function's own code has over 3%. A hand-written HTTP server would save perhaps 0.7 ms, or 3% of a step. Paced phones need their own `admit` for every step, and removing it changes the protocol.
The watermark's 10 synced writes a second take 1 to 2% of a step's time, and are a promise.

When commits are fast, nearly every update gets its own: that shard made 1.47 a step. A saturated shard could hold them back without idling, which I estimate at 2% of a step and did not try.
