# The previous run's progress file closed an open run

- **Found by** a tester (a model).
- **Symptom:** With that file restored, the phone reported the new run as closed and erased its text.
- **Cause:** The file's checksum is keyed by a secret that outlasts the run.
- **Fix:** The file names its run. One from an earlier release has no name, and is accepted.
- **Test:** `test_previous_runs_progress_file_is_ignored`.
