# The ledger as a state machine whose memory follows the phones

## Problem

The store became [a log of immutable objects](commit-log.md), so the SQL ledger had to go. The target was 1,000,000 phones and 50 million steps in 2 GB,
with a cold start of 30 s, and neither growing with the steps.

A study by a model had kept the SQL ledger on in-memory SQLite and logged its row changes. It measured 374 bytes of memory a key, so 4.5 GB and 235 s of replay for
12 million keys. Its leader saturated at 1,600 to 2,800 keys a second: 134 µs a key, and 320 µs for a `join`.

## What old steps are needed for

| Use | Needs | Usually |
| --- | --- | --- |
| A retry | The step's attempt ID, batch and epoch | A recent step |
| `join`'s list | All steps from an index on | None or a few; all of them for a phone that was restored from a backup |
| One visit for each batch and epoch | Every visit of the phone | Every new step needs the whole set |
| The check of a held receipt | One attempt ID | The last one |
| A phone update | Its steps' token counts, and whether they are covered | Recent steps |
| `verify` | Every field | Offline |

## Options

Only the last was built. The other figures are arithmetic.

| Option | Why not |
| --- | --- |
| Packed steps, all in memory | 42 bytes a step and 17 for its phone update: 2.9 GB, and growing. |
| A window of recent steps | It changes the contract. A restored phone could not learn what it had trained, and the visits would become the phone's promise. |
| A Bloom filter of visits | 128 bytes give 41% false positives at the reference job's 312 steps, so it still needs the exact set behind it. |
| Pages of phones, by hash | 10,000 active phones dirty nearly half of 16,384 pages, so each flush rewrites over 1 GB. |
| A chain through the log's entries | One request for each entry that touched the phone, which is up to one a step. |
| SQLite on the leader's disk | A new leader would have to rebuild it, in a time that follows the steps. |
| **A phone's whole history in one segment blob, and a tail in memory** | Chosen. It is exact, needs one request for a phone, and leaves the wire protocol alone. |

A history is append-only, so a replay extends the tail without loading the rest. The leader archives the idlest phones once the tails exceed 64 MiB, and rewrites
their whole histories. That costs a few kB a night, against 1.8 MB for each group's sum. An operation that lacks a history raises before it changes
anything, and the node loads it and repeats the operation. So the rules stay synchronous functions.

Segments have 128 KiB. Smaller ones would be cheaper to read, but garbage collection lists every blob: 50 million steps already make 23,344 segments.

## Other decisions

- **The log holds effects, not commands.** Replaying commands would need the archived histories, and would freeze the rules.
- **Tables hold encoded rows.** A snapshot is then a copy of dictionaries of bytes, and a start decodes no phone. I estimated 900 bytes a phone for objects, and did not measure those.
- **A group is saved whole or not at all.** The SQL ledger summed again inside its transaction. Now the sum is a blob that the leader never reads, so one duplicate costs the others
  a second blob and a second commit.
- **Noise seeds are not stored.** The plan was an erasable blob. The seed existed because PostgreSQL's failover could lose a published round, whose second noise could then be
  averaged with the first. The log loses no committed round, and nothing else is published. After a restore from a backup, the stored seed had protected only the next round, and only with the same groups.
- **Deletion orders for one shard became a field of the phone.** The list of orders had blocked joins and starts at 2 million rows. A shard's collector already asks about the phones on its disk.
- **Former phones are members of the deployment without a record in the run.** That replaced a table and its special cases.

## Measurements

