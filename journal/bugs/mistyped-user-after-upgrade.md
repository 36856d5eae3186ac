# A mistyped `--user` erased the text in a directory from 0.3.0

- **Found by** an independent tester (a model). The fix in bug-command-keeps-deleted-user.md introduced it.
- **Symptom:** The command erased the text, and the corrected command trained on it again. Also, a withdrawal left the digest of the user's name.
- **Cause:** Without a record of the user, every name counted as the directory's user.
- **Fix:** The command then refuses if another user of the data file has most of the stored tokens. A withdrawal deletes the record.
- **Tests:** `test_mistyped_user_is_refused_without_a_record_of_the_user`, `test_withdrawal_erases_the_digest_of_the_user`.
- **Cost:** In that case the command tokenizes the whole data file.
- **A gap:** Another tester showed that the check read `--data` a second time, so a pipe bypassed it. The file is now read once. Test: `test_mistyped_user_is_refused_with_data_from_a_pipe`.
