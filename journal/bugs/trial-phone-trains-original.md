# A phone of a trial restore trained the original run

- **Found by** an independent tester (a model), who followed the manual. The original acknowledged the trial phone's 3 steps.
- **Cause:** The manual said to edit `shards.txt`, but `splittune phone` reads the copy of that list in `enrolment.json`.
- **Fix:** The procedure includes `admin update-enrolment`.
- **Rejected:** A shard could rewrite the file at its start, but that would undo an operator's own edit of its URLs. The original cannot
  refuse such a phone, because its enrolment file equals that of a real one.
- **Test:** `test_manual_procedure_sends_trial_phones_only_to_trial_shards`.
- **Cost:** None.
