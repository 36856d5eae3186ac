# A shard kept another run's references, and repeated old deletions (K71)

Found by three independent testers (models). The references of a sealed run made the next run's cache refuse all
writes, and a restart deleted references that a phone had built after a deletion order.

**Cause.** The shard stored neither the run of its references nor the orders that it had applied.

**Fix.** `reference_state.json` holds both. It is written after the deletions are synced, and not after one that
failed. The orders for revoked phones are always repeated. A directory from an earlier release has no such file: its
orders are repeated once, and its references are evicted by their age (bug-reference-eviction.md).

**Tests.** `test_restart_applies_only_the_orders_that_the_shard_has_missed`,
`test_shard_deletes_the_references_of_another_run`. **Cost.** Three syncs for each group of orders.
