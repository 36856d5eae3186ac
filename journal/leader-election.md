# Aggregators elect the ledger's leader

The ledger is a state machine on the commit log, so one process must hold it. This entry records who that is, how it is replaced, and how the
others find it. [docs/reference/aggregators.md](../docs/reference/aggregators.md) has the result.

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

What remains: two aggregators that reach the store but not each other depose each other every 2 to 3 s while the run is idle. Under load, the log grows and they do not.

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
