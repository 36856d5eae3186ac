# A history that was collected twice failed `verify`

- **Found by** an independent tester (a model).
- **Symptom:** `verify` failed a correct run, and `report` gave 1.5 times its bytes. Phones that never enrolled lowered the mean bytes per phone to 0.41 times.
- **Cause:** Every file counted as a phone, and `verify` read one phone's files as one sequence.
- **Fix:** Only the newest copy of a history or metrics log counts. `verify` checks an older one by itself if it has other lines.
  Skipping only prefixes was not enough: a second tester truncated a history between two uploads. `report` skips a history without a `join` or a grant.
- **Test:** `test_copied_records_count_once`, `test_history_that_lost_lines_between_two_copies_counts_once`, `test_phone_that_never_enrolled_is_not_reported`.
- **Cost:** The start of each file is read once more.
- **[Fixed later](diverged-history-copies.md):** Copies that differed in their first `join` counted as two phones. An older copy added to the updates that `verify` lists as not checked.
