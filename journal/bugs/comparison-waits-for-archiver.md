# With `archive_mode = always`, no standby became a voter

- **Found by** an independent tester (a model), as a regression of [the check of checksums](corrupt-standby-counts-as-copy.md). After a restart of each member, the store confirmed no commit.
- **Cause:** A backup without WAL waits until its last segment is archived, and a standby cannot complete a segment.
- **Fix:** The discarded backup includes its WAL, so it does not wait.
- **Test:** `test_standby_that_archives_its_wal_becomes_a_voter`.
- **Cost:** Each comparison also reads the WAL since the standby's latest restartpoint, at least 16 MB.
