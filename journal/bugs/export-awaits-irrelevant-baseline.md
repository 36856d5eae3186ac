# `export` waited for a baseline that could not change its choice

- **Found by** an independent tester (a model), as a regression of [the wait for baselines](first-reports-choose-export.md).
- **Symptom:** With an undecided candidate before the last, and one phone that never returned, `export` needed `--version`, although the
  last candidate was clearly the best.
- **Cause:** Every undecided baseline required all phones.
- **Fix:** A baseline's verdict only selects what the last candidate is compared with. So the export does not wait if the last candidate's
  mean loss rose against none of its baselines, each on half of the phones or on 20.
- **Test:** `test_export_does_not_wait_if_the_final_candidate_is_better_than_all_baselines` and the last test of that file.
- **Cost:** Each candidate is compared with all accepted ones before it.
