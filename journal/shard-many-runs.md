# One shard serves many runs

## Problem

Each run needed its own shards, and each month restarted them all. A shard's weights are gigabytes, and a run's adapters megabytes.

## Design

A shard has one `DeploymentTracker`, lease, set of workers and reference cache, and one `ServedRun` for each run. A step's code still sees one run, so no
table of attempts, receipts or references needs a run in its key, and nothing can cross by a forgotten filter. The request's path selects the run.

| Decision | Options that lost, all on paper |
| --- | --- |
| A queue of phones for each run. Workers are shared by start-time fair queueing on tokens. | One queue for all phones: pacing spreads a phone's steps over *its* run's remaining tokens. The oldest slot first: a run with large steps or limits takes most workers. |
| A run may queue what the others leave of the workers' allowance, and at least an equal part. | A full allowance for each: eight times the latency. A fixed equal part: seven nearly idle runs would leave workers idle. |
| `references/<phone>/<run><batch>.ref` | A directory or cache for each run: a withdrawal would have to find runs that the shard has not loaded, and the budget would be divided in advance. |
| The full run ID in the path, 33 bytes a request | A prefix: it saves about 10 kB in the reference job, and adds a rule for collisions. |
| `runs`, and every refusal for an unserved run, wait for a fresh view. | The cached view: a phone would take a run that was created a moment ago as ended, and erase its text. |
| An error in a run's tasks drops and reloads that run. | Ending the process, as before: one run's missing file would stop all. |

Forked pass processes hold only the package of the shard's own directory. Runs with another package compute on threads, which is slower for a narrow
model with several threads a step. Each distinct package has its own copy of both heads, although the exact one differs only in its centering.

## What is measured

`tests/end_to_end/test_many_runs.py` runs real processes on a tiny model. `benchmarks.scale.many_runs --messages 1000 --seconds 25` ran alternately with 1 and 8 runs, at 2387f9c: distilgpt2,
32 phones, and two shards of 3 cores each on an otherwise idle 32-core machine.

| | 1 run | 8 runs, of ranks 4, 8 and 16 | Goal |
| --- | --- | --- | --- |
| Tokens a second | 1,534, 1,690, 1,333 | cut off while calibrating, 1,380, 1,744 | At most 10% fewer |
| A shard's peak memory, MB | 2,367, 2,163, 2,183 | 3,047, 3,081 | At most 20% more |
| Tokens a second of the slowest and the fastest run | | 144 and 186; 184 and 255 | None starves |

The throughputs overlap, but their spread exceeds the goal's margin. Memory missed the goal, at 40% more. That is about 125 MB for each further run, and was not profiled. Each rank
calibrated a profile of its own, so the three ranks did not share their bases.

Three earlier attempts with one run were cut off after 130 s, having used 2,680 to 3,190 s of processor time. At that commit the command line imported NumPy before it limited the BLAS threads.

### After the packed passes, and with one profile for all ranks

The same benchmark on a machine with a load above 100. A shard's peak memory in MB, and the tokens a second of both:

| Commit | A shard | 1 run | 8 runs | Memory |
| --- | --- | --- | --- | --- |
| 4c7e96af, a profile for each rank | 3 workers, on shared cores | 1,815 | 2,320 | +28% |
| The same, with all runs at rank 8 | The same | | 2,034 | +12% |
| 221bb53d, one profile | The same, on other cores | 2,065 | 2,296 | +11% |
| 221bb53d, three alternating pairs | 1 worker, on its own core | 1,401; 1,397; 1,453 | 1,542; 1,512; 1,523 | **+8%** |
| Their tokens a second | | 1,328; 1,266; 1,060 | 1,596; 959; 1,273 | |
| Their tokens a processor second of the shards | | 882; 918; 615 | 845; 530; 678 | |

**Memory now meets the goal.** The mean throughput is 5% higher with eight runs, but the pairs differ by +20, -24 and +20%, so a margin of 10% is still not resolved. Tokens a processor second were 15% lower on
average, with the same spread, and 18% lower in the third row. One run leaves its shards idle for longer, at a load of 0.69 to 0.86 against 0.90 to 0.94. None starved: the slowest run had at least 65% of the fastest one's rate.

Other ranks added 80 MB to each coder process, which expands every further profile for itself after the fork. A profile depends on the rank only through the random adapters over which its
calibration averages. So `init --deployment` now reuses it for another rank or alpha, which also saves the calibration and the phones' download. In paired emulations of pythia-14m on Hindi,
rank 8's profile changed the bytes by 0.0% and the perplexity by +0.7% at rank 32, and by +0.5% and -0.1% at rank 2 (one pair each).

**What that gains by itself is uncertain.** A coder's excess over one run fell from 113 to 29 MB, but the eight-run total hardly moved, and the one-run total rose. The third row trained about twice the tokens of
the first, and I suspect that heaps and kernel caches grow with them. Rows with 3 workers ran once each.

## Slow phones

`extend` let one phone hold a share for up to 64 minutes. A shorter limit would fail honest slow phones. Now an attempt is *suspended* after its first
timeout: its slot is released, and it keeps only its memory. Its passes still count against the limit on computing tokens. Acquiring a slot again was
rejected, because a refusal would then follow the upload. So suspended steps are outside `in_flight_token_count`, and their keyframes become a debt of the
keyframe budget. They may fill half of the run's memory limit. Beyond that they keep their slots, so many colluding phones can still delay a shard.

## A shard that is cut off

Its waits for slots and workers ended with its view after 4 s, but a commit ran to its own timeout of 5 s. Commits now end with the view too. The first
version also refused a commit that began without a view. A shard that had been paused before its commit then never sent it, and the test of two concurrent
attempts timed out. A commit now gets at least 2 s. The recovery time was not measured again.

## The list of shards

Each renewal had all shards: 75 kB at 500, and as much again for each run. Sending the list only after a change would not help spot machines, which change
several times a second. A renewal now has the changed shards, and the loads of 32 in rotation. In the unit test, 500 shards need less than 1.1 times the bytes
of 32. Their loads are then up to 16 s old, whose effect on routing is not measured.

## A failed device

Counting failed steps would let a phone's input end a shard. So a failed pass triggers one with a fixed input, and only its failure ends the process.
A shard that is merely slow still keeps its phones.
