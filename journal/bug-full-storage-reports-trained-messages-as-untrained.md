# After a session on full storage, a closed run lists trained messages as untrained

- **Found by** an independent tester (a model).
- **Symptom:** An app passed the closing call's `untrained_message_indexes` to the next run, as documented. Both ledgers had 10 of 16 messages. With free space, none was in both.
- **Cause:** The session could write neither the progress nor the [record of sent batches](bug-full-storage-shrinks-sent-list.md), and no `join` lists the steps of a closed run.
- **Open:** No fix was attempted.
- **Test:** `test_closed_run_lists_no_message_as_untrained_that_was_trained_on_full_storage` is expected to fail.
