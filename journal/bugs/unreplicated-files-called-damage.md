# Files that PostgreSQL does not replicate were called damage

- **Found by** an independent tester (a model) for databases, and by a new test for unlogged tables. The comparison of bug-zeroed-block-spreads.md introduced both.
- **Symptom:** After a crash during `CREATE DATABASE` or `DROP DATABASE`, an intact member was cloned, in 3 of 67 faults. With an unlogged table, which the ledger does not use, both standbys failed every comparison and the store stopped.
- **Cause:** Only one member has the files of such a database, or the pages of such a table.
- **Fix:** The comparison skips relations with an `_init` fork, and directories without a valid row in `pg_database`.
- **Tests:** `test_standby_with_files_of_an_uncommitted_database_deposes_no_primary` and `test_vacuumed_and_unlogged_tables_are_no_damage`.
- **Cost:** One more `stat` for each file.
