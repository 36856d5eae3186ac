# A flipped bit in the running average passed `verify` and was exported

**Found by** an independent tester (a model).

**Cause.** Only versions had digests. The average and the evaluation candidates, which are what `export` writes, had none. And only
`verify` and a running shard compared a version with its digest: `export --version` and a restarted aggregator did not.

**Fix.** Schema version 4 stores both digests, and every read of a version, average or candidate compares them. An aggregator restarts a
damaged average, since refusing it would stop the run for good.

**Limits.** A vector that an earlier release stored has no digest until it is replaced. The optimizer's state
got its digests [later](damaged-optimizer-state.md).

**Cost.** An upgrade must stop all servers. One more hash in each round that stores the average, and one more query for each version read.

**Tests.** `tests/store/test_damaged_weights.py`, and `test_store_of_schema_version_3_is_upgraded_and_its_run_continues`.
