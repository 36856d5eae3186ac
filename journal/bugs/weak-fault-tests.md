# Fault tests that could pass without testing their subject (T2, T3, T6)

Found by an independent review (a model).

## A large stream's final weights

The fault suite skipped the weights of a stream with 16-bit sums, and no fault test used forked passes. The weights are now
recomputed from the applied sums, each of which is compared with the acknowledged gradients at every 101st value.

The first attempt failed, because a new aggregator continues with older momentum and covariances, as documented. The check now
accepts those of an earlier committed round, and recomputes them itself. It does not limit their age.

`test_random_faults_with_forked_passes_and_large_streams` fails if a round scales a large stream's weights by 0.999.

## The backlog's limit

`test_shards_refuse_with_a_hint_while_no_aggregator_runs` started phones until one was refused, so it passed with a limit 20 times
too large. It now fills the backlog with three phones, waits until every shard's view has been renewed or has expired, and
requires that a fourth phone gets no grant. It fails with a limit 3 times too large.

## Rerouting from a shard without the store

The test passed if no phone used the partitioned shard. It now requires a request that failed there.

Its limit of 10 s was missed once on a loaded machine ([store-locks.md](../store-locks.md)). With 12 busy loops on the test's three
cores, it took 11.3 and 14.1 s. The histories of those eight phones show where the time goes:

| Phase | Seconds |
| --- | --- |
| Until the shard's view expires. The phones still get its receipts, through an aggregator. | 3.9 to 4.7 |
| A new connection and `join` | 0.4 to 0.8 |
| The first grant | 0.3 to 0.8 |
| From that grant to a receipt | 1.8 to 9.2 |

No phone sleeps on the refusal's hint, or waits for the lost shard's lease to get its first grant. The last phase is computation: each phone
sends several steps of keyframes to one worker. Five of the eight first repeated a saved step, whose reply the refusal had cut off.

**Tried:** a view that expires after 2 s gave 9.2 and 9.8 s under the same load. It was not kept. It only removes 2 s in which phones get receipts,
so their wait stays as long, and every renewal that takes 2 s would cost a shard's phones their references. No timeout bounds the last
phase on an overloaded processor. The test keeps its limit of 10 s.
