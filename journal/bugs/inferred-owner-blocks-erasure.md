# `splittune phone` refused a directory's own user, and kept deleted text

- **Found by** an independent tester (a model), in the fix of [a wrong `--user`](command-takes-other-users-state.md).
- **Symptom:** The user of a directory of 0.3.0 deleted a long message that another user also had. Every call then failed, and erased nothing.
- **Cause:** Without a record, whoever had most of the stored tokens was the owner, even if `--user` had rows.
- **Fix:** The owner is inferred only if `--user` has no rows, as before. No threshold separates the two cases: a user who replaced all
  messages, of which another user has copies, gives the same input as a wrong `--user`.
- **Test:** `test_deleted_row_that_another_user_shares_is_erased_without_a_record`.
- **Cost:** The first call on a directory without a record accepts any user with rows, as 0.3.0 did.
