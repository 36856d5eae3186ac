# An interrupted installation left the example app on the previous run

- **Found by** an independent tester (a model), in the fix of `bug-app-ignores-shipped-enrolment.md`.
- **Symptom:** After a kill between the writes of `shards.txt` and `manifest.json`, every call failed with "belongs to another run". Also, a shipped file of `{}` raised `KeyError` before a withdrawal's erasure.
- **Cause:** The app recorded the shipped file as applied, and moved the state to its run, before the package was installed.
- **Fix:** Both follow the installation, so the next call repeats an interrupted one. A shipped file without a manifest is ignored.
- **Tests:** `test_interrupted_installation_of_a_shipped_run_is_repeated` and `test_invalid_shipped_file_stops_no_session_or_withdrawal`.
- **Cost:** None.
