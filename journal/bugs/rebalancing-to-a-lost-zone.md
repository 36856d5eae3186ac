# After an election, shards sent their phones to the lost zone

**Found by** a model, in the metrics of a run of f48a332c on 60 shards. In the 20 s in which the leader's zone was cut off and replaced, shards refused 2,743 requests with `rebalanced`, against about 40 before. The p99 latency was 24 s.

**Cause.** A new leader lists inherited leases with the load that was stored with them, which is zero. So each lost shard was the least loaded one until its lease expired. That is inferred from the code and the counts.

**Fix.** A shard counts the load of an unreported shard as infinite. It rebalances nothing meanwhile, and a new phone goes there only if both of its random choices are such shards.
Keeping the last known load was rejected, since the survivors' loads rise by half, which also makes the lost shards targets.

**Test.** `test_no_phone_moves_to_a_shard_that_has_not_reported_to_a_new_leader`.
