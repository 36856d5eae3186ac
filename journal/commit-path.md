# The commit path

The problem: in 0.2.0 every shard wrote its own sum to the store and polled it for versions. A byte budget was divided among the
shards, so each added shard lengthened every commit. Current figures are in docs/reference/ledger.md, and [commit-pipeline.md](commit-pipeline.md) continues this entry.

## The roofline at the pythia-1b shape

The shard stream has 917,504 weights and the phone stream 131,072, so a sum of both is 2.1 MB in bfloat16.

| Resource | Cost | 0.2.0 |
| --- | --- | --- |
| Round trips | 3 for a group commit. 3 for a round, 2 for its poll, 2 for another aggregator's sums. | 12 to 15, and 37 |
| Log | 2.1 MB for each commit of an aggregator, 7.3 MB a round, 33 MB of state every 30 s | 2.1 MB for each commit of each shard |
| The primary's link | Three times the log, since two standbys copy it | Also 3.7 MB for each shard and version |
| An aggregator's link | 2.1 MB a submission, 1.8 MB for each shard and version | |
| Optimizer | About 2.2 GFLOP of covariance products and 28 eigendecompositions a round | The same |

Throughput is at most the limit on computing tokens over the time from a pass's start to its receipt. A million tokens a second need
620 ms at a limit of 620,000. A step waits for its shard's previous submission and then for its own, which is 2 to 4 transactions.
So a p99 of 250 ms needs transactions of about 60 ms. Two aggregators then write 70 MB/s, and three rounds a second 22 MB/s more. The
primary's link must carry about 280 MB/s.

The test machines do not. With plain TCP, 2 MB took 46 ms to a store member across the 5 ms link: 42 MB/s on one connection and 86 MB/s
on eight. Without the delay it was 142 and 261 MB/s. The log reached 31 to 39 MB/s in every saturated run with several aggregators.

## Decisions

| Question | Choice | Alternatives |
| --- | --- | --- |
| A sum with one duplicate key | All or nothing. The other updates are returned and summed again, and a submission that conflicts with itself is halved. | A vector for each update would cost 1.8 GB/s at a million tokens a second. |
| Authentication | A certificate and token for each process, published in the store. The token is signed with the run's key. | The run's certificate names only shards' hosts. A key derived from `server.json` alone would survive a change of the store's password. |
| No aggregator reachable | The shard runs the same transaction itself. A 0.2.0 deployment behind a firewall keeps training. | Refusing steps |
| Round trips | Deferred statements in psycopg's pipeline mode | A stored procedure would repeat the rules that SQLite also needs. |
| Versions in 16 bits | Only for shards that multiply in bfloat16 anyway | The digest covers 32 bits, so the aggregator checks it, and shards rely on TLS. |
| Computing a round while its parent commits | Not built. By calculation it cuts a version's delay by at most 15%, for about 60% more bytes of versions. | |
| Vectors in an object store | Not built. It would have used the same tunnels. | |

## Following the bottleneck

All runs have the 1B shape and passes of 10 ms, and each is a single run of 6 to 20 s.

The first version reached 93,000 tokens/s on virtual machines, with 16 shards and a limit of 620,000. A round took 2.6 s, and a
third of the submissions were hedged. The standby's takeover delay of 1 s was then shorter than a round, and a takeover reads 37 MB; this
cause is inferred, not traced. The delay now follows the rounds' duration, and hedging starts at 1 s before it adapts. With all changes
below, and the shards on eight machines instead of two, the same load reached 764,000.

These ran on one busy machine, with 6 shards, one aggregator and a limit of 100,000. Repeats differ by about 15%.

| Change, cumulative | Tokens/s | Receipt p50, ms | Round, ms |
| --- | --- | --- | --- |
| First version | 296,000 | 253 | 487 |
| Rows as one JSON array, and sketches as dot products | 259,000 | 256 | 489 |
| The optimizer on four threads of the aggregator (dropped) | 211,000 | 437 | 409 |
| The optimizer on four threads of a child process | 347,000 to 352,000 | 255 to 260 | 313 to 319 |
| The aggregator pinned to one core (dropped) | 212,000 | 419 | 510 |
| Waiting for busy shards before the next transaction | 306,000 to 346,000 | 255 to 279 | 321 to 359 |

Against 0.2.0, with the same closed loop added to its benchmark: one 32-core machine ran everything, the three store members and two
aggregators included. The versions alternated, for 10 s each.

| Shards, pass, limit | Runs | 0.2.0, tokens/s | Receipt p99, ms | Now, tokens/s | Receipt p99, ms |
| --- | --- | --- | --- | --- | --- |
| 16, 10 ms, 620,000 | 3 | 703,000 to 929,000 | 705 to 1,015 | 1,214,000 to 1,233,000 | 629 to 660 |
| 16, 10 ms, 155,000 | 3 | 215,000 to 221,000 | 705 to 759 | 387,000 to 425,000 | 426 to 493 |
| 256, 2 s, 620,000 | 1 | 18,000 | 11,154 | 136,000 | 1,175 |

The passes of the last row allow 131,000. A short window can count more, from receipts that were late when it began.

