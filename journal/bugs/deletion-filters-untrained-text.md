# A deletion made the next run discard text that was never trained on

- **Found by** an independent tester (a model).
- **Symptom:** A user deleted one message during a pause. The next run marked all 130 labels of the batch's other messages as repetitions (control: 22).
- **Cause:** A deletion added the whole batch to the phrase filter, trained or not. Its hashes were a set, so the remaining messages' could not be kept apart.
- **Fix:** A batch stores one hash for each token, and a deletion keeps those of the remaining tokens. Deletions and the close of a run share one rule: only a batch with a saved step enters the filter.
- **Test:** `test_text_that_a_paused_run_never_trained_on_is_new_to_the_next_run`.
- **Cost:** 4 bytes for each repeated phrase of a stored batch.
