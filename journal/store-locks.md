# Locks of a failed process

The problem: four recoveries were slower than their timeouts explain.

| Symptom | Where |
| --- | --- |
| A phone needed 12.8 s to leave a shard without the store, against a limit of 10 s | One run of the fault suite on a busy machine |
| A lost aggregator stopped the commits of all shards for 4 s | The 40,000-phone run ([scale.md](scale.md)) |
| Commits took 2 to 5 s each, for 7 s after a new primary was elected | The same |
| One step took 33 s after the loss of its shard | The same |

The large run was not repeated. Its causes come from the primary's log, four shards' metrics and the histories of 7,500 phones.
The timings with a forced fault are single runs on a busy machine.

## The idle timeout never fired

The log had lock timeouts after 3.75 s, followed by our own `pg_terminate_backend`, and no `idle_in_transaction_session_timeout`,
which is 2.5 s. When psycopg leaves pipeline mode, it sends Sync and then Flush. PostgreSQL 15 stops the timeout at any message, and
starts it only after a Sync. In a trial with a 200 ms timeout, a session survived 600 ms after leaving the pipeline, three times of three,
and was ended after `sync()`. A transaction now stays in one pipeline until its COMMIT.

## A lease row blocked every healthy shard

A renewal locked its row in the first of three round trips. A shard that was paused or cut off before the third kept the lock. After 5 s,
every other shard tried to mark that lease as expired, on the thread that renews its own, and waited 3.75 s. Its view then expired too.
Load widens the window, which is why only a busy machine showed it. The failed run left no histories, so this cause is inferred:
it adds 3.9 s to a reroute that takes 6 to 9 s on a busy machine.

| With a shard stopped inside its renewal | Before | After |
| --- | --- | --- |
| Its lease leaves another shard's view after | 9.0 s | 5.1 s |
| Longest renewal of that other shard | 3.8 s, and it fails | Under 0.5 s |

Expiry now skips a locked row. A renewal is also one round trip, which narrows the window but cannot close it, because psycopg writes
each statement separately.

With the fix, the test's phones needed 5.2 to 6.5 s on a busy machine. It still failed once, at 11.4 s, on ten cores shared with other work,
where an ordinary step took 2.5 to 4.4 s. The first 4 s are the expiry of the shard's view. Expiring it sooner while commits succeed was not built,
because a slow renewal would then cost phones their references.

## Phones' rows blocked every aggregator

The shards of a lost aggregator repeat their submissions at all the others, and each of those then waited for a row that the lost one had locked.

| Option | Verdict |
| --- | --- |
| Only the repaired idle timeout | Leaves 2.5 s, and 3.75 s if the aggregator fails while it uploads a sum |
| A shorter timeout | Ends the transactions of aggregators that are only slow |
| `SKIP LOCKED` | The lost aggregator's own shards still wait |
| Optimistic commit (chosen) | Reads without locks, uploads the sums, and then locks, validates and commits in one round trip |

A commit behind an aggregator that stopped after its reads took 3,880 ms, and now takes 40 ms. An aggregator that stops between its
validation and its COMMIT still costs 3.75 s. One that stops inside a round delays the takeover by 2.5 to 3.75 s.

## Duplicates made the commits after a failover slow

During the outage every submission was hedged, so afterwards about half of the updates were duplicates. The receipt of each duplicate phone
update took two round trips, while the transaction held its locks. Slow commits caused more hedges: one sampled shard hedged three more times
while only two of its groups were committed. Those receipts now take one round trip together.

Each of the 3,600 joins also held its phone's row for five round trips, on a shard that was busy with TLS handshakes. A join with an
unchanged plan is now one round trip without a lock. The records do not separate these two causes.

On loopback, 150 duplicates took 500 to 750 ms, and now take 170 to 320 ms. A network adds 300 round trips to the first figure and one to the second.
The failover trial below has no joins and no network delay, and **shows no clear gain**.

Wrong guess: a long list of keys might have made the planner scan the table. The lookups already force one index probe for each key.

## Pacing separated the steps that a failure interrupted

The 33 s step was the second of two in flight. The new shard served the first at once, ended the phone's burst, and refused the second
as `ahead_of_run` for 26 s. Two of the four slowest sampled steps after the failover lost 5 to 8 s in the same way. A phone now
reports its interrupted steps, and its burst lasts until they are admitted, for at most 8 steps. A false report gains only a longer burst, followed by a longer sleep.

The slowest sampled step after the failover, 29 s, was an error of the analysis. The phone's `update` was refused before a sleep, and the sleep
counted as latency. The published 41 s and 50 s may be such cases; those phones' histories were not kept.

## Under load

`ledger_load` ran 64 shards at 12 steps a second each, with the pythia-14m shape, a phone update for every two steps, and 4 aggregators, on one 32-core machine.
320b59f and 8402bda alternated. The host withheld processor time in the first pair. The loop is open, so an outage leaves six times the large run's backlog of updates.

| Slowest receipt | Before | After |
| --- | --- | --- |
| An aggregator paused for 6 s at an arbitrary time | 4.6, 0.6 and 4.6 s | 0.8, 0.7 and 0.7 s |
| The primary paused | 11.3, 11.3 and 10.5 s | 11.4, 9.1 and 10.1 s |

The same trials on virtual machines gave no result, because the benchmark's driver exited at the first store error. It now retries.

## What remains

Electing a primary takes 5.6 s, and the first receipts followed at 7 s. The 3,600 waiting steps need 4.4 s more, and the last of them 1.5 s.
So the p99 should be about 13 s, which is a calculation and not a measurement.
