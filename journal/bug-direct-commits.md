# Direct commits had no budget, and a failing aggregator prevented them

**Found by** a load test (commit-path.md), and as a lead by an independent tester (a model).

**Cause.** When aggregators took over the commits, the shards' pacing was deleted with its tests, although shards still commit while no
aggregator answers. And an aggregator whose health check passed counted as available, also if every commit failed.

**Fix.** A shard spaces its direct commits so that all shards together stay within `write_budget_bytes_per_second` and 500 commits a
second. After a submission has timed out, the store is the last hedge, until an aggregator answers one.

**Cost.** 256 shards at the 1B size commit directly every 2.3 s each, by arithmetic. Aggregators and shards each have the whole budget, so
the store can get twice that while both write. The overload of 256 shards was not measured again.

**Tests.** `test_direct_commits_keep_all_shards_within_the_write_budget`, `test_first_direct_commit_does_not_wait_for_the_write_budget` and
`test_shard_commits_directly_while_a_healthy_aggregator_cannot`.
