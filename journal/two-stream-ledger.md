# Two streams in the ledger

The problem: with one stream of rounds a run had about 200 optimizer steps. Two streams need about 1,000 shard rounds in a
run of 2.4 million tokens, several a second, and the time from a pass's end to the next version is staleness. At the
pythia-1b shape, the store had taken 57 to 73 MB/s of sums. Current figures are in docs/reference/ledger.md.

## What makes an update unique

In 0.1.0, each step named the attempt of the step before it. That detected a lost write, but made a step wait for its
predecessor's link. It also let one batch be acknowledged 30 times in a run of 3 epochs.

| Option | Verdict |
| --- | --- |
| Unique keys alone, with `ON CONFLICT DO NOTHING` | Not built. A phone update claims several steps, so two shards could each win a part of them, and one would have to undo its rows. |
| Lock the phones' rows in key order, read what the updates refer to, and decide in a pure function | Chosen. The commit read those rows anyway, and a phone uses one shard at a time. The participation limit of differential privacy later needed only one more rule. |

A step now carries any receipt that its phone already holds, which still exposes a rollback and never waits. Both kinds of
update share one transaction. Separate committers would wait for each other on the phones' rows.

A wrong first design: the number of phones and the sum of their plans were two columns of the run's row. A row stays locked
during its writer's replication wait, so all joins of the fleet would have passed one at a time. They are now 64 partial sums.

## Bytes per round at the pythia-1b shape

A shard round rewrote 3.7 MB each of weights, average and momentum, and 11 MB of covariances. Each shard's commit wrote up to 4.2 MB.
`benchmarks.scale.ledger_load --store replicated --shape pythia-1b`, 16 shards, 80 steps a second, one 8-core virtual machine.
The controls ran once for 40 s, between three runs of the last row for 60 s.

| Sums | Optimizer state | Rounds a second | Acknowledgement, p50 / p99 ms | Next version, p50 ms | Log, MB/s |
| --- | --- | --- | --- | --- | --- |
| 32 bits | every round | 1.06 | 896 / 1,657 | 2,009 | 97 |
| 32 bits | every 16th | 1.03 | 892 / 1,633 | 1,772 | 77 |
| 16 bits | every round | 1.10 | 483 / 988 | 1,536 | 94 |
| 16 bits | every 16th | 1.11 to 1.14 | 435 to 456 / 842 to 956 | 1,188 to 1,271 | 73 to 74 |

The guess was that the first row could not reach one round a second. It does, because commits are paced to a byte budget and
a round takes whichever groups have arrived. Narrower sums therefore halve the latency and save no bandwidth. The rarer
state saves 20 MB/s. A budget of 40 MB/s instead of 50 gave a log of 61 MB/s and a p99 of 1,066 ms.

- bfloat16, not float16 with a scale: the optimizer normalizes each matrix, and their gradients differ by orders of magnitude.
- A larger tolerance in `verify` would have hidden a lost update in a large round. Each group stores the sketch of its rounding error instead.
- Momentum and covariances are not acknowledged data, and rebuild themselves. The weights, the average and the schedule are written in every round.
- Summing among neighbouring shards was not built. It puts a second machine between a pass and its receipt.

## Latency of a small round

The calls for one distilgpt2 step on SQLite, in one process on a busy machine, as medians in ms: group commit 4.7, reading the
backlog and the sum 2.0, optimizer 8.3, round transaction 16.3, finding and fetching the version 1.9. The round transaction
mostly wrote optimizer state, so the threshold for a large stream went from 2¹⁸ to 2¹⁶ weights.

Shards had learnt of versions from the lease renewal, a synchronous write every 50 ms or more. They now also poll with a read.
A poll takes 1 ms of processor time, so the first rule, 5 ms after every round, was replaced by a 25th of the last round's duration. With both
changes the median from a pass's end to the next version went from 46 to 38 ms; they were not measured apart. `LISTEN` was not
used: SQLite lacks it, and transaction poolers break it.

## Leases without clocks

A lease had held its expiry time on the primary's clock. When a primary that was an hour fast failed together with a shard,
that shard's lease lasted for an hour.

| Option | Verdict |
| --- | --- |
| Ignore expiry times that are too far ahead | Not built. The lease becomes current again an hour later, and a slow clock still expires live leases. |
| Each observer times an unchanged renewal ID on its own monotonic clock | Chosen. An outage of the store does not count, which also removed the shards' 3 s delay after one. |

## Migration from one stream

Phones hold signed digests that cover all weights, and the old updates' gradients are gone, so neither can be split. Starting the phone
stream at version 0 would have needed a translation of every old stamp. Copying each update and round into both streams
needs two special cases: an old digest is checked against both halves of the weights, and in an unclaimed group the other
stream's part is accounted for as a rounding error. A synthetic store with 40,000 phones and 720,000 updates migrated in 8 s
on SQLite, and `verify` read it in 29 s and 77 MB, without histories.

The old store did not record where the phone's adapters end. Loading the model for that would make `status` depend on the
checkpoint of every run in the store. The size follows from the length of the canonical form.
