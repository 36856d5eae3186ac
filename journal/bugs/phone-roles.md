# Phones got the wrong role in the next run

- **Found by** two independent testers (models).
- **Symptom:** No phone that started from an earlier run's enrolment file evaluated. An evaluating phone trained after a missed run or a damaged progress file.
- **Cause:** Closing a run recorded `train` unless the unsynced progress file said that the phone evaluated.
- **Fix:** Each `join` records the role in the snapshot, at the cost of one write. A phone that has not enrolled keeps its role; for files of earlier releases, the history and the adapters file show an enrolment. Phones that an earlier release marked as `train` stay so.
- **Test:** `test_roles_survive_a_missed_run_and_a_lost_progress_file`.
