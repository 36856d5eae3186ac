# A reader that reconnects to a standby delays or prevents a failover

- **Found by** an independent tester (a model). The fixes for [the standby's reader](standby-reader-prevents-failover.md) and [its overdue conflict](overdue-conflict-keeps-reader.md) do not cover it.
- **Symptom:** A client of one or both standbys ran long `REPEATABLE READ` queries, and reconnected whenever its session ended. The primary ran `VACUUM FULL` on the whole database every 8 s, and was killed. Commits stopped for 22 to 38 s in 9 of 12 runs (PostgreSQL 15 and 18). The other three had none in the 35 to 60 s observed. In one of them both standbys restarted and lost their votes, so commits waited for the old primary. No commit was lost.
- **Controls:** 5.4 to 6.4 s without reconnections (4 runs), and 1.4 to 5.9 s without `VACUUM FULL` (13 runs).
- **Cause:** A detached standby still accepts clients, so each conflict in its remaining WAL needs another termination. Also, new backends that wait for the replay's lock on `pg_proc` are not yet in `pg_stat_activity`, so `_TERMINATE_READERS` misses them. That this caused the lost votes is inferred, not observed.
- **Open:** No further fix was attempted. An untried one is to reject clients while a detached member has WAL to replay.
- **Test:** `test_reader_that_reconnects_to_a_standby_delays_no_failover` is expected to fail. It is not strict, because the readers race with the replay.
