# A cutoff of 0.3.0 makes the upgraded app skip untrained messages

- **Found by** an independent tester (a model).
- **Symptom:** A session of 0.3.0 was stopped after 3 of 16 messages, and the app was upgraded. The other 13 were never trained, in the next run or after a withdrawal.
- **Cause:** After any acknowledged step, 0.3.0 stored its newest message's time in `next-cutoff-time`. The migration counts all messages up to it as trained, and `_record_result` keeps them although `untrained_message_indexes` lists them.
- **Open:** No fix was attempted.
- **Test:** `test_message_that_0_3_0_did_not_reach_is_trained_in_the_next_run` is expected to fail.
