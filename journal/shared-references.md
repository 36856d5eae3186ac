# References that outlive their shard

## Problem
Phones train one epoch a night, and shards are spot machines that scale to zero by day. With references on the shards' disks, every later epoch was a keyframe.
The goal was at most 10% more bytes with shards that live for a minute, or are all removed between epochs.

## Options
None but the last was built, so the reasons against the others are not measurements.

| Option | Why not |
| --- | --- |
| A copy on a peer shard | Nothing survives a day without shards |
| The aggregators hold them | Hundreds of MB for each phone would pass through the leader |
| The shard's disk, with the store as a second tier | Every rule for deleting from shards' disks stays, and the store adds its own |
| One archive for each phone, at the end of a session | A kill loses the whole session, and a phone's first step waits for all of it |
| Immutable names with the digest | Each write needs a deletion, and a phone that lost a receipt names a prefix, which needs a listing |
| The log's objects on three members | Three times the space and an fsync for replaceable data, and the repair and scrub would walk them |
| A PostgreSQL table | Even an unlogged one shares the commits' disk, and a client cannot see it fill. Those deployments keep them on the shard, or name a bucket. |
| **One replaceable object for each reference, with memory in front** | |

The digests already made a wrong copy harmless. So the cache needs no order between shards, and a late write costs at most a keyframe.
A step makes one PUT after its commit, and one GET that overlaps the phone's previous step. A keyframe also writes a page, about 7 MB at 1B, which is more than
all of a batch's references. Delaying that upload would save little, because a phone's steps are tens of seconds apart.

Deletion became one function of the store's names and the ledger. It replaces the shards' record of applied orders, the phones' lists of former shards, and the collector of each disk.
Only `delete-references` is no state of the ledger, so its cursor lies in the cache, and an old disk brings back an old cursor.

The [eviction policy](reference-cache.md) is not needed either. Any cache that never evicts an unread reference hits with its share of the working set, so a full directory just refuses.

## Bytes
`python -m benchmarks.promises.preemption`: pythia-14m, 16 phones of 100 chat messages, 5 epochs, 515 steps, two shards of which one is replaced every 30 s. Time is not compressed.
The store is a directory, and all ran on two cores of a fully loaded AMD EPYC (Zen 5). Each figure is one run, in kB a phone, both directions at the socket. "Before" is the commit before the change.
The first column after it has no row prediction. A run had 2 to 8 replacements. Each percentage is against its column's run without a fault.

| Scenario | Before | After | | |
| --- | --- | --- | --- | --- |
| No fault | 459 | 458 | 465 | 469 |
| SIGKILL | 912 (+99%), 809 (+76%) | 487 (+6.4%) | 496 (+6.7%) | 483 (+2.9%), 502 (+7.0%), 483 (+3.0%) |
| SIGTERM | not run | 472 (+3.2%) | 467 (+0.3%) | 485 (+3.5%) |
| One epoch a session | not run | not run | 467 | 458 |
| The same, all shards removed in between | 993 (+116%) | not run | 495 (+6.1%) | 498 (+8.9%) |

No later-epoch step was a keyframe in any run after the change; before, 253 to 412 of about 420 were. Runs without a fault differ by 2.5%. What remains is presumably the attempts in flight, about 10 for each
kill, and a handshake and a join for each move.

**This does not extrapolate to slow steps.** A kill loses the attempts in flight, so their share is about a step's duration over the shard's lifetime. Steps of 30 s on shards that live for 60 s would lose far
more than 10%. With notice, `shard.stop_timeout_seconds` lets them end. No run had such steps, a bucket or `splittune store`.
One functional check on MinIO and the fault tests on three members found their references, and their deletion.

## Members were overloaded
The first version gave the cache 128 concurrent requests on each member. On 84 shards at 700 steps a second, the members saturated their one event loop, and **commits timed out**. Each refused upload
was retried every second on all three members, and every further call opened a TLS connection.

A member now refuses transfers while its process uses over half a core or has 16 requests. A shard keeps 4 calls on a member, and sends a failing one only probes. The sweep takes a twentieth of the time.

**That this protects commits is not shown.** `python -m benchmarks.promises.reference_flood` had two shared cores, where its 84 clients starve before the member reaches half a core.
One run each, of one member, with the latency of a small write of the log:

| Version | Steps a second | Median, p99 in ms | Member's cores | Uploads a second |
| --- | --- | --- | --- | --- |
| Backoff and half a core | 0 | 14, 33 | 0.05 | |
| First | 100 of 100 kB | 14, 40 | 0.32 | 98 |
| Backoff and half a core | 100 of 100 kB | 17, 52 | 0.38 | 98 |
| First | 600 of 20 kB | 62, 834 | 0.46 | 11 |
| Backoff and half a core | 600 of 20 kB | 96, 1,836 | 0.39 | 26 |
| With the limit of 16 requests | 600 of 20 kB | 45, 734 | 0.43 | 24 |

The limit of 4 calls followed, and was not measured. So a member serves on the order of 100 steps a second, and a large fleet needs a bucket. The benchmark needs about six idle cores to say more.

## What is left
- Shards cannot yet sit behind a balancer of single requests: an attempt's state, and the phone's position in the queue, are in one shard. Nothing else ties a phone to it.
- A member's cache in its own process would isolate the log's event loop, but needs a second port.
- A pass over a bucket with 70 million references takes about a day at 1,000 names a second (**extrapolated**). Withdrawals do not wait for it, but a late upload from a shard that then dies does.
