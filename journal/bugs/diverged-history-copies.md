# Two copies of a history that lost lines counted as two phones

- **Found by** an independent tester (a model).
- **Symptom:** `report` counted a phone twice if the copies differed in their first `join`, and `verify` listed the gaps of each copy as not checked.
- **Cause:** Only that line identified copies, and each copy added its own gaps.
- **Fix:** Histories are copies if they name the same phone and run, or share their first `join`, `dataset` or `grant` line. `report` counts
  each event of any copy once. `verify` lists only the updates that no copy records.
- **Test:** `test_copy_of_a_history_that_lost_its_first_join_is_the_same_phone`, `test_update_that_either_copy_of_a_history_records_is_checked`,
  `test_copies_with_different_first_joins_count_as_one_phone`.
- **Cost:** A history from 0.3.0 names no run, so it is read once more.
