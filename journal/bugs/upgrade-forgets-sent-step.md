# A step that 0.3.0 sent without a receipt was trained again in the next run

- **Found by** an independent tester (a model). It is a regression of `bug-sent-steps-tracked-twice.md`.
- **Symptom:** The app of 0.3.0 was killed after a commit, and its first session after the upgrade was in the next run. Both ledgers had 4 of 30 messages.
- **Cause:** A missing `splittune-sent-batches` was read as an empty record.
- **Fix:** While that file is missing, the record comes from the history's commit events.
- **Test:** `test_step_that_0_3_0_sent_without_a_receipt_is_trained_in_one_run`.
- **Cost:** A phone reads its history in each session until the record first changes. That history is not synced, and cannot tell an unsent request from an unanswered one, which counts as trained.
