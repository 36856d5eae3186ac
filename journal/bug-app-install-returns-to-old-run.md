# An interrupted installation left the example app on the previous run

- **Found by** an independent tester (a model), in the fix of `bug-app-ignores-shipped-enrolment.md`.
- **Symptom:** After a kill between the writes of `shards.txt` and `manifest.json`, every call failed with "belongs to another run". Also, a shipped file of `{}` raised `KeyError` before a withdrawal's erasure.
- **Cause:** The app recorded the shipped file as applied, and moved the state to its run, before the package was installed.
- **Fix:** Both follow the installation, so the next call repeats an interrupted one. A shipped file without a manifest is ignored, and its unknown keys are not copied.
- **Tests:** `test_interrupted_installation_of_a_shipped_run_is_repeated` and `test_invalid_shipped_file_stops_no_session_or_withdrawal`.
- **Cost:** None.
- **Open:** Release 0.3.0 stored no digest, so after that upgrade an unchanged shipped file looks new, and replaces an authority or secret that was edited in the package. `test_upgrade_keeps_an_authority_that_the_shipped_file_lacks` is expected to fail.
