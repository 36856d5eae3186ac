# One of two `fleet --part` processes exited during the other's download

- **Found by** an independent tester (a model).
- **Symptom:** With `enrolment.json` and one `--state-dir`, one part exited with status 2: "another download or session uses". Its phones did not train.
- **Cause:** Both download into the same `package` directory, whose lock does not wait.
- **Fix:** A part downloads under the lock of the fleet's directory, which does.
- **Test:** `test_parts_that_share_a_state_directory_both_download_and_train`.
- **Cost:** None.