[A later section](#memory-and-cold-start) has the table and its method: 1.61 GB and 4.5 s at 50 million steps. The leader's peak rose by 0.4 GB in the second night,
when the cache filled, and then by 27 to 40 MB a night. I did not separate the index of segments, which does grow, from fragmentation. A real aggregator adds torch and its optimizer, so the margin to 2 GB is small.
The run preceded two small changes of the history's layout, and its phones came in the same order each night, which spares compaction.

Processor time of the leader's part of a commit (decoding, rules, state, and encoding the record and the reply), in groups of 200 keys on a loaded machine:

| Steps that the phone already has | 32 | 312 | 3,000 | 30,000 |
| --- | --- | --- | --- | --- |
| Substring search for everything, µs a key | 42 | 65 | 239 | 1,907 |
| No search above the highest step and covered indices | 45 | 49 | 119 | 893 |

A `join` takes 13 µs. So one core decides about 20,000 keys a second, and the cost is still linear in one phone's steps: the search for the visit, and copies of the tail.

With 2,000,000 former phones, at which `init --after` used to fail, `create_run` took 14 s and reading the policy back 7 s, in 1.0 GB. That was one run of those two calls, not of the command.

A seeded differential test ran 24 sequences of 250 random operations on the SQL ledger and on this one, half with eager paging and a third private. All outcomes, errors and rows were equal, apart from random IDs,
digests and sketches. It was not kept, since the SQL ledger is gone.

## Mistakes

- Evaluation reports began in the histories. Every shard lists all reports when their count changes, which then decoded every phone on the leader. They have their own table now.
  That list still follows the reports, and runs on the leader's loop.
- Traffic became increments, and `simulate` then counted 4% too few bytes: it stopped the aggregators together with the shards, whose last report went nowhere.
- The first leader restarted the cool-down's timeouts at every stall, so recurring 3 s stalls would have kept a run open for ever. Two ported tests describe that case. The timeouts are now suspended.

## Open

- A lost segment blocks its phones, and whatever is summed with their updates. The log has the rows to rebuild it, but nothing does.
- `verify` reads the whole log in one process. It was not timed at 1,000,000 phones.

## Commits under load

    python -m benchmarks.scale.delayed_store --milliseconds 60 -- \
        python -m benchmarks.scale.ledger_load --store URL --shape pythia-1b --shards 16 LOAD

| Load | `LOAD` |
| --- | --- |
| Saturated | `--seconds 8 --pass-seconds 0.01 --computing-tokens 2000000` |
| 20 steps a second | `--seconds 12 --steps-per-second 1.25 --rounds-per-second 2` |

Vectors are real, and **timers stand in for the passes**. Shards, two aggregators and the three members of `splittune store` shared one 32-core AMD EPYC
virtual machine. Each cell has the median and the range of three runs, all of which passed `verify`. There are five updates for each four steps of 1,024 tokens.

| Added to each store request | 0 ms | 60 ms |
| --- | --- | --- |
| Saturated: updates a second | 3,003 (2,251 to 3,168) | 2,578 (2,309 to 2,902) |
| Saturated: shard rounds a second | 1.0 (0.7 to 1.0) | 0.9 (0.8 to 0.9) |
| 20 steps a second: a receipt's median, ms | 82 (64 to 249) | 346 (one run) |
| 20 steps a second: a receipt's p99, ms | 219 (195 to 538) | 620 (one run) |

## Memory and cold start

    python -m benchmarks.scale.ledger_size --directory DIRECTORY

This is the ledger alone, without an aggregator's optimizer and torch, for 1,000,000 phones with enrolment tokens. It ran once, on one core of a fully loaded
AMD EPYC, with a directory in the page cache. The steps were recorded without vectors or rounds. Each start follows the longest replay that precedes a snapshot.

| Steps, in millions | 10 | 20 | 30 | 40 | 50 |
| --- | --- | --- | --- | --- | --- |
| The leader's peak while it saves them, GB | 1.16 | 1.40 | 1.39 | 1.49 | 1.60 |
| Peak of a cold start, GB | 0.81 | 0.79 | 0.78 | 0.79 | 0.81 |
| Cold start, s | 4.0 | 4.5 | 4.4 | 5.2 | 3.5 |
| The same with 60 ms added to each request, s | 6.3 | 7.8 | 5.4 | 7.0 | 5.4 |
| Segments in the store, GB | 0.5 | 1.1 | 1.8 | 2.3 | 2.9 |

The leader's peak rises until the cache of histories is full, and [was 1.59 GB at 70 million steps](commit-log-scrubbing.md#the-leaders-memory).
With those 60 ms, the claim takes another 0.6 s, and a group of 150 phones whose histories are all archived is decided in 0.6 s.

## Histories and large streams

**Histories.** The leader archives the whole history of the phones that have been idle for the longest, in *segments* of 128 KiB. A phone's first
commit afterwards reads its one segment, and the history then stays in a cache of 256 MiB. A `join` reads nothing if the phone holds its latest receipts.
An update costs the leader about 50 µs of processor time, or 120 µs if its phone has 3,000 steps. A segment is rewritten once three quarters of its phones have moved to newer ones.

**Large streams.** A stream with 65,536 weights or more saves its optimizer state after 16 rounds or 30 s, whichever is later. Its sums are bfloat16
unless differential privacy is on. Each group records the sketch of its rounding errors, so `verify` is as strict as with 32 bits.
From 262,144 weights, every fourth round stores the average, and readers add the later versions.
