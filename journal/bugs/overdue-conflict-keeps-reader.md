# A reader that outlasted `max_standby_streaming_delay` still prevented a failover

- **Found by** an independent tester (a model), in the fix for [the standby's reader](standby-reader-prevents-failover.md).
- **Symptom:** A `pg_dump` on a standby, whose output was not read, was terminated, retried, and blocked a second vacuum. After the primary was killed, no commit followed in 35 s, in 2 of 6 runs (PostgreSQL 15 and 18). With a delay of 10 s in `local.conf`, one dump was enough. No commit was lost.
- **Cause:** The supervisor recognised a conflict by the wait event of the startup process. After the delay, that process repeats its cancellation without a wait event, and a backend that waits for its client ignores it.
- **Fix:** After the replay has stalled for 1 s, a startup process without a wait event also counts as blocked. A standby that follows a primary still waits 15 s.
- **Rejected:** A delay of -1. A series of reads, each under 15 s, could then delay the replay without limit.
- **Test:** `test_reader_that_outlasts_max_standby_streaming_delay_prevents_no_failover`. In the tester's scripts, commits resumed after 2.1 to 8.3 s (eight runs, PostgreSQL 15 and 18). In three of them the startup process had no wait event.
- **Cost:** In an election, a record whose replay takes over 1 s can terminate readers that block nothing.
