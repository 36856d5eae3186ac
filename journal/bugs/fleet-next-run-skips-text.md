# A fleet with `nights` skipped part of the next run's text

- **Found by** an independent tester (a model).
- **Symptom:** 61 of 96 messages were trained on.
- **Cause:** `night_index` and `dropped_out` outlasted the run.
- **Fix:** A phone deletes them if its snapshot is from an earlier run.
- **Test:** `test_next_run_starts_with_the_first_night`.
- **Cost:** One more read of the snapshot in each session of a later run.
