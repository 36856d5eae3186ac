# One phone in many runs, without a lock

## The problem

A phone's state had one run. It found the next one through a chain: the old run's `join` named a URL, a shard served an enrolment file, and its manifest had to list the old run.
A study of 0.4.0 by a model stranded phones with a second successor, a recovered run, and another rank. A session also held a `flock` from start to end, and iOS kills an app that is
suspended with a lock in a shared container.

## Runs

The phone now asks for the list of runs in every call, and everything follows from that list: a run that is absent has ended. That replaced the chain (a manifest still lists its ancestors, without which a tester's copy of 0.4.0's example app was stranded), the shard's succession service, and the
rules on which enrolment file is newer. It costs one small request on its own connection for each call.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| When does a message get its run? | When it is first listed and a run matches. It moves only when that run ends. | At its first step: batches would have to be rebuilt whenever the operator adds an experiment. |
| Which run gets `max_bytes` first? | A random one | A stored rotation needs a commit, and is no fairer over a few nights. |
| How does `train_phone`, which has no list, know that a run is over? | A new run ends those with the same audience. | Ending all others would make two locales erase each other. Ending none would keep last month's plain strings from the new run. |
| When are package files deleted? | When a run starts, and only those of ended runs with the same locales | Deleting what no open run uses loses a locale's files in the hours between two months. |
| How does the phrase filter span open runs? | The marker adds the other runs' sent hashes to its copy in memory. | Adding them to the stored filter at each step rewrites 256 kB a step. |

The filter hashes token IDs, so it does not span two tokenizers. A restore that is found in one run skips the unsent messages of the others, since those may end before they list their steps.

## One epoch a night

A study by a model measured +9.6% of perplexity over centralized training with one epoch a night, and +15.2% when each phone finished at once, in emulations with languages that arrive by time zone. I did
not repeat it. `run_phone_session` now waits 12 hours between a batch's epochs. The time is kept for each batch, not for the phone, so a night of several killed sessions still completes one epoch, and a message from
the evening does not wait. It is an absolute difference, so a clock that jumps back delays nothing for long. `train_phone` is documented to block until all epochs are saved, and still does.

The cost is not measured: a shard that scales to zero by day loses its references, and every epoch is then a keyframe. Until references outlive shards, such a deployment should keep the shards' disks, or set the interval to 0.

## Locks

| Option | Outcome |
| --- | --- |
| A lease with an expiry in the database | Rejected. A suspended session wakes after its expiry and continues, so it needs fencing anyway, and a withdrawal would wait for the lease. |
| An owner token that each call writes | Rejected, since it needs a write before an erasure on full storage. I also thought that a call that changes nothing should not end a session, which was wrong (below). |
| **SQLite's `data_version`** | Chosen. It changes when another connection commits. Each read, commit and request compares it, and the older call ends with a retryable error. |

The ledger's key (phone, batch, epoch) covers a step that is already in flight. What the lock had also protected is less obvious:

- Zeroing the journal after an erasure is outside SQLite's locks, and would destroy another connection's hot journal. So each database operation still takes the directory's `flock`, for milliseconds.
- A suspended session could write the reference of a message that another call has erased. It now checks after each write, and deletes the file, whose key is already destroyed.
- A withdrawal during the first download found no phone, and the downloading call then enrolled. That call now creates its database first, and a withdrawal always changes the header.
- An independent tester (a model) deleted a message while an older call was still downloading. The deletion found nothing to commit, and the older call then trained it. Now every list changes the header, after its erasure.
- Two downloads appended to one partial file. Without `O_APPEND`, both write equal bytes at equal offsets.

My first text promised that a withdrawal never waits. An independent tester (a model) froze a tiny model's session at 150 random times, and found the lock held in 83, since its steps are
mostly `fsync`. A commit cannot do without a lock, so the app must use `stop_event` before a suspension. The conversion of an old directory and the hashing of the list also run under the lock.
 No real iOS device has run this.

Taking the lock from a frozen process was rejected on paper: the taker could copy the database to a new inode, but the frozen connection opens the journal by its name and would corrupt that copy, and a copy needs free space.
The real harm was elsewhere: after the timeout, the frozen session woke and trained on the deleted text. A timeout now leaves the file of a failed erasure, which needs no lock, and every request checks for it.

## Killed sessions at a quarter of a core

`benchmarks/phone/background_sessions.py` starts each session as a new process, lets it run a quarter of the time, and kills it. Both runs were on a machine with a load of about 100 on 32 cores, from
a checkout, so a session got less than a quarter of a core. One run each. [A later run](../docs/embedding/phone-package.md#size-memory-and-time) finished a sixth of the reference job in sessions of up to 10 minutes.

| Model | Session | Processor time of one | Result |
| --- | --- | --- | --- |
| pythia-14m, 400 messages, 3 epochs | 25 s | 3.2 to 4.5 s | All 21 steps were saved by the 12th session, with 6,625 tokens in each epoch, and 2 without a phone update. That was the benchmark's last session, so no call returned. Sessions 2 to 5 stored nothing that I measured; I suspect the checkout's kernel compilation. A lock was held at 22 of 1,301 suspensions. |
| pythia-1b | 45 s | 4.1 to 7.1 s | The download resumed, and was complete after 2 sessions. The decoding never ended in 4 more, and I stopped it: it starts a matrix again after a kill, and the largest seems to need more than one such session. |

So the unit of the first decoding sets a session's minimum length. Ten minutes at a quarter of a core are 150 s, over 20 times these sessions.

## Size: the goal was missed again

`phone/` was to be 1,000 lines smaller than the 7,811 of 0.4.0. It has about 8,550.

| Directory | 0.4.0 | Now | What it gained |
| --- | --- | --- | --- |
| `client/` | 1,473 | 1,668 | h11, and the hedged request that was in `session/` |
| `data/` | 1,308 | 1,160 | |
| `session/` | 1,483 | 1,278 | |
| `state/` | 1,215 | 1,513 | Restores, damage, several runs |
| `step/` | 1,367 | 1,472 | The row dictionary, dropped copies |
| The rest | 965 | 1,434 | The one call and the list of runs, for which the example app went from 440 lines to 51 |

This change alone added 433. I read all of `phone/` for deletions, and found few: nearly every branch has a test from a bug report, or a sentence in the manual of 0.4.0. A search for duplicated lines finds none
that is logic. What would shrink it, with my estimates, none of them tried:

| Change | Lines | Why not now |
| --- | --- | --- |
| Run the HTTP client on the session's event loop. Cancellation would replace `abort`, its lock, the socket deadlines and a thread for each request; asyncio races addresses. | 400 | Many tests and the promise recorder patch the blocking `Connection.post`, and only the fault suite shows whether failovers keep their limits. |
| Refuse a CSV row that holds both column names, instead of guessing whether it is a header | 60 | It refuses chat exports with `role=user, type=text`, which 0.4.0 reads. |
| Drop the memory of exceeded byte budgets, and of each server's wasted transfers | 120 | Both are documented, and save users' bytes. |

A second pass shared the tuple of request errors, the locale pattern and the record of an offer, and deleted the only unused method. It removed about 30 lines, and the fixes of the same day added more.
I also sized the asyncio client function by function, and did not build it. It would need its own TLS pump and an asynchronous `Link`, so it saves about 200 lines, not 400, and 18 test and benchmark files use the blocking one.
All three rows together would leave over 8,200 lines. The goal needs fewer features.

The data file's reader (530 lines) is used only by commands, and belongs outside `phone/`. Moving it would simplify nothing, so I did not count on it.
