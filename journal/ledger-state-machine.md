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

[docs/reference/ledger.md](../docs/reference/ledger.md#memory-and-cold-start) has the table and its method: 1.61 GB and 4.5 s at 50 million steps. The leader's peak rose by 0.4 GB in the second night,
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
