# An erasure depended on files that it does not need

- **Found by** a model's review of 72c04c1f.
- **Cause, common to all:** each entry point first read or fetched something else, and a failure there ended the call.

| Symptom | Fix | Test |
| --- | --- | --- |
| Without the database file, a confirmed withdrawal left 37 of 400 messages in SQLite's journal. So did an erasure if the marker was missing too. | The journal counts as state, and a withdrawal deletes it. | `test_journal_without_its_database_is_erased` |
| `erase_deleted_messages` erased nothing with a missing, damaged or outdated enrolment file. Nor did `train_phone` with a replaced run's package. | The file only refuses another deployment, if it can be read. A replaced run is refused after the erasure. | `test_erasure_needs_no_enrolment_file`, `test_files_of_a_replaced_run_still_erase` |
| `fleet enrolment.json` downloaded before it erased. After any failure, the phones without a session kept their deleted rows. | Removed users are erased first, and a failed start erases the rows of all its phones. Doing that before every start would open each database twice. | `test_removed_users_and_rows_are_erased_although_the_download_fails` |
| A removed user's fleet phone has no session, so it kept its run's phrase counts for ever. | A start in a later run closes it. | `test_user_removed_between_runs_is_erased` |
| Without `package/`, `splittune phone` downloaded before it erased, and kept 244 tokens instead of 24. | Only an old format loads the package. | `test_deleted_row_is_erased_without_the_package_or_a_server` |
| With a damaged database, a withdrawal left the dictionary's encrypted pages (a model as tester). | The pattern of the phone's files includes their longer names. | `test_withdrawal_with_a_damaged_database_deletes_the_pages_of_the_dictionary` |
