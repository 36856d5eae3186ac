# A failed snapshot write left an enlarged redo file

- **Found by** an independent tester (a model).
- **Symptom:** After one call with more text than fits, every call with a few new messages raised `PhoneStorageError`.
- **Cause:** The redo file grows before the snapshot is written, and nothing shrank it.
- **Fix:** A failed allocation is undone. After a failed write, and when the state is opened, the file is truncated to the stored snapshot's size unless it holds a record.
- **Tests:** `test_failed_write_does_not_enlarge_the_redo_file`, `test_redo_file_of_an_interrupted_write_is_truncated`, `test_failed_allocation_after_an_upgrade_frees_its_blocks`.
- **Cost:** None.
