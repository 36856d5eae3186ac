# A reader on a standby prevents the failover

- **Found by** an independent tester (a model).
- **Symptom:** A `pg_dump` or another snapshot on a standby conflicted with a vacuum, and then the primary was killed. No commit followed in 50 s, in 4 of 4 runs on PostgreSQL 15 and 18. Commits resumed when the primary returned, and none was lost. Without the reader, the failover took 1.4 s. Release 0.3.0 has the bug too.
- **Cause:** A standby votes only after it has replayed all its WAL. PostgreSQL cancels the reader after `max_standby_streaming_delay` (30 s), but `_observe_standby` restarts a detached server whose replay stalls for 20 s. That standby loses its vote, and the other one is no quorum.
- **Open:** No fix was attempted. With `max_standby_streaming_delay=10s` in `local.conf` and a reader on each standby, the failover took 8 s (one run).
- **Test:** `test_reader_on_a_standby_prevents_no_failover` is expected to fail.
