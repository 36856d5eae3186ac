# A shard that started before its store stayed halted

Found by an independent tester (a model).

The halt reason was never cleared. The first view now clears it. That alone failed the test: a store that appeared just after the error received the halt. So a shard without a view no longer writes one.

Test: `test_shard_that_starts_before_its_store_exists_recovers`.
