# A packed batch with one token left stopped the phone

- **Found by** an independent tester (a model).
- **Symptom:** With `--pack`, a deletion left only one token of a message in an untrained batch. Every later session raised `IndexError`. If the batch had no marks yet, the message was reported as untrained for ever instead.
- **Cause:** One token is no sample, so the batch is never planned, but it stays stored. The [recount](recount-masks-every-copy.md) built a layout without samples, and `untrained_message_indexes` waited for that batch.
- **Fix:** Such a batch has no marks. It counts for a message only if no other batch holds a sample of that message.
- **Tests:** `test_batch_of_one_token_can_be_recounted` and `test_batch_of_one_token_keeps_a_message_untrained_only_if_it_has_no_sample`.
- **Cost:** None. As before, that token is not trained on.
