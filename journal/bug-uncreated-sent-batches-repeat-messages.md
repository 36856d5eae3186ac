# Storage that cannot create a file leaves no record of sent batches

- **Found by** an independent tester (a model), as a gap in [an earlier fix](bug-full-storage-reports-trained-messages-as-untrained.md).
- **Symptom:** A phone sent its first steps from a tmpfs without free blocks or inodes. The next run got the closing call's `untrained_message_indexes`, and trained 10 of 16 messages a second time, in 2 of 2 phones. With free inodes, it repeated none.
- **Cause:** `_overwrite_file` cannot create the file, and its error is suppressed. A missing file counts as that of 0.3.0, so the record is rebuilt from the history, which the full storage has cut short.
- **Open:** No fix was attempted.
- **Test:** `test_record_that_cannot_be_created_covers_the_sent_batch` is expected to fail.
