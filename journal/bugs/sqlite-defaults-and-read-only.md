# SQLite: other libraries' defaults, and SQLITE_READONLY taken for corruption

- **Found by** a model's review of 72c04c1f against SQLite's documentation.
- **Symptom 1:** With Apple's `journal_size_limit`, each commit truncated the journal, so an erasure on full storage failed. Android's `auto_vacuum` releases the reserved pages.
  **Fix:** The phone sets the limit. A file cannot change from FULL to NONE without a `VACUUM`, which would copy the text, so it changes to INCREMENTAL.
  Both defaults are emulated by pragmas on Linux. **Test:** `check_deletion_with_mobile_defaults`.
- **Symptom 2:** In a read-only directory, an intact database was truncated. **Cause:** Any SQLITE_READONLY on a writable file counted as a flipped bit in the header.
  **Fix:** The phone reads that byte of the header. **Test:** `test_read_only_database_is_not_taken_for_a_corrupt_one`.
