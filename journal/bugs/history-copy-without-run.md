# `verify` failed a correct run with a copy of a 0.3.0 history

- **Found by** an independent tester (a model), in the fix of [diverged copies](diverged-history-copies.md).
- **Symptom:** A phone lost its history after the upgrade. With a backup of the old one, `verify` reported 16 violations if that path
  sorted last, and `report` counted two phones.
- **Cause:** Copies without a shared line were matched by phone and run, and a history of 0.3.0 names no run.
- **Fix:** Such a history belongs to the ledger's run if the ledger has its first version.
- **Test:** `test_history_that_names_no_run_is_a_copy_unless_its_versions_are_foreign`.
- **Cost:** One more ledger read for each history of 0.3.0.
