# `/health` was wrong with a full store and in a halted run

An independent tester (a model) saw each once. With a full volume no step was saved, but leases were renewed in place, so a shard
answered 200 for two minutes. A shard that had halted its run answered 503, although it reached the store.

Both came from using `is_current`, which decides whether to admit steps, as the health. It is now a recent renewal, and no failed commit in the
last 15 s since the last good one. Tests: `tests/shard/test_health.py`. After an outage, an idle shard may answer 503 for up to 15 s longer.

The same tester noted that a restart cancels a drain. That is intended, since a drained shard must be able to return, and the manual now says so.
