# `report` printed a wrong compression factor

- **Found by** an independent tester (a model).
- **Symptom:** With some of the histories, it said "4% more than 16-bit tensors" for 13.2 times less. The factor also counted evaluating phones.
- **Cause:** All phones' bytes were divided by the uncompressed bytes of the training phones that had a history.
- **Fix:** The factor counts only training phones, and is left out if the bytes come from the shards.
- **Test:** `test_report_with_some_histories_prints_no_saving`, `test_saving_leaves_out_the_evaluating_phones`.
- **Cost:** None.
