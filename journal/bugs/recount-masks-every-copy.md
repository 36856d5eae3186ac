# A recount marked every copy of a repeated phrase

- **Found by** an independent tester (a model). It is a regression of the fix in `bug-edit-of-untrained-message.md`.
- **Symptom:** After the deletion of an unrelated untrained message, 4 of 8 phones had no unmarked copy of three repeated phrases.
- **Cause:** Batches are marked in stored order and trained in shuffled order. The batch with the first copy was counted again after a trained batch, whose copies were already marked.
- **Fix:** A recount only lowers a token's mark. Both marks include all remaining earlier copies, so the limit still holds.
- **Test:** `test_first_copy_stays_unmarked_after_a_later_copy_is_trained`.
- **Cost:** None.
