# Over 16,000 open savepoints made an intact primary count as damaged

- **Found by** an independent tester (a model). After a failover that needed a clone, the new primary failed [its check](clone-copies-zeroed-block.md), and commits stopped.
- **Cause:** Savepoints that are open at a crash keep the status zero for good, so 16,384 of them look like a zeroed block of `pg_xact`.
- **Fix:** New stores run with `track_commit_timestamp`, which records each commit a second time, in `pg_commit_ts`. Zeros are no damage if that record covers them and has no commit either.
- **Rejected:** Excusing the range of open transactions would also excuse real damage there, and each member would have to remember it.
- **Tests:** `test_transaction_with_many_savepoints_is_no_damage`, `test_zeroed_commit_log_is_damage_unless_timestamps_were_recorded` and `test_failover_with_a_clone_and_100000_open_savepoints`, which stops all other commits and asserts that a block stayed zero.
- **Open** in stores of earlier releases, because [turning the setting on is unsafe](commit-timestamps-prevent-recovery.md). `test_open_savepoints_are_no_damage_in_a_store_without_commit_timestamps` is expected to fail.
- **Cost:** 10 bytes of disk for each transaction, until vacuum freezes it after at most 200 million. The check misses a zeroed block if the timestamps of the same transactions are zeroed too.
