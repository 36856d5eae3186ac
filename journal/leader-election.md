# Aggregators elect the ledger's leader

The ledger is a state machine on the commit log, so one process must hold it. This entry records who that is, how it is replaced, and how the
others find it. [rules-as-built.md](rules-as-built.md#the-aggregators) has the result.

## Who leads, and what passes through it

| Option | Verdict |
| --- | --- |
| A separate ledger server | A fourth kind of process to deploy, and today's commands would stop working. Not built. |
| The leader takes every submission | Simplest. But 500 shards that each submit 1.8 MB twice a second send 1.8 GB/s (arithmetic), and one Python process decrypts about a fifth of that. |
| **Any aggregator combines sums and stores them; only keys go to the leader** | Chosen. It keeps 0.4.0's combiner and hedging. |
| Followers also forward the shards' other calls | Rejected on paper. With hedging, a paused follower could forward a `pause` after the operator's `resume` had succeeded through another. A paused *leader* cannot, because the log fences it. |

The leader also computes all rounds. That deleted the standby and takeover logic of rounds, which was a second election with its own timeouts.

**A wrong guess.** I took that second election for redundant. Porting `test_aggregator_killed_or_paused_at_every_stage` showed what it covered: it
holds only the thread that commits rounds, and the rest of the process stays healthy. Such a leader would have kept the log forever. It now resigns
after 10 s without progress if a follower exists. The timeout grows to four times its longest stall, so that two slow machines do not alternate forever.

## No heartbeats in the log

The study's prototype (by a model) wrote a heartbeat every 0.25 s. A leader whose port was blocked then kept the log, so it needed a second rule, about
followers that had refused clients. Entries are also never deleted, and cost money in a bucket.

Here an idle leader writes almost nothing. A follower has two signs of life: the leader answers its renewal, or the log grows. The first covers an idle
leader. The second covers a busy one that only this follower cannot reach. With neither for 2 s, it claims. Time counts only between successful reads of the store,
and at most 0.5 s for each, so a follower that was paused or starved itself has no evidence against anybody.

Claims that keep fencing each other double the timeout. At first an aggregator counted its own failed claims too, so after an outage of the store it could wait 16 s for itself.
Its own claim, or that of a process that has exited, now gets the short timeout.

What remains: two aggregators that reach the store but not each other depose each other every 2 to 3 s while the run is idle. Under load, the log grows and they do not.

Successive leaders that fall silent within 10 s of their election also double the timeout, [against overload](connection-storm.md), so replacing them takes up to 18 s. That stays.
To a follower, a paused leader and an overloaded one look the same: both answer for a while, fall silent, and return later. A shorter stable term would only move the threshold, and
checking it needs the storm's 84 shards. Heartbeats from a separate process would tell them apart, but would keep a leader whose event loop hangs. Neither was built.
Limiting the doubling to fleets of over 12 shards would pass the test, but would take it from small fleets on overloaded machines, and no measurement shows that they can spare it.

## A leader that no shard reaches

The [promise check](promise-check-many-runs.md#findings) cut the leader off from the shards alone. It still answered its follower, so nobody claimed. Commits continued through the follower
until the shards' views were 4 s old, and then all phones were refused.

| Option | Verdict |
| --- | --- |
| Followers relay every request | Rejected on paper. Shards would need a rule for returning to the leader, a slow leader would move all of them between routes and connections, and a paused follower could forward old commands. |
| A follower claims when a shard probes it | Rejected on paper. Two shards that each reach one aggregator would depose leaders forever. |
| A follower claims when all leases go unrenewed | Rejected on paper. Stopping or pausing the only shard would cost an election. |
| **Both: a shard still probes the follower 2 s after the leader's last contact with any shard** | Chosen. It adds one rule, and no request. |

The leader reports its shards' silence in the follower's renewal. A claim needs a refused probe that is later than the present leader's election by the timeout, which doubles with short terms like
the other. So one shard that reaches the leader keeps it, and a deployment without shards has no election. Three details prevent needless claims:

- A request in progress counts as contact, since a stalled store makes every shard probe too.
- Only requests with a shard's header count. Followers also probe, and an operator's `status` would hide the partition.
- The silence is on the fleet's clock, which skips the leader's own pauses.

Two shards, two aggregators, three store members and nine phones on 4G and 3G shared three cores, at a machine load of about 45. Each partition lasted 12 s, and `verify` found no violation.

| Partition | Runs | Election after | Longest gap between receipts | Phones' `store_unavailable` refusals |
| --- | --- | --- | --- | --- |
| Both shards, before (efd4d3c8) | 3 | None | 7.7 to 8.0 s, until it healed | 113 or 114 |
| Both shards | 5 | 2.4 to 3.1 s, once | 0.6 to 1.0 s | 0 |
| One shard | 2 | None | 0.3 and 0.5 s | 0 and 5 |

In four runs of `benchmarks.promises.recovery --faults leader-without-shards leader-paused`, the last 4G phone had a receipt of a step that was granted after the election 4.4 to 6.0 s after the
partition began, and the last 3G phone 5.1 to 6.4 s after it. A paused leader took 3.4 to 4.5 s and 4.3 to 5.1 s, but that count starts 0.5 s after the fault, not after the election.

The fault test partitions two leaders, so it needs three elections. Seven copies at once on three cores passed 20 of 20 runs, but had up to 12. Five further runs logged each claim's cause, beside
ten other tests, and four were ended early: 11 claims were for isolation, where at most 10 partitions had begun, and 4 for silence. So the rule can add elections on overloaded cores, unless a claim
for silence had returned the log to the partitioned aggregator. The storm's 84 shards were not run with it.

What remains: shards learn of followers only from the leader, so a follower or a shard that starts during the partition takes no part in this.

## A copy of the store names the original's leader

A trial restore has the run's secrets, and its log has the address of a live leader. 0.4.0 tracked which leases it had seen renewed. Now the client
asks the leader to write 16 random bytes as a blob, and reads them from its own store. The log's garbage collection deletes them. Comparing store
URLs was rejected, because proxies give one store several.

## The watermark is one log position

0.4.0 compared three counts and two version digests, on shards only. A restored store that had grown past the counts, without losing a version, passed.
A position is an index and an epoch, and the log knows where each epoch ends. So the test is exact, also after a fork has outgrown the original.

- Every request carries the sender's position. One check in the leader serves shards, followers and its own file, and it writes the halt to the log.
  Giving the watermark to the log's reader instead would only stop *this* aggregator, and one without a watermark would then lead.
- Taking the higher of two positions is wrong across epochs: index 150 of a fork would erase index 100 of the lost history. So a follower serves only clients of its
  own epoch, and adopts their position before it forwards their keys.
- A halted leader returns no position. Otherwise an old disk, mounted by mistake, would move the watermarks into its fork, and they would halt the intact store on its return.

## What it costs

Shards cannot commit without an aggregator any more, so one must run whenever shards do, also after the run is sealed. In exchange, a shard holds no store
connection, and its commit is one hop to a thread for the sum, where it was two round trips between the loop and a thread.

## Measurements

With sums of the 1B shape, three replicas and two aggregators on 6 loaded cores, the longest gap between receipts was 1.49, 1.93 and 1.34 s after the leader was killed, and 3.39,
3.59 and 2.75 s after it was paused. The goal was 5 s. Phones on 4G had their next receipt 3.2 to 4.1 s after either fault, where a paused primary of 0.3.0 took 6.9 to 8.3 s.

One figure got worse. A shard that is cut off from the aggregators now keeps its 4G phones for 6.7 to 7.0 s, because its commits wait for their 5 s timeout. The nearest fault of
0.3.0, a shard without the store, took 2.0 to 2.8 s. It is not the same fault, since that shard still reached the aggregators.

### 64 shards did not recover

The runs above have 8 shards. With 64 (`--shards 64 --shape pythia-14m --steps-per-second 1 --seconds 20 --fault pause`), on the same 6 cores at a machine load above 100, no run ended.

| Variant | Runs | Result |
| --- | --- | --- |
| Each shard probes about 13 times a second, and reads the store 2 or 3 times | 2 | None ended within 120 s. In the logged one, the election took about 13 s, and shards still timed out a minute later. |
| A follower holds a probe for 1 s, and the fleet reads the store about 10 times a second | 3 | None ended. Shards still timed out a minute after the election. |
| Also: an aggregator accepts 1,024 connections at a time instead of 16, and a client does not abandon a connection after 2 s | 3 | Longest gaps of 4.5 and 4.2 s. In the third, timeouts ended 8 s after the election, but two replicas later stalled, and the run was cut off at 90 s. |

My first guess, the probes, was at most a part. The cause was the listener that aggregators share with shards. It limits its own rate, so its backlog took over 2 s, every
connection that it accepted had been abandoned, and each abandoned one came back. The first change was not measured without the second.

## What the ported tests found

| Test | Finding | Change |
| --- | --- | --- |
| The store is replaced by a backup under a running leader | The leader appended an entry before its listing showed the loss. The log then had a gap, and no aggregator could load it to record a halt. | The run stops, and every error names the missing entry. The test accepts that end beside the halt. |
| The same with two aggregators, in CI | The follower had the lost entries in memory, took over, and trained on a log that nobody else could load. | Aggregators read back a recent entry every second, and before each claim. |
| A trial restore | The copy's leader inherited the original's leases, and `join` sent phones to those shards. | A shard routes to an inherited lease only if it knew that shard before. |
| Bytes counted at the shards | 4% of the downlink was missing. The ledger ignores phones that it does not know, and a first `join` can be refused. | Those bytes count with the connection's next request. |
| Recurring stalls in a cool-down | I had reset the idle timeouts in an outage, so a run with a stall every few seconds never ended. | They stand still instead. |

[Later fixes](bugs/failover-gaps.md) use heartbeats on the connections, which do tell a paused leader from an overloaded one, and cover a follower that starts during a partition.
