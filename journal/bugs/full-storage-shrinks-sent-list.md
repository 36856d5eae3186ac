# After a session on full storage, `record_sent_messages` retracted trained messages

- **Found by** an independent tester (a model). It is a regression of `bug-sent-steps-tracked-twice.md`.
- **Symptom:** A session on full storage trained and reported 12 messages. The next one reported none, and after a withdrawal or in the next run all 12 were trained twice.
- **Cause:** Neither the progress nor the record of sent batches could be written. A session without a `join` then reported the outdated files as complete.
- **Fix:** Only a session that has joined the run reports at its end. That `join` lists the saved steps which the files lack.
- **Test:** `test_session_after_full_storage_retracts_no_trained_message`.
- **Cost:** A list that a kill left too long is corrected by the next `join`, and no longer by an offline session.
