# Direct commits had no budget, and a failing aggregator prevented them

**Found by** a load test (commit-path.md), and as a lead by an independent tester (a model).

**Cause.** When aggregators took over the commits, the shards' pacing was deleted with its tests, although shards still commit while no
aggregator answers. And an aggregator whose health check passed counted as available, also if every commit failed.

**Fix.** A shard spaces its direct commits so that all shards together stay within `write_budget_bytes_per_second` and 500 commits a
second. After a submission has timed out, the store is the last hedge, until an aggregator answers one.

At first, aggregators and shards each had the whole budget, so the store got twice that while both wrote. Each role now has half. Shares
that follow the demand would need claims in the leases, and a shard's first direct commit would wait for them during an outage.

**Cost.** A commit that the budget limits waits twice as long. By arithmetic, 256 shards at the 1B size commit directly every 4.6 s each, which
is near the default `timeout_seconds`, so a fleet of that size needs a larger budget. The overload of 256 shards was not measured again.

**Tests.** `test_aggregators_and_direct_commits_share_the_write_budget`,
`test_direct_commits_keep_all_shards_within_the_write_budget`, `test_first_direct_commit_does_not_wait_for_the_write_budget` and
`test_shard_commits_directly_while_a_healthy_aggregator_cannot`.
