# A private run inherited the previous run's planned tokens

- **Found by** an independent tester (a model).
- **Symptom:** With a tenth of the previous run's text, it had 7 rounds instead of 20, and ended at a perplexity of 206 instead of 167.
- **Cause:** `planned_token_count` sizes a private run's rounds, and `init --after` copied it.
- **Fix:** `init --after` refuses a private run whose rounds would be sized by an inherited count. Dropping the count was rejected: without one, [gradual enrolment multiplies the rounds](private-round-count.md).
- **Test:** `test_private_run_needs_its_own_planned_tokens`.
- **Cost:** The operator passes `--planned-tokens` in each such run.
