# An edit of an untrained message counts as a repetition

- **Found by** an independent tester (a model). Release 0.3.0 has it too.
- **Symptom:** A session in a paused run saved no step of 20 messages. After " :)" was appended to each, 95 of 161 labels were marked as repeated. The effect on the adapter was not measured.
- **Cause:** A phone counts all new batches after `join`, and keeps the counts when a message is deleted. The untrained version so uses up one allowed copy, which is the only one for a number or in a run with little text.
- **Failed attempt:** Resetting the counts while the phone has no saved step fixes only that case of the test. By reading, it would also allow a further copy of a secret whose step is committed after the next `join`.
- **Fix:** The snapshot keeps each new batch's own table of counts. If an untrained batch has lost messages, the next `join` is followed by subtracting the tables of all untrained batches, which are then counted again.
- **Limit:** A batch counts as trained if [a request that could save it](sent-steps-tracked-twice.md) was sent and not refused. A delayed shard may still commit that step, and a further copy of a secret is worse than a skipped one. `test_edit_after_a_lost_request_is_not_a_repetition` is expected to fail.
- **Failed attempt at that limit:** Also subtracting the batches that a `join` omits passed that test. But `test_deleted_copy_is_counted_only_if_its_step_may_be_saved`
  then counted 1 earlier copy of a secret instead of 3. The phone cannot tell a lost request from a delayed one, so the store would have to refuse attempts from before a `join`.
- **Tests:** `test_edit_of_an_untrained_message_is_not_a_repetition`, `test_deleted_copy_is_counted_only_if_its_step_may_be_saved` and `test_rest_of_an_untrained_batch_is_counted_once`.
- **Cost:** New batches are counted twice, and their counts are stored twice until the next marking.
