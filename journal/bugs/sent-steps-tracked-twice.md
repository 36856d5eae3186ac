# Two records of sent steps disagreed with the ledger

- **Found by** independent testers (models). The first symptom is a regression of `bug-lost-receipt-trains-twice-in-next-run.md`.
- **Symptoms:**
  - If `max_bytes` or a failed connection prevented a step's last request, or a paused run refused it, and a withdrawal or the next run followed, the example app could skip its messages for ever.
  - After a power loss before a receipt, the next run trained on the step's messages again.
  - After a lost receipt and then a deletion or an app update, the phrase filter lacked the step's phrases, so later runs treated them as first copies.
- **Cause:** The library parsed the history, which is not synced and has no event for an unsent request, and did so only when a later run answered its `join`. The app kept its own list, which could only grow.
- **Fix:** `splittune-sent-batches` is written durably before a batch's first request that can be saved. A request that is not sent or that the ledger refuses removes the batch, and so does a `join` that omits it. The phrase filter, the recount, `untrained_message_indexes` and `record_sent_messages` all read that record. The callback now gets the whole list, so the app only stores a copy.
- **Tests:** In `tests/phone/test_keyboard_app.py`, `test_step_that_max_bytes_prevented_is_trained_in_the_next_run` and the three tests after it, `test_phrase_of_a_step_without_a_receipt_is_marked_in_the_next_run` and `test_step_that_was_saved_before_a_power_loss_is_trained_in_one_run`. The first now exhausts the budget itself: it raised a plain `ByteLimitError`, which can also follow a saved step.
- **Cost:** One durable write for each new batch, of 18 bytes for each batch of the run. On full storage the record is only in memory. The steps of release 0.3.0 are [read from its history](upgrade-forgets-sent-step.md).
- **Open:** A request that left the phone and has no answer may or may not be saved, and the phone's state is equal in both cases. Only the run's ledger can decide it.
  - After a withdrawal, or in the next run, no `join` reads that ledger. The messages count as trained, so a lost request skips them. Deciding it would need the next run's store to inherit such steps, and a withdrawal to keep the batches until it is confirmed. That was not built.
  - After an edit, a `join` that omits the step does not prevent a delayed commit, so its counts stay. Subtracting them would pass `test_edit_after_a_lost_request_is_not_a_repetition`, but fail `test_deleted_copy_is_counted_only_if_its_step_may_be_saved`, and allow a further copy of a secret. It would need the store to refuse attempts from before a `join`.
