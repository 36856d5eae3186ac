# `verify` passed a failed audit that only an older metrics log recorded

- **Found by** an independent tester (a model), as a lead, and reproduced by a developer (a model).
- **Symptom:** A shard's `metrics.jsonl` had lost the sample with a failed audit, a backup had it, and `verify` passed with both.
- **Cause:** It read only the newest copy of a metrics log.
- **Fix:** It checks every copy that has other lines, and counts the shard and its audits once.
- **Test:** `test_failed_audit_that_only_an_older_copy_of_the_metrics_records_is_caught`.
- **Cost:** None.
