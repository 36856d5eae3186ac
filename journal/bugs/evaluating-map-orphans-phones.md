# Changed `--eval-data` orphaned phones, and `export` refused the run

- **Found by** an independent tester (a model), in the fix of [swapped phones](fleet-swaps-evaluating-phones.md).
- **Symptom:** With two parts in separate state directories, removing the first of 8 users made the other 7 enrol again. Their first phones
  kept their text and never reported, so `export` and `init --after` lacked their quorum. Replacing 6 users with 5 others also blocked both.
- **Cause:** The user selected the directory, but the position selected the part. A phone without a user still counted towards the quorum.
- **Fix:** The map is removed, so the position selects both again.
- **Test:** `test_last_users_are_erased_and_a_new_evaluating_user_adds_no_phone`.
- **Cost:** The earlier, less harmful bug is open again.
- **Later:** fixed by [the stored assignment](../fleet-assignment.md), whose tests replace those named here.
