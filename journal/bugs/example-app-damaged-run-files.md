# The example app copied damaged files over its recovery file

- **Found by** an independent tester (a model).
- **Symptom:** With a zeroed or truncated `authority.pem` or `enrolment.secret`, the app never trained or erased again.
- **Cause:** It took any non-empty file for intact, and copied it into `current-enrolment.json`. A damaged secret also loads, so nothing was downloaded.
- **Fix:** A file that does not parse, holds a zero byte or is a prefix of its saved copy counts as damaged, and is restored.
- **Rejected:** Always preferring the saved copy would revert an operator's change of authority.
- **Failed attempt:** The first prefix rule also rejected a next run without the last shard, so apps stayed in the old run. The same tester found that. The rule now applies within one run, and allows the removal of whole URLs.
- **Tests:** `test_shorter_shard_list_is_not_taken_for_a_truncated_file`, `test_damaged_run_file_is_restored`, `test_added_authority_is_kept_and_restored`.
- **Limit:** A flipped bit that leaves a file valid looks like such a change.
