# A batch whose request was lost was never trained after a withdrawal or in the next run

- **Found by** a model's review of 72c04c1f.
- **Cause:** The phone cannot tell a lost request from a lost receipt, and only the run's own `join` listed its steps.
- **Fix:** The [checkpoint](../phone-restores.md) already holds the evidence. Each batch records the counter at its first request. If the run or the phone has ended, and the server's
  counter is lower, no request of that batch was saved, and its messages are available again. A counter below an acknowledged batch's is from a recovered store, and proves nothing.
  The batch's phrases enter the filter only once that is decided, or its messages would return as repetitions.
- **Cost:** One more `join` in the first session after such an end. Until then, the batch's keyed phrase hashes stay, as they did during the run.
- **Limits:** It proves nothing if a later batch was saved, for a plain string, or for a long message of which another part was acknowledged or unsent.
- **Test:** `test_batch_counts_as_trained_after_a_withdrawal_only_if_it_was_saved`, `test_lost_request_is_trained_in_the_next_run_without_new_messages_or_marks`.
