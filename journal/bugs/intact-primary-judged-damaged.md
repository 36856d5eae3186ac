# The check of a new primary discarded an intact copy

- **Found by** an independent tester (a model). The check of bug-clone-copies-zeroed-block.md introduced it.
- **Symptom:** With one old disk and no damage, 119 of 171 acknowledged steps were lost. A `SQL_ASCII` database stopped the store.
- **Causes:** The check opened a `pg_xact` file that vacuum had deleted. A primary that failed gave way to any two members with data, however old. Without a client encoding, paths arrived as bytes.
- **Fix:** Such a primary gives way only to a member with all its WAL. The check requires the files from the oldest `datfrozenxid` on, and reads paths as bytes.
- **Failed attempts:** Another tester showed that skipping all missing oldest files cloned a real loss, and that UTF-8 fails with a `MULE_INTERNAL` database. A third showed that a database whose drop was interrupted must not count, as in PostgreSQL's own truncation.
- **Tests:** `test_two_old_disks_do_not_replace_a_primary_that_fails_its_check`, `test_commit_log_that_vacuum_truncated_after_the_checkpoint_is_no_damage`, `test_clones_do_not_copy_a_missing_oldest_commit_log`, `test_database_with_an_unusual_encoding_is_checked`.
- **Cost:** The store waits in more cases.
- **See also** [the zeroed block of many savepoints](savepoints-look-like-zeroed-block.md).