Wrong guesses:

- Statements for each row looked like the cost of a transaction. Removing them gained nothing measurable at 20 updates a commit. Over half of a
  transaction's 65 ms is PostgreSQL writing and replicating the 2 MB.
- Threads should have sped up the optimizer, since numpy releases the GIL. They slowed receipts instead, probably because TLS takes the
  GIL again for every 16 kB.
- Waiting for busy shards should have halved the latency. It did not change it, but it writes a third fewer sums, so it stays.
- Falling back to the store at once looked harmless. With 256 shards on one 32-core machine, late answers caused 1,149 direct commits, which
  made all answers later: 22,000 tokens/s of a possible 131,000. A shard now waits 3 s first.

## Removing serial stages

A shard has one submission in flight, so a receipt follows its pass by 1.5 cycles on average, and by two of the slowest cycles at p99.
A p99 of 250 ms needs cycles of about 100 ms. These are mean times at the 1B shape, with 16 shards, 2 aggregators and a limit of 620,000.

| Stage, ms | One machine, 320b59f | One machine, 918e44a | Virtual machines, 030c8e1 | The same with digests only |
| --- | --- | --- | --- | --- |
| The shard sums and encodes | 45 | 10 | 9 | 7 |
| Upload and reply: eight sums through one event loop | 29 | 36 | 40 | 41 |
| Waiting for the previous transaction and for other shards | 51 | 29 | 34 | 43 |
| Adding the sums, and the transaction | 71 | 73 | 200 | 58 |
| Cycle | 196 | 148 | 283 | 149 |

The roofline on those virtual machines is about 150 ms: 17 MB into an aggregator at 260 MB/s, 2.1 MB to the primary at 42 MB/s, its replication, and
two round trips. So even a perfect implementation has a p99 of 300 ms there.

Rounds are a second bound. Shards stop at twice the limit in unclaimed tokens, and a group stays unclaimed for up to two rounds. So throughput
is at most the limit over a round's duration, and a million tokens a second need rounds under 620 ms.

| 13 virtual machines, 5 ms to the store, 12 s | Runs | Tokens/s | Receipt p50, ms | p99 of the slowest machine, ms | Round, ms |
| --- | --- | --- | --- | --- | --- |
| 320b59f | 3 | 909,000 to 994,000 | 455 to 494 | 1,371 to 1,518 | 536 to 553 |
| Two round trips, sums prepared during the previous commit, covariances written in parts (c23972f) | 1 | 932,000 | 432 | 1,099 | 669 |
| Also sums fetched during the previous round, shared memory for the optimizer, and the average in every fourth round (030c8e1) | 3 | 1,021,000 to 1,068,000 | 437 to 473 | 803 to 1,005 | 393 to 473 |
| Digests only | 1 | 1,465,000 | 252 | 501 | 182 |

The first and third rows alternated. The first row's commit path had reached 764,000 on other machines, whose aggregators had fewer cores,
so **most of the gain since then is hardware**. The changes within a row were not separated, apart from the first row of the table of stages.
Shared memory gained nothing measurable there: a proposal took about 100 ms with and without it, averaged over both streams. No run was long enough
to time a second write of the covariances.

### The object store's bound

"Digests only" replaced each large vector in PostgreSQL by 33 bytes, as if an object store took no time. It gains 40% of throughput and halves the latency,
and still misses 250 ms by a factor of two. A real one must receive the same 2.1 MB over the same link before the commit, which restores at least 50 ms of each cycle.
It was not built: it is a second replicated service, and would meet no further target.

### 8-bit sums lose

They would halve the bytes. But the optimizer whitens and orthogonalizes, which amplifies white noise in a gradient's weak directions more than tenfold.
Ten real gradients of pythia-1b, of 512 forum tokens each, went through the optimizer with each rounding.

| Rounding | Relative error of the last sum | Of the last step |
| --- | --- | --- |
| bfloat16 | 0.17% | 1.2% |
| 8 bits, nearest, one scale for 32 values | 0.7% | 8.5% |
| The same for 128 values | 1.1% | 15% |
| The same, unbiased | 1.6% | 21% |

The effect on perplexity was not measured, so the sums stay in bfloat16.

### Other options

| Option | Outcome |
| --- | --- |
| Storing the average every 3 s | Reverted: after a takeover it would not be the latest, which the guarantees promise. Readers now replay up to three versions. |
| A round in the transaction of its last sums | Not built. Their receipts would wait for the optimizer and for 3.7 MB more. |
| Pushing versions | Not built. The long poll already sends a version when it is confirmed. |
| `wal_init_zero = off`, a GIL switch interval of 0.5 ms, one write for a submission, and a third of the polls, together | A p50 of 329 to 374 ms against 387 to 528 ms, but the host withheld more time from the slower runs. Not kept. |

256 shards on one 32-core machine reached all that their passes allow in two runs of three, before and after these changes, with a p99 of 0.5 to 0.7 s. While the host withheld
processor time, they fell to 34,000 tokens/s with 1,101 direct commits, and the older commit did not finish. So the fallback to the store can still feed an overload.
