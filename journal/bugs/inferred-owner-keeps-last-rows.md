# `splittune phone` keeps the text of a user without rows if another shares most of it

- **Found by** an independent tester (a model).
- **Symptom:** All rows of the user of a directory of 0.3.0 were deleted, and another user had a copy of the longest. The call failed, and both messages stayed. Without the copy, they were erased.
- **Cause:** For a `--user` without rows or a record, [the owner is still inferred](inferred-owner-blocks-erasure.md) from the stored tokens. A mistyped `--user` gives the same input.
- **Open:** No fix is possible. The directory names no user, so the stored text, the file and `--user` are equal for an owner without rows and for a mistyped `--user`. Erasing for the first erases the text of a user who remains in the second.
- **Test:** `test_last_rows_that_another_user_shares_are_erased_without_a_record` is expected to fail.
