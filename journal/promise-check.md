# The promise check

The check was written by a model that did not write the system. Local figures are from a 32-core AMD EPYC (Zen 5),
128 GiB, with a load average of 20 to 80 from other work. The virtual machines have 1 to 4 cores, and differ in speed by up
to a factor of 2.

## What is promised, and what was found

| Promise | Evidence | Result |
| --- | --- | --- |
| Acknowledged updates survive, and training resumes from the last version | Receipts against the ledger; weights recomputed from the acknowledged gradients; power loss on every role | **Failed** once, finding 7 |
| No residual is decoded against another reference | Both ends of every frame compared numerically, with damaged, old and forked references | Held |
| Versions only increase; each update is in one round | Histories, counts and sketches; two attempts on two shards in each order | Held |
| Activations stay within the bound | Every step's error, the audits, and every decoded sample in the fault suite | Held; the largest was 0.199 of 0.2 |
| Overload is refused with a hint | Every refusal in the histories | Held; but see findings 4 and 5 |
| An old or empty store halts the run | Restored copies, with and without lost versions | Held, once a phone or shard contradicts the store |
| A paused process blocks no other | Pauses at named points and at random | **Failed**, finding 1 |
| Full storage does not stop training | Reading the code, then a test | **Failed** on the phone, finding 2 |
| 10 s after losing a shard, 30 s after losing the primary | Below | Met with spare capacity, except for 3G phones after a paused primary. **Missed** under overload. |
| Within 1% of the fault-free perplexity | Two pairs of runs | +0.2%; the first pair **missed**, finding 6 |
| A stale update is refused (design) | Reading the code | Not built. The limit on tokens in flight and a damped learning rate replace it. |

## Findings

1. **A paused server kept its locks.** One of six paused shards in `benchmarks/recovery.py` cost a 4G phone 22 s instead
   of 7 s, and the stall ended only when the shard's connection was reset. The shard had stopped in the middle of sending a
   statement. PostgreSQL 15 then applies neither `idle_in_transaction_session_timeout` nor `statement_timeout`. The
   phone's retry waited for the same key on the other shard, and so did every commit queued behind it. Pauses at named
   points cannot find this, since they fall between statements, and the random tests resume a process before they wait for
   progress. Fixed: after a lock timeout, a client terminates old sessions that wait for their client. Without the fix, the
   regression test was still blocked after 180 s. `transaction_timeout` would do the same, but needs PostgreSQL 17.
2. **Full storage ended a phone** with an `OSError` from its history. Fixed: the event is dropped. `verify` then reports
   the updates as never sent, which is better than a check that passes on missing records.
3. **3G phones missed the 10 s target** after a paused shard: 10.3, 10.5 and 10.7 s, of which about 6 s were detection and
   2 s rerouting. Probing after 2 s of silence instead of 3 s gives 9.0 to 9.7 s. Shortening the probe's timeout as well
   gave more false alarms ([transport.md](transport.md)).
4. **Phones ignored hints during a failover.** Each asked every known shard in turn over a new TLS connection: 2,388
   refused requests from about 200 phones in one outage with four shards. Fixed: from the third refusal on, the phone waits
   for each hint. The saving was not measured.
5. **Admission is not fair.** With no fault, one of 240 phones was refused 11 times and got its first slot after 517 s of a
   580 s run. A phone that returns from a hint can be sent to the back again, and no phone leaves a slow shard. A later run
   with pacing and more shard cores had a longest step latency of 200 s. Every phone finished in both. Admitted waits have
   since been lengthened, which this check did not measure.
6. **The first pair of runs differed by 5.9%**: perplexity 42.80 with faults and 40.43 without, with the same 1,491 updates
   and no violation. That version allowed eight rounds in flight, with no damping and no pacing. With the current limit,
   damping and pacing, the pair gave 36.95 and 36.88. The fault-free result improved by 9% too, so staleness and the order
   of phones are the likely cause, but the three changes were not separated, and no pair was repeated.
7. **The replicated store lost acknowledged updates**, in one of three executions of the test that pauses the primary. Six
   seconds after the old primary resumed, the store confirmed writes again but lacked versions 21 and 22. The shards
   noticed, and halted the run. The members' logs were gone, so the cause is inferred from Patroni's source: the old
   primary took the leader key while it was free, and the others cloned it. The key was probably freed by the resumed etcd
   leader revoking leases, which three attempts did not reproduce. Deleting the key at that moment lost
   commits in two runs of two, and in none after the fix ([store-failover.md](store-failover.md)).
8. **No failover just after a standby joins.** Five times, the primary of a store that had just reported ready was lost, and no
   standby was promoted in 90 s. Standbys confirm commits before Patroni records them as voters; that took 3.6 s in one
   start. The local store now reports ready only after that. The interval itself remains: a primary lost in it must
   return, or an operator must promote a standby.

## Runs on virtual machines

All used the separate commands, TLS and the replicated store. `verify` ran on each fleet machine and found no violation.
Findings 1, 3, 4 and 7 were fixed after them, and checked on one machine only.

| Run | Faults | Longest gaps between acknowledgements |
| --- | --- | --- |
| 13 machines, distilgpt2, 240 phones | Power loss on a shard, the aggregators, the primary and all servers; the primary, a shard and an aggregator partitioned from the rest; a shard and a standby destroyed | 24.6 s (primary), 26.1 s (all, off for 11 s), 27.5 s (partition) |
| 12 machines, the same with pacing | See [guarantees.md](../docs/operating/guarantees.md) | 27.2, 20.0 and 27.5 s |
| 13 machines, pythia-14m, 200 3G phones | A shard partitioned, powered off and paused; the primary partitioned | 23.7 s |
| 12 machines, a tiny model, 206 phones | The same | 24.6 s |

The destroyed standby of the first run was replaced by an empty machine, which had copied the primary 5 s after its start
and served as the standby of the next failover. The second run was initialized on one machine and its first version copied
to the store.

Wrong guess, twice: that a smaller model would let 200 simultaneous phones run near capacity, so that recovery could be
timed at that scale without a queue. pythia-14m managed 17 steps a second, and the tiny model 33, against a demand of
about 80 or more. Phones of a partitioned shard were acknowledged again after 9 s at the earliest, 17 to 20 s at the median and 45 to
68 s at the latest, nearly all of it in retry hints. So recovery without a queue is measured with nine phones on one machine.

## Can the checks fail?

`verify` has a planted violation for each check. The fault suite was run against six deliberately broken copies:

| Change | Caught by |
| --- | --- |
| Commits do not wait for a standby | The primary without standbys |
| A shard acknowledges its own attempt, whichever won | Two attempts on two shards |
| A restarted aggregator loses Adam's first moment | Aggregators killed at every stage |
| `join` does not check the phone's receipt | The old store |
| References are matched by version alone | The forked reference |
| Reads are not confirmed by a replicated write | **Not by the fault suite.** `store/test_postgresql.py` catches it. |

Comparing a decoded activation with the error bound is too weak a test of its reference, because an old reference of the
same batch can be within 0.2. So each encoder also decodes its own frame, and the two results must agree to 10⁻⁵.

## `verify`

The ledger yields updates in phone order, so one history is open at a time. The only state that grows with the run is the
sorted array of group IDs and one sum for each round. Checking a live run needs an order of reads: rounds, then a phone's
updates, then its history, and a second look at the store for whatever seems to be missing. The alternative, to require a
paused run, was rejected because a fleet is most worth checking while it trains.
