# An old aggregator that was cut off during an upgrade damaged the store

- **Found by** an independent tester (a model).
- **Symptom:** An aggregator of 0.3.0 returned after the upgrade, and wrote the average without its digest. `export` then refused the store, in 3 of 3 runs.
- **Cause:** The migration only looked for old processes, and those check the schema version only when they start.
- **Failed attempts:** Three ways to detect them (`pg_stat_activity`, SQLite's data version, lease renewals). None can see a process that is cut off.
- **Fix:** The migration renames a column of `runs` that every old transaction reads. Detection stays, for its clear error.
- **Test:** `test_old_server_that_was_paused_or_partitioned_cannot_use_the_upgraded_store`. It replaces a failing test that demanded detection.
- **Cost:** None. Such a server logs a missing column until it is upgraded.
