# New servers refused to upgrade a SQLite store that no older process used

- **Found by** two independent testers (models). It is a regression of the check for idle connections before an upgrade.
- **Symptom:** A new shard and aggregator started together on a store of 0.3.0. In 5 of 28 starts, a server exited with "an older release uses it from localhost".
- **Cause:** Several threads of a process check the schema version, and each then closes the pool. `Engine.dispose` replaces the pool, so a connection that another thread was using returned to the old pool and stayed open. The check counted it as an older release's.
- **Fix:** SQLite keeps its pool, so that the other thread's own call closes that connection.
- **Test:** `test_sqlite_upgrade_closes_a_connection_that_another_thread_was_using`. With two processes of three threads, 15 of 20 upgrades failed before the fix, and 0 of 20 after it.
- **Cost:** None.
