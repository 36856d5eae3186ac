# `fleet` erased a directory that was not its own

- **Found by** an independent tester (a model), in the fix of [a removed user](fleet-keeps-removed-user.md).
- **Symptom:** `fleet --state-dir phones` erased the text of `phone --state-dir phones/100234`, which then trained on it again.
- **Cause:** Any name of six or more digits counted as a phone of the fleet.
- **Fix:** Only a phone in the stored assignment of this run or a previous one is erased.
- **Test:** `test_unassigned_directory_with_a_numeric_name_is_not_erased`.
- **Cost:** 0.3.0 stored no assignment, so a user who is removed with the upgrade is not erased: `test_removed_user_is_erased_without_an_assignment`.
- **No fix is possible without a guess:** In 0.3.0, a fleet's phone that finished in one session writes the same files as any other caller of `train_phone`, and none names a user or a command. Only `splittune phone` may add `decoded/`. So `000004` beside a fleet of four is either a removed user's or another phone's. Erasing it for the first breaks the second.
