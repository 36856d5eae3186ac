# An edit of an untrained message counts as a repetition (open)

- **Found by** an independent tester (a model). Release 0.3.0 has it too.
- **Symptom:** A session in a paused run saved no step of 20 messages. After " :)" was appended to each, 95 of 161 labels were marked as repeated. The effect on the adapter was not measured.
- **Cause:** A phone counts all new batches after `join`, and keeps the counts when a message is deleted. The untrained version so uses up one allowed copy, which is the only one for a number or in a run with little text.
- **Failed attempt:** Resetting the counts while the phone has no saved step fixes only that case of the test. By reading, it would also allow a further copy of a secret whose step is committed after the next `join`.
- **Not tried:** Subtracting a deleted batch's counts. A deletion has no key, so each batch would have to store its hashes, and keep them until the phone knows that none of its steps can still be committed.
- **Test:** `test_edit_of_an_untrained_message_is_not_a_repetition` is expected to fail.
