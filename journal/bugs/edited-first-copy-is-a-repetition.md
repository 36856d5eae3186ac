# An edit of an untrained first copy left no unmarked copy

- **Found by** an independent tester (a model).
- **Symptom:** If a batch with a later copy of a phrase was trained first, the edited message with the first copy was marked as a repetition too.
- **Cause:** The recount subtracted the first copy, and then counted the edited one after the trained copy, although that was marked.
- **Rejected, by reading:** Storing which table entries a subtracted batch had first also frees contexts with another continuation, which allows a second copy of a number.
- **Fix:** After a subtraction, each marking also counts the marked tokens of the stored batches. A phrase that has no other copy is a first copy again. A deleted trained copy counts as unmarked.
- **Tests:** `test_edited_first_copy_stays_unmarked_after_a_later_copy_is_trained`, and the two tests after it.
- **Cost:** For the rest of that run, each marking reads the marked batches again.
- **Open:** After a deletion, the trained copy keeps its marks, and only a new copy replaces the first. A trained batch's references depend on its marks, so changing them would cost keyframes; it was not tried. `test_trained_copy_is_unmarked_after_the_deletion_of_the_first_copy` is expected to fail.
