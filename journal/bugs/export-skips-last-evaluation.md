# After a regression in mid-run, `export` did not wait for the last evaluation

- **Found by** an independent tester (a model).
- **Symptom:** `export` and `init --after` took version 24 of 133. The next run started at a perplexity of 160 instead of 129.
- **Cause:** The check asked whether the selected adapters had a result. An earlier candidate always has one.
- **Fix:** It asks that of the run's last version.
- **Test:** `test_earlier_candidate_is_not_exported_before_the_last_evaluation`.
- **Cost:** If the evaluating phones never return, only `--version` exports such a run.
