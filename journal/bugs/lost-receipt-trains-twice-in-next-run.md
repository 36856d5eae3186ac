# After a lost receipt, the next run trained on the same messages

- **Found by** an independent tester (a model).
- **Symptom:** The example app was killed between a step's commit and its receipt, and its next session was in the next run. The ledgers had 30 samples for 20 messages.
- **Cause:** The next run's shard cannot list the previous run's saved steps, so the phone reported the step's messages as untrained.
- **Rejected, by reading:** Marking all of the app's sent times as used would also skip the steps that a paused or closed run refused.
- **Fix:** If no `join` can list the saved steps any more, the batches that were sent since the last one count as trained, in `untrained_message_indexes` and in the phrase filter. They came from the history at first, and now from [a durable record](sent-steps-tracked-twice.md).
- **Test:** `test_message_of_an_unanswered_step_is_trained_in_one_run`.
- **Cost:** If the request itself was lost, and the next session is in the next run, its messages are now skipped. Neither the phone nor that run can tell the two cases apart. That case of the test is expected to fail.
