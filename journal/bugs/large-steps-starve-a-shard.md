# Steps above the limit on admitted tokens starved another shard

**Found by** an independent tester (a model), by reading. With `in_flight_token_count = 60`, steps of about 100 tokens, two shards and six phones,
one shard granted 1 step in 45 s, and the other 349. In a repeat, each shard had 10 s without a grant. With a limit of 2,000, both granted equally.

**Cause.** A step above a shard's share runs alone, and the shard claims its tokens. If the next such step was waiting, it started at once,
so the claim never fell, and the other shard could reserve nothing. The default limit is that low only in small runs.

**Fix.** A shard starts no step above its share while it has recently admitted tokens, and another shard has waiting phones and has admitted none.
Both are already in the leases. The mean of its own tokens decays, so a peer that waits for another reason delays it only for a while.
In two repeats, both shards granted steps in each of the ten 5 s intervals.

**Tests.** `tests/end_to_end/test_shard_fairness.py`, and `test_only_an_active_shard_yields_to_a_peer_that_waits_for_tokens`.

**Cost.** Each change of shard takes a few renewals. In one pair of runs of that case on a loaded machine, phones saved 177 steps in 50 s
instead of 227.

**Open.** Another independent tester (a model) used a limit of 450 and steps of 245 tokens, so that only the busiest shard's share held a step. It granted 6 to 9 steps in
20 to 25 s, and each peer 41 to 59. Before the fix it granted 1. Each grant raises its mean, so the peers yield only once that has decayed again.
`test_shard_yields_to_a_busier_peer_that_has_admitted_one_step_in_seconds` is expected to fail. A step above a share runs alone only on its own shard:
phones held 494 tokens, and 491 before the fix.

**Not reproduced.** The tester also saw 86 s without a round in one loaded run with repeated kills. Its cause is unknown.
