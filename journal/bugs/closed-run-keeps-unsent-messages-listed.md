# A kill after `record_sent_messages` makes the next run skip an unsent step

- **Found by** an independent tester (a model).
- **Symptom:** The app was killed just after it wrote `sent-times`, and its next session found the run closed. The step's 3 of 16 messages were never sent, and never trained.
- **Cause:** Since [this fix](full-storage-shrinks-sent-list.md), only a session that has joined reports at its end, and a closed run allows no `join`. Before it, that report removed the step.
- **Fix:** A session that finds the run closed reports too. That is safe since [full storage leaves no outdated record](full-storage-reports-trained-messages-as-untrained.md).
- **Test:** `test_step_that_a_kill_left_unrecorded_is_trained_in_the_next_run`.
