# `phone --user B` took over the state directory of user A

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** The command erased A's text and trained B's under A's identity. The next call for A trained on A's text again.
- **Cause:** The directory's owner was checked only if `--user` had no rows.
- **Fix:** The command refuses a directory whose recorded user is another user of the data file. If A has no row left, A's text is erased as before.
- **Test:** `test_state_directory_of_another_user_is_refused`.
- **Cost:** Each user needs a separate `--state-dir`.
- **Open:** A directory without a record is not checked, as that test's other case shows. Inferring its owner was [undone](inferred-owner-blocks-erasure.md).
