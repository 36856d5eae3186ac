# After a withdrawal, the example app guessed which messages were trained on

- **Found by** independent testers (models).
- **Symptoms,** after a new opt-in: a killed session's untrained messages were skipped. After a lost receipt, or a withdrawal under 0.3.0, the ledger had 90 samples for 50 messages.
- **Cause:** The app learned of training only from a session's result, and marked messages as used only in `withdraw_user`.
- **Failed attempts:** Counting all offered messages skips untrained ones. Counting acknowledged ones repeats a step whose receipt was lost.
- **Fix:** `train_phone` calls `record_sent_messages` before a step can be saved, and the app stores those times. A session that finds the phone's snapshot gone marks them as used. That replaces the offered times, the second call after an error, and the writes in `withdraw_user`.
- **The same mistake elsewhere:** If the result of the session that erased a closed run was lost, the next run trained on unrecorded messages again. The sent times now cover that (`test_lost_result_of_the_closing_session_repeats_no_message`).
- **Tests:** In `tests/phone/test_keyboard_app.py`, the withdrawals after a failed session, after a lost receipt and under 0.3.0, and `test_step_is_not_sent_if_the_app_cannot_record_it`.
- **Cost:** One more parameter, and a synced write for each new batch instead of each session. The app sends no new batch while it cannot write.
- **Later,** the sent times became a copy of the phone's [record of sent batches](sent-steps-tracked-twice.md), which also shrinks.
- **Open:** If the request was lost in transit and the user withdraws before the next `join`, its messages are skipped. The phone cannot tell that from a lost receipt, and a withdrawal must erase the batches offline. `test_withdrawal_after_a_lost_request_skips_no_untrained_message` is expected to fail.
