# `init` altered another application's tables, and `status` migrated a store

**Symptom.** In a database with another application's `schema_version` and `phones`, `init` overwrote the version and added columns. `status` of a newer release
migrated a store, which the running release then refused.

**Cause.** Any table named `schema_version` was taken for ours, and every connection migrated.

**Fix.** A run now uses only the table `splittune_objects`. The importer recognizes an old ledger by the columns of `runs` and by a row with the run's ID, and only
commands that write call it. Others read a temporary copy. Tests: `objects/test_postgresql.py`, `upgrade/test_store_import.py`, `upgrade/test_old_runs.py`.
