# A cutoff of 0.3.0 makes the upgraded app skip untrained messages

- **Found by** an independent tester (a model).
- **Symptom:** A session of 0.3.0 was stopped after 3 of 16 messages, and the app was upgraded. The other 13 were never trained, in the next run or after a withdrawal.
- **Cause:** After any acknowledged step, 0.3.0 stored its newest message's time in `next-cutoff-time`. The migration counts all messages up to it as trained, and `_record_result` keeps them although `untrained_message_indexes` lists them.
- **Fix:** Before the upgraded app stores any list of times, `erase_deleted_messages` reports from the state which messages were sent. It needs no shard. That list replaces `next-cutoff-time`. If the state has lost its progress or its text, the cutoff is migrated as before.
- **Tests:** `test_message_that_0_3_0_did_not_reach_is_trained_in_the_next_run`, `test_message_that_0_3_0_did_not_reach_is_trained_after_a_withdrawal`, `test_cutoff_of_0_3_0_is_kept_if_the_progress_is_lost`.
- **Cost:** One more parameter, and the messages are tokenized again in each call until the first import. A long message that 0.3.0 truncated counts as untrained until all its parts are sent, so the next run can [repeat its first part](upgrade-repeats-truncated-message.md).
- **Open:** If the first call after the upgrade is `withdraw_user`, the cutoff is migrated. The state has tokens and no times, that call gets no messages to match them with, and it must erase the tokens at once. That case of the second test is expected to fail.
