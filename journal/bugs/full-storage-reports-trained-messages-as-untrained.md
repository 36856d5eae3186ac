# After a session on full storage, a closed run lists trained messages as untrained

- **Found by** an independent tester (a model).
- **Symptom:** An app passed the closing call's `untrained_message_indexes` to the next run, as documented. Both ledgers had 10 of 16 messages. With free space, none was in both.
- **Cause:** The session could write neither the progress nor the [record of sent batches](full-storage-shrinks-sent-list.md), and no `join` lists the steps of a closed run.
- **Fix:** If the record cannot be replaced, it is overwritten in place. If that fails too, it is left damaged, so all stored batches count as sent. The next session rewrites a damaged record before it stores messages.
- **Test:** `test_closed_run_lists_no_message_as_untrained_that_was_trained_on_full_storage`, `test_record_that_does_not_fit_covers_the_sent_batch`, `test_damaged_record_of_sent_batches_covers_no_later_message`.
- **Cost:** If the record outgrows [its blocks](uncreated-sent-batches-repeat-messages.md), that session ends early, and the run closes before another `join`, the unsent messages are skipped. `test_record_that_does_not_fit_covers_no_unsent_batch` is expected to fail.
