# Storage that cannot create a file leaves no record of sent batches

**Since 0.5.0 no unrecorded batch is sent:** see [phone-database.md](../phone-database.md). The rest describes 0.4.0.

- **Found by** an independent tester (a model), as a gap in [an earlier fix](full-storage-reports-trained-messages-as-untrained.md).
- **Symptom:** A phone sent its first steps from a tmpfs without free blocks or inodes. The next run got the closing call's `untrained_message_indexes`, and trained 10 of 16 messages a second time, in 2 of 2 phones. With free inodes, it repeated none.
- **Cause:** `_overwrite_file` cannot create the file, and its error is suppressed. A missing file counts as that of 0.3.0, so the record is rebuilt from the history, which the full storage has cut short.
- **Fix:** Opening the state creates a missing record, before any message is stored. Full storage then has its inode and first block to overwrite.
- **Test:** `test_record_that_cannot_be_created_covers_the_sent_batch`.
- **Cost:** One more durable write for each phone and run. An unreadable history of 0.3.0 counts as an unreadable record, so that no incomplete conversion is stored.
- **Open:** A state of 0.3.0 has messages and no record, so the bug remains if its storage has had no free inode since the upgrade. That case of the test is expected to fail. Such a phone can record nothing, and refusing its steps would stop training on full storage.
