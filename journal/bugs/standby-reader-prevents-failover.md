# A reader on a standby prevents the failover

- **Found by** an independent tester (a model).
- **Symptom:** A `pg_dump` or another snapshot on a standby conflicted with a vacuum, and then the primary was killed. No commit followed in 50 s, in 4 of 4 runs on PostgreSQL 15 and 18. Commits resumed when the primary returned, and none was lost. Without the reader, the failover took 1.4 s. Release 0.3.0 has the bug too.
- **Cause:** A standby votes only after it has replayed all its WAL. PostgreSQL cancels the reader after `max_standby_streaming_delay` (30 s), but `_observe_standby` restarts a detached server whose replay stalls for 20 s. That standby loses its vote, and the other one is no quorum.
- **The same mistake elsewhere:** A standby that followed a primary counted as stalled after those 20 s, and was cloned or restarted.
- **Fix:** If the startup process waits for a recovery conflict, the supervisor terminates the standby's open transactions: at once if it is detached, and otherwise after 15 s.
- **Rejected:** A shorter `max_standby_streaming_delay`. It delays the election by its value, and only cancels the statement, which a backend that waits for its client to read does not notice.
- **Test:** `test_reader_on_a_standby_prevents_no_failover` and `test_reader_on_a_standby_causes_no_restart`. With a `pg_dump` on each standby whose output was not read, and a vacuum or a truncation, commits stopped for 2.2 to 2.9 s (four runs, PostgreSQL 15 and 18). Both dumps exited with status 1.
- **Cost:** Transactions on that standby that block nothing are terminated too. A comparison's statement may block the replay for 15 s instead of 20 s.
