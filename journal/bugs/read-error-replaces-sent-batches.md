# One read error replaces the intact record of sent batches

- **Found by** an independent tester (a model), as a regression of [an earlier fix](full-storage-reports-trained-messages-as-untrained.md).
- **Symptom:** One read of `splittune-sent-batches` failed with `EIO` in a session of the example app that sent nothing. The next run started before another `join`, and 12 of 16 messages were never trained, in 2 of 2 apps. Without the error, all were trained once.
- **Cause:** `SentBatchFile` treats an unreadable file as damaged, and now replaces it with a record of all stored batches. Before, the next session read the intact file.
- **Fix:** Only a file that was read and does not decode is replaced. A failed read is repeated once, since the session that finds the run closed has no successor.
- **Tests:** `test_transient_read_error_of_the_sent_batches_skips_no_message`, `test_sent_batches_are_read_again_after_an_error`.
- **Cost:** None. If both reads fail in the session that finds the run closed, all stored batches count as sent, as for [a damaged record](full-storage-reports-trained-messages-as-untrained.md). Raising instead would keep a closed run's text while the file is unreadable.
